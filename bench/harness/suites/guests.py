"""The request patterns of guests, through NBD, on 6 storage servers."""

import argparse
import time

import nbd

from harness import host, metrics, systems
from harness.cluster import LocalCluster
from harness.fio import run_fio
from harness.options import run_cluster
from harness.suites.common import Figures, Results, measure_load, time_call_ms

_UP_ARGUMENTS = ("--servers=6", "--device-size=1G")
_MANY_DISKS = "--disks=8 --threads=4 --working-set=32M"
_BOOT = "--threads=4 --working-set=4M --depth=4 --read-fraction=0.9 --size=4K:50,32K:30,128K:20"
_PATTERNS = {
    "4K 60/40": _MANY_DISKS,
    "4K 25/75": f"{_MANY_DISKS} --read-fraction=0.25",
    "4K writes": f"{_MANY_DISKS} --read-fraction=0",
    "first writes": "--disks=8 --threads=4 --working-set=128M --read-fraction=0 --no-prewrite",
    "512 B writes": f"{_MANY_DISKS} --read-fraction=0 --size=512",
    "misaligned writes": f"{_MANY_DISKS} --read-fraction=0 --misaligned=1",
    "16K 60/40": f"{_MANY_DISKS} --size=16K",
    "64K 60/40": f"{_MANY_DISKS} --size=64K --depth=8",
    "log, 4K": "--disks=1 --working-set=256K --sequential --read-fraction=0 --depth=8",
    "log, 512 B": "--disks=1 --working-set=256K --sequential --read-fraction=0 --depth=8 "
                  "--size=512",
    "QEMU depth 16": "--disks=1 --depth=16",
    "boot, 20 disks": f"--disks=20 {_BOOT}",
    "boot, 200 disks": f"--disks=200 {_BOOT}",
}
_AGING_TRAFFIC = {
    "4K": "--bs=4k",
    "skewed 4K": "--bs=4k --random_distribution=zoned:80/20:20/80",
    "4K-64K": "--bssplit=4k/60:16k/25:64k/15",
}
# More than two servers keep space free for the loss of one, and would not reach 86%.
_AGING_SERVERS = ("--servers=2", "--devices=3", "--threads=3")
_DISK_BYTES = 200 << 30
_TRIM_BYTES = 2 << 30


def measure_patterns(options: argparse.Namespace) -> Results:
    with run_cluster(options, *_UP_ARGUMENTS) as cluster:
        for name, arguments in _PATTERNS.items():
            yield name, measure_load(cluster, options.seconds, f"--gateway=gateway-0 {arguments}")


def _trim_whole_disk(uri: str) -> None:
    handle = nbd.NBD()
    handle.connect_uri(uri)
    for offset in range(0, _DISK_BYTES, _TRIM_BYTES):
        handle.trim(_TRIM_BYTES, offset)
    handle.shutdown()


def _measure_lifecycle(cluster: LocalCluster, seconds: float, written_mib: int) -> Results:
    name = f"disk-{written_mib}"
    uri = cluster.create_attached_disk(name, str(_DISK_BYTES))
    disks = [[*systems.get_nbd_options(uri), f"--size={written_mib}M"]]
    sequential_read = ["--rw=read", "--bs=1M", "--iodepth=8"]
    random_write = ["--rw=randwrite", "--bs=4k", "--iodepth=64"]
    run_fio(disks, ["--rw=write", "--bs=1M", "--iodepth=8"])
    fresh_rate = run_fio(disks, sequential_read, seconds).get_mib_per_second("read")
    iops = run_fio(disks, [*random_write, f"--io_size={2 * written_mib}M"]).get_iops()
    yield f"sequential read, {written_mib}M", {
        "mib_s": fresh_rate,
        "after_random_writes": run_fio(disks, sequential_read, seconds).get_mib_per_second("read")}
    cluster.run_admin_command("snapshot", "create", f"{name}@1")
    yield f"snapshot, {written_mib}M", {
        "iops_before": iops, "iops_after": run_fio(disks, random_write).get_iops(),
        "delete_ms": time_call_ms(
            lambda: cluster.run_admin_command("snapshot", "delete", f"{name}@1"))}
    yield f"trim 200G, {written_mib}M", {"ms": time_call_ms(lambda: _trim_whole_disk(uri))}


