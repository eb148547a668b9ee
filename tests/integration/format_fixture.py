"""The data directories of a small cluster in format 1. Run this file to write the archive again."""

import contextlib
import io
import re
import sqlite3
import tarfile
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_cluster import KIB, MIB, LocalCluster, reserve_ports, wait_until
from machine_reboot import clear_host_memory
from nbd_io import BLOCK_SIZE, connect_nbd

ARCHIVE_PATH = Path(__file__).with_name("format-1.tar.xz")
# The Paxos storage records its member's address.
BASE_PORT = 19960
CLUSTER_ID = "format-1"
NODES = ("metadata-0", "storage-0", "storage-1")
DISK_SIZE = 2 * MIB
# The metadata server saves a snapshot after 4,096 commands.
FILLER_COMMAND_COUNT = 4096


def make_blocks(label: str, offset: int, length: int) -> bytes:
    """Returns compressible blocks that all differ."""
    return b"".join(f"{label} {position}".encode().ljust(BLOCK_SIZE, b".")
                    for position in range(offset, offset + length, BLOCK_SIZE))


SNAPSHOT_CONTENT = make_blocks("old", 0, MIB) + bytes(MIB)
DISK_CONTENT = (bytes(64 * KIB) + SNAPSHOT_CONTENT[64 * KIB:768 * KIB]
                + make_blocks("new", 768 * KIB, 512 * KIB) + bytes(768 * KIB))


@contextlib.contextmanager
def manage_stopped_cluster(directory: Path) -> Iterator[LocalCluster]:
    """Yields a stopped cluster with new keys, the fixture's identity and empty data directories."""
    with contextlib.ExitStack() as stack:
        def try_reserve_ports() -> bool:
            with contextlib.suppress(RuntimeError):
                return bool(stack.enter_context(reserve_ports(BASE_PORT, range_count=1)))
            return False

        wait_until(try_reserve_ports, f"the ports from {BASE_PORT} are free")
        cluster = LocalCluster(directory, BASE_PORT)
        stack.callback(cluster.shut_down)
        cluster.create("--metadata-servers", 1, "--device-size", "8M", server_count=2)
        cluster.manage("down")
        for node in NODES:
            cluster.erase_data(node)
            # The archives come from another machine, and this one's memory would refute them.
            clear_host_memory(cluster, node)
        cluster.config_path.write_text(re.sub(
            r"(?m)^cluster_id = .*", f'cluster_id = "{CLUSTER_ID}"',
            cluster.config_path.read_text()))
        yield cluster


def fill_cluster(cluster: LocalCluster) -> None:
    cluster.run("disk", "create", "disk", "--size", DISK_SIZE, "--slots", 4)
    uri = cluster.attach_disk("disk")
    with connect_nbd(uri) as handle:
        handle.pwrite(SNAPSHOT_CONTENT[:MIB], 0)
        cluster.run("snapshot", "create", "disk@old")
        handle.pwrite(DISK_CONTENT[768 * KIB:1280 * KIB], 768 * KIB)
        handle.trim(64 * KIB, 0)
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(lambda _: cluster.run("disk", "resize", "disk", "--size", DISK_SIZE),
                          range(FILLER_COMMAND_COUNT)))
    # These commands are only in the log.
    cluster.run("disk", "create", "empty", "--size", "1G", "--slots", 2)
    cluster.run("disk", "detach", "disk", "--gateway", "gateway-0")


def archive_data_directories(cluster: LocalCluster, archive_path: Path) -> None:
    """Stops the cluster, and writes its nodes' data directories to `archive_path`."""
    cluster.manage("down")
    for path in cluster.directory.glob("metadata-0/data/*.db"):
        with contextlib.closing(sqlite3.connect(path)) as database:
            database.execute("VACUUM")
    with tarfile.open(archive_path, "w:xz") as archive:
        for path in sorted(cluster.directory.glob("*/data/*")):
            member = tarfile.TarInfo(str(path.relative_to(cluster.directory)))
            member.size = path.stat().st_size
            archive.addfile(member, io.BytesIO(path.read_bytes()))


def write_archive() -> None:
    with tempfile.TemporaryDirectory() as name, manage_stopped_cluster(Path(name)) as cluster:
        cluster.manage("up")
        fill_cluster(cluster)
        archive_data_directories(cluster, ARCHIVE_PATH)


if __name__ == "__main__":
    write_archive()
