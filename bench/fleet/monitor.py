"""Records what a host does to any program: stalls, stolen time, flush latency and lost packets."""

import argparse
import contextlib
import json
import math
import mmap
import os
import statistics
import tempfile
import threading
import time
from collections import defaultdict
from pathlib import Path
from typing import Any, Sequence

from fleet.figures import Phase
from fleet.processes import Host
from harness.host import get_cpu_seconds, sleep_until

_STALL_PROBE_SECONDS = 0.01
_FLUSH_PROBE_SECONDS = 0.05
_TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


def read_counters(pids: list[int]) -> dict[str, float]:
    """Returns CPU seconds, summed over all CPUs, and packet counts since the host booted."""
    with open("/proc/stat") as file:
        user, nice, system, _, _, irq, softirq, steal = map(int, file.readline().split()[1:9])
    lines = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines()]
    snmp = {names[0] + name: int(value) for names, values in zip(lines[::2], lines[1::2])
            for name, value in zip(names[1:], values[1:])}
    petal_seconds = 0.0
    for pid in pids:
        with contextlib.suppress(OSError):
            petal_seconds += get_cpu_seconds(pid)
    return {"busy_cores": (user + nice + system + irq + softirq) / _TICKS_PER_SECOND,
            "petal_cores": petal_seconds, "stolen_cores": steal / _TICKS_PER_SECOND,
            "tcp_segments": snmp["Tcp:OutSegs"], "retransmissions": snmp["Tcp:RetransSegs"],
            "udp_drops": snmp["Udp:RcvbufErrors"]}


def probe_flushes(directory: Path, latencies_ms: list[float]) -> None:
    """Appends the time of each direct 4 KiB overwrite and flush, until the process exits."""
    with tempfile.NamedTemporaryFile(dir=directory) as file:
        descriptor = os.open(file.name, os.O_WRONLY | os.O_DIRECT)
    block = mmap.mmap(-1, 4096)
    while True:
        start = time.monotonic()
        os.pwrite(descriptor, block, 0)
        os.fdatasync(descriptor)
        latencies_ms.append(round((time.monotonic() - start) * 1000, 2))
        time.sleep(_FLUSH_PROBE_SECONDS)


def probe_stalls(end_unix_s: float) -> list[float]:
    """Returns the milliseconds by which each of many short sleeps was too long."""
    delays_ms = []
    while (start := time.time()) < end_unix_s:
        time.sleep(_STALL_PROBE_SECONDS)
        delays_ms.append((time.time() - start - _STALL_PROBE_SECONDS) * 1000)
    return delays_ms


def record_host(host: Host, start_time: float, duration_s: int) -> None:
    """Writes one sample a second. Only for root can no local process delay the probes."""
    options = host.options
    groups = {node.group for node in host.nodes}
    with contextlib.suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    sleep_until(start_time)
    flushes_ms: list[float] = []
    if "storage" in groups:
        threading.Thread(target=probe_flushes, args=(options.run_directory, flushes_ms),
                         daemon=True).start()
    with (options.output_directory / f"{options.host}.host").open("a", buffering=1) as output:
        for second in range(duration_s):
            pids = [pid for node in host.nodes if (pid := host.find_pid(node)) is not None]
            before = read_counters(pids)
            stall_ms = max(probe_stalls(start_time + second + 1), default=0)
            sample = {key: round(max(0, value - before[key]), 2)
                      for key, value in read_counters(pids).items()}
            flush_count = len(flushes_ms)
            print(json.dumps(sample | {
                "host": options.host, "group": "+".join(sorted(groups)),
                "unix_s": start_time + second, "stall_ms": round(stall_ms, 1),
                "flushes_ms": flushes_ms[:flush_count]}), file=output)
            del flushes_ms[:flush_count]


def resume_recording(options: argparse.Namespace) -> None:
    """Records this host as `measure` did, before a real power loss ended that command."""
    start_time = math.ceil(options.start_at)
    record_host(Host(options), start_time, options.until - start_time)


def format_group(hosts: dict[str, list[dict[str, Any]]]) -> str:
    """Returns the table cells `median (maximum)` over `hosts`, which maps a host to its samples."""
    columns = [[statistics.mean(sample[key] for sample in samples) for samples in hosts.values()]
               for key in ("busy_cores", "petal_cores", "stolen_cores", "tcp_segments",
                           "retransmissions", "udp_drops")]
    columns.append([max(sample["stall_ms"] for sample in samples) for samples in hosts.values()])
    flushes = [sorted(value for sample in samples for value in sample["flushes_ms"]) or [0]
               for samples in hosts.values()]
    columns += [[values[int(len(values) * fraction)] for values in flushes]
                for fraction in (0.5, 0.99)]
    return " | ".join(f"{statistics.median(values):.5g} ({max(values):.5g})"
                      for values in ([round(value, 2) for value in column] for column in columns))


def print_hosts(directory: Path, phases: Sequence[Phase]) -> None:
    """Prints each phase's median and maximum over the hosts of each group."""
    samples = [json.loads(line) for path in directory.rglob("*.host") for line in path.open()
               if line.endswith("\n")]
    if not samples:
        return
    print("\n| phase | group | busy cores | petal cores | stolen cores | TCP segments/s "
          "| retransmissions/s | UDP drops/s | longest stall (ms) | flush p50 (ms) "
          "| flush p99 (ms) |\n" + "|---" * 11 + "|")
    for phase in phases:
        groups: dict[str, dict[str, list[dict[str, Any]]]] = defaultdict(lambda: defaultdict(list))
        for sample in samples:
            if phase.contains_time(sample["unix_s"]):
                groups[sample["group"]][sample["host"]].append(sample)
        for group, hosts in sorted(groups.items()):
            print(f"| {phase.name} | {group} | {format_group(hosts)} |")
