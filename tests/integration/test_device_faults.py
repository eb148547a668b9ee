"""Damaged data blocks and full devices."""

import mmap
import random

import nbd
import pytest

from local_cluster import MIB, wait_until
from nbd_io import BLOCK_SIZE, PATTERN_LENGTH, STRIPE_SIZE, connect_nbd, has_pattern, write_pattern


def get_pattern_block(seed, offset):
    return random.Random(seed).randbytes(PATTERN_LENGTH)[offset:offset + BLOCK_SIZE]


def find_block(cluster, node, block):
    """Returns the offset of `block` in the node's device file, or -1."""
    with open(cluster.directory / node / "data/device-0", "rb") as device:
        with mmap.mmap(device.fileno(), 0, access=mmap.ACCESS_READ) as content:
            return content.find(block)


def flip_bit(cluster, node, block):
    offset = find_block(cluster, node, block)
    assert offset >= 0
    with open(cluster.directory / node / "data/device-0", "r+b") as device:
        device.seek(offset + 100)
        device.write(bytes([block[100] ^ 1]))


@pytest.fixture
def uri(new_cluster):
    """A disk with pattern 1, of which each of two servers has a whole copy."""
    new_cluster.create("--device-size", "64M", server_count=2)
    uri = new_cluster.create_attached_disk("disk", "64M")
    write_pattern(uri, seed=1)
    new_cluster.wait_until_healthy()
    return uri


def test_bit_rot_is_served_from_the_other_copy_and_repaired(new_cluster, uri):
    blocks = [get_pattern_block(1, index * (MIB + STRIPE_SIZE + BLOCK_SIZE)) for index in range(8)]
    for block in blocks:
        flip_bit(new_cluster, "storage-0", block)

    def read_and_check_repair():
        assert has_pattern(uri, seed=1)
        return all(find_block(new_cluster, "storage-0", block) >= 0 for block in blocks)
    wait_until(read_and_check_repair, "storage-0 has intact copies of the blocks")
    new_cluster.wait_for_log("storage-0", "damaged data")
    new_cluster.stop_node("storage-1")
    assert has_pattern(uri, seed=1)


def test_read_succeeds_if_the_copies_are_damaged_in_different_blocks(new_cluster, uri):
    flip_bit(new_cluster, "storage-0", get_pattern_block(1, MIB))
    flip_bit(new_cluster, "storage-1", get_pattern_block(1, MIB + BLOCK_SIZE))
    assert has_pattern(uri, seed=1)


def test_block_without_an_intact_copy_fails_until_it_is_overwritten(new_cluster, uri):
    for node in new_cluster.list_nodes("storage"):
        flip_bit(new_cluster, node, get_pattern_block(1, MIB))
    with connect_nbd(uri) as handle:
        with pytest.raises(nbd.Error) as failure:
            handle.pread(BLOCK_SIZE, MIB)
        assert failure.value.errno == "EIO"
        for offset in (MIB - BLOCK_SIZE, MIB + BLOCK_SIZE):
            assert handle.pread(BLOCK_SIZE, offset) == get_pattern_block(1, offset)
        handle.pwrite(get_pattern_block(1, MIB), MIB)
    assert has_pattern(uri, seed=1)


def try_write_stripe(uri, offset):
    """Writes the pattern with seed `offset`. Returns false on ENOSPC."""
    try:
        write_pattern(uri, offset, offset, STRIPE_SIZE)
    except nbd.Error as error:
        assert error.errno == "ENOSPC"
        return False
    return True


@pytest.mark.parametrize("remedy", ["trim", "delete"])
def test_full_cluster_refuses_only_new_allocations(new_cluster, remedy):
    cluster = new_cluster
    cluster.create("--device-size", "64M")
    old_uri, uri = (cluster.create_attached_disk(name, "1G") for name in ("old", "new"))
    write_pattern(old_uri, seed=1)
    end_offset = 0
    while try_write_stripe(uri, end_offset):
        end_offset += STRIPE_SIZE
    server_bytes = cluster.run_json("status")["capacity_bytes"] / 3
    assert end_offset + PATTERN_LENGTH > 0.85 * server_bytes, "two servers are usable"

    # A full cluster also restarts.
    cluster.kill_nodes(*cluster.list_nodes("storage"))
    cluster.manage("up")
    assert not try_write_stripe(uri, end_offset)
    with connect_nbd(uri) as handle:
        assert handle.pread(STRIPE_SIZE, end_offset) == bytes(STRIPE_SIZE)
    for seed in range(2, 5):
        assert has_pattern(old_uri, seed - 1)
        write_pattern(old_uri, seed)
    # Overwriting a block that a snapshot holds is a new allocation.
    cluster.run("snapshot", "create", "old@full")
    with pytest.raises(nbd.Error, match="ENOSPC"):
        write_pattern(old_uri, seed=5)
    cluster.run("snapshot", "delete", "old@full")
    assert any("full" in problem for problem in cluster.run_json("status")["problems"])

    if remedy == "trim":
        with connect_nbd(old_uri) as handle:
            handle.trim(PATTERN_LENGTH, 0)
    else:
        cluster.run("disk", "detach", "old", "--gateway", "gateway-0")
        cluster.run("disk", "delete", "old")
    cluster.wait_for_used_bytes(2 * end_offset)
    write_pattern(uri, seed=5, offset=end_offset, length=8 * MIB)
    assert has_pattern(uri, seed=5, offset=end_offset, length=8 * MIB)
    for offset in range(0, end_offset, STRIPE_SIZE):
        assert has_pattern(uri, offset, offset, STRIPE_SIZE)
    cluster.wait_until_healthy()
