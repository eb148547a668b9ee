"""A suspended restore resumes after another command has taken it over and finished it."""

import signal
import subprocess
import time

from local_cluster import (MIB, PETAL_BINARY, TIMEOUT_SECONDS, LocalCluster, run_process,
                           wait_until)
from nbd_io import has_pattern, write_pattern

STEP_SECONDS = 0.03


def run_one_round_trip(cluster: LocalCluster, process: "subprocess.Popen[bytes]") -> None:
    """Lets the suspended `process` send one request to the only metadata server."""
    cluster.kill_nodes("metadata-0", signal_number=signal.SIGSTOP)
    process.send_signal(signal.SIGCONT)
    time.sleep(STEP_SECONDS)
    process.send_signal(signal.SIGSTOP)
    cluster.kill_nodes("metadata-0", signal_number=signal.SIGCONT)


def test_superseded_rollback_changes_nothing(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    cluster.create("--metadata-servers", 1)
    write_pattern(cluster.create_attached_disk("disk", MIB), 0, length=MIB)
    cluster.run("snapshot", "create", "disk@old")
    cluster.run("disk", "detach", "disk", "--gateway", "gateway-0")
    command = [str(PETAL_BINARY), "--config", str(cluster.config_path), "--timeout", "120",
               "snapshot", "rollback", "disk@old"]

    def advance_and_get_undo_snapshot() -> object:
        run_one_round_trip(cluster, process)
        return cluster.run_json("disk", "show", "disk")["undo_snapshot"]

    for round_trip_count in range(1, 4):
        process = subprocess.Popen(command)
        try:
            process.send_signal(signal.SIGSTOP)
            wait_until(advance_and_get_undo_snapshot, "the first rollback begins")
            for _ in range(round_trip_count):
                advance_and_get_undo_snapshot()
            wait_until(lambda: run_process(*command).returncode == 0, "a second rollback succeeds")
            write_pattern(cluster.attach_disk("disk"), round_trip_count, length=MIB)
            cluster.run("disk", "detach", "disk", "--gateway", "gateway-0")
        finally:
            process.send_signal(signal.SIGCONT)
            process.wait(TIMEOUT_SECONDS)
        assert has_pattern(cluster.attach_disk("disk"), round_trip_count, length=MIB)
        cluster.run("disk", "detach", "disk", "--gateway", "gateway-0")
