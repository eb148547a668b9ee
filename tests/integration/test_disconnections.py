"""What follows the end of a client's connection."""

import socket

from local_cluster import MIB, wait_until
from nbd_io import BLOCK_SIZE
from raw_nbd import DISCONNECT, READ, SUCCESS_REPLY, connect_raw, encode_request, receive_bytes
from test_gateway_handover import select_transport


def list_clients(cluster):
    """Returns None if the gateway of the disk "a" has not answered."""
    export = cluster.run_json("disk", "show", "a")["exports"][0]
    return export["clients"] if export["are_clients_known"] else None


def test_replies_before_a_disconnect_arrive_beside_later_input(cluster):
    select_transport(cluster, "tcp")
    # The reply fits into the gateway's send queue, but not into the client's receive queue.
    reply = SUCCESS_REPLY + bytes(MIB // 4)
    with connect_raw(cluster.create_attached_disk("a", "1G")) as client:
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, BLOCK_SIZE)
        client.sendall(encode_request(READ, read_length=MIB // 4) + encode_request(DISCONNECT))
        wait_until(lambda: list_clients(cluster) == [], "the gateway has written the reply")
        client.sendall(b"\0")  # Stands for the close_notify of TLS.
        assert receive_bytes(client, len(reply) + 1) == reply
