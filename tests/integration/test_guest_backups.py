"""A Linux guest's ext4 and SQLite database through backups, restores and rollbacks."""

import re
import shlex

from disk_content import attach_temporarily, hash_disk
from linux_guest import ROOT_DISK_SIZE, Guest, attach_root_disk
from local_cluster import run_checked
from test_guest_database import create_database_guest, list_commits, verify_disk, wait_for_commits


def test_database_survives_backup_restore_and_rollback(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.create(server_count=4)
    guest = create_database_guest(cluster, tmp_path, "nbd")
    with guest.run_qemu(*attach_root_disk(cluster)):
        for day in range(3):
            wait_for_commits(guest)
            cluster.run("snapshot", "create", f"root@{day}")
            cluster.kill_nodes(f"storage-{day}")
            cluster.run("disk", "export", f"root@{day}", tmp_path / str(day),
                        *(["--since", day - 1] if day else []))
            cluster.manage("up")
    cluster.run("disk", "detach", "root", "--gateway", "gateway-0")
    cluster.run("snapshot", "create", "root@3")
    cluster.run("disk", "export", "root@3", tmp_path / "3", "--since", 2)

    cluster.run("disk", "import", tmp_path / "0", "restored", "--copies", 3)
    cluster.kill_nodes("storage-3")
    for day in range(1, 4):
        cluster.run("disk", "import", tmp_path / str(day), "restored", "--incremental")
    verify_disk(guest, cluster.attach_disk("restored"))

    cluster.run("snapshot", "rollback", "root@0")
    assert hash_disk(cluster, "root") == hash_disk(cluster, "root@0")
    cluster.run("snapshot", "rollback", "root@3")
    verify_disk(guest, cluster.attach_disk("root"))


def test_database_on_two_disks_recovers_from_a_group(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.create("--gateways", 2)
    guest = Guest(tmp_path)
    cluster.run("disk", "create", "root", "--size", ROOT_DISK_SIZE)
    with attach_temporarily(cluster, "root") as uri:
        guest.install_root(uri, "two-disk-init", ["/usr/bin/sqlite3"])
    run_checked("mkfs.ext4", "-q", "-b", 4096, tmp_path / "second", "64M")
    cluster.run("disk", "import", tmp_path / "second", "second")

    def run_guest():
        second_options = cluster.attach_disk("second", "--format=qemu", gateway="gateway-1")
        return guest.run_qemu(*attach_root_disk(cluster), *shlex.split(second_options))

    with run_guest():
        wait_for_commits(guest)
        min_count = len(list_commits(guest))
        cluster.kill_nodes("storage-0")
        cluster.run("snapshot", "create", "root@group", "second@group")
        wait_for_commits(guest)
    later_count = len(list_commits(guest))
    for index, disk in enumerate(["root", "second"]):
        cluster.run("disk", "detach", disk, "--gateway", f"gateway-{index}")
        cluster.run("snapshot", "rollback", f"{disk}@group")
    with run_guest():
        wait_for_commits(guest, 3)
    _, (log_count, data_count) = re.findall(r"recovered (\d+) (\d+)\nok\n", guest.read_console())
    assert min_count <= int(log_count) == int(data_count) < later_count
