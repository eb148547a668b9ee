"""The QEMU that a VM with a vhost-user disk has left."""

import shlex
import time
from pathlib import Path

from linux_guest import run_qemu
from local_cluster import MIB, LocalCluster, wait_until
from metrics import sum_metric
from nbd_io import BLOCK_SIZE, has_pattern, write_pattern
from test_clone_capacity import fill_cluster
from test_vhost_user import attach_boot_disk, wait_for_disconnections

# Of the boot sector's first write.
OFFSET = 32 * MIB


def test_source_of_a_migration_overwrites_no_newer_data(new_cluster: LocalCluster,
                                                        tmp_path: Path) -> None:
    cluster = new_cluster
    cluster.create("--gateways", 2, "--metadata-servers", 1, "--device-size", "64M", server_count=2)
    options = attach_boot_disk(cluster, tmp_path)
    fill_cluster(cluster.create_attached_disk("filler", "1G"), offset=0)
    cluster.run("disk", "detach", "filler", "--gateway", "gateway-0")
    for protocol in ("nbd", "vhost-user"):
        assert "cannot be --shared" in cluster.get_error(
            "disk", "attach", "boot", "--gateway", "gateway-1", "--shared", "--protocol", protocol)
    with run_qemu(tmp_path, *shlex.split(options)) as source:
        wait_until(lambda: sum_metric(cluster, "gateway", "petal_disk_errors_total", disk="boot"),
                   "the guest's first write waits for space")
        cluster.stop_node("gateway-0")
        wait_for_disconnections(source, 1)
        source.execute_command("migrate", {"uri": "exec:cat > /dev/null"})
        wait_until(lambda: source.execute_command("query-status")["status"] == "postmigrate",
                   "the VM has left")
        uri = cluster.attach_disk("boot", "--force", gateway="gateway-1")
        cluster.run("disk", "delete", "filler")
        wait_until(lambda: cluster.run_json("status")["used_bytes"] < MIB, "the space is free")
        write_pattern(uri, seed=1, offset=OFFSET, length=BLOCK_SIZE)
        cluster.manage("start-node", "gateway-0")
        deadline = time.monotonic() + 30
        while time.monotonic() < deadline:
            assert has_pattern(uri, seed=1, offset=OFFSET, length=BLOCK_SIZE)
            time.sleep(0.5)
