"""A disk waits where no witness can tell an old device image from a power loss, and only there."""

import signal
from pathlib import Path

import pytest

from local_cluster import LocalCluster, is_process_running, run_checked, wait_until
from machine_reboot import clear_host_memory, power_off
from nbd_io import BLOCK_SIZE, has_pattern, open_nbd, send_read, write_pattern


@pytest.fixture
def cluster(new_cluster: LocalCluster, request: pytest.FixtureRequest) -> LocalCluster:
    """A healthy cluster of three storage servers, whose attached disk "vm" holds pattern 1.

    An indirect parameter is the number of metadata servers.
    """
    new_cluster.create("--device-size", "128M",
                       "--metadata-servers", str(getattr(request, "param", 3)))
    wait_until(lambda: new_cluster.run_json("status")["feature_level"] >= 3, "the level is raised")
    write_pattern(new_cluster.create_attached_disk("vm", "64M"), seed=1)
    new_cluster.wait_until_healthy()
    return new_cluster


def start_nodes_except(cluster: LocalCluster, *absent_nodes: str) -> None:
    for node in cluster.list_nodes():
        if node not in absent_nodes:
            cluster.manage("start-node", node)


def check_disk_serves(cluster: LocalCluster, seed: int = 1) -> None:
    uri = cluster.attach_disk("vm")
    assert has_pattern(uri, seed)
    write_pattern(uri, seed=3)
    assert has_pattern(uri, seed=3)


def wait_for_problem(cluster: LocalCluster, text: str) -> None:
    wait_until(lambda: text in " ".join(cluster.run_json("status")["problems"]),
               f"a problem contains {text!r}")


def test_peer_of_a_dead_server_reboots_under_a_running_gateway(cluster: LocalCluster) -> None:
    power_off(cluster, "storage-0", "storage-1")
    cluster.manage("start-node", "storage-1")
    check_disk_serves(cluster)


@pytest.mark.parametrize("rebooted_role", ["gateway", "storage"])
def test_killed_processes_serve_without_one_server(cluster: LocalCluster,
                                                   rebooted_role: str) -> None:
    """The memory of the servers' machines suffices, and so does that of the gateway's."""
    cluster.create_attached_disk("unwritten", "64M")
    assert not has_pattern(cluster.attach_disk("unwritten"), seed=1)
    cluster.kill_nodes(*cluster.list_nodes(), signal_number=signal.SIGSTOP)
    for node in cluster.list_nodes():
        cluster.stop_node(node)
    for node in cluster.list_nodes(rebooted_role):
        clear_host_memory(cluster, node)
    start_nodes_except(cluster, "storage-0")
    check_disk_serves(cluster)
    write_pattern(cluster.attach_disk("unwritten"), seed=1)


@pytest.mark.parametrize(("cluster", "order"), [
    (3, "cluster down"), (3, "gateway storage metadata"), (3, "metadata storage gateway"),
    (3, "storage metadata gateway"), (3, "simultaneous"), (1, "cluster down"), (1, "simultaneous"),
], indirect=["cluster"])
def test_orderly_shutdown_serves_without_one_server(cluster: LocalCluster, order: str) -> None:
    if order == "cluster down":
        cluster.manage("down")
    elif order == "simultaneous":
        pids = [cluster.get_pid(node) for node in cluster.list_nodes()]
        cluster.kill_nodes(*cluster.list_nodes(), signal_number=signal.SIGTERM)
        wait_until(lambda: not any(map(is_process_running, pids)), "every node exits")
    else:
        for role in order.split():
            for node in cluster.list_nodes(role):
                cluster.stop_node(node, signal.SIGTERM)
    for node in cluster.list_nodes():
        clear_host_memory(cluster, node)
    start_nodes_except(cluster, "storage-2")
    check_disk_serves(cluster)


def test_detached_disk_serves_after_a_power_loss_without_one_server(cluster: LocalCluster) -> None:
    cluster.run("disk", "detach", "vm", "--gateway", "gateway-0")
    power_off(cluster, *cluster.list_nodes())
    start_nodes_except(cluster, "storage-0")
    check_disk_serves(cluster)


def test_site_serves_after_a_power_loss(cluster: LocalCluster) -> None:
    power_off(cluster, *cluster.list_nodes())
    cluster.manage("up")
    check_disk_serves(cluster)


def test_trust_ends_the_wait_for_a_lost_server(cluster: LocalCluster) -> None:
    power_off(cluster, *cluster.list_nodes())
    start_nodes_except(cluster, "storage-0")
    wait_for_problem(cluster, "petal server trust storage-1")
    assert "start it first" in cluster.get_error("server", "trust", "storage-1", "storage-0")
    assert "unknown server" in cluster.get_error("server", "trust", "storage-9")
    assert "ASCII" in cluster.get_error("server", "trust", "\udcff")
    assert cluster.run_json("status")["health"] == "unavailable"
    assert cluster.run_json("server", "trust", "storage-1", "storage-2")["notices"] == []
    check_disk_serves(cluster)


def test_old_image_waits_for_its_peer(cluster: LocalCluster, tmp_path: Path) -> None:
    uri = cluster.attach_disk("vm")
    power_off(cluster, *cluster.list_nodes("metadata"))
    device = cluster.directory / "storage-1/data/device-0"
    cluster.kill_nodes("storage-1", signal_number=signal.SIGSTOP)
    run_checked("cp", "--sparse=always", device, tmp_path / "image")
    cluster.kill_nodes("storage-1", signal_number=signal.SIGCONT)
    write_pattern(uri, seed=2)
    power_off(cluster, "gateway-0", *cluster.list_nodes("storage"))
    (tmp_path / "image").rename(device)

    start_nodes_except(cluster, "storage-0")
    wait_for_problem(cluster, "storage-1 has restarted and may hold an old image: "
                              "the return of storage-0 can")
    cluster.manage("up")
    check_disk_serves(cluster, seed=2)


def test_reverted_gateway_files_do_not_promote_a_bypassed_server(cluster: LocalCluster) -> None:
    uri = cluster.attach_disk("vm")
    files = {path: path.read_bytes() for path in (cluster.directory / "gateway-0").rglob("*")
             if path.is_file() and path.name not in ("log", "pid", "instances")}
    bypassed = cluster.run_json("disk", "show", "vm")["segments"][0]["replicas"][0]["server"]
    cluster.stop_node(bypassed)
    write_pattern(uri, seed=2)
    cluster.stop_node("gateway-0")
    power_off(cluster, *(set(cluster.list_nodes("storage")) - {bypassed}))
    for path, content in files.items():
        path.write_bytes(content)

    for node in (bypassed, "gateway-0"):
        cluster.manage("start-node", node)
    read = send_read(open_nbd(cluster.attach_disk("vm")), 0, BLOCK_SIZE)
    assert not read.wait_for_reply(timeout_seconds=5)
    cluster.manage("up")
    assert read.wait_for_reply()
    check_disk_serves(cluster, seed=2)
