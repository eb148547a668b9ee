"""A remote client notices that the gateway's host has lost its connection."""

import ctypes
import fcntl
import select
import signal
import socket
import struct
import termios
import time
from pathlib import Path

import pytest

from expected_failure import check_promise, mark_known_bug
from local_cluster import PORTS_PER_CLUSTER, wait_until
from test_security import replace_credential

SO_ATTACH_FILTER = 26
SO_DETACH_FILTER = 27
BPF_RETURN_CONSTANT = 6
BPF_LOAD_BYTE = 0x30
BPF_JUMP_IF_SET = 0x45
TCP_FLAGS_OFFSET = 13
TCP_SYN_FLAG = 2


def attach_filter(connection, *instructions):
    program = ctypes.create_string_buffer(
        b"".join(struct.pack("HBBI", *instruction) for instruction in instructions))
    connection.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER,
                          struct.pack("HP", len(instructions), ctypes.addressof(program)))


def drop_incoming_packets(connection):
    attach_filter(connection, (BPF_RETURN_CONSTANT, 0, 0, 0))


def drop_incoming_syns(connection):
    attach_filter(connection, (BPF_LOAD_BYTE, 0, 0, TCP_FLAGS_OFFSET),
                  (BPF_JUMP_IF_SET, 0, 1, TCP_SYN_FLAG),
                  (BPF_RETURN_CONSTANT, 0, 0, 0), (BPF_RETURN_CONSTANT, 0, 0, 0xffffffff))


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


def is_stopped(pid):
    try:
        return all("State:\tT" in path.read_text()
                   for path in Path(f"/proc/{pid}/task").glob("*/status"))
    except OSError:  # A thread has exited.
        return False


def kill_gateway_without_reset(cluster, client):
    """Leaves a filter on `client` that drops every packet."""
    wait_until(lambda: is_listed(cluster, client), "the gateway has saved the connection")
    # With unread input, the kernel sends one RST and forgets the connection.
    cluster.kill_nodes("gateway-0", signal_number=signal.SIGSTOP)
    try:
        wait_until(lambda: is_stopped(cluster.get_pid("gateway-0")), "the gateway has stopped")
        client.sendall(bytes(1))
        wait_until(lambda: fcntl.ioctl(client, termios.TIOCOUTQ, bytes(4)) == bytes(4),
                   "the client has nothing to retransmit")
        drop_incoming_packets(client)
    finally:
        cluster.stop_node("gateway-0")
    entry = f":{client.getpeername()[1]:04X} 0100007F:{client.getsockname()[1]:04X} "
    wait_until(lambda: entry not in Path("/proc/net/tcp").read_text(),
               "the kernel has closed the gateway's socket")
    time.sleep(1)


@mark_known_bug("only a SYN can make the client's kernel reveal its sequence number")
def test_client_behind_a_firewall_is_reset_too(cluster, port):
    with open_connection(port) as client:
        kill_gateway_without_reset(cluster, client)
        drop_incoming_syns(client)
        cluster.manage("start-node", "gateway-0")
        with open_connection(port):
            # The gateway probes every 2 s.
            time.sleep(5)
            check_promise(has_ended(client), "the client still has its old connection")


def test_restarted_gateway_resets_a_client_that_missed_its_end(cluster, port):
    with open_connection(port) as client:
        kill_gateway_without_reset(cluster, client)
        client.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)
        cluster.manage("start-node", "gateway-0")
        with open_connection(port) as new_client:
            wait_until(lambda: has_ended(client), "the old connection has ended")
            wait_until(lambda: is_listed(cluster, new_client) and not is_listed(cluster, client),
                       "the gateway has forgotten only the old connection")
