"""A storage server whose index exceeds `index_memory` pages it, also on devices of old releases."""

import random

import pytest

from disk_content import open_disk
from local_cluster import (MIB, RELEASED_VERSIONS, LocalCluster, get_release_binary, run_checked,
                           wait_until)
from metrics import sum_metric
from nbd_io import BLOCK_SIZE, connect_nbd

INDEX_MEMORY = 512 * 1024
# Each block is alone in its page of the index.
OFFSETS = range(0, 3000 * 128 * MIB, 128 * MIB)


def make_block(offset: int, generation: int) -> bytes:
    return random.Random(offset + generation).randbytes(BLOCK_SIZE)


@pytest.mark.parametrize("version", RELEASED_VERSIONS)
def test_index_of_a_release_is_paged_in_place(new_cluster: LocalCluster, version: str) -> None:
    cluster = new_cluster
    old_binary = get_release_binary(version)
    run_checked(old_binary, "cluster", "up", "--dir", cluster.directory, "--base-port",
                cluster.base_port, "--servers", 2, "--metadata-servers", 1, "--device-size", "64M")
    old_command = [old_binary, "--config", cluster.config_path]
    run_checked(*old_command, "disk", "create", "disk", "--size", OFFSETS.stop)
    uri = run_checked(*old_command, "disk", "attach", "disk", "--gateway", "gateway-0").strip()
    with connect_nbd(uri) as handle:
        for offset in OFFSETS:
            handle.pwrite(make_block(offset, 0), offset)
    run_checked(*old_command, "snapshot", "create", "disk@old")
    run_checked(*old_command, "disk", "detach", "disk", "--gateway", "gateway-0")
    run_checked(old_binary, "cluster", "down", "--dir", cluster.directory)
    servers = cluster.list_nodes("storage")
    for server in servers:
        path = cluster.directory / server / "node.toml"
        path.write_text(f"index_memory = {INDEX_MEMORY}\n" + path.read_text())

    def is_paged() -> bool:
        return all(sum_metric(cluster, server, "petal_storage_index_bytes") > 0
                   and sum_metric(cluster, server, "petal_storage_index_memory_bytes")
                   <= INDEX_MEMORY for server in servers)

    cluster.manage("up")
    wait_until(is_paged, "the indexes are within their memory")
    with open_disk(cluster, "disk") as handle:
        for offset in OFFSETS[::10]:
            handle.pwrite(make_block(offset, 1), offset)
        for server in servers:
            cluster.stop_node(server)
        cluster.manage("up")
        for index, offset in enumerate(OFFSETS):
            assert handle.pread(BLOCK_SIZE, offset) == make_block(offset, int(index % 10 == 0))
    with open_disk(cluster, "disk@old") as handle:
        for offset in OFFSETS[::5]:
            assert handle.pread(BLOCK_SIZE, offset) == make_block(offset, 0)
    assert sum_metric(cluster, "storage", "petal_storage_index_reads_total") > 0
    wait_until(is_paged, "the caches are within their memory")
    cluster.run("snapshot", "delete", "disk@old")
    cluster.run("disk", "delete", "disk")
    cluster.wait_for_used_bytes(0)
