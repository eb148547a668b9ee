"""A restarted gateway remembers its last map update, and follows no state that lacks it."""

import shutil

from local_cluster import wait_until
from machine_reboot import clear_host_memory
from nbd_io import has_pattern, write_pattern


def stop_all_nodes(cluster):
    for node in cluster.list_nodes():
        cluster.stop_node(node)


def test_restarted_gateway_refuses_an_old_metadata_image(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.create("--metadata-servers", 1)
    data_directory = cluster.directory / "metadata-0/data"
    cluster.stop_node("metadata-0")
    shutil.copytree(data_directory, tmp_path / "image")
    cluster.manage("up")
    uri = cluster.create_attached_disk("disk", "64M")
    write_pattern(uri, seed=1)
    stop_all_nodes(cluster)
    # Otherwise the member's host would reveal the image before the gateway does.
    clear_host_memory(cluster, "metadata-0")
    shutil.rmtree(data_directory)
    (tmp_path / "image").rename(data_directory)

    log_length = len(cluster.read_log("gateway-0"))
    for node in ("metadata-0", "gateway-0"):
        cluster.manage("start-node", node)

    def is_refused():
        return "older than this gateway has seen" in cluster.read_log("gateway-0")[log_length:]

    def is_connected():
        return any(gateway["connected"] for gateway in cluster.run_json("status")["gateways"])

    wait_until(lambda: is_refused() or is_connected(), "the gateway has tried to register")
    assert not is_connected()

    cluster.stop_node("metadata-0")
    for node in cluster.list_nodes("storage"):
        cluster.manage("start-node", node)
    cluster.run("metadata", "recover", "--node-config", cluster.directory / "metadata-0/node.toml")
    cluster.manage("up")
    assert has_pattern(uri, seed=1)


def test_restarted_gateway_joins_a_new_installation(cluster):
    write_pattern(cluster.create_attached_disk("disk", "64M"), seed=1)
    stop_all_nodes(cluster)
    for node in cluster.list_nodes("metadata") + cluster.list_nodes("storage"):
        cluster.erase_data(node)
    cluster.manage("up")
    uri = cluster.create_attached_disk("disk", "64M")
    write_pattern(uri, seed=2)
    assert has_pattern(uri, seed=2)
