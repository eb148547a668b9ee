"""Serial requests and bulk transfers make threads poll, and the polling ends with them."""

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


@pytest.mark.parametrize("socket_workers", ["true", "false"])
def test_bulk_transfers_are_verified_and_threads_sleep_afterwards(cluster, socket_workers):
    with open(cluster.directory / "gateway-0/node.toml", "a") as config:
        config.write(f"socket_workers = {socket_workers}\n")
    cluster.stop_node("gateway-0")
    cluster.manage("start-node", "gateway-0")
    cluster.run("bench", "--gateway=gateway-0", "--disks=1", "--size=4K,64K,1M", "--depth=32",
                "--working-set=8M", "--warmup=0", "--duration=0.5")
    pid = cluster.get_pid("gateway-0")
    wait_until(lambda: is_sleeping(pid), "all threads of the gateway sleep")
    if socket_workers == "false":
        for path in Path(f"/proc/{pid}/task").glob("*/comm"):
            assert path.read_text() != "socket-worker\n"
