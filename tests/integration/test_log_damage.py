"""Metadata damage that parity cannot repair is an ordinary device failure, and loses nothing."""

import struct
from collections.abc import Iterable
from pathlib import Path

import pytest

from local_cluster import LocalCluster, run_petal, wait_until
from nbd_io import BLOCK_SIZE, has_pattern, write_pattern
from verified_load import DISK_SIZE, VerifiedLoad

# See src/blockstore/device_format.h.
SUPERBLOCKS = range(2)
COMMIT_BLOCKS = range(2, 6)
LOG_BLOCK_COUNT_OFFSET = 48


def list_log_blocks(device: Path) -> range:
    with open(device, "rb") as file:
        block_count, = struct.unpack_from("<Q", file.read(BLOCK_SIZE), LOG_BLOCK_COUNT_OFFSET)
    return range(COMMIT_BLOCKS.stop, COMMIT_BLOCKS.stop + block_count)


def flip_bits(device: Path, locations: Iterable[int]) -> None:
    with open(device, "r+b") as file:
        for location in locations:
            offset = location * BLOCK_SIZE + 200 + location % 256
            file.seek(offset)
            byte = file.read(1)[0]
            file.seek(offset)
            file.write(bytes([byte ^ 1]))


@pytest.mark.parametrize("damage, is_formatted", [
    ("log", False), ("commit blocks", True), ("superblocks", True)])
def test_device_that_does_not_open_is_remirrored(new_cluster: LocalCluster, damage: str,
                                                 is_formatted: bool) -> None:
    cluster = new_cluster
    cluster.create("--devices", 2, "--device-size", "128M")
    if not is_formatted:
        cluster.manage("down")
        cluster.config_path.write_text(cluster.config_path.read_text().replace(
            "[timing]\n", '[timing]\nexpulsion_timeout = "5s"\n'))
        cluster.manage("up")
    write_pattern(cluster.create_attached_disk("idle", "16M"), seed=1)
    cluster.run("snapshot", "create", "idle@first")
    snapshot_uri = cluster.attach_disk("idle@first")
    device = cluster.directory / "storage-0/data/device-1"

    with VerifiedLoad([cluster.create_attached_disk("loaded", DISK_SIZE)]) as load:
        load.wait_for_progress(2000)
        cluster.stop_node("storage-0")
        flip_bits(device, {"log": list_log_blocks(device), "commit blocks": COMMIT_BLOCKS,
                           "superblocks": SUPERBLOCKS}[damage])
        cluster.manage("start-node", "storage-0")
        cluster.wait_for_log("storage-0", "continuing without a device")
        wait_until(lambda: "device_unusable" in cluster.run("status", "--json"),
                   "status reports the device")
        load.wait_for_progress()
        if is_formatted:
            run_petal("storage", "format", "--erase-data", device)
            cluster.manage("start-node", "storage-0")
            cluster.wait_until_healthy()
        else:
            wait_until(lambda: cluster.run_json("status")["health"] == "ok", "re-mirroring ends")
        cluster.stop_node("storage-1")
        load.wait_for_progress()
    assert has_pattern(snapshot_uri, seed=1)
