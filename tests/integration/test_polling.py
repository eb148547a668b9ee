"""Serial requests make threads poll, and the polling ends with the requests."""

import random
from pathlib import Path

import pytest

from local_cluster import MIB, wait_until
from nbd_io import BLOCK_SIZE, connect_nbd


def is_sleeping(pid):
    """A thread that polls is runnable, also while it waits for a CPU."""
    return all(path.read_text().rpartition(")")[2].split()[0] != "R"
               for path in Path(f"/proc/{pid}/task").glob("*/stat"))


@pytest.mark.parametrize("polling", ["true", "false"])
def test_serial_requests_are_answered_and_threads_sleep_afterwards(cluster, polling):
    with open(cluster.directory / "gateway-0/node.toml", "a") as config:
        config.write(f"polling = {polling}\n")
    cluster.stop_node("gateway-0")
    cluster.manage("start-node", "gateway-0")
    generator = random.Random(1)
    with connect_nbd(cluster.create_attached_disk("disk", 16 * MIB)) as handle:
        for _ in range(100):
            offset = generator.randrange(0, 16 * MIB, BLOCK_SIZE)
            data = generator.randbytes(BLOCK_SIZE)
            handle.pwrite(data, offset)
            for _ in range(20):
                assert bytes(handle.pread(BLOCK_SIZE, offset)) == data
        for node in ["gateway-0", *cluster.list_nodes("storage")]:
            pid = cluster.get_pid(node)
            wait_until(lambda: is_sleeping(pid), f"all threads of {node} sleep")
