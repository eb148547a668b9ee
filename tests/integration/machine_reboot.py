"""Emulates the reboot of the machine of a node in a local cluster."""

import re
import signal

from local_cluster import LocalCluster, run_checked


def clear_host_memory(cluster: LocalCluster, node: str) -> None:
    """Removes what a stopped node has left in the memory of its machine."""
    for key in set(re.findall(r"host memory: \w+ shared memory segment (0x\w+)",
                              cluster.read_log(node))):
        if key in run_checked("ipcs", "--shmems"):
            run_checked("ipcrm", "--shmem-key", key)
    for name in ("instances", "last-update"):
        (cluster.directory / node / name).unlink(missing_ok=True)


def power_off(cluster: LocalCluster, *nodes: str) -> None:
    """Stops running nodes at one instant, so that none reacts to the failure of another."""
    cluster.kill_nodes(*nodes, signal_number=signal.SIGSTOP)
    for node in nodes:
        cluster.stop_node(node)
        clear_host_memory(cluster, node)
