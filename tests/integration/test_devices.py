"""How a storage server treats its devices."""

import os
import random
import re
import shutil
import signal
import tempfile

import pytest

from local_cluster import KIB, MIB, get_petal_error, run_checked, run_petal, run_process, wait_until
from nbd_io import has_pattern, write_pattern


def set_devices(cluster, node, paths):
    config = cluster.directory / node / "node.toml"
    devices = ", ".join(f'"{path}"' for path in paths)
    config.write_text(re.sub(r"(?m)^devices = .*", f"devices = [{devices}]", config.read_text()))


def get_start_error(cluster, node):
    return get_petal_error("cluster", "start-node", "--dir", cluster.directory, node)


def get_devices(cluster, node):
    servers = cluster.run_json("server", "list")
    return next(server["devices"] for server in servers if server["name"] == node)


def assert_node_holds_pattern(cluster, node, uri, seed):
    """In a cluster of two servers, reads the disk with only `node` running."""
    cluster.manage("up")
    cluster.stop_node("storage-1" if node == "storage-0" else "storage-0")
    assert has_pattern(uri, seed)


@pytest.fixture
def loop_device(tmp_path):
    if os.geteuid() != 0:
        pytest.skip("a loop device needs root")
    backing_file = tmp_path / "loop-device"
    run_checked("truncate", "--size", "256M", backing_file)
    result = run_process("losetup", "--find", "--show", backing_file)
    if result.returncode != 0:
        pytest.skip(f"no loop device is available: {result.stderr}")
    yield result.stdout.strip()
    run_checked("losetup", "--detach", result.stdout.strip())
    backing_file.unlink()


def test_twelve_devices_on_three_threads_all_store_data(new_cluster):
    new_cluster.create("--devices", 12, "--threads", 3, "--device-size", "1G")
    uris = [new_cluster.create_attached_disk(f"disk-{index}", "1G") for index in range(4)]
    for seed, uri in enumerate(uris):
        write_pattern(uri, seed)
    new_cluster.kill_nodes(*new_cluster.list_nodes())
    new_cluster.manage("up")

    assert all(has_pattern(uri, seed) for seed, uri in enumerate(uris))
    devices = get_devices(new_cluster, "storage-0")
    assert (len(devices), len({device["address"] for device in devices})) == (12, 3)
    assert [device["label"] for device in devices] == [f"data/device-{n}" for n in range(12)]
    wait_until(lambda: all(device["used_bytes"] > 0
                           for device in get_devices(new_cluster, "storage-0")),
               "every device reports data")


def test_raw_device_needs_an_explicit_format(loop_device, new_cluster):
    new_cluster.create(server_count=2)
    set_devices(new_cluster, "storage-0", ["data/device-0", loop_device])
    assert f"petal storage format {loop_device}" in get_start_error(new_cluster, "storage-0")

    run_checked("mkfs.ext4", "-q", loop_device)
    assert "--erase-data" in get_petal_error("storage", "format", loop_device)
    run_checked("e2fsck", "-fn", loop_device)
    run_petal("storage", "format", "--erase-data", loop_device)
    new_cluster.manage("up")
    assert loop_device in get_petal_error("storage", "format", "--erase-data", loop_device)

    uri = new_cluster.create_attached_disk("disk", "64M")
    write_pattern(uri, seed=1)
    wait_until(lambda: any(device["label"] == loop_device and device["used_bytes"] > 0
                           for device in get_devices(new_cluster, "storage-0")),
               "the raw device reports data")
    new_cluster.kill_nodes("storage-0")
    assert_node_holds_pattern(new_cluster, "storage-0", uri, seed=1)


def test_format_refuses_a_block_store(tmp_path):
    device = tmp_path / "device"
    run_checked("truncate", "--size", "256M", device)
    run_petal("storage", "format", device)
    assert "holds a petal block store" in get_petal_error("storage", "format", device)


def test_file_with_other_data_is_refused_and_unchanged(cluster, tmp_path):
    device = tmp_path / "foreign"
    content = random.Random(1).randbytes(MIB) + bytes(127 * MIB)
    device.write_bytes(content)
    set_devices(cluster, "storage-0", ["data/device-0", device])
    error = get_start_error(cluster, "storage-0")
    assert str(device) in error and "not a block store" in error
    assert "--erase-data" in get_petal_error("storage", "format", device)
    is_unchanged = device.read_bytes() == content
    assert is_unchanged
    device.unlink()


