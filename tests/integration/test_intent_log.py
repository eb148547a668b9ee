"""Writes that are only in the intent logs survive a power loss that also destroys whole rings."""

import os
import signal
import struct
import time
from pathlib import Path

import pytest

from local_cluster import TIMEOUT_SECONDS, LocalCluster, wait_until
from machine_reboot import power_off
from nbd_io import BLOCK_SIZE, open_nbd, send_read, send_write

SERVERS = ("storage-0", "storage-1")
BLOCK_COUNT = 41
# Of Superblock::intent_rings in src/blockstore/device_format.h.
INTENT_RINGS_OFFSET = 80


def get_device_path(cluster: LocalCluster, server: str) -> Path:
    return cluster.directory / server / "data/device-0"


def write_until_a_frame_is_last(cluster: LocalCluster, uri: str) -> bytes:
    """Returns the acknowledged data. The servers are paused, and no batch holds its last block."""
    handle = open_nbd(uri)
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        cluster.wait_until_healthy()
        blocks = [os.urandom(BLOCK_SIZE) for _ in range(BLOCK_COUNT)]
        for index, block in enumerate(blocks):
            assert send_write(handle, index * BLOCK_SIZE, block).wait_for_reply()
        cluster.kill_nodes(*SERVERS, signal_number=signal.SIGSTOP)
        if all(blocks[-1] not in get_device_path(cluster, name).read_bytes() for name in SERVERS):
            return b"".join(blocks)
        cluster.kill_nodes(*SERVERS, signal_number=signal.SIGCONT)
    pytest.fail(f"no write was only in the intent logs within {TIMEOUT_SECONDS} s")


def erase_rings(device: Path, ring_indexes: list[int]) -> None:
    with open(device, "r+b") as file:
        *locations, count = struct.unpack_from("<3I", file.read(BLOCK_SIZE), INTENT_RINGS_OFFSET)
        assert count > 0
        for index in ring_indexes:
            file.seek(locations[index] * BLOCK_SIZE)
            file.write(bytes(count * BLOCK_SIZE))


def lose_power_and_rings(cluster: LocalCluster, ring_indexes_by_server: list[list[int]]) -> bytes:
    """Creates the cluster with the disk "vm", stops it, and returns the acknowledged data."""
    # Without the limit, a file system in memory commits too fast for the intent log.
    cluster.create("--device-size", "128M", "--device-iops", 5000, server_count=len(SERVERS))
    wait_until(lambda: cluster.run_json("status")["feature_level"] >= 3, "the level is raised")
    data = write_until_a_frame_is_last(cluster, cluster.create_attached_disk("vm", "8M"))
    power_off(cluster, *cluster.list_nodes())
    for server, ring_indexes in zip(SERVERS, ring_indexes_by_server):
        erase_rings(get_device_path(cluster, server), ring_indexes)
    return data


def read_written_range(cluster: LocalCluster) -> bytes:
    read = send_read(open_nbd(cluster.attach_disk("vm")), 0, BLOCK_COUNT * BLOCK_SIZE)
    assert read.wait_for_reply()
    return read.get_data()


@pytest.mark.parametrize("erased_rings", [[0], [0, 1]])
def test_site_serves_after_a_power_loss_with_erased_rings(new_cluster: LocalCluster,
                                                          erased_rings: list[int]) -> None:
    cluster = new_cluster
    data = lose_power_and_rings(cluster, [erased_rings, [1]])
    cluster.manage("up")
    if len(erased_rings) == 2:
        cluster.wait_for_log("storage-0", "may have been acknowledged")
    cluster.wait_until_healthy()
    cluster.stop_node("storage-1")
    assert read_written_range(cluster) == data


def test_disk_waits_for_recovery_if_every_ring_is_erased(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    data = lose_power_and_rings(cluster, [[0, 1], [0, 1]])
    for node in cluster.list_nodes():
        cluster.manage("start-node", node)

    def is_waiting() -> bool:
        status = cluster.run_json("status")
        return bool(status["health"] == "unavailable" and status["up_device_count"] == len(SERVERS))
    wait_until(lambda: cluster.run("events").count("returned with older data") == len(SERVERS),
               "both servers register as rolled back")
    wait_until(is_waiting, "the disk is unavailable")
    error = cluster.get_error("--timeout", 5, "disk", "detach", "vm", "--gateway", "gateway-0")
    assert "the attachment is removed" in error
    cluster.run("disk", "recover", "vm", "--accept-data-loss", "--gateway-stopped")
    assert read_written_range(cluster)[-BLOCK_SIZE:] != data[-BLOCK_SIZE:]
