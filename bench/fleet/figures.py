"""Reduces each host's reports to a small summary, and merges the summaries into figures."""

import json
import lzma
import statistics
from pathlib import Path
from typing import Any, NamedTuple, Sequence

from harness.errors import BenchmarkError
from harness.reports import Histogram, Report


class Phase(NamedTuple):
    name: str
    start_s: float
    end_s: float

    def contains_time(self, time_s: float) -> bool:
        return self.start_s <= time_s < self.end_s


def select_periods(periods: list[dict[str, Any]], phase: Phase) -> list[dict[str, Any]]:
    return [period for period in periods
            if phase.contains_time((period["start_unix_s"] + period["end_unix_s"]) / 2)]


def get_disk_p99_us(disk: dict[str, Any], phase: Phase) -> float:
    histogram = Histogram()
    for window in select_periods(disk["windows"], phase):
        histogram.merge(window["histogram"])
    return histogram.get_percentile_us(0.99)


def write_summary(report_path: Path, output_directory: Path, start_time: float,
                  phases: Sequence[Phase], report_count: int) -> None:
    """Replaces a report's per-disk windows, most of its size, by one p99 for each phase.

    `phases` count from the Unix time `start_time`. The run has `report_count` reports in all.
    """
    report = json.loads(report_path.read_text() or "{}")
    if "disks" not in report:
        raise BenchmarkError(f"{report_path} has no measurement; see the log beside it: {report}")
    disks = report.pop("disks")
    phases = [Phase(name, start_time + start, start_time + end) for name, start, end in phases]
    report |= {"report_count": report_count, "phases": phases, "disk_p99s_us": {
        phase.name: [get_disk_p99_us(disk, phase) for disk in disks] for phase in phases}}
    (output_directory / f"{report_path.stem}.summary.xz").write_bytes(
        lzma.compress(json.dumps(report).encode()))


def read_summaries(directory: Path) -> list[Report]:
    summaries = [json.loads(lzma.decompress(path.read_bytes()))
                 for path in sorted(directory.rglob("*.summary.xz"))]
    if not summaries:
        raise BenchmarkError(f"{directory} has no summary")
    return summaries


def format_phase(summaries: list[Report], phase: Phase) -> str:
    reads, writes = Histogram(), Histogram()
    completed_count = 0
    for summary in summaries:
        for period in select_periods(summary["timeline"], phase):
            completed_count += period["total"]["completed"]
            reads.merge(period["read"]["histogram"])
            writes.merge(period["write"]["histogram"])
    disk_p99s_us = [value for summary in summaries
                    for value in summary["disk_p99s_us"][phase.name]] or [0]
    latencies_us = [histogram.get_percentile_us(fraction)
                    for histogram in (reads, writes) for fraction in (0.5, 0.99)]
    latencies_us += [statistics.median(disk_p99s_us), max(disk_p99s_us),
                     max(reads.max_ns, writes.max_ns) / 1000]
    return (f"| {phase.name} | {completed_count / (phase.end_s - phase.start_s):,.0f} | "
            + " | ".join(f"{value / 1000:,.1f}" if value else "" for value in latencies_us) + " |")


def print_latencies(summaries: list[Report], phases: Sequence[Phase]) -> None:
    """Prints each phase's rate and latencies in ms, and the errors."""
    print("| phase | IOPS | read p50 | read p99 | write p50 | write p99 | median disk's p99 "
          "| worst disk's p99 | longest |\n" + "|---" * 9 + "|")
    for phase in phases:
        print(format_phase(summaries, phase))
    print(f"{len(summaries)} reports;", ", ".join(
        f"{key} {sum(summary['errors'][key] for summary in summaries)}"
        for key in ("wrong_reads", "io_errors", "unanswered", "dropped")))
    generators = [summary["generator"] for summary in summaries]
    print(f"generators: {sum(item['cpu_cores'] for item in generators):.1f} cores, busiest thread "
          f"{max(item['busiest_thread_utilization'] for item in generators):.0%}")


def check_summaries(summaries: list[Report]) -> None:
    if len(summaries) != summaries[0]["report_count"]:
        raise BenchmarkError(
            f"expected {summaries[0]['report_count']} summaries, found {len(summaries)}")
    if failed := [summary for summary in summaries if not summary["ok"]]:
        raise BenchmarkError(f"{len(failed)} reports failed: {failed[0]['errors']['messages'][:3]}")
