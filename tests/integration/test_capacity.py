"""A cluster that is filled to its limit, with and without the failure of a server."""

import random

import nbd
import pytest

from gateway_settings import enable_multi_conn
from local_cluster import MIB, PETAL_BINARY, run_process, wait_until
from nbd_io import PATTERN_LENGTH, STRIPE_SIZE, connect_nbd, has_pattern, write_pattern


def fill_disk(uri, seed):
    """Writes stripe after stripe until ENOSPC, and returns the written length."""
    length = 0
    with pytest.raises(nbd.Error, match="ENOSPC"):
        while True:
            write_pattern(uri, seed + length, length, STRIPE_SIZE)
            length += STRIPE_SIZE
    return length


def has_stripes(uri, seed, start, end):
    return all(has_pattern(uri, seed + offset, offset, STRIPE_SIZE)
               for offset in range(start, end, STRIPE_SIZE))


def test_allocated_zeros_on_a_full_cluster_replace_data_or_change_nothing(new_cluster):
    new_cluster.create("--device-size", "64M", server_count=2)
    enable_multi_conn(new_cluster)
    uri = new_cluster.create_attached_disk("disk", "1G")
    length = fill_disk(uri, seed=1)
    with connect_nbd(uri) as handle:
        with pytest.raises(nbd.Error, match="ENOSPC"):
            handle.zero(length + 4 * MIB, 0, nbd.CMD_FLAG_NO_HOLE)
        assert has_stripes(uri, 1, 0, length)
        first_byte = handle.pread(1, 0)
        handle.zero(4 * MIB, 36 * MIB, nbd.CMD_FLAG_NO_HOLE)
        handle.zero(36 * MIB - 1, 1, nbd.CMD_FLAG_NO_HOLE)
        assert handle.pread(20 * MIB, 0) == first_byte + bytes(20 * MIB - 1)
        assert handle.pread(20 * MIB, 20 * MIB) == bytes(20 * MIB)
    assert has_stripes(uri, 1, 40 * MIB, length)
    new_cluster.wait_for_used_bytes(2 * length)


def test_full_cluster_serves_overwrites_and_remirrors_after_the_loss_of_a_server(new_cluster):
    cluster = new_cluster
    cluster.create("--device-size", "64M", server_count=4)
    uri, other_uri = (cluster.create_attached_disk(name, "1G") for name in ("disk", "other"))
    write_pattern(other_uri, seed=1)
    length = fill_disk(uri, seed=1)
    usable_bytes = cluster.run_json("status")["usable_bytes"]
    assert 0.95 * usable_bytes < PATTERN_LENGTH + length < 1.02 * usable_bytes

    cluster.stop_node("storage-0")
    for offset in range(0, length, STRIPE_SIZE):
        write_pattern(uri, 2 + offset, offset, STRIPE_SIZE)
    write_pattern(other_uri, seed=2)
    cluster.wait_for_used_bytes(2 * (PATTERN_LENGTH + length))
    cluster.run("server", "remove", "storage-0")
    cluster.wait_until_healthy()
    cluster.stop_node("storage-1")
    assert has_stripes(uri, 2, 0, length) and has_pattern(other_uri, seed=2)


@pytest.mark.parametrize("copy_count", [2, 3])
def test_import_fits_up_to_the_usable_capacity_of_the_empty_cluster(new_cluster, tmp_path,
                                                                    copy_count):
    cluster = new_cluster
    cluster.create("--devices", 4, "--device-size", "24M", "--copies", copy_count, server_count=5)
    usable_bytes = cluster.run_json("status")["usable_bytes"]
    image = random.Random(1).randbytes(usable_bytes * 99 // 100 // STRIPE_SIZE * STRIPE_SIZE)
    (tmp_path / "image").write_bytes(image)
    cluster.run("disk", "import", tmp_path / "image", "disk", "--raw")
    assert cluster.run_json("status")["usable_bytes"] == usable_bytes
    cluster.stop_node("storage-0")
    wait_until(lambda: cluster.run_json("status")["up_server_count"] == 4, "the server is down")
    cluster.run("server", "remove", "storage-0")
    cluster.run("disk", "export", "disk", tmp_path / "copy")
    assert (tmp_path / "copy").read_bytes() == image


def test_timeout_ends_the_wait_for_copies_that_have_no_target(cluster):
    uri = cluster.create_attached_disk("disk", "1G")
    cluster.stop_node("storage-1")
    # With data, a drain to one server would be refused.
    cluster.run("server", "drain", "storage-0", "--no-wait")
    write_pattern(uri, seed=1)
    for command in ("drain", "remove"):
        result = run_process(PETAL_BINARY, "--config", cluster.config_path, "server", command,
                             "storage-0", "--timeout", "1s")
        assert result.returncode == 1
        assert "storage-0 still has" in result.stderr and "timeout of 1 s" in result.stderr
