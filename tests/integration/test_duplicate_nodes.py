"""A copy of a running storage server or gateway does not displace its original."""

import contextlib
import shutil
import subprocess

import pytest

from local_cluster import wait_until
from nbd_io import has_pattern, write_pattern


def copy_node(cluster, node, copy_directory, *excluded_patterns):
    """Copies the regular files of `node`, and gives the copy another address."""
    shutil.copytree(cluster.directory / node, copy_directory,
                    ignore=shutil.ignore_patterns("log", "pid", "*.sock", *excluded_patterns))
    config = copy_directory / "node.toml"
    config.write_text(config.read_text().replace("127.0.0.1", "127.0.0.2"))


@contextlib.contextmanager
def run_copy(cluster, node, copy_directory):
    """Yields a function that waits for a text in the log of the running copy."""
    log_path = copy_directory / "log"
    command = cluster.get_daemon_command(node, copy_directory)
    with open(log_path, "w") as log, subprocess.Popen(command, stderr=log) as process:
        try:
            yield lambda text: wait_until(lambda: text in log_path.read_text(), f"log has {text}")
        finally:
            process.kill()


def list_hosts(cluster, node):
    server = next(server for server in cluster.run_json("server", "list") if server["name"] == node)
    return [device["address"].split(":")[0] for device in server["devices"]]


@pytest.mark.parametrize("has_data", [True, False])
def test_copied_server_joins_only_on_request(new_cluster, tmp_path, has_data):
    cluster = new_cluster
    cluster.create("--device-size", "64M", server_count=2)
    uri = cluster.create_attached_disk("disk", "64M")
    write_pattern(uri, seed=1)
    copy_node(cluster, "storage-0", tmp_path / "copy", *([] if has_data else ["device-*"]))
    write_pattern(uri, seed=2)

    with run_copy(cluster, "storage-0", tmp_path / "copy") as wait_for_log:
        wait_for_log("storage-0 already runs at 127.0.0.1")
        cluster.stop_node("storage-0")
        wait_for_log("if the original is")
        cluster.manage("start-node", "storage-0")
        cluster.wait_until_healthy()
        assert list_hosts(cluster, "storage-0") == ["127.0.0.1"]
        assert "a second process named storage-0 at 127.0.0.2" in cluster.run("events")

        cluster.stop_node("storage-0")
        write_pattern(uri, seed=3)
        cluster.run("server", "remove", "storage-0", "--device", "data/device-0")
        wait_until(lambda: list_hosts(cluster, "storage-0") == ["127.0.0.2"], "the copy joins")
        cluster.wait_until_healthy()
        cluster.stop_node("storage-1")
        assert has_pattern(uri, seed=3)


def test_stopped_server_moves_to_another_address(new_cluster, tmp_path):
    new_cluster.create("--device-size", "64M", server_count=2)
    uri = new_cluster.create_attached_disk("disk", "64M")
    new_cluster.stop_node("storage-1")
    write_pattern(uri, seed=1)
    new_cluster.stop_node("storage-0")
    copy_node(new_cluster, "storage-0", tmp_path / "copy")
    with run_copy(new_cluster, "storage-0", tmp_path / "copy"):
        assert has_pattern(uri, seed=1)


def test_copied_gateway_takes_over_only_if_started_after_its_original_stops(cluster, tmp_path):
    copy_node(cluster, "gateway-0", tmp_path / "copy")
    uri = cluster.create_attached_disk("disk", "64M")
    with run_copy(cluster, "gateway-0", tmp_path / "copy") as wait_for_log:
        wait_for_log("gateway-0 already runs in another process")
        write_pattern(uri, seed=1)
        cluster.stop_node("gateway-0")
        wait_for_log("if the original is stopped for good, restart this process")
        cluster.manage("start-node", "gateway-0")
        assert has_pattern(uri, seed=1)
        assert "a second process named gateway-0" in cluster.run("events")

    cluster.stop_node("gateway-0")
    with run_copy(cluster, "gateway-0", tmp_path / "copy") as wait_for_log:
        wait_for_log("connected to the leader")
        assert has_pattern(cluster.attach_disk("disk"), seed=1)
