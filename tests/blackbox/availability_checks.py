"""Checks that requests were answered, in time and without an error: P4, P7 and P8."""

import bisect
import functools
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from reachability import Interval, Topology
from record import (CLOSED_BY_CLIENT, DISCONNECTED, FAULT_KINDS, MODIFYING_KINDS, NO_SPACE,
                    UNANSWERED, Event, Record, Request, Violation)

# What a gateway answers while it stops.
SHUTDOWN_ERRORS = (DISCONNECTED, "ESHUTDOWN")
# The default of timing.read_lease.
READ_LEASE_SECONDS = 3.0
# Shorter waits are not examined.
MINIMUM_STALL_SECONDS = 0.1
# A gateway may read the requests of one burst from its connections in any order.
REORDERING_SECONDS = 0.05


class Stall(NamedTuple):
    """The longest part of a request's wait in which the promises required an answer."""

    seconds: float
    end: float
    request: Request
    # The same, if a wait behind a conflicting request without a reachable copy counts too.
    seconds_with_ordering: float = 0


def list_gateway_exemptions(topology: Topology, gateway: str) -> list[Interval]:
    """Returns the intervals in which no promise obliges `gateway` to answer any request."""
    intervals = []
    has_failure_without_majority = False
    for period in topology.periods:
        # P8 holds "until something else fails", and that failure needs a majority to recover.
        has_failure_without_majority = not topology.can_elect_leader(period) and (
            has_failure_without_majority
            or not all(period.has_link(gateway, server) for server in topology.storage_servers))
        if gateway in period.down_nodes or has_failure_without_majority:
            intervals.append((period.start, period.end))
    return intervals


def list_client_exemptions(record: Record, topology: Topology, client: Event) -> list[Interval]:
    """Returns the intervals in which `client` is fenced, or its gateway cannot open its export."""
    gateway = client.nodes[0]
    fence = record.fences.get(client.client_id)
    intervals = [(fence.start, client.end)] if fence else []
    # P8 covers neither a snapshot, which may have just been attached, nor a disk that moves.
    for start, end in merge_intervals([(period.start, period.end) for period in topology.periods
                                       if not topology.has_metadata_path(period, gateway)]):
        if client.name:
            intervals.append((start, end))
        intervals += [(max(start, load.start), end) for load in record.clients.values()
                      if (load.kind, load.disk) == ("load", client.disk)
                      and load.nodes != client.nodes and load.overlaps(start, end)]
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


def has_conflict(first: Request, second: Request) -> bool:
    return ((first.kind in MODIFYING_KINDS or second.kind in MODIFYING_KINDS)
            and max(first.blocks.start, second.blocks.start)
            < min(first.blocks.stop, second.blocks.stop))


def propagate_exemptions(requests: list[Request],
                         exemptions: list[list[Interval]]) -> list[list[Interval]]:
    """Extends `exemptions` along the order in which one gateway applies conflicting requests.

    `requests` are sorted by their start, and `exemptions` has an entry for each.
    """
    exemptions = list(exemptions)
    starts = [request.start for request in requests]
    changed_indexes = [index for index, intervals in enumerate(exemptions) if intervals]
    while changed_indexes:
        index = changed_indexes.pop()
        earlier = requests[index]
        for later_index in range(bisect.bisect(starts, earlier.start - REORDERING_SECONDS),
                                 bisect.bisect(starts, earlier.end)):
            if has_conflict(earlier, requests[later_index]):
                merged = merge_intervals(exemptions[later_index] + exemptions[index])
                if merged != exemptions[later_index]:
                    exemptions[later_index] = merged
                    changed_indexes.append(later_index)
    return exemptions