def test_server_runs_without_a_missing_device(new_cluster):
    new_cluster.create("--devices", 2)
    uri = new_cluster.create_attached_disk("disk", "64M")
    write_pattern(uri, seed=1)
    new_cluster.stop_node("storage-0", signal.SIGTERM)
    device = new_cluster.directory / "storage-0/data/device-1"
    device.unlink()
    device.symlink_to("unplugged")
    new_cluster.manage("start-node", "storage-0")

    new_cluster.wait_for_log("storage-0", "continuing without a device")
    wait_until(lambda: {device["label"]: device["state"]
                        for device in get_devices(new_cluster, "storage-0")}
               == {"data/device-0": "up", "data/device-1": "down"}, "only device-0 is up")
    assert has_pattern(uri, seed=1)


@pytest.mark.parametrize("damage", [random.Random(2).randbytes(8 * KIB), bytes(MIB)],
                         ids=["random-superblocks", "zeroed-header"])
def test_damaged_file_is_unchanged_until_an_operator_erases_it(new_cluster, damage):
    new_cluster.create("--devices", 2, "--device-size", "64M", server_count=2)
    uri = new_cluster.create_attached_disk("disk", "64M")
    write_pattern(uri, seed=1)
    new_cluster.stop_node("storage-0")
    device = new_cluster.directory / "storage-0/data/device-1"
    with open(device, "r+b") as file:
        file.write(damage)
    content = device.read_bytes()

    # Version 0.3.0 wrote this key into every local cluster.
    config = new_cluster.directory / "storage-0/node.toml"
    config.write_text(config.read_text().replace("[device_files]",
                                                 "[device_files]\nreformat_if_damaged = true"))
    new_cluster.manage("start-node", "storage-0")
    new_cluster.wait_for_log("storage-0", f"petal storage format --erase-data {device}")
    assert has_pattern(uri, seed=1)
    assert "--erase-data" in get_petal_error("storage", "format", device)
    is_unchanged = device.read_bytes() == content
    assert is_unchanged

    run_petal("storage", "format", "--erase-data", device)
    new_cluster.manage("start-node", "storage-0")
    assert_node_holds_pattern(new_cluster, "storage-0", uri, seed=1)


def test_io_error_at_startup_erases_nothing(new_cluster):
    new_cluster.create("--device-size", "64M", server_count=2)
    uri = new_cluster.create_attached_disk("disk", "64M")
    new_cluster.stop_node("storage-1")
    write_pattern(uri, seed=1)
    new_cluster.stop_node("storage-0")
    device = new_cluster.directory / "storage-0/data/device-0"
    # On tmpfs, device I/O uses system calls into which strace can inject errors.
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        device.symlink_to(shutil.move(device, directory))
        for injection, message in [("pwrite64:error=ENOSPC:when=1", "cannot write"),
                                   ("pread64:error=EIO:when=1..2", "cannot read"),
                                   ("pread64:error=EIO:when=1+", "cannot read")]:
            result = run_process(
                "strace", "-f", "-o", os.devnull, "-P", device.resolve(), f"--inject={injection}",
                "timeout", 60, *new_cluster.get_daemon_command("storage-0"),
                env=os.environ | {"LSAN_OPTIONS": "detect_leaks=0"})
            assert result.returncode == 1 and message in result.stderr, result.stderr
            assert "format" not in result.stderr
        new_cluster.manage("start-node", "storage-0")
        assert has_pattern(uri, seed=1)


@pytest.mark.parametrize("node", ["storage-0", "metadata-0"])
def test_node_with_an_empty_data_directory_rejoins(new_cluster, node):
    new_cluster.create(server_count=2)
    uri = new_cluster.create_attached_disk("disk", "64M")
    write_pattern(uri, seed=1)
    new_cluster.stop_node(node)
    wait_until(lambda: new_cluster.run_json("status")["problems"], "the status shows the failure")
    new_cluster.erase_data(node)
    new_cluster.manage("start-node", node)
    new_cluster.wait_until_healthy()

    # The failover to storage-0 needs the vote of metadata-0.
    new_cluster.stop_node("metadata-1")
    new_cluster.stop_node("storage-1")
    assert has_pattern(uri, seed=1)
    write_pattern(uri, seed=2)
    assert has_pattern(uri, seed=2)


def test_server_starts_without_a_device_that_hangs(new_cluster):
    new_cluster.create("--devices", 2, "--device-iops", 100, server_count=2)
    device = new_cluster.directory / "storage-0/data/device-1"
    new_cluster.stop_node("storage-0")
    device.with_suffix(".slowdown").write_text("10000")
    new_cluster.manage("start-node", "storage-0")
    new_cluster.wait_for_log("storage-0", f"device {device}: no response for 10s")
    wait_until(lambda: [device["label"] for device in get_devices(new_cluster, "storage-0")
                        if device["state"] == "up"] == ["data/device-0"], "only device-0 is up")
