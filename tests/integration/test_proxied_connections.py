"""With the default settings, a write that a proxy delays follows no later request.

A raw connection that stays open stands for a proxy whose client has closed.
"""

import contextlib
import json
import os
import signal
import subprocess
import time
from urllib.parse import urlparse

import nbd
import pytest

from expected_failure import check_promise, mark_known_bug
from local_cluster import TIMEOUT_SECONDS, get_release_binary, run_checked, wait_until
from nbd_io import BLOCK_SIZE, connect_nbd, get_socket_path
from raw_nbd import SUCCESS_REPLY, WRITE, connect_raw, encode_request, receive_bytes
from test_abandoned_requests import NEW_BLOCK, OLD_BLOCK, write_block
from test_gateway_handover import select_transport


@pytest.fixture(params=["unix", "tcp"])
def uri(request, new_cluster):
    """A disk on gateway-0, in a cluster with two gateways."""
    new_cluster.create("--gateways", 2)
    select_transport(new_cluster, request.param)
    return new_cluster.create_attached_disk("disk", "1G")


def check_write_is_refused(proxy_output, uri, expected):
    with contextlib.suppress(ConnectionError):
        proxy_output.sendall(encode_request(WRITE, 0, OLD_BLOCK))
        assert receive_bytes(proxy_output, len(SUCCESS_REPLY)) == b""
    with connect_nbd(uri) as handle:
        assert handle.pread(BLOCK_SIZE, 0) == expected
        # A client that has reconnected can write.
        handle.pwrite(bytes(BLOCK_SIZE), 0)


def check_later_requests(proxy_uri, later_uri, run_before_delivery=lambda: None):
    for has_written in (False, True):
        for expected in (bytes(BLOCK_SIZE), NEW_BLOCK):
            with connect_raw(proxy_uri) as proxy_output:
                if has_written:
                    write_block(proxy_output, BLOCK_SIZE, OLD_BLOCK)
                with connect_nbd(later_uri) as handle:
                    if expected == NEW_BLOCK:
                        handle.pwrite(NEW_BLOCK, 0)
                    assert handle.pread(BLOCK_SIZE, 0) == expected
                run_before_delivery()
                check_write_is_refused(proxy_output, later_uri, expected)


def test_write_follows_no_request_of_a_newer_connection(new_cluster, uri):
    check_later_requests(uri, uri)
    check_later_requests(uri, uri, new_cluster.hand_over_gateway)


def test_write_follows_no_write_of_an_older_connection(uri):
    with connect_raw(uri) as client, connect_raw(uri) as proxy_output:
        write_block(client, 0, NEW_BLOCK)
        check_write_is_refused(proxy_output, uri, NEW_BLOCK)


def test_write_follows_no_request_through_another_gateway(new_cluster, uri):
    other_uri = new_cluster.attach_disk("disk", "--shared", gateway="gateway-1")
    check_later_requests(uri, other_uri)
    check_later_requests(uri, other_uri, new_cluster.hand_over_gateway)
    check_later_requests(other_uri, uri)


def test_write_follows_no_attachment_that_its_gateway_has_missed(new_cluster, uri):
    with connect_raw(uri) as proxy_output:
        write_block(proxy_output, BLOCK_SIZE, OLD_BLOCK)
        new_cluster.kill_nodes("gateway-0", signal_number=signal.SIGSTOP)
        try:
            other_uri = new_cluster.attach_disk("disk", "--shared", gateway="gateway-1")
            with connect_nbd(other_uri) as handle:
                handle.pwrite(NEW_BLOCK, 0)
            new_cluster.run("disk", "detach", "disk", "--gateway", "gateway-1")
        finally:
            new_cluster.kill_nodes("gateway-0", signal_number=signal.SIGCONT)
        check_write_is_refused(proxy_output, uri, NEW_BLOCK)


def test_writer_continues_beside_a_reader_of_other_bytes(uri):
    with connect_nbd(uri) as writer, connect_nbd(uri) as reader:
        assert not writer.can_multi_conn()
        for data in (OLD_BLOCK, NEW_BLOCK):
            writer.pwrite(data, 0)
            assert reader.pread(1, BLOCK_SIZE) == bytes(1)
        assert reader.pread(BLOCK_SIZE, 0) == NEW_BLOCK


@pytest.mark.parametrize("uri", ["tcp"], indirect=True)
def test_first_write_over_tcp_closes_the_previous_writer(uri):
    with connect_raw(uri) as old_writer, connect_raw(uri) as new_writer:
        write_block(old_writer, BLOCK_SIZE, OLD_BLOCK)
        write_block(new_writer, 0, NEW_BLOCK)
        assert receive_bytes(old_writer, 1) == b""


@pytest.mark.parametrize("uri", ["unix"], indirect=True)
def test_qemu_without_reconnection_writes_after_other_clients(new_cluster, uri):
    other_uri = new_cluster.attach_disk("disk", "--shared", gateway="gateway-1")
    with subprocess.Popen(["qemu-io", "--format", "raw", uri], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE, text=True) as qemu:
        try:
            for pattern, reader_uri in enumerate((uri, other_uri, uri), start=1):
                print(f"write -P {pattern} 0 {BLOCK_SIZE}", file=qemu.stdin, flush=True)
                assert "wrote" in qemu.stdout.readline()
                qemu.stdout.readline()  # The duration.
                with connect_nbd(reader_uri) as handle:
                    assert handle.pread(BLOCK_SIZE, 0) == bytes([pattern]) * BLOCK_SIZE
        finally:
            qemu.kill()
            qemu.wait(TIMEOUT_SECONDS)


