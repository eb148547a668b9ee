"""Adding, draining and replacing the devices of running servers, and maintenance, under load."""

import json
import mmap
import os
import random
import shutil
import signal
import time
from pathlib import Path
from typing import Any

import pytest

from local_cluster import (KIB, MAX_BYPASS_COUNT, MIB, PETAL_BINARY, LocalCluster, run_petal,
                           run_process, wait_until)
from nbd_io import has_pattern, write_pattern
from test_program_interface import get_error_code
from verified_load import DISK_SIZE, VerifiedLoad

NODE = "storage-0"
DEVICE_SIZE = 128 * MIB


def create_cluster(cluster: LocalCluster, copy_count: int, *options: object) -> str:
    """Returns the URI of an empty disk."""
    cluster.create("--devices", 2, "--threads", 2, "--device-size", DEVICE_SIZE, "--copies",
                   copy_count, "--metadata-servers", 1, *options)
    return cluster.create_attached_disk("vm", DISK_SIZE)


def get_server(cluster: LocalCluster) -> Any:
    return next(server for server in cluster.run_json("server", "list") if server["name"] == NODE)


def list_devices(cluster: LocalCluster) -> dict[str, Any]:
    return {device["label"]: device for device in get_server(cluster)["devices"]}


def list_problem_kinds(cluster: LocalCluster) -> set[str]:
    return {problem["kind"] for problem in cluster.run_json("status")["problem_details"]}


def wait_for_no_problems(cluster: LocalCluster) -> None:
    cluster.wait_until_healthy()
    wait_until(lambda: not list_problem_kinds(cluster), "the status has no problem")


def create_blank_file(path: Path) -> Path:
    path.touch()
    os.truncate(path, DEVICE_SIZE)
    return path


@pytest.mark.parametrize("copy_count", [2, 3])
def test_device_is_replaced_without_a_restart(new_cluster: LocalCluster, copy_count: int) -> None:
    cluster = new_cluster
    with VerifiedLoad([create_cluster(cluster, copy_count)]) as load:
        load.wait_for_progress()
        old_path = cluster.directory / NODE / "data/device-0"
        new_label = str(create_blank_file(old_path.with_name("device-new")))
        for _ in range(2):
            assert cluster.run_json("server", "add-device", NODE, new_label)["state"] == "up"
            device = cluster.run_json("server", "drain", NODE, "--device", "data/device-0")
            assert (device["state"], device["replica_count"]) == ("drained", 0)
        cluster.run("server", "remove", NODE, "--device", "data/device-0")
        cluster.wait_for_log(NODE, "device data/device-0 is closed")
        wait_for_no_problems(cluster)
        assert list_devices(cluster)[new_label]["replica_count"] > 0

        assert "removed" in cluster.get_error("server", "add-device", NODE, "data/device-0")
        run_petal("storage", "format", "--erase-data", old_path)
        cluster.run("server", "add-device", NODE, "data/device-0")
        cluster.wait_until_healthy()
        cluster.manage("start-node", NODE)
        load.wait_for_progress()
        wait_for_no_problems(cluster)
        assert set(list_devices(cluster)) == {"data/device-0", "data/device-1", new_label}


@pytest.mark.parametrize("copy_count", [2, 3])
def test_enlarged_devices_take_more_data(new_cluster: LocalCluster, copy_count: int) -> None:
    cluster = new_cluster
    cluster.create("--device-size", "32M", "--copies", copy_count, "--metadata-servers", 1)
    uri = cluster.create_attached_disk("large", 64 * MIB)
    with VerifiedLoad([cluster.create_attached_disk("vm", DISK_SIZE)]) as load:
        load.wait_for_progress()
        for path in cluster.directory.glob("storage-*/data/device-0"):
            os.truncate(path, DEVICE_SIZE)
        wait_until(lambda: cluster.run_json("status")["usable_bytes"] > 100 * MIB,
                   "the usable capacity grows")
        for offset in (0, 32 * MIB):
            write_pattern(uri, seed=offset, offset=offset, length=32 * MIB)
        cluster.stop_node(NODE)
        cluster.manage("start-node", NODE)
        wait_for_no_problems(cluster)
    assert cluster.scrub_disk("large")["verified_bytes"] == copy_count * 64 * MIB
    assert has_pattern(uri, seed=0, length=32 * MIB)


