"""A Linux guest, and the load generator, use disks through vhost-user-blk."""

import contextlib
import filecmp
import os
import random
import shlex
import signal
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import nbd
import pytest

from expected_failure import check_promise, mark_known_bug
from linux_guest import ROOT_DISK_SIZE, Guest, build_write_loop, run_qemu
from local_cluster import MIB, get_release_binary, run_checked, wait_until
from metrics import sum_metric
from nbd_io import connect_nbd, write_pattern

DATA_SIZE = 16 * MIB
# A vhost-user disk cannot be shared, so the destination of a migration has its own.
DESTINATION_DISKS = {"other-root": ROOT_DISK_SIZE, "other-data": DATA_SIZE}


def attach_disks(cluster, *options, gateway="gateway-0", names=("root", "data")):
    """Returns the QEMU options of a VM with two processors and both disks."""
    return ["-smp", "2"] + [word for name in names for word in shlex.split(
        cluster.attach_disk(name, "--protocol=vhost-user", "--format=qemu", *options,
                            gateway=gateway))]


@pytest.fixture
def guest(request, new_cluster, tmp_path):
    """Its optional parameter is the released version that the nodes run until their restart."""
    options = ["--gateways", 2, "--metadata-servers", 1]
    if version := getattr(request, "param", None):
        run_checked(get_release_binary(version), "cluster", "up", "--dir", new_cluster.directory,
                    "--base-port", new_cluster.base_port, "--servers", 3, *options)
    else:
        new_cluster.create(*options)
    guest = Guest(tmp_path)
    guest.install_root(new_cluster.create_attached_disk("root", ROOT_DISK_SIZE), "read-loop-init",
                       ["/usr/sbin/blkdiscard"])
    write_pattern(new_cluster.create_attached_disk("data", DATA_SIZE), seed=1, length=DATA_SIZE)
    for name in ("root", "data"):
        new_cluster.run("disk", "detach", name, "--gateway", "gateway-0")
    return guest


def wait_for_reads(guest, disk_size=DATA_SIZE):
    def count_passes():
        console = guest.read_console()
        assert "panic" not in console and "I/O error" not in console, console[-3000:]
        return console.count(f"guest: read {disk_size // 512} sectors")

    expected_count = count_passes() + 2
    wait_until(lambda: count_passes() >= expected_count, f"the guest reads {disk_size} bytes")


def restart_gateway_of_paused_vm(cluster, qemu):
    """QEMU 7.2 then ignores its new connection. Applies the remedy that `status` names."""
    qemu.execute_command("stop")
    cluster.stop_node("gateway-0")
    wait_until(lambda: str(qemu.execute_command("query-chardev")).count("disconnected") == 2,
               "QEMU has lost both connections")
    qemu.execute_command("cont")
    cluster.manage("start-node", "gateway-0")
    wait_until(lambda: "pause and resume the VM" in cluster.run("status"), "status names it")
    qemu.execute_command("stop")
    qemu.execute_command("cont")
    wait_until(lambda: "pause and resume" not in cluster.run("status"), "the problem ends")


def test_queues_discard_zeroing_resizing_and_pausing(new_cluster, guest):
    cluster = new_cluster
    with guest.run_qemu(*attach_disks(cluster)) as qemu:
        assert Path(cluster.attach_disk("data")).is_socket()
        assert "another --protocol" in cluster.get_error(
            "disk", "attach", "data", "--gateway", "gateway-0", "--protocol", "nbd")
        wait_for_reads(guest)
        assert "guest: data, 4096, write through, mq/0 mq/1\n" in guest.read_console()

        cluster.run("disk", "resize", "data", "--size", "17M")
        wait_for_reads(guest, 17 * MIB)
        qemu.execute_command("stop")
        cluster.run("disk", "resize", "data", "--size", "18M")
        qemu.execute_command("cont")
        wait_for_reads(guest, 18 * MIB)
        cluster.stop_node("gateway-0")
        cluster.run("disk", "resize", "data", "--size", "19M")
        cluster.manage("start-node", "gateway-0")
        wait_for_reads(guest, 19 * MIB)
        restart_gateway_of_paused_vm(cluster, qemu)
        wait_for_reads(guest, 19 * MIB)

    cluster.run("disk", "detach", "data", "--gateway", "gateway-0")
    with connect_nbd(cluster.attach_disk("data")) as handle:
        expected = bytes(2 * MIB) + random.Random(1).randbytes(DATA_SIZE)[2 * MIB:]
        assert handle.pread(DATA_SIZE, 0) == expected
    wait_until(lambda: cluster.run_json("disk", "show", "data")["used_bytes"] == DATA_SIZE - MIB,
               "only the discarded range is free")


