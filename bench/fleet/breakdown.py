"""Divides the time of a local fleet's processes and requests among computing and waiting."""

import contextlib
import math
import re
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path
from typing import Iterable, Sequence

from fleet.figures import Phase
from fleet.layout import GROUPS, Node
from harness.host import get_cpu_seconds, sleep_until
from harness.metrics import Values, scrape_node

Sample = dict[Node, Values]

# A scrape costs CPU time, so only this many nodes of each group are scraped.
_SCRAPED_NODE_COUNT = 24
_DURATION_METRICS = {"gateway": "disk_request_duration_seconds",
                     "storage": "storage_request_duration_seconds"}
# The group of nodes, and the pattern of the log line with which one of them ends the step.
_STEPS = {
    "a server has registered": ("storage", r"^(\S+) info: connected to the leader"),
    "a gateway has registered": ("gateway", r"^(\S+) info: connected to the leader"),
    "a generator's disks are prewritten": ("load", r"disks ready at (\S+)"),
    "a joining server has registered": ("joining", r"^(\S+) info: connected to the leader"),
    "a generator has read its disks back": ("load", r"read-back ended at (\S+)"),
}


def read_scheduler_times(pid: int) -> Values:
    """Returns the process's CPU time, and its event loop's running and runnable time.

    The event loop is taken to be the thread that has run longest.
    """
    threads = []
    for path in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):  # A worker has exited.
            threads.append([int(field) for field in (path / "schedstat").read_text().split()])
    running_ns, runnable_ns, _ = max(threads)
    return {"wall": time.monotonic(), "cpu": get_cpu_seconds(pid),
            "running": running_ns / 1e9, "runnable": runnable_ns / 1e9}


def sample_nodes(nodes: Sequence[Node], run_directory: Path) -> Sample:
    """Omits the nodes that do not run."""
    sample = {}
    for node in nodes:
        with contextlib.suppress(OSError, ValueError):
            sample[node] = read_scheduler_times(
                int((run_directory / f"{node.name}.pid").read_text()))
    scraped_nodes = [node for group in _DURATION_METRICS for node in
                     [node for node in sample if node.group == group][-_SCRAPED_NODE_COUNT:]]
    with ThreadPoolExecutor(_SCRAPED_NODE_COUNT) as pool:
        for node, values in zip(scraped_nodes, pool.map(
                scrape_node, map(Node.get_metrics_address, scraped_nodes))):
            sample[node] |= values
    return sample


def sample_phases(nodes: Sequence[Node], run_directory: Path, phases: Sequence[Phase],
                  start_time: float) -> list[Sample]:
    """Returns a sample at the start of each phase, and one at the end of the last."""
    samples = []
    for offset_s in [0, *(phase.end_s for phase in phases)]:
        sleep_until(start_time + offset_s)
        samples.append(sample_nodes(nodes, run_directory))
    return samples


def get_increases(before: Sample, after: Sample, group: str) -> list[Values]:
    """Omits the nodes that have restarted, and counters that either sample lacks."""
    return [{key: after[node][key] - before[node][key] for key in after[node].keys() & before[node]}
            for node in after.keys() & before
            if node.group == group and after[node]["running"] >= before[node]["running"]]


def format_mean_durations(increases: Sequence[Values], metric: str) -> str:
    cells = []
    for operation in ("read", "write"):
        seconds, count = (sum(item.get(f"{metric}_{suffix}:{operation}", 0) for item in increases)
                          for suffix in ("sum", "count"))
        cells.append(f"{1000 * seconds / count:.2f}" if count else "")
    return " | ".join(cells)


def print_time_shares(samples: Sequence[Sample], phases: Sequence[Phase]) -> None:
    print("\n| phase | group | cores | event loop runs | waits for a core | sleeps | busiest runs "
          "| mean read (ms) | mean write (ms) |\n" + "|---" * 9 + "|")
    for phase, before, after in zip(phases, samples, samples[1:]):
        for group in GROUPS:
            if not (increases := get_increases(before, after, group)):
                continue
            running, runnable = (statistics.mean(item[key] / item["wall"] for item in increases)
                                 for key in ("running", "runnable"))
            print(f"| {phase.name} | {group} "
                  f"| {sum(item['cpu'] / item['wall'] for item in increases):.1f} | {running:.1%} "
                  f"| {runnable:.1%} | {1 - running - runnable:.1%} "
                  f"| {max(item['running'] / item['wall'] for item in increases):.0%} "
                  f"| {format_mean_durations(increases, _DURATION_METRICS.get(group, ''))} |")


def find_finish_times(nodes: Iterable[Node], run_directory: Path, group: str,
                      pattern: str) -> list[tuple[float, str]]:
    """Returns the sorted Unix times of the first match in each log, with the nodes' names."""
    finish_times = []
    for node in nodes:
        path = run_directory / f"{node.name}.log"
        if (node.group == group and path.exists()
                and (match := re.search(pattern, path.read_text(), re.M))):
            finish_times.append((float(match[1]) if group == "load" else
                                 datetime.fromisoformat(match[1]).timestamp(), node.name))
    return sorted(finish_times)


def print_finish_times(nodes: Sequence[Node], run_directory: Path, launch_time: float) -> None:
    print("\n| seconds from the launch until | nodes | first | half | 90% | all | last node |\n"
          + "|---" * 7 + "|")
    for name, (group, pattern) in _STEPS.items():
        if times := find_finish_times(nodes, run_directory, group, pattern):
            cells = [times[max(0, math.ceil(fraction * len(times)) - 1)][0] - launch_time
                     for fraction in (0, 0.5, 0.9, 1)]
            print(f"| {name} | {len(times)}", *(f"{cell:.2f}" for cell in cells),
                  f"{times[-1][1]} |", sep=" | ")
