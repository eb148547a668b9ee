"""qemu-nbd and qemu-storage-daemon on a unix socket write beside readers, and their abandoned
writes replace no other client's write, whatever happens to their connection."""

import contextlib
import json
import os
import signal
import subprocess

import nbd
import pytest

from expected_failure import check_promise, mark_known_bug
from local_cluster import MIB, run_checked, run_process, wait_until
from nbd_io import BLOCK_SIZE, connect_nbd, get_socket_path
from raw_nbd import SUCCESS_REPLY, WRITE, connect_raw, encode_request, receive_bytes
from test_abandoned_requests import NEW_BLOCK, OLD_BLOCK
from test_device_changes import list_problem_kinds
from test_metadata_recovery import METADATA_NODES, destroy_metadata, get_recover_arguments
from test_problems import wait_for_problem
from test_proxied_connections import run_reconnecting_qemu_nbd

DISK_SIZE = 64 * MIB
# One in each segment.
OFFSETS = range(0, DISK_SIZE, MIB // 4)


@pytest.fixture
def uri(new_cluster):
    """A disk on gateway-0, in each segment of which gateway-1 has written earlier."""
    new_cluster.create("--gateways", 2)
    new_cluster.run("disk", "create", "disk", "--size", DISK_SIZE)
    write_all_segments(new_cluster.attach_disk("disk", gateway="gateway-1"))
    new_cluster.run("disk", "detach", "disk", "--gateway", "gateway-1")
    return new_cluster.attach_disk("disk")


def write_all_segments(uri):
    with connect_nbd(uri) as handle:
        for offset in OFFSETS:
            handle.pwrite(bytes(BLOCK_SIZE), offset)


def attach_second_gateway(cluster):
    return cluster.attach_disk("disk", "--shared", gateway="gateway-1")


def resize_disk(cluster):
    cluster.run("disk", "resize", "disk", "--size", 2 * DISK_SIZE, "--reconnect")


def hand_over_gateway(cluster):
    cluster.hand_over_gateway()


def restart_gateway(cluster):
    cluster.stop_node("gateway-0")
    cluster.manage("start-node", "gateway-0")


def resize_and_hand_over(cluster):
    resize_disk(cluster)
    hand_over_gateway(cluster)


@contextlib.contextmanager
def delay_write(proxy, proxy_uri):
    """A write of OLD_BLOCK at offset 0 stays in the proxy until the context ends."""
    with connect_raw(proxy_uri) as client:
        proxy.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, proxy.pid, os.WSTOPPED)
        client.sendall(encode_request(WRITE, 0, OLD_BLOCK))
        yield
        proxy.send_signal(signal.SIGCONT)
        # The reply only shows that the proxy has finished the write.
        assert len(receive_bytes(client, len(SUCCESS_REPLY))) == len(SUCCESS_REPLY)


def read_first_block(uri):
    with connect_nbd(uri) as handle:
        return handle.pread(BLOCK_SIZE, 0)


@pytest.mark.parametrize("uses_second_gateway", [False, True])
def test_proxy_writes_beside_readers(new_cluster, uri, uses_second_gateway):
    with run_reconnecting_qemu_nbd(new_cluster, uri) as (_, proxy_uri):
        reader_uri = attach_second_gateway(new_cluster) if uses_second_gateway else uri
        for interrupt in (resize_disk, hand_over_gateway, restart_gateway, restart_gateway):
            run_checked("nbdinfo", "--map", reader_uri)
            run_checked("nbdcopy", reader_uri, "null:")
            write_all_segments(proxy_uri)
            read_first_block(reader_uri)
            interrupt(new_cluster)
            write_all_segments(proxy_uri)
        with subprocess.Popen(["nbdcopy", "--no-extents", reader_uri, "null:"]) as reader:
            while reader.poll() is None:
                write_all_segments(proxy_uri)
        assert reader.returncode == 0
        assert "proxy_writes_refused" not in list_problem_kinds(new_cluster)


def test_idle_proxy_writes_after_restarts(new_cluster, uri):
    with run_reconnecting_qemu_nbd(new_cluster, uri) as (_, proxy_uri):
        for _ in range(2):
            restart_gateway(new_cluster)
        write_all_segments(proxy_uri)


