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
