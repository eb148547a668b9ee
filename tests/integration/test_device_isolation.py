"""A device's fault harms only that device, and only while it lasts."""

import os

import pytest

from local_cluster import MIB
from nbd_io import BLOCK_SIZE
from test_hung_devices import create_cluster, wait_until_only_first_device_is_up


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
