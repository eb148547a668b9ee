"""Checks that requests were answered, in time and without an error: P4, P7 and P8."""

import functools
import math
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from cell_data import CELLS_PER_BLOCK
from reachability import Interval, Topology, get_write_set
from record import (CLOSED_BY_CLIENT, DISCONNECTED, FAULT_KINDS, MODIFYING_KINDS, NO_SPACE,
                    UNANSWERED, Event, Record, Request, Violation)

# What a gateway answers while it stops.
SHUTDOWN_ERRORS = (DISCONNECTED, "ESHUTDOWN")
# The default of timing.read_lease.
READ_LEASE_SECONDS = 3.0
# Shorter waits are not examined.
MINIMUM_STALL_SECONDS = 0.1
# A guest may take the requests of one burst from its connections in any order.
REORDERING_SECONDS = 0.25
# The share of the stall limit that the bypass or the return of one storage server may take.
FAILOVER_SHARE = 0.25
# At any stall limit, no write may have one copy once a second server has been reachable this long.
MAX_REJOIN_SECONDS = 5.0
# These stop one storage server of a healthy cluster, unless their event has another node.
SINGLE_FAULT_NAMES = ("kill_server", "pause_server", "terminate_node", "flap_server")


class Stall(NamedTuple):
    """The longest part of a request's wait in which the promises required an answer."""

    seconds: float
    end: float
    request: Request


def list_metadata_outages(topology: Topology, gateway: str) -> list[Interval]:
    """Returns the intervals in which `gateway` is down, or has no path to a metadata majority."""
    return merge_intervals([(period.start, period.end) for period in topology.periods
                            if not topology.has_metadata_path(period, gateway)])


def list_gateway_exemptions(record: Record, topology: Topology, gateway: str) -> list[Interval]:
    """Returns the intervals in which `gateway` is down, or has restarted and cannot register."""
    return [(period.start, period.end) for period in topology.periods
            if gateway in period.down_nodes] + [
        (crash.start, end) for start, end in list_metadata_outages(topology, gateway)
        for crash in record.list_events("crash")
        if gateway in crash.nodes and crash.overlaps(start, end)]


def list_attached_loads(record: Record, disk: str, start: float, end: float) -> list[Event]:
    """Returns the load clients of `disk` that ran between `start` and `end`, before their fence."""
    return [load for load in record.list_events("load")
            if load.disk == disk and load.overlaps(start, end)
            and start <= record.fences.get(load.client_id, load).end]


def list_client_exemptions(record: Record, topology: Topology, client: Event) -> list[Interval]:
    """Returns the intervals in which `client` is fenced, or its gateway cannot acquire its disk."""
    fence = record.fences.get(client.client_id)
    intervals = [(fence.start, client.end)] if fence else []
    # A snapshot has no owner.
    for start, end in [] if client.name else list_metadata_outages(topology, client.nodes[0]):
        intervals += [(max(start, load.start), end)
                      for load in list_attached_loads(record, client.disk, start, end)
                      if load.nodes != client.nodes]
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
    return len({load.nodes[0] for load in list_attached_loads(record, disk, start, end)}) > 1


def find_unlink_time(record: Record, clone: str) -> float:
    return min((event.end for event in record.list_events("flatten")
                if event.disk == clone and not event.error), default=math.inf)


def list_segment_exemptions(record: Record, topology: Topology, gateway: str,
                            disk: str) -> dict[int, list[Interval]]:
    """Until it is flattened, a clone also needs the same segment of its parent."""
    by_segment = topology.list_unavailable_intervals(record, gateway, disk)
    if parent := record.find_parent(disk):
        unlink_time = find_unlink_time(record, disk)
        inherited = list_segment_exemptions(record, topology, gateway, parent[0])
        for segment, intervals in inherited.items():
            by_segment[segment] += [(start, min(end, unlink_time)) for start, end in intervals
                                    if start < unlink_time]
    return by_segment


@functools.cache
def group_requests_by_block(record: Record, disk: str) -> dict[int, list[Request]]:
    by_block = defaultdict(list)
    for request in record.list_requests(disk):
        for block in request.blocks:
            by_block[block].append(request)
    return by_block


