"""The systems that bench/compare measures, each with a set of equal disks for fio."""

import contextlib
import os
import subprocess
import tempfile
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Iterator, Sequence

from harness import host
from harness.cluster import LocalCluster
from harness.errors import BenchmarkError
from harness.fio import DiskOptions

_SOCKET_TIMEOUT_SECONDS = 10


@dataclass
class System:
    name: str
    disks: list[DiskOptions]
    server_pids: list[int] = field(default_factory=list)
    # Whether fio's process runs part of the system, so that its CPU time counts.
    has_client_library: bool = False
    # The fio options that make each write durable, if the system needs any.
    durability_options: Sequence[str] = ()

    def get_server_cpu_seconds(self) -> float:
        return sum(map(host.get_cpu_seconds, self.server_pids))


def get_nbd_options(uri: str) -> DiskOptions:
    return ["--ioengine=nbd", f"--uri={uri}"]


def create_petal_system(cluster: LocalCluster, disk_count: int, disk_mib: int) -> System:
    """Creates disks and attaches them to gateway-0."""
    uris = [cluster.create_attached_disk(f"fio-{index}", f"{disk_mib}M")
            for index in range(disk_count)]
    pids = [cluster.get_pid(node) for role in ("storage", "gateway", "metadata")
            for node in cluster.list_nodes(role)]
    copy_count = cluster.get_status().get("default_copy_count", 2)
    return System(f"petal, {copy_count} copies", [get_nbd_options(uri) for uri in uris], pids)


@contextlib.contextmanager
def run_bare_disk(parent_directory: Path, disk_count: int, disk_mib: int) -> Iterator[System]:
    """One copy in files with O_DIRECT, beside the other systems' device files."""
    with tempfile.TemporaryDirectory(prefix="bare-", dir=parent_directory) as directory:
        disks: list[DiskOptions] = [
            ["--ioengine=io_uring", "--direct=1", f"--filename={directory}/{index}",
             f"--size={disk_mib}M"] for index in range(disk_count)]
        yield System("bare disk", disks, has_client_library=True,
                     durability_options=["--sync=dsync"])


@contextlib.contextmanager
def run_nbdkit(disk_mib: int) -> Iterator[System]:
    """An NBD server without storage, which shows the cost of fio and the unix socket."""
    with tempfile.TemporaryDirectory(prefix="nbdkit-") as directory:
        socket_path = Path(directory) / "socket"
        command = ["nbdkit", "--foreground", "--threads=1", f"--unix={socket_path}", "null",
                   f"{disk_mib}M"]
        with subprocess.Popen(command) as process:
            try:
                deadline = time.monotonic() + _SOCKET_TIMEOUT_SECONDS
                while not socket_path.exists():
                    if time.monotonic() > deadline:
                        raise BenchmarkError(f"nbdkit did not create {socket_path}")
                    time.sleep(0.01)
                yield System("nbdkit null", [get_nbd_options(f"nbd+unix:///?socket={socket_path}")])
            finally:
                process.terminate()


@contextlib.contextmanager
def run_ceph(script: Path, parent_directory: Path, disk_count: int, disk_mib: int,
             copy_count: int) -> Iterator[System]:
    """`script start DIR` must create DIR/ceph.conf, DIR/*.pid and a pool named rbd.

    The pool's size must be the environment variable COPY_COUNT.
    """
    with tempfile.TemporaryDirectory(prefix="ceph-", dir=parent_directory) as directory:
        try:
            host.run_command(["env", f"COPY_COUNT={copy_count}", script, "start", directory])
            os.environ["CEPH_CONF"] = f"{directory}/ceph.conf"
            pool_size = host.run_command(["ceph", "osd", "pool", "get", "rbd", "size"]).split()[-1]
            if int(pool_size) != copy_count:
                raise BenchmarkError(f"{script} ignored COPY_COUNT: the pool's size is {pool_size}")
            disks: list[DiskOptions] = []
            for index in range(disk_count):
                host.run_command(["rbd", "create", f"fio-{index}", f"--size={disk_mib}M"])
                disks.append(["--ioengine=rbd", "--pool=rbd", f"--rbdname=fio-{index}"])
            pids = [int(path.read_text()) for path in Path(directory).glob("osd.*.pid")]
            yield System(f"Ceph, {copy_count} copies", disks, pids, has_client_library=True)
        finally:
            host.run_command([script, "stop", directory])
