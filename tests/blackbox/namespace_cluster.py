"""A local cluster with one network namespace for each node, so that single links can be cut."""

import contextlib
import itertools
import os
import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

from node_control import local_cluster

# Holds the ID of the process that has entered the namespaces, so that no other process trusts it.
ISOLATION_VARIABLE = "PETAL_TEST_ISOLATED_PID"
# RFC 5737 reserves this subnet for documentation. It exists only in the private namespaces.
SUBNET_PREFIX = "192.0.2."
BRIDGE_ADDRESS = SUBNET_PREFIX + "254"
# No interface has this address, so frames to it are dropped without an ICMP error.
UNASSIGNED_MAC_ADDRESS = "02:00:00:00:00:99"


def enter_private_network() -> None:
    """Executes this program again in new user, network and mount namespaces, if not yet done."""
    if os.environ.get(ISOLATION_VARIABLE) != str(os.getpid()):
        os.environ[ISOLATION_VARIABLE] = str(os.getpid())
        os.execvp("unshare", ["unshare", "--map-root-user", "--net", "--mount", sys.executable,
                              *sys.argv])
    local_cluster.run_checked("mount", "-t", "tmpfs", "tmpfs", "/run")
    run_ip_commands(["link set lo up", "link add name bridge type bridge", "link set bridge up",
                     f"address add {BRIDGE_ADDRESS}/24 dev bridge"])


def get_namespace_command(node: str) -> list[str]:
    """Returns the prefix that runs a command in the network namespace of `node`."""
    return ["nsenter", f"--net=/run/netns/{node}"]


def run_ip_commands(commands: list[str], node: str = "") -> None:
    subprocess.run([*(get_namespace_command(node) if node else []), "ip", "-batch", "-"],
                   input="".join(f"{command}\n" for command in commands), text=True, check=True)


class NamespaceCluster(local_cluster.LocalCluster):
    """Needs enter_private_network(). No partition affects administrative commands or clients."""

    def __init__(self, directory: Path, base_port: int) -> None:
        super().__init__(directory, base_port)
        self.addresses: dict[str, str] = {}

    def create(self, *options: object, server_count: int = 3) -> None:
        """Lets `petal cluster` write the files, and starts it again, empty, on new addresses."""
        super().create(*options, server_count=server_count)
        self.manage("down")
        for index, node in enumerate(self.list_nodes(), 1):
            self.addresses[node] = f"{SUBNET_PREFIX}{index}"
            run_ip_commands([f"netns add {node}",
                             f"link add name {node} type veth peer name eth0 netns {node}",
                             f"link set {node} master bridge up"])
            run_ip_commands([f"address add {self.addresses[node]}/24 dev eth0", "link set eth0 up",
                             "link set lo up"], node)
        for node in self.list_nodes("metadata") + self.list_nodes("storage"):
            self.erase_data(node)
            self.replace_loopback_address(node)
        for node in self.list_nodes():
            self.manage("start-node", node)
        self.manage("up")

    def replace_loopback_address(self, node: str) -> None:
        node_config_path = self.directory / node / "node.toml"
        (port,) = re.findall(r"(?m)^address = .127\.0\.0\.1:(\d+)", node_config_path.read_text())
        for path in (node_config_path, self.config_path):
            path.write_text(
                path.read_text().replace(f"127.0.0.1:{port}", f"{self.addresses[node]}:{port}"))

    def manage(self, command: str, *arguments: object) -> str:
        if command != "start-node":
            return super().manage(command, *arguments)
        return local_cluster.run_checked(
            *get_namespace_command(str(arguments[0])), local_cluster.PETAL_BINARY, "cluster",
            command, "--disconnect", "--dir", self.directory, *arguments)

    def change_neighbours(self, links: list[tuple[str, str]], command_format: str) -> None:
        for sender, group in itertools.groupby(sorted(links), key=lambda link: link[0]):
            run_ip_commands([command_format.format(self.addresses[receiver])
                             for _, receiver in group], sender)

    @contextlib.contextmanager
    def drop_packets(self, links: list[tuple[str, str]]) -> Iterator[None]:
        """Drops the packets of each (sender, receiver) in `links` during the block."""
        self.change_neighbours(
            links, f"neighbour replace {{}} lladdr {UNASSIGNED_MAC_ADDRESS} nud permanent dev eth0")
        yield
        self.change_neighbours(links, "neighbour delete {} dev eth0")
