"""Reduces each host's reports to a small summary, and merges the summaries into figures."""

import argparse
import json
import statistics
from collections import defaultdict
from typing import Any, NamedTuple

from harness.errors import BenchmarkError
from harness.reports import Histogram, Report, merge_timelines

# The (start, end) Unix times of each part of a phase.
Ranges = list[tuple[float, float]]


class Phase(NamedTuple):
    name: str
    start_s: float
    end_s: float


def parse_phase(text: str) -> Phase:
    name, start_s, end_s = text.split(":")
    return Phase(name, float(start_s), float(end_s))


def get_phase_ranges(options: argparse.Namespace) -> dict[str, Ranges]:
    """Several --phase options with one name make one phase."""
    ranges: dict[str, Ranges] = defaultdict(list)
    for phase in options.phase:
        ranges[phase.name].append((options.start_at + phase.start_s,
                                   options.start_at + phase.end_s))
    return ranges


def is_in_ranges(unix_s: float, ranges: Ranges) -> bool:
    return any(start <= unix_s < end for start, end in ranges)


def select_periods(periods: list[dict[str, Any]], ranges: Ranges) -> list[dict[str, Any]]:
    return [period for period in periods
            if is_in_ranges((period["start_unix_s"] + period["end_unix_s"]) / 2, ranges)]


def get_disk_p99_us(disk: dict[str, Any], ranges: Ranges) -> float:
    histogram = Histogram()
    for window in select_periods(disk["windows"], ranges):
        histogram.merge(window["histogram"])
    return histogram.get_percentile_us(0.99)


def summarize_reports(options: argparse.Namespace) -> None:
    """Replaces each report's per-disk windows, most of its size, by one p99 per phase."""
    for path in options.reports:
        report = json.loads(path.read_text())
        disks = report.pop("disks")
        report["phases"] = {
            name: {"ranges": ranges,
                   "disk_p99s_us": [get_disk_p99_us(disk, ranges) for disk in disks]}
            for name, ranges in get_phase_ranges(options).items()}
        (options.output_directory / f"{path.stem}.summary").write_text(json.dumps(report))


def format_phase(summaries: list[Report], name: str) -> str:
    ranges = summaries[0]["phases"][name]["ranges"]
    reads, writes = Histogram(), Histogram()
    completed_count = 0
    for summary in summaries:
        for period in select_periods(summary["timeline"], ranges):
            completed_count += period["total"]["completed"]
            reads.merge(period["read"]["histogram"])
            writes.merge(period["write"]["histogram"])
    disk_p99s_us = [value for summary in summaries
                    for value in summary["phases"][name]["disk_p99s_us"]] or [0]
    latencies_us = [histogram.get_percentile_us(fraction)
                    for histogram in (reads, writes) for fraction in (0.5, 0.99)]
    latencies_us += [statistics.median(disk_p99s_us), max(disk_p99s_us),
                     max(reads.max_ns, writes.max_ns) / 1000]
    return (f"| {name} | {completed_count / sum(end - start for start, end in ranges):,.0f} | "
            + " | ".join(f"{value / 1000:,.1f}" if value else "" for value in latencies_us) + " |")


def print_figures(options: argparse.Namespace) -> None:
    """Prints each phase's rate and latencies in ms. Fails if any report has an error."""
    summaries = [json.loads(path.read_text()) for path in options.summaries]
    print("| phase | IOPS | read p50 | read p99 | write p50 | write p99 | median disk's p99 "
          "| worst disk's p99 | longest |\n" + "|---" * 9 + "|")
    for name in summaries[0]["phases"]:
        print(format_phase(summaries, name))
    print(f"{len(summaries)} reports;", ", ".join(
        f"{key} {sum(summary['errors'][key] for summary in summaries)}"
        for key in ("wrong_reads", "io_errors", "unanswered", "dropped")))
    generators = [summary["generator"] for summary in summaries]
    print(f"generators: {sum(item['cpu_cores'] for item in generators):.1f} cores, busiest thread "
          f"{max(item['busiest_thread_utilization'] for item in generators):.0%}")
    if options.plot:
        # Only the machine that draws needs matplotlib.
        from harness.plot import draw_timeline
        events = {name: phase["ranges"][0][0] for name, phase in summaries[0]["phases"].items()
                  if name in options.mark}
        draw_timeline(options.plot, options.title, merge_timelines(summaries, 1), {}, events)
    if failed := [summary for summary in summaries if not summary["ok"]]:
        raise BenchmarkError(f"{len(failed)} reports failed: {failed[0]['errors']['messages'][:3]}")
