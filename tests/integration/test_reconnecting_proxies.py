"""qemu-nbd and qemu-storage-daemon on a unix socket write beside readers, and their abandoned
writes replace no other client's write, whatever happens to their connection."""

import contextlib
import json
import os
import resource
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import nbd
import pytest

from expected_failure import check_promise, mark_known_bug
from local_cluster import (MIB, PETAL_BINARY, LocalCluster, get_release_binary, run_checked,
                           run_process, wait_until)
from nbd_io import BLOCK_SIZE, connect_nbd, get_socket_path
from raw_nbd import SUCCESS_REPLY, WRITE, connect_raw, encode_request, receive_bytes
from test_abandoned_requests import NEW_BLOCK, OLD_BLOCK
from test_device_changes import list_problem_kinds
from test_duplicate_nodes import copy_node, run_copy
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


def recover_metadata(cluster: LocalCluster) -> None:
    destroy_metadata(cluster, METADATA_NODES)
    cluster.run(*get_recover_arguments(cluster))
    for node in METADATA_NODES:
        cluster.manage("start-node", node)
    cluster.wait_until_healthy()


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


def test_proxy_writes_after_a_local_writer_and_a_reader_on_another_gateway(
        new_cluster: LocalCluster, uri: str) -> None:
    with run_reconnecting_qemu_nbd(new_cluster, uri) as (_, proxy_uri):
        # The reader ends each generation of gateway-0 early, often between two heartbeats.
        with subprocess.Popen(["qemu-img", "bench", "-f", "raw", "-d", "1", "-c", "1000000000",
                               attach_second_gateway(new_cluster)]) as reader:
            try:
                writes = [f"--cmd=write {offset} {BLOCK_SIZE}" for offset in OFFSETS]
                run_checked("qemu-io", "-f", "raw", *writes, uri)
                assert reader.poll() is None
            finally:
                reader.kill()
        with connect_nbd(proxy_uri) as handle:
            for offset in OFFSETS:
                handle.pwrite(NEW_BLOCK, offset + BLOCK_SIZE)
            with pytest.raises(nbd.Error):
                handle.pwrite(OLD_BLOCK, 0)


def test_idle_proxy_writes_after_restarts(new_cluster, uri):
    with run_reconnecting_qemu_nbd(new_cluster, uri) as (_, proxy_uri):
        for _ in range(2):
            restart_gateway(new_cluster)
        write_all_segments(proxy_uri)


@pytest.mark.parametrize("restarts_gateway", [False, True])
def test_proxy_writes_after_a_metadata_recovery(new_cluster, uri, restarts_gateway):
    with run_reconnecting_qemu_nbd(new_cluster, uri) as (_, proxy_uri):
        write_all_segments(proxy_uri)
        recover_metadata(new_cluster)
        if restarts_gateway:
            restart_gateway(new_cluster)
        write_all_segments(proxy_uri)


def wait_for_heartbeats(cluster: LocalCluster) -> None:
    """A resize returns after a heartbeat of each gateway that has applied all earlier views."""
    cluster.run("disk", "resize", "disk", "--size", 2 * DISK_SIZE)


@pytest.mark.parametrize("restarts_gateway", [False, True])
def test_proxy_writes_after_a_reader_and_a_metadata_recovery(
        new_cluster: LocalCluster, uri: str, restarts_gateway: bool) -> None:
    with run_reconnecting_qemu_nbd(new_cluster, uri) as (_, proxy_uri):
        write_all_segments(proxy_uri)
        run_checked("nbdcopy", "--no-extents", attach_second_gateway(new_cluster), "null:")
        wait_for_heartbeats(new_cluster)
        recover_metadata(new_cluster)
        if restarts_gateway:
            restart_gateway(new_cluster)
        write_all_segments(proxy_uri)


@pytest.mark.parametrize("has_later_owners", [False, True])
def test_repeated_write_replaces_no_write_from_before_a_metadata_recovery(
        new_cluster: LocalCluster, uri: str, has_later_owners: bool) -> None:
    with run_reconnecting_qemu_nbd(new_cluster, uri) as (proxy, proxy_uri):
        with delay_write(proxy, proxy_uri):
            writer_uri = attach_second_gateway(new_cluster)
            with connect_nbd(writer_uri) as handle:
                handle.pwrite(NEW_BLOCK, 0)
            if has_later_owners:
                read_first_block(uri)
                read_first_block(writer_uri)
            wait_for_heartbeats(new_cluster)
            recover_metadata(new_cluster)
        assert read_first_block(uri) == NEW_BLOCK


