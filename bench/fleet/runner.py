"""Runs one host's part of a measurement. The hosts share only their clocks."""

import argparse
import math
import multiprocessing
import time

from fleet import cluster_status, monitor
from fleet.figures import write_summary
from fleet.layout import Node
from fleet.processes import Host, divide_rates, parse_step
from fleet.scenarios import Schedule, build_schedule
from harness.errors import BenchmarkError

_WARMUP_SECONDS = 3
_TIMEOUT_SECONDS = 120


def wait_for_nodes(host: Host) -> None:
    """Waits for every device, so that the disks are spread evenly, and for this host's gateways."""
    gateway_names = {node.name for node in host.nodes if node.group == "gateway"}
    deadline = time.monotonic() + _TIMEOUT_SECONDS
    while True:
        status = host.get_status()
        if (status and status["up_server_count"] >= len(host.list_group("storage"))
                and status["up_device_count"] == status["device_count"]
                and gateway_names <= {gateway["name"] for gateway in status["gateways"]
                                      if gateway["connected"]}):
            return
        if time.monotonic() > deadline:
            raise BenchmarkError(f"some nodes did not register within {_TIMEOUT_SECONDS} s")
        time.sleep(2 * host.options.time_scale)


def start_generator(host: Host, node: Node, start_time: float, schedule: Schedule) -> None:
    """Starts `petal bench` with an equal share of the disks and the rate."""
    options = host.options
    generators = host.list_group("load")
    index = generators.index(node)
    rates = [options.rate * factor for factor in schedule.rate_factors]
    warmup_s = _WARMUP_SECONDS * options.time_scale
    host.get_path(node, "report").unlink(missing_ok=True)
    host.start_petal(node, [
        "bench", "--json", "--keep-disks", f"--name={node.name}", f"--seed={index + 1}",
        f"--gateway={','.join(other.name for other in host.nodes if other.group == 'gateway')}",
        f"--disks={len(range(index, options.disks, len(generators)))}",
        f"--rate={divide_rates(rates, len(generators))}", f"--timeout={_TIMEOUT_SECONDS}",
        f"--interval={options.time_scale}", f"--window={options.time_scale}",
        f"--start-at={start_time - warmup_s:.3f}", f"--warmup={warmup_s:.3f}",
        f"--duration={schedule.duration_s}", *options.bench_arguments.split()], "report")


def measure_scenarios(options: argparse.Namespace) -> None:
    """Starts this host's nodes at --start-at, and runs the scenarios under verified load.

    The daemons continue, because other hosts still read their disks back.
    """
    host = Host(options)
    schedule = build_schedule(options.scenarios, options.time_scale)
    start_time = round(options.start_at) + options.setup_seconds
    host.apply_steps(options.start_at, [parse_step("0:start:metadata,storage,gateway")])
    if generators := [node for node in host.nodes if node.group == "load"]:
        wait_for_nodes(host)
    for node in generators:
        start_generator(host, node, start_time, schedule)

    recorders = [monitor.record_host] + [cluster_status.record_status] * host.is_coordinator()
    processes = [multiprocessing.Process(target=recorder, daemon=True,
                                         args=(host, start_time, math.ceil(schedule.duration_s)))
                 for recorder in recorders]
    for process in processes:
        process.start()
    for node in generators:
        # A fault would fail the creation of a late generator's disks.
        while host.find_pid(node) and "disks ready" not in host.get_path(node, "log").read_text():
            time.sleep(0.2)
    host.apply_steps(start_time,
                     schedule.steps + ([] if options.external_faults else schedule.machine_steps))
    for process in processes:
        process.join()

    for node in generators:
        while host.find_pid(node):
            time.sleep(0.2)
        write_summary(host.get_path(node, "report"), options.output_directory, start_time,
                      schedule.phases, len(host.list_group("load")))
    if host.is_coordinator():
        (options.output_directory / "events").write_text(host.run_petal("events"))
