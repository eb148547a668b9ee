"""Assigns nodes to hosts, and writes their configuration files and credentials."""

import argparse
import json
from collections import Counter
from dataclasses import asdict, dataclass
from pathlib import Path

from harness.errors import BenchmarkError
from harness.host import run_command

# A "joining" node is a storage server that starts later. A "load" node is a `petal bench`, which
# uses the gateways of its host.
GROUPS = ("metadata", "storage", "joining", "gateway", "load")
# For the daemon, its metrics and bench/tcp_echo.
_PORTS_PER_NODE = 3
_NODES_FILE = "nodes.json"


@dataclass(frozen=True)
class Node:
    name: str
    group: str
    host: str
    port: int
    rack: str

    def get_role(self) -> str:
        return "storage" if self.group == "joining" else self.group

    def get_address(self) -> str:
        return f"{self.host}:{self.port}"

    def get_metrics_address(self) -> str:
        return f"{self.host}:{self.port + 1}"

    def get_echo_address(self) -> str:
        return f"{self.host}:{self.port + 2}"


def parse_hosts(text: str, base_port: int) -> list[Node]:
    """Each line of `text` is `IP GROUP PROCESSES RACK`."""
    nodes = []
    group_counts: Counter[str] = Counter()
    host_counts: Counter[str] = Counter()
    for line in filter(str.strip, text.splitlines()):
        match line.split():
            case [host, group, node_count, rack] if group in GROUPS and node_count.isdigit():
                for _ in range(int(node_count)):
                    nodes.append(Node(f"{group}-{group_counts[group]}", group, host,
                                      base_port + _PORTS_PER_NODE * host_counts[host], rack))
                    group_counts[group] += 1
                    host_counts[host] += 1
            case _:
                raise BenchmarkError(
                    f"expected `IP {'|'.join(GROUPS)} PROCESSES RACK`, found {line!r}")
    return nodes


def read_nodes(directory: Path) -> list[Node]:
    return [Node(**fields) for fields in json.loads((directory / _NODES_FILE).read_text())]


def get_command_prefix(options: argparse.Namespace) -> list[str]:
    return [options.petal, "--config", str(options.directory / "petal.toml")]


def format_node_config(node: Node, options: argparse.Namespace) -> str:
    data_directory = options.data_directory.absolute() / node.name
    settings: dict[str, object] = {"metrics_address": node.get_metrics_address()}
    if node.group == "metadata":
        settings |= {"address": node.get_address(), "data_directory": str(data_directory)}
    elif node.group == "gateway":
        # Several gateways share a host's cores.
        settings |= {"name": node.name, "runtime_directory": str(data_directory), "threads": 1}
    else:
        settings |= {
            "name": node.name,
            "rack": node.rack,
            "address": node.get_address(),
            "devices": [f"{data_directory}-device-{index}" for index in range(options.devices)],
            "device_files.size": options.device_size,
            "device_files.allocation": options.allocation,
        }
    return "".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items())


def prepare_cluster(options: argparse.Namespace) -> None:
    """Creates the cluster directory, which must then be copied to every host."""
    nodes = parse_hosts(options.hosts_file.read_text(encoding="utf-8-sig"), options.base_port)
    if ({node.host for node in nodes if node.group == "load"}
            != {node.host for node in nodes if node.group == "gateway"}):
        raise BenchmarkError("the groups load and gateway must have the same hosts")
    metadata_addresses = [node.get_address() for node in nodes if node.group == "metadata"]
    run_command([options.petal, "cluster", "init", "--dir", str(options.directory),
                 "--metadata-servers", ",".join(metadata_addresses)])
    with (options.directory / "petal.toml").open("a") as config:
        # The file ends in its [timing] table.
        for key, _, value in (setting.partition("=") for setting in options.timing):
            config.write(f'{key} = "{value}"\n')
    for node in nodes:
        if node.group == "load":
            continue
        (options.directory / f"{node.name}.toml").write_text(format_node_config(node, options))
        run_command([*get_command_prefix(options), "credential", "issue", node.get_role(),
                     node.name, "--output", str(options.directory / f"{node.name}.pem")])
    (options.directory / _NODES_FILE).write_text(json.dumps([asdict(node) for node in nodes]))
