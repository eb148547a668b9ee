"""Expected failures of a handover and of hung devices. Each test fails once its bug is fixed."""

import os
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from expected_failure import check_promise, mark_known_bug
from handover_proxy import start_handover
from local_cluster import MIB, run_checked
from nbd_io import BLOCK_SIZE
from raw_nbd import WRITE, connect_raw, encode_request
from test_device_isolation import attach_loop_device  # noqa: F401
from test_devices import get_devices
from test_gateway_handover import runtime_directory  # noqa: F401
from test_hung_devices import freeze_file_system, wait_until_only_first_device_is_up
from test_hung_devices import mount_point  # noqa: F401
from test_program_interface import get_error_code

KERNEL_VERSION = tuple(map(int, re.findall(r"\d+", os.uname().release)[:2]))


def poll_condition(condition, timeout_seconds):
    """Returns whether `condition` became true within `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while not (is_true := condition()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return is_true


@mark_known_bug("the buffers of a thread are copied into one protobuf message")
def test_handover_message_excludes_the_payload_of_waiting_writes(cluster,
                                                                 runtime_directory):  # noqa: F811
    """The stall grows with the size of that message, and protobuf limits it to 2 GiB."""
    write_length = 8 * MIB
    with (connect_raw(cluster.create_attached_disk("a", write_length)) as client,
          start_handover(cluster, runtime_directory) as proxy):
        proxy.forward_until("prepared")
        for node in cluster.list_nodes("storage"):
            cluster.stop_node(node)
        # It returns once the gateway has read all but the content of the socket's buffer.
        client.sendall(encode_request(WRITE, 0, b"x" * write_length))
        proxy.deliver_message()
        assert proxy.receive_message() == "state"
        message_size = max(os.fstat(file).st_size for _, files in proxy.batches for file in files
                           if "memfd:petal-handover" in os.readlink(f"/proc/self/fd/{file}"))
        proxy.successor.kill()
    proxy.successor.wait()
    check_promise(message_size < write_length // 2, f"a message has {message_size} bytes")


@mark_known_bug("an abandoned open keeps the device and its lock")
def test_add_device_reopens_a_device_that_stalled_during_the_start(new_cluster):
    cluster = new_cluster
    cluster.create("--devices", 2, "--device-iops", 100, "--device-size", "64M", server_count=2)
    cluster.stop_node("storage-0")
    # Each operation takes 11 s, which exceeds the timeout of 10 s.
    slowdown_path = cluster.directory / "storage-0/data/device-1.slowdown"
    slowdown_path.write_text("1100")
    cluster.manage("start-node", "storage-0")
    cluster.wait_for_log("storage-0", "data/device-1: no response for")
    slowdown_path.write_text("1")
    wait_until_only_first_device_is_up(cluster)

    def add_device():
        code = get_error_code(cluster, "server add-device storage-0 data/device-1")
        assert code in (None, "in_use")
        return code is None
    check_promise(poll_condition(add_device, timeout_seconds=8), "the device stays locked")


@pytest.mark.skipif(KERNEL_VERSION < (6, 15), reason="BLKDISCARD does not take the inode lock")
@mark_known_bug("the event loop calls lseek, which waits for the inode lock of a discard")
def test_hung_discard_stops_no_other_device(mount_point, attach_loop_device,  # noqa: F811
                                            new_cluster):
    def is_first_device_down():
        return any(device["label"] == "data/device-0" and device["state"] != "up"
                   for device in get_devices(cluster, "storage-0"))

    def repeat_discard():
        while not stop_event.is_set():
            run_checked("blkdiscard", "--force", "-o", free_offset, "-l", BLOCK_SIZE, path)

    cluster = new_cluster
    cluster.create("--devices", 2, "--device-size", "64M", server_count=2)
    # The result must not depend on whether the device goes offline before the discard starts.
    cluster.config_path.write_text(cluster.config_path.read_text() + 'device_timeout = "1h"\n')
    cluster.stop_node("storage-0")
    path = cluster.directory / "storage-0/data/device-1"
    run_checked("mv", path, mount_point)
    path.symlink_to(attach_loop_device(mount_point / path.name))
    cluster.manage("up")
    cluster.wait_until_healthy()
    free_offset, stop_event = 48 * MIB, threading.Event()
    # The loop device hangs from its first write on. The time of the server's own discards is
    # unknown, so the test sends both requests, for a free block.
    with ThreadPoolExecutor() as executor, freeze_file_system(mount_point):
        requests = [executor.submit(run_checked, "dd", "if=/dev/zero", f"of={path}", "count=1",
                                    f"bs={BLOCK_SIZE}", f"seek={free_offset // BLOCK_SIZE}",
                                    "oflag=direct", "conv=notrunc"),
                    executor.submit(repeat_discard)]
        try:
            is_down = poll_condition(is_first_device_down, timeout_seconds=90)
        finally:
            stop_event.set()
    for request in requests:
        request.result()
    check_promise(not is_down, "data/device-0 is down")
