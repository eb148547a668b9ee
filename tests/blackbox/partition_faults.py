"""Network partitions on a NamespaceCluster, each combined with a failure or a change of owner."""

import contextlib
import itertools
import time
from collections.abc import Iterator
from typing import NamedTuple

from local_faults import EXPULSION_SECONDS, FaultInjector, list_fault_names
from namespace_cluster import NamespaceCluster
from reachability import Topology
from record import Event, Record

ONE_WAY_PROBABILITY = 0.4
# Between the two parts of a fault: before any detection, after a bypass, and after a tunnel.
DELAY_CHOICES_SECONDS = (0, 0.1, 0.5, 2)


class Partition(NamedTuple):
    name: str
    nodes: list[str]
    peers: list[str]


class PartitionInjector(FaultInjector):
    def sleep_between_steps(self) -> None:
        time.sleep(self.random.choice(DELAY_CHOICES_SECONDS))

    def list_named_partitions(self, server: str) -> list[Partition]:
        metadata, servers = self.nodes.metadata_servers, self.nodes.storage_servers
        gateways = self.nodes.gateways
        others = [other for other in servers if other != server]
        gateway, leader = self.random.choice(gateways), self.nodes.find_leader()
        followers = [member for member in metadata if member != leader]
        return [
            Partition("server|metadata", [server], metadata),
            Partition("three_servers|metadata", [server, *self.random.sample(others, 2)], metadata),
            Partition("server|metadata+servers", [server], metadata + others),
            Partition("server|metadata+gateways", [server], metadata + gateways),
            Partition("server|servers", [server], others),
            Partition("server+gateways|metadata", [server, *gateways], metadata),
            Partition("gateway|metadata", [gateway], metadata),
            Partition("gateway|metadata+server", [gateway], [*metadata, server]),
            Partition("gateway|three_servers", [gateway], [server, *self.random.sample(others, 2)]),
            Partition("leader|servers", [leader], servers),
            Partition("leader|gateways", [leader], gateways),
            Partition("leader|servers+gateways", [leader], servers + gateways),
            Partition("leader|follower", [leader], followers[:1]),
            Partition("leader|followers", [leader], followers),
            Partition("servers|metadata", servers, metadata)]

    def is_tolerated(self, partition: Partition, failed_servers: list[str]) -> bool:
        """Returns whether every gateway has a path to the leader and to every running server."""
        servers, gateways = self.nodes.storage_servers, self.nodes.gateways
        topology = Topology(Record([
            Event("cluster", 0, 0, nodes=self.nodes.metadata_servers),
            Event("map", 0, 0, segments=[[[server, "current"] for server in servers]]),
            *(Event("load", 0, 1, nodes=[gateway], client_id=index)
              for index, gateway in enumerate(gateways)),
            Event("outage", 0, 1, nodes=failed_servers),
            Event("partition", 0, 1, nodes=partition.nodes, peers=partition.peers)], []))
        (period,) = topology.periods
        running_servers = set(servers) - set(failed_servers)
        return all(topology.has_metadata_path(period, gateway)
                   and topology.find_reachable_servers(period, gateway) == running_servers
                   for gateway in gateways)

    def create_random_partition(self) -> Partition:
        """Assigns each node to one of the two sides or to neither. The metadata servers agree."""
        partition = Partition("random", [], [])
        other_nodes = self.nodes.storage_servers + self.nodes.gateways
        for group in [self.nodes.metadata_servers, *([node] for node in other_nodes)]:
            self.random.choice([partition.nodes, partition.peers] * 2 + [[]]).extend(group)
        return partition

    @contextlib.contextmanager
    def cut_links(self, partition: Partition) -> Iterator[None]:
        assert isinstance(self.nodes.cluster, NamespaceCluster)
        senders, receivers = self.random.sample([partition.nodes, partition.peers], 2)
        links = list(itertools.product(senders, receivers))
        is_one_way = self.random.random() < ONE_WAY_PROBABILITY
        if not is_one_way:
            links += itertools.product(receivers, senders)
        print(f"  {partition.name}: {senders} {'->' if is_one_way else '<->'} {receivers}",
              flush=True)
        with self.recorder.log_interval("partition", name=self.name, nodes=senders,
                                        peers=receivers), self.nodes.cluster.drop_packets(links):
            yield

    def cut_tolerated_links(self, server: str,
                            failed_servers: list[str]) -> contextlib.AbstractContextManager[None]:
        is_random = self.random.random() < 0.5
        while True:
            partition = (self.create_random_partition() if is_random
                         else self.random.choice(self.list_named_partitions(server)))
            if partition.nodes and partition.peers and self.is_tolerated(partition, failed_servers):
                return self.cut_links(partition)

    @contextlib.contextmanager
    def partition_and_fail_neighbour(self) -> Iterator[str]:
        """Starts both faults in either order. Yields the server that has a segment's last copy."""
        server, neighbour = self.random.sample(self.choose_neighbours(), 2)
        faults = [self.cut_tolerated_links(server, [neighbour]), self.kill_or_pause_node(neighbour)]
        with contextlib.ExitStack() as stack:
            for fault in self.random.sample(faults, len(faults)):
                stack.enter_context(fault)
                self.sleep_between_steps()
            yield server
            self.wait_for_progress()

    def inject_partition_and_fail_neighbour(self) -> None:
        with self.partition_and_fail_neighbour():
            pass

    def inject_partition_and_restart_survivor(self) -> None:
        with self.partition_and_fail_neighbour() as server:
            self.restart_quickly([server])

    def inject_partition_and_restart_gateway(self) -> None:
        with self.partition_and_fail_neighbour():
            self.inject_kill_gateway()

    def inject_partition_and_kill_leader(self) -> None:
        with self.partition_and_fail_neighbour():
            self.inject_kill_leader()

    def inject_partition_and_move(self) -> None:
        with self.partition_and_fail_neighbour():
            self.random.choice([self.inject_move_shared, self.inject_move_forced])()

    def inject_partition_and_restart_server(self) -> None:
        """The server restarts behind the partition, and only then does its neighbour fail."""
        server, neighbour = self.random.sample(self.choose_neighbours(), 2)
        with self.cut_tolerated_links(server, [neighbour]):
            self.sleep_between_steps()
            self.restart_quickly([server])
            self.sleep_between_steps()
            with self.kill_or_pause_node(neighbour):
                self.wait_for_progress()

    def inject_partition_until_expulsion(self) -> None:
        with self.cut_tolerated_links(self.choose_server(), []):
            time.sleep(EXPULSION_SECONDS + 1)
            self.wait_for_progress()

    def inject_isolate_owner(self) -> None:
        """A gateway loses all other nodes, and the other gateway takes one of its disks."""
        disk = self.random.choice(self.recorder.disks)
        isolated = [self.recorder.get_gateway(disk)]
        others = [node for node in self.nodes.cluster.list_nodes() if node not in isolated]
        with self.cut_links(Partition("gateway|others", isolated, others)):
            self.sleep_between_steps()
            old_client = self.recorder.start_move(disk, self.random.random() < 0.5)
        self.sleep_randomly(1)
        self.recorder.finish_move(old_client)


PARTITION_FAULT_NAMES = list_fault_names(PartitionInjector)
