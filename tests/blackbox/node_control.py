"""Stops, starts and damages the nodes of a `petal cluster`, and logs each outage."""

import contextlib
import os
import random
import shutil
import signal
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from cell_data import BLOCK_SIZE
from recorder import Recorder

sys.path.append(str(Path(__file__).resolve().parents[1] / "integration"))
import gateway_settings as gateway_settings  # noqa: E402, F401
import local_cluster as local_cluster  # noqa: E402

# Lets the device writes of a paused process finish before its files are copied.
DEVICE_DRAIN_SECONDS = 0.3
STUTTER_PAUSE_SECONDS = 0.15
STUTTER_RUN_SECONDS = 0.05


def is_healthy(status: Any) -> bool:
    return (status["health"] == "ok"
            and all(gateway["connected"] for gateway in status["gateways"])
            and all(server["state"] in ("leader", "follower")
                    for server in status["metadata_servers"]))


def list_data_blocks(descriptor: int) -> list[int]:
    """Returns the offsets of a sparse file's allocated blocks."""
    offsets: list[int] = []
    end = 0
    with contextlib.suppress(OSError):  # ENXIO follows the last extent.
        while True:
            start = os.lseek(descriptor, end, os.SEEK_DATA)
            end = os.lseek(descriptor, start, os.SEEK_HOLE)
            offsets += range(start, end, BLOCK_SIZE)
    return offsets


class NodeControl:
    def __init__(self, cluster: local_cluster.LocalCluster, recorder: Recorder) -> None:
        self.cluster = cluster
        self.recorder = recorder
        self.storage_servers = cluster.list_nodes("storage")
        self.metadata_servers = cluster.list_nodes("metadata")
        self.gateways = cluster.list_nodes("gateway")

    def wait_until_healthy(self) -> None:
        def has_recovered(status: Any) -> bool:
            return is_healthy(status) and status["up_device_count"] == len(self.storage_servers)
        self.recorder.wait_for_status(has_recovered, "the cluster is healthy")

    def find_leader(self) -> str:
        self.recorder.wait_for_status(lambda status: any(
            server["state"] == "leader" for server in status["metadata_servers"]), "one leads")
        states = [server["state"] for server in self.recorder.get_status()["metadata_servers"]]
        return self.metadata_servers[states.index("leader") if "leader" in states else 0]

    @contextlib.contextmanager
    def stop_nodes(self, fault: str, nodes: list[str], signal_number: int = signal.SIGKILL,
                   lost_node: str = "") -> Iterator[None]:
        """Ends the nodes' processes, and starts all but `lost_node` again after the block."""
        with self.recorder.log_interval("crash", name=fault, nodes=nodes):
            pids = [self.cluster.get_pid(node) for node in nodes]
            self.cluster.kill_nodes(*nodes, signal_number=signal_number)
            local_cluster.wait_until(lambda: not any(map(local_cluster.is_process_running, pids)),
                                     f"{nodes} exit")
            yield
            for node in nodes:
                if node != lost_node:
                    self.cluster.manage("start-node", node)

    @contextlib.contextmanager
    def pause_nodes(self, fault: str, nodes: list[str]) -> Iterator[None]:
        with self.recorder.log_interval("outage", name=fault, nodes=nodes):
            self.cluster.kill_nodes(*nodes, signal_number=signal.SIGSTOP)
            yield
            self.cluster.kill_nodes(*nodes, signal_number=signal.SIGCONT)

    def stutter_node(self, fault: str, node: str, stop: threading.Event) -> None:
        with self.recorder.log_interval("slowdown", name=fault, nodes=[node]):
            while not stop.wait(STUTTER_RUN_SECONDS):
                self.cluster.kill_nodes(node, signal_number=signal.SIGSTOP)
                time.sleep(STUTTER_PAUSE_SECONDS)
                self.cluster.kill_nodes(node, signal_number=signal.SIGCONT)

    def recover_metadata(self, fault: str, member: str, is_member_erased: bool,
                         options: list[str]) -> None:
        """Erases the other metadata servers, and follows docs/metadata-recovery.md on `member`."""
        others = [node for node in self.metadata_servers if node != member]
        with self.stop_nodes(fault, [member, *others]):
            for node in self.metadata_servers if is_member_erased else others:
                self.erase_data(node)
            # The command makes every device stop serving.
            with self.recorder.log_interval("outage", name=fault, nodes=self.storage_servers):
                self.recorder.run_petal("metadata", "recover", "--node-config",
                                        self.cluster.directory / member / "node.toml", *options)

    def limit_index_memory(self, server: str, size: str) -> None:
        """Takes effect at the next start of `server`."""
        path = self.cluster.directory / server / "node.toml"
        path.write_text(f'index_memory = "{size}"\n{path.read_text()}')

    def get_data_directory(self, node: str) -> Path:
        return self.cluster.directory / node / "data"

    def erase_data(self, node: str) -> None:
        shutil.rmtree(self.get_data_directory(node))
        self.get_data_directory(node).mkdir()

    def start_or_format(self, node: str) -> None:
        """Starts `node`, or, as an operator would, formats a device that is too damaged to open."""
        result = local_cluster.run_process(local_cluster.PETAL_BINARY, "cluster", "start-node",
                                           "--dir", self.cluster.directory, node)
        if result.returncode == 0:
            return
        device = self.get_data_directory(node) / "device-0"
        assert f"--erase-data {device}" in self.cluster.read_log(node), result.stderr
        local_cluster.run_petal("storage", "format", "--erase-data", device)

    def save_image(self, node: str) -> None:
        with self.pause_nodes("save_image", [node]):
            time.sleep(DEVICE_DRAIN_SECONDS)
            data = self.get_data_directory(node)
            local_cluster.run_checked("cp", "--archive", data, data.with_name("image"))

    def restore_image(self, node: str) -> None:
        data = self.get_data_directory(node)
        shutil.rmtree(data)
        data.with_name("image").rename(data)

    def flip_bits(self, node: str, generator: random.Random, fraction: float) -> None:
        """Flips one bit in each of `fraction` of the written blocks of the node's devices."""
        for path in self.get_data_directory(node).glob("device-*"):
            with path.open("r+b", buffering=0) as device:
                descriptor = device.fileno()
                blocks = list_data_blocks(descriptor)
                for block in generator.sample(blocks, int(len(blocks) * fraction)):
                    offset = block + generator.randrange(BLOCK_SIZE)
                    byte = os.pread(descriptor, 1, offset)[0] ^ 1 << generator.randrange(8)
                    os.pwrite(descriptor, bytes([byte]), offset)
                os.fsync(descriptor)

    def add_server(self) -> str:
        known_servers = set(self.cluster.list_nodes("storage"))
        self.cluster.manage("add-servers", "--count", 1)
        (server,) = set(self.cluster.list_nodes("storage")) - known_servers
        self.storage_servers.append(server)
        return server

    def remove_server(self, server: str) -> None:
        self.recorder.run_petal("server", "remove", server)
        self.storage_servers.remove(server)
        self.cluster.stop_node(server)
        # The log stays, for the search for crash reports.
        directory = self.cluster.directory / server
        (directory / "log").rename(directory.with_name(f"removed-{server}-{time.time_ns()}.log"))
        shutil.rmtree(directory)
