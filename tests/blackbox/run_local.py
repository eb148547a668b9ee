#!/usr/bin/python3
"""Records a local cluster under load and random faults, and checks the record.

The binary is $PETAL_BINARY, or build/petal. The output directory keeps the record and the logs.
"""

import argparse
import contextlib
import itertools
import random
import signal
import sys
import time
from functools import partial
from pathlib import Path

from background_task import run_in_background
from check_record import STALL_LIMIT_SECONDS, check_record, format_report
from clone_cycler import cycle_clones
from disk_resizer import resize_until_stopped
from guest_recorder import GuestRecorder
from handover_faults import HANDOVER_FAULT_NAMES, HandoverInjector
from joint_copy_faults import JOINT_COPY_FAULT_NAMES
from local_faults import EXPULSION_SECONDS, FAULT_NAMES, GUEST_FAULT_NAMES, FaultInjector
from map_sampler import MapSampler
from namespace_cluster import NamespaceCluster, enter_private_network
from node_control import NodeControl, gateway_settings, local_cluster
from old_image_step import read_from_old_images
from partition_faults import PARTITION_FAULT_NAMES, PartitionInjector
from record import Violation, read_record
from recorder import ClusterError, Recorder
from rolling_upgrade import MixedCluster, upgrade_nodes
from three_copy_faults import THREE_COPY_FAULT_NAMES

SNAPSHOT_INTERVAL_SECONDS = 1.0
DEFAULT_FAULT_NAMES = FAULT_NAMES + THREE_COPY_FAULT_NAMES
OPTIONAL_FAULT_NAMES = JOINT_COPY_FAULT_NAMES + HANDOVER_FAULT_NAMES


def inject_faults(injector: FaultInjector, arguments: argparse.Namespace) -> None:
    """Runs the faults in shuffled rounds, so that each is equally frequent."""
    generator = random.Random(arguments.seed)
    deadline = time.monotonic() + arguments.seconds
    rounds = (generator.sample(arguments.faults, len(arguments.faults)) for _ in itertools.count())
    for name in itertools.chain.from_iterable(rounds):
        if time.monotonic() > deadline:
            return
        injector.run_fault(name)


def read_back_copies(nodes: NodeControl) -> None:
    """Reads everything, then again after a restart, then without one or two servers at a time."""
    recorder = nodes.recorder
    recorder.scan_disks()
    recorder.compare_copies()
    with nodes.stop_nodes("read_back",
                          nodes.metadata_servers + nodes.storage_servers + nodes.gateways):
        pass
    recorder.scan_disks()
    recorder.scan_live_snapshots()
    for index, server in enumerate(nodes.storage_servers):
        nodes.wait_until_healthy()
        with nodes.stop_nodes("read_back", [server]):
            recorder.scan_disks()
            with nodes.stop_nodes("read_back", [nodes.storage_servers[index - 1]]):
                recorder.scan_disks(min_copy_count=3)


def record_run(cluster: local_cluster.LocalCluster, recorder: Recorder,
               arguments: argparse.Namespace) -> None:
    nodes = NodeControl(cluster, recorder)
    recorder.is_upgrading = isinstance(cluster, MixedCluster)
    recorder.is_single_connection = arguments.single_connection
    if not recorder.is_upgrading and not arguments.single_connection:
        gateway_settings.enable_multi_conn(cluster)
        nodes.wait_until_healthy()
    if arguments.old_images:
        for gateway in nodes.gateways:
            gateway_settings.configure_gateway(cluster, gateway, threads=2)
            cluster.stop_node(gateway, signal.SIGTERM)
            cluster.manage("start-node", gateway)
        nodes.wait_until_healthy()
    if arguments.index_memory:
        # With the default of 32 slots, each replica's index would be too small for a leaf.
        recorder.create_options = ["--slots", "4"]
    if arguments.index_memory and not recorder.is_upgrading:
        for server in nodes.storage_servers:
            nodes.limit_index_memory(server, arguments.index_memory)
            cluster.stop_node(server, signal.SIGTERM)
            cluster.manage("start-node", server)
            nodes.wait_until_healthy()
    recorder.start_load(arguments.disks, nodes.gateways, nodes.metadata_servers, arguments.copies)
    injector_class = PartitionInjector if arguments.partitions else HandoverInjector
    injector = injector_class(nodes, arguments.seed, arguments.stall_limit)
    with run_in_background(MapSampler(recorder).sample_until_stopped):
        with contextlib.ExitStack() as stack:
            stack.enter_context(run_in_background(partial(resize_until_stopped, recorder)))
            stack.enter_context(run_in_background(
                lambda stop: recorder.cycle_snapshots(stop, SNAPSHOT_INTERVAL_SECONDS)))
            if isinstance(cluster, MixedCluster):
                upgrade_nodes(cluster, injector, arguments.index_memory)
            # Each of its clones would have to boot a guest.
            if not arguments.vhost_user:
                stack.enter_context(run_in_background(partial(cycle_clones, recorder)))
            inject_faults(injector, arguments)
        if arguments.old_images:
            read_from_old_images(nodes)
        recorder.stop_clients()
        read_back_copies(nodes)


def find_crash_reports(directory: Path) -> list[Violation]:
    violations = []
    for path in [*directory.glob("*/log"), *directory.glob("*.log")]:
        log = path.read_text(errors="replace")
        if match := local_cluster.CRASH_REPORT.search(log):
            excerpt = log[max(0, match.start() - 300):match.start() + 2000]
            violations.append(Violation("crash", f"{path}:\n{excerpt}"))
    return violations


