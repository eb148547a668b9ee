"""The checkout, processes and hardware of the local machine."""

import argparse
import os
import platform
import subprocess
import sys
import time
from pathlib import Path
from typing import Sequence

from harness.errors import BenchmarkError

CHECKOUT_ROOT = Path(__file__).resolve().parents[2]


def run_command(command: Sequence[str | Path]) -> str:
    """Returns the standard output of `command`, which must succeed."""
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        raise BenchmarkError(f"`{' '.join(map(str, command))}` failed: {result.stderr.strip()}")
    return result.stdout


def add_executable_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--petal", type=lambda text: Path(text).absolute(),
                        help="measure this executable, and build nothing")


def sleep_until(unix_s: float) -> None:
    time.sleep(max(0.0, unix_s - time.time()))


def build_petal() -> Path:
    """Brings the optimized executable up to date and returns its path."""
    if subprocess.call(["make", "-C", CHECKOUT_ROOT, "build"], stdout=sys.stderr) != 0:
        raise BenchmarkError("`make build` failed")
    return CHECKOUT_ROOT / "build" / "petal"


def get_cpu_seconds(pid: int) -> float:
    """Returns the user and system time of all threads of a process, io_uring workers included."""
    fields_after_name = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    user_ticks, system_ticks = fields_after_name[11:13]
    return (int(user_ticks) + int(system_ticks)) / os.sysconf("SC_CLK_TCK")


def get_peak_memory_mib(pid: int) -> float:
    """Returns the highest resident set size that a process has had."""
    status = Path(f"/proc/{pid}/status").read_text()
    return int(status.partition("VmHWM:")[2].split()[0]) / 1024


def describe_hardware(data_directory: Path) -> str:
    """Names the processor, memory, kernel and the file system of `data_directory`."""
    models = (line.partition(":")[2].strip()
              for line in Path("/proc/cpuinfo").read_text().splitlines()
              if line.startswith("model name"))
    memory_gib = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") / 2**30
    mount = run_command(["df", "--output=fstype,source", data_directory]).splitlines()[-1]
    return (f"{len(os.sched_getaffinity(0))} CPUs ({next(models, platform.machine())}), "
            f"{memory_gib:.0f} GiB, Linux {platform.release()}, {' on '.join(mount.split())}")
