"""`petal disk limit` on an attached disk."""

import time
from pathlib import Path

from expected_failure import check_promise, mark_known_bug
from linux_guest import run_qemu
from local_cluster import MIB, LocalCluster, wait_until
from nbd_io import connect_nbd, has_pattern, send_read, write_pattern


def test_limits_are_changed_shown_and_removed(cluster):
    cluster.run("disk", "create", "disk", "--size=8M")
    assert "500 IOPS, burst 1s" in cluster.run("disk", "limit", "disk", "--iops=500")
    cluster.run("disk", "limit", "disk", "--bandwidth=10M", "--burst=30s")
    assert "500 IOPS, 10 MiB/s, burst 30s" in cluster.run("disk", "show", "disk")
    assert cluster.run_json("disk", "limit", "disk", "--iops=0") == {
        "iops": 0, "bytes_per_second": 10 * MIB, "burst_ms": 30_000}
    assert "none" in cluster.run("disk", "limit", "disk", "--clear")

    for arguments, message in [([], "no limit given"), (["--bandwidth=100"], "add a unit"),
                               (["--burst=5s"], "needs a limit"), (["--iops=-1"], "--iops"),
                               (["--iops=5", "--burst=0"], "from 1ms to 24h")]:
        assert message in cluster.get_error("disk", "limit", "disk", *arguments)
    assert not any(cluster.run_json("disk", "show", "disk")["limits"].values())


def test_a_limit_delays_only_its_own_disk(cluster):
    cluster.run("disk", "create", "limited", "--size=8M")
    cluster.run("disk", "limit", "limited", "--bandwidth=64K")
    other_uri = cluster.create_attached_disk("other", "16M")
    with connect_nbd(cluster.attach_disk("limited")) as handle:
        start_time = time.monotonic()
        for _ in range(3):
            handle.pread(64 * 1024, 0)
        assert time.monotonic() - start_time > 1.9

        request = send_read(handle, 0, 8 * MIB)
        write_pattern(other_uri, seed=1)
        assert has_pattern(other_uri, seed=1)
        assert not request.wait_for_reply(0.2)
        cluster.run("disk", "limit", "limited", "--clear")
        assert request.wait_for_reply()


@mark_known_bug("QEMU stops a migrating VM, and then waits for its rate-limited requests")
def test_limit_does_not_lengthen_the_downtime_of_a_migration(cluster: LocalCluster,
                                                             tmp_path: Path) -> None:
    uri = cluster.create_attached_disk("vm", "16M")
    cluster.run("disk", "limit", "vm", "--bandwidth=64K")
    with run_qemu(tmp_path, "-drive", f"if=none,id=disk,format=raw,file={uri}") as qemu:
        for index in range(16):
            qemu.execute_command("human-monitor-command",
                                 {"command-line": f'qemu-io disk "aio_write -q {index}M 1M"'})
        qemu.execute_command("migrate", {"uri": "exec:cat >/dev/null"})
        assert qemu.process.stdout and any('"STOP"' in line for line in qemu.process.stdout)
        # The queued writes would take 256 s.
        time.sleep(2)
        cluster.run("disk", "limit", "vm", "--clear")
        wait_until(lambda: qemu.execute_command("query-migrate")["status"] == "completed",
                   "the migration completes")
        downtime_ms = qemu.execute_command("query-migrate")["downtime"]
    check_promise(downtime_ms < 1000, f"the VM was stopped for {downtime_ms} ms")
