"""The writes of a vhost-user front end that has exited never follow a newer request."""

import subprocess
import time

from local_cluster import MIB, PETAL_BINARY, get_release_binary, run_checked, wait_until
from nbd_io import has_pattern, write_pattern


def test_throttled_writes_of_a_killed_front_end_are_dropped(new_cluster):
    cluster = new_cluster
    # Only a leader of 0.5.0 shares a vhost-user disk, and --force would fence the old writes.
    run_checked(get_release_binary("0.5.0"), "cluster", "up", "--dir", cluster.directory,
                "--base-port", cluster.base_port, "--servers", 3, "--gateways", 2)
    for node in cluster.list_nodes("gateway"):
        cluster.stop_node(node)
        cluster.manage("start-node", node)
    cluster.wait_until_healthy()
    options = ("--disks 1 --name vm --gateway gateway-0 --protocol vhost-user --read-fraction 0 "
               "--working-set 1M --size 64K --no-prewrite --duration 1h --timeout 1h")
    with subprocess.Popen([PETAL_BINARY, "--config", cluster.config_path, "bench",
                           *options.split()]) as front_end:
        try:
            wait_until(lambda: cluster.run_json("status")["used_bytes"] != 0, "the load runs")
            cluster.run("disk", "limit", "vm-0", "--bandwidth", "64K")
            uri = cluster.attach_disk("vm-0", "--shared", gateway="gateway-1")
            cluster.attach_disk("vm-0", "--shared")  # Waits until gateway-0 has the limit.
        finally:
            front_end.kill()
    write_pattern(uri, seed=1, length=MIB)
    cluster.run("disk", "limit", "vm-0", "--clear")
    # No event marks the end of the old writes. On a slow machine, the test only becomes weaker.
    time.sleep(1)
    assert has_pattern(uri, seed=1, length=MIB)