def attach_boot_disk(cluster, directory):
    """Returns the QEMU options, as text, of a disk whose boot sector writes in a loop."""
    with connect_nbd(cluster.create_attached_disk("boot", "64M")) as handle:
        handle.pwrite(build_write_loop(directory), 0)
    cluster.run("disk", "detach", "boot", "--gateway", "gateway-0")
    return cluster.attach_disk("boot", "--protocol=vhost-user", "--format=qemu")


def wait_for_boot(cluster):
    wait_until(lambda: cluster.run_json("disk", "show", "boot")["used_bytes"] > 16 * 4096,
               "the boot sector has written 16 blocks")


def test_bios_boots_from_a_queue_of_256_entries(cluster, tmp_path):
    """SeaBIOS then keeps a variable directly behind the used ring."""
    with run_qemu(tmp_path, *shlex.split(attach_boot_disk(cluster, tmp_path) + ",queue-size=256")):
        wait_for_boot(cluster)


def test_killed_vms_with_waiting_requests_do_not_lock_out_the_next(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.create("--metadata-servers", 1, server_count=2)
    options = shlex.split(attach_boot_disk(cluster, tmp_path))
    for name in ("storage-0", "storage-1"):
        cluster.stop_node(name)
    for _ in range(5):
        with run_qemu(tmp_path, *options, "-debugcon", "file:bios-log",
                      "-global", "isa-debugcon.iobase=0x402"):
            wait_until(lambda: "Booting from Hard Disk" in (tmp_path / "bios-log").read_text(),
                       "the BIOS is about to read")
            time.sleep(0.2)
    with run_qemu(tmp_path, *options):
        for name in ("storage-0", "storage-1"):
            cluster.manage("start-node", name)
        wait_for_boot(cluster)


@contextlib.contextmanager
def suspend_and_kill_gateway(cluster):
    """Sends SIGSTOP to gateway-0, and SIGKILL at the end of the block."""
    cluster.kill_nodes("gateway-0", signal_number=signal.SIGSTOP)
    try:
        threads = list(Path(f"/proc/{cluster.get_pid('gateway-0')}/task").glob("*/status"))
        wait_until(lambda: all("T (stopped)" in path.read_text() for path in threads
                               if path.exists()), "the gateway has stopped")
        yield
    finally:
        cluster.stop_node("gateway-0")


@mark_known_bug("QEMU 7.2 never repeats an initialization that has failed")
def test_vm_continues_after_a_gateway_crash_during_its_reconnection(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.create("--metadata-servers", 1)
    with run_qemu(tmp_path, *shlex.split(attach_boot_disk(cluster, tmp_path))) as qemu:
        wait_for_boot(cluster)
        cluster.stop_node("gateway-0")
        wait_for_disconnections(qemu, 1)
        qemu.process.send_signal(signal.SIGSTOP)
        os.waitpid(qemu.process.pid, os.WUNTRACED)
        cluster.manage("start-node", "gateway-0")
        cluster.attach_disk("boot")
        with suspend_and_kill_gateway(cluster):
            qemu.process.send_signal(signal.SIGCONT)
            wait_until(lambda: has_queued_input(cluster, "--listening"), "QEMU has connected")
        cluster.manage("start-node", "gateway-0")
        check_device_serves(cluster)


def has_queued_input(cluster, *ss_options):
    sockets = run_checked("ss", "--unix", "--processes", *ss_options).splitlines()
    return any(line.split()[2] != "0" for line in sockets
               if f"pid={cluster.get_pid('gateway-0')}," in line)


def test_vm_continues_after_two_gateway_restarts_without_a_leader(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.create("--metadata-servers", 1)
    with run_qemu(tmp_path, *shlex.split(attach_boot_disk(cluster, tmp_path))):
        wait_for_boot(cluster)
        cluster.stop_node("metadata-0")
        for _ in range(2):
            cluster.manage("start-node", "gateway-0")
            # Longer than QEMU's reconnection interval.
            time.sleep(2)
        cluster.manage("start-node", "metadata-0")
        wait_until(lambda: sum_metric(cluster, "gateway", "petal_gateway_exports") == 1
                   and sum_metric(cluster, "gateway", "petal_disk_requests_total") > 16,
                   "the disk has served 16 requests")


def test_write_that_waits_for_space_survives_a_pause(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.create("--gateways", 2, "--metadata-servers", 1, "--device-size", "64M", server_count=2)
    options = attach_boot_disk(cluster, tmp_path)
    with connect_nbd(cluster.create_attached_disk("filler", "1G")) as handle:
        offset = 0
        for length in (MIB, 4096):
            with pytest.raises(nbd.Error, match="ENOSPC"):
                while True:
                    handle.pwrite(b"x" * length, offset)
                    offset += length
    with run_qemu(tmp_path, *shlex.split(options)) as source:
        wait_until(lambda: sum_metric(cluster, "gateway", "petal_disk_errors_total", disk="boot"),
                   "the guest's write lacks space")
        source.execute_command("stop")
        assert_migration_is_refused(source)
        source.execute_command("cont")
        cluster.run("disk", "detach", "filler", "--gateway", "gateway-0")
        cluster.run("disk", "delete", "filler")
        wait_for_boot(cluster)


def wait_for_disconnections(qemu, expected_count):
    wait_until(
        lambda: str(qemu.execute_command("query-chardev")).count("disconnected") == expected_count,
        f"QEMU lacks {expected_count} connections")


def assert_migration_is_refused(qemu):
    with pytest.raises(AssertionError, match="Migration disabled: vhost"):
        qemu.execute_command("migrate", {"uri": "exec:cat > state"})


@pytest.mark.parametrize("guest", [None, "0.5.0"], indirect=True)
def test_qemu_refuses_a_migration_after_a_gateway_restart_or_upgrade(new_cluster, guest):
    with guest.run_qemu(*attach_disks(new_cluster)) as qemu:
        wait_for_reads(guest)
        new_cluster.manage("start-node", "gateway-0")
        wait_for_disconnections(qemu, 0)
        wait_for_reads(guest)
        assert_migration_is_refused(qemu)
        wait_for_reads(guest)


def test_vm_that_is_paused_during_a_gateway_restart_is_not_saved_and_resumes(new_cluster, guest):
    with guest.run_qemu(*attach_disks(new_cluster)) as qemu:
        wait_for_reads(guest)
        new_cluster.stop_node("gateway-0")
        wait_for_disconnections(qemu, 2)
        wait_until(lambda: has_unanswered_request(qemu), "the guest has a request")
        qemu.execute_command("stop")
        new_cluster.manage("start-node", "gateway-0")
        wait_for_disconnections(qemu, 0)
        assert_migration_is_refused(qemu)
        qemu.execute_command("cont")
        wait_for_reads(guest)


@contextlib.contextmanager
def run_source_and_destination(cluster, guest, *destination_options):
    """Yields a QEMU on gateway-0 whose guest reads, and one on gateway-1 that awaits it."""
    with guest.run_qemu(*attach_disks(cluster)) as source:
        wait_for_reads(guest)
        for name, size in DESTINATION_DISKS.items():
            cluster.run("disk", "create", name, "--size", size)
        options = attach_disks(cluster, gateway="gateway-1", names=DESTINATION_DISKS)
        with guest.run_qemu(*options, "-incoming", "defer", *destination_options) as destination:
            yield source, destination


def stop_gateway(cluster, name, qemu):
    """QEMU removes its migration blocker when both disks are disconnected."""
    cluster.stop_node(name)
    wait_for_disconnections(qemu, 2)


def wait_for_refused_vm(cluster):
    wait_until(lambda: "was migrated or restored" in cluster.run("status"), "status reports the VM")


def assert_memory_is_equal(guest, source, destination):
    wait_until(lambda: destination.execute_command("query-status")["status"] == "paused",
               "the destination has the state")
    paths = [guest.directory / name for name in ("source-memory", "destination-memory")]
    with contextlib.ExitStack() as stack:
        for qemu, path in zip((source, destination), paths):
            stack.callback(path.unlink, missing_ok=True)
            qemu.execute_command("pmemsave", {"val": MIB, "size": 255 * MIB, "filename": str(path)})
        assert filecmp.cmp(*paths, shallow=False)


@pytest.mark.parametrize("restarts_gateway", [False, pytest.param(True, marks=mark_known_bug(
    "QEMU 7.2 frees a migration blocker twice if a migration is in progress"))])
def test_migration_without_either_gateway_copies_all_memory(new_cluster, guest, restarts_gateway):
    cluster = new_cluster
    with run_source_and_destination(cluster, guest, "-S") as (source, destination):
        assert_migration_is_refused(source)
        stop_gateway(cluster, "gateway-0", source)
        stop_gateway(cluster, "gateway-1", destination)
        wait_until(lambda: has_unanswered_request(source), "the guest has a request")
        source.start_migration(destination, "unix:migration")
        if restarts_gateway:
            cluster.manage("start-node", "gateway-0")
            attach_disks(cluster)
            # Several of QEMU's reconnection intervals.
            with contextlib.suppress(subprocess.TimeoutExpired):
                source.process.wait(20)
            check_promise(source.process.poll() is None, "QEMU survives its reconnection")
        source.finish_migration()
        assert has_unanswered_request(source)
        assert_memory_is_equal(guest, source, destination)


@pytest.mark.parametrize("restarts_gateway", [False, True])
def test_refused_guest_does_not_run_after_a_detach_or_a_gateway_restart(
        new_cluster, guest, restarts_gateway):
    cluster = new_cluster
    with run_source_and_destination(cluster, guest) as (source, destination):
        stop_gateway(cluster, "gateway-0", source)
        source.start_migration(destination, "unix:migration")
        source.finish_migration()
        wait_for_refused_vm(cluster)
        if restarts_gateway:
            cluster.manage("start-node", "gateway-1")
        else:
            for name in DESTINATION_DISKS:
                cluster.run("disk", "detach", name, "--gateway", "gateway-1")
        assert_guest_does_not_run(destination)
        cluster.manage("start-node", "gateway-0")
        source.execute_command("cont")
        wait_for_reads(guest)


@pytest.mark.parametrize("guest", ["0.5.0"], indirect=True)
def test_guest_does_not_run_after_a_migration_from_an_earlier_release(new_cluster, guest):
    new_cluster.manage("start-node", "gateway-1")
    with run_source_and_destination(new_cluster, guest) as (source, destination):
        source.start_migration(destination, "unix:migration")
        source.finish_migration()
        wait_for_refused_vm(new_cluster)
        assert_guest_does_not_run(destination)
        source.execute_command("cont")
        wait_for_reads(guest)


def assert_guest_does_not_run(destination):
    """Kills `destination`, which would answer only after the start of its devices and guest."""
    print('{"execute": "query-status"}', file=destination.process.stdin, flush=True)
    time.sleep(3)
    assert destination.process.poll() is None
    destination.process.kill()
    assert "running" not in destination.process.stdout.read()


def test_status_reports_a_connection_that_the_gateway_keeps_refusing(cluster):
    def has_problem():
        return "keeps refusing its connection: invalid message flags" in cluster.run("status")

    def send_invalid_header():
        with socket.socket(socket.AF_UNIX) as front_end:
            front_end.connect(socket_path)
            front_end.sendall(bytes(12))
            assert front_end.recv(1) == b""

    cluster.run("disk", "create", "refused", "--size", "1M")
    socket_path = cluster.attach_disk("refused", "--protocol=vhost-user")
    wait_until(lambda: send_invalid_header() or has_problem(), "status reports the refusals")
    wait_until(lambda: not has_problem(), "the problem ends")


def has_unanswered_request(qemu):
    def read_index(ring_address):
        return qemu.execute_command(
            "human-monitor-command", {"command-line": f"xp /1hx {ring_address + 2}"}).split()[-1]

    queues = [qemu.execute_command("x-query-virtio-queue-status",
                                   {"path": device["path"], "queue": index})
              for device in qemu.execute_command("x-query-virtio") for index in range(2)]
    return any(read_index(queue["vring-avail"]) != read_index(queue["vring-used"])
               for queue in queues)


@mark_known_bug("QEMU 7.2 gives the gateway no channel for a configuration change")
def test_resize_reaches_a_guest_that_was_paused_during_a_gateway_restart(new_cluster, guest):
    with guest.run_qemu(*attach_disks(new_cluster)) as qemu:
        wait_for_reads(guest)
        restart_gateway_of_paused_vm(new_cluster, qemu)
        new_cluster.run("disk", "resize", "data", "--size", "17M")
        expected_count = guest.read_console().count("guest: read") + 10
        wait_until(lambda: guest.read_console().count("guest: read") >= expected_count,
                   "the guest has read the disk 10 times")
        check_promise(f"read {17 * MIB // 512} sectors" in guest.read_console(),
                      "the guest sees the new size")


def test_device_that_qemu_has_not_started_is_reported_and_prevents_a_migration(
        new_cluster, tmp_path):
    cluster = new_cluster
    cluster.create("--metadata-servers", 1)
    with run_qemu(tmp_path, *shlex.split(attach_boot_disk(cluster, tmp_path))) as qemu:
        wait_for_boot(cluster)
        qemu.execute_command("stop")
        cluster.stop_node("gateway-0")
        wait_for_disconnections(qemu, 1)
        cluster.manage("start-node", "gateway-0")
        wait_for_disconnections(qemu, 0)
        qemu.execute_command("cont")
        cluster.manage("start-node", "gateway-0")
        wait_until(lambda: "pause and resume the VM" in cluster.run("status"), "status names it")
        assert_migration_is_refused(qemu)


def test_requests_in_flight_survive_gateway_crashes(cluster):
    with ThreadPoolExecutor() as pool:
        run = pool.submit(cluster.run_json, "bench", "--gateway=gateway-0", "--protocol=vhost-user",
                          "--disks=2", "--depth=64", "--working-set=8M", "--duration=4s")
        wait_until(lambda: run.done() or sum(
            disk["writes"]["operations_per_second"] > 0 for disk in cluster.run_json(
                "top", "--count=1", "--interval=100ms")["disks"]) == 2, "both disks have requests")
        for signal_number in (signal.SIGKILL, signal.SIGTERM, signal.SIGKILL):
            cluster.stop_node("gateway-0", signal_number)
            cluster.manage("start-node", "gateway-0")
            cluster.run("top", "--count=1", "--interval=300ms")
        # The command fails on any wrong read, and aborts on a repeated completion.
        run.result()


@mark_known_bug("QEMU 7.2 ignores a connection that it opened while the VM was paused")
def test_device_serves_after_a_gateway_restart_that_began_in_a_pause(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.create("--metadata-servers", 1)
    with run_qemu(tmp_path, *shlex.split(attach_boot_disk(cluster, tmp_path))) as qemu:
        wait_for_boot(cluster)
        qemu.execute_command("stop")
        cluster.stop_node("gateway-0")
        wait_for_disconnections(qemu, 1)
        qemu.execute_command("cont")
        cluster.manage("start-node", "gateway-0")
        check_device_serves(cluster)


def check_device_serves(cluster):
    def has_served():
        return (sum_metric(cluster, "gateway", "petal_gateway_exports") == 1
                and sum_metric(cluster, "gateway", "petal_disk_requests_total") > 16)

    wait_until(lambda: has_served() or "pause and resume the VM" in cluster.run("status"),
               "the disk serves, or status reports the VM")
    check_promise(has_served(), "the disk serves without an operator")
