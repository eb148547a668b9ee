"""Servers lose their data, return with old data, or stay away (P6, P7 and P8)."""

import random
import signal
import time

import pytest

from local_cluster import MIB, run_checked, wait_until
from nbd_io import PATTERN_LENGTH, has_pattern, open_nbd, send_read, write_pattern
from verified_load import DISK_SIZE, VerifiedLoad

READ_LEASE_SECONDS = 3


def save_data(cluster, node, image_directory):
    """Stops `node`, copies its data directory, and starts it again."""
    cluster.stop_node(node, signal.SIGTERM)
    run_checked("cp", "--archive", "--sparse=always", cluster.directory / node / "data",
                image_directory)
    cluster.manage("start-node", node)
    cluster.wait_until_healthy()


def restore_data(cluster, node, image_directory):
    cluster.erase_data(node)
    image_directory.rename(cluster.directory / node / "data")


@pytest.mark.parametrize("does_survivor_return_empty", [False, True])
def test_returning_server_and_spare_replace_the_survivor(cluster, does_survivor_return_empty):
    uri = cluster.create_attached_disk("disk", "64M")
    # The first range exists only on the two original replicas; the second is overwritten.
    write_pattern(uri, seed=1)
    write_pattern(uri, seed=2, offset=16 * MIB)
    cluster.stop_node("storage-1")
    write_pattern(uri, seed=3, offset=16 * MIB)
    write_pattern(uri, seed=4, offset=32 * MIB)

    cluster.stop_node("storage-0")
    cluster.erase_data("storage-0")
    if does_survivor_return_empty:
        cluster.manage("start-node", "storage-0")
    cluster.manage("start-node", "storage-1")
    for index, seed in enumerate([1, 3, 4]):
        assert has_pattern(uri, seed, offset=index * 16 * MIB)
    write_pattern(uri, seed=5, offset=48 * MIB)
    cluster.manage("up")
    assert has_pattern(uri, seed=5, offset=48 * MIB)


@pytest.mark.parametrize("has_old_image", [False, True])
def test_storage_server_with_lost_writes_does_not_serve(new_cluster, tmp_path, has_old_image):
    cluster = new_cluster
    cluster.create("--device-size", "256M", server_count=2)
    uri = cluster.create_attached_disk("disk", "64M")
    write_pattern(uri, seed=1)
    if has_old_image:
        save_data(cluster, "storage-0", tmp_path / "image")
    write_pattern(uri, seed=2)

    # storage-0 is the last current replica when it loses its data.
    cluster.stop_node("storage-1")
    assert has_pattern(uri, seed=2)
    cluster.stop_node("storage-0")
    if has_old_image:
        restore_data(cluster, "storage-0", tmp_path / "image")
    else:
        cluster.erase_data("storage-0")
    cluster.manage("start-node", "storage-0")
    read = send_read(open_nbd(uri), 0, PATTERN_LENGTH)
    assert not read.wait_for_reply(timeout_seconds=2)
    assert cluster.run_json("status")["health"] == "unavailable"

    cluster.manage("start-node", "storage-1")
    assert read.wait_for_reply()
    is_latest = read.get_data() == random.Random(2).randbytes(PATTERN_LENGTH)
    assert is_latest
    cluster.wait_until_healthy()
    cluster.stop_node("storage-1")
    assert has_pattern(uri, seed=2)


@pytest.mark.parametrize("has_old_image", [False, True])
def test_metadata_server_with_lost_votes_forms_no_majority(cluster, tmp_path, has_old_image):
    if has_old_image:
        save_data(cluster, "metadata-0", tmp_path / "image")
    cluster.run("disk", "create", "first", "--size", "1G")
    cluster.wait_until_healthy()
    cluster.stop_node("metadata-2")
    cluster.run("disk", "create", "second", "--size", "1G")

    # Only metadata-1 keeps the second disk.
    cluster.stop_node("metadata-1")
    cluster.stop_node("metadata-0")
    if has_old_image:
        restore_data(cluster, "metadata-0", tmp_path / "image")
    else:
        cluster.erase_data("metadata-0")
    cluster.manage("start-node", "metadata-0")
    cluster.manage("start-node", "metadata-2")
    cluster.get_error("disk", "list", "--timeout", "3s")

    cluster.manage("start-node", "metadata-1")
    cluster.wait_until_healthy()
    cluster.stop_node("metadata-1")
    assert [disk["name"] for disk in cluster.run_json("disk", "list")] == ["first", "second"]


def test_io_continues_without_metadata_servers(cluster):
    busy_uri, idle_uri = (cluster.create_attached_disk(name, DISK_SIZE) for name in ("a", "b"))
    write_pattern(idle_uri, seed=1)
    with VerifiedLoad([busy_uri]) as load:
        load.wait_for_progress()
        for node in cluster.list_nodes("metadata"):
            cluster.stop_node(node)
        # Every lease from before the outage expires.
        time.sleep(READ_LEASE_SECONDS + 1)
        load.wait_for_progress()
    assert has_pattern(idle_uri, seed=1)
    write_pattern(idle_uri, seed=2)
    cluster.manage("up")
    assert has_pattern(idle_uri, seed=2)


@pytest.mark.parametrize("is_restarted_first", [False, True])
def test_data_loss_is_accepted_with_a_dead_gateway_and_one_server_left(cluster, is_restarted_first):
    write_pattern(cluster.create_attached_disk("vm", "64M"), seed=1, length=16 * MIB)
    cluster.kill_nodes("gateway-0", "storage-0", "storage-1", signal_number=signal.SIGSTOP)
    cluster.kill_nodes("gateway-0", "storage-0", "storage-1")
    wait_until(lambda: cluster.run_json("status")["health"] == "unavailable", "both are down")
    cluster.manage("add-servers", "--count", 1)
    error = cluster.get_error("disk", "detach", "vm", "--gateway", "gateway-0")
    assert "continue with `petal disk recover`" in error
    recovery = ("disk", "recover", "vm", "--accept-data-loss")
    assert "--gateway-stopped" in cluster.get_error(*recovery)
    if not is_restarted_first:
        cluster.run(*recovery, "--gateway-stopped")
    cluster.manage("start-node", "gateway-0")
    if is_restarted_first:
        wait_until(lambda: cluster.run_json("status")["gateways"][0]["connected"],
                   "the gateway is connected")
        cluster.run(*recovery)
    uri = cluster.attach_disk("vm")
    write_pattern(uri, seed=2)
    assert has_pattern(uri, seed=2)