@pytest.mark.parametrize("restarts_gateway", [False, True])
def test_record_outlasts_a_copy_of_its_gateway(new_cluster: LocalCluster, uri: str, tmp_path: Path,
                                               restarts_gateway: bool) -> None:
    with run_reconnecting_qemu_nbd(new_cluster, uri) as (proxy, proxy_uri):
        copy_node(new_cluster, "gateway-0", tmp_path / "copy", "sockets", "clients")
        with delay_write(proxy, proxy_uri):
            with contextlib.ExitStack() as stack:
                new_cluster.kill_nodes("gateway-0", signal_number=signal.SIGSTOP)
                try:
                    wait_for_log = stack.enter_context(
                        run_copy(new_cluster, "gateway-0", tmp_path / "copy"))
                    wait_for_log("attached disk")
                    with connect_nbd(new_cluster.attach_disk("disk")) as handle:
                        handle.pwrite(NEW_BLOCK, 0)
                finally:
                    new_cluster.kill_nodes("gateway-0", signal_number=signal.SIGCONT)
                wait_until(lambda: not get_socket_path(uri).exists(), "gateway-0 is displaced")
            if restarts_gateway:
                restart_gateway(new_cluster)
            wait_until(get_socket_path(uri).exists, "gateway-0 serves the disk again")
        assert read_first_block(uri) == NEW_BLOCK


def test_detach_removes_the_records_of_exited_proxies(new_cluster: LocalCluster, uri: str) -> None:
    with run_reconnecting_qemu_nbd(new_cluster, uri):
        [directory] = new_cluster.directory.glob("gateway-0/**/proxies")
        new_cluster.run("disk", "detach", "disk", "--gateway", "gateway-0")
        new_cluster.attach_disk("disk")
        assert any(directory.iterdir())
    new_cluster.run("disk", "detach", "disk", "--gateway", "gateway-0")
    wait_until(lambda: not directory.parent.exists(), "the attachment's files are removed")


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


@pytest.mark.parametrize("operation", ["list", "open"])
def test_gateway_serves_no_client_until_it_has_read_the_records(
        new_cluster: LocalCluster, uri: str, operation: str) -> None:
    with run_reconnecting_qemu_nbd(new_cluster, uri) as (proxy, proxy_uri):
        with delay_write(proxy, proxy_uri):
            with connect_nbd(uri) as handle:
                handle.pwrite(NEW_BLOCK, 0)
            new_cluster.stop_node("gateway-0")
            [record_path] = new_cluster.directory.glob(f"gateway-0/**/proxies/{proxy.pid}-*")
            path = record_path.parent if operation == "list" else record_path
            original_path = path.rename(path.with_name("original"))
            # Opening it fails with ELOOP, also for root.
            path.symlink_to(path.name)
            new_cluster.manage("start-node", "gateway-0")
            wait_until(lambda: f"cannot {operation} " in new_cluster.read_log("gateway-0"),
                       "the gateway logs the error")
            assert run_process("nbdinfo", "--size", uri).returncode != 0
            # The path must never be absent.
            link_path = path.with_name("link")
            link_path.symlink_to(original_path.name)
            link_path.rename(path)
            wait_until(lambda: run_process("nbdinfo", "--size", uri).returncode == 0,
                       "the gateway serves the disk")
        assert read_first_block(uri) == NEW_BLOCK
        with connect_nbd(proxy_uri) as handle:
            handle.pwrite(NEW_BLOCK, BLOCK_SIZE)


@pytest.mark.parametrize("interrupt", [None, hand_over_gateway, restart_gateway])
def test_proxy_connection_from_the_previous_release_gets_a_record(
        new_cluster: LocalCluster, interrupt: Callable[[LocalCluster], None] | None) -> None:
    run_checked(get_release_binary("0.6.0"), "cluster", "up", "--dir", new_cluster.directory,
                "--base-port", new_cluster.base_port, "--servers", 3)
    uri = new_cluster.create_attached_disk("disk", DISK_SIZE)
    with run_reconnecting_qemu_nbd(new_cluster, uri) as (proxy, proxy_uri):
        write_all_segments(proxy_uri)
        hand_over_gateway(new_cluster)
        write_all_segments(proxy_uri)
        with delay_write(proxy, proxy_uri):
            with connect_nbd(uri) as handle:
                handle.pwrite(NEW_BLOCK, 0)
            if interrupt is not None:
                interrupt(new_cluster)
        assert read_first_block(uri) == NEW_BLOCK
        with connect_nbd(proxy_uri) as handle:
            handle.pwrite(NEW_BLOCK, BLOCK_SIZE)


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


