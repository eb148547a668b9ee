"""Two servers of a three-copy disk are destroyed under verified load."""

import signal
from collections.abc import Callable

import pytest

from local_cluster import MIB, LocalCluster, is_process_running, wait_until
from nbd_io import has_pattern, write_pattern
from verified_load import DISK_SIZE, VerifiedLoad

PATTERN_SIZE = 8 * MIB


def list_replica_servers(cluster: LocalCluster, disk: str) -> list[list[str]]:
    """Waits for health ok, and returns the servers of the current replicas of each segment."""
    return [[replica["server"] for replica in segment["replicas"] if replica["state"] == "current"]
            for segment in cluster.query_healthy_cluster("disk", "show", disk)["segments"]]


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["kill", "silence"])
def test_two_homes_of_a_segment_are_destroyed(
        new_cluster: LocalCluster, signal_number: int,
        record_property: Callable[[str, object], None]) -> None:
    cluster = new_cluster
    cluster.create(server_count=5)
    cluster.run("disk", "create", "new", "--size", DISK_SIZE, "--copies", 3)
    uris = [cluster.attach_disk("new"),
            cluster.create_attached_disk("converted", DISK_SIZE + PATTERN_SIZE)]
    write_pattern(uris[1], 1, DISK_SIZE, PATTERN_SIZE)
    with VerifiedLoad(uris) as load:
        cluster.run("snapshot", "create", "converted@before")
        write_pattern(uris[1], 2, DISK_SIZE, PATTERN_SIZE)
        cluster.run("disk", "set", "converted", "--copies", 3)
        load.wait_for_progress()

        destroyed = list_replica_servers(cluster, "converted")[0][:2]
        pids = [cluster.get_pid(node) for node in destroyed]
        load.take_longest_stall()
        cluster.kill_nodes(*destroyed, signal_number=signal_number)
        cluster.run("snapshot", "create", "converted@during")
        load.wait_for_progress()
        record_property("longest stall", f"{load.take_longest_stall() * 1000:.0f} ms")
        if signal_number != signal.SIGKILL:
            cluster.kill_nodes(*destroyed)
        wait_until(lambda: not any(map(is_process_running, pids)), "both servers exit")
        for node in destroyed:
            cluster.erase_data(node)
            cluster.manage("start-node", node)
        cluster.wait_until_healthy()

    for disk in ("new", "converted"):
        assert all(len(set(servers)) == 3 for servers in list_replica_servers(cluster, disk))
    survivors = [node for node in cluster.list_nodes("storage") if node not in destroyed]
    cluster.kill_nodes(*survivors[:2])
    for seed, snapshot in enumerate(("converted@before", "converted@during"), start=1):
        assert has_pattern(cluster.attach_disk(snapshot), seed, DISK_SIZE, PATTERN_SIZE)