@contextlib.contextmanager
def run_reconnecting_qemu_nbd(cluster, uri):
    """Yields the process and its URI."""
    parts = urlparse(uri)
    server = (f"server.type=inet,server.host={parts.hostname},server.port={parts.port}"
              if parts.port else f"server.type=unix,server.path={get_socket_path(uri)}")
    socket_path, pid_path = cluster.directory / "proxy.sock", cluster.directory / "proxy.pid"
    with subprocess.Popen(
            ["qemu-nbd", "--persistent", "--shared=2", "--socket", socket_path, "--pid-file",
             pid_path, "--image-opts",
             f"driver=nbd,{server},export={parts.path[1:]},reconnect-delay=630"]) as proxy:
        try:
            wait_until(pid_path.exists, "qemu-nbd listens")
            yield proxy, f"nbd+unix:///?socket={socket_path}"
        finally:
            proxy.kill()


@pytest.mark.parametrize("uri", ["unix", pytest.param("tcp", marks=mark_known_bug(
    "over TCP, the gateway cannot tell a proxy that repeats writes from a VM"))], indirect=True)
def test_write_that_qemu_nbd_repeats_follows_no_later_write(new_cluster, uri):
    with run_reconnecting_qemu_nbd(new_cluster, uri) as (proxy, proxy_uri):
        with connect_raw(proxy_uri) as proxy_input, connect_nbd(uri) as handle:
            proxy.send_signal(signal.SIGSTOP)
            os.waitid(os.P_PID, proxy.pid, os.WSTOPPED)
            proxy_input.sendall(encode_request(WRITE, 0, OLD_BLOCK))
            handle.pwrite(NEW_BLOCK, 0)
            proxy.send_signal(signal.SIGCONT)
            # The reply only shows that the proxy has finished the write.
            assert len(receive_bytes(proxy_input, len(SUCCESS_REPLY))) == len(SUCCESS_REPLY)
        with connect_nbd(proxy_uri) as handle:
            check_promise(handle.pread(BLOCK_SIZE, 0) == NEW_BLOCK,
                          "the abandoned write has replaced the acknowledged one")
            with pytest.raises(nbd.Error):
                handle.zero(BLOCK_SIZE, 0)
            handle.pwrite(NEW_BLOCK, BLOCK_SIZE)


@pytest.mark.parametrize("uri", ["unix"], indirect=True)
def test_qemu_nbd_gets_an_error_after_a_write_through_another_gateway(new_cluster, uri):
    with run_reconnecting_qemu_nbd(new_cluster, uri) as (_, proxy_uri):
        with connect_nbd(new_cluster.attach_disk("disk", "--shared", gateway="gateway-1")) as other:
            other.pwrite(NEW_BLOCK, 0)
        with connect_nbd(proxy_uri) as handle:
            with pytest.raises(nbd.Error):
                handle.pwrite(OLD_BLOCK, 0)
            assert handle.pread(BLOCK_SIZE, 0) == NEW_BLOCK


@mark_known_bug("the gateway cannot tell the requests that QEMU forwards from its own")
@pytest.mark.parametrize("uri", ["unix"], indirect=True)
def test_write_that_qemu_system_forwards_follows_no_later_write(new_cluster, uri):
    socket_path = new_cluster.directory / "qemu.sock"
    node = {"driver": "nbd", "node-name": "disk", "export": "disk",
            "server": {"type": "unix", "path": str(get_socket_path(uri))}}
    with subprocess.Popen(
            ["qemu-system-x86_64", "-machine", "none", "-nodefaults", "-display", "none", "-qmp",
             "stdio", "-blockdev", json.dumps(node)],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as qemu:
        def execute_command(name, **arguments):
            print(json.dumps({"execute": name, "arguments": arguments}), file=qemu.stdin,
                  flush=True)
            while "return" not in (reply := json.loads(qemu.stdout.readline())):
                assert "error" not in reply

        try:
            execute_command("qmp_capabilities")
            execute_command("nbd-server-start",
                            addr={"type": "unix", "data": {"path": str(socket_path)}})
            execute_command("nbd-server-add", device="disk", writable=True)
            with connect_raw(f"nbd+unix:///disk?socket={socket_path}") as client:
                qemu.send_signal(signal.SIGSTOP)
                os.waitid(os.P_PID, qemu.pid, os.WSTOPPED)
                client.sendall(encode_request(WRITE, 0, OLD_BLOCK))
            with connect_nbd(uri) as handle:
                handle.pwrite(NEW_BLOCK, 0)
                qemu.send_signal(signal.SIGCONT)
                deadline = time.monotonic() + TIMEOUT_SECONDS
                while time.monotonic() < deadline:
                    check_promise(handle.pread(BLOCK_SIZE, 0) == NEW_BLOCK,
                                  "the abandoned write has replaced the acknowledged one")
                    time.sleep(0.01)
        finally:
            qemu.kill()


def test_connections_of_the_previous_release_keep_their_multi_conn_flag(new_cluster):
    run_checked(get_release_binary("0.6.0"), "cluster", "up", "--dir", new_cluster.directory,
                "--base-port", new_cluster.base_port, "--servers", 3)
    uri = new_cluster.create_attached_disk("disk", "1G")
    with connect_nbd(uri) as first, connect_nbd(uri) as second:
        assert first.can_multi_conn()
        for _ in range(2):
            new_cluster.hand_over_gateway()
            for handle, data in 2 * [(first, OLD_BLOCK), (second, NEW_BLOCK)]:
                handle.pwrite(data, 0)
            assert first.pread(BLOCK_SIZE, 0) == NEW_BLOCK
        first.pwrite(bytes(BLOCK_SIZE), 0)
    check_later_requests(uri, uri)
