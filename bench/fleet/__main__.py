"""Runs a cluster and its load on many machines. Give every host the same commands."""

import argparse
import time
from pathlib import Path
from typing import Callable

from fleet import control, layout, monitor, processes, report, runner, scenarios
from harness.errors import exit_on_error


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="fleet", description=__doc__)
    parser.add_argument("--petal", default="petal", help="the binary")
    parser.add_argument("--directory", type=Path, default=Path("fleet-cluster"),
                        help="configuration files and credentials")
    parser.add_argument("--run-directory", type=Path, default=Path("fleet-run"),
                        help="pid files, logs and reports")
    parser.add_argument("--output-directory", type=Path, default=Path("fleet-output"),
                        help="the small files that `report` needs")
    parser.add_argument("--host", default="127.0.0.1", help="this host's IP in the hosts file")
    parser.add_argument("--start-at", type=float, default=time.time(),
                        help="a Unix time, the same on all hosts; default: now")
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
                         help=f"ACTION is {', '.join(processes.ACTIONS)}; SELECTORS are "
                         "nodes, groups, racks, `leader` or `all`, separated by commas")

    command = add_command("control", control.run_control)
    command.add_argument("rates", type=int, nargs="+", help="requests a second over all hosts")
    command.add_argument("--tcp-echo", default="tcp_echo", help="the binary")
    command.add_argument("--connections", type=int, required=True, help="over all hosts")
    command.add_argument("--copies", type=int, default=2, help="exchanges for each write")
    command.add_argument("--step-seconds", type=int, default=5, help="for each rate")

    command = add_command("measure", runner.measure_scenarios)
    command.add_argument("scenarios", nargs="+", help=scenarios.SCENARIO_SYNTAX)
    command.add_argument("--rate", type=int, default=600_000,
                         help="requests a second over all hosts")
    command.add_argument("--disks", type=int, default=3000, help="over all hosts")
    command.add_argument("--bench-arguments", default="", help="further `petal bench` options")
    command.add_argument("--setup-seconds", type=int, default=120,
                         help="to start the nodes, and to create and fill the disks")
    command.add_argument("--time-scale", type=float, default=1,
                         help="multiplies the scenarios' times")
    command.add_argument("--external-faults", action="store_true",
                         help="leave out the steps that `schedule` marks as machine faults")

    command = add_command("monitor", monitor.resume_recording)
    command.add_argument("--until", type=int, required=True, help="a Unix time")

    command = add_command("schedule", scenarios.print_schedule)
    command.add_argument("scenarios", nargs="+", help=scenarios.SCENARIO_SYNTAX)

    command = add_command("usage", processes.print_usage)
    command.add_argument("--seconds", type=float, default=5)

    command = add_command("report", report.print_report)
    command.add_argument("--plot", type=Path, help="a PNG file to write")
    command.add_argument("--title", default="")
    return parser


if __name__ == "__main__":
    with exit_on_error("fleet"):
        arguments = create_parser().parse_args()
        arguments.run(arguments)
