"""Starts, signals and measures the processes of one host."""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import time
from operator import attrgetter
from pathlib import Path
from typing import NamedTuple

from fleet.layout import Node, get_command_prefix, read_nodes
from harness.errors import BenchmarkError
from harness.host import get_cpu_seconds, get_peak_memory_mib, run_command, sleep_until

SIGNALS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP, "resume": signal.SIGCONT,
           "terminate": signal.SIGTERM}
_LEADER_LOOKUP_SECONDS = 3


class Step(NamedTuple):
    offset_s: float
    action: str
    selectors: frozenset[str]


def parse_step(text: str) -> Step:
    offset_s, action, selectors = text.split(":")
    if action != "start" and action not in SIGNALS:
        raise ValueError(f"unknown action {action}")
    return Step(float(offset_s), action, frozenset(selectors.split(",")))


class Host:
    """The nodes at `--host`. Their pid files, logs and reports are in `--run-directory`."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.all_nodes = read_nodes(options.directory)
        self.nodes = [node for node in self.all_nodes if node.host == options.host]
        options.run_directory.mkdir(parents=True, exist_ok=True)

    def get_path(self, node: Node, extension: str) -> Path:
        return Path(self.options.run_directory, f"{node.name}.{extension}")

    def find_pid(self, node: Node) -> int | None:
        """Returns None unless the recorded process still runs and belongs to this cluster."""
        # The pid file is empty while another command writes it.
        with contextlib.suppress(OSError, ValueError):
            pid = int(self.get_path(node, "pid").read_text())
            if str(self.options.directory) in Path(f"/proc/{pid}/cmdline").read_text():
                return pid
        return None

    def start_petal(self, node: Node, arguments: list[str], output_extension: str) -> None:
        if self.find_pid(node) is not None:
            return
        with (self.get_path(node, "log").open("a") as log,
              self.get_path(node, output_extension).open("a") as output):
            process = subprocess.Popen([*get_command_prefix(self.options), *arguments],
                                       stdin=subprocess.DEVNULL, stdout=output, stderr=log)
        self.get_path(node, "pid").write_text(str(process.pid))

    def apply_action(self, node: Node, action: str) -> None:
        if action == "start":
            config = self.options.directory / f"{node.name}.toml"
            self.start_petal(node, [node.get_role(), "--node-config", str(config)], "log")
        elif (pid := self.find_pid(node)) is not None:
            os.kill(pid, SIGNALS[action])

    def select_nodes(self, selectors: frozenset[str]) -> list[Node]:
        leader_address = None
        if "leader" in selectors and any(node.group == "metadata" for node in self.nodes):
            status = run_command([*get_command_prefix(self.options), "status", "--json"])
            leader_address = next(server["address"]
                                  for server in json.loads(status)["metadata_servers"]
                                  if server["state"] == "leader")
        return [node for node in self.nodes if node.get_address() == leader_address
                or selectors & {node.name, node.group, node.rack}]


def run_steps(options: argparse.Namespace) -> None:
    """Applies each step to this host's selected nodes, at its offset from --start-at."""
    host = Host(options)
    known = {"leader"}.union(*({node.name, node.group, node.rack} for node in host.all_nodes))
    if unknown := frozenset().union(*(step.selectors for step in options.steps)) - known:
        raise BenchmarkError(f"no node, group or rack is named {', '.join(sorted(unknown))}")
    for step in sorted(options.steps, key=attrgetter("offset_s")):
        sleep_until(options.start_at + step.offset_s - _LEADER_LOOKUP_SECONDS)
        nodes = host.select_nodes(step.selectors)
        sleep_until(options.start_at + step.offset_s)
        for node in nodes:
            host.apply_action(node, step.action)


def divide_rates(rates: str, process_count: int) -> str:
    """Returns one process's share of comma-separated rates."""
    return ",".join(str(float(rate) / process_count) for rate in rates.split(","))


def start_load(options: argparse.Namespace) -> None:
    """Starts this host's `petal bench` processes, each with an equal share of the totals."""
    host = Host(options)
    generators = [node for node in host.all_nodes if node.group == "load"]
    for index, node in enumerate(generators):
        if node not in host.nodes:
            continue
        disk_count, client_count = (len(range(index, total, len(generators)))
                                    for total in (options.disks, options.clients))
        host.get_path(node, "report").unlink(missing_ok=True)
        host.start_petal(node, [
            "bench", "--json", "--interval=1s", f"--name={node.name}", f"--seed={index + 1}",
            f"--disks={disk_count}", f"--clients={client_count}",
            f"--rate={divide_rates(options.rate, len(generators))}",
            *options.bench_arguments.split()], "report")


def count_sockets(pid: int) -> int:
    socket_count = 0
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(OSError):
            socket_count += os.readlink(descriptor).startswith("socket:")
    return socket_count


def print_usage(options: argparse.Namespace) -> None:
    """Prints the mean and maximum CPU cores, memory and sockets of this host's processes."""
    host = Host(options)
    pids = [pid for node in host.nodes if (pid := host.find_pid(node)) is not None]
    starts = [(get_cpu_seconds(pid), time.monotonic()) for pid in pids]
    time.sleep(options.seconds)
    rows = [((get_cpu_seconds(pid) - start_cpu_s) / (time.monotonic() - start_time),
             get_peak_memory_mib(pid), count_sockets(pid))
            for pid, (start_cpu_s, start_time) in zip(pids, starts)]
    print(f"{len(pids)} processes", *(
        f"{name} {sum(values) / len(values):.3f} (max {max(values):.3f})"
        for name, values in zip(("cores", "peak MiB", "sockets"), zip(*rows))), sep="; ")
