"""The writes of a closed NBD connection never follow a newer request, and open ones lose none."""

import contextlib
import signal
import socket

import pytest

from gateway_settings import configure_gateway, enable_multi_conn
from local_cluster import MIB, PORTS_PER_CLUSTER
from nbd_io import BLOCK_SIZE, connect_nbd, open_nbd, send_read, send_write
from raw_nbd import DISCONNECT, SUCCESS_REPLY, WRITE, connect_raw, encode_request, receive_bytes

OLD_BLOCK, NEW_BLOCK = b"o" * BLOCK_SIZE, b"n" * BLOCK_SIZE


@pytest.fixture(params=["unix", "tcp"])
def uri(request, new_cluster):
    """A disk on gateway-0, in a cluster with two gateways that allow several writers."""
    new_cluster.create("--gateways", 2)
    if request.param != "unix":
        port = new_cluster.base_port + PORTS_PER_CLUSTER - 2
        configure_gateway(new_cluster, nbd_address=f'"127.0.0.1:{port}"')
    enable_multi_conn(new_cluster)
    return new_cluster.create_attached_disk("disk", "1G")


def write_block(client, offset, data):
    client.sendall(encode_request(WRITE, offset, data))
    assert receive_bytes(client, len(SUCCESS_REPLY)) == SUCCESS_REPLY


def test_paused_gateway_executes_only_the_writes_of_open_connections(new_cluster, uri):
    other_uri = new_cluster.attach_disk("disk", "--shared", gateway="gateway-1")
    with connect_raw(uri) as client, connect_nbd(uri) as handle, connect_nbd(other_uri) as other:
        write_block(client, 0, OLD_BLOCK)
        new_cluster.kill_nodes("gateway-0", signal_number=signal.SIGSTOP)
        try:
            # The reply needs the revocation of gateway-0, so the signal has taken effect.
            assert other.pread(BLOCK_SIZE, 0) == OLD_BLOCK
            open_write = send_write(handle, BLOCK_SIZE, NEW_BLOCK)
            client.sendall(encode_request(WRITE, 0, OLD_BLOCK))
            # This fills the receive window, so a FIN stays in the client's kernel.
            client.setblocking(False)
            with contextlib.suppress(BlockingIOError):
                client.sendall(encode_request(WRITE, MIB, bytes(MIB)) * 64)
            client.close()
            other.pwrite(NEW_BLOCK, 0)
        finally:
            new_cluster.kill_nodes("gateway-0", signal_number=signal.SIGCONT)
        assert open_write.wait_for_reply()
        assert other.pread(2 * BLOCK_SIZE, 0) == 2 * NEW_BLOCK


def test_throttled_write_of_a_closed_connection_is_dropped(new_cluster, uri):
    other_uri = new_cluster.attach_disk("disk", "--shared", gateway="gateway-1")
    new_cluster.run("disk", "limit", "disk", "--bandwidth", "64K")
    assert new_cluster.attach_disk("disk", "--shared") == uri  # Waits for the gateway's view.
    with connect_nbd(uri) as handle, connect_nbd(other_uri) as other:
        with connect_raw(uri) as client:
            write_block(client, MIB, bytes(16 * MIB))  # Takes the bandwidth of four minutes.
            client.sendall(encode_request(WRITE, 0, OLD_BLOCK))
        other.pwrite(NEW_BLOCK, 0)
        new_cluster.run("disk", "limit", "disk", "--clear")
        assert handle.pread(BLOCK_SIZE, 0) == NEW_BLOCK


def test_writes_before_a_disconnect_and_half_close_are_executed(new_cluster, uri):
    write_count = 300
    with connect_raw(uri) as client, connect_nbd(uri) as other:
        other.pwrite(OLD_BLOCK, 0)
        new_cluster.run("disk", "limit", "disk", "--iops", 1)
        client.sendall(b"".join(encode_request(WRITE, index, b"n") for index in range(write_count))
                       + encode_request(DISCONNECT))
        client.shutdown(socket.SHUT_WR)
        open_nbd(uri).shutdown()
        new_cluster.run("disk", "limit", "disk", "--clear")
        assert receive_bytes(client, MIB) == write_count * SUCCESS_REPLY
        assert other.pread(write_count, 0) == write_count * b"n"


def test_all_connections_write_and_read_one_block_together(uri):
    handles = [open_nbd(uri) for _ in range(16)]
    for _ in range(5):
        for handle in 20 * handles:  # Makes the client's kernel delay its acknowledgements.
            handle.pread(BLOCK_SIZE, 0)
        requests = [send_write(handle, 0, NEW_BLOCK) for handle in handles]
        requests += [send_read(handle, 0, BLOCK_SIZE) for handle in handles]
        for request in requests:
            assert request.wait_for_reply() and request.get_data() == NEW_BLOCK
