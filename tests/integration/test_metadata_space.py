"""Empty disks, snapshots and trims take metadata space, and never stop another disk."""

import ctypes
import random
import tarfile
from collections.abc import Iterable
from pathlib import Path

from format_fixture import DISK_SIZE, SNAPSHOT_CONTENT, manage_stopped_cluster
from full_log_fixture import FULL_LOG_ARCHIVE_PATH
from local_cluster import GIB, KIB, MIB, PETAL_BINARY, LocalCluster, run_process
from metrics import sum_metric
from nbd_io import BLOCK_SIZE, STRIPE_SIZE, connect_nbd, has_pattern, write_pattern


def run_until_refused(cluster: LocalCluster, commands: Iterable[str]) -> str:
    """Returns the error of the first command that fails."""
    for command in commands:
        result = run_process(PETAL_BINARY, "--config", cluster.config_path, *command.split())
        if result.returncode != 0:
            return result.stderr
    raise AssertionError("no command was refused")


def test_disks_and_snapshots_are_refused_at_creation(new_cluster: LocalCluster) -> None:
    new_cluster.create("--device-size", "64M")
    uri = new_cluster.create_attached_disk("disk", 16 * MIB)
    write_pattern(uri, seed=1)
    error = run_until_refused(
        new_cluster, (f"disk create empty-{index} --size 1G --slots 1024" for index in range(40)))
    assert "no metadata space for a disk of 1024 slots" in error
    error = run_until_refused(
        new_cluster, (f"snapshot create empty-0@s{index}" for index in range(99)))
    assert "no metadata space for another snapshot" in error
    write_pattern(uri, seed=2)
    new_cluster.run("disk", "delete", "empty-1")
    new_cluster.run("snapshot", "create", "disk@new")
    assert has_pattern(new_cluster.attach_disk("disk@new"), seed=2)
    new_cluster.wait_until_healthy()


def test_scattered_trims_take_no_space_on_spares(new_cluster: LocalCluster) -> None:
    new_cluster.create("--device-size", "8M")
    uri = new_cluster.create_attached_disk("disk", MIB)
    write_pattern(uri, seed=1, length=MIB)
    new_cluster.run("disk", "create", "thin", "--size", 1024 * GIB, "--slots", 6)
    thin_uri = new_cluster.attach_disk("thin")
    # Only the spare of a segment that has been written has a gap.
    write_pattern(thin_uri, seed=3, length=6 * STRIPE_SIZE)
    new_cluster.stop_node("storage-0")
    error_numbers: set[int] = set()

    def record_result(error: ctypes.c_int) -> int:
        error_numbers.add(error.value)
        return 1

    with connect_nbd(thin_uri) as handle:
        for block in random.Random(1).sample(range(1024 * GIB // BLOCK_SIZE), 60_000):
            handle.aio_trim(BLOCK_SIZE, block * BLOCK_SIZE, record_result)
            while handle.aio_in_flight() >= 64:
                handle.poll(-1)
        while handle.aio_in_flight() > 0:
            handle.poll(-1)
    assert error_numbers == {0}
    for node in ("storage-1", "storage-2"):
        assert sum_metric(new_cluster, node, "petal_storage_metadata_bytes") < 320 * KIB
    write_pattern(uri, seed=2, length=MIB)
    assert has_pattern(uri, seed=2, length=MIB)
    assert "lack acknowledged writes or space" not in new_cluster.run("events")


def test_stores_that_an_earlier_version_left_with_full_logs_open_again(tmp_path: Path) -> None:
    with manage_stopped_cluster(tmp_path / "cluster") as cluster:
        with tarfile.open(FULL_LOG_ARCHIVE_PATH) as archive:
            archive.extractall(cluster.directory)
        cluster.manage("up")
        uri = cluster.attach_disk("disk")
        with connect_nbd(uri) as handle:
            assert handle.pread(DISK_SIZE, 0) == SNAPSHOT_CONTENT
        write_pattern(uri, seed=1, length=DISK_SIZE)
        for disk in cluster.run_json("disk", "list"):
            if disk["name"] != "disk":
                cluster.run("disk", "delete", disk["name"])
        cluster.wait_for_used_bytes(2 * DISK_SIZE)
        cluster.manage("down")
        cluster.manage("up")
        assert has_pattern(uri, seed=1, length=DISK_SIZE)
