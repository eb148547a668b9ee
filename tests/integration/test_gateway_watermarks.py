"""A restarted gateway still knows which writes it has acknowledged (P6)."""

import signal
import time
from pathlib import Path

from gateway_settings import configure_gateway
from local_cluster import LocalCluster, run_checked, wait_until
from machine_reboot import clear_host_memory, power_off
from nbd_io import BLOCK_SIZE, has_pattern, open_nbd, send_read, write_pattern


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


def test_detach_of_a_clone_on_another_thread_keeps_the_parents_witness(
        new_cluster: LocalCluster, tmp_path: Path) -> None:
    cluster = new_cluster
    cluster.create("--device-size", "128M", "--metadata-servers", 1, server_count=2)
    configure_gateway(cluster, threads=2)
    cluster.manage("start-node", "gateway-0")
    uri = cluster.create_attached_disk("vm", "64M")
    write_pattern(uri, seed=1)
    cluster.run("snapshot", "create", "vm@base")
    # Consecutive disks are on different threads.
    cluster.run("disk", "clone", "vm@base", "clone")
    assert has_pattern(cluster.attach_disk("clone"), seed=1)
    cluster.run("disk", "detach", "clone", "--gateway", "gateway-0")
    # The clone's thread removes its session of the parent after a round of lease renewals.
    time.sleep(3)
    cluster.wait_until_healthy()

    # The global state then records no later commit counter.
    cluster.stop_node("metadata-0")
    devices = {server: cluster.directory / server / "data/device-0"
               for server in cluster.list_nodes("storage")}
    cluster.kill_nodes(*devices, signal_number=signal.SIGSTOP)
    for server, device in devices.items():
        run_checked("cp", "--sparse=always", device, tmp_path / server)
    cluster.kill_nodes(*devices, signal_number=signal.SIGCONT)
    write_pattern(uri, seed=2)
    cluster.stop_node("gateway-0")
    power_off(cluster, *devices)
    for server, device in devices.items():
        (tmp_path / server).rename(device)
    for node in ["metadata-0", "gateway-0", *devices]:
        cluster.manage("start-node", node)

    wait_until(lambda: cluster.read_log("gateway-0").count("attached vm") == 2,
               "the gateway has registered")
    wait_until(lambda: cluster.run_json("status")["up_device_count"] == len(devices),
               "both images are registered")
    # It exceeds the read lease, for which the takeover may wait.
    assert not send_read(open_nbd(uri), 0, BLOCK_SIZE).wait_for_reply(timeout_seconds=6)
    assert cluster.run_json("status")["health"] == "unavailable"