def may_wait_for_parent(record: Record, request: Request) -> bool:
    """C7: a write of whole blocks and a read of the clone's own blocks need no ancestor."""
    client = record.clients[request.client_id]
    is_whole_write = (request.kind == "write"
                      and request.cell_count == len(request.blocks) * CELLS_PER_BLOCK)
    if client.kind != "load" or client.is_guest or not (is_whole_write or request.kind == "read"):
        return True
    for block in request.blocks:
        others = [other for other in group_requests_by_block(record, client.disk)[block]
                  if other is not request and other.start < request.end]
        # It may be ordered behind a request that needs an ancestor, unless both are reads.
        if any(other.start <= request.start < other.end for other in others
               if is_whole_write or other.kind in MODIFYING_KINDS):
            return True
        trim_time = max((other.end for other in others if other.kind in ("trim", "zero")),
                        default=-math.inf)
        if not is_whole_write and not any(
                other.kind == "write" and not other.error
                and trim_time < other.start and other.end < request.start for other in others):
            return True
    return False


def measure_export_stalls(record: Record, topology: Topology,
                          requests: list[Request]) -> Iterator[Stall]:
    """Measures `requests`, which have one gateway and one disk or its snapshots."""
    client = record.clients[requests[0].client_id]
    gateway, maps = client.nodes[0], record.list_maps(client.disk)
    by_gateway = list_gateway_exemptions(record, topology, gateway)
    by_client = {client_id: list_client_exemptions(record, topology, record.clients[client_id])
                 for client_id in {request.client_id for request in requests}}
    with_ancestors = list_segment_exemptions(record, topology, gateway, client.disk)
    without_ancestors = topology.list_unavailable_intervals(record, gateway, client.disk)
    # Linux holds the block device's invalidate_lock until a trim or write-zeroes completes.
    serialized = [request for request in requests if request.kind in ("trim", "zero")
                  and record.clients[request.client_id].is_guest]
    for request in requests:
        exempt = by_gateway + by_client[request.client_id]
        by_segment = (with_ancestors if not record.find_parent(client.disk)
                      or may_wait_for_parent(record, request) else without_ancestors)
        awaited = [other for other in serialized if other.start < request.start + REORDERING_SECONDS
                   and request.start < other.end] if request in serialized else [request]
        exempt += [(max(start, each.start), min(end, each.end)) for each in awaited if maps
                   for segment in each.list_segments(len(maps[0].segments))
                   for start, end in by_segment[segment] if start < each.end and each.start < end]
        yield measure_stall(request, merge_intervals(exempt))


def measure_stalls(record: Record) -> Iterator[Stall]:
    topology = Topology(record)
    requests_by_disk = defaultdict(list)
    for attempt in record.requests:
        # A repetition continues the wait of its first attempt.
        request = attempt._replace(start=attempt.first_start) if attempt.first_start else attempt
        if request.end - request.start >= MINIMUM_STALL_SECONDS:
            client = record.clients[request.client_id]
            requests_by_disk[client.nodes[0], client.disk].append(request)
    for requests in requests_by_disk.values():
        yield from measure_export_stalls(record, topology, requests)


def list_stalls(record: Record, minimum_seconds: float) -> list[Stall]:
    """Returns the stalls of all clients from `minimum_seconds` up, the longest first."""
    return sorted((stall for stall in measure_stalls(record) if stall.seconds >= minimum_seconds),
                  reverse=True)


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


def check_failover_times(record: Record, stall_limit_seconds: float) -> Iterator[Violation]:
    """F1: the failure of one storage server, without any other, has a shorter limit."""
    for stall in list_stalls(record, FAILOVER_SHARE * stall_limit_seconds):
        start = stall.end - stall.seconds
        # An earlier fault may have left a repair, an election or a lease to wait for.
        events = [event for event in record.list_events(*FAULT_KINDS, "fence", "full", "flood")
                  if event.overlaps(start - READ_LEASE_SECONDS, stall.end)]
        nodes = {node for event in events for node in event.nodes}
        if (stall.seconds < stall_limit_seconds and len(nodes) == 1
                and nodes <= Topology(record).storage_servers
                and all(event.name in SINGLE_FAULT_NAMES for event in events)):
            yield Violation("failover time", f"the {record.describe_request(stall.request)} waited "
                            f"{stall.seconds:.1f} s after {events[0].name}")


