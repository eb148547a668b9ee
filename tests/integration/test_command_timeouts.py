"""A command ends at its --timeout, and leaves nothing that takes effect later."""

import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import MIB, PETAL_BINARY, TIMEOUT_SECONDS, wait_until
from nbd_io import connect_nbd, write_pattern


def start_command(cluster, *arguments):
    return subprocess.Popen(
        [PETAL_BINARY, "--config", cluster.config_path, "--timeout", "5", *arguments],
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE)


def test_import_and_export_end_at_an_unavailable_segment(cluster):
    with connect_nbd(cluster.create_attached_disk("vm", "64M")) as handle:
        # More extents than an export reads ahead.
        for index in range(128):
            handle.pwrite(os.urandom(65536), index * MIB // 2)
    exporter = start_command(cluster, "disk", "export", "vm", "-")
    importer = start_command(cluster, "disk", "import", "-", "copy", "--raw",
                             "--expected-size", "24M")
    try:
        assert os.read(exporter.stdout.fileno(), 1)
        # More than a pipe holds, so the temporary disk is attached when this returns.
        importer.stdin.write(os.urandom(16 * MIB))
        importer.stdin.flush()
        cluster.kill_nodes(*cluster.list_nodes("storage"))
        for process, data in ((exporter, b""), (importer, os.urandom(8 * MIB))):
            error = process.communicate(data, TIMEOUT_SECONDS)[1].decode()
            assert process.returncode == 1
            assert "took longer than --timeout" in error
    finally:
        for process in (exporter, importer):
            process.kill()
            process.wait()


def test_snapshot_that_timed_out_is_not_created_later(cluster):
    uri = cluster.create_attached_disk("vm", "64M")
    write_pattern(uri, seed=1)
    gateway_pid = cluster.get_pid("gateway-0")
    os.kill(gateway_pid, signal.SIGSTOP)
    try:
        cluster.get_error("snapshot", "create", "vm@late", "--timeout", "500ms")
    finally:
        os.kill(gateway_pid, signal.SIGCONT)
    write_pattern(uri, seed=2)
    cluster.run("snapshot", "create", "vm@next")
    assert [entry["name"] for entry in cluster.run_json("snapshot", "list", "vm")] == ["next"]


def test_removal_that_no_device_confirms_ends(cluster):
    cluster.kill_nodes(*cluster.list_nodes("storage"))
    assert "is committed" in cluster.get_error("server", "remove", "storage-0", "--timeout", 5)


def test_removal_without_waiting_returns_only_once_a_leader_has_started_it(new_cluster):
    cluster = new_cluster
    cluster.create("--metadata-servers", 1)
    write_pattern(cluster.create_attached_disk("vm", "64M"), seed=1)
    cluster.stop_node("storage-0")
    wait_until(lambda: cluster.run_json("server", "list")[0]["state"] == "down",
               "storage-0 is down")
    cluster.kill_nodes("metadata-0", signal_number=signal.SIGSTOP)
    with ThreadPoolExecutor() as executor:
        removal = executor.submit(cluster.run, "server", "remove", "storage-0", "--no-wait")
        # Longer than the command's first attempt.
        time.sleep(4)
        cluster.kill_nodes("metadata-0", signal_number=signal.SIGCONT)
        removal.result()
    assert "an operator expelled storage-0" in cluster.run("events")


def test_commands_succeed_in_a_cluster_without_storage_servers(cluster):
    for node in cluster.list_nodes("storage"):
        cluster.stop_node(node)
        cluster.run("server", "remove", node)
    assert cluster.run_json("status")["device_count"] == 0
    cluster.run("credential", "revoke", "storage-0")