def measure_export_stalls(record: Record, topology: Topology,
                          requests: list[Request]) -> Iterator[Stall]:
    """Measures `requests`, which have one export and one gateway and are sorted by their start."""
    client = record.clients[requests[0].client_id]
    gateway, maps = client.nodes[0], record.list_maps(client.disk)
    by_gateway = list_gateway_exemptions(topology, gateway)
    by_client = {client_id: list_client_exemptions(record, topology, record.clients[client_id])
                 for client_id in {request.client_id for request in requests}}
    by_segment = topology.list_unreachable_intervals(gateway, maps)
    by_request = [
        merge_intervals([(max(start, request.start), min(end, request.end))
                         for segment in request.list_segments(len(maps[0].segments))
                         for start, end in by_segment[segment]
                         if start < request.end and request.start < end] if maps else [])
        for request in requests]
    for request, own, inherited in zip(requests, by_request,
                                       propagate_exemptions(requests, by_request)):
        exempt = by_gateway + by_client[request.client_id]
        yield measure_stall(request, merge_intervals(exempt + inherited))._replace(
            seconds_with_ordering=measure_stall(request, merge_intervals(exempt + own)).seconds)


def measure_stalls(record: Record) -> Iterator[Stall]:
    topology = Topology(record)
    requests_by_export = defaultdict(list)
    for request in record.requests:
        if request.end - request.start >= MINIMUM_STALL_SECONDS:
            client = record.clients[request.client_id]
            requests_by_export[client.nodes[0], client.disk, client.name].append(request)
    for requests in requests_by_export.values():
        yield from measure_export_stalls(record, topology,
                                         sorted(requests, key=lambda request: request.start))


def list_stalls(record: Record, minimum_seconds: float) -> list[Stall]:
    """Returns the stalls of all clients from `minimum_seconds` up, the longest first."""
    return sorted((stall for stall in measure_stalls(record) if stall.seconds >= minimum_seconds),
                  reverse=True)


def count_ordered_stalls(record: Record, stall_limit_seconds: float) -> int:
    """Counts the requests that only a wait behind a conflicting request keeps under the limit."""
    return sum(stall.seconds < stall_limit_seconds <= stall.seconds_with_ordering
               for stall in measure_stalls(record))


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
    events = [event for event in record.list_events(*FAULT_KINDS, "fence")
              if event.start < stall.end]
    cause = max(events, key=lambda event: event.start, default=None)
    return "no fault" if cause is None else cause.name or cause.kind


def check_availability(record: Record, stall_limit_seconds: float) -> Iterator[Violation]:
    for stall in list_stalls(record, stall_limit_seconds):
        yield Violation("availability", f"the {record.describe_request(stall.request)} waited "
                        f"{stall.seconds:.1f} s after {find_stall_cause(record, stall)}")


@functools.cache
def list_silences(record: Record, gateway: str) -> list[Event]:
    """Returns the faults that stopped `gateway`, or cut its every path to the metadata servers."""
    topology = Topology(record)
    metadata_servers = set(topology.metadata_servers)
    return [event for event in record.list_events("outage") if gateway in event.nodes] + [
        event for event in record.list_events("partition")
        if any(gateway in side and metadata_servers.issubset(other_side)
               for side, other_side in [(event.nodes, event.peers), (event.peers, event.nodes)])
        and not all(topology.has_metadata_path(period, gateway) for period in topology.periods
                    if event.contains(period.start, period.end))]


def find_latest_lease_end(record: Record, client: Event, silence: Event) -> float:
    """Returns the time by which the read lease of `client`'s silent gateway has ended."""
    lease_end = silence.start + READ_LEASE_SECONDS
    if silence.kind != "partition":
        return lease_end
    # The storage servers renew the lease until a takeover, and the new owner waits for its end.
    return max(lease_end, min(
        (request.end for request in record.list_requests(client.disk)
         if record.clients[request.client_id].nodes != client.nodes and request.cell_count
         and request.end > silence.start and not request.error), default=lease_end))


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
        return any(outage.overlaps(request.start, request.end)
                   and request.start <= find_latest_lease_end(record, client, outage)
                   and is_moving(record, client.disk, outage.start, outage.end)
                   for outage in list_silences(record, gateway))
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
