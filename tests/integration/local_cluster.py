"""Runs the petal command and local clusters for the integration tests."""

import contextlib
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest

REPOSITORY = Path(__file__).resolve().parents[2]
PETAL_BINARY = Path(os.environ.get("PETAL_BINARY", REPOSITORY / "build/petal")).resolve()
RELEASED_VERSIONS = ("0.3.0", "0.4.0", "0.5.0", "0.6.0")
MAX_FEATURE_LEVEL = 4
FIRST_PORT = int(os.environ.get("PETAL_TEST_FIRST_PORT", "12000"))
PORTS_PER_CLUSTER = 40
PORT_RANGE_COUNT = 25
# Detects a hang. It is not a speed target.
TIMEOUT_SECONDS = 180
# A long command prints these once it has run for a second.
COPY_TITLE = "Comparing|Converting|Exporting|Flattening|Importing|Rolling back to|Scrubbing"
SIZE = r"[\d.]+ [KMGTP]?i?B"
PROGRESS_LINE = (
    rf"(?:{COPY_TITLE}) [^:\n]+: {SIZE}(?: of {SIZE})?, {SIZE}/s(?:, about \S+ \w+ left)?\n"
    r"|(?:(?:Converting|Draining|Removing) [^:\n]+|Waiting): .+\n")
CRASH_REPORT = re.compile(r"Sanitizer|runtime error:|invariant violated|terminate called|Assertion")
BYPASS_EVENT = re.compile(r"(storage-\d+) is (?:bypassed|down):")
# A step that the bypass of a running server disturbs this many times fails its test.
MAX_BYPASS_COUNT = 5

KIB = 1 << 10
MIB = 1 << 20
GIB = 1 << 30


def run_process(*arguments: object, **options: Any) -> "subprocess.CompletedProcess[str]":
    """Runs a command to its end, and fails on a crash report."""
    options.setdefault("timeout", TIMEOUT_SECONDS)
    result = subprocess.run(
        [str(argument) for argument in arguments], stdin=subprocess.DEVNULL, capture_output=True,
        text=True, errors="replace", **options)
    assert not CRASH_REPORT.search(result.stderr), result.stderr
    return result


def run_checked(*arguments: object, **options: Any) -> str:
    """Runs a command that must succeed, and returns its standard output."""
    result = run_process(*arguments, **options)
    assert result.returncode == 0, f"{arguments}: {result.stdout}{result.stderr}"
    return result.stdout


def run_petal(*arguments: object, **options: Any) -> str:
    return run_checked(PETAL_BINARY, *arguments, **options)


def get_release_binary(version: str) -> Path:
    """Returns the petal command of one of RELEASED_VERSIONS."""
    path = REPOSITORY / f"build/releases/petal-{version}"
    if not path.exists():
        pytest.skip(f"{path} is missing; run `make build-old-releases` in a full clone")
    return path


def get_petal_error(*arguments: object) -> str:
    """Runs a petal command that must fail with a one-line error, and returns that line."""
    result = run_process(PETAL_BINARY, *arguments)
    assert result.returncode in (1, 2), result
    match = re.fullmatch(rf"(?:{PROGRESS_LINE})*(petal: .+\n)", result.stderr)
    assert match, result.stderr
    return match[1]


def wait_until(condition: Callable[[], object], description: str) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, f"timeout while waiting until {description}"
        time.sleep(0.05)


def is_healthy(status: Any) -> bool:
    return (status["health"] == "ok"
            and status["up_device_count"] == status["device_count"]
            and all(gateway["connected"] for gateway in status["gateways"])
            and all(server["state"] in ("leader", "follower")
                    for server in status["metadata_servers"]))


def is_process_running(pid: int) -> bool:
    try:
        return "\nState:\tZ" not in Path(f"/proc/{pid}/status").read_text()
    except (FileNotFoundError, ProcessLookupError):
        return False


