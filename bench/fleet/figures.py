"""Reduces each host's reports to a small summary, and merges the summaries into figures."""

import argparse
import json
from typing import NamedTuple

from harness.errors import BenchmarkError
from harness.reports import Histogram, Report, get_worst_disk_p99_us, merge_timelines


class Phase(NamedTuple):
    name: str
    start_s: float
    end_s: float


def parse_phase(text: str) -> Phase:
    name, start_s, end_s = text.split(":")
    return Phase(name, float(start_s), float(end_s))


def summarize_reports(options: argparse.Namespace) -> None:
    """Replaces each report's per-disk windows, most of its size, by one p99 per phase."""
    for path in options.reports:
        report = json.loads(path.read_text())
        report["phases"] = {}
        for phase in options.phase:
            start, end = options.start_at + phase.start_s, options.start_at + phase.end_s
            has_windows = any(disk.get("windows") for disk in report["disks"])
            report["phases"][phase.name] = {
                "start_unix_s": start, "end_unix_s": end,
                "worst_disk_p99_us": has_windows and get_worst_disk_p99_us([report], start, end)}
        del report["disks"]
        (options.output_directory / f"{path.stem}.summary").write_text(json.dumps(report))


def format_phase(summaries: list[Report], name: str) -> str:
    start, end = (summaries[0]["phases"][name][key] for key in ("start_unix_s", "end_unix_s"))
    reads, writes = Histogram(), Histogram()
    completed_count = 0
    for summary in summaries:
        for period in summary["timeline"]:
            if start <= (period["start_unix_s"] + period["end_unix_s"]) / 2 < end:
                completed_count += period["total"]["completed"]
                reads.merge(period["read"]["histogram"])
                writes.merge(period["write"]["histogram"])
    latencies_us = [histogram.get_percentile_us(fraction)
                    for histogram in (reads, writes) for fraction in (0.5, 0.99)]
    latencies_us += [max(summary["phases"][name]["worst_disk_p99_us"] for summary in summaries),
                     max(reads.max_ns, writes.max_ns) / 1000]
    return (f"| {name} | {completed_count / (end - start):,.0f} | "
            + " | ".join(f"{value / 1000:,.1f}" if value else "" for value in latencies_us) + " |")


def print_figures(options: argparse.Namespace) -> None:
    """Prints each phase's rate and latencies in ms. Fails if any report has an error."""
    summaries = [json.loads(path.read_text()) for path in options.summaries]
    print("| phase | IOPS | read p50 | read p99 | write p50 | write p99 | worst disk's p99 "
          "| longest |\n" + "|---" * 8 + "|")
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
        events = {name: phase["start_unix_s"] for name, phase in summaries[0]["phases"].items()
                  if name in options.mark}
        draw_timeline(options.plot, options.title, merge_timelines(summaries, 1), {}, events)
    if failed := [summary for summary in summaries if not summary["ok"]]:
        raise BenchmarkError(f"{len(failed)} reports failed: {failed[0]['errors']['messages'][:3]}")
