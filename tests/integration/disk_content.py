"""Reads and changes whole disks, for the tests of backups and rollbacks."""

import contextlib
import hashlib
import json
from collections.abc import Iterator
from typing import Any

import nbd

from local_cluster import MIB, PETAL_BINARY, LocalCluster, run_process
from nbd_io import connect_nbd


@contextlib.contextmanager
def attach_temporarily(cluster: LocalCluster, name: str) -> Iterator[str]:
    yield cluster.attach_disk(name)
    cluster.run("disk", "detach", name, "--gateway", "gateway-0")


@contextlib.contextmanager
def open_disk(cluster: LocalCluster, name: str) -> Iterator[nbd.NBD]:
    with attach_temporarily(cluster, name) as uri, connect_nbd(uri) as handle:
        yield handle


def hash_content(content: bytes | bytearray) -> str:
    return hashlib.sha256(content).hexdigest()


def hash_disk(cluster: LocalCluster, name: str) -> str:
    with open_disk(cluster, name) as handle:
        size = handle.get_size()
        return hash_content(b"".join(handle.pread(min(16 * MIB, size - offset), offset)
                                     for offset in range(0, size, 16 * MIB)))


def list_snapshots(cluster: LocalCluster, disk: str) -> list[str]:
    return [snapshot["name"] for snapshot in cluster.run_json("disk", "show", disk)["snapshots"]]


def get_json_error(cluster: LocalCluster, *arguments: object) -> Any:
    """Runs a command that must fail, and returns the object with its code and message."""
    result = run_process(PETAL_BINARY, "--config", cluster.config_path, "--timeout", 120, "--json",
                         *arguments)
    assert result.returncode != 0, result.stdout
    return json.loads(result.stdout)["error"]
