"""Draws latency and per-server load over time."""

from pathlib import Path
from typing import Mapping, Sequence

from matplotlib.figure import Figure

from harness.reports import Interval

# (Unix time, value) pairs.
Series = Sequence[tuple[float, float]]


def draw_timeline(path: Path, title: str, intervals: Sequence[Interval],
                  server_loads: Mapping[str, Series], events: Mapping[str, float]) -> None:
    """`events` maps labels to Unix times. Without `server_loads` only latency is drawn."""
    origin = intervals[0].start_unix_s
    figure = Figure(figsize=(10, 6 if server_loads else 3.6), layout="constrained")
    all_axes = figure.subplots(2 if server_loads else 1, 1, sharex=True, squeeze=False)[:, 0]
    times = [interval.start_unix_s - origin for interval in intervals]
    for label, fraction in (("maximum", 1.0), ("p99", 0.99), ("median", 0.5)):
        values = [interval.latency.get_percentile_us(fraction) / 1000 for interval in intervals]
        all_axes[0].plot(times, values, label=label, linewidth=1)
    all_axes[0].set(title=title, ylabel="latency (ms)", yscale="log", xlim=(0, times[-1]))
    all_axes[0].legend(loc="upper left", fontsize="small")
    for series in server_loads.values():
        all_axes[-1].plot([time - origin for time, _ in series], [load for _, load in series],
                          linewidth=0.6, alpha=0.7)
    if server_loads:
        all_axes[-1].set(ylabel="load of each server (% of maximum)", ylim=(0, 130))
    all_axes[-1].set(xlabel="seconds")
    for label, time in events.items():
        for axes in all_axes:
            axes.axvline(time - origin, color="black", linestyle=":", linewidth=0.8)
        all_axes[0].annotate(label, (time - origin, 0.98), xycoords=("data", "axes fraction"),
                             rotation=90, ha="right", va="top", fontsize="small")
    path.parent.mkdir(parents=True, exist_ok=True)
    figure.savefig(path, dpi=100)
