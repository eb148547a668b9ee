"""Derives, from a record, when a gateway could not reach all acknowledged data of a segment."""

import bisect
import itertools
import math
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from record import MODIFYING_KINDS, Event, Record

Interval = tuple[float, float]
# The servers that hold one group of a segment's acknowledged writes.
Holders = frozenset[str]


class Period(NamedTuple):
    """An interval in which no outage or partition starts or ends."""

    start: float
    end: float
    down_nodes: set[str]
    # TCP needs both directions, so a one-way partition cuts a link too.
    cut_links: set[frozenset[str]]

    def has_link(self, first: str, second: str) -> bool:
        link = frozenset((first, second))
        return self.down_nodes.isdisjoint(link) and link not in self.cut_links


class Topology:
    def __init__(self, record: Record) -> None:
        self.metadata_servers = record.list_events("cluster")[0].nodes
        self.storage_servers = {server for event in record.list_events("map")
                                for replicas in event.segments for server, _ in replicas}
        self.gateways = {client.nodes[0] for client in record.clients.values()}
        outages = record.list_events("outage", "crash")
        partitions = record.list_events("partition")
        times = sorted({time for event in outages + partitions
                        for time in (event.start, event.end)})
        self.periods = [
            Period(start, end,
                   {node for event in outages if event.contains(start, end)
                    for node in event.nodes},
                   {frozenset(link) for event in partitions if event.contains(start, end)
                    for link in itertools.product(event.nodes, event.peers)})
            for start, end in itertools.pairwise(times)]

    def has_majority(self, period: Period, node: str) -> bool:
        """Returns whether `node` reaches a majority of the metadata servers."""
        link_count = sum(period.has_link(node, server) for server in self.metadata_servers)
        return 2 * link_count > len(self.metadata_servers)

    def has_metadata_path(self, period: Period, gateway: str) -> bool:
        """Returns whether `gateway` reaches a majority directly or through nested tunnels."""
        nodes = [gateway]
        for node in nodes:
            peers = self.storage_servers if node in self.gateways else self.gateways
            nodes += [peer for peer in peers if peer not in nodes and period.has_link(node, peer)]
        return any(self.has_majority(period, node) for node in nodes)

    def can_elect_leader(self, period: Period) -> bool:
        return any(self.has_majority(period, server) for server in self.metadata_servers)

    def find_reachable_servers(self, period: Period, gateway: str) -> set[str]:
        """Returns the storage servers that `gateway` reaches directly or through one relay."""
        relays = [server for server in self.storage_servers if period.has_link(gateway, server)]
        return {server for server in self.storage_servers
                if any(period.has_link(relay, server) for relay in relays)}

    def find_possible_members(self, period: Period, gateway: str) -> set[str]:
        """Returns the storage servers that `gateway` reaches, or that its leader reports."""
        servers = self.find_reachable_servers(period, gateway)
        if self.has_majority(period, gateway) and self.can_elect_leader(period):
            servers |= {server for server in self.storage_servers
                        if self.has_majority(period, server)}
        return servers

    def list_unavailable_intervals(self, record: Record, gateway: str,
                                   disk: str) -> dict[int, list[Interval]]:
        """Returns, by segment index, the intervals in which neither P4 nor P8 covers a segment."""
        intervals: dict[int, list[Interval]] = defaultdict(list)
        history = list(generate_holder_history(record, disk))
        # P8 holds "until something else fails", and that failure needs a majority to recover.
        failed_segments: set[int] = set()
        for period in self.periods:
            reachable = self.find_reachable_servers(period, gateway)
            if has_leader := self.can_elect_leader(period):
                failed_segments.clear()
            for event, end, holders_by_segment in history:
                if event.start >= period.end or period.start >= end:
                    continue
                for segment, groups in enumerate(holders_by_segment):
                    if not has_leader and not get_write_set(event.segments[segment]) <= reachable:
                        failed_segments.add(segment)
                    # Writes without any holder are the cluster's error, not the fault's effect.
                    if segment in failed_segments or any(
                            holders and holders.isdisjoint(reachable) for holders in groups):
                        intervals[segment].append(
                            (max(event.start, period.start), min(end, period.end)))
        return intervals


def get_write_set(replicas: list[list[str]]) -> Holders:
    return Holders(server for server, state in replicas if state != "offline")


def update_holders(holders: Holders, replicas: list[list[str]]) -> set[Holders]:
    """Returns the possible holders of the writes of `holders`, once the map has `replicas`."""
    servers = {server for server, _ in replicas}
    remaining = holders & servers | {server for server, state in replicas if state == "current"}
    if holders <= servers or len(remaining) != 1:
        return {remaining}
    # A holder may leave only while two others are current. The samples may have missed that state,
    # and do not show which server was the second.
    return {remaining | {server} for server in servers - remaining or holders - servers}


def generate_holder_history(record: Record,
                            disk: str) -> Iterator[tuple[Event, float, list[set[Holders]]]]:
    """Yields each map of `disk`, the time until which it counts, and each segment's holders.

    A write is held by its write set, and by every replica that becomes current later. A server
    holds it until it leaves the map, whatever its state is, and whoever owns the disk.
    """
    maps = record.list_maps(disk)
    if not maps:
        return
    writes = sorted((request for request in record.list_requests(disk)
                     if request.kind in MODIFYING_KINDS and not request.error),
                    key=lambda request: request.end)
    times = [request.end for request in writes]
    groups: list[set[Holders]] = [{Holders()} for _ in maps[0].segments]
    for event, start, end in zip(maps, [-math.inf, *(earlier.end for earlier in maps)],
                                 [*(later.start for later in maps[1:]), math.inf]):
        # A write between two samples counts for both maps.
        written_segments = {
            segment for write in writes[bisect.bisect(times, start):bisect.bisect(times, end)]
            for segment in write.list_segments(len(groups))}
        for segment, replicas in enumerate(event.segments):
            groups[segment] = {updated for holders in groups[segment]
                               for updated in update_holders(holders, replicas)}
            if segment in written_segments:
                groups[segment].add(get_write_set(replicas))
        yield event, end, list(groups)
