"""A rollback must not stop between two of its trims, whose undo would need space."""

import itertools
import subprocess

import nbd

from local_cluster import MIB, PETAL_BINARY, TIMEOUT_SECONDS, LocalCluster, wait_until
from metrics import sum_metric
from nbd_io import BLOCK_SIZE, STRIPE_SIZE, connect_nbd, has_pattern, send_write, write_pattern

REFUSAL_COUNT = 200


def fill_cluster(cluster: LocalCluster) -> None:
    offsets = itertools.count(0, STRIPE_SIZE)
    with connect_nbd(cluster.create_attached_disk("filler", "64G")) as handle:
        def is_refused(length: int) -> bool:
            try:
                assert send_write(handle, next(offsets), b"x" * length).wait_for_reply()
            except nbd.Error as error:
                assert error.errno == "ENOSPC"
                return True
            return False

        for length in (STRIPE_SIZE, BLOCK_SIZE):
            wait_until(lambda: all([is_refused(length) for _ in range(REFUSAL_COUNT)]),
                       f"every segment refuses {length} bytes")


def test_disk_is_unchanged_if_whiteouts_do_not_fit(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    cluster.create("--device-size", "64M", server_count=2)
    write_pattern(cluster.create_attached_disk("parent", 18 * MIB), 1, 2 * MIB, 16 * MIB)
    cluster.run("snapshot", "create", "parent@image")
    cluster.run("disk", "clone", "parent@image", "clone")
    uri = cluster.attach_disk("clone")
    with connect_nbd(uri) as handle:
        handle.trim(18 * MIB, 0)
    cluster.run("snapshot", "create", "clone@empty")
    write_pattern(uri, 2, 0, MIB)
    write_pattern(uri, 3, 2 * MIB, 16 * MIB)
    cluster.run("disk", "detach", "clone", "--gateway", "gateway-0")
    fill_cluster(cluster)

    error = cluster.get_error("--timeout", 120, "snapshot", "rollback", "clone@empty")
    assert "is unchanged" in error
    uri = cluster.attach_disk("clone")
    assert has_pattern(uri, 2, 0, MIB) and has_pattern(uri, 3, 2 * MIB, 16 * MIB)


def test_signal_during_the_trims_lets_the_rollback_finish(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    cluster.create("--device-size", "64M", server_count=2)
    uri = cluster.create_attached_disk("disk", 16 * MIB)
    cluster.run("snapshot", "create", "disk@empty")
    for offset in range(0, 16 * MIB, STRIPE_SIZE):
        write_pattern(uri, 1, offset, BLOCK_SIZE)
    cluster.run("disk", "limit", "disk", "--iops", 20)
    cluster.run("disk", "detach", "disk", "--gateway", "gateway-0")

    def count_writes() -> float:
        return sum_metric(cluster, "storage-0", "petal_storage_requests_total", operation="write")

    initial_count = count_writes()
    with subprocess.Popen([PETAL_BINARY, "--config", cluster.config_path, "--timeout", "120",
                           "snapshot", "rollback", "disk@empty"]) as process:
        wait_until(lambda: count_writes() > initial_count, "the rollback has sent a trim")
        process.terminate()
        assert process.wait(TIMEOUT_SECONDS) == 0
    with connect_nbd(cluster.attach_disk("disk")) as handle:
        assert not any(handle.pread(16 * MIB, 0))