@pytest.mark.parametrize("restarts_gateway", [False, True])
def test_proxy_writes_after_a_metadata_recovery(new_cluster, uri, restarts_gateway):
    with run_reconnecting_qemu_nbd(new_cluster, uri) as (_, proxy_uri):
        write_all_segments(proxy_uri)
        destroy_metadata(new_cluster, METADATA_NODES)
        new_cluster.run(*get_recover_arguments(new_cluster))
        for node in METADATA_NODES:
            new_cluster.manage("start-node", node)
        new_cluster.wait_until_healthy()
        if restarts_gateway:
            restart_gateway(new_cluster)
        write_all_segments(proxy_uri)


@pytest.mark.parametrize("uses_second_gateway", [False, True])
@pytest.mark.parametrize("is_write_first", [False, True])
@pytest.mark.parametrize("interrupt", [resize_disk, resize_and_hand_over, restart_gateway])
def test_repeated_write_replaces_no_later_write(new_cluster, uri, interrupt, is_write_first,
                                                uses_second_gateway):
    with run_reconnecting_qemu_nbd(new_cluster, uri) as (proxy, proxy_uri):
        with delay_write(proxy, proxy_uri):
            if not is_write_first:
                interrupt(new_cluster)
            writer_uri = attach_second_gateway(new_cluster) if uses_second_gateway else uri
            with connect_nbd(writer_uri) as handle:
                handle.pwrite(NEW_BLOCK, 0)
            if uses_second_gateway:
                new_cluster.run("disk", "detach", "disk", "--gateway", "gateway-1")
                # The segment's last write is then one of gateway-0.
                with connect_nbd(uri) as handle:
                    handle.pwrite(NEW_BLOCK, BLOCK_SIZE)
            if is_write_first:
                interrupt(new_cluster)
        assert read_first_block(uri) == NEW_BLOCK


def test_empty_record_refuses_every_write(new_cluster, uri):
    with run_reconnecting_qemu_nbd(new_cluster, uri) as (proxy, proxy_uri):
        new_cluster.stop_node("gateway-0")
        [record_path] = new_cluster.directory.glob(f"gateway-0/**/proxies/{proxy.pid}-*")
        record_path.write_bytes(b"")
        new_cluster.manage("start-node", "gateway-0")
        with connect_nbd(proxy_uri) as handle, pytest.raises(nbd.Error):
            handle.pwrite(OLD_BLOCK, 0)


def get_record_directory(cluster, uri):
    with run_reconnecting_qemu_nbd(cluster, uri):
        [directory] = cluster.directory.glob("gateway-0/**/proxies")
    (cluster.directory / "proxy.pid").unlink()
    wait_until(lambda: not any(directory.iterdir()), "the record is removed")
    return directory


def test_record_that_cannot_be_written_protects_a_later_write(new_cluster, uri):
    (get_record_directory(new_cluster, uri) / "temporary").mkdir()
    with run_reconnecting_qemu_nbd(new_cluster, uri) as (proxy, proxy_uri):
        with delay_write(proxy, proxy_uri):
            with connect_nbd(uri) as handle:
                handle.pwrite(NEW_BLOCK, 0)
            restart_gateway(new_cluster)
        assert read_first_block(uri) == NEW_BLOCK


def test_proxy_cannot_open_the_disk_without_a_record_file(new_cluster, uri):
    directory = get_record_directory(new_cluster, uri)
    directory.rmdir()
    directory.touch()
    result = run_process("qemu-nbd", "--format", "raw", "--fork", "--socket",
                         new_cluster.directory / "refused.sock", uri)
    assert result.returncode != 0
    write_all_segments(uri)


def test_rounded_record_protects_a_later_write(new_cluster, uri):
    with run_reconnecting_qemu_nbd(new_cluster, uri) as (proxy, proxy_uri):
        with connect_raw(uri) as writer:
            # More than 16,384 separate ranges, so the gateway rounds them to whole blocks.
            for start in range(MIB, MIB + 17 * 2000, 2000):
                offsets = range(start, start + 2000, 2)
                writer.sendall(b"".join(encode_request(WRITE, offset, b"x") for offset in offsets))
                replies = len(offsets) * SUCCESS_REPLY
                assert receive_bytes(writer, len(replies)) == replies
        hand_over_gateway(new_cluster)
        with connect_nbd(uri) as handle:
            # The first of these rewrites the file, and the last is within the second's block.
            for offset in (2 * MIB, 0, 512):
                handle.pwrite(b"n" * 512, offset)
        restart_gateway(new_cluster)
        with connect_nbd(proxy_uri) as handle, pytest.raises(nbd.Error):
            handle.pwrite(b"o" * 512, 512)


