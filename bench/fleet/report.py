"""Prints the result of a run."""

import argparse

from fleet import cluster_status, figures, monitor
from harness.reports import merge_timelines


def print_report(options: argparse.Namespace) -> None:
    """Merges all hosts' files below --output-directory. Fails if any request has failed."""
    summaries = figures.read_summaries(options.output_directory)
    phases = [figures.Phase(*fields) for fields in summaries[0]["phases"]]
    figures.print_latencies(summaries, phases)
    cluster_status.print_status(options.output_directory, phases)
    monitor.print_hosts(options.output_directory, phases)
    if options.plot:
        # Only the machine that draws needs matplotlib.
        from harness.plot import draw_timeline
        draw_timeline(options.plot, options.title, merge_timelines(summaries, 1), {},
                      {phase.name: phase.start_s for phase in phases[1:]})
    figures.check_summaries(summaries)
