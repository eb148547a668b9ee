"""The command-line options of a benchmark that starts its own local clusters."""

import argparse
from contextlib import AbstractContextManager
from pathlib import Path

from harness import host
from harness.cluster import LocalCluster, run_local_cluster


def create_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    host.add_executable_option(parser)
    parser.add_argument("--dir", type=Path, default=host.CHECKOUT_ROOT / "build",
                        help="put device files in new subdirectories of this one")
    parser.add_argument("--base-port", type=int, help="the cluster's first port, or any free one")
    return parser


def run_cluster(options: argparse.Namespace, *up_arguments: str,
                directory: Path | None = None) -> AbstractContextManager[LocalCluster]:
    """`directory` replaces --dir."""
    options.petal = options.petal.resolve() if options.petal else host.build_petal()
    port_arguments = [f"--base-port={options.base_port}"] if options.base_port else []
    return run_local_cluster(options.petal, directory or options.dir,
                             [*up_arguments, *port_arguments])


def get_copy_arguments(copy_count: int) -> list[str]:
    """Returns options of `petal cluster up`. Two copies need none, so --petal may be older."""
    return [] if copy_count == 2 else [f"--copies={copy_count}"]


def add_rate_limit_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--device-iops", type=int, default=0, help="0 sets no rate limit")
    parser.add_argument("--device-bandwidth", default="32M", help="with --device-iops")


def get_rate_limit_arguments(options: argparse.Namespace) -> list[str]:
    """Returns options of `petal cluster up`."""
    return [f"--device-iops={options.device_iops}",
            f"--device-bandwidth={options.device_bandwidth}"] if options.device_iops else []


def describe_rate_limit(options: argparse.Namespace) -> str:
    return (f"rate-limited to {options.device_iops} IOPS and {options.device_bandwidth}/s"
            if options.device_iops else "not rate-limited")