def run_and_check(arguments: argparse.Namespace) -> list[Violation]:
    output = arguments.output_directory.resolve()
    violations = []
    with local_cluster.reserve_ports() as base_port:
        cluster_class = NamespaceCluster if arguments.partitions else local_cluster.LocalCluster
        cluster = (MixedCluster(output / "cluster", base_port, arguments.upgrade_from.resolve())
                   if arguments.upgrade_from else cluster_class(output / "cluster", base_port))
        recorder = (GuestRecorder if arguments.vhost_user else Recorder)(
            [str(local_cluster.PETAL_BINARY), "--config", str(cluster.config_path)],
            output / "record", arguments.seed, arguments.rate)
        rate_limit = ["--device-iops", arguments.device_iops] if arguments.device_iops else []
        cluster.create("--gateways", 2, "--device-size", "256M", *rate_limit,
                       "--expulsion-timeout", arguments.expulsion_timeout, server_count=5)
        try:
            record_run(cluster, recorder, arguments)
        except (ClusterError, ProcessLookupError) as error:
            violations.append(Violation("progress", repr(error)))
            print(violations[-1].description, flush=True)
        finally:
            with recorder.log_interval("crash", name="shutdown", nodes=cluster.list_nodes()):
                cluster.manage("down")
                recorder.stop_clients()
    record = read_record(recorder.directory)
    violations += find_crash_reports(cluster.directory)
    violations += check_record(record, arguments.stall_limit)
    print(format_report(record, violations))
    if not arguments.keep_devices:
        for device in cluster.directory.glob("storage-*/*/device-*"):
            device.unlink()
    return violations


def parse_arguments(command_line: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="a directory that does not exist")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=600, help="how long to inject faults")
    parser.add_argument("--disks", type=int, default=6)
    parser.add_argument("--copies", type=int, nargs="+", choices=(2, 3), default=[2, 3],
                        help="the copy counts that the disks take in turn")
    parser.add_argument("--rate", type=float, default=1000, help="requests per second and disk")
    parser.add_argument("--faults", nargs="+", metavar="FAULT",
                        choices=DEFAULT_FAULT_NAMES + OPTIONAL_FAULT_NAMES + PARTITION_FAULT_NAMES,
                        help=f"default: all of {', '.join(DEFAULT_FAULT_NAMES)}; only if named: "
                        + ", ".join(OPTIONAL_FAULT_NAMES))
    parser.add_argument("--partitions", action="store_true",
                        help="run each node in a network namespace, with these faults instead: "
                        + ", ".join(PARTITION_FAULT_NAMES))
    parser.add_argument("--stall-limit", type=float, default=STALL_LIMIT_SECONDS, metavar="SECONDS")
    parser.add_argument("--expulsion-timeout", default=str(EXPULSION_SECONDS), metavar="DURATION",
                        help="with more than the default, expel_running_server expels nothing")
    parser.add_argument("--device-iops", type=int,
                        help="limit each device, so that it declines reads and merges take longer")
    parser.add_argument("--index-memory", default="", metavar="SIZE",
                        help="set index_memory on the initial storage servers, such as 32K")
    parser.add_argument("--upgrade-from", type=Path, metavar="BINARY",
                        help="start with this binary of 0.5.0, and first upgrade node by node")
    parser.add_argument("--single-connection", action="store_true",
                        help="do not set nbd_multi_conn, and give each client one connection")
    parser.add_argument("--old-images", action="store_true",
                        help="after the faults, read while every storage server has an old image")
    parser.add_argument("--keep-devices", action="store_true", help="keep the device files")
    parser.add_argument("--vhost-user", action="store_true",
                        help="send each disk's load through a Linux guest and vhost-user-blk")
    arguments = parser.parse_args(command_line)
    if arguments.upgrade_from and (arguments.partitions or arguments.vhost_user):
        parser.error("--upgrade-from supports neither --partitions nor --vhost-user")
    if arguments.single_connection and (arguments.upgrade_from or arguments.vhost_user):
        parser.error("--single-connection supports neither --upgrade-from nor --vhost-user")
    if arguments.old_images and (arguments.partitions or arguments.vhost_user):
        parser.error("--old-images supports neither --partitions nor --vhost-user")
    supported_faults = GUEST_FAULT_NAMES if arguments.vhost_user else DEFAULT_FAULT_NAMES
    if arguments.partitions:
        if arguments.vhost_user:
            parser.error("--vhost-user does not support --partitions")
        supported_faults = PARTITION_FAULT_NAMES
    arguments.faults = arguments.faults or supported_faults
    if not arguments.partitions and not arguments.vhost_user:
        supported_faults = DEFAULT_FAULT_NAMES + OPTIONAL_FAULT_NAMES
    if unsupported_faults := sorted(set(arguments.faults) - set(supported_faults)):
        parser.error("this combination of --partitions and --vhost-user does not support "
                     + ", ".join(unsupported_faults))
    if arguments.output_directory.exists():
        parser.error(f"{arguments.output_directory} exists; name a new directory")
    return arguments


def main() -> int:
    arguments = parse_arguments(sys.argv[1:])
    if arguments.partitions:
        enter_private_network()
    return 1 if run_and_check(arguments) else 0


if __name__ == "__main__":
    sys.exit(main())
