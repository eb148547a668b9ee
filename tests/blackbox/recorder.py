"""Runs recording clients and administrative commands against any cluster, and logs the events."""

import contextlib
import dataclasses
import itertools
import json
import math
import os
import select
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

import nbd_client
from cell_data import BLOCK_SIZE, CELLS_PER_BLOCK
from record import EVENT_FILE_NAME, Event, get_request_path, read_requests
from workload import LOAD_PROFILE_NAMES

# Detects a hang of a command, a scan or a repair. The checker has its own bound for requests.
TIMEOUT_SECONDS = 120
DISK_SIZE = 16 << 20
CELL_COUNT = DISK_SIZE // BLOCK_SIZE * CELLS_PER_BLOCK
LIVE_SNAPSHOT_LIMIT = 4
PARENT_LOAD_SECONDS = 1.0
MAX_SCAN_COUNT = 10


class ClusterError(Exception):
    """The cluster failed a command, or did not reach a state within TIMEOUT_SECONDS."""


@dataclasses.dataclass
class Client:
    event: Event
    uri: str
    process: "subprocess.Popen[bytes]"
    unanswered_progress_count: int = 0

    def send_command(self, command: bytes) -> None:
        assert self.process.stdin is not None
        self.process.stdin.write(command)

    def request_progress(self) -> None:
        self.send_command(nbd_client.PROGRESS_COMMAND)
        self.unanswered_progress_count += 1

    def wait_for_progress(self, deadline: float) -> bool:
        """Returns whether every request_progress() was answered by `deadline`."""
        assert self.process.stdout is not None
        while self.unanswered_progress_count > 0:
            timeout = max(0, deadline - time.monotonic())
            if not select.select([self.process.stdout], [], [], timeout)[0]:
                return False
            assert self.process.stdout.read(1), f"client {self.event.client_id} exited"
            self.unanswered_progress_count -= 1
        return True


