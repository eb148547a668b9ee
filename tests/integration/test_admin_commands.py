"""The administration commands, and mistakes in them."""

import json
import os
import re
import shutil
import subprocess

import nbd
import pytest

from local_cluster import (GIB, PETAL_BINARY, TIMEOUT_SECONDS, get_petal_error, manage_cluster,
                           run_petal, run_process, wait_until)
from nbd_io import connect_nbd, has_pattern, write_pattern


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    """A cluster for tests that change nothing. The disk `used` is attached to gateway-0."""
    with manage_cluster(tmp_path_factory.mktemp("shared")) as cluster:
        cluster.create("--gateways", 2)
        cluster.create_attached_disk("used", "1G")
        yield cluster


@pytest.mark.parametrize("command, expected_text", [
    ("disk show absent", "absent"),
    ("disk delete absent", "absent"),
    ("disk create used --size 1G", "already exists"),
    ("disk create a/b --size 1G", "a/b"),
    ("disk create a@b --size 1G", "a@b"),
    ("disk create new --size 0", "size"),
    ("disk create new --size 8000P", "size"),
    ("disk resize used --size 1M", "used"),
    ("disk delete used", "detach"),
    ("disk attach used --gateway gateway-7", "gateway-7"),
    ("disk attach used --gateway gateway-1", "--force"),
    ("disk attach used@absent --gateway gateway-0", "absent"),
    ("snapshot create absent@monday", "absent"),
    ("snapshot delete used@absent", "absent"),
    ("server drain storage-7", "storage-7"),
    ("server remove storage-0", "drain"),
])
def test_refused_request(shared_cluster, command, expected_text):
    assert expected_text in shared_cluster.get_error(*command.split())
    assert [disk["size_bytes"] for disk in shared_cluster.run_json("disk", "list")] == [GIB]


@pytest.mark.parametrize("command, expected_text", [
    ("", "expected a command"),
    ("disks list", "'disks'"),
    ("disk", "create, list"),
    ("disk create new", "--size is required"),
    ("disk create new --size 10X", "'10X' is not a size"),
    ("disk create new --sise 1G", "'--sise'"),
    ("disk create n\xe9w --size 1G", "ASCII"),
    ("disk attach new --gateway gateway-0 --shared --force", "excludes"),
    ("disk recover new", "--accept-data-loss"),
    ("snapshot create new", "DISK@SNAPSHOT"),
    ("metadata-server replace 127.0.0.1:1 localhost", "HOST:PORT"),
    ("status --timeout soon", "'soon' is not a duration"),
    ("status", "PETAL_CONFIG"),
    ("cluster up --dir {directory}", "--servers"),
    ("cluster up --dir {directory} --servers 1", "--servers"),
    ("cluster up --dir {directory} --servers 3 --metadata-servers 2", "--metadata-servers"),
    ("cluster up --dir {directory} --servers 3 --threads 2", "--devices"),
    ("cluster init --dir {directory} --metadata-servers 127.0.0.1:1,127.0.0.1:2", "1, 3 or 5"),
    ("cluster down --dir {directory}", "holds no local cluster"),
    ("storage format {directory}/absent", "absent"),
])
def test_usage_mistake(tmp_path, command, expected_text):
    arguments = command.format(directory=tmp_path).split()
    assert expected_text in get_petal_error("--config", tmp_path / "absent.toml", *arguments)
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("command, expected_code", [
    ("disk create new --sise 1G", 2), ("disk create new --size large", 2),
    ("disk show absent", 1), ("disk list", 0)])
def test_exit_code(shared_cluster, command, expected_code):
    result = run_process(PETAL_BINARY, "--config", shared_cluster.config_path, *command.split())
    assert result.returncode == expected_code


@pytest.mark.parametrize("command", [
    "server remove storage-0 --device", "disk create new --size 1G --ring-of",
    "disk list --credential", "cluster down --dir"])
def test_empty_value_is_refused(shared_cluster, command):
    arguments = command.split()
    assert f"{arguments[-1]}: the value is empty" in shared_cluster.get_error(*arguments, "")


def test_lost_output_is_an_error(shared_cluster):
    result = run_process("sh", "-c", '"$@" >/dev/full', "sh", PETAL_BINARY, "--config",
                         shared_cluster.config_path, "disk", "list")
    assert result.returncode == 1
    assert "cannot write standard output" in result.stderr


def test_status_as_text_and_json(shared_cluster):
    text = run_petal("status", env={**os.environ, "PETAL_CONFIG": str(shared_cluster.config_path)})
    assert re.search(r"Storage servers +3 of 3 up", text)
    shared_cluster.wait_until_healthy()
    status = shared_cluster.run_json("status")
    assert (status["disk_count"], status["provisioned_bytes"]) == (1, GIB)
    assert isinstance(status["repair_bytes_total"], int)
    assert "storage-2" in shared_cluster.run("server", "list")
    assert "data/device-0" in shared_cluster.run("server", "list", "--devices")


