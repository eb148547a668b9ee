"""A restarted gateway still knows which writes it has acknowledged (P6)."""

import signal

from local_cluster import run_checked, wait_until
from machine_reboot import clear_host_memory, power_off
from nbd_io import has_pattern, write_pattern


def test_restarted_gateway_reveals_an_image_taken_during_a_metadata_outage(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.create("--device-size", "128M", server_count=2)
    wait_until(lambda: cluster.run_json("status")["feature_level"] >= 2, "the level is raised")
    uri = cluster.create_attached_disk("vm", "64M")
    write_pattern(uri, seed=1)
    cluster.wait_until_healthy()
    for node in cluster.list_nodes("metadata"):
        cluster.stop_node(node)
    device = cluster.directory / "storage-0/data/device-0"
    cluster.kill_nodes("storage-0", signal_number=signal.SIGSTOP)
    run_checked("cp", "--sparse=always", device, tmp_path / "image")
    cluster.kill_nodes("storage-0", signal_number=signal.SIGCONT)
    write_pattern(uri, seed=2)

    for node in ["gateway-0", "storage-0", "storage-1"]:
        cluster.stop_node(node)
    (tmp_path / "image").rename(device)
    for node in [*cluster.list_nodes("metadata"), "storage-0", "gateway-0"]:
        cluster.manage("start-node", node)
    uri = cluster.attach_disk("vm")
    wait_until(lambda: cluster.run_json("status")["up_server_count"] == 1, "storage-0 is up")
    # It would succeed once storage-0 served the disk.
    cluster.get_error("snapshot", "create", "vm@stale", "--timeout", "5")

    cluster.manage("start-node", "storage-1")
    cluster.wait_until_healthy()
    assert has_pattern(uri, seed=2)


def test_gateway_reveals_an_image_after_a_clean_stop_and_a_reboot(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.create("--device-size", "128M", "--metadata-servers", 1, server_count=2)
    uri = cluster.create_attached_disk("vm", "64M")
    write_pattern(uri, seed=1)
    cluster.wait_until_healthy()
    device = cluster.directory / "storage-0/data/device-0"
    cluster.kill_nodes("storage-0", "storage-1", signal_number=signal.SIGSTOP)
    run_checked("cp", "--sparse=always", device, tmp_path / "image")
    cluster.stop_node("storage-1")
    cluster.kill_nodes("storage-0", signal_number=signal.SIGCONT)
    write_pattern(uri, seed=2)
    power_off(cluster, "storage-0")
    (tmp_path / "image").rename(device)

    cluster.stop_node("gateway-0", signal.SIGTERM)
    clear_host_memory(cluster, "gateway-0")
    cluster.manage("start-node", "gateway-0")
    wait_until(lambda: cluster.read_log("gateway-0").count("attached vm") == 2,
               "the leader has recorded the gateway's watermarks")
    power_off(cluster, "metadata-0")
    cluster.erase_data("metadata-0")
    for node in cluster.list_nodes("storage"):
        cluster.manage("start-node", node)
    cluster.run("metadata", "recover", "--node-config", cluster.directory / "metadata-0/node.toml")
    cluster.manage("start-node", "metadata-0")
    assert "petal disk recover" in cluster.run("events")
