"""Processes end under verified load, with no error, wrong read or lost write."""

import re
import signal

import pytest

from gateway_settings import enable_multi_conn
from local_cluster import wait_until
from nbd_io import write_pattern
from verified_load import DISK_SIZE, REGION_SIZE, VerifiedLoad


@pytest.fixture
def uris(new_cluster):
    new_cluster.create("--devices", 2, server_count=4)
    return [new_cluster.create_attached_disk(f"disk-{index}", DISK_SIZE) for index in range(3)]


def restart_under_load(cluster, load, node, signal_number):
    """Returns the longest stall while `node` ends, stays down for a while and rejoins."""
    load.take_longest_stall()
    cluster.stop_node(node, signal_number)
    load.wait_for_progress()
    cluster.manage("start-node", node)
    cluster.wait_until_healthy()
    load.wait_for_progress()
    return load.take_longest_stall()


def format_stalls(stalls):
    return ", ".join(f"{name} {seconds * 1000:.0f} ms" for name, seconds in stalls.items())


def test_each_process_is_killed_in_turn_and_then_all(new_cluster, uris, record_property):
    cluster = new_cluster
    stalls = {}
    with VerifiedLoad(uris) as load:
        load.wait_for_progress()
        for node in cluster.list_nodes("storage") + cluster.list_nodes("metadata"):
            stalls[node] = restart_under_load(cluster, load, node, signal.SIGKILL)
        assert cluster.run_json("status")["repair_bytes_total"] > 0

        load.allow_reconnection()
        cluster.kill_nodes("gateway-0")
        cluster.manage("start-node", "gateway-0")
        load.wait_for_progress()
        stalls["gateway-0"] = load.take_longest_stall()
        cluster.wait_until_healthy()

        cluster.kill_nodes(*cluster.list_nodes())
        cluster.manage("up")
        load.wait_for_progress()
        stalls["all"] = load.take_longest_stall()
    record_property("longest stall", format_stalls(stalls))


def test_requests_wait_while_every_server_is_down(new_cluster, uris):
    with VerifiedLoad(uris) as load:
        load.wait_for_progress()
        new_cluster.kill_nodes(*new_cluster.list_nodes("storage"),
                               *new_cluster.list_nodes("metadata"))
        new_cluster.manage("up")
        load.wait_for_progress()


def test_rolling_restart_with_sigterm(new_cluster, uris, record_property):
    stalls = {}
    with VerifiedLoad(uris) as load:
        load.wait_for_progress()
        for node in new_cluster.list_nodes("storage") + new_cluster.list_nodes("metadata"):
            stalls[node] = restart_under_load(new_cluster, load, node, signal.SIGTERM)
            assert "stopping on SIGTERM" in new_cluster.read_log(node)
    record_property("longest stall", format_stalls(stalls))


def test_sigterm_reports_the_only_current_copy(new_cluster):
    new_cluster.create(server_count=2)
    new_cluster.create_attached_disk("disk", DISK_SIZE)
    new_cluster.wait_until_healthy()
    for node in ("storage-0", "storage-1"):
        new_cluster.stop_node(node, signal.SIGTERM)
    assert "only current copy" not in new_cluster.read_log("storage-0")
    assert "only current copy" in new_cluster.read_log("storage-1")
    wait_until(lambda: "storage-1 is stopping with the only" in new_cluster.run("events"),
               "the event is listed")


def test_handover_timeout_leaves_time_to_exit_within_two_seconds(new_cluster):
    new_cluster.create(server_count=2)
    new_cluster.create_attached_disk("disk", DISK_SIZE)
    new_cluster.wait_until_healthy()
    new_cluster.kill_nodes(*new_cluster.list_nodes("metadata"))
    new_cluster.stop_node("storage-0", signal.SIGTERM)
    # The time until the exit depends on the load of the machine, unlike the logged timeout.
    count, unit = re.findall(r"no handover within ([\d.]+) ?(m?s)",
                             new_cluster.read_log("storage-0"))[0]
    assert float(count) * {"ms": 1, "s": 1000}[unit] <= 1800


def test_paused_server_is_bypassed_and_rejoins(new_cluster, uris, record_property):
    with VerifiedLoad(uris) as load:
        load.wait_for_progress()
        load.take_longest_stall()
        new_cluster.kill_nodes("storage-1", signal_number=signal.SIGSTOP)
        load.wait_for_progress()
        wait_until(lambda: new_cluster.run_json("status")["health"] == "degraded",
                   "the status shows the paused server")
        new_cluster.kill_nodes("storage-1", signal_number=signal.SIGCONT)
        new_cluster.wait_until_healthy()
        load.wait_for_progress()
        record_property("longest stall", format_stalls({"storage-1": load.take_longest_stall()}))


def test_the_load_detects_foreign_data(cluster):
    enable_multi_conn(cluster)
    uri = cluster.create_attached_disk("disk", DISK_SIZE)
    with pytest.raises(AssertionError, match="wrong read"), VerifiedLoad([uri]) as load:
        load.wait_for_progress()
        write_pattern(uri, seed=1, length=REGION_SIZE)


def test_the_load_detects_a_disconnection(cluster):
    uri = cluster.create_attached_disk("disk", DISK_SIZE)
    with pytest.raises(AssertionError, match="nbd.Error"), VerifiedLoad([uri]) as load:
        load.wait_for_progress()
        cluster.stop_node("gateway-0")
