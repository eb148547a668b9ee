"""What the failure experiments share: a rate-limited cluster under 80% of its measured maximum."""

import argparse
import contextlib
import json
import math
import statistics
import sys
import time
import tomllib
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Callable, Iterator, Sequence

from harness import host
from harness.cluster import LocalCluster, run_local_cluster
from harness.errors import BenchmarkError
from harness.load import Load, run_load
from harness.metrics import ServerSamples, sample_servers
from harness.options import get_copy_arguments
from harness.reports import Report, get_longest_stall_us, get_worst_disk_p99_us, merge_timelines

Figures = dict[str, float]

BLOCK_BYTES = 4096
REQUESTS = "storage_requests_total"
BUSY_SECONDS = "device_busy_seconds_total"
_SKEW_ARGUMENTS = ["--hot-share=0.4", "--zipf=0.6"]
_INTERVAL_SECONDS = 0.25
# Device operations per thread of the load generator, which must not become the bottleneck.
_IOPS_PER_THREAD = 8000
_UNLIMITED_THREAD_COUNT = 4


def create_parser(description: str | None, server_count: int, iops: int) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    host.add_executable_option(parser)
    parser.add_argument("--dir", type=Path, default=Path("/dev/shm"),
                        help="put the cluster in a new subdirectory of this one")
    parser.add_argument("--plots", type=Path, default=host.CHECKOUT_ROOT / "build" / "plots")
    parser.add_argument("--base-port", type=int, help="the cluster's first port, or any free one")
    parser.add_argument("--servers", type=int, default=server_count, help="storage servers")
    parser.add_argument("--device-iops", type=int, default=iops,
                        help="4 KiB blocks per second of each server's device; 0 sets no limit")
    parser.add_argument("--copies", type=int, choices=(2, 3), default=2, help="of each block")
    parser.add_argument("--disks-per-server", type=float, default=1)
    parser.add_argument("--disk-mib", type=int, default=8, help="prewritten size of each disk")
    parser.add_argument("--load", type=float, default=0.8,
                        help="fraction of the measured maximum; 1 is a closed loop")
    parser.add_argument("--skew", action="store_true",
                        help="a tenth of the disks carry 40%% of the load, Zipf within each")
    parser.add_argument("--seconds", type=float, default=10, help="length of each measured phase")
    parser.add_argument("--seed", type=int, default=1, help="of the requests and the faults")
    return parser


def log_progress(message: str) -> None:
    print(f"{Path(sys.argv[0]).name}: {message}", file=sys.stderr, flush=True)


@dataclass
class Setup:
    """The cluster and workload of one experiment."""

    options: argparse.Namespace
    up_arguments: list[str] = field(default_factory=list)
    bench_arguments: list[str] = field(default_factory=list)
    # Runs on each new cluster before the load starts.
    prepare: Callable[[LocalCluster], None] = lambda cluster: None
    # Otherwise the load generator runs its own gateways.
    uses_nbd: bool = False
    # The resolution in time of each disk's p99.
    window_seconds: float = 1

    @contextlib.contextmanager
    def run_cluster(self) -> Iterator[LocalCluster]:
        options = self.options
        device_mib = math.ceil(5 * options.copies * options.disks_per_server * options.disk_mib)
        arguments = [f"--servers={options.servers}", f"--device-size={device_mib}M",
                     *get_copy_arguments(options.copies), *self.up_arguments]
        if options.device_iops:
            arguments += [f"--device-iops={options.device_iops}",
                          f"--device-bandwidth={options.device_iops * BLOCK_BYTES}"]
        if options.base_port:
            arguments.append(f"--base-port={options.base_port}")
        with run_local_cluster(options.petal, options.dir, arguments) as cluster:
            self.prepare(cluster)
            yield cluster

    def start_load(self, cluster: LocalCluster,
                   arguments: Sequence[str]) -> contextlib.AbstractContextManager[Load]:
        options = self.options
        disk_count = round(options.servers * options.disks_per_server)
        thread_count = min(8, math.ceil(options.servers * options.device_iops / _IOPS_PER_THREAD))
        thread_count = thread_count or _UNLIMITED_THREAD_COUNT
        gateways = ("--gateway=gateway-0" if self.uses_nbd
                    else f"--clients={min(disk_count, max(8, 4 * thread_count))}")
        return run_load(cluster.get_command_prefix(), [
            f"--disks={disk_count}", f"--working-set={options.disk_mib}M", "--timeout=120s",
            f"--threads={thread_count}", gateways,
            f"--seed={options.seed}", *(_SKEW_ARGUMENTS if options.skew else []),
            *self.bench_arguments, *arguments])


@dataclass
class Capacity:
    """What the cluster sustains in a closed loop."""

    client_iops: float
    # Reads and writes per second on the mean server.
    server_iops: float


def get_saturating_depth(options: argparse.Namespace) -> str:
    return f"--depth={math.ceil(64 / options.disks_per_server)}"


def get_warmup(options: argparse.Namespace) -> str:
    return f"--warmup={min(3, options.seconds)}s"


