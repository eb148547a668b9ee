"""Conversions between two and three copies, and faults that only three copies survive."""

import contextlib
import json
from collections.abc import Callable, Iterator

from local_faults import FaultInjector, list_fault_names
from recorder import ClusterError


class ThreeCopyInjector(FaultInjector):
    def set_copy_count(self, disk: str, copy_count: int, *options: str) -> None:
        self.recorder.run_petal("disk", "set", disk, "--copies", copy_count, *options)

    def inject_interrupt_conversion(self) -> None:
        disk = self.random.choice(self.recorder.disks)
        old_count = self.recorder.copy_counts[disk]
        for copy_count in ({2: 3, 3: 2}[old_count], old_count):
            self.set_copy_count(disk, copy_count, "--no-wait")
            self.sleep_randomly(0.05)
            self.random.choice([self.inject_kill_server, self.inject_kill_leader_and_server,
                                self.inject_kill_everything, self.inject_pause_server,
                                self.inject_erase_server])()
            self.nodes.wait_until_healthy()
            if self.recorder.get_disk(disk)["own_copy_count"] != copy_count:
                raise ClusterError(f"the conversion of {disk} to {copy_count} copies was undone")

    @contextlib.contextmanager
    def use_three_copies(self) -> Iterator[list[str]]:
        """Converts every disk for the block. Yields the servers of one segment, in random order."""
        with self.recorder.clone_lock:
            self.recorder.min_clone_copy_count = 3
            disks = json.loads(self.recorder.run_petal("disk", "list", "--json"))
        converted_disks = [disk["name"] for disk in disks if disk["own_copy_count"] == 2]
        for disk in converted_disks:
            self.set_copy_count(disk, 3)
        self.nodes.wait_until_healthy()
        servers = self.choose_segment_servers(self.random.choice(self.recorder.disks))
        yield self.random.sample(servers, len(servers))
        for disk in converted_disks:
            self.set_copy_count(disk, 2)
        self.recorder.min_clone_copy_count = 2

    @contextlib.contextmanager
    def log_destruction(self, servers: list[str]) -> Iterator[None]:
        """The servers count as absent until the cluster is healthy after the block."""
        with self.recorder.log_interval("outage", name=self.name, nodes=servers):
            yield
            self.wait_for_progress()
            self.nodes.wait_until_healthy()

    def prepare_destruction(self, server: str) -> Callable[[], None]:
        """Returns a function that erases the stopped `server`, or rolls it back."""
        if self.random.random() < 0.6:
            return lambda: self.nodes.erase_data(server)
        self.save_image(server)
        return lambda: self.nodes.restore_image(server)

    def inject_destroy_two_servers(self) -> None:
        with self.use_three_copies() as (first, second, *_):
            destructions = [self.prepare_destruction(server) for server in (first, second)]
            with self.log_destruction([first, second]), self.nodes.stop_nodes(
                    self.name, [first, second]):
                for destroy_data in destructions:
                    destroy_data()
                if self.random.random() < 0.7:
                    self.wait_for_progress()

    def inject_destroy_during_rebuild(self) -> None:
        with self.use_three_copies() as (first, second, *_), contextlib.ExitStack() as stack:
            destructions = {server: self.prepare_destruction(server) for server in (first, second)}
            for server, destroy_data in destructions.items():
                stack.enter_context(self.log_destruction([server]))
                with self.nodes.stop_nodes(self.name, [server]):
                    destroy_data()
                self.sleep_randomly(0.3)

    def inject_destroy_server_with_site(self) -> None:
        """Every node is killed. The disks must serve without an operator and without one server."""
        nodes = self.nodes.storage_servers + self.nodes.metadata_servers + self.nodes.gateways
        with self.use_three_copies() as (server, *_), self.log_destruction([server]):
            with self.nodes.stop_nodes(self.name, self.random.sample(nodes, len(nodes)),
                                       lost_node=server):
                self.nodes.erase_data(server)
            self.wait_for_progress()
            self.nodes.cluster.manage("start-node", server)


THREE_COPY_FAULT_NAMES = list_fault_names(ThreeCopyInjector)
