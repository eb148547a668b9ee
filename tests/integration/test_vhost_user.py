"""A Linux guest, and the load generator, use disks through vhost-user-blk."""

import contextlib
import filecmp
import os
import random
import shlex
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import nbd
import pytest

from expected_failure import check_promise, mark_known_bug
from linux_guest import ROOT_DISK_SIZE, Guest, build_boot_sector, run_qemu
from local_cluster import MIB, get_release_binary, run_checked, wait_until
from metrics import sum_metric
from nbd_io import connect_nbd, write_pattern

DATA_SIZE = 16 * MIB


def attach_disks(cluster, *options, gateway="gateway-0"):
    """Returns the QEMU options of a VM with two processors and both disks."""
    return ["-smp", "2"] + [word for name in ("root", "data") for word in shlex.split(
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


@pytest.mark.parametrize("restarts_gateway", [False, True])
def test_migration_copies_every_page_that_the_gateway_wrote(new_cluster, guest, restarts_gateway):
    cluster = new_cluster
    with contextlib.ExitStack() as stack:
        source = stack.enter_context(guest.run_qemu(*attach_disks(cluster)))
        options = attach_disks(cluster, "--shared", gateway="gateway-1")
        destination = stack.enter_context(guest.run_qemu(*options, "-incoming", "defer", "-S"))
        wait_for_reads(guest)
        source.start_migration(destination, "unix:migration")
        wait_for_reads(guest)
        # The guest stops reading into one buffer, so only the present log shows it as dirty.
        cluster.run("disk", "resize", "data", "--size", "17M")
        wait_for_reads(guest, 17 * MIB)
        if restarts_gateway:
            cluster.kill_nodes("gateway-0")
            cluster.manage("start-node", "gateway-0")
            wait_for_reads(guest, 17 * MIB)
        source.finish_migration()
        wait_until(lambda: destination.execute_command("query-status")["status"] == "paused",
                   "the destination has the state")
        paths = [guest.directory / name for name in ("source-memory", "destination-memory")]
        for qemu, path in zip((source, destination), paths):
            stack.callback(path.unlink, missing_ok=True)
            qemu.execute_command("pmemsave", {"val": MIB, "size": 255 * MIB, "filename": str(path)})
        assert filecmp.cmp(*paths, shallow=False)
        destination.execute_command("cont")
        wait_for_reads(guest, 17 * MIB)


def attach_boot_disk(cluster, directory, source_name="write-loop.s"):
    """Returns the QEMU options, as text, of a disk with that boot sector."""
    with connect_nbd(cluster.create_attached_disk("boot", "64M")) as handle:
        handle.pwrite(build_boot_sector(directory, source_name), 0)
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


@pytest.mark.parametrize("is_paused", [False, True])
def test_write_that_waits_for_space_migrates(new_cluster, tmp_path, is_paused):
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
        if is_paused:
            source.execute_command("stop")
        source.execute_command("migrate", {"uri": "exec:cat > state"})
        source.finish_migration()
        options = cluster.attach_disk("boot", "--protocol=vhost-user", "--format=qemu", "--shared",
                                      gateway="gateway-1")
        with run_qemu(tmp_path, *shlex.split(options), "-incoming", "exec:cat state",
                      "-S") as destination:
            wait_until(lambda: destination.execute_command("query-status")["status"] == "paused",
                       "the destination has the state")
            destination.execute_command("cont")
            cluster.run("disk", "detach", "filler", "--gateway", "gateway-0")
            cluster.run("disk", "delete", "filler")
            wait_for_boot(cluster)


def wait_for_disconnections(qemu, expected_count):
    wait_until(
        lambda: str(qemu.execute_command("query-chardev")).count("disconnected") == expected_count,
        f"QEMU lacks {expected_count} connections")


def has_incomplete_vm(cluster):
    return "without a complete stop" in cluster.run("status")


def test_guest_does_not_run_if_one_of_its_disks_missed_the_end_of_a_migration(new_cluster, guest):
    cluster = new_cluster
    options = ["-smp", "2"]
    for name, gateway in (("root", "gateway-0"), ("data", "gateway-1")):
        options += shlex.split(
            cluster.attach_disk(name, "--protocol=vhost-user", "--format=qemu", gateway=gateway))
    with guest.run_qemu(*options) as source:
        wait_for_reads(guest)
        options = attach_disks(cluster, "--shared", gateway="gateway-1")
        with guest.run_qemu(*options, "-incoming", "defer") as destination:
            source.start_migration(destination, "unix:migration")
            cluster.stop_node("gateway-0")
            wait_for_disconnections(source, 1)
            source.finish_migration()
            console = guest.read_console()
            wait_until(lambda: has_incomplete_vm(cluster), "status reports the VM")
            time.sleep(3)
            assert guest.read_console() == console
        cluster.manage("start-node", "gateway-0")
        source.execute_command("cont")
        wait_for_reads(guest)


@pytest.mark.parametrize("restarts_gateway", [False, True])
def test_refused_guest_does_not_run_after_a_detach_or_a_gateway_restart(
        new_cluster, guest, restarts_gateway):
    cluster = new_cluster
    with guest.run_qemu(*attach_disks(cluster)) as source:
        wait_for_reads(guest)
        options = attach_disks(cluster, "--shared", gateway="gateway-1")
        with guest.run_qemu(*options, "-incoming", "defer") as destination:
            source.start_migration(destination, "unix:migration")
            cluster.stop_node("gateway-0")
            wait_for_disconnections(source, 2)
            source.finish_migration()
            wait_until(lambda: has_incomplete_vm(cluster), "status reports the VM")
            if restarts_gateway:
                cluster.manage("start-node", "gateway-1")
            else:
                for name in ("root", "data"):
                    cluster.run("disk", "detach", name, "--gateway", "gateway-1")
            # QEMU answers only after the device's start, at which point the guest runs.
            print('{"execute": "query-status"}', file=destination.process.stdin, flush=True)
            time.sleep(3)
            assert destination.process.poll() is None
            destination.process.kill()
            assert "running" not in destination.process.stdout.read()
        cluster.manage("start-node", "gateway-0")
        source.execute_command("cont")
        wait_for_reads(guest)


@mark_known_bug("QEMU 7.2 ends a migration without waiting for its reconnection")
def test_migration_that_ends_just_after_a_gateway_restart(new_cluster, guest):
    cluster = new_cluster
    options = [word.replace("reconnect=1", "reconnect=3600") for word in attach_disks(cluster)]
    with guest.run_qemu(*options) as source:
        wait_for_reads(guest)
        options = attach_disks(cluster, "--shared", gateway="gateway-1")
        with guest.run_qemu(*options, "-incoming", "defer") as destination:
            source.start_migration(destination, "unix:migration")
            cluster.manage("start-node", "gateway-0")
            cluster.wait_until_healthy()
            source.finish_migration()
            check_vm_continues(guest, lambda: has_incomplete_vm(cluster))


def check_vm_continues(guest, is_refused):
    expected_count = guest.read_console().count("guest: read") + 3
    wait_until(lambda: is_refused() or guest.read_console().count("guest: read") >= expected_count,
               "the guest reads, or the gateway refuses the VM")
    check_promise(not is_refused(), "the VM continues on the destination")


@mark_known_bug("QEMU 7.2's emulator assumes that a dirty page holds no translated code")
def test_emulated_guest_changes_its_code_after_a_gateway_restart(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.create("--metadata-servers", 1)
    options = shlex.split(attach_boot_disk(cluster, tmp_path, "patch-code.s"))
    output = tmp_path / "output"
    with run_qemu(tmp_path, *options, "-debugcon", "file:output") as qemu:
        wait_until(lambda: output.read_text() == "1", "the guest has called its function")
        qemu.execute_command("migrate-set-parameters", {"max-bandwidth": 100, "downtime-limit": 1})
        qemu.execute_command("migrate", {"uri": "exec:cat > /dev/null"})
        wait_until(lambda: qemu.execute_command("query-migrate")["status"] == "active",
                   "QEMU logs dirty pages")
        cluster.stop_node("gateway-0")
        wait_for_disconnections(qemu, 1)
        cluster.manage("start-node", "gateway-0")
        wait_for_disconnections(qemu, 0)
        # QEMU collects the dirty log at the pause.
        for command in ("stop", "migrate_cancel", "cont"):
            qemu.execute_command(command)
        qemu.execute_command("send-key", {"keys": [{"type": "qcode", "data": "a"}]})
        wait_until(lambda: len(output.read_text()) == 2, "the guest has called it again")
        check_promise(output.read_text() == "12", "the guest runs the changed function")


@pytest.mark.parametrize("guest", [None, pytest.param("0.4.0", marks=mark_known_bug(
    "the destination's gateway does not know the idle mark"))], indirect=True)
def test_vm_that_is_paused_during_a_gateway_restart_migrates(new_cluster, guest):
    cluster = new_cluster
    with guest.run_qemu(*attach_disks(cluster)) as source:
        wait_for_reads(guest)
        cluster.stop_node("gateway-0")
        wait_for_disconnections(source, 2)

        def pause_with_a_request():
            source.execute_command("cont")
            time.sleep(0.2)
            source.execute_command("stop")
            return has_unanswered_request(source)

        wait_until(pause_with_a_request, "the paused guest has a request")
        cluster.manage("start-node", "gateway-0")
        wait_until(lambda: "seems paused" in cluster.read_log("gateway-0"),
                   "the gateway makes QEMU update its position in the queues")
        wait_for_disconnections(source, 0)
        options = attach_disks(cluster, "--shared", gateway="gateway-1")
        with guest.run_qemu(*options, "-incoming", "defer", "-S") as destination:
            source.start_migration(destination, "unix:migration")
            source.finish_migration()
            wait_until(lambda: destination.execute_command("query-status")["status"] == "paused",
                       "the destination has the state")
            destination.execute_command("cont")
            check_vm_continues(guest, lambda: "complete stop" in cluster.read_log("gateway-1"))
            wait_for_reads(guest)


@pytest.mark.parametrize("resumes_vm", [True, pytest.param(False, marks=mark_known_bug(
    "QEMU 7.2 does not show a stopped device's rings to the next gateway"))])
def test_vm_is_saved_after_a_gateway_crash_interrupts_its_pause(new_cluster, tmp_path, resumes_vm):
    def count_requests():
        return sum_metric(cluster, "gateway", "petal_disk_requests_total")

    cluster = new_cluster
    cluster.create("--metadata-servers", 1)
    options = shlex.split(attach_boot_disk(cluster, tmp_path))
    with ThreadPoolExecutor() as executor, run_qemu(tmp_path, *options) as source:
        wait_for_boot(cluster)
        with suspend_and_kill_gateway(cluster):
            stop_result = executor.submit(source.execute_command, "stop")
            wait_until(lambda: has_queued_input(cluster), "QEMU stops the device")
        stop_result.result()
        cluster.manage("start-node", "gateway-0")
        wait_until(lambda: "before saving or migrating" in cluster.run("status"), "status names it")
        if resumes_vm:
            source.execute_command("cont")
            source.execute_command("stop")
        source.execute_command("migrate", {"uri": "exec:cat > partial && mv partial state"})
        source.finish_migration()
        wait_until((tmp_path / "state").exists, "the saved state is complete")
    expected_count = count_requests() + 16
    with run_qemu(tmp_path, *options, "-incoming", "exec:cat state", "-S") as destination:
        wait_until(lambda: destination.execute_command("query-status")["status"] == "paused",
                   "the destination has the state")
        print('{"execute": "cont"}', file=destination.process.stdin, flush=True)
        wait_until(lambda: has_incomplete_vm(cluster) or count_requests() >= expected_count,
                   "the guest writes, or status reports the VM")
        check_promise(not has_incomplete_vm(cluster), "the restored VM runs")


def test_guest_does_not_run_with_requests_behind_an_outdated_stop_mark(new_cluster, guest):
    """The source would execute those requests again when its gateway returns."""
    cluster = new_cluster
    with guest.run_qemu(*attach_disks(cluster)) as source:
        wait_for_reads(guest)
        source.execute_command("stop")
        cluster.stop_node("gateway-0")
        wait_for_disconnections(source, 2)
        source.execute_command("cont")
        wait_until(lambda: has_unanswered_request(source), "the guest has a request")
        options = attach_disks(cluster, "--shared", gateway="gateway-1")
        with guest.run_qemu(*options, "-incoming", "defer") as destination:
            source.start_migration(destination, "unix:migration")
            source.finish_migration()
            wait_until(lambda: has_incomplete_vm(cluster), "status reports the VM")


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


def test_device_that_qemu_has_not_started_stays_reported_during_a_migration(new_cluster, tmp_path):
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
        qemu.execute_command("migrate-set-parameters", {"max-bandwidth": 1000})
        qemu.execute_command("migrate", {"uri": "exec:cat >/dev/null"})
        # Several heartbeats.
        time.sleep(3)
        assert "pause and resume the VM" in cluster.run("status")


def test_requests_in_flight_survive_gateway_crashes(cluster):
    with ThreadPoolExecutor() as pool:
        run = pool.submit(cluster.run_json, "bench", "--gateway=gateway-0", "--protocol=vhost-user",
                          "--disks=2", "--depth=64", "--working-set=8M", "--duration=4s")
        wait_until(lambda: run.done() or len(cluster.run_json(
            "top", "--count=1", "--interval=100ms")["disks"]) == 2, "both disks have requests")
        for signal_number in (signal.SIGKILL, signal.SIGTERM, signal.SIGKILL):
            cluster.stop_node("gateway-0", signal_number)
            cluster.manage("start-node", "gateway-0")
            cluster.run("top", "--count=1", "--interval=300ms")
        # The command fails on any wrong read, and aborts on a repeated completion.
        run.result()


@mark_known_bug("no gateway runs that could keep QEMU 7.2 from starting the guest")
def test_guest_does_not_run_after_a_migration_without_either_gateway(new_cluster, guest):
    cluster = new_cluster
    with guest.run_qemu(*attach_disks(cluster)) as source:
        wait_for_reads(guest)
        options = attach_disks(cluster, "--shared", gateway="gateway-1")
        with guest.run_qemu(*options, "-incoming", "defer") as destination:
            source.start_migration(destination, "unix:migration")
            for gateway, qemu in (("gateway-0", source), ("gateway-1", destination)):
                cluster.stop_node(gateway)
                wait_for_disconnections(qemu, 2)
            source.finish_migration()
            wait_until(lambda: destination.execute_command("query-status")["status"] != "inmigrate",
                       "the destination has the state")
            check_promise(not destination.execute_command("query-status")["running"],
                          "a guest with incomplete memory does not run")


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