@pytest.mark.skipif(b"__asan_init" in PETAL_BINARY.read_bytes(), reason="UBSan needs descriptors")
def test_proxy_that_takes_the_last_descriptor_replaces_no_later_write(
        new_cluster: LocalCluster, uri: str) -> None:
    pid = new_cluster.get_pid("gateway-0")
    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)

    def leave_one_descriptor() -> None:
        used_numbers = {int(name) for name in os.listdir(f"/proc/{pid}/fd")}
        first_free_number = min(set(range(len(used_numbers) + 1)) - used_numbers)
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (first_free_number + 1, limits[1]))

    with run_reconnecting_qemu_nbd(new_cluster, uri) as (proxy, proxy_uri):
        with delay_write(proxy, proxy_uri):
            with connect_nbd(uri) as handle:
                handle.pwrite(NEW_BLOCK, 0)
            resize_disk(new_cluster)
            leave_one_descriptor()
            try:
                proxy.send_signal(signal.SIGCONT)
                time.sleep(1)
            finally:
                resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
        assert read_first_block(uri) == NEW_BLOCK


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


class StorageDaemon:
    """A qemu-storage-daemon whose block nodes open the disk at `disk_uri`."""

    def __init__(self, process: subprocess.Popen[str], socket_path: Path, disk_uri: str) -> None:
        self.process = process
        self._socket_path = socket_path
        self._disk_uri = disk_uri
        self.execute_command("qmp_capabilities", {})

    def execute_command(self, command: str, arguments: dict[str, Any]) -> None:
        assert self.process.stdout is not None
        print(json.dumps({"execute": command, "arguments": arguments}), file=self.process.stdin,
              flush=True)
        while "return" not in (reply := json.loads(self.process.stdout.readline())):
            assert "error" not in reply

    def add_node(self, name: str, reconnect_delay: int = 630) -> None:
        self.execute_command("blockdev-add", {
            "driver": "nbd", "node-name": name, "export": "disk",
            "reconnect-delay": reconnect_delay,
            "server": {"type": "unix", "path": str(get_socket_path(self._disk_uri))}})

    def delete_node(self, name: str) -> None:
        self.execute_command("blockdev-del", {"node-name": name})

    def export_node(self, name: str) -> str:
        self.execute_command("block-export-add",
                             {"type": "nbd", "id": name, "node-name": name, "writable": True})
        return f"nbd+unix:///{name}?socket={self._socket_path}"


