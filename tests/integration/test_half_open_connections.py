"""A remote client notices that the gateway's host has lost its connection."""

import ctypes
import fcntl
import select
import signal
import socket
import struct
import termios
import time

import pytest

from local_cluster import PORTS_PER_CLUSTER, wait_until
from test_security import replace_credential

SO_ATTACH_FILTER = 26
SO_DETACH_FILTER = 27
BPF_RETURN_CONSTANT = 6


def drop_incoming_packets(connection):
    program = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RETURN_CONSTANT, 0, 0, 0))
    connection.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER,
                          struct.pack("HP", 1, ctypes.addressof(program)))


def has_ended(connection):
    return bool(select.select([connection], [], [], 0)[0])


def open_connection(port, source_port=0):
    connection = socket.socket()
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, source_port != 0)
    connection.bind(("127.0.0.1", source_port))
    connection.connect(("127.0.0.1", port))
    assert connection.recv(18, socket.MSG_WAITALL).startswith(b"NBDMAGIC")
    return connection


@pytest.fixture
def port(cluster):
    """The gateway's port for NBD with TLS."""
    port = cluster.base_port + PORTS_PER_CLUSTER - 2
    directory = cluster.directory / "gateway-0"
    replace_credential(cluster, "gateway-0", "gateway", "gateway-0", "--host", "127.0.0.1")
    with (directory / "node.toml").open("a") as config:
        config.write(f'nbd_address = "127.0.0.1:{port}"\nnbd_tls = true\n')
    cluster.manage("start-node", "gateway-0")
    return port


def is_listed(cluster, connection):
    return any(f":{connection.getsockname()[1]}\n" in path.read_text()
               for path in cluster.directory.glob("gateway-0/nbd-connections"))


def test_unanswered_probe_takes_no_new_connection_from_its_port(cluster, port):
    source_port = port - 1
    with socket.create_server(("127.0.0.1", source_port), reuse_port=True) as firewall:
        drop_incoming_packets(firewall)
        with open_connection(port, source_port) as client:
            wait_until(lambda: is_listed(cluster, client), "the gateway has saved the connection")
            client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        # The gateway probes every 2 s.
        time.sleep(5)
        with open_connection(port, source_port) as client:
            client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            assert not has_ended(client)


def test_restarted_gateway_resets_a_client_that_missed_its_end(cluster, port):
    with open_connection(port) as client:
        wait_until(lambda: is_listed(cluster, client), "the gateway has saved the connection")
        # With unread input, the kernel sends one RST and forgets the connection.
        cluster.kill_nodes("gateway-0", signal_number=signal.SIGSTOP)
        try:
            client.sendall(bytes(1))
            wait_until(lambda: fcntl.ioctl(client, termios.TIOCOUTQ, bytes(4)) == bytes(4),
                       "the client has nothing to retransmit")
            drop_incoming_packets(client)
        finally:
            cluster.stop_node("gateway-0")
        time.sleep(1)
        client.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)
        cluster.manage("start-node", "gateway-0")
        with open_connection(port) as new_client:
            wait_until(lambda: has_ended(client), "the old connection has ended")
            wait_until(lambda: is_listed(cluster, new_client) and not is_listed(cluster, client),
                       "the gateway has forgotten only the old connection")