def check_attach_times(record: Record, stall_limit_seconds: float) -> Iterator[Violation]:
    """A takeover serves no client until it ends, so `disk attach` has the limit of a request."""
    topology = Topology(record)
    for attach in record.list_events("attach"):
        if attach.end - attach.start < stall_limit_seconds:
            continue
        gateway = attach.nodes[0]
        exempt = sum(topology.list_unavailable_intervals(record, gateway, attach.disk).values(),
                     list_metadata_outages(topology, gateway))
        stall = measure_stall(Request(0, "connect", 0, 0, attach.start, attach.end),
                              merge_intervals(exempt))
        if stall.seconds >= stall_limit_seconds:
            yield Violation("attach time", f"attaching {attach.disk} to {gateway} in "
                            f"[{attach.start:.6f}, {attach.end:.6f}] waited {stall.seconds:.1f} s "
                            f"after {find_stall_cause(record, stall)}")


def check_second_copies(record: Record, stall_limit_seconds: float) -> Iterator[Violation]:
    """P7: no write or trim has a write set of one server, unless no other one is reachable."""
    topology = Topology(record)
    rejoin_seconds = min(MAX_REJOIN_SECONDS, FAILOVER_SHARE * stall_limit_seconds)
    for disk_map in record.list_events("map"):
        segments = {index for index, replicas in enumerate(disk_map.segments)
                    if len(get_write_set(replicas)) == 1}
        servers = {server for replicas in disk_map.segments for server, _ in replicas}
        for request in record.list_requests(disk_map.disk) if segments else ():
            if (request.kind not in MODIFYING_KINDS or request.error
                    or not disk_map.contains(request.start, request.end)
                    or segments.isdisjoint(request.list_segments(len(disk_map.segments)))):
                continue
            reachable = servers.intersection(*(
                topology.find_possible_members(period, record.clients[request.client_id].nodes[0])
                for period in topology.periods
                if period.start < request.end and request.start - rejoin_seconds < period.end))
            if len(reachable) > 1:
                yield Violation("second copy", f"the {record.describe_request(request)} got one "
                                f"copy, although {', '.join(sorted(reachable))} were reachable")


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


def may_lack_outcome(record: Record, disk: str, write: Request) -> bool:
    """Returns whether a deposed owner may be unable to confirm or repeat `write`."""
    events = [event for event in record.list_events("snapshot", "map")
              if event.disk == disk and event.overlaps(write.start, write.end)]
    other_gateways = {load.nodes[0] for load in record.list_events("load") if load.disk == disk
                      and load.nodes != record.clients[write.client_id].nodes}
    return (any(event.kind == "snapshot" for event in events)
            or any(state != "current" for event in events
                   for segment in write.list_segments(len(event.segments))
                   for _, state in event.segments[segment])
            # The owner changes a second time.
            or any(crash.overlaps(write.start, write.end) and other_gateways & set(crash.nodes)
                   for crash in record.list_events("crash")))


@functools.cache
def list_ancestor_blocks(record: Record, disk: str) -> set[int]:
    """Returns the blocks in which an ancestor of `disk` may have data."""
    parent = record.find_parent(disk)
    if parent is None:
        return set()
    clone_time = next(event.end for event in record.list_events("disk") if event.disk == disk)
    return list_ancestor_blocks(record, parent[0]) | {
        block for request in record.list_requests(parent[0])
        if request.kind in ("write", "zero") and request.start < clone_time
        for block in request.blocks}


def may_add_whiteouts(record: Record, trim: Request) -> bool:
    """Returns whether `trim` may need space to hide an ancestor's data; see docs/capacity.md."""
    disk = record.clients[trim.client_id].disk
    if (find_unlink_time(record, disk) < trim.start
            or list_ancestor_blocks(record, disk).isdisjoint(trim.blocks)):
        return False
    snapshot_time = max((event.end for event in record.list_events("snapshot")
                         if event.disk == disk and event.start < trim.end), default=-math.inf)
    unshared_blocks = {block for write in record.list_requests(disk)
                       if write.kind == "write" and not write.error
                       and snapshot_time < write.start and write.end < trim.start
                       for block in write.blocks}
    return not unshared_blocks.issuperset(trim.blocks)