@contextlib.contextmanager
def run_storage_daemon(cluster: LocalCluster, uri: str) -> Iterator[StorageDaemon]:
    socket_path = cluster.directory / "daemon.sock"
    with subprocess.Popen(
            ["qemu-storage-daemon", "--chardev", "stdio,id=qmp", "--monitor", "chardev=qmp",
             "--nbd-server", f"addr.type=unix,addr.path={socket_path}"],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield StorageDaemon(process, socket_path, uri)
        finally:
            process.kill()


@pytest.mark.parametrize("loses_connection", [False, pytest.param(True, marks=mark_known_bug(
    "without NBD_CMD_DISC, the gateway cannot tell a new block device from a reconnection"))])
def test_storage_daemon_writes_after_it_has_opened_the_disk_again(new_cluster, uri,
                                                                  loses_connection):
    with run_storage_daemon(new_cluster, uri) as daemon:
        daemon.add_node("disk", reconnect_delay=0)
        if loses_connection:
            new_cluster.stop_node("gateway-0")
        daemon.delete_node("disk")
        if loses_connection:
            new_cluster.manage("start-node", "gateway-0")
        write_all_segments(uri)
        daemon.add_node("disk")
        check_write_succeeds(new_cluster, daemon.export_node("disk"))


@pytest.mark.parametrize("interrupt", [hand_over_gateway, pytest.param(
    restart_gateway, marks=mark_known_bug(
        "the gateway cannot tell a reconnection from a second block node"))])
def test_storage_daemon_writes_after_it_has_closed_all_its_nodes(
        new_cluster: LocalCluster, uri: str, interrupt: Callable[[LocalCluster], None]) -> None:
    names = ("first", "second")
    with run_storage_daemon(new_cluster, uri) as daemon:
        for name in names:
            daemon.add_node(name)
        interrupt(new_cluster)
        for name in names:
            # Without a connection, the node would send no NBD_CMD_DISC.
            read_first_block(daemon.export_node(name))
        daemon.execute_command("nbd-server-stop", {})
        for name in names:
            daemon.delete_node(name)
        write_all_segments(uri)
        daemon.execute_command("nbd-server-start", {"addr": {
            "type": "unix", "data": {"path": str(new_cluster.directory / "daemon.sock")}}})
        daemon.add_node("disk")
        check_write_succeeds(new_cluster, daemon.export_node("disk"))


@pytest.mark.parametrize("hands_over", [False, True])
@pytest.mark.parametrize("interrupt", [resize_disk, restart_gateway])
def test_record_outlasts_a_second_node_of_its_proxy(
        new_cluster: LocalCluster, uri: str, interrupt: Callable[[LocalCluster], None],
        hands_over: bool) -> None:
    with run_storage_daemon(new_cluster, uri) as daemon:
        daemon.add_node("first")
        proxy_uri = daemon.export_node("first")
        # The first node reconnects only at its next request.
        interrupt(new_cluster)
        daemon.add_node("second")
        if hands_over:
            hand_over_gateway(new_cluster)
        daemon.delete_node("second")
        with delay_write(daemon.process, proxy_uri), connect_nbd(uri) as handle:
            handle.pwrite(NEW_BLOCK, 0)
        assert read_first_block(uri) == NEW_BLOCK


@mark_known_bug("the recovery has lost the evidence that the other gateway has only read")
def test_proxy_writes_after_a_recovery_and_a_reader_that_its_gateway_has_missed(
        new_cluster: LocalCluster, uri: str) -> None:
    with run_reconnecting_qemu_nbd(new_cluster, uri) as (_, proxy_uri):
        write_all_segments(proxy_uri)
        reader_uri = attach_second_gateway(new_cluster)
        # A periodic backup of the metadata can preserve the evidence in one attempt.
        for _ in range(5):
            new_cluster.stop_node("gateway-0")
            # The second reader has a later generation than the one that follows the proxy's.
            run_checked("nbdcopy", "--no-extents", reader_uri, "null:")
            new_cluster.stop_node("gateway-1")
            new_cluster.manage("start-node", "gateway-1")
            run_checked("nbdcopy", "--no-extents", reader_uri, "null:")
            destroy_metadata(new_cluster, METADATA_NODES)
            new_cluster.run(*get_recover_arguments(new_cluster))
            new_cluster.manage("up")
            new_cluster.wait_until_healthy()
            check_write_succeeds(new_cluster, proxy_uri)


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


@mark_known_bug("QEMU repeats its own writes in another order, which the gateway cannot detect")
def test_write_that_qemu_nbd_repeats_follows_no_later_write_of_that_proxy(
        new_cluster: LocalCluster, uri: str) -> None:
    with run_reconnecting_qemu_nbd(new_cluster, uri) as (_, proxy_uri):
        # Nothing shows that the proxy has forwarded both writes, so each attempt waits longer.
        for attempt in range(1, 9):
            delay_seconds = attempt / 4
            with connect_raw(proxy_uri) as first, connect_raw(proxy_uri) as second:
                new_cluster.kill_nodes("gateway-0", signal_number=signal.SIGSTOP)
                first.sendall(encode_request(WRITE, 0, OLD_BLOCK))
                time.sleep(delay_seconds)
                first.close()
                second.sendall(encode_request(WRITE, 0, NEW_BLOCK))
                time.sleep(delay_seconds)
                restart_gateway(new_cluster)
                assert receive_bytes(second, len(SUCCESS_REPLY)) == SUCCESS_REPLY
            time.sleep(delay_seconds)
            check_promise(read_first_block(proxy_uri) == NEW_BLOCK,
                          "the abandoned write has replaced the acknowledged one")
