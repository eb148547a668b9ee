"""A self-verifying image, from which benchmarks create clones."""

from typing import Sequence

from harness.cluster import LocalCluster
from harness.fio import FioResult, run_fio

# Each block holds its offset and its checksum.
VERIFY_OPTIONS = ["--verify=crc32c", "--verify_interval=4k", "--verify_state_save=0",
                  "--verify_fatal=1"]


def run_verified_fio(uris: Sequence[str], data_mib: int, *options: str) -> FioResult:
    """Passes once over the first `data_mib` of each export. A wrong read raises BenchmarkError."""
    return run_fio([["--ioengine=nbd", f"--uri={uri}"] for uri in uris],
                   [*VERIFY_OPTIONS, f"--size={data_mib}M", *options])


def create_image(cluster: LocalCluster, name: str, size: str, data_mib: int) -> str:
    """Returns the name of a snapshot whose first `data_mib` are written."""
    uri = cluster.create_attached_disk(name, size)
    run_verified_fio([uri], data_mib, "--rw=write", "--bs=1M", "--iodepth=4", "--do_verify=0")
    cluster.run_admin_command("disk", "detach", name, "--gateway=gateway-0")
    cluster.run_admin_command("snapshot", "create", f"{name}@base")
    return f"{name}@base"
