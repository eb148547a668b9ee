"""The data directories of a cluster whose logs version 0.3.0 has filled, so that its stores fail at
every start. Run this file with PETAL_BINARY set to that version to write the archive again."""

import itertools
import tempfile
from pathlib import Path

from format_fixture import (DISK_SIZE, SNAPSHOT_CONTENT, archive_data_directories,
                            manage_stopped_cluster)
from local_cluster import LocalCluster
from nbd_io import connect_nbd

FULL_LOG_ARCHIVE_PATH = Path(__file__).with_name("format-1-full-log.tar.xz")


def have_all_stores_failed(cluster: LocalCluster) -> bool:
    return all("exceeds the device's log" in cluster.read_log(node)
               for node in cluster.list_nodes("storage"))


def fill_logs(cluster: LocalCluster) -> None:
    with connect_nbd(cluster.create_attached_disk("disk", DISK_SIZE)) as handle:
        handle.pwrite(SNAPSHOT_CONTENT, 0)
    cluster.run("disk", "detach", "disk", "--gateway", "gateway-0")
    for index in itertools.count():
        if have_all_stores_failed(cluster):
            break
        cluster.run("disk", "create", f"empty-{index}", "--size", "1G", "--slots", 1024)


def write_archive() -> None:
    with tempfile.TemporaryDirectory() as name, manage_stopped_cluster(Path(name)) as cluster:
        cluster.manage("up")
        fill_logs(cluster)
        archive_data_directories(cluster, FULL_LOG_ARCHIVE_PATH)


if __name__ == "__main__":
    write_archive()
