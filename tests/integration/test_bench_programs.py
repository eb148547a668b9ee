"""Runs each program in bench/ at its smallest size, so that none breaks unnoticed."""

import json
import lzma
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from local_cluster import (PETAL_BINARY, REPOSITORY, TIMEOUT_SECONDS, is_process_running,
                           reserve_ports, run_checked, run_petal, run_process, wait_until)

BENCH_DIRECTORY = REPOSITORY / "bench"
# A load generator waits 120 s for the requests to a lost segment.
FLEET_TIMEOUT_SECONDS = TIMEOUT_SECONDS + 120
pytestmark = pytest.mark.skipif(b"__asan_init" in PETAL_BINARY.read_bytes(),
                                reason="benchmarks use the optimized build")

LOCATION = "--dir {directory} --base-port {port}"
CLUSTER = f"--petal {{petal}} {LOCATION}"
EXPERIMENT = (f"{CLUSTER} --plots {{directory}} --servers 4 --device-iops 1000 --seconds 2 "
              "--disk-mib 2 --load 0.3")
# The arguments of each program, and a pattern for one of its figures.
RUNS = {
    "backups": (f"{CLUSTER} --data-mib 16", "rollback_ms="),
    "block_store_bench": ("sequential --dir {directory} --device-mib 64", "IOPS, "),
    "boot-storm": (f"{CLUSTER} --servers 3 --gateways 2 --clones 4 --boot-mib 1 --idle-seconds 1",
                   "boot_p99_us="),
    "clones": (f"{CLUSTER} --data-mib 16", "clone_ms="),
    "compare": (f"{CLUSTER} --disk-mib 16 --seconds 1 --rounds 1", "write_mib_s"),
    "failover": (f"{EXPERIMENT} --scenario kill --faults 1 --rate 200", "max_stall_ms="),
    "flapping": (f"{EXPERIMENT} --scenario leader", "pause_count="),
    "full-server": (f"{CLUSTER} --disks 4 --device-size 16M --working-set 8M --rate 100",
                    "return: longest stall"),
    "gateway-handover": (f"{CLUSTER} --servers 3 --disks 2 --rate 500 --handovers 1",
                         "handover_stall_ms="),
    "growth": (f"{EXPERIMENT} --added 1", "moved_over_minimum="),
    "index-memory": (f"{CLUSTER} --device-size 64M --working-set 8M --duration 0.5s --rounds 1 "
                     "512K", "512K: [1-9]"),
    "io-path": (f"{{petal}} {LOCATION} --rows file/.*-d1/ --data-mib 16 --seconds 0.2 --rounds 1",
                "p99="),
    "kernel_floor": ("--dir {directory} --in-memory --servers 1 --seconds 1", "iops=[1-9]"),
    "large-io": (f"{{petal}} {LOCATION} --rows write --disk-mib 8 --seconds 1 --rounds 1",
                 "#0: mib_s=[1-9]"),
    "many-disks": ("--petal {petal} --directory {directory} --base-port {port} --device-size 32M "
                   "--disks 12 --rate 100", "at the return"),
    "noisy-neighbor": (f"{CLUSTER} --servers 3 --device-iops 2000 --heavy main-job --gateway same "
                       "--seconds 1", "heavy_share="),
    "planner_simulation": ("--servers 260", "within bounds"),
    "read-spreading": (EXPERIMENT, "1 down: "),
    "repair": (f"{CLUSTER} --servers 4 --disks 2 --disk-mib 32 remirror:0", "seconds="),
    "repair-scale": (f"{CLUSTER} --servers 4 --devices 2 --disks 2 --factor 20 --threads 1 "
                     "--peak-iops 1000 --settling-seconds 0 0", "minutes_for_40_tb="),
    "rolling-restart": (f"{CLUSTER} --servers 3 --disks 2 --rate 500 --away-seconds 0.1",
                        "stop_stall_ms="),
    "server-death": (f"{EXPERIMENT} --scenario silent", "read_stall_ms="),
    "snapshots": (f"{CLUSTER} --disk-mib 8 --seconds 0.2 --rounds 1", "longest_write_in_delete_ms"),
    "stalls": (f"{EXPERIMENT} --rate 200", "pause_return="),
    "time-breakdown": (f"{CLUSTER} --servers 3 --joining 0 --devices 1 --gateways 1 --generators 1 "
                       "--disks 2 --disk-size 2M --rate 200 --setup-seconds 4 --time-scale 0.1 "
                       "steady", r"(?s)steady \| gateway \| .*read its disks back \| 1 \|"),
    "tls_cost": ("", "with TLS"),
    "vm-cost": (f"{CLUSTER} --servers 3 --protocol nbd --seconds 1", "guest_iops=[1-9]"),
    "workloads": (f"{CLUSTER} --suites light-load --seconds 0.5", "=[1-9]"),
}
# These have tests of their own, below or in test_bench.py.
OTHER_PROGRAMS = {"leader_load", "nbd_memory_server", "repair-fleet", "run", "tcp_echo"}


@pytest.fixture
def directory():
    """Is in memory, because benchmarks prewrite their devices."""
    with tempfile.TemporaryDirectory(prefix="petal-", dir="/dev/shm") as name:
        yield Path(name)


def test_every_program_is_listed():
    scripts = [path.name for path in BENCH_DIRECTORY.iterdir()
               if path.is_file() and os.access(path, os.X_OK)]
    targets = re.findall(r"add_executable\((\w+)", (BENCH_DIRECTORY / "CMakeLists.txt").read_text())
    assert {*scripts, *targets} == {*RUNS, *OTHER_PROGRAMS}


