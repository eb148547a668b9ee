"""Idle devices undo the effects of overwrites and deletions."""

import random
import time

from local_cluster import MIB, LocalCluster, wait_until
from metrics import sum_metric
from nbd_io import BLOCK_SIZE, STRIPE_SIZE, connect_nbd, has_pattern

DISK_SIZE = 8 * MIB
STRIPE_COUNT = DISK_SIZE // STRIPE_SIZE


def test_scattered_data_is_defragmented_and_freed_space_is_discarded(
        new_cluster: LocalCluster) -> None:
    new_cluster.create("--device-size", "64M", server_count=2)
    uri = new_cluster.create_attached_disk("disk", DISK_SIZE)
    data = random.Random(1).randbytes(DISK_SIZE)
    offsets = list(range(0, DISK_SIZE, BLOCK_SIZE))
    random.Random(2).shuffle(offsets)
    with connect_nbd(uri) as handle:
        for offset in offsets:
            handle.pwrite(data[offset:offset + BLOCK_SIZE], offset)

    def get_metric(name: str, **labels: str) -> float:
        return sum_metric(new_cluster, "storage", f"petal_{name}", **labels)

    def count_device_reads() -> float:
        # The defragmenter needs 1 s without a request to run at full speed.
        time.sleep(2)
        read_count = get_metric("device_operations_total", operation="read")
        assert has_pattern(uri, seed=1, length=DISK_SIZE)
        return get_metric("device_operations_total", operation="read") - read_count

    # A stripe that moves just before its last five writes is not fragmented enough to move again.
    min_moved_bytes = DISK_SIZE - STRIPE_COUNT * 5 * BLOCK_SIZE
    wait_until(lambda: get_metric("storage_defragmented_bytes_total") >= 2 * min_moved_bytes,
               "both copies have moved")
    wait_until(lambda: count_device_reads() <= 3 * STRIPE_COUNT, "the stripes are contiguous")

    device_path = new_cluster.directory / "storage-0/data/device-0"
    assert device_path.stat().st_blocks * 512 > DISK_SIZE
    with connect_nbd(uri) as handle:
        handle.trim(DISK_SIZE - STRIPE_SIZE, STRIPE_SIZE)
    wait_until(lambda: device_path.stat().st_blocks * 512 < 2 * MIB, "the sparse file has shrunk")
    with connect_nbd(uri) as handle:
        assert handle.pread(STRIPE_SIZE, 0) == data[:STRIPE_SIZE]
