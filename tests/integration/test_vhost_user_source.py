"""The QEMU that a VM with a vhost-user disk has left."""

import shlex
import time
from pathlib import Path

from linux_guest import Qemu, run_qemu
from local_cluster import MIB, LocalCluster, get_release_binary, run_checked, wait_until
from metrics import sum_metric
from nbd_io import BLOCK_SIZE, has_pattern, write_pattern
from test_clone_capacity import fill_cluster
from test_vhost_user import attach_boot_disk, wait_for_boot, wait_for_disconnections

# Of the boot sector's first write.
OFFSET = 32 * MIB
CLUSTER_OPTIONS = ("--gateways", 2, "--metadata-servers", 1, "--device-size", "64M")
REMEDY = "detach the disk from each gateway on which its VM does not run"


def start_old_cluster(cluster: LocalCluster) -> None:
    run_checked(get_release_binary("0.5.0"), "cluster", "up", "--dir", cluster.directory,
                "--base-port", cluster.base_port, "--servers", 2, *CLUSTER_OPTIONS)


def exhaust_space(cluster: LocalCluster) -> None:
    fill_cluster(cluster.create_attached_disk("filler", "1G"), offset=0)
    cluster.run("disk", "detach", "filler", "--gateway", "gateway-0")


def migrate_with_unfinished_write(cluster: LocalCluster, source: Qemu) -> None:
    """Leaves gateway-0 stopped."""
    wait_until(lambda: sum_metric(cluster, "gateway", "petal_disk_errors_total", disk="boot"),
               "the guest's first write waits for space")
    cluster.stop_node("gateway-0")
    wait_for_disconnections(source, 1)
    source.execute_command("migrate", {"uri": "exec:cat > /dev/null"})
    wait_until(lambda: source.execute_command("query-status")["status"] == "postmigrate",
               "the VM has left")


def assert_newer_write_is_kept(cluster: LocalCluster, uri: str, seconds: float) -> None:
    """Writes the block of the unfinished write, starts gateway-0, and reads it for `seconds`."""
    cluster.run("disk", "delete", "filler")
    wait_until(lambda: cluster.run_json("status")["used_bytes"] < MIB, "the space is free")
    write_pattern(uri, seed=1, offset=OFFSET, length=BLOCK_SIZE)
    cluster.manage("start-node", "gateway-0")
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        assert has_pattern(uri, seed=1, offset=OFFSET, length=BLOCK_SIZE)
        time.sleep(0.5)


def test_source_of_a_migration_overwrites_no_newer_data(new_cluster: LocalCluster,
                                                        tmp_path: Path) -> None:
    cluster = new_cluster
    cluster.create(*CLUSTER_OPTIONS, server_count=2)
    options = attach_boot_disk(cluster, tmp_path)
    exhaust_space(cluster)
    for protocol in ("nbd", "vhost-user"):
        assert "cannot be --shared" in cluster.get_error(
            "disk", "attach", "boot", "--gateway", "gateway-1", "--shared", "--protocol", protocol)
    with run_qemu(tmp_path, *shlex.split(options)) as source:
        migrate_with_unfinished_write(cluster, source)
        uri = cluster.attach_disk("boot", "--force", gateway="gateway-1")
        assert_newer_write_is_kept(cluster, uri, seconds=30)


def test_source_on_a_disk_that_an_earlier_release_shared_overwrites_no_newer_data(
        new_cluster: LocalCluster, tmp_path: Path) -> None:
    cluster = new_cluster
    start_old_cluster(cluster)
    options = attach_boot_disk(cluster, tmp_path)
    exhaust_space(cluster)
    uri = cluster.attach_disk("boot", "--shared", gateway="gateway-1")
    with run_qemu(tmp_path, *shlex.split(options)) as source:
        migrate_with_unfinished_write(cluster, source)
        assert_newer_write_is_kept(cluster, uri, seconds=5)
        wait_until(lambda: REMEDY in cluster.run("status"), "the old write is reported")
        cluster.manage("start-node", "metadata-0")
        assert "detach the disk from gateway-0 first" in cluster.get_error(
            "disk", "detach", "boot", "--gateway", "gateway-1")
        cluster.run("disk", "detach", "boot", "--gateway", "gateway-0")
        assert has_pattern(uri, seed=1, offset=OFFSET, length=BLOCK_SIZE)


def test_sole_vm_on_a_disk_that_an_earlier_release_shared_survives_the_upgrade(
        new_cluster: LocalCluster, tmp_path: Path) -> None:
    def count_writes() -> float:
        return sum_metric(cluster, "gateway", "petal_disk_requests_total", disk="boot",
                          operation="write")

    def wait_for_writes() -> None:
        old_count = count_writes()
        wait_until(lambda: count_writes() > old_count + 16, "the guest writes")

    cluster = new_cluster
    start_old_cluster(cluster)
    with run_qemu(tmp_path, *shlex.split(attach_boot_disk(cluster, tmp_path))):
        uri = cluster.attach_disk("boot", "--shared", gateway="gateway-1")
        wait_for_boot(cluster)
        for node in ("gateway-0", "gateway-1", "metadata-0"):
            cluster.manage("start-node", node)
        wait_for_writes()
        assert not has_pattern(uri, seed=1, length=BLOCK_SIZE)  # gateway-1 becomes the owner.
        wait_until(lambda: REMEDY in cluster.run("status"), "the waiting VM is reported")
        cluster.attach_disk("boot", "--force")
        wait_for_writes()