@contextlib.contextmanager
def reserve_ports(first_port: int = FIRST_PORT,
                  range_count: int = PORT_RANGE_COUNT) -> Iterator[int]:
    """Yields the first of PORTS_PER_CLUSTER - 1 free ports. A listener on the next is the lock."""
    for index in range(range_count):
        base_port = first_port + index * PORTS_PER_CLUSTER
        lock_port = base_port + PORTS_PER_CLUSTER - 1
        with contextlib.ExitStack() as stack:
            try:
                stack.enter_context(socket.create_server(("127.0.0.1", lock_port)))
                for port in range(base_port, lock_port):
                    socket.create_server(("127.0.0.1", port)).close()
            except OSError:
                continue
            yield base_port
            return
    raise RuntimeError(f"no free ports from {first_port}; set PETAL_TEST_FIRST_PORT")


class LocalCluster:
    """A cluster that `petal cluster` manages in `directory`."""

    def __init__(self, directory: Path, base_port: int) -> None:
        self.directory = directory
        self.base_port = base_port
        self.config_path = directory / "petal.toml"

    def create(self, *options: object, server_count: int = 3) -> None:
        self.manage("up", "--servers", server_count, "--base-port", self.base_port, *options)

    def manage(self, command: str, *arguments: object) -> str:
        """Runs `petal cluster COMMAND`. start-node disconnects a running gateway's clients."""
        if command == "start-node":
            arguments += ("--disconnect",)
        return run_petal("cluster", command, "--dir", self.directory, *arguments)

    def hand_over_gateway(self, node: str = "gateway-0") -> None:
        """Replaces the gateway's process by a successor that takes over its connections."""
        run_petal("cluster", "start-node", "--dir", self.directory, node)
        assert f"handed over to process {self.get_pid(node)} " in self.read_log(node)

    def run(self, *arguments: object) -> str:
        return run_petal("--config", self.config_path, "--timeout", 120, *arguments)

    def run_json(self, *arguments: object) -> Any:
        return json.loads(self.run(*arguments, "--json"))

    def get_error(self, *arguments: object) -> str:
        return get_petal_error("--config", self.config_path, *arguments)

    def create_attached_disk(self, name: str, size: object) -> str:
        """Returns the disk's NBD URI."""
        self.run("disk", "create", name, "--size", size)
        return self.attach_disk(name)

    def attach_disk(self, name: str, *options: str, gateway: str = "gateway-0") -> str:
        """Returns the NBD URI of the disk or snapshot."""
        return self.run("disk", "attach", name, "--gateway", gateway, *options).strip()

    def list_nodes(self, role: str = "*") -> list[str]:
        return sorted(path.parent.name for path in self.directory.glob(f"{role}-*/node.toml"))

    def get_daemon_command(self, node: str, node_directory: Path | None = None) -> list[Any]:
        """Returns the command that runs `node` in the foreground, from `node_directory` if set."""
        return [PETAL_BINARY, node.split("-")[0], "--config", self.config_path,
                "--node-config", (node_directory or self.directory / node) / "node.toml"]

    def get_pid(self, node: str) -> int:
        return int((self.directory / node / "pid").read_text())

    def read_log(self, node: str) -> str:
        path = self.directory / node / "log"
        return path.read_text(errors="replace") if path.exists() else ""

    def wait_for_log(self, node: str, text: str) -> None:
        """A daemon writes its log from a background thread, so a line can follow its effects."""
        wait_until(lambda: text in self.read_log(node), f"the log of {node} contains {text!r}")

    def kill_nodes(self, *nodes: str, signal_number: int = signal.SIGKILL) -> None:
        """Sends the signal to running nodes, and does not wait for its effect."""
        for pid in [self.get_pid(node) for node in nodes]:
            os.kill(pid, signal_number)

    def stop_node(self, node: str, signal_number: int = signal.SIGKILL) -> None:
        pid = self.get_pid(node)
        os.kill(pid, signal_number)
        wait_until(lambda: not is_process_running(pid), f"{node} exits")

    def erase_data(self, node: str) -> None:
        """Empties the data directory of a stopped node."""
        shutil.rmtree(self.directory / node / "data")
        (self.directory / node / "data").mkdir()

    def wait_for_used_bytes(self, byte_count: int) -> None:
        wait_until(lambda: self.run_json("status")["used_bytes"] == byte_count,
                   f"used_bytes is {byte_count}")

    def wait_until_healthy(self) -> None:
        """Waits for health ok with every device, gateway and metadata server present."""
        wait_until(lambda: is_healthy(self.run_json("status")), "the cluster is healthy")

    def query_healthy_cluster(self, *arguments: object,
                              is_status_healthy: Callable[[Any], bool] = is_healthy) -> Any:
        """Returns the JSON result of a read-only command for a state that `status` calls healthy.

        A server that is scheduled late can be bypassed at any time, also just after
        `wait_until_healthy`. So the command runs between two healthy results of the same epoch.
        """
        result = None

        def try_query() -> bool:
            nonlocal result
            before = self.run_json("status")
            if not is_status_healthy(before):
                return False
            result = self.run_json(*arguments)
            after = self.run_json("status")
            return is_status_healthy(after) and after["epoch"] == before["epoch"]
        wait_until(try_query, f"the cluster is healthy during {arguments}")
        return result

    def list_home_servers(self, disk: str) -> list[list[str]]:
        """Waits for health ok, and returns the servers of the replicas of each segment."""
        return [[replica["server"] for replica in segment["replicas"]]
                for segment in self.query_healthy_cluster("disk", "show", disk)["segments"]]

    def wait_for_healthy_epoch(self) -> int:
        """Returns an epoch in which the cluster is healthy and no bypass is pending."""
        def has_no_bypass(status: Any) -> bool:
            kinds = {problem["kind"] for problem in status["problem_details"]}
            return is_healthy(status) and not kinds & {"server_slow", "device_slow"}
        return int(self.query_healthy_cluster("status", is_status_healthy=has_no_bypass)["epoch"])

    def wait_for_bypass(self, start_epoch: int, description: str) -> str:
        """Returns the first server that events show as bypassed or down after `start_epoch`."""
        def list_servers() -> list[str]:
            return [match[1] for event in self.run_json("events") if event["epoch"] > start_epoch
                    and (match := BYPASS_EVENT.search(event["text"]))]
        wait_until(list_servers, description)
        return list_servers()[0]

    def kill_servers_of_healthy_cluster(self, *servers: str,
                                        signal_number: int = signal.SIGKILL) -> None:
        """Sends the signal to `servers` while no other server is bypassed.

        A bypass as slow counts as a failure, and can start between `status` and the signal. If
        the events show such a bypass, `servers` are started again and the signal is repeated.
        """
        def try_kill() -> bool:
            start_epoch = self.wait_for_healthy_epoch()
            self.kill_nodes(*servers, signal_number=signal_number)
            if self.wait_for_bypass(start_epoch, f"one of {servers} is bypassed") in servers:
                return True
            for server in servers:
                self.manage("start-node", server)
            return False
        assert any(try_kill() for _ in range(MAX_BYPASS_COUNT)), f"others precede {servers}"

    def scrub_disk(self, name: str) -> Any:
        """Returns the result of a scrub, which must succeed."""
        return self.run_json("disk", "scrub", name)

    def shut_down(self) -> None:
        """Stops every node, deletes the device files, and fails if a log has a crash report."""
        if self.config_path.exists():
            self.manage("down")
        for device in self.directory.glob("storage-*/data/device-*"):
            device.unlink()
        logs = {node: self.read_log(node) for node in self.list_nodes()}
        for node, log in logs.items():
            print(f"--- the end of the log of {node}\n{log[-2000:]}")
        for node, log in logs.items():
            if match := CRASH_REPORT.search(log):
                start = max(0, match.start() - 500)
                raise AssertionError(f"{node} crashed:\n{log[start:match.start() + 6000]}")


@contextlib.contextmanager
def manage_cluster(directory: Path) -> Iterator[LocalCluster]:
    """Yields a cluster that is not yet created, with its own ports, and shuts it down."""
    with reserve_ports() as base_port:
        cluster = LocalCluster(directory, base_port)
        try:
            yield cluster
        finally:
            cluster.shut_down()
