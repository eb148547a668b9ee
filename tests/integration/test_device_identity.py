"""A server writes to a device only if it is its own, and is listed once."""

import os
import re
import shutil
import subprocess

import pytest

from local_cluster import get_petal_error, wait_until
from nbd_io import has_pattern, write_pattern
from test_devices import get_start_error, set_devices


@pytest.mark.parametrize("thread_count", [1, 2])
def test_store_that_is_listed_twice_is_refused_and_unchanged(new_cluster, thread_count):
    new_cluster.create("--devices", 2, "--threads", thread_count, "--device-size", "64M",
                       server_count=2)
    uri = new_cluster.create_attached_disk("disk", "64M")
    new_cluster.stop_node("storage-1")
    write_pattern(uri, seed=1)
    for node in ("storage-0", "gateway-0"):
        new_cluster.stop_node(node)
    directory = new_cluster.directory / "storage-0/data"
    paths = [directory / "device-0", directory / "device-copy"]
    shutil.copy(*paths)
    content = paths[0].read_bytes()

    set_devices(new_cluster, "storage-0", ["data/device-0", "data/device-copy", "data/device-1"])
    assert "hold the same block store" in get_start_error(new_cluster, "storage-0")
    assert all(path.read_bytes() == content for path in paths)

    set_devices(new_cluster, "storage-0", ["data/device-0", "data/device-1"])
    for node in ("storage-0", "gateway-0"):
        new_cluster.manage("start-node", node)
    assert has_pattern(uri, seed=1)


@pytest.mark.parametrize("command", ["start", "format"])
def test_refused_store_is_unchanged(new_cluster, command):
    new_cluster.create("--device-size", "64M", server_count=2)
    new_cluster.stop_node("storage-1")
    device = new_cluster.directory / "storage-1/data/device-0"
    content = device.read_bytes()
    if command == "start":
        set_devices(new_cluster, "storage-0", ["data/device-0", device])
        assert 'belongs to server "storage-1"' in get_start_error(new_cluster, "storage-0")
    else:
        assert "holds a petal block store" in get_petal_error("storage", "format", device)
    is_unchanged = device.read_bytes() == content
    assert is_unchanged


def test_devices_that_swap_their_paths_replace_nothing(new_cluster):
    new_cluster.create("--devices", 3, "--threads", 2, "--device-size", "64M", server_count=2)
    uri = new_cluster.create_attached_disk("disk", "64M")
    write_pattern(uri, seed=1)
    directory = new_cluster.directory / "storage-0/data"
    new_cluster.stop_node("storage-0")
    for source, target in (("0", "moved"), ("1", "0"), ("moved", "1")):
        (directory / f"device-{source}").rename(directory / f"device-{target}")
    new_cluster.manage("start-node", "storage-0")
    new_cluster.wait_until_healthy()
    assert "replaced" not in new_cluster.run("events")

    # A device that takes the path of a lost one replaces it.
    new_cluster.stop_node("storage-0")
    (directory / "device-1").rename(directory / "device-0")
    set_devices(new_cluster, "storage-0", ["data/device-0", "data/device-2"])
    new_cluster.manage("start-node", "storage-0")
    new_cluster.run("status", "--wait")
    assert new_cluster.run_json("status")["device_count"] == 5
    new_cluster.wait_until_healthy()
    assert has_pattern(uri, seed=1)


def test_blank_device_at_the_path_of_a_moved_one_replaces_nothing(new_cluster):
    new_cluster.create("--devices", 2, "--threads", 2, "--device-iops", 1000,
                       "--device-size", "64M", server_count=2)
    new_cluster.stop_node("storage-0")
    device = new_cluster.directory / "storage-0/data/device-0"
    size = device.rename(device.with_name("device-1")).stat().st_size
    with device.open("wb") as blank:
        blank.truncate(size)
    set_devices(new_cluster, "storage-0", ["data/device-0", "data/device-1"])
    # The blank device must open first.
    slowdown_path = device.with_name("device-1.slowdown")
    slowdown_path.write_text("1500")
    command = ["timeout", "240", *new_cluster.get_daemon_command("storage-0")]
    with subprocess.Popen(command) as server:
        for count in (3, 4):
            wait_until(lambda: new_cluster.run_json("status")["up_device_count"] >= count,
                       f"{count} devices are up")
            slowdown_path.write_text("1")
        server.terminate()
    # The rename has destroyed the store that was on device-1.
    assert re.findall(r"(\S+) of storage-0 was replaced", new_cluster.run("events")) == [
        "data/device-1"]


def test_server_starts_without_a_device_that_it_can_only_read(new_cluster):
    new_cluster.create("--devices", 2, "--device-size", "64M", server_count=2)
    new_cluster.stop_node("storage-0")
    (new_cluster.directory / "storage-0/data/device-0").chmod(0o400)
    command = ["timeout", "240", *new_cluster.get_daemon_command("storage-0")]
    if os.geteuid() == 0:
        command = ["setpriv", "--bounding-set=-dac_override", "--inh-caps=-all", *command]
    with subprocess.Popen(command) as server:
        wait_until(lambda: server.poll() is not None
                   or "device_unusable" in new_cluster.run("status", "--json"),
                   "the server reports the device")
        assert server.poll() is None
        server.terminate()