def test_disk_life_cycle(cluster):
    # The disk has the name of a command.
    assert cluster.run_json("disk", "create", "status", "--size", "1GB")["size_bytes"] == GIB
    output = cluster.run("disk", "attach", "status", "--gateway", "gateway-0")
    assert re.fullmatch(r"nbd\+unix:///status\?socket=\S+\n", output)
    assert cluster.run("disk", "attach", "status", "--gateway", "gateway-0") == output
    uri = output.strip()
    write_pattern(uri, seed=1)

    cluster.run("disk", "resize", "status", "--size", "1.5G")
    disk = cluster.run_json("disk", "show", "status")
    assert (disk["size_bytes"], disk["attachments"]) == (3 * GIB // 2, ["gateway-0"])
    assert all(len(set(servers)) == 2 for servers in cluster.list_home_servers("status"))
    assert "1.5 GiB" in cluster.run("disk", "show", "status")

    cluster.run("disk", "detach", "status", "--gateway", "gateway-0")
    with pytest.raises(nbd.Error):
        write_pattern(uri, seed=2)
    uri = cluster.attach_disk("status")
    assert has_pattern(uri, seed=1)
    with connect_nbd(uri) as handle:
        assert handle.get_size() == 3 * GIB // 2

    cluster.run("disk", "detach", "status", "--gateway", "gateway-0")
    cluster.run("disk", "delete", "status")
    assert cluster.run_json("disk", "list") == []
    wait_until(lambda: cluster.run_json("status")["used_bytes"] == 0, "the space is free")


def test_snapshot_life_cycle(cluster):
    uri = cluster.create_attached_disk("disk", "64M")
    write_pattern(uri, seed=1)
    cluster.run("snapshot", "create", "disk@monday")
    write_pattern(uri, seed=2)
    assert "disk@monday" in cluster.run("snapshot", "list", "disk")

    snapshot_uri = cluster.run("disk", "attach", "disk@monday", "--gateway", "gateway-0").strip()
    with connect_nbd(snapshot_uri) as handle:
        assert handle.is_read_only()
    assert has_pattern(snapshot_uri, seed=1)
    cluster.run("disk", "detach", "disk@monday", "--gateway", "gateway-0")
    cluster.run("snapshot", "delete", "disk@monday")
    assert cluster.run_json("snapshot", "list", "disk") == []
    assert has_pattern(uri, seed=2)


def test_drained_server_is_removed_without_loss(cluster):
    uri = cluster.create_attached_disk("disk", "64M")
    write_pattern(uri, seed=1)
    server = cluster.run_json("server", "drain", "storage-0")
    assert (server["state"], server["devices"][0]["replica_count"]) == ("drained", 0)
    cluster.stop_node("storage-0")
    shutil.rmtree(cluster.directory / "storage-0/data")
    cluster.run("server", "remove", "storage-0")
    assert [server["name"] for server in cluster.run_json("server", "list")] == [
        "storage-1", "storage-2"]
    assert any("storage-0" in event["text"] for event in cluster.run_json("events"))
    removed_pid = cluster.get_pid("storage-0")
    cluster.manage("up")
    assert cluster.get_pid("storage-0") == removed_pid
    cluster.stop_node("storage-1")
    assert has_pattern(uri, seed=1)


def test_metadata_server_is_replaced(cluster):
    cluster.run("disk", "create", "before", "--size", "1G")
    old_address, new_address = (f"127.0.0.1:{cluster.base_port + offset}" for offset in (0, 30))
    cluster.stop_node("metadata-0")
    shutil.rmtree(cluster.directory / "metadata-0/data")
    node_config = cluster.directory / "metadata-0/node.toml"
    node_config.write_text(node_config.read_text().replace(old_address, new_address))
    cluster.manage("start-node", "metadata-0")

    replace = ("metadata-server", "replace")
    assert "not a member" in cluster.get_error(*replace, new_address, old_address)
    assert "are equal" in cluster.get_error(*replace, old_address, old_address)
    cluster.run(*replace, old_address, new_address)
    cluster.config_path.write_text(
        cluster.config_path.read_text().replace(old_address, new_address))
    cluster.wait_until_healthy()
    cluster.stop_node("metadata-1")
    cluster.run("disk", "create", "after", "--size", "1G")
    assert {disk["name"] for disk in cluster.run_json("disk", "list")} == {"before", "after"}


def test_without_a_quorum(cluster):
    cluster.stop_node("metadata-0")
    cluster.stop_node("metadata-1")
    result = run_process(PETAL_BINARY, "--config", cluster.config_path, "status", "--json",
                         "--timeout", "2s")
    assert result.returncode == 1
    assert json.loads(result.stdout)["health"] == "unavailable"
    assert json.loads(result.stdout)["problem_details"][0]["kind"] == "metadata_unavailable"
    assert re.search("majority|quorum", cluster.get_error("disk", "list", "--timeout", "2s"))


def test_status_waits_for_a_quorum(cluster):
    cluster.stop_node("metadata-0")
    cluster.stop_node("metadata-1")
    with subprocess.Popen([PETAL_BINARY, "--config", cluster.config_path, "status", "--wait"],
                          stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as waiter:
        try:
            assert waiter.stderr.readline().startswith("Waiting: ")
            cluster.manage("up")
            assert waiter.wait(TIMEOUT_SECONDS) == 0
        finally:
            waiter.kill()
