"""The limits on disks and snapshots, at and beyond each."""

import pytest

from local_cluster import MIB, manage_cluster
from nbd_io import BLOCK_SIZE, connect_nbd


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    with manage_cluster(tmp_path_factory.mktemp("shared")) as cluster:
        cluster.create()
        yield cluster


@pytest.mark.parametrize("accepted, refused, expected_text", [
    (f"{'a' * 63} --size 1M", f"{'a' * 64} --size 1M", "63"),
    ("largest --size 256T", "new --size 257T", "256T"),
    ("fewest --size 16T --slots 2", "new --size 17T --slots 2", "16T"),
    ("most --size 1G --slots 1024", "new --size 1G --slots 1026", "1024"),
    ("even --size 1G --slots 4", "new --size 1G --slots 3", "even")])
def test_disk_limit(shared_cluster, accepted, refused, expected_text):
    assert expected_text in shared_cluster.get_error("disk", "create", *refused.split())
    shared_cluster.run("disk", "create", *accepted.split())
    shared_cluster.run("disk", "delete", accepted.split()[0])


def test_snapshot_keeps_its_size_when_the_disk_grows(shared_cluster):
    shared_cluster.create_attached_disk("disk", MIB)
    shared_cluster.run("snapshot", "create", "disk@small")
    shared_cluster.run("disk", "resize", "disk", "--size", 2 * MIB)
    with connect_nbd(shared_cluster.attach_disk("disk@small")) as handle:
        assert handle.get_size() == MIB


def test_snapshot_limit(shared_cluster):
    uri = shared_cluster.create_attached_disk("layered", MIB)
    with connect_nbd(uri) as handle:
        for index in range(512):
            handle.pwrite(index.to_bytes(BLOCK_SIZE, "little"), 0)
            shared_cluster.run("snapshot", "create", f"layered@s{index}")
    assert "512" in shared_cluster.get_error("snapshot", "create", "layered@excess")
    shared_cluster.run("snapshot", "delete", "layered@s1")
    shared_cluster.run("snapshot", "create", "layered@excess")
    for index in (0, 2, 511):
        with connect_nbd(shared_cluster.attach_disk(f"layered@s{index}")) as handle:
            assert int.from_bytes(handle.pread(BLOCK_SIZE, 0), "little") == index
