"""Commands end, clean up, and exit with 0 only if their work is done."""

import os
import signal
import struct
import subprocess
import time

import pytest

from local_cluster import MIB, PETAL_BINARY, TIMEOUT_SECONDS, run_process
from nbd_io import write_pattern


def start_import(cluster, *options):
    return subprocess.Popen(
        [PETAL_BINARY, "--config", cluster.config_path, "--timeout", "120", "disk", "import", "-",
         "vm", *options], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE)


def import_from_pipe(cluster, image, *options):
    """Returns the exit code and the standard error."""
    with start_import(cluster, *options) as process:
        error = process.communicate(image, TIMEOUT_SECONDS)[1]
    return process.returncode, error.decode()


def test_scrub_fails_if_a_replica_is_unreachable(cluster):
    write_pattern(cluster.create_attached_disk("vm", "64M"), seed=1)
    cluster.stop_node("storage-1")
    result = run_process(PETAL_BINARY, "--config", cluster.config_path, "disk", "scrub", "vm")
    assert result.returncode == 1
    assert "replicas were unreachable" in result.stderr


@pytest.mark.parametrize("command", ["server remove storage-0 --device",
                                     "disk create vm --size 1M --ring-of"])
def test_argument_that_is_not_utf8_is_refused(cluster, command):
    assert "UTF-8" in cluster.get_error(*command.split(), os.fsdecode(b"ger\xe4t"))


def test_import_cleans_up_after_repeated_signals(cluster):
    with start_import(cluster, "--expected-size", "3M") as importer:
        # More than a pipe holds, so the temporary disk exists when this returns.
        importer.stdin.write(os.urandom(3 * MIB))
        importer.stdin.flush()
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while importer.poll() is None and time.monotonic() < deadline:
            importer.send_signal(signal.SIGTERM)
            time.sleep(0.001)
    assert cluster.run_json("disk", "list") == []
    assert importer.returncode == 1


def test_export_with_broken_output_streams_exits_with_1(cluster, tmp_path):
    cluster.run("disk", "create", "vm", "--size", "1M")
    with open("/dev/full", "wb") as output:
        result = subprocess.run(
            [PETAL_BINARY, "--config", cluster.config_path, "disk", "export", "vm",
             tmp_path / "vm.raw"], stdout=output, stderr=output, timeout=TIMEOUT_SECONDS)
    assert result.returncode == 1


def make_partitioned_image(partitioned_size, image_size):
    entry = struct.pack("<B3xB3xII", 0, 0x83, 1, partitioned_size // 512 - 1)
    return (bytes(446) + entry + bytes(48) + b"\x55\xaa").ljust(image_size, b"x")


def test_raw_import_checks_a_pipe_against_its_partition_table(cluster):
    image = make_partitioned_image(2 * MIB, MIB)
    exit_code, error = import_from_pipe(cluster, image, "--raw")
    assert exit_code == 1 and "is truncated" in error
    assert cluster.run_json("disk", "list") == []
    assert import_from_pipe(cluster, image, "--raw", "--expected-size", "1M")[0] == 0


@pytest.mark.parametrize("options", [[], ["--raw"]])
def test_import_refuses_a_truncated_pipe_without_a_partition_table(cluster, options):
    image = b"x" * (2 * MIB)
    exit_code, error = import_from_pipe(cluster, image[:MIB], *options)
    assert exit_code == 1 and "add --expected-size" in error
    assert cluster.run_json("disk", "list") == []
    assert import_from_pipe(cluster, image, "--expected-size", "2M", *options)[0] == 0


def test_import_refuses_a_pipe_that_is_truncated_after_its_partitions(cluster):
    image = make_partitioned_image(2 * MIB, 4 * MIB)
    exit_code, error = import_from_pipe(cluster, image[:3 * MIB])
    assert exit_code == 1 and "add --expected-size" in error
    assert cluster.run_json("disk", "list") == []
    assert import_from_pipe(cluster, make_partitioned_image(4 * MIB, 4 * MIB))[0] == 0
