"""`snapshot create` for several disks, and the columns of `snapshot list`."""

import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from disk_content import get_json_error, list_snapshots, open_disk
from local_cluster import MIB
from nbd_io import BLOCK_SIZE, open_nbd


def attach_two_disks(cluster):
    """Returns handles of the disks "log" and "data", which are on different gateways."""
    cluster.create("--gateways", 2)
    cluster.run("disk", "create", "data", "--size", "16M", "--copies", 3)
    return [open_nbd(cluster.create_attached_disk("log", "16M")),
            open_nbd(cluster.attach_disk("data", gateway="gateway-1"))]


def read_counter(cluster, name):
    with open_disk(cluster, name) as handle:
        return int.from_bytes(handle.pread(BLOCK_SIZE, 0), "little")


def test_group_is_one_instant_across_gateways(new_cluster):
    cluster = new_cluster
    handles = attach_two_disks(cluster)
    cluster.run("disk", "create", "detached", "--size", "16M")
    is_finished = threading.Event()

    def write_counters():
        counter = 0
        while not is_finished.is_set():
            counter += 1
            for handle in handles:
                handle.pwrite(counter.to_bytes(BLOCK_SIZE, "little"), 0)

    names = [str(index) for index in range(30)]
    with ThreadPoolExecutor() as executor:
        writer = executor.submit(write_counters)
        try:
            for name in names:
                cluster.run("snapshot", "create", f"log@{name}", f"detached@{name}", f"data@{name}")
        finally:
            is_finished.set()
        writer.result()
    for name in names:
        log_counter = read_counter(cluster, f"log@{name}")
        assert log_counter - read_counter(cluster, f"data@{name}") in (0, 1)
    assert log_counter > read_counter(cluster, "log@0")
    assert list_snapshots(cluster, "detached") == names


def test_group_is_created_whole_or_not_at_all(new_cluster):
    cluster = new_cluster
    log, _ = attach_two_disks(cluster)
    cluster.run("snapshot", "create", "data@taken")
    for other, code in [("data@taken", "already_exists"), ("missing@s", "not_found"),
                        ("log@t", "invalid_argument"), ("data", "invalid_argument")]:
        assert get_json_error(cluster, "snapshot", "create", "log@s", other)["code"] == code
    cluster.kill_nodes("gateway-1", signal_number=signal.SIGSTOP)
    with ThreadPoolExecutor() as executor:
        creation = executor.submit(cluster.get_error, "--timeout", 2, "snapshot", "create", "log@s",
                                   "data@s")
        while not creation.done():
            log.pwrite(b"x" * BLOCK_SIZE, 0)
        creation.result()
    cluster.kill_nodes("gateway-1", signal_number=signal.SIGCONT)
    assert [list_snapshots(cluster, disk) for disk in ["log", "data"]] == [[], ["taken"]]
    assert cluster.run_json("snapshot", "create", "log@s", "data@t") == {
        "members": [{"disk": "log", "snapshot": "s"}, {"disk": "data", "snapshot": "t"}]}


def test_list_shows_time_and_space(cluster):
    def list_usage():
        return [(entry["used_bytes"], entry["written_bytes"])
                for entry in cluster.run_json("snapshot", "list", "vm")]

    cluster.run("disk", "create", "vm", "--size", "1G")
    start_time = time.time()
    with open_disk(cluster, "vm") as handle:
        handle.pwrite(b"a" * 8 * MIB, 0)
        cluster.run("snapshot", "create", "vm@a")
        handle.pwrite(b"b" * 3 * MIB, 0)
        cluster.run("snapshot", "create", "vm@b")
        handle.trim(2 * MIB, 2 * MIB)
    for entry in cluster.run_json("snapshot", "list", "vm"):
        assert start_time - 1 <= entry["unix_time_ms"] / 1000 <= time.time() + 1
    assert "CREATED" in cluster.run("snapshot", "list", "vm")
    assert list_usage() == [(3 * MIB, 8 * MIB), (MIB, 3 * MIB)]
    cluster.run("snapshot", "delete", "vm@a")
    cluster.stop_node("storage-0")
    assert list_usage() == [(2 * MIB, 8 * MIB)]
    for node in ["storage-1", "storage-2"]:
        cluster.stop_node(node)
    assert list_usage() == [(None, None)]
