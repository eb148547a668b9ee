"""Runs bench/tcp_echo in the cluster's layout, to measure what the machines alone contribute."""

import argparse
import resource
import subprocess

from fleet.figures import Phase, write_summary
from fleet.processes import Host, divide_rates
from harness.host import sleep_until

# That of bench/tcp_echo.cc.
_WARMUP_SECONDS = 3


def run_control(options: argparse.Namespace) -> None:
    """Runs a bare TCP server for each storage node, and a client for each load node."""
    host = Host(options)
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    addresses = {node: node.get_echo_address() for node in host.list_group("storage")}
    generators = host.list_group("load")
    step_s = options.step_seconds
    phases = [Phase(f"control at {rate:,}", index * step_s, (index + 1) * step_s)
              for index, rate in enumerate(options.rates)]
    # The servers listen for one step before the clients connect, and one after the last request.
    connect_time = round(options.start_at) + step_s
    start_time = connect_time + _WARMUP_SECONDS
    servers = [subprocess.Popen([options.tcp_echo, f"--listen={addresses[node]}"])
               for node in host.nodes if node in addresses]
    clients = {}
    try:
        sleep_until(connect_time - step_s / 2)
        for node in set(generators) & set(host.nodes):
            with host.get_path(node, "echo").open("w") as report:
                clients[node] = subprocess.Popen([
                    options.tcp_echo, f"--servers={','.join(addresses.values())}",
                    f"--connections={options.connections // len(generators)}",
                    f"--copies={options.copies}",
                    f"--rate={divide_rates(options.rates, len(generators))}",
                    f"--start-at={connect_time}", f"--duration={phases[-1].end_s}",
                    f"--seed={generators.index(node) + 1}"], stdout=report)
        sleep_until(start_time + phases[-1].end_s + step_s)
        for node, client in clients.items():
            client.wait()
            write_summary(host.get_path(node, "echo"), options.output_directory, start_time, phases,
                          len(generators))
    finally:
        for process in [*servers, *clients.values()]:
            process.kill()
