"""Runs bench/tcp_echo in the cluster's layout, to measure what the machines alone contribute."""

import argparse
import resource
import subprocess

from fleet.processes import Host, divide_rates
from harness.host import sleep_until

_PORT_OFFSET = 500
_CONNECT_SECONDS = 3
# The client's warm-up, and some time for its last replies.
_EXTRA_SECONDS = 3 + 3


def run_echo(options: argparse.Namespace) -> None:
    """Runs a server for each storage node, and a client for each load node, from --start-at."""
    host = Host(options)
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    addresses = {node: f"{node.host}:{node.port + _PORT_OFFSET}"
                 for node in host.all_nodes if node.group == "storage"}
    generators = [node for node in host.all_nodes if node.group == "load"]
    processes = [subprocess.Popen([options.tcp_echo, f"--listen={addresses[node]}"])
                 for node in host.nodes if node in addresses]
    server_count = len(processes)
    try:
        sleep_until(options.start_at - _CONNECT_SECONDS)
        for node in set(generators) & set(host.nodes):
            with host.get_path(node, "echo").open("w") as report:
                processes.append(subprocess.Popen([
                    options.tcp_echo, f"--servers={','.join(addresses.values())}",
                    f"--connections={options.connections // len(generators)}",
                    f"--rate={divide_rates(options.rate, len(generators))}",
                    f"--start-at={options.start_at:.0f}", f"--duration={options.seconds}",
                    f"--seed={generators.index(node) + 1}"], stdout=report))
        sleep_until(options.start_at + options.seconds + _EXTRA_SECONDS)
        for client in processes[server_count:]:
            client.wait()
    finally:
        for process in processes:
            process.kill()