def measure_lifecycle(options: argparse.Namespace) -> Results:
    """Reads after random writes, a snapshot and a trim, at two sizes."""
    with run_cluster(options, *_UP_ARGUMENTS) as cluster:
        for written_mib in (50, 500):
            yield from _measure_lifecycle(cluster, options.seconds / 2, written_mib)


def _measure_aging(cluster: LocalCluster, seconds: float, traffic_name: str) -> Results:
    disk_count, disk_mib = 8, 76
    disks = systems.create_petal_system(cluster, disk_count, disk_mib).disks
    run_fio(disks, ["--rw=write", "--bs=1M"])
    random_io = [*_AGING_TRAFFIC[traffic_name].split(), "--iodepth=32"]
    run_fio(disks, [*random_io, "--rw=randwrite", f"--io_size={3 * disk_mib}M"])
    result = run_fio(disks, [*random_io, "--rw=randrw", "--rwmixread=60"], seconds)
    status = cluster.get_status()
    yield f"{status['used_bytes'] / status['capacity_bytes']:.0%} full, {traffic_name} 60/40", {
        "iops": result.get_iops(), "write_p999_us": result.get_latency_us("write", 99.9),
        "gateway_mib": host.get_peak_memory_mib(cluster.get_pid("gateway-0"))}


def _measure_scan(cluster: LocalCluster, seconds: float) -> Results:
    disk_count, disk_mib = 8, 76
    disks = systems.create_petal_system(cluster, disk_count, disk_mib).disks

    def sum_counter(name: str) -> float:
        addresses = metrics.list_addresses(cluster, "storage").values()
        return sum(metrics.scrape_node(address)[name] for address in addresses)

    def measure_reads() -> Figures:
        names = ("device_operations_total:read", "device_bytes_total:read")
        start_counts = [sum_counter(name) for name in names]
        result = run_fio(disks, ["--rw=read", "--bs=1M"], seconds)
        read_count, byte_count = (sum_counter(name) - start
                                  for name, start in zip(names, start_counts))
        return {"mib_s": result.get_mib_per_second("read"),
                "device_reads_per_mib": read_count / byte_count * 2**20,
                "moved_mib": sum_counter("storage_defragmented_bytes_total") / 2**20}

    run_fio(disks, ["--rw=write", "--bs=1M"])
    figures = {"fresh": measure_reads()}
    run_fio(disks, ["--rw=randwrite", "--bs=4k", "--iodepth=32", f"--io_size={2 * disk_mib}M"])
    end_time = time.monotonic()
    figures["overwritten"] = measure_reads()
    time.sleep(max(0.0, end_time + 60 - time.monotonic()))
    figures["a minute later"] = measure_reads()
    status = cluster.get_status()
    for name, values in figures.items():
        yield f"{status['used_bytes'] / status['capacity_bytes']:.0%} full, scan, {name}", values


def measure_scan(options: argparse.Namespace) -> Results:
    """Sequential reads before, directly after and a minute after two random overwrites."""
    for device_mib in (1024, 256):
        with run_cluster(options, *_AGING_SERVERS, f"--device-size={device_mib}M") as cluster:
            yield from _measure_scan(cluster, options.seconds)


def measure_aging(options: argparse.Namespace) -> Results:
    """The same disks on large and on 85% full devices, after three random overwrites."""
    for traffic_name in _AGING_TRAFFIC:
        for device_mib in (1024, 256):
            with run_cluster(options, *_AGING_SERVERS, f"--device-size={device_mib}M") as cluster:
                yield from _measure_aging(cluster, options.seconds, traffic_name)
