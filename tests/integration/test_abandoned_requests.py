"""The writes of a closed NBD connection never follow a newer request, and open ones lose none."""

import contextlib
import signal
import socket

import pytest

from local_cluster import MIB, PORTS_PER_CLUSTER
from nbd_io import BLOCK_SIZE, connect_nbd, open_nbd, send_read, send_write
from raw_nbd import DISCONNECT, SUCCESS_REPLY, WRITE, connect_raw, encode_request, receive_bytes

OLD_BLOCK, NEW_BLOCK = b"o" * BLOCK_SIZE, b"n" * BLOCK_SIZE


@pytest.fixture(params=["unix", "tcp-multi-conn"])
def uri(request, new_cluster):
    """A disk on gateway-0, in a cluster with two gateways."""
    new_cluster.create("--gateways", 2)
    if request.param != "unix":
        config = new_cluster.directory / "gateway-0/node.toml"
        port = new_cluster.base_port + PORTS_PER_CLUSTER - 2
        option = "" if request.param == "tcp" else "nbd_multi_conn = true\n"
        config.write_text(f'nbd_address = "127.0.0.1:{port}"\n' + option + config.read_text())
        new_cluster.manage("start-node", "gateway-0")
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


@pytest.mark.parametrize("uri", ["tcp"], indirect=True)
@pytest.mark.parametrize("has_written", [False, True])
def test_write_that_a_proxy_forwards_after_the_close_is_dropped(uri, has_written):
    with connect_raw(uri) as proxy_output, connect_raw(uri) as client:
        if has_written:
            write_block(proxy_output, BLOCK_SIZE, OLD_BLOCK)
        write_block(client, 0, NEW_BLOCK)
        with contextlib.suppress(ConnectionError):
            proxy_output.sendall(encode_request(WRITE, 0, OLD_BLOCK))
            assert receive_bytes(proxy_output, len(SUCCESS_REPLY)) != SUCCESS_REPLY
    with connect_nbd(uri) as handle:
        assert handle.pread(BLOCK_SIZE, 0) == NEW_BLOCK


@pytest.mark.parametrize("uri", ["tcp"], indirect=True)
def test_reader_does_not_supersede_the_writer(uri):
    with connect_nbd(uri) as source, connect_nbd(uri) as destination:
        assert not source.can_multi_conn()
        for data in (OLD_BLOCK, NEW_BLOCK):
            source.pwrite(data, 0)
            assert destination.pread(BLOCK_SIZE, 0) == data
        destination.pwrite(OLD_BLOCK, 0)
