"""A device's fault harms only that device, and only while it lasts."""

import os

import pytest

from local_cluster import MIB, run_checked, run_process, wait_until
from nbd_io import BLOCK_SIZE, connect_nbd, has_pattern, send_write, write_pattern
from test_hung_devices import create_cluster, wait_until_only_first_device_is_up
from test_hung_devices import mount_point  # noqa: F401


@pytest.mark.parametrize("size", [64 * MIB - BLOCK_SIZE, MIB])
def test_server_starts_without_a_shrunken_device(new_cluster, size):
    device = create_cluster(new_cluster, device_count=2)[1]
    os.truncate(device, size)
    content = device.read_bytes()
    new_cluster.manage("start-node", "storage-0")
    wait_until_only_first_device_is_up(new_cluster)
    assert f"the device has {size} bytes" in new_cluster.read_log("storage-0")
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
    assert run_process("fallocate", "--length", "128M", filler).returncode != 0
    data = os.urandom(8 * MIB)
    with connect_nbd(uri) as handle:
        write = send_write(handle, MIB, data)
        wait_until(lambda: "No space left" in new_cluster.read_log("storage-0"),
                   "storage-0 reports the full file system")
        filler.unlink()
        assert write.wait_for_reply()
        assert handle.pread(len(data), MIB) == data
    assert has_pattern(uri, seed=1, length=MIB)
    new_cluster.wait_until_healthy()
