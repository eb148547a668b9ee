"""The scrub, with bit rot in real device files."""

import mmap
import os
import random
from concurrent.futures import ThreadPoolExecutor

from local_cluster import KIB, PETAL_BINARY, run_process, wait_until
from metrics import sum_metric
from nbd_io import PATTERN_LENGTH, has_pattern, write_pattern

DAMAGED_OFFSETS = [0, 300 * KIB, 9000 * KIB]


def create_cluster_with_data(cluster):
    """Returns the URI of a disk that both of two servers hold."""
    cluster.create("--device-size", "128M", server_count=2)
    uri = cluster.create_attached_disk("vm", "64M")
    write_pattern(uri, seed=1)
    # Damage to a store's last batch would be taken for a torn write at the next start.
    write_pattern(uri, seed=2, offset=PATTERN_LENGTH, length=4 * KIB)
    write_pattern(uri, seed=2, offset=PATTERN_LENGTH, length=4 * KIB)
    return uri


def flip_bits(cluster, node):
    """Damages the stored copies of the blocks at DAMAGED_OFFSETS."""
    pattern = random.Random(1).randbytes(PATTERN_LENGTH)
    damage_blocks(cluster, node, [pattern[offset:offset + 4 * KIB] for offset in DAMAGED_OFFSETS])


def damage_blocks(cluster, node, blocks):
    with open(cluster.directory / node / "data/device-0", "r+b") as file:
        with mmap.mmap(file.fileno(), 0) as device:
            for block in blocks:
                position = device.find(block)
                assert position >= 0
                device[position + 100] ^= 1
        os.fsync(file.fileno())


def test_requested_scrub_repairs_bit_rot(new_cluster):
    uri = create_cluster_with_data(new_cluster)
    flip_bits(new_cluster, "storage-0")
    result = new_cluster.scrub_disk("vm")
    assert result["damaged_block_count"] == len(DAMAGED_OFFSETS)
    assert result["verified_bytes"] == 2 * (PATTERN_LENGTH + 4 * KIB)
    assert result["mismatched_replica_count"] == 0
    assert sum_metric(new_cluster, "storage-0", "petal_storage_checksum_errors_total") == 3
    wait_until(lambda: new_cluster.scrub_disk("vm")["damaged_block_count"] == 0,
               "the blocks are restored")
    new_cluster.stop_node("storage-1")
    assert has_pattern(uri, seed=1)
    scrub = run_process(PETAL_BINARY, "--config", new_cluster.config_path, "disk", "scrub", "vm")
    assert scrub.returncode == 1 and "32 replicas were unreachable" in scrub.stderr


def test_scrub_repeats_a_pass_that_missed_a_replica(new_cluster):
    create_cluster_with_data(new_cluster)
    new_cluster.wait_until_healthy()
    new_cluster.stop_node("storage-1")
    flip_bits(new_cluster, "storage-0")
    with ThreadPoolExecutor() as executor:
        scrub = executor.submit(new_cluster.scrub_disk, "vm")
        metric = "petal_scrub_bytes_total"
        wait_until(lambda: sum_metric(new_cluster, "storage-0", metric) > PATTERN_LENGTH,
                   "the first pass has ended")
        new_cluster.manage("start-node", "storage-1")
        assert scrub.result()["damaged_block_count"] == len(DAMAGED_OFFSETS)
        assert scrub.result()["verified_bytes"] == 2 * (PATTERN_LENGTH + 4 * KIB)


def test_background_scrub_repairs_bit_rot(new_cluster):
    uri = create_cluster_with_data(new_cluster)
    new_cluster.manage("down")
    flip_bits(new_cluster, "storage-0")
    config = new_cluster.config_path.read_text()
    new_cluster.config_path.write_text(config.replace('# scrub_period = "168h"',
                                                      'scrub_period = "1s"'))
    new_cluster.manage("up")

    def count_passes():
        return sum_metric(new_cluster, "storage-0", "petal_scrub_passes_total")

    pass_count = count_passes()
    wait_until(lambda: count_passes() >= pass_count + 3, "the scrub has made two whole passes")
    assert sum_metric(new_cluster, "storage-0", "petal_storage_checksum_errors_total") >= 3
    assert new_cluster.run_json("status")["mismatched_segment_count"] == 0
    new_cluster.stop_node("storage-1")
    assert has_pattern(uri, seed=1)
