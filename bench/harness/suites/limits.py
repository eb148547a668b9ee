"""The software's own limits: CPU when idle and lightly loaded, and throughput from memory."""

import argparse
import time
from pathlib import Path

from harness import systems
from harness.fio import run_fio
from harness.options import run_cluster
from harness.suites.common import Results, measure_load

_MEMORY_DIRECTORY = Path("/dev/shm")
_IOPS_PER_SERVER = 2500


def measure_light_load(options: argparse.Namespace) -> Results:
    """Two servers with 12 devices each, so that almost no write shares a batch."""
    with run_cluster(options, "--servers=2", "--devices=12", "--device-size=128M") as cluster:
        figures = measure_load(cluster, options.seconds, "--gateway=gateway-0 --working-set=16M "
                                                         f"--rate={2 * _IOPS_PER_SERVER}")
        yield "2,500 IOPS per server", {
            "core_percent": figures["storage_cpu"] * _IOPS_PER_SERVER / 1e4,
            "p50_us": figures["p50_us"], "p99_us": figures["p99_us"]}
        for index in range(8):
            cluster.create_attached_disk(f"idle-{index}", "200G")
        time.sleep(1)
        roles = ("storage", "gateway", "metadata")
        idle_seconds = 2 * options.seconds
        start_cpu_seconds = [cluster.get_cpu_seconds(role) for role in roles]
        time.sleep(idle_seconds)
        yield "idle, core percent", {
            role: 100 * (cluster.get_cpu_seconds(role) - start) / idle_seconds
            / len(cluster.list_nodes(role)) for role, start in zip(roles, start_cpu_seconds)}


def measure_ceiling(options: argparse.Namespace) -> Results:
    """Devices in memory, and the client library instead of NBD. Both servers get every write."""
    for thread_count in (1, 2, 4, 8):
        with run_cluster(options, "--servers=2", f"--devices={thread_count}", "--device-size=256M",
                         f"--threads={thread_count}", directory=_MEMORY_DIRECTORY) as cluster:
            loads = {f"2 servers x {thread_count} threads":
                     f"--disks={2 * thread_count} --threads={min(2 * thread_count, 12)}"}
            if thread_count == 2:
                loads["one disk"] = "--disks=1"
            for name, arguments in loads.items():
                figures = measure_load(cluster, options.seconds,
                                       f"{arguments} --depth=512 --working-set=32M")
                yield f"in memory, {name}", {
                    "iops": figures["iops"], "iops_per_storage_core": 1e6 / figures["storage_cpu"],
                    "storage_percent":
                        figures["iops"] * figures["storage_cpu"] / 1e4 / (2 * thread_count),
                    **{key: figures[key] for key in ("generator_cpu", "generator_percent")}}


def measure_one_disk(options: argparse.Namespace) -> Results:
    """One disk through NBD, on devices in memory."""
    with run_cluster(options, "--servers=2", "--devices=4", "--device-size=256M", "--threads=4",
                     directory=_MEMORY_DIRECTORY) as cluster:
        disks = systems.create_petal_system(cluster, 1, 128).disks
        run_fio(disks, ["--rw=write", "--bs=1M"])
        figures = {}
        for direction in ("write", "read"):
            result = run_fio(disks, [f"--rw={direction}", "--bs=1M", "--iodepth=8"],
                             options.seconds)
            figures[f"{direction}_mib_s"] = result.get_mib_per_second(direction)
        mix = ["--rw=randrw", "--rwmixread=60", "--bs=4k", "--iodepth=64"]
        figures["iops_of_4_connections"] = run_fio(4 * disks, mix, options.seconds).get_iops()
        yield "in memory, one disk through NBD", figures
