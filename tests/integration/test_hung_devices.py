"""A device that hangs in the kernel, or cannot be opened, does not keep the others down."""

import contextlib
import fcntl
import os
import signal

import pytest

from local_cluster import is_process_running, run_checked, run_process, wait_until
from nbd_io import has_pattern, write_pattern


def create_cluster(cluster, device_count):
    """Two servers that give a device 2.5 s to open."""
    cluster.create("--devices", device_count, "--device-size", "64M", server_count=2)
    cluster.config_path.write_text(cluster.config_path.read_text() + 'device_timeout = "500ms"\n')
    cluster.stop_node("storage-0")
    return [cluster.directory / f"storage-0/data/device-{index}" for index in range(device_count)]


def wait_until_only_first_device_is_up(cluster):
    def list_up_devices():
        return [device["label"] for server in cluster.run_json("server", "list")
                for device in server["devices"]
                if server["name"] == "storage-0" and device["state"] == "up"]
    wait_until(lambda: list_up_devices() == ["data/device-0"], "only device-0 is up")


@pytest.fixture
def mount_point(tmp_path):
    """A file system of its own, which a test may freeze."""
    image, directory = tmp_path / "file-system", tmp_path / "mount"
    directory.mkdir()
    run_checked("mkfs.ext4", "-q", image, "128M")
    result = run_process("mount", "-o", "loop", image, directory)
    if result.returncode != 0:
        pytest.skip(f"cannot mount a loop device: {result.stderr}")
    yield directory
    run_checked("umount", "--lazy", directory)
    image.unlink()


@contextlib.contextmanager
def freeze_file_system(directory):
    assert os.path.ismount(directory)
    run_checked("fsfreeze", "--freeze", directory)
    try:
        yield
    finally:
        run_checked("fsfreeze", "--unfreeze", directory)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
def test_server_restarts_while_its_old_process_waits_for_a_device(mount_point, new_cluster,
                                                                  signal_number):
    device = create_cluster(new_cluster, device_count=2)[1]
    run_checked("mv", device, mount_point)
    device.symlink_to(mount_point / device.name)
    new_cluster.manage("up")
    uri = new_cluster.create_attached_disk("disk", "64M")
    old_pid = new_cluster.get_pid("storage-0")
    with freeze_file_system(mount_point):
        write_pattern(uri, seed=1)
        if signal_number == signal.SIGKILL:
            wait_until(lambda: run_process("pgrep", "--parent", old_pid).stdout,
                       "the server starts its descriptor closer")
        new_cluster.kill_nodes("storage-0", signal_number=signal_number)
        new_cluster.manage("start-node", "storage-0")
        wait_until_only_first_device_is_up(new_cluster)
        # The old process still has a write in flight, so it must keep that device's lock.
        new_cluster.wait_for_log("storage-0", "resource busy")
        write_pattern(uri, seed=2)
    wait_until(lambda: not is_process_running(old_pid), "the old process exits")
    new_cluster.manage("start-node", "storage-0")
    new_cluster.wait_until_healthy()
    new_cluster.stop_node("storage-1")
    assert has_pattern(uri, seed=2)


def test_server_starts_without_a_busy_and_an_empty_device(new_cluster):
    devices = create_cluster(new_cluster, device_count=3)
    os.truncate(devices[2], 0)
    with open(devices[1]) as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        new_cluster.manage("start-node", "storage-0")
    wait_until_only_first_device_is_up(new_cluster)
    log = new_cluster.read_log("storage-0")
    assert "resource busy" in log and "its size is 0" in log and "--erase-data" not in log
