"""Runs fio, with one job for each of a system's disks."""

import json
import resource
from dataclasses import dataclass
from typing import Any, Sequence

from harness import host

# The fio options that select one disk, such as ["--ioengine=nbd", "--uri=..."].
DiskOptions = Sequence[str]


@dataclass
class FioResult:
    """The totals of all jobs. `direction` is "read" or "write"."""

    group: dict[str, Any]
    cpu_seconds: float

    def get_operation_count(self) -> int:
        return sum(int(self.group[direction]["total_ios"]) for direction in ("read", "write"))

    def get_iops(self) -> float:
        return sum(float(self.group[direction]["iops"]) for direction in ("read", "write"))

    def get_mib_per_second(self, direction: str) -> float:
        return float(self.group[direction]["bw_bytes"]) / 2**20

    def get_latency_us(self, direction: str, percentile: float) -> float:
        """Returns the 50th, 99th or 99.9th percentile, from submission to completion."""
        return float(self.group[direction]["lat_ns"]["percentile"][f"{percentile:f}"]) / 1000


def _get_child_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def run_fio(disks: Sequence[DiskOptions], options: Sequence[str],
            seconds: float | None = None) -> FioResult:
    """Runs for `seconds`, or else once over each disk. Written data is new and incompressible."""
    command = ["fio", "--output-format=json", "--group_reporting", "--thread", "--refill_buffers",
               "--randrepeat=0", "--norandommap", "--lat_percentiles=1",
               "--percentile_list=50:99:99.9", *options]
    if seconds is not None:
        command += ["--time_based", f"--runtime={round(seconds * 1000)}ms"]
    for index, disk in enumerate(disks):
        command += [f"--name=disk-{index}", *disk]
    start_cpu_seconds = _get_child_cpu_seconds()
    output = host.run_command(command)
    # The nbd engine prints messages before the report.
    report = json.loads(output[output.index("{"):])
    return FioResult(report["jobs"][0], _get_child_cpu_seconds() - start_cpu_seconds)