@functools.cache
def may_refuse_write(record: Record, client_id: int, handshake_end: float) -> bool:
    """Returns whether docs/nbd.md lets the gateway close that connection of a possible proxy."""
    client, requests = record.clients[client_id], record.requests_by_client[client_id]
    writes = [request for request in requests if request.handshake_end == handshake_end
              and request.kind in MODIFYING_KINDS and request.error == DISCONNECTED]
    if not writes:
        return False
    # The gateway ends the negotiation before the client sees that.
    start = max((request.start for request in requests
                 if request.kind == "connect" and request.end <= handshake_end),
                default=handshake_end)
    end = max(write.end for write in writes)
    written_cells = {cell for write in writes for cell in write.cells}
    return (is_moving(record, client.disk, start, end)
            or any(flood.disk == client.disk and flood.overlaps(start, end)
                   for flood in record.list_events("flood"))
            or any(other.client_id != client_id and other.start <= end and start <= other.end
                   and not written_cells.isdisjoint(other.cells)
                   for other in record.list_requests(client.disk)))


def is_error_expected(record: Record, request: Request, crashes: list[Event],
                      full_intervals: list[Event]) -> bool:
    if request.error == NO_SPACE:
        needs_space = request.kind in ("write", "zero") or (
            request.kind == "trim" and may_add_whiteouts(record, request))
        return needs_space and any(
            full.overlaps(request.start, request.end) for full in full_intervals)
    if request.error in (CLOSED_BY_CLIENT, UNANSWERED):
        return request.error == CLOSED_BY_CLIENT
    fence = record.fences.get(request.client_id)
    if fence and request.end >= fence.start:
        return True
    client = record.clients[request.client_id]
    gateway = client.nodes[0]
    if request.error == "EIO" and request.kind in MODIFYING_KINDS:
        # A silent owner loses a shared disk to the other gateway. A write that starts after the
        # owner's lease has ended is not sent, and must wait.
        return may_lack_outcome(record, client.disk, request) and any(
            outage.overlaps(request.start, request.end)
            and request.start <= find_latest_lease_end(record, client, outage)
            and is_moving(record, client.disk, outage.start, outage.end)
            for outage in list_silences(record, gateway))
    start = request.start
    if request.error == DISCONNECTED and request.handshake_end is not None:
        if client.may_be_proxy and may_refuse_write(record, client.client_id,
                                                    request.handshake_end):
            return True
        # Linux may close a killed process's io_uring sockets after its successor has started.
        start = request.handshake_end
    return request.error in SHUTDOWN_ERRORS and any(
        gateway in crash.nodes and (crash.overlaps(request.start, request.end)
                                    or start <= crash.start <= request.end) for crash in crashes)


def may_abort_snapshot(record: Record, snapshot: Event) -> bool:
    """Only a fence of its disk, or the failure of an owner in its group, aborts a snapshot."""
    disks = {member.disk for member in record.list_events("snapshot")
             if member.name == snapshot.name}
    # A disk without a load client, as during a move or a scan, may be attached to any gateway.
    gateways = {client.nodes[0] for disk in disks for client in (
        list_attached_loads(record, disk, snapshot.start, snapshot.end) or record.clients.values())}
    gateways |= {attach.nodes[0] for attach in record.list_events("attach")
                 if attach.disk in disks and attach.overlaps(snapshot.start, snapshot.end)}
    return any(event.disk == snapshot.disk if event.kind == "fence"
               else gateways.intersection(event.nodes)
               for event in record.list_events("outage", "crash", "fence")
               if event.overlaps(snapshot.start, snapshot.end))


def check_errors(record: Record) -> Iterator[Violation]:
    crashes, full_intervals = record.list_events("crash"), record.list_events("full")
    for request in record.requests:
        if request.error and not is_error_expected(record, request, crashes, full_intervals):
            yield Violation("unexpected error",
                            f"{request.error}: the {record.describe_request(request)}")
    for flatten in record.list_events("flatten"):
        if flatten.error and not ("no space" in flatten.error and any(
                full.overlaps(flatten.start, flatten.end) for full in full_intervals)):
            yield Violation("unexpected error",
                            f"in [{flatten.start:.6f}, {flatten.end:.6f}]: {flatten.error}")
    for snapshot in record.list_events("snapshot"):
        if snapshot.error and not may_abort_snapshot(record, snapshot):
            yield Violation("unexpected error",
                            f"in [{snapshot.start:.6f}, {snapshot.end:.6f}]: {snapshot.error}")
