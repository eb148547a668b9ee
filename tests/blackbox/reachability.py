"""Derives, from a record's faults and maps, when a gateway could reach no copy of a segment."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from record import Event, Record

Interval = tuple[float, float]
# Servers that together hold every acknowledged write of a segment.
Copy = frozenset[str]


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

    def list_unreachable_intervals(self, gateway: str,
                                   maps: list[Event]) -> dict[int, list[Interval]]:
        """Returns, by segment index, the intervals in which `gateway` reaches no copy."""
        intervals: dict[int, list[Interval]] = defaultdict(list)
        history = list(generate_copy_history(maps))
        for period in self.periods:
            reachable = self.find_reachable_servers(period, gateway)
            for (start, end), copies_by_segment in history:
                if start < period.end and period.start < end:
                    for segment, copies in enumerate(copies_by_segment):
                        # A map without any copy is the cluster's error, not the fault's effect.
                        if copies and not any(copy <= reachable for copy in copies):
                            intervals[segment].append(
                                (max(start, period.start), min(end, period.end)))
        return intervals


def find_copies(replicas: list[list[str]], previous_copies: set[Copy]) -> set[Copy]:
    """Returns a segment's copies as P4 defines them, given those of the same owner's last map.

    A spare covers a replica if it appeared when that replica ceased to be current, and has been
    a spare since.
    """
    def list_servers(*states: str) -> list[str]:
        return [server for server, state in replicas if state in states]

    copies = {Copy([server]) for server in list_servers("current")}
    copies.update(map(Copy, itertools.product(list_servers("merging"), list_servers("spare"))))
    for absent, spare in itertools.product(list_servers("offline", "syncing"),
                                           list_servers("spare")):
        if previous_copies & {Copy([absent]), Copy([absent, spare])}:
            copies.add(Copy([absent, spare]))
    return copies


def generate_copy_history(maps: list[Event]) -> Iterator[tuple[Interval, list[set[Copy]]]]:
    """Yields each segment's copies for each of one disk's `maps`, which counts until the next."""
    copies: list[set[Copy]] = []
    generation = None
    for event, end in zip(maps, [*(later.start for later in maps[1:]), math.inf]):
        if event.generation != generation:
            generation, copies = event.generation, [set() for _ in event.segments]
        copies = list(map(find_copies, event.segments, copies))
        yield (event.start, end), copies
