"""`petal cluster`."""

import os
import signal
import socket
import stat
import subprocess
from concurrent.futures import ThreadPoolExecutor

from local_cluster import (MIB, get_petal_error, is_process_running, manage_cluster, run_petal,
                           wait_until)
from nbd_io import get_socket_path, has_pattern, write_pattern


def test_up_restarts_an_existing_cluster(cluster):
    assert cluster.list_nodes() == ["gateway-0", "metadata-0", "metadata-1", "metadata-2",
                                    "storage-0", "storage-1", "storage-2"]
    uri = cluster.create_attached_disk("disk", "1G")
    assert stat.S_IMODE(os.stat(get_socket_path(uri)).st_mode) == 0o600
    write_pattern(uri, seed=1)
    pids = [cluster.get_pid(node) for node in cluster.list_nodes()]
    cluster.create()
    assert [cluster.get_pid(node) for node in cluster.list_nodes()] == pids

    cluster.manage("down")
    assert not any(is_process_running(pid) for pid in pids)
    cluster.manage("down")
    cluster.manage("up")
    assert cluster.run_json("status")["health"] == "ok"
    assert has_pattern(uri, seed=1)


def test_paused_nodes_are_resumed_restarted_and_stopped(cluster):
    cluster.kill_nodes("metadata-0", "metadata-1", signal_number=signal.SIGSTOP)
    cluster.manage("up")
    assert cluster.run_json("status")["health"] == "ok"

    old_pid = cluster.get_pid("storage-0")
    cluster.kill_nodes("storage-0", signal_number=signal.SIGSTOP)
    cluster.manage("start-node", "storage-0")
    assert not is_process_running(old_pid)

    pids = [cluster.get_pid(node) for node in cluster.list_nodes()]
    cluster.kill_nodes(*cluster.list_nodes(), signal_number=signal.SIGSTOP)
    cluster.manage("down")
    assert not any(is_process_running(pid) for pid in pids)


def test_start_node_directly_after_sigkill(cluster):
    for node in ["storage-0", "metadata-0", "gateway-0"] * 3:
        old_pid = cluster.get_pid(node)
        cluster.kill_nodes(node)
        cluster.manage("start-node", node)
        assert cluster.get_pid(node) != old_pid
    cluster.wait_until_healthy()


def test_a_reused_pid_receives_no_signal(cluster):
    cluster.stop_node("storage-0")
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as other_process:
        for command in [["start-node", "storage-0"], ["down"]]:
            (cluster.directory / "storage-0/pid").write_text(f"{other_process.pid}\n")
            cluster.manage(*command)
        other_process.stdin.close()
        assert other_process.wait() == 0


def test_port_in_use_is_reported_and_leaves_nothing(new_cluster):
    port = new_cluster.base_port + 4
    with socket.create_server(("127.0.0.1", port)):
        error = get_petal_error("cluster", "up", "--dir", new_cluster.directory, "--servers", 3,
                                "--base-port", new_cluster.base_port)
    assert "storage-1" in error and str(port) in error and "in use" in error
    assert not list(new_cluster.directory.iterdir())
    new_cluster.create()


def test_too_small_device_size_is_reported(new_cluster):
    error = get_petal_error("cluster", "up", "--dir", new_cluster.directory, "--servers", 2,
                            "--base-port", new_cluster.base_port, "--device-size", "64K")
    assert "--device-size of 65536 bytes is below the minimum of 4 MiB" in error


def test_deep_directory_with_special_characters(tmp_path):
    with manage_cluster(tmp_path / ("deep " * 30) / "a&b'c\"d") as cluster:
        cluster.create("--metadata-servers", 1, server_count=2)
        uri = cluster.create_attached_disk("disk", "64M")
        write_pattern(uri, seed=1)
        assert has_pattern(uri, seed=1)
        assert stat.S_IMODE(get_socket_path(uri).parents[1].stat().st_mode) == 0o700


def test_added_servers_receive_data(new_cluster):
    new_cluster.create("--racks", 3, "--metadata-servers", 5)
    uri = new_cluster.create_attached_disk("disk", "64M")
    write_pattern(uri, seed=1)
    new_cluster.manage("add-servers", "--count", 3)

    servers = new_cluster.run_json("server", "list")
    assert {server["name"]: (server["rack"], server["state"]) for server in servers} == {
        f"storage-{index}": (f"rack-{index % 3}", "up") for index in range(6)}
    wait_until(lambda: all(server["devices"][0]["used_bytes"] > 0
                           for server in new_cluster.run_json("server", "list")),
               "every server holds data")
    assert has_pattern(uri, seed=1)


def test_added_server_avoids_a_port_taken_after_its_choice(new_cluster):
    new_cluster.create("--metadata-servers", 1, server_count=2)
    # The command reads this file between its choice of ports and the start of the servers.
    authority_path = new_cluster.directory / "authority.pem"
    authority = authority_path.read_bytes()
    authority_path.unlink()
    os.mkfifo(authority_path, 0o600)
    with ThreadPoolExecutor() as executor:
        command = executor.submit(new_cluster.manage, "add-servers", "--count", 2)
        with open(authority_path, "wb") as pipe:
            listener = socket.create_server(("127.0.0.1", new_cluster.base_port + 7))
            pipe.write(authority)
        with listener:
            command.result()
    assert [server["state"] for server in new_cluster.run_json("server", "list")] == ["up"] * 4


def test_prewrite_allocates_the_device_files(new_cluster):
    new_cluster.create("--prewrite", "--device-size", "128M", "--device-iops", 5000,
                       server_count=2)
    assert (new_cluster.directory / "storage-0/data/device-0").stat().st_blocks * 512 >= 128 * MIB
    uri = new_cluster.create_attached_disk("disk", "64M")
    write_pattern(uri, seed=1)
    assert has_pattern(uri, seed=1)


def test_unknown_node_is_reported(cluster):
    assert "storage-9" in get_petal_error("cluster", "start-node", "--dir", cluster.directory,
                                          "storage-9")


def test_second_gateway_in_a_runtime_directory_is_refused(cluster):
    error = cluster.get_error("gateway", "--node-config", cluster.directory / "gateway-0/node.toml")
    assert "another gateway is running" in error


def test_up_in_the_directory_of_cluster_init_is_refused(tmp_path):
    run_petal("cluster", "init", "--dir", tmp_path, "--metadata-servers", "127.0.0.1:1")
    assert "another --dir" in get_petal_error("cluster", "up", "--dir", tmp_path, "--servers", 3)


def test_errors_name_the_cause_of_common_mistakes(new_cluster):
    new_cluster.create(server_count=2)
    new_cluster.run("disk", "create", "disk", "--size", "1G")
    assert "the commands are create, list" in new_cluster.get_error("disk", "crate")
    assert "not a snapshot" in new_cluster.get_error("disk", "delete", "disk@monday")
    unused_address = f"127.0.0.1:{new_cluster.base_port + 30}"
    assert unused_address in new_cluster.get_error(
        "--timeout", 120, "metadata-server", "replace", f"127.0.0.1:{new_cluster.base_port}",
        unused_address)

    new_cluster.manage("down")
    for node in ("metadata-0", "metadata-1"):
        new_cluster.erase_data(node)
        new_cluster.manage("start-node", node)
    wait_until(lambda: "once all of them run" in new_cluster.get_error("--timeout", 1, "status"),
               "status explains why a majority does not form a cluster")