def measure_capacity(setup: Setup) -> Capacity:
    log_progress("measuring the maximum rate")
    arguments = [get_saturating_depth(setup.options), get_warmup(setup.options),
                 f"--duration={min(5, setup.options.seconds)}s"]
    with setup.run_cluster() as cluster, setup.start_load(cluster, arguments) as load:
        report = load.wait_for_report()
    replica_iops = report["read"]["iops"] + setup.options.copies * report["write"]["iops"]
    return Capacity(report["total"]["iops"], replica_iops / setup.options.servers)


@dataclass
class Run:
    """An open-loop load in progress. `report` is set once it has ended."""

    cluster: LocalCluster
    capacity: Capacity
    samples: ServerSamples
    start_unix_s: float
    events: dict[str, float] = field(default_factory=dict)
    report: Report = field(default_factory=dict)

    def mark_event(self, label: str) -> float:
        log_progress(label)
        self.events[label] = time.time()
        return self.events[label]

    def call_admin(self, *arguments: str) -> Any:
        return json.loads(
            host.run_command([*self.cluster.get_command_prefix(), *arguments, "--json"]))

    def find_leader(self) -> str:
        config = tomllib.loads((self.cluster.directory / "petal.toml").read_text())
        address = next(server["address"] for server in self.cluster.get_status()["metadata_servers"]
                       if server["state"] == "leader")
        return f"metadata-{config['metadata_servers'].index(address)}"

    def get_worst_p99_ms(self, start_unix_s: float, end_unix_s: float) -> float:
        return get_worst_disk_p99_us([self.report], start_unix_s, end_unix_s) / 1000

    def get_longest_stall_ms(self, start_unix_s: float, end_unix_s: float) -> float:
        """Of the requests that were due in the range."""
        return get_longest_stall_us(self.report, start_unix_s, end_unix_s) / 1000

    def get_loads(self, start_unix_s: float, end_unix_s: float) -> dict[str, float]:
        """Returns each server's client requests, as a percentage of its measured maximum."""
        return {node: 100 * rate / self.capacity.server_iops for node, rate
                in self.samples.get_rates(REQUESTS, start_unix_s, end_unix_s).items()}

    def get_mean_utilization(self, start_unix_s: float, end_unix_s: float) -> float:
        return statistics.mean(
            self.samples.get_rates(BUSY_SECONDS, start_unix_s, end_unix_s).values())

    def draw_plot(self, path: Path, title: str) -> None:
        # Only the benchmarks that draw need matplotlib.
        from harness.plot import draw_timeline
        loads = {node: [(time, 100 * rate / self.capacity.server_iops)
                        for time, rate in self.samples.get_series(node, REQUESTS)]
                 for node in self.samples.by_node}
        draw_timeline(path, title, merge_timelines([self.report], _INTERVAL_SECONDS), loads,
                      self.events)


@contextlib.contextmanager
def run_open_loop(setup: Setup, capacity: Capacity) -> Iterator[Run]:
    """As `hold_open_loop`, on a new cluster."""
    with setup.run_cluster() as cluster, hold_open_loop(setup, capacity, cluster) as run:
        yield run


@contextlib.contextmanager
def hold_open_loop(setup: Setup, capacity: Capacity, cluster: LocalCluster) -> Iterator[Run]:
    """Holds the load until the block ends, then reads every disk back."""
    options = setup.options
    arguments = [get_warmup(options), "--duration=2h", f"--interval={_INTERVAL_SECONDS}s",
                 f"--window={setup.window_seconds}s"]
    if options.load < 1:
        arguments += [f"--rate={options.load * capacity.client_iops:.0f}", "--depth=1024"]
    else:
        arguments.append(get_saturating_depth(options))
    with setup.start_load(cluster, arguments) as load:
        start_unix_s = load.wait_for_measurement()
        with sample_servers(cluster, max(0.5, options.servers / 100)) as samples:
            run = Run(cluster, capacity, samples, start_unix_s)
            yield run
        load.stop_measurement()
        run.report = load.wait_for_report()


def describe_experiment(options: argparse.Namespace) -> str:
    limit = (f"rate-limited to {options.device_iops} blocks/s" if options.device_iops
             else "not rate-limited")
    return (f"{host.describe_hardware(options.dir)}; {options.servers} servers with one device "
            f"each, {limit}; {options.load:.0%} load, "
            f"{'skewed' if options.skew else 'uniform'}")


def run_main(parser: argparse.ArgumentParser,
             measure: Callable[[argparse.Namespace], dict[str, Figures]],
             describe_setting: Callable[[argparse.Namespace], str] = describe_experiment) -> None:
    """Runs `measure`, and prints the setting and its figures by scenario."""
    options = parser.parse_args()
    try:
        options.petal = options.petal or host.build_petal()
        results = measure(options)
    except BenchmarkError as error:
        sys.exit(f"{parser.prog}: {error}")
    print(describe_setting(options))
    for scenario, figures in results.items():
        print(scenario + ": " + " ".join(f"{name}={value:.4g}" if abs(value) < 1000
                                         else f"{name}={value:.0f}"
                                         for name, value in figures.items()))
