"""Runs a cluster and its load on many machines. Give every host the same commands."""

import argparse
import time
from pathlib import Path
from typing import Callable

from fleet import control, figures, layout, monitor, processes, repair
from harness.errors import exit_on_error

_RATE_HELP = "over all hosts; several, separated by commas, are equal steps of the duration"


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="fleet", description=__doc__)
    parser.add_argument("--petal", default="petal", help="the binary")
    parser.add_argument("--directory", type=Path, default=Path("fleet-cluster"),
                        help="configuration files and credentials")
    parser.add_argument("--run-directory", type=Path, default=Path("fleet-run"),
                        help="pid files, logs and reports")
    parser.add_argument("--host", default="127.0.0.1", help="this host's IP in the hosts file")
    parser.add_argument("--start-at", type=float, default=time.time(),
                        help="the Unix time that steps and phases count from; default: now")
    commands = parser.add_subparsers(required=True, metavar="COMMAND")

    def add_command(name: str,
                    run: Callable[[argparse.Namespace], None]) -> argparse.ArgumentParser:
        command = commands.add_parser(name, help=run.__doc__, description=run.__doc__)
        command.set_defaults(run=run)
        return command

    command = add_command("prepare", layout.prepare_cluster)
    command.add_argument("hosts_file", type=Path, help="lines of `IP GROUP PROCESSES RACK`; "
                         f"GROUP is one of {', '.join(layout.GROUPS)}")
    command.add_argument("--data-directory", type=Path, required=True, help="exists on each host")
    command.add_argument("--base-port", type=int, default=7400)
    command.add_argument("--devices", type=int, default=12)
    command.add_argument("--device-size", default="256M")
    command.add_argument("--allocation", default="prewritten")
    command.add_argument("--timing", action="append", default=[], metavar="KEY=DURATION")

    command = add_command("run", processes.run_steps)
    command.add_argument("steps", type=processes.parse_step, nargs="+",
                         metavar="SECONDS:ACTION:SELECTORS",
                         help=f"ACTION is start, {', '.join(processes.SIGNALS)}; SELECTORS are "
                         "nodes, groups, racks or `leader`, separated by commas")

    command = add_command("load", processes.start_load)
    command.add_argument("--rate", required=True, help=_RATE_HELP)
    for total in ("--disks", "--clients"):
        command.add_argument(total, type=int, required=True, help="over all hosts")
    command.add_argument("--bench-arguments", default="", help="further `petal bench` options")

    command = add_command("echo", control.run_echo)
    command.add_argument("--tcp-echo", default="tcp_echo", help="the binary")
    command.add_argument("--rate", required=True, help=_RATE_HELP)
    command.add_argument("--connections", type=int, required=True, help="over all hosts")
    command.add_argument("--seconds", type=int, required=True)

    command = add_command("monitor", monitor.record_host)
    command.add_argument("output", type=Path, help="a file of JSON lines, one per second")
    command.add_argument("--seconds", type=int, required=True)

    command = add_command("hosts", monitor.print_hosts)
    command.add_argument("records", type=Path, nargs="+", help="outputs of `monitor`")
    command.add_argument("--phase", type=figures.parse_phase, action="append", required=True,
                         metavar="NAME:START_SECONDS:END_SECONDS")

    command = add_command("copies", repair.print_copies)
    command.add_argument("--seconds", type=int, required=True)

    command = add_command("usage", processes.print_usage)
    command.add_argument("--seconds", type=float, default=5)

    command = add_command("summarize", figures.summarize_reports)
    command.add_argument("reports", type=Path, nargs="+")
    command.add_argument("--phase", type=figures.parse_phase, action="append", required=True,
                         metavar="NAME:START_SECONDS:END_SECONDS")
    command.add_argument("--output-directory", type=Path, required=True)

    command = add_command("report", figures.print_figures)
    command.add_argument("summaries", type=Path, nargs="+")
    command.add_argument("--plot", type=Path, help="a PNG file to write")
    command.add_argument("--title", default="")
    command.add_argument("--mark", action="append", default=[], help="a phase to mark in the plot")
    return parser


if __name__ == "__main__":
    with exit_on_error("fleet"):
        arguments = create_parser().parse_args()
        arguments.run(arguments)
