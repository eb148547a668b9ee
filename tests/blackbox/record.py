"""The record of a run: a directory of JSON lines. Times are seconds on one CLOCK_MONOTONIC.

`events.jsonl` holds the Events, and `client-N.jsonl` holds the Requests of client N.
"""

import dataclasses
import json
from collections import defaultdict
from pathlib import Path
from typing import Literal, NamedTuple

from cell_data import CELLS_PER_BLOCK

RequestKind = Literal["connect", "read", "write", "zero", "trim", "flush", "status"]
MODIFYING_KINDS = ("write", "zero", "trim")

# The values of Request.error other than an errno name.
DISCONNECTED = "ENOTCONN"
CLOSED_BY_CLIENT = "closed by the client"
UNANSWERED = "unanswered"
# A write that fails with this errno name was refused before it was sent.
NO_SPACE = "ENOSPC"

EVENT_FILE_NAME = "events.jsonl"
FAULT_KINDS = ("outage", "crash", "partition", "slowdown")
# A disk's stripes of 64 blocks go to its segments in turn.
CELLS_PER_STRIPE = 64 * CELLS_PER_BLOCK


class Request(NamedTuple):
    """`start` precedes the submission, and `end` follows the reply."""

    client_id: int
    kind: RequestKind
    first_cell: int
    cell_count: int
    start: float
    end: float
    error: str = ""
    # What a modifying request stores in its cells: a write id or ZERO.
    written_value: int = 0
    # What a successful read or block status query returned, for each cell.
    read_values: tuple[int, ...] = ()
    # When the gateway had completed the handshake of the request's connection, if recorded.
    handshake_end: float | None = None
    # For the repetition of a request after a disconnection: the `start` of the first attempt.
    first_start: float | None = None

    @property
    def cells(self) -> range:
        return range(self.first_cell, self.first_cell + self.cell_count)

    @property
    def blocks(self) -> range:
        return range(self.first_cell // CELLS_PER_BLOCK,
                     (self.cells.stop + CELLS_PER_BLOCK - 1) // CELLS_PER_BLOCK)

    def list_segments(self, segment_count: int) -> set[int]:
        return {cell // CELLS_PER_STRIPE % segment_count for cell in self.cells}


@dataclasses.dataclass
class Event:
    """An interval in which something other than an NBD request happened.

    kind       fields
    cluster    `nodes` are the metadata servers.
    disk       `disk` was created with `cell_count` cells, as a clone of `parent` if that is set.
    flatten    `disk flatten DISK` ran. `error` is set if it failed.
    load       Client `client_id` sent random requests to `disk` through gateway `nodes[0]`.
               With `is_guest`, they passed through a Linux guest. With `may_be_proxy`, the
               gateway did not count it as direct; see docs/nbd.md.
    scan       Likewise, but it read all of `disk` once, or its snapshot `name` if that is set.
    snapshot   `snapshot create DISK@NAME` ran. `error` is set if it failed.
    attach     `disk attach` attached `disk`, or one of its snapshots, to gateway `nodes[0]`.
    fence      `disk attach --force` or `disk detach` took `disk` from client `client_id`.
    outage     Fault `name` stopped or isolated `nodes`, or invalidated their data.
    crash      An outage that also closes the nodes' connections.
    partition  Fault `name` cut each of `nodes` from each of `peers`, in one direction or both.
    slowdown   Fault `name` slowed `nodes` down. It excuses nothing.
    flood      An unrecorded client read all of `disk` repeatedly.
    full       Another disk filled the cluster up to its usable capacity.
    map        `disk show` gave `generation`, and in `segments` each replica's server and state.
    expulsion  `server list` showed `nodes[0]` as expelled.
    """

    kind: Literal["cluster", "disk", "load", "scan", "snapshot", "attach", "fence", "outage",
                  "crash", "partition", "slowdown", "full", "map", "expulsion", "flatten",
                  "flood"]
    start: float
    end: float
    disk: str = ""
    name: str = ""
    nodes: list[str] = dataclasses.field(default_factory=list)
    client_id: int = 0
    cell_count: int = 0
    error: str = ""
    peers: list[str] = dataclasses.field(default_factory=list)
    generation: int = 0
    segments: list[list[list[str]]] = dataclasses.field(default_factory=list)
    is_guest: bool = False
    parent: str = ""
    may_be_proxy: bool = False

    def contains(self, start: float, end: float) -> bool:
        return self.start <= start and end <= self.end

    def overlaps(self, start: float, end: float) -> bool:
        return self.start <= end and start <= self.end


class Record:
    def __init__(self, events: list[Event], requests: list[Request]) -> None:
        self.events = events
        self.requests = requests
        self.clients = {event.client_id: event for event in self.list_events("load", "scan")}
        self.fences = {event.client_id: event for event in self.list_events("fence")}
        self.requests_by_client: dict[int, list[Request]] = defaultdict(list)
        for request in requests:
            self.requests_by_client[request.client_id].append(request)

    def list_events(self, *kinds: str) -> list[Event]:
        return [event for event in self.events if event.kind in kinds]

    def find_parent(self, disk: str) -> tuple[str, str] | None:
        """Returns the disk and the snapshot name from which `disk` was cloned."""
        for event in self.list_events("disk"):
            if event.disk == disk and event.parent:
                parent_disk, _, name = event.parent.partition("@")
                return parent_disk, name
        return None

    def list_maps(self, disk: str) -> list[Event]:
        return sorted((event for event in self.list_events("map") if event.disk == disk),
                      key=lambda event: event.start)

    def list_requests(self, disk: str, snapshot_name: str = "") -> list[Request]:
        return [request for client_id, client in self.clients.items()
                if (client.disk, client.name) == (disk, snapshot_name)
                for request in self.requests_by_client[client_id]]

    def describe_request(self, request: Request) -> str:
        client = self.clients[request.client_id]
        export = f"{client.disk}@{client.name}" if client.name else client.disk
        return (f"{request.kind} of {request.cell_count} cells at cell {request.first_cell} of "
                f"{export} through {client.nodes[0]} by client {request.client_id} "
                f"in [{request.start:.6f}, {request.end:.6f}]")


class Violation(NamedTuple):
    check: str
    description: str


def get_request_path(directory: Path, client_id: int) -> Path:
    return directory / f"client-{client_id}.jsonl"


def read_requests(directory: Path, client_id: int) -> list[Request]:
    with get_request_path(directory, client_id).open() as lines:
        requests = [Request(*json.loads(line)) for line in lines]
    return [request._replace(read_values=tuple(request.read_values)) for request in requests]


def read_record(directory: Path) -> Record:
    with (directory / EVENT_FILE_NAME).open() as lines:
        events = [Event(**json.loads(line)) for line in lines]
    requests = []
    for event in events:
        if event.kind in ("load", "scan"):
            requests += read_requests(directory, event.client_id)
    return Record(events, requests)
