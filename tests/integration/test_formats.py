"""Data directories of format 1 stay readable, and those of an unknown format are refused."""

import contextlib
import ctypes
import sqlite3
import struct
import tarfile

import pytest

from format_fixture import (ARCHIVE_PATH, DISK_CONTENT, DISK_SIZE, SNAPSHOT_CONTENT,
                            manage_stopped_cluster)
from local_cluster import get_petal_error
from nbd_io import BLOCK_SIZE, connect_nbd


@pytest.fixture
def old_cluster(tmp_path):
    with manage_stopped_cluster(tmp_path / "cluster") as cluster:
        with tarfile.open(ARCHIVE_PATH) as archive:
            archive.extractall(cluster.directory)
        yield cluster


def compute_checksum(data):
    """Returns XXH3-64 with the seed 0, as a signed integer."""
    function = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    function.restype = ctypes.c_int64
    return function(bytes(data), ctypes.c_size_t(len(data)))


def open_database(cluster, name):
    path = cluster.directory / "metadata-0/data" / name
    return contextlib.closing(sqlite3.connect(path, isolation_level=None))


def get_start_error(cluster, node):
    return get_petal_error("cluster", "start-node", "--dir", cluster.directory, node)


@pytest.mark.parametrize("stopped_node", ["storage-0", "storage-1"])
def test_format_1_is_readable(old_cluster, stopped_node):
    old_cluster.manage("up")
    assert [disk["name"] for disk in old_cluster.run_json("disk", "list")] == ["disk", "empty"]
    assert old_cluster.run_json("status")["repair_bytes_total"] == 0
    old_cluster.stop_node(stopped_node)
    for name, content in (("disk", DISK_CONTENT), ("disk@old", SNAPSHOT_CONTENT)):
        with connect_nbd(old_cluster.attach_disk(name)) as handle:
            assert handle.pread(DISK_SIZE, 0) == content


def test_unknown_block_store_format_is_refused(old_cluster):
    path = old_cluster.directory / "storage-0/data/device-0"
    image = bytearray(path.read_bytes())
    for offset in (0, BLOCK_SIZE):
        struct.pack_into("<I", image, offset + 16, 99)
        struct.pack_into("<q", image, offset, compute_checksum(image[offset + 8:offset + 512]))
    path.write_bytes(image)
    error = get_start_error(old_cluster, "storage-0")
    assert "format version 99" in error and "--erase-data" not in error
    assert path.read_bytes() == image


def test_unknown_paxos_storage_format_is_refused(old_cluster):
    with open_database(old_cluster, "paxos-log.db") as database:
        database.execute("PRAGMA user_version = 99")
    assert "format version 99" in get_start_error(old_cluster, "metadata-0")


def test_unknown_global_state_format_is_refused(old_cluster):
    # The appended field 4 replaces the state by one that holds only the version.
    with open_database(old_cluster, "paxos-snapshot.db") as database:
        value = database.execute("SELECT value FROM records").fetchone()[0] + b"\x22\x02\x08\x63"
        database.execute("UPDATE records SET value = ?, checksum = ?",
                         (value, compute_checksum(value)))
    assert "global state has format version 99" in get_start_error(old_cluster, "metadata-0")
