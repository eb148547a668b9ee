"""A cluster of local processes, managed through `petal cluster`."""

import contextlib
import json
import os
import shutil
import signal
import tempfile
import time
from pathlib import Path
from typing import Any, Iterator, Sequence

from harness import host
from harness.errors import BenchmarkError
from harness.host_memory import remove_host_memory


class LocalCluster:
    """The cluster in `directory`. Nodes are named as in `petal cluster`, such as storage-0."""

    def __init__(self, petal: Path, directory: Path) -> None:
        self.petal = petal
        self.directory = directory

    def get_command_prefix(self) -> list[str]:
        """Returns the start of a petal command that addresses this cluster."""
        return [str(self.petal), "--config", str(self.directory / "petal.toml")]

    def run_cluster_command(self, name: str, *arguments: str) -> None:
        host.run_command([self.petal, "cluster", name, "--dir", self.directory, *arguments])

    def run_admin_command(self, *arguments: str) -> str:
        """Returns the output of a petal command such as `disk list`."""
        return host.run_command([*self.get_command_prefix(), *arguments])

    def create_attached_disk(self, name: str, size: str) -> str:
        """Creates a disk, attaches it to gateway-0 and returns its NBD URI."""
        self.run_admin_command("disk", "create", name, f"--size={size}")
        return self.run_admin_command("disk", "attach", name, "--gateway=gateway-0").strip()

    def get_status(self) -> Any:
        return json.loads(self.run_admin_command("status", "--json"))

    def wait_until_healthy(self, timeout_seconds: float) -> None:
        """Waits until every device is up and every segment has two current replicas."""
        deadline = time.monotonic() + timeout_seconds
        while True:
            status = self.get_status()
            if status["health"] == "ok" and status["up_device_count"] == status["device_count"]:
                return
            if time.monotonic() > deadline:
                raise BenchmarkError(f"not healthy after {timeout_seconds} s: {status}")
            time.sleep(0.05)

    def list_nodes(self, role: str) -> list[str]:
        return sorted(path.name for path in self.directory.glob(f"{role}-*") if path.is_dir())

    def get_pid(self, node: str) -> int:
        return int((self.directory / node / "pid").read_text())

    def signal_node(self, node: str, signal_number: signal.Signals) -> None:
        os.kill(self.get_pid(node), signal_number)

    def start_node(self, node: str) -> None:
        self.run_cluster_command("start-node", node)

    def set_index_memory(self, size: str) -> None:
        """Restarts the cluster with `index_memory` set on every storage server."""
        self.run_cluster_command("down")
        for node in self.list_nodes("storage"):
            path = self.directory / node / "node.toml"
            path.write_text(f'index_memory = "{size}"\n' + path.read_text())
        self.run_cluster_command("up")

    def enable_multi_conn(self, gateway: str) -> None:
        """Restarts `gateway`, so that a connection may write the bytes that another one reads."""
        path = self.directory / gateway / "node.toml"
        path.write_text(f"nbd_multi_conn = true\n{path.read_text()}")
        self.start_node(gateway)

    def get_cpu_seconds(self, role: str) -> float:
        """Returns the CPU time of all nodes of `role`, which must all be running."""
        return sum(host.get_cpu_seconds(self.get_pid(node)) for node in self.list_nodes(role))


@contextlib.contextmanager
def run_local_cluster(petal: Path, parent_directory: Path,
                      up_arguments: Sequence[str]) -> Iterator[LocalCluster]:
    """Runs a new cluster on prewritten files. After an error its logs are kept, but no data."""
    parent_directory.mkdir(parents=True, exist_ok=True)
    directory = Path(tempfile.mkdtemp(prefix="petal-bench-", dir=parent_directory.resolve()))
    cluster = LocalCluster(petal, directory)
    try:
        cluster.run_cluster_command("up", "--prewrite", *up_arguments)
        yield cluster
    except (BenchmarkError, OSError) as error:
        raise BenchmarkError(f"{error}\nThe nodes' logs are in {directory}") from error
    finally:
        if (directory / "petal.toml").exists():
            cluster.run_cluster_command("down")
        for data_directory in directory.glob("*/data"):
            shutil.rmtree(data_directory)
        remove_host_memory(directory)
    shutil.rmtree(directory)
