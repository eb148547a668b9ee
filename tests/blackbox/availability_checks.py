"""Checks that requests were answered, in time and without an error: P4, P7 and P8."""

import itertools
from collections.abc import Iterator
from typing import NamedTuple

from record import (CLOSED_BY_CLIENT, DISCONNECTED, MODIFYING_KINDS, NO_SPACE, UNANSWERED, Event,
                    Record, Request, Violation)

Interval = tuple[float, float]

# What a gateway answers while it stops.
SHUTDOWN_ERRORS = (DISCONNECTED, "ESHUTDOWN")
# The default of timing.read_lease.
READ_LEASE_SECONDS = 3.0


class Stall(NamedTuple):
    """The longest part of a request's wait in which the promises required an answer."""

    seconds: float
    end: float
    request: Request


class Period(NamedTuple):
    """An interval in which no outage starts or ends."""

    start: float
    end: float
    down_nodes: set[str]
    has_majority: bool


def list_periods(record: Record) -> list[Period]:
    metadata_servers = set(record.list_events("cluster")[0].nodes)
    outages = record.list_events("outage", "crash")
    times = sorted({time for outage in outages for time in (outage.start, outage.end)})
    periods = []
    for start, end in itertools.pairwise(times):
        down = {node for outage in outages if outage.start <= start and end <= outage.end
                for node in outage.nodes}
        periods.append(
            Period(start, end, down, 2 * len(metadata_servers - down) > len(metadata_servers)))
    return periods


def list_exempt_intervals(record: Record, gateway: str) -> list[Interval]:
    """Returns the sorted intervals in which no promise obliges `gateway` to answer."""
    metadata_servers = set(record.list_events("cluster")[0].nodes)
    gateways = {client.nodes[0] for client in record.clients.values()}
    intervals = []
    has_failure_without_majority = False
    for start, end, down, has_majority in list_periods(record):
        storage_servers = down - metadata_servers - gateways
        # P8 holds "until something else fails", and that failure needs a majority to recover.
        has_failure_without_majority = not has_majority and (
            has_failure_without_majority or bool(storage_servers) or gateway in down)
        # Any two storage servers may hold both copies of a block.
        if gateway in down or len(storage_servers) >= 2 or has_failure_without_majority:
            intervals.append((start, end))
    return intervals


def measure_stall(request: Request, exempt_intervals: list[Interval]) -> Stall:
    stalls = []
    start = request.start
    for exempt_start, exempt_end in exempt_intervals:
        if exempt_start < request.end and exempt_end > start:
            stalls.append(Stall(exempt_start - start, exempt_start, request))
            start = exempt_end
    return max([*stalls, Stall(request.end - start, request.end, request)])


def is_moving(record: Record, disk: str, start: float, end: float) -> bool:
    """Returns whether `disk` had clients on two gateways between `start` and `end`."""
    return len({load.nodes[0] for load in record.list_events("load")
                if load.disk == disk and load.overlaps(start, end)}) > 1


def list_stalls(record: Record, minimum_seconds: float) -> list[Stall]:
    """Returns the stalls of the load clients from `minimum_seconds` up, the longest first."""
    exempt_by_gateway = {gateway: list_exempt_intervals(record, gateway)
                         for gateway in {client.nodes[0] for client in record.clients.values()}}
    without_majority = merge_intervals(
        [(period.start, period.end) for period in list_periods(record) if not period.has_majority])
    stalls = []
    for client_id, client in record.clients.items():
        exempt = list(exempt_by_gateway[client.nodes[0]])
        if fence := record.fences.get(client_id):
            exempt.append((fence.start, client.end))
        # P8 covers neither a snapshot, which may have just been attached, nor a disk that moves.
        exempt += [(start, end) for start, end in without_majority
                   if client.name or is_moving(record, client.disk, start, start)]
        exempt = merge_intervals(exempt)
        stalls += [measure_stall(request, exempt)
                   for request in record.requests_by_client[client_id]
                   if request.end - request.start >= minimum_seconds]
    return sorted((stall for stall in stalls if stall.seconds >= minimum_seconds), reverse=True)


def merge_intervals(intervals: list[Interval]) -> list[Interval]:
    merged: list[Interval] = []
    for start, end in sorted(intervals):
        if merged and start <= merged[-1][1]:
            merged[-1] = (merged[-1][0], max(merged[-1][1], end))
        else:
            merged.append((start, end))
    return merged


def find_stall_cause(record: Record, stall: Stall) -> str:
    """Returns the name of the last fault or fence that started before `stall` ended."""
    events = [event for event in record.list_events("outage", "crash", "fence")
              if event.start < stall.end]
    cause = max(events, key=lambda event: event.start, default=None)
    return "no fault" if cause is None else cause.name or cause.kind


def check_availability(record: Record, stall_limit_seconds: float) -> Iterator[Violation]:
    for stall in list_stalls(record, stall_limit_seconds):
        yield Violation("availability", f"the {record.describe_request(stall.request)} waited "
                        f"{stall.seconds:.1f} s after {find_stall_cause(record, stall)}")


def is_error_expected(record: Record, request: Request, crashes: list[Event],
                      full_intervals: list[Event]) -> bool:
    if request.error == NO_SPACE:
        return request.kind in ("write", "zero") and any(
            full.overlaps(request.start, request.end) for full in full_intervals)
    if request.error in (CLOSED_BY_CLIENT, UNANSWERED):
        return request.error == CLOSED_BY_CLIENT
    fence = record.fences.get(request.client_id)
    if fence and request.end >= fence.start:
        return True
    client = record.clients[request.client_id]
    gateway = client.nodes[0]
    if request.error == "EIO" and request.kind in MODIFYING_KINDS:
        # A silent owner loses a shared disk to the other gateway, and may not send a write again.
        # A write that starts after the owner's lease has ended is not sent, and must wait.
        return any(gateway in outage.nodes and outage.overlaps(request.start, request.end)
                   and request.start <= outage.start + READ_LEASE_SECONDS
                   and is_moving(record, client.disk, outage.start, outage.end)
                   for outage in record.list_events("outage"))
    start = request.start
    if request.error == DISCONNECTED and request.handshake_end is not None:
        # Linux may close a killed process's io_uring sockets after its successor has started.
        start = request.handshake_end
    return request.error in SHUTDOWN_ERRORS and any(
        gateway in crash.nodes and (crash.overlaps(request.start, request.end)
                                    or start <= crash.start <= request.end) for crash in crashes)


def check_errors(record: Record) -> Iterator[Violation]:
    crashes, full_intervals = record.list_events("crash"), record.list_events("full")
    for request in record.requests:
        if request.error and not is_error_expected(record, request, crashes, full_intervals):
            yield Violation("unexpected error",
                            f"{request.error}: the {record.describe_request(request)}")
    # Only a change of a disk's owner aborts a snapshot.
    gateways = {client.nodes[0] for client in record.clients.values()}
    owner_changes = [event for event in record.list_events("outage", "crash", "fence")
                     if event.kind == "fence" or gateways.intersection(event.nodes)]
    for snapshot in record.list_events("snapshot"):
        if snapshot.error and not any(
                event.overlaps(snapshot.start, snapshot.end) for event in owner_changes):
            yield Violation("unexpected error",
                            f"in [{snapshot.start:.6f}, {snapshot.end:.6f}]: {snapshot.error}")
