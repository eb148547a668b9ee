"""Upgraded metadata servers serve beside a leader or a gateway of an earlier release."""

import signal
import time

import pytest

from expected_failure import check_promise, mark_known_bug
from local_cluster import LocalCluster, get_release_binary, is_process_running, wait_until
from nbd_io import write_pattern
from test_mixed_releases import find_leader, upgrade_followers
from test_rolling_upgrade import METADATA, STORAGE, MixedCluster
from verified_load import DISK_SIZE


def test_followers_replace_a_leader_of_0_5_0_beside_a_dead_server(
        new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    mixed = MixedCluster(cluster, get_release_binary("0.5.0"))
    mixed.run_old_command("disk", "create", "idle", "--size", DISK_SIZE)
    leader = upgrade_followers(mixed)
    for node in (leader, "storage-0"):
        cluster.stop_node(node)
    write_pattern(cluster.attach_disk("idle"), seed=1)


def test_leader_of_0_6_0_counts_a_killed_member_as_intact(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    mixed = MixedCluster(cluster, get_release_binary("0.6.0"))
    mixed.run_old_command("disk", "create", "idle", "--size", DISK_SIZE)
    old_member = upgrade_followers(mixed)
    new_member, dead_member = (node for node in METADATA if node != old_member)
    for node in (dead_member, "storage-0"):
        cluster.stop_node(node)
    restarted_nodes = [old_member, new_member, *STORAGE[1:]]
    for _ in range(20):
        for node in restarted_nodes:
            cluster.stop_node(node)
        for node in restarted_nodes:
            mixed.start_node(node)
        if find_leader(cluster) == old_member:
            break
    else:
        pytest.fail("the member of 0.6.0 is never elected")
    write_pattern(cluster.attach_disk("idle"), seed=1)


def attach_idle_disk_to_gateway_of_0_5_0(cluster: LocalCluster) -> MixedCluster:
    mixed = MixedCluster(cluster, get_release_binary("0.5.0"))
    for node in METADATA + STORAGE + ["gateway-1"]:
        mixed.upgrade_node(node)
        cluster.wait_until_healthy()
    # Its owner writes no segment, so the release of the disk carries no watermark.
    mixed.create_attached_disk("idle", "gateway-0")
    return mixed


def take_over_and_start_servers(mixed: MixedCluster) -> None:
    mixed.cluster.get_error("disk", "attach", "idle", "--gateway", "gateway-1", "--force",
                            "--timeout", "3")
    for node in STORAGE:
        mixed.start_node(node)


def check_takeover_completes(cluster: LocalCluster) -> None:
    uri = cluster.attach_disk("idle", "--force", gateway="gateway-1")
    cluster.wait_until_healthy()
    write_pattern(uri, seed=1)


def test_deposed_gateway_of_0_5_0_confirms_restarted_replicas(
        new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    mixed = attach_idle_disk_to_gateway_of_0_5_0(cluster)
    # A running leader could bypass all servers but the last, as in the next test. That needs an
    # answer of the last server, which the resumed leader cannot get.
    storage_pids = [cluster.get_pid(node) for node in STORAGE]
    cluster.kill_nodes(*METADATA, signal_number=signal.SIGSTOP)
    cluster.kill_nodes(*STORAGE)
    wait_until(lambda: not any(map(is_process_running, storage_pids)), "the storage servers exit")
    cluster.kill_nodes(*METADATA, signal_number=signal.SIGCONT)
    take_over_and_start_servers(mixed)
    check_takeover_completes(cluster)


@mark_known_bug("a deposed gateway of 0.5.0 is no witness for an idle segment's only replica")
def test_deposed_gateway_of_0_5_0_confirms_a_restarted_survivor(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    mixed = attach_idle_disk_to_gateway_of_0_5_0(cluster)

    def has_sole_replica():
        return any([replica["server"] for replica in segment["replicas"]
                    if replica["state"] != "offline"] == STORAGE[-1:]
                   for segment in cluster.run_json("disk", "show", "idle")["segments"])

    for node in STORAGE[:-1]:
        cluster.stop_node(node)
    wait_until(has_sole_replica, "a segment has only the last server")
    cluster.stop_node(STORAGE[-1])
    take_over_and_start_servers(mixed)
    # The disk's health is `ok` until its takeover has failed a few times.
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        problems = cluster.run_json("disk", "show", "idle")["problems"]
        check_promise("witness_missing" not in problems, "the disk needs no other witness")
        time.sleep(0.5)
    check_takeover_completes(cluster)
