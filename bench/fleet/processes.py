"""Starts, signals and measures the processes of one host."""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import sys
import time
from operator import attrgetter
from pathlib import Path
from typing import Any, Iterable, NamedTuple, Sequence

from fleet.layout import GROUPS, Node, get_command_prefix, read_nodes
from harness.errors import BenchmarkError
from harness.host import get_cpu_seconds, get_peak_memory_mib, run_command, sleep_until

# A destroyed server falls silent, and `start` skips it from then on.
SIGNALS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP, "resume": signal.SIGCONT,
           "terminate": signal.SIGTERM, "destroy": signal.SIGSTOP}
ACTIONS = ("start", "remove", *SIGNALS)
_REMOVAL_TIMEOUT_SECONDS = 20
_LEADER_LOOKUP_SECONDS = 3


class Step(NamedTuple):
    offset_s: float
    action: str
    selectors: frozenset[str]


def parse_step(text: str) -> Step:
    offset_s, action, selectors = text.split(":")
    if action not in ACTIONS:
        raise ValueError(f"unknown action {action}")
    return Step(float(offset_s), action, frozenset(selectors.split(",")))


class Host:
    """The nodes at `--host`. Their pid files, logs and reports are in `--run-directory`."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.all_nodes = read_nodes(options.directory)
        self.nodes = [node for node in self.all_nodes if node.host == options.host]
        options.run_directory.mkdir(parents=True, exist_ok=True)
        options.output_directory.mkdir(parents=True, exist_ok=True)

    def list_group(self, group: str) -> list[Node]:
        """Returns the group's nodes on all hosts."""
        return [node for node in self.all_nodes if node.group == group]

    def is_coordinator(self) -> bool:
        """One host sends the administration commands, and records the cluster's status."""
        return self.list_group("load")[0] in self.nodes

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
                                       stdin=subprocess.DEVNULL, stdout=output, stderr=log,
                                       start_new_session=True)
        self.get_path(node, "pid").write_text(str(process.pid))

    def apply_action(self, node: Node, action: str) -> None:
        destruction_marker = self.get_path(node, "destroyed")
        if action == "start":
            if not destruction_marker.exists():
                config = self.options.directory / f"{node.name}.toml"
                self.start_petal(node, [node.get_role(), "--node-config", str(config)], "log")
        elif (pid := self.find_pid(node)) is not None:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, SIGNALS[action])
        if action == "destroy":
            destruction_marker.touch()

    def run_petal(self, *arguments: str) -> str:
        return run_command([*get_command_prefix(self.options), *arguments])

    def get_status(self) -> dict[str, Any]:
        """Returns {} if the cluster does not answer."""
        with contextlib.suppress(BenchmarkError):
            return dict(json.loads(self.run_petal("status", "--json")))
        return {}

    def select_nodes(self, selectors: frozenset[str]) -> list[Node]:
        leader_addresses = []
        if "leader" in selectors and any(node.group == "metadata" for node in self.nodes):
            leader_addresses = [server["address"]
                                for server in self.get_status().get("metadata_servers", [])
                                if server["state"] == "leader"]
        return [node for node in self.nodes if node.get_address() in leader_addresses
                or selectors & {"all", node.name, node.group, node.rack}]

    def remove_servers(self, names: Iterable[str]) -> None:
        """Retries, because the leader refuses until it has declared a server down."""
        deadline = time.monotonic() + _REMOVAL_TIMEOUT_SECONDS
        for name in names:
            while True:
                try:
                    self.run_petal("server", "remove", name, "--no-wait")
                    break
                except BenchmarkError as error:
                    if time.monotonic() > deadline:
                        # The remaining steps are still worth their measurement.
                        print(error, file=sys.stderr)
                        break
                    time.sleep(0.2)

    def apply_steps(self, start_time: float, steps: Sequence[Step]) -> None:
        known = {"all", "leader", *GROUPS}.union(
            *({node.name, node.rack} for node in self.all_nodes))
        if unknown := frozenset().union(*(step.selectors for step in steps)) - known:
            raise BenchmarkError(f"no node, group or rack is named {', '.join(sorted(unknown))}")
        for step in sorted(steps, key=attrgetter("offset_s")):
            sleep_until(start_time + step.offset_s - _LEADER_LOOKUP_SECONDS)
            nodes = self.select_nodes(step.selectors)
            sleep_until(start_time + step.offset_s)
            if step.action != "remove":
                for node in nodes:
                    self.apply_action(node, step.action)
            elif self.is_coordinator():
                self.remove_servers(step.selectors)


def run_steps(options: argparse.Namespace) -> None:
    """Applies each step to this host's selected nodes, at its offset from --start-at."""
    Host(options).apply_steps(options.start_at, options.steps)


def divide_rates(rates: Iterable[float], process_count: int) -> str:
    """Returns one process's share of each rate, separated by commas."""
    return ",".join(str(rate / process_count) for rate in rates)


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
