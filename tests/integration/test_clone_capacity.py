"""The whiteouts of a clone's trims need space, which a full cluster refuses in advance."""

import random

import nbd
import pytest

from local_cluster import MIB, LocalCluster, wait_until
from nbd_io import BLOCK_SIZE, connect_nbd, has_pattern, write_pattern

IMAGE_SIZE = 32 * MIB
# Their whiteouts exceed the 10% of a device that data leaves free.
CLONE_COUNT = 48


def fill_cluster(uri: str, offset: int) -> None:
    with connect_nbd(uri) as handle:
        for length in (MIB, BLOCK_SIZE):
            with pytest.raises(nbd.Error, match="ENOSPC"):
                while True:
                    handle.pwrite(random.randbytes(length), offset)
                    offset += length


def try_trim_clone(uri: str) -> bool:
    """Returns false after ENOSPC, which must have changed nothing."""
    with connect_nbd(uri) as handle:
        try:
            handle.trim(IMAGE_SIZE, 0)
        except nbd.Error as error:
            assert error.errno == "ENOSPC"
            assert has_pattern(uri, seed=1, length=IMAGE_SIZE)
            return False
        assert handle.pread(IMAGE_SIZE, 0).count(0) == IMAGE_SIZE
    return True


def test_trims_of_clones_in_a_full_cluster_succeed_or_change_nothing(
        new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    cluster.create("--metadata-servers", 1, "--device-size", "64M", server_count=2)
    cluster.run("disk", "create", "image", "--size", IMAGE_SIZE, "--slots", 2)
    write_pattern(cluster.attach_disk("image"), seed=1, length=IMAGE_SIZE)
    cluster.run("snapshot", "create", "image@base")
    names = [f"vm-{index}" for index in range(CLONE_COUNT)]
    for name in names:
        cluster.run("disk", "clone", "image@base", name)
    written_uri, *uris = map(cluster.attach_disk, names)
    write_pattern(written_uri, seed=2, length=MIB)
    filler_uri = cluster.create_attached_disk("filler", "1G")
    fill_cluster(filler_uri, offset=0)

    refused_uris = [uri for uri in uris if not try_trim_clone(uri)]
    assert refused_uris
    assert try_trim_clone(written_uri), "this trim frees more than its whiteouts take"
    fill_cluster(filler_uri, offset=512 * MIB)
    assert try_trim_clone(written_uri), "this trim only replaces whiteouts"

    cluster.run("disk", "detach", "filler", "--gateway", "gateway-0")
    cluster.run("disk", "delete", "filler")
    wait_until(lambda: try_trim_clone(refused_uris[0]), "the trim has space")
