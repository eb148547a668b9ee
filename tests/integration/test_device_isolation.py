"""A device's fault harms only that device, and only while it lasts."""

import os
import random
import shutil
import subprocess
import time

import pytest

from local_cluster import MIB, run_checked, run_process, wait_until
from nbd_io import (BLOCK_SIZE, STRIPE_SIZE, connect_nbd, has_pattern, send_read, send_write,
                    write_pattern)
from test_hung_devices import create_cluster, freeze_file_system, wait_until_only_first_device_is_up
from test_hung_devices import mount_point  # noqa: F401


@pytest.mark.parametrize("size", [64 * MIB - BLOCK_SIZE, MIB])
def test_server_starts_without_a_shrunken_device(new_cluster, size):
    device = create_cluster(new_cluster, device_count=2)[1]
    os.truncate(device, size)
    content = device.read_bytes()
    new_cluster.manage("start-node", "storage-0")
    wait_until_only_first_device_is_up(new_cluster)
    new_cluster.wait_for_log("storage-0", f"the device has {size} bytes")
    is_unchanged = device.read_bytes() == content
    assert is_unchanged


def test_devices_return_when_their_file_system_has_space(mount_point, new_cluster):  # noqa: F811
    new_cluster.create("--device-size", "64M", server_count=2)
    for node in new_cluster.list_nodes("storage"):
        new_cluster.stop_node(node)
        device = new_cluster.directory / node / "data/device-0"
        run_checked("mv", device, mount_point / node)
        device.symlink_to(mount_point / node)
    new_cluster.manage("up")
    uri = new_cluster.create_attached_disk("disk", "64M")
    write_pattern(uri, seed=1, length=MIB)

    filler = mount_point / "filler"
    run_checked("fallocate", "--length", shutil.disk_usage(mount_point).free, filler)
    # More than the blocks that ext4 reserves or has preallocated.
    data = os.urandom(32 * MIB)
    with connect_nbd(uri) as handle:
        write = send_write(handle, MIB, data)

        def send_and_check_logs():
            assert not write.wait_for_reply(timeout_seconds=0.2)
            return any("No space left" in new_cluster.read_log(node)
                       for node in new_cluster.list_nodes("storage"))
        wait_until(send_and_check_logs, "a server reports the full file system")
        filler.unlink()
        assert write.wait_for_reply()
        assert handle.pread(len(data), MIB) == data
    assert has_pattern(uri, seed=1, length=MIB)
    new_cluster.wait_until_healthy()


def test_kill_right_after_a_hang_unlocks_the_other_device(mount_point, new_cluster):  # noqa: F811
    healthy_device, device = create_cluster(new_cluster, device_count=2)
    run_checked("mv", device, mount_point)
    device.symlink_to(mount_point / device.name)
    new_cluster.manage("up")
    uri = new_cluster.create_attached_disk("disk", "64M")
    write_pattern(uri, seed=1)
    with connect_nbd(uri) as handle:
        with freeze_file_system(mount_point):
            write = send_write(handle, 0, os.urandom(8 * MIB))
            is_complete = write.wait_for_reply(timeout_seconds=0.3)
            new_cluster.kill_nodes("storage-0")
            wait_until(lambda: run_process("flock", "-n", healthy_device, "true").returncode == 0,
                       "the healthy device is unlocked")
        assert is_complete or write.wait_for_reply()


@pytest.fixture
def attach_loop_device():
    """A function that returns a new loop device for a file."""
    loop_devices = []

    def attach(path):
        loop_devices.append(run_checked("losetup", "--find", "--show", path).strip())
        return loop_devices[-1]
    yield attach
    for loop_device in loop_devices:
        run_checked("losetup", "--detach", loop_device)


def test_reads_on_a_hung_device_block_no_other(mount_point, attach_loop_device,  # noqa: F811
                                               new_cluster):
    new_cluster.create("--devices", 2, "--device-size", "64M", server_count=2)
    new_cluster.stop_node("storage-0")
    device = new_cluster.directory / "storage-0/data/device-1"
    run_checked("mv", device, mount_point)
    device.symlink_to(attach_loop_device(mount_point / device.name))
    new_cluster.manage("up")
    block = os.urandom(BLOCK_SIZE)
    with connect_nbd(new_cluster.create_attached_disk("disk", "32M")) as handle:
        # After writes in random order, each block of a long read is a request to a device.
        offsets = random.Random(1).sample(range(0, 16 * MIB, BLOCK_SIZE), 16 * MIB // BLOCK_SIZE)
        for index in range(0, len(offsets), 128):
            writes = [send_write(handle, offset, block) for offset in offsets[index:index + 128]]
            assert all(write.wait_for_reply() for write in writes)
        new_cluster.wait_until_healthy()
        segments = new_cluster.run_json("disk", "show", "disk")["segments"]
        healthy_index = next(
            segment["index"] for segment in segments for replica in segment["replicas"]
            if (replica["server"], replica["device"]) == ("storage-0", "data/device-0"))

        with freeze_file_system(mount_point):
            # The loop device hangs from its first write on.
            requests = [send_write(handle, 16 * MIB + index * STRIPE_SIZE, block)
                        for index in range(len(segments))]
            time.sleep(0.01)
            requests.append(send_read(handle, 0, 16 * MIB))
            assert all(request.wait_for_reply() for request in requests)
            wait_until(lambda: "data/device-1 is offline" in new_cluster.read_log("storage-0"),
                       "device-1 is offline")
            assert send_write(handle, healthy_index * STRIPE_SIZE, block).wait_for_reply()

            def list_states():
                segment = new_cluster.run_json("disk", "show", "disk")["segments"][healthy_index]
                return [replica["state"] for replica in segment["replicas"]]
            wait_until(lambda: list_states() == ["current", "current"], "device-0 has the write")


@pytest.mark.parametrize("thread_count", [1, 2])
def test_slow_device_delays_no_other_thread_for_long(new_cluster, thread_count):
    new_cluster.create("--devices", 2, "--threads", thread_count, "--device-iops", 100,
                       server_count=2)
    new_cluster.stop_node("storage-0")
    # Each of the over ten operations of a recovery takes 8 s, which is below the timeout.
    (new_cluster.directory / "storage-0/data/device-1.slowdown").write_text("800")
    command = ["timeout", "80", *new_cluster.get_daemon_command("storage-0")]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as server:
        has_registered = any("connected to the leader at" in line for line in server.stderr)
        server.terminate()
    assert has_registered
