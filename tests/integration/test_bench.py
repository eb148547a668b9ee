"""Tests `petal bench` against QEMU's NBD server and a cluster, and the harness in bench/."""

import contextlib
import json
import re
import subprocess
import sys
import time

import pytest

from local_cluster import (MIB, PETAL_BINARY, REPOSITORY, get_petal_error, run_checked,
                           run_process, wait_until)

sys.path.append(str(REPOSITORY / "bench"))
from harness.errors import BenchmarkError  # noqa: E402
from harness.load import run_load  # noqa: E402
from harness.reports import get_worst_disk_p99_us, merge_timelines  # noqa: E402

SHORT_RUN = ["--working-set=4M", "--warmup=0", "--duration=1"]
MIXED_LOAD = ["--size=512,4K:4,64K", "--zipf=1", "--misaligned=0.2", "--misalignment=1"]


@pytest.fixture
def image(tmp_path):
    path = tmp_path / "image"
    path.write_bytes(bytes(4 * MIB))
    return path


def get_target_arguments(image):
    # Depth 1, because a file in the page cache does not make overlapping requests atomic.
    return [f"--uri=nbd+unix:///?socket={image}.socket", "--overwrite", "--depth=1",
            "--timeout=120"]


@contextlib.contextmanager
def run_qemu_nbd(image):
    """Exports `image`, and kills the server at the end of the block."""
    pid_file = image.with_suffix(".pid")
    for path in (pid_file, image.with_suffix(".socket")):
        path.unlink(missing_ok=True)
    with subprocess.Popen(["qemu-nbd", "--persistent", "--format=raw", f"--pid-file={pid_file}",
                           f"--socket={image}.socket", image]) as server:
        try:
            wait_until(pid_file.exists, "qemu-nbd listens")
            yield
        finally:
            server.kill()


def test_uri_is_not_written_without_confirmation(image):
    with run_qemu_nbd(image):
        assert "--overwrite" in get_petal_error("bench", get_target_arguments(image)[0])
    assert not any(image.read_bytes())


def test_reconnects_and_reports_the_outage(image):
    arguments = [*get_target_arguments(image), *MIXED_LOAD, "--working-set=4M", "--rate=100",
                 "--duration=1h", "--window=100ms", "--interval=100ms"]
    with contextlib.ExitStack() as stack:
        with run_qemu_nbd(image):
            load = stack.enter_context(run_load([str(PETAL_BINARY)], arguments))
            load.wait_for_measurement()
        kill_time = time.time()
        time.sleep(2)
        with run_qemu_nbd(image):
            load.stop_measurement()
            report = load.wait_for_report()
    assert report["longest_stall"]["duration_us"] > 1.5e6
    assert report["read_back_bytes"] == 4 * MIB
    assert get_worst_disk_p99_us([report], kill_time, kill_time + 0.5) > 1.5e6
    timeline = merge_timelines([report, report], 1)
    assert sum(step.latency.counts.total() for step in timeline) == 2 * report["total"]["count"]


def test_fails_if_the_server_returns_with_old_data(image):
    arguments = [*get_target_arguments(image), "--working-set=4M", "--duration=1h"]
    with contextlib.ExitStack() as stack:
        with run_qemu_nbd(image):
            load = stack.enter_context(run_load([str(PETAL_BINARY)], arguments))
            load.wait_for_measurement()
        image.write_bytes(bytes(4 * MIB))
        with run_qemu_nbd(image), pytest.raises(BenchmarkError, match="version .*; found zeros"):
            load.stop_measurement()
            load.wait_for_report()


@pytest.mark.parametrize("target", ["--clients=3", "--gateway=gateway-0"])
def test_verifies_and_deletes_its_own_disks(cluster, target):
    report = cluster.run_json("bench", target, "--disks=4", "--threads=2", *SHORT_RUN, *MIXED_LOAD)
    assert report["total"]["count"] > 0
    assert report["read_back_bytes"] == 16 * MIB
    assert "bench-" not in cluster.run("disk", "list")


def test_leaves_an_existing_disk_alone(cluster):
    cluster.run("disk", "create", "vm-1", "--size", "1G")
    result = run_process(PETAL_BINARY, "--config", cluster.config_path, "bench", "--name=vm",
                         "--disks=3", *SHORT_RUN)
    assert result.returncode == 1
    # On a busy host, its gateway can log a slow connection before the error.
    warning = r"(not connected to a leader: .*|.* answers (only|much faster) through \S+)"
    assert re.fullmatch(rf"(\[.*\] \[warning\] {warning}\n)*petal: .*vm-1.*\n", result.stderr)
    listing = cluster.run("disk", "list")
    assert "vm-1" in listing and "vm-0" not in listing and "vm-2" not in listing


def test_bench_run_measures_a_failover_and_cleans_up(new_cluster, tmp_path):
    output = run_checked(REPOSITORY / "bench/run", "--petal", PETAL_BINARY, "--dir", tmp_path,
                         "--base-port", new_cluster.base_port, "--servers=3", "--disks=2",
                         "--disk-mib=8", "--seconds=2", "--json")
    figures = json.loads(output)
    assert figures["failover_offered_iops"] == pytest.approx(0.8 * figures["peak_iops"])
    assert figures["longest_stall_ms"] >= figures["worst_disk_p99_ms"] > 0
    assert not list(tmp_path.glob("petal-bench-*"))


def test_leader_load_runs_every_phase(new_cluster, tmp_path):
    output = run_checked(PETAL_BINARY.with_name("leader_load"), "--petal", PETAL_BINARY,
                         "--directory", tmp_path / "fleet", "--base-port", new_cluster.base_port,
                         "--servers=12", "--rack-size=3", "--gateways=4", "--disks=20",
                         "--threads=1")
    assert output.splitlines()[-1].startswith("cold start")