def test_device_with_data_is_refused_and_unchanged(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    create_cluster(cluster, 2)
    directory = cluster.directory / NODE / "data"
    for name, offset in [("device-header", KIB), ("device-middle", DEVICE_SIZE // 2)]:
        with open(create_blank_file(directory / name), "r+b") as file:
            os.pwrite(file.fileno(), b"data", offset)
    cluster.manage("down")
    for name, node in [("device-copy", NODE), ("device-foreign", "storage-1")]:
        shutil.copy(cluster.directory / node / "data/device-0", directory / name)
    cluster.manage("up")
    for name in ("device-header", "device-middle", "device-copy", "device-foreign"):
        modification_time = (directory / name).stat().st_mtime_ns
        command = f"server add-device {NODE} data/{name}"
        assert get_error_code(cluster, command) == "failed_precondition", name
        assert (directory / name).stat().st_mtime_ns == modification_time, name
    (directory / "link").symlink_to("missing")
    for arguments, code in [(f"add-device {NODE} {directory}/device-0", "already_exists"),
                            (f"add-device {NODE} ../storage-1/data/device-0", "in_use"),
                            (f"add-device {NODE} data/link", "not_found"),
                            ("add-device storage-9 data/device-2", "not_found"),
                            (f"drain {NODE} --device data/device-2", "not_found"),
                            (f"remove {NODE} --device data/device-0", "failed_precondition"),
                            (f"maintenance {NODE}", "invalid_argument"),
                            (f"maintenance {NODE} --duration 1000h", "invalid_argument")]:
        assert get_error_code(cluster, f"server {arguments}") == code, arguments
    assert "empty" in cluster.get_error("server", "drain", NODE, "--device", "")
    cluster.manage("start-node", NODE)
    wait_for_no_problems(cluster)
    assert set(list_devices(cluster)) == {"data/device-0", "data/device-1"}


def test_add_device_leaves_a_removed_store_unchanged(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    cluster.create("--devices", 2, "--device-size", "64M", server_count=2)
    write_pattern(cluster.create_attached_disk("a", 16 * MIB), seed=1)
    for command in ("drain", "remove"):
        cluster.run("server", command, "storage-0", "--device", "data/device-1")
    cluster.wait_for_log("storage-0", "device data/device-1 is closed")
    path = cluster.directory / "storage-0/data/device-1"
    content = path.read_bytes()
    error = cluster.get_error("--timeout", 120, "server", "add-device", "storage-0", path)
    assert "removed from the cluster; format" in error
    is_unchanged = path.read_bytes() == content
    assert is_unchanged, "the refused device has changed"
    wait_for_no_problems(cluster)


def test_added_device_that_no_longer_opens_can_be_removed(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    create_cluster(cluster, 2)
    cluster.run("server", "add-device", NODE, "data/device-2")
    cluster.wait_until_healthy()
    cluster.stop_node(NODE, signal.SIGTERM)
    (cluster.directory / NODE / "data/device-2").write_bytes(b"other data")
    cluster.manage("start-node", NODE)
    wait_until(lambda: {"device_unusable", "device_down"} <= list_problem_kinds(cluster),
               "the status names the device")
    cluster.run("server", "remove", NODE, "--device", "data/device-2")
    wait_for_no_problems(cluster)
    cluster.manage("start-node", NODE)
    wait_for_no_problems(cluster)
    assert cluster.read_log(NODE).count("continuing without a device") == 1


@pytest.mark.parametrize("copy_count", [2, 3])
def test_failing_device_is_drained_and_replaced(new_cluster: LocalCluster, copy_count: int) -> None:
    cluster = new_cluster
    load_uri = create_cluster(cluster, copy_count)
    uri = cluster.create_attached_disk("cold", 16 * MIB)
    write_pattern(uri, seed=1, length=16 * MIB)
    pattern = random.Random(1).randbytes(16 * MIB)
    block_prefixes = {pattern[offset:offset + 16] for offset in range(0, 16 * MIB, 16 * KIB)}
    cluster.wait_until_healthy()
    with VerifiedLoad([load_uri]) as load:
        load.wait_for_progress()
        with open(cluster.directory / NODE / "data/device-0", "r+b") as file:
            with mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as device:
                positions = [position for position in range(0, DEVICE_SIZE, 4 * KIB)
                             if device[position:position + 16] in block_prefixes]
        # The page cache could write back adjacent blocks, which the server has changed since.
        descriptor = os.open(file.name, os.O_WRONLY | os.O_DIRECT)
        for position in positions:
            os.pwrite(descriptor, mmap.mmap(-1, 4 * KIB), position)
        os.close(descriptor)
        assert cluster.scrub_disk("cold")["damaged_block_count"] > 0
        wait_until(lambda: list_devices(cluster)["data/device-0"]["state"] == "drained",
                   "the device is drained")
        assert "device_failing" in list_problem_kinds(cluster)

        config_path = cluster.directory / NODE / "node.toml"
        config_path.write_text(config_path.read_text().replace("device-0", "device-2"))
        cluster.manage("start-node", NODE)
        wait_for_no_problems(cluster)
        assert set(list_devices(cluster)) == {"data/device-1", "data/device-2"}
    assert has_pattern(uri, seed=1, length=16 * MIB)


def try_start_maintenance(cluster: LocalCluster) -> bool:
    """Returns false if the bypass of a late server has prevented the handover of NODE."""
    start_epoch = cluster.wait_for_healthy_epoch()
    result = run_process(PETAL_BINARY, "--config", cluster.config_path, "--timeout", 120,
                         "server", "maintenance", NODE, "--duration", "2h", "--json")
    if result.returncode == 0 and (server := json.loads(result.stdout))["state"] == "maintenance":
        assert 7000 < server["maintenance_seconds_left"] <= 7200
        return True
    assert result.returncode == 0 or "has no current copy without" in result.stderr, result
    cluster.wait_for_bypass(start_epoch, f"a bypass explains {result}")
    cluster.run("server", "maintenance", NODE, "--end")
    return False


@pytest.mark.parametrize("copy_count", [2, 3])
def test_maintenance_postpones_remirroring(new_cluster: LocalCluster, copy_count: int) -> None:
    cluster = new_cluster
    with VerifiedLoad([create_cluster(cluster, copy_count, "--expulsion-timeout", "2s")]) as load:
        load.wait_for_progress()
        assert any(try_start_maintenance(cluster) for _ in range(MAX_BYPASS_COUNT))
        if copy_count == 2:
            command = "server maintenance storage-1 --duration 2h"
            assert get_error_code(cluster, command) == "failed_precondition"
        cluster.stop_node(NODE)
        time.sleep(4)
        load.wait_for_progress()
        assert f"{NODE} is in maintenance" in cluster.run("status")
        assert {device["state"] for device in list_devices(cluster).values()} == {"down"}
        cluster.run("server", "maintenance", NODE, "--end")
        wait_until(lambda: get_server(cluster)["state"] == "expelled", "the server is expelled")
        cluster.manage("start-node", NODE)
        wait_for_no_problems(cluster)
