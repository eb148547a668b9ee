"""Upgrades a cluster of 0.5.0 node by node, with faults while the releases are mixed."""

import signal
from pathlib import Path

from local_faults import FaultInjector
from node_control import gateway_settings, local_cluster

FEATURE_LEVEL = 4
FAULTS_PER_UPGRADED_NODE = 2
# These use no command that needs FEATURE_LEVEL.
MIXED_FAULT_NAMES = [
    "erase_leader", "erase_server", "fence_paused_gateway", "flap_server", "kill_all_metadata",
    "kill_all_servers", "kill_everything", "kill_gateway_and_server", "kill_leader_and_server",
    "kill_server", "kill_survivor", "move_forced", "move_shared", "overlap_outages",
    "pause_during_catch_up", "pause_leader_and_server", "roll_back_metadata", "roll_back_server"]


class MixedCluster(local_cluster.LocalCluster):
    """`old_binary` creates the cluster, and starts each node of `old_nodes`."""

    def __init__(self, directory: Path, base_port: int, old_binary: Path) -> None:
        super().__init__(directory, base_port)
        self.old_binary = old_binary
        self.old_nodes: list[str] = []

    def create(self, *options: object, server_count: int = 3) -> None:
        local_cluster.run_checked(
            self.old_binary, "cluster", "up", "--dir", self.directory, "--servers", server_count,
            "--base-port", self.base_port, *options)
        self.old_nodes = self.list_nodes()

    def manage(self, command: str, *arguments: object) -> str:
        if command == "start-node" and arguments[0] in self.old_nodes:
            return local_cluster.run_checked(self.old_binary, "cluster", command, "--dir",
                                             self.directory, *arguments)
        return super().manage(command, *arguments)


def upgrade_nodes(cluster: MixedCluster, injector: FaultInjector, index_memory: str) -> None:
    """Upgrades the nodes in random order, and converts every second disk to three copies."""
    nodes, recorder = injector.nodes, injector.recorder
    for node in injector.random.sample(cluster.old_nodes, len(cluster.old_nodes)):
        for name in injector.random.sample(MIXED_FAULT_NAMES, FAULTS_PER_UPGRADED_NODE):
            injector.run_fault(name)
        print(f"upgrading {node}", flush=True)
        with nodes.stop_nodes("upgrade", [node], signal.SIGTERM):
            cluster.old_nodes.remove(node)
            if node in nodes.gateways:
                gateway_settings.configure_gateway(cluster, node, nbd_multi_conn="true")
            if index_memory and node in nodes.storage_servers:
                nodes.limit_index_memory(node, index_memory)
        nodes.wait_until_healthy()
    recorder.wait_for_status(lambda status: bool(status["feature_level"] >= FEATURE_LEVEL),
                             f"feature_level is {FEATURE_LEVEL}")
    recorder.is_upgrading = False
    for disk in recorder.disks[1::2]:
        recorder.run_petal("disk", "set", disk, "--copies", 3)
        recorder.copy_counts[disk] = 3
