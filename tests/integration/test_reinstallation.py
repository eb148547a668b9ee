"""A new cluster uses the configuration paths of a deleted one, and the machine has not rebooted."""

import shutil

from local_cluster import get_release_binary
from test_rolling_upgrade import METADATA, MixedCluster


def test_host_memory_of_another_cluster_refutes_no_metadata_server(cluster):
    cluster.run("disk", "create", "old", "--size", "1M")
    cluster.shut_down()
    shutil.rmtree(cluster.directory)

    # Release 0.5.0 does not overwrite the host memory.
    mixed = MixedCluster(cluster, get_release_binary("0.5.0"))
    mixed.run_old_command("disk", "create", "new", "--size", "1M")
    for node in METADATA:
        mixed.upgrade_node(node)
        cluster.wait_until_healthy()
    assert [disk["name"] for disk in cluster.run_json("disk", "list")] == ["new"]
    for node in METADATA:
        cluster.wait_for_log(node, "metadata server listening")
        assert "host memory: reusing" not in cluster.read_log(node)
