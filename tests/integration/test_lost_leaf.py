"""The loss of both copies of an index leaf affects only its blocks, and a peer restores them."""

import random
import re
import signal

import nbd
import pytest

from disk_content import open_disk
from local_cluster import MIB, LocalCluster, wait_until
from metrics import sum_metric
from nbd_io import BLOCK_SIZE

# Each block is alone in its page of the index, and all are in the first segment.
OFFSETS = range(0, 800 * 4 * MIB, 4 * MIB)
# The first leaf ends before this many of them.
MAX_LOST_COUNT = 400
# A patch from block 0 and layer 0, whose first run is block 0 in layer 1; see docs/block-index.md.
FIRST_LEAF_HEADER = re.compile(rb"\x00[\x80-\xff]+[\x01-\x7f]\x00\x09\x00\x01")


def make_block(offset: int) -> bytes:
    return random.Random(offset).randbytes(BLOCK_SIZE)


def destroy_first_leaf(cluster: LocalCluster, server: str) -> None:
    path = max((cluster.directory / server / "data").iterdir(), key=lambda p: p.stat().st_size)
    content = path.read_bytes()
    leaf_offsets = [offset for offset in range(0, len(content), BLOCK_SIZE)
                    if FIRST_LEAF_HEADER.match(content, offset)]
    assert len(leaf_offsets) >= 2
    with path.open("r+b") as device:
        for offset in leaf_offsets:
            device.seek(offset)
            device.write(bytes(BLOCK_SIZE))


@pytest.fixture(name="cluster")
def create_damaged_cluster(new_cluster: LocalCluster) -> LocalCluster:
    """Both storage servers are stopped, and storage-0 has lost the first leaf of "disk"."""
    cluster = new_cluster
    cluster.create("--metadata-servers", 1, "--device-size", "64M", server_count=2)
    servers = cluster.list_nodes("storage")
    for server in servers:
        cluster.stop_node(server, signal.SIGTERM)
        path = cluster.directory / server / "node.toml"
        path.write_text('index_memory = "256K"\n' + path.read_text())
    cluster.manage("up")
    cluster.run("disk", "create", "disk", "--size", OFFSETS.stop, "--slots", 2)
    with open_disk(cluster, "disk") as handle:
        for offset in OFFSETS:
            handle.pwrite(make_block(offset), offset)
    cluster.wait_until_healthy()
    wait_until(lambda: sum_metric(cluster, "storage-0", "petal_storage_index_bytes") > 0,
               "the index is paged")
    for server in reversed(servers):
        cluster.stop_node(server, signal.SIGTERM)
    destroy_first_leaf(cluster, "storage-0")
    return cluster


def check_blocks(handle: nbd.NBD, offsets: range) -> None:
    for offset in offsets:
        assert handle.pread(2 * BLOCK_SIZE, offset) == make_block(offset) + bytes(BLOCK_SIZE)


@pytest.mark.parametrize("is_peer_late", [False, True])
def test_peer_restores_a_lost_leaf(cluster: LocalCluster, is_peer_late: bool) -> None:
    if is_peer_late:
        cluster.manage("start-node", "storage-0")
        with open_disk(cluster, "disk") as handle:
            check_blocks(handle, OFFSETS[MAX_LOST_COUNT:])
    cluster.manage("up")
    cluster.scrub_disk("disk")
    cluster.wait_for_log("storage-0", "has lost the index of blocks [0, ")
    cluster.wait_until_healthy()
    cluster.stop_node("storage-1", signal.SIGTERM)
    with open_disk(cluster, "disk") as handle:
        check_blocks(handle, OFFSETS)


def test_erased_peer_and_recovery_lose_only_the_blocks_of_the_leaf(cluster: LocalCluster) -> None:
    cluster.erase_data("storage-1")
    for server in cluster.list_nodes("storage"):
        cluster.manage("start-node", server)

    def is_mirrored() -> bool:
        return all([replica["state"] for replica in segment["replicas"]].count("current") == 2
                   for segment in cluster.run_json("disk", "show", "disk")["segments"])

    wait_until(is_mirrored, "the erased server has a copy")
    cluster.run("disk", "recover", "disk", "--accept-data-loss")
    wait_until(lambda: "blocks_lost" in cluster.run("status", "--json"), "the loss is reported")
    with open_disk(cluster, "disk") as handle:
        check_blocks(handle, OFFSETS[MAX_LOST_COUNT:])
        with pytest.raises(nbd.Error, match="Input/output error"):
            handle.pread(BLOCK_SIZE, 0)
        handle.trim(OFFSETS[MAX_LOST_COUNT], 0)
        assert handle.pread(BLOCK_SIZE, 0) == bytes(BLOCK_SIZE)
    cluster.wait_until_healthy()