@pytest.mark.benchmark_program
@pytest.mark.parametrize("name", RUNS)
def test_program_prints_its_figures(directory, name):
    arguments, pattern = RUNS[name]
    script = BENCH_DIRECTORY / name
    with reserve_ports() as port:
        output = run_checked(
            script if script.is_file() else PETAL_BINARY.with_name(name),
            *(word.format(petal=PETAL_BINARY, directory=directory, port=port)
              for word in arguments.split()))
    assert re.search(pattern, output), output


def test_nbd_memory_server_keeps_its_data(directory):
    socket_path = directory / "socket"
    with subprocess.Popen([PETAL_BINARY.with_name("nbd_memory_server"), socket_path, "--disks=1",
                           "--size=4M"]) as server:
        try:
            wait_until(socket_path.exists, "the server listens")
            run_petal("bench", f"--uri=nbd+unix:///disk-0?socket={socket_path}", "--overwrite",
                      "--working-set=4M", "--warmup=0", "--duration=0.2")
        finally:
            server.kill()


class Fleet:
    """One host with every group of nodes."""

    def __init__(self, directory):
        self.directory = directory
        self.options = ["--petal", PETAL_BINARY, "--directory", directory / "cluster",
                        "--run-directory", directory / "run",
                        "--output-directory", directory / "output"]

    def run_command(self, *arguments):
        return run_checked(sys.executable, "-m", "fleet", *self.options, *arguments,
                           cwd=BENCH_DIRECTORY, timeout=FLEET_TIMEOUT_SECONDS)

    def try_command(self, *arguments):
        return run_process(sys.executable, "-m", "fleet", *self.options, *arguments,
                           cwd=BENCH_DIRECTORY)

    def query_cluster(self, *arguments):
        return json.loads(run_petal("--config", self.directory / "cluster/petal.toml", "--timeout",
                                    120, *arguments, "--json"))


@pytest.fixture
def fleet(directory):
    lines = ["metadata 3 -", *(f"storage 1 rack-{5 - index}" for index in range(6)),
             "joining 1 rack-6", "gateway 1 -", "load 1 -"]
    (directory / "hosts").write_text("".join(f"127.0.0.1 {line}\n" for line in lines))
    fleet = Fleet(directory)
    with reserve_ports() as port:
        fleet.run_command("prepare", directory / "hosts", "--data-directory", directory,
                          "--base-port", port, "--devices=2", "--device-size=16M")
        try:
            yield fleet
        finally:
            fleet.run_command("run", "0:kill:all")
            for path in directory.glob("run/*.pid"):
                wait_until(lambda: not is_process_running(int(path.read_text())), "a node exits")


def test_fleet_control(fleet):
    fleet.run_command("control", 100, 200, "--tcp-echo", PETAL_BINARY.with_name("tcp_echo"),
                      "--connections=12", "--copies=3", "--step-seconds=2")
    assert re.search(r"\| control at 200 \| [1-9]", fleet.run_command("report"))


def list_lost_segments(fleet):
    """Returns the segments whose only replicas with all their data are on destroyed servers."""
    disks = [fleet.query_cluster("disk", "show", disk["name"])
             for disk in fleet.query_cluster("disk", "list")]
    destroyed = {path.stem for path in fleet.directory.glob("run/*.destroyed")}
    return [(disk["name"], segment["index"]) for disk in disks for segment in disk["segments"]
            if destroyed <= {replica["server"] for replica in segment["replicas"]}
            and all(replica["server"] in destroyed or replica["state"] != "current"
                    for replica in segment["replicas"])]


def test_fleet_verifies_three_copies_through_every_fault(fleet, directory):
    fleet.run_command(
        "measure", "steady@0.5", "server-loss", "growth", "double-loss", "pauses", "leader-loss",
        "rack-loss", "power-loss", "load-steps", "--rate=200", "--disks=4", "--setup-seconds=4",
        "--time-scale=0.05", "--bench-arguments=--copies 3 --disk-size 1M --working-set 1M")
    # pytest shows the events if the report fails.
    print((directory / "output" / "events").read_text())
    result = fleet.try_command("report")
    assert "| steady, at 50% |" in result.stdout
    assert "| 250% of the rate |" in result.stdout
    assert "1 reports; wrong_reads 0, io_errors 0, " in result.stdout
    if result.returncode == 0:
        assert "unanswered 0, dropped 0" in result.stdout
        return
    # The schedule waits for no repair, so its three destroyed servers can hold all three copies.
    lost_segments = list_lost_segments(fleet)
    print(f"lost segments: {lost_segments}")
    assert lost_segments, result
    # The load reports one unanswered request for each disk, and skips that disk's read-back.
    lost_disks = {disk for disk, _ in lost_segments}
    (summary_path,) = (directory / "output").rglob("*.summary.xz")
    for message in json.loads(lzma.decompress(summary_path.read_bytes()))["errors"]["messages"]:
        match = re.fullmatch(r"disk (\S+): .*; it was never answered", message)
        assert match and match[1] in lost_disks, message
    wait_until(lambda: fleet.query_cluster("status")["unavailable_segment_count"]
               == len(lost_segments), "only the lost segments are unavailable")


def test_repair_fleet(fleet, directory):
    run_checked(BENCH_DIRECTORY / "repair-fleet", 1, *fleet.options, "--", "--setup-seconds=4",
                "--time-scale=0.05", "--bench-arguments=--disk-size 1M --working-set 1M")
    assert "| repair 3 |" in fleet.run_command("report")
