"""Snapshots are exact cuts that never change, and deleting them frees their space."""

import signal
import time

import nbd
import pytest

from local_cluster import MIB
from nbd_io import PATTERN_LENGTH, connect_nbd, has_pattern, write_pattern
from sequenced_load import SequencedLoad


class SnapshotSeries:
    """Snapshots of the disk "disk", with the times between which each was taken."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.intervals = {}

    def take_snapshot(self):
        name = f"disk@{len(self.intervals)}"
        start_time = time.monotonic()
        self.cluster.run("snapshot", "create", name)
        self.intervals[name] = (start_time, time.monotonic())

    def verify_cuts(self, load):
        for name, interval in self.intervals.items():
            load.verify_cut(self.cluster.attach_disk(name), *interval)


def test_deletion_frees_what_no_other_snapshot_needs(cluster):
    uri = cluster.create_attached_disk("disk", "64M")
    write_pattern(uri, seed=9, offset=32 * MIB)
    for seed in range(3):
        write_pattern(uri, seed)
        cluster.run("snapshot", "create", f"disk@{seed}")
    with connect_nbd(uri) as handle:
        handle.trim(PATTERN_LENGTH, 0)
    cluster.wait_for_used_bytes(2 * 4 * PATTERN_LENGTH)
    cluster.kill_nodes(*cluster.list_nodes())
    cluster.manage("up")

    remaining_seeds = [0, 1, 2]
    for deleted_seed in [1, 2, 0]:
        assert [snapshot["name"] for snapshot in cluster.run_json("snapshot", "list", "disk")] == [
            str(seed) for seed in remaining_seeds]
        for seed in remaining_seeds:
            snapshot_uri = cluster.attach_disk(f"disk@{seed}")
            assert has_pattern(snapshot_uri, seed) and has_pattern(snapshot_uri, 9, offset=32 * MIB)
        assert "detach" in cluster.get_error("snapshot", "delete", f"disk@{deleted_seed}")
        cluster.run("disk", "detach", f"disk@{deleted_seed}", "--gateway", "gateway-0")
        cluster.run("snapshot", "delete", f"disk@{deleted_seed}")
        remaining_seeds.remove(deleted_seed)
        cluster.wait_for_used_bytes(2 * (1 + len(remaining_seeds)) * PATTERN_LENGTH)
    assert has_pattern(uri, seed=9, offset=32 * MIB)
    with connect_nbd(uri) as handle:
        assert not any(handle.pread(PATTERN_LENGTH, 0))


def test_snapshot_of_a_detached_disk_is_read_only_on_two_gateways(new_cluster):
    cluster = new_cluster
    cluster.create("--gateways", 2)
    write_pattern(cluster.create_attached_disk("disk", "64M"), seed=1)
    cluster.run("disk", "detach", "disk", "--gateway", "gateway-0")
    cluster.run("snapshot", "create", "disk@old")
    cluster.run("disk", "resize", "disk", "--size", "1G")
    uris = [cluster.attach_disk("disk@old", gateway=name) for name in cluster.list_nodes("gateway")]
    assert has_pattern(uris[1], seed=1)
    write_pattern(cluster.attach_disk("disk"), seed=2)

    for uri in uris:
        with connect_nbd(uri) as handle:
            assert handle.get_size() == 64 * MIB
            handle.set_strict_mode(0)  # Otherwise libnbd refuses to send the requests.
            for request, argument in [(handle.pwrite, bytes(512)), (handle.trim, MIB)]:
                with pytest.raises(nbd.Error) as failure:
                    request(argument, 0)
                assert failure.value.errno == "EPERM"
        assert has_pattern(uri, seed=1)


def test_cuts_are_exact_under_load(cluster):
    uri = cluster.create_attached_disk("disk", "64M")
    load, series = SequencedLoad(), SnapshotSeries(cluster)
    with load.run_writers(uri):
        for _ in range(10):
            series.take_snapshot()
            load.wait_for_progress()
    series.verify_cuts(load)

    # The check rejects a cut that is too early, and one that is too late.
    for name in ["disk@3", "disk@5"]:
        with pytest.raises(ValueError, match="not an exact cut"):
            load.verify_cut(cluster.attach_disk(name), *series.intervals["disk@4"])


def test_cuts_are_exact_during_failovers(new_cluster):
    cluster = new_cluster
    cluster.create(server_count=4)
    uri = cluster.create_attached_disk("disk", "64M")
    load, series = SequencedLoad(), SnapshotSeries(cluster)
    with load.run_writers(uri):
        for index, signal_number in enumerate([signal.SIGSTOP, signal.SIGKILL, signal.SIGKILL]):
            cluster.kill_nodes(f"storage-{index}", f"metadata-{index}", signal_number=signal_number)
            series.take_snapshot()
            load.wait_for_progress()
            series.take_snapshot()
            cluster.manage("up")
    # The servers that missed the cuts serve them.
    cluster.stop_node("storage-3")
    series.verify_cuts(load)


def test_cuts_are_exact_during_repair(new_cluster):
    cluster = new_cluster
    # The limit makes the repair take at least two seconds.
    cluster.create("--device-bandwidth", "16M", server_count=2)
    uri = cluster.create_attached_disk("disk", "64M")
    write_pattern(uri, seed=1, offset=32 * MIB, length=32 * MIB)
    load, series = SequencedLoad(), SnapshotSeries(cluster)
    with load.run_writers(uri):
        series.take_snapshot()
        cluster.stop_node("storage-0")
        cluster.erase_data("storage-0")
        cluster.manage("start-node", "storage-0")
        for _ in range(4):
            series.take_snapshot()
            load.wait_for_progress()
    cluster.wait_until_healthy()
    cluster.stop_node("storage-1")
    series.verify_cuts(load)
    assert has_pattern(cluster.attach_disk("disk@2"), seed=1, offset=32 * MIB, length=32 * MIB)


def test_renamed_snapshot_keeps_its_clones(cluster):
    cluster.run("disk", "create", "disk", "--size", "1M")
    for name in ("first", "second"):
        cluster.run("snapshot", "create", f"disk@{name}")
    cluster.run("disk", "clone", "disk@first", "clone")
    cluster.attach_disk("disk@second")
    assert "already exists" in cluster.get_error("snapshot", "rename", "disk@first", "second")
    assert "invalid snapshot name" in cluster.get_error("snapshot", "rename", "disk@first", "a@b")
    assert "detach it" in cluster.get_error("snapshot", "rename", "disk@second", "third")
    assert "names no snapshot" in cluster.get_error("snapshot", "rename", "clone", "third")
    cluster.run("snapshot", "rename", "disk@first", "image")
    assert cluster.run_json("disk", "show", "clone")["parent"] == "disk@image"
