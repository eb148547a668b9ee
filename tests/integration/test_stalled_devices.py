"""A device that stalls blocks neither its server's event loop nor its own later use."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import MIB, run_checked, wait_until
from metrics import SAMPLE, scrape_node
from nbd_io import BLOCK_SIZE
from test_device_isolation import attach_loop_device  # noqa: F401
from test_hung_devices import freeze_file_system, wait_until_only_first_device_is_up
from test_hung_devices import mount_point  # noqa: F401
from test_program_interface import get_error_code

# A server asks for the size of each device this often.
SIZE_POLL_SECONDS = 5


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
    wait_until(add_device, "the device is added")


def test_hung_discard_stops_no_other_device(mount_point, attach_loop_device,  # noqa: F811
                                            new_cluster):
    """From Linux 6.15 on, a discard holds the inode lock of its block device."""
    def are_both_devices_up():
        # The response omits the metrics of a thread that does not answer.
        samples = SAMPLE.findall(scrape_node(cluster, "storage-0"))
        return [value for name, _, value in samples if name == "petal_device_up"] == ["1", "1"]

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
            time.sleep(2 * SIZE_POLL_SECONDS + 1)
            wait_until(are_both_devices_up, "the event loop of both devices answers")
        finally:
            stop_event.set()
    for request in requests:
        request.result()
