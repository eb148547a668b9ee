"""Metadata servers that may have started from old images wait for a witness, and only those."""

import shutil
import signal
from pathlib import Path

import pytest

from local_cluster import PETAL_BINARY, LocalCluster, run_process, wait_until
from machine_reboot import clear_host_memory, power_off
from nbd_io import has_pattern, write_pattern


def create_written_disk(cluster: LocalCluster) -> str:
    uri = cluster.create_attached_disk("disk", "64M")
    write_pattern(uri, seed=1)
    cluster.wait_until_healthy()
    return uri


def start_all_except(cluster: LocalCluster, *lost_nodes: str) -> None:
    for node in cluster.list_nodes():
        if node not in lost_nodes:
            cluster.manage("start-node", node)


def assert_serves(cluster: LocalCluster, seed: int = 1) -> None:
    uri = cluster.attach_disk("disk")
    assert has_pattern(uri, seed=seed)
    write_pattern(uri, seed=seed + 1)
    cluster.run("snapshot", "create", "disk@after")


def wait_for_status(cluster: LocalCluster, text: str) -> str:
    """Returns the output of `status`, once it contains `text`."""
    def read_status() -> str:
        result = run_process(PETAL_BINARY, "--config", cluster.config_path, "status")
        return " ".join((result.stdout + result.stderr).split())

    wait_until(lambda: text in read_status(), f"status contains {text!r}")
    return read_status()


def test_old_image_without_a_witness_waits(new_cluster: LocalCluster, tmp_path: Path) -> None:
    cluster = new_cluster
    cluster.create(server_count=2)
    uri = create_written_disk(cluster)
    data_directory = cluster.directory / "metadata-0/data"
    for node in ("metadata-0", "metadata-2", "storage-0"):
        cluster.stop_node(node)
    shutil.copytree(data_directory, tmp_path / "image")
    cluster.manage("start-node", "metadata-0")
    cluster.run("disk", "create", "later", "--size", "1M", "--ring-of", "disk")
    write_pattern(uri, seed=2)
    power_off(cluster, "metadata-0", "metadata-1", "storage-1", "gateway-0")
    shutil.rmtree(data_directory)
    (tmp_path / "image").rename(data_directory)
    start_all_except(cluster, "metadata-1", "storage-1")

    status = wait_for_status(cluster, "or for storage-1.")
    assert "server trust" in status and "disk recover" not in status
    for command in (["list"], ["attach", "disk", "--gateway", "gateway-0"]):
        assert "old image" in cluster.get_error("disk", *command, "--timeout", 2)

    cluster.manage("start-node", "storage-1")
    wait_for_status(cluster, "metadata recover")
    assert "metadata recover" in cluster.get_error("server", "trust", "metadata-0", "metadata-2")
    for node in ("metadata-0", "metadata-2"):
        cluster.stop_node(node)
        cluster.erase_data(node)
    cluster.run("metadata", "recover", "--node-config", cluster.directory / "metadata-1/node.toml")
    cluster.manage("start-node", "metadata-1")
    # It was the only member of its write sets, and has rebooted.
    wait_for_status(cluster, "server trust storage-1")
    cluster.run("server", "trust", "storage-1")
    cluster.manage("up")
    assert [disk["name"] for disk in cluster.run_json("disk", "list")] == ["disk", "later"]
    assert_serves(cluster, seed=2)


def test_trust_ends_the_wait_for_two_lost_servers(cluster: LocalCluster) -> None:
    create_written_disk(cluster)
    power_off(cluster, *cluster.list_nodes())
    start_all_except(cluster, "metadata-1", "storage-1")
    wait_for_status(cluster, "or for storage-1.")
    cluster.run("server", "trust", "metadata-0", "metadata-2", "storage-0", "storage-2")
    assert_serves(cluster)


@pytest.mark.parametrize("server_count", [2, 3])
def test_running_gateway_outlasts_a_reboot_beside_two_dead_servers(new_cluster: LocalCluster,
                                                                   server_count: int) -> None:
    new_cluster.create(server_count=server_count)
    uri = create_written_disk(new_cluster)
    power_off(new_cluster, "metadata-2", "metadata-0", "storage-0")
    new_cluster.manage("start-node", "metadata-0")
    write_pattern(uri, seed=2)
    assert has_pattern(uri, seed=2)
    if server_count > 2:
        assert_serves(new_cluster, seed=2)


@pytest.mark.parametrize("metadata_count, lost_nodes", [
    (3, ["metadata-0"]), (3, ["metadata-1", "storage-0"]), (1, ["storage-0"])])
def test_killed_processes_need_no_witness(new_cluster: LocalCluster, metadata_count: int,
                                          lost_nodes: list[str]) -> None:
    new_cluster.create("--metadata-servers", metadata_count)
    create_written_disk(new_cluster)
    new_cluster.kill_nodes(*new_cluster.list_nodes(), signal_number=signal.SIGSTOP)
    for node in new_cluster.list_nodes():
        new_cluster.stop_node(node)
    start_all_except(new_cluster, *lost_nodes)
    assert_serves(new_cluster)


def test_gateway_restart_loop_keeps_the_proof(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    cluster.create("--metadata-servers", 1, server_count=2)
    create_written_disk(cluster)
    for node in cluster.list_nodes():
        cluster.stop_node(node)
    [lock_path] = (cluster.directory / "gateway-0").rglob("instances")
    for _ in range(17):
        last_instance = lock_path.read_text().split()[-1]
        cluster.manage("start-node", "gateway-0")
        wait_until(lambda: lock_path.read_text().split()[-1:] not in ([], [last_instance]),
                   "the gateway has recorded its instance")
        cluster.stop_node("gateway-0")
    start_all_except(cluster, "storage-1")
    cluster.run("disk", "list")


@pytest.mark.parametrize("lost_node", ["metadata-0", "storage-0"])
def test_orderly_shutdown_may_lose_one_server(cluster: LocalCluster, lost_node: str) -> None:
    create_written_disk(cluster)
    cluster.manage("down")
    for node in cluster.list_nodes():
        clear_host_memory(cluster, node)
    start_all_except(cluster, lost_node)
    assert_serves(cluster)


@pytest.mark.parametrize("metadata_count, lost_nodes", [(3, []), (3, ["metadata-0"]), (1, [])])
def test_power_loss_of_the_site_needs_no_operator(new_cluster: LocalCluster, metadata_count: int,
                                                  lost_nodes: list[str]) -> None:
    new_cluster.create("--metadata-servers", metadata_count)
    create_written_disk(new_cluster)
    power_off(new_cluster, *new_cluster.list_nodes())
    start_all_except(new_cluster, *lost_nodes)
    assert_serves(new_cluster)
