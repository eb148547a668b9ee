"""Repair keeps the last intact copy of a block, and takes time by the written data."""

import mmap
import os
import random

from local_cluster import GIB, KIB, PETAL_BINARY, run_process, wait_until
from nbd_io import PATTERN_LENGTH, connect_nbd, has_pattern, write_pattern


def list_servers(cluster, state):
    """Returns the servers whose replica of the first segment is in `state`."""
    replicas = cluster.run_json("disk", "show", "vm")["segments"][0]["replicas"]
    return [replica["server"] for replica in replicas if replica["state"] == state]


def test_expelled_server_restores_the_blocks_that_its_neighbour_lost(new_cluster):
    new_cluster.create("--device-size", "128M", "--expulsion-timeout", "1s")
    uri = new_cluster.create_attached_disk("vm", "64M")
    write_pattern(uri, seed=1)
    damaged_server, neighbour = new_cluster.list_home_servers("vm")[0]
    pattern = random.Random(1).randbytes(PATTERN_LENGTH)
    with open(new_cluster.directory / damaged_server / "data/device-0", "r+b") as file:
        with mmap.mmap(file.fileno(), 0) as device:
            for offset in range(0, 160 * KIB, 4 * KIB):
                device[device.find(pattern[offset:offset + 4 * KIB])] ^= 1
        os.fsync(file.fileno())

    new_cluster.stop_node(neighbour)
    wait_until(lambda: len(set(list_servers(new_cluster, "current")) - {neighbour}) == 2,
               "the segment is re-mirrored")
    scrub = run_process(PETAL_BINARY, "--config", new_cluster.config_path, "disk", "scrub", "vm")
    assert scrub.returncode == 1
    assert "80 damaged copies" in scrub.stderr

    new_cluster.manage("start-node", neighbour)
    assert has_pattern(uri, seed=1)
    new_cluster.wait_until_healthy()
    assert new_cluster.scrub_disk("vm")["unrestored_block_count"] == 0


def test_merge_after_a_trim_of_two_tebibytes(new_cluster):
    new_cluster.create("--device-size", "128M")
    uri = new_cluster.create_attached_disk("vm", "2T")
    write_pattern(uri, seed=1)
    absent_server, survivor = new_cluster.list_home_servers("vm")[0]
    new_cluster.stop_node(absent_server)
    with connect_nbd(uri) as handle:
        for offset in range(GIB, handle.get_size(), GIB):
            handle.trim(GIB, offset)
    write_pattern(uri, seed=2)
    new_cluster.stop_node(survivor)
    new_cluster.stop_node("gateway-0")
    new_cluster.manage("start-node", "gateway-0")
    new_cluster.manage("start-node", absent_server)
    assert has_pattern(uri, seed=2)
    new_cluster.manage("start-node", survivor)
    new_cluster.wait_until_healthy()
    assert new_cluster.scrub_disk("vm")["verified_bytes"] == 2 * PATTERN_LENGTH