class Recorder:
    """One thread may call the snapshot methods while another calls the rest."""

    def __init__(self, petal_command: list[str], directory: Path, seed: int,
                 requests_per_second: float) -> None:
        self.petal_command = petal_command
        self.directory = directory
        self.seed = seed
        self.requests_per_second = requests_per_second
        self.gateways: list[str] = []
        self.disks: list[str] = []
        # By disk, between faults.
        self.copy_counts: dict[str, int] = {}
        # They have a load too, but no fault waits for their progress or moves them.
        self.temporary_disks: list[str] = []
        self.load_clients: dict[str, Client] = {}
        self.running_clients: dict[int, Client] = {}
        self.live_snapshots: list[tuple[str, str]] = []
        # Another thread holds this to suspend cycle_snapshots().
        self.snapshot_lock = threading.Lock()
        # It is set under snapshot_lock.
        self.is_filling = False
        # It is held for as long as a temporary clone exists.
        self.clone_lock = threading.Lock()
        self.min_clone_copy_count = 2
        # While nodes of 0.5.0 run, there are no clones, group snapshots or third copies.
        self.is_upgrading = False
        # The gateways have their default settings, and so disconnect a client at some writes.
        self.is_single_connection = False
        self.create_options: list[str] = []
        self.ids = itertools.count(1)
        directory.mkdir(parents=True)

    def log_event(self, event: Event) -> None:
        with (self.directory / EVENT_FILE_NAME).open("a") as output:
            output.write(json.dumps(dataclasses.asdict(event)) + "\n")

    @contextlib.contextmanager
    def log_interval(self, kind: Any, **fields: Any) -> Iterator[Event]:
        event = Event(kind, time.monotonic(), 0, **fields)
        try:
            yield event
        finally:
            event.end = time.monotonic()
            self.log_event(event)

    def run_petal(self, *arguments: object, timeout: float = TIMEOUT_SECONDS) -> str:
        command = [*self.petal_command, "--timeout", str(timeout), *map(str, arguments)]
        try:
            result = subprocess.run(command, capture_output=True, text=True, timeout=timeout + 60)
        except subprocess.TimeoutExpired as error:
            raise ClusterError(str(error)) from error
        if result.returncode != 0:
            raise ClusterError(f"petal {' '.join(map(str, arguments))}: {result.stderr.strip()}")
        return result.stdout.strip()

    def get_status(self) -> Any:
        return json.loads(self.run_petal("status", "--json"))

    def get_disk(self, disk: str) -> Any:
        return json.loads(self.run_petal("disk", "show", disk, "--json"))

    def list_disks(self, copy_count: int) -> list[str]:
        return [disk for disk in self.disks if self.copy_counts[disk] == copy_count]

    def wait_for_status(self, condition: Callable[[Any], bool], description: str) -> None:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not condition(status := self.get_status()):
            if time.monotonic() > deadline:
                raise ClusterError(f"timeout while waiting until {description}: {status}")
            time.sleep(0.05)

    def create_disk(self, disk: str, copy_count: int = 2) -> None:
        with self.log_interval("disk", disk=disk, cell_count=CELL_COUNT):
            self.run_petal("disk", "create", disk, "--size", DISK_SIZE, "--copies", copy_count,
                           *self.create_options)

    def create_clone(self, disk: str, parent_disk: str, copy_count: int) -> str:
        """Clones a new snapshot, and returns its full name; "" if the snapshot was aborted."""
        if not (name := self.record_snapshot(parent_disk)):
            return ""
        self.scan_snapshot(parent_disk, name, self.gateways[0])
        parent = f"{parent_disk}@{name}"
        with self.log_interval("disk", disk=disk, cell_count=CELL_COUNT, parent=parent):
            self.run_petal("disk", "clone", parent, f"new-{disk}", "--copies", copy_count)
            self.run_petal("disk", "rename", f"new-{disk}", disk)
        return parent

    def start_load(self, disk_count: int, gateways: list[str], metadata_servers: list[str],
                   copy_counts: Sequence[int] = (2, 3)) -> None:
        """The disks take `copy_counts` in turn, from an index that depends on the seed."""
        self.gateways = gateways
        self.log_event(Event("cluster", time.monotonic(), time.monotonic(), nodes=metadata_servers))
        for index in range(disk_count):
            disk = f"check-{self.seed}-{index}"
            self.copy_counts[disk] = (2 if self.is_upgrading else
                                      copy_counts[(self.seed + index) % len(copy_counts)])
            if index % 4 < 2 or self.is_upgrading:
                self.create_disk(disk, self.copy_counts[disk])
            else:
                # It has the same copy count.
                parent_disk = self.disks[index - 2]
                self.wait_for_progress([parent_disk], TIMEOUT_SECONDS)
                time.sleep(PARENT_LOAD_SECONDS)
                self.create_clone(disk, parent_disk, self.copy_counts[disk])
            self.disks.append(disk)
            self.load_clients[disk] = self.start_client(
                "load", disk, gateways[index % len(gateways)])

    def get_profile_name(self, disk: str) -> str:
        index = self.disks.index(disk) if disk in self.disks else 0
        return LOAD_PROFILE_NAMES[index % len(LOAD_PROFILE_NAMES)]

    def attach_export(self, export: str, gateway: str, *options: str) -> str:
        with self.log_interval("attach", disk=export.partition("@")[0], nodes=[gateway]):
            return self.run_petal("disk", "attach", export, "--gateway", gateway, *options)

    def attach_for_load(self, disk: str, gateway: str, *options: str) -> str:
        """Returns the NBD URI for a new load client."""
        return self.attach_export(disk, gateway, *options)

    def start_client(self, kind: Any, disk: str, gateway: str, *attach_options: str,
                     snapshot_name: str = "") -> Client:
        export = f"{disk}@{snapshot_name}" if snapshot_name else disk
        attach = self.attach_for_load if kind == "load" else self.attach_export
        uri = attach(export, gateway, *attach_options)
        client_id = next(self.ids)
        settings = nbd_client.ClientSettings(
            client_id, uri, str(get_request_path(self.directory, client_id)), CELL_COUNT,
            "scan" if kind == "scan" else self.get_profile_name(disk),
            self.seed * 100_000 + client_id,
            math.inf if kind == "scan" else self.requests_per_second, TIMEOUT_SECONDS,
            self.is_single_connection)
        event = Event(kind, time.monotonic(), 0, disk, snapshot_name, [gateway], client_id,
                      may_be_proxy=self.is_single_connection)
        process = subprocess.Popen(
            [sys.executable, nbd_client.__file__, json.dumps(dataclasses.asdict(settings))],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        self.running_clients[client_id] = Client(event, uri, process)
        return self.running_clients[client_id]

    def stop_client(self, client: Client) -> None:
        client.process.communicate()
        del self.running_clients[client.event.client_id]
        client.event.end = time.monotonic()
        self.log_event(client.event)
        assert client.process.returncode == os.EX_OK, f"client {client.event.client_id} failed"

    def stop_clients(self) -> None:
        for client in list(self.running_clients.values()):
            self.stop_client(client)

    def get_gateway(self, disk: str) -> str:
        return self.load_clients[disk].event.nodes[0]

    def wait_for_progress(self, disks: list[str], timeout: float) -> bool:
        """Returns whether each disk ended its requests in flight, and some more, in time."""
        deadline = time.monotonic() + timeout
        for disk in disks:
            self.load_clients[disk].request_progress()
        return all([self.load_clients[disk].wait_for_progress(deadline) for disk in disks])

    def start_move(self, disk: str, is_forced: bool) -> Client:
        """Starts a second client on the next gateway, and returns the first, which still runs."""
        old_client = self.load_clients[disk]
        index = self.gateways.index(self.get_gateway(disk))
        gateway = self.gateways[(index + 1) % len(self.gateways)]
        if is_forced:
            with self.log_interval("fence", disk=disk, client_id=old_client.event.client_id):
                self.attach_export(disk, gateway, "--force")
        self.load_clients[disk] = self.start_client(
            "load", disk, gateway, "--force" if is_forced else "--shared")
        self.wait_for_progress([disk], TIMEOUT_SECONDS)
        return old_client

    def detach_client(self, client: Client) -> None:
        """Ends the attachment of `client`, which keeps running and reconnecting."""
        disk, gateway = client.event.disk, client.event.nodes[0]
        with self.log_interval("fence", disk=disk, client_id=client.event.client_id):
            self.run_repeatable_command("disk", "detach", disk, "--gateway", gateway)

    def finish_move(self, old_client: Client) -> None:
        self.stop_client(old_client)
        disk, gateway = old_client.event.disk, old_client.event.nodes[0]
        self.run_repeatable_command("disk", "detach", disk, "--gateway", gateway)

    def run_repeatable_command(self, *arguments: str) -> None:
        """Runs a detach or a delete. The absence of its object is not an error."""
        try:
            self.run_petal(*arguments)
        except ClusterError as error:
            if not any(text in str(error) for text in ("not attached", "unknown snapshot")):
                raise

    def wait_for_scan(self, client: Client) -> None:
        with contextlib.suppress(subprocess.TimeoutExpired):
            client.process.wait(TIMEOUT_SECONDS)
        self.stop_client(client)

    def scan_completely(self, disk: str, gateway: str, snapshot_name: str = "") -> None:
        """Repeats a scan with a failed read. The checker examines the errors of each attempt."""
        for _ in range(MAX_SCAN_COUNT):
            client = self.start_client("scan", disk, gateway, snapshot_name=snapshot_name)
            self.wait_for_scan(client)
            requests = read_requests(self.directory, client.event.client_id)
            if not any(request.error for request in requests if request.kind == "read"):
                return

    def scan_disks(self, min_copy_count: int = 2) -> None:
        for client in [self.start_client("scan", disk, self.get_gateway(disk))
                       for disk in self.disks if self.copy_counts[disk] >= min_copy_count]:
            self.wait_for_scan(client)

    def compare_copies(self) -> None:
        """Raises ClusterError if the copies of a disk or of one of its snapshots differ."""
        self.wait_for_status(lambda status: bool(status["health"] == "ok"), "health is ok")
        for disk in self.disks:
            self.run_petal("disk", "scrub", disk)

    def record_snapshot(self, *disks: str) -> str:
        """Creates a snapshot of all `disks`, and returns its name; "" if the command failed."""
        name = f"snapshot-{next(self.ids)}"
        with contextlib.ExitStack() as stack:
            events = [stack.enter_context(self.log_interval("snapshot", disk=disk, name=name))
                      for disk in disks]
            try:
                self.run_petal("snapshot", "create", *(f"{disk}@{name}" for disk in disks))
            except ClusterError as error:
                for event in events:
                    event.error = str(error)
                return ""
        return name

    def create_snapshot(self, *disks: str) -> None:
        if name := self.record_snapshot(*disks):
            self.live_snapshots += [(disk, name) for disk in disks]

    def scan_snapshot(self, disk: str, name: str, gateway: str) -> None:
        self.scan_completely(disk, gateway, name)
        self.run_repeatable_command("disk", "detach", f"{disk}@{name}", "--gateway", gateway)

    def rotate_snapshots(self, index: int) -> None:
        group_size = 2 if index % 3 == 0 and not self.is_upgrading else 1
        self.create_snapshot(*self.disks[index % len(self.disks):][:group_size])
        while len(self.live_snapshots) > LIVE_SNAPSHOT_LIMIT:
            # Not always the oldest, so that layers in the middle are deleted too.
            disk, name = self.live_snapshots.pop(index * index % 7 % len(self.live_snapshots))
            self.scan_snapshot(disk, name, self.gateways[index // 3 % len(self.gateways)])
            self.run_repeatable_command("snapshot", "delete", f"{disk}@{name}")

    def cycle_snapshots(self, stop: threading.Event, interval_seconds: float) -> None:
        """Creates snapshots until `stop` is set, and reads each before it deletes it."""
        for index in itertools.count():
            if stop.wait(interval_seconds):
                return
            with self.snapshot_lock:
                self.rotate_snapshots(index)

    def scan_live_snapshots(self) -> None:
        for disk, name in self.live_snapshots:
            self.scan_snapshot(disk, name, self.gateways[0])
