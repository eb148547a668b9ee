"""Merges the JSON reports of `petal bench` processes. docs/bench.md describes their format."""

import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from typing import Any, Iterable

from harness.errors import BenchmarkError

Report = dict[str, Any]


@dataclass
class Histogram:
    """Latencies, as counts by the upper bound of their bucket in nanoseconds."""

    counts: Counter[int] = field(default_factory=Counter)
    max_ns: int = 0

    def merge(self, histogram: dict[str, Any]) -> None:
        """Adds a `histogram` object of a report."""
        self.counts.update(dict(zip(histogram["upper_bounds_ns"], histogram["counts"])))
        self.max_ns = max(self.max_ns, histogram["max_ns"])

    def get_percentile_us(self, fraction: float) -> float:
        """Returns an upper bound, at most 1/32 above the true value; 0 if there are no values."""
        rank = math.ceil(fraction * self.counts.total())
        for upper_bound_ns, count in sorted(self.counts.items()):
            rank -= count
            if rank <= 0:
                return min(upper_bound_ns, self.max_ns) / 1000
        return 0.0


@dataclass
class Interval:
    """One step of a merged timeline."""

    start_unix_s: float
    completed_count: int = 0
    latency: Histogram = field(default_factory=Histogram)


def merge_timelines(reports: Iterable[Report], interval_s: float) -> list[Interval]:
    """Merges timelines into steps of `interval_s`, a multiple of the reports' --interval."""
    intervals: dict[int, Interval] = {}
    for report in reports:
        for period in report["timeline"]:
            index = int((period["start_unix_s"] + period["end_unix_s"]) / 2 / interval_s)
            interval = intervals.setdefault(index, Interval(index * interval_s))
            interval.completed_count += period["total"]["completed"]
            interval.latency.merge(period["read"]["histogram"])
            interval.latency.merge(period["write"]["histogram"])
    return [intervals[index] for index in sorted(intervals)]


def merge_disk_windows(reports: Iterable[Report], start_unix_s: float,
                       end_unix_s: float) -> dict[str, Histogram]:
    """Returns each disk's latencies over the windows whose midpoint is in the given range."""
    histograms: dict[str, Histogram] = defaultdict(Histogram)
    for report in reports:
        for disk in report["disks"]:
            for window in disk["windows"]:
                if start_unix_s <= (window["start_unix_s"] + window["end_unix_s"]) / 2 < end_unix_s:
                    histograms[disk["name"]].merge(window["histogram"])
    return histograms


def get_worst_disk_p99_us(reports: Iterable[Report], start_unix_s: float,
                          end_unix_s: float) -> float:
    """Returns the highest p99 of any disk's requests that were due in the given range."""
    histograms = merge_disk_windows(reports, start_unix_s, end_unix_s)
    if not histograms:
        raise BenchmarkError(f"no --window between {start_unix_s} and {end_unix_s} has requests")
    return max(histogram.get_percentile_us(0.99) for histogram in histograms.values())


def get_longest_stall_us(report: Report, start_unix_s: float, end_unix_s: float) -> float:
    """Returns the highest latency in the steps of the timeline that overlap the given range."""
    return float(max(period["total"]["max_us"] for period in report["timeline"]
                     if period["end_unix_s"] > start_unix_s
                     and period["start_unix_s"] < end_unix_s))