def test_status_reports_a_refusal_until_the_proxy_exits(new_cluster, uri):
    with run_reconnecting_qemu_nbd(new_cluster, uri) as (proxy, proxy_uri):
        with connect_nbd(uri) as handle:
            handle.pwrite(NEW_BLOCK, 0)
        with connect_nbd(proxy_uri) as handle, pytest.raises(nbd.Error):
            handle.pwrite(OLD_BLOCK, 0)
        problem = wait_for_problem(new_cluster, "proxy_writes_refused")
        assert problem["disk"] == "disk" and f"process {proxy.pid}" in problem["description"]
    wait_until(lambda: not list_problem_kinds(new_cluster), "the status has no problem")
    (new_cluster.directory / "proxy.pid").unlink()
    with run_reconnecting_qemu_nbd(new_cluster, uri) as (_, proxy_uri):
        write_all_segments(proxy_uri)


def check_write_succeeds(cluster, uri):
    with connect_nbd(uri) as handle:
        try:
            handle.pwrite(NEW_BLOCK, 0)
        except nbd.Error as error:
            assert error.errno == "EIO"
            wait_until(lambda: "proxy_writes_refused" in list_problem_kinds(cluster),
                       "the status reports the refusal")
            check_promise(False, "a write from before the proxy opened the disk refuses its write")


@pytest.mark.parametrize("loses_connection", [False, pytest.param(True, marks=mark_known_bug(
    "without NBD_CMD_DISC, the gateway cannot tell a new block device from a reconnection"))])
def test_storage_daemon_writes_after_it_has_opened_the_disk_again(new_cluster, uri,
                                                                  loses_connection):
    socket_path = new_cluster.directory / "daemon.sock"
    with subprocess.Popen(
            ["qemu-storage-daemon", "--chardev", "stdio,id=qmp", "--monitor", "chardev=qmp",
             "--nbd-server", f"addr.type=unix,addr.path={socket_path}"],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as daemon:
        def execute_command(command, arguments):
            print(json.dumps({"execute": command, "arguments": arguments}), file=daemon.stdin,
                  flush=True)
            while "return" not in (reply := json.loads(daemon.stdout.readline())):
                assert "error" not in reply

        node = {"driver": "nbd", "node-name": "disk", "export": "disk",
                "server": {"type": "unix", "path": str(get_socket_path(uri))}}
        try:
            execute_command("qmp_capabilities", {})
            execute_command("blockdev-add", node)
            if loses_connection:
                new_cluster.stop_node("gateway-0")
            execute_command("blockdev-del", {"node-name": "disk"})
            if loses_connection:
                new_cluster.manage("start-node", "gateway-0")
            write_all_segments(uri)
            execute_command("blockdev-add", node)
            execute_command("block-export-add",
                            {"type": "nbd", "id": "disk", "node-name": "disk", "writable": True})
            check_write_succeeds(new_cluster, f"nbd+unix:///disk?socket={socket_path}")
        finally:
            daemon.kill()


@mark_known_bug("the gateway cannot tell whether the owner has written since the proxy's open")
def test_proxy_writes_after_it_has_opened_a_shared_disk_in_an_outage(new_cluster, uri):
    write_all_segments(attach_second_gateway(new_cluster))
    new_cluster.kill_nodes(*METADATA_NODES, signal_number=signal.SIGSTOP)
    with contextlib.ExitStack() as stack:
        try:
            _, proxy_uri = stack.enter_context(run_reconnecting_qemu_nbd(new_cluster, uri))
        finally:
            new_cluster.kill_nodes(*METADATA_NODES, signal_number=signal.SIGCONT)
        check_write_succeeds(new_cluster, proxy_uri)


@mark_known_bug("the gateway cannot tell this write from one that was sent after the read")
def test_write_that_qemu_nbd_delays_follows_no_later_read(new_cluster, uri):
    with run_reconnecting_qemu_nbd(new_cluster, uri) as (proxy, proxy_uri):
        with delay_write(proxy, proxy_uri):
            content = read_first_block(uri)
        check_promise(read_first_block(uri) == content, "the abandoned write has followed a read")
