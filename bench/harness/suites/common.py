"""What the suites share."""

import time
from typing import Callable, Iterator

from harness.cluster import LocalCluster
from harness.load import run_load

Figures = dict[str, float]
Results = Iterator[tuple[str, Figures]]

ROLES = ("storage", "gateway")


def time_call_ms(function: Callable[[], object]) -> float:
    start_time = time.monotonic()
    function()
    return (time.monotonic() - start_time) * 1000


def measure_load(cluster: LocalCluster, seconds: float, arguments: str) -> Figures:
    """Runs `petal bench ARGUMENTS`, which verifies every read. CPU time is in µs per operation."""
    command_arguments = [*arguments.split(), "--warmup=0.3", f"--duration={seconds}"]
    with run_load(cluster.get_command_prefix(), command_arguments) as load:
        load.wait_for_measurement()
        start_time = time.monotonic()
        start_cpu_seconds = [cluster.get_cpu_seconds(role) for role in ROLES]
        time.sleep(0.95 * seconds)
        cores = [(cluster.get_cpu_seconds(role) - start) / (time.monotonic() - start_time)
                 for role, start in zip(ROLES, start_cpu_seconds)]
        report = load.wait_for_report()
    total, generator = report["total"], report["generator"]
    return {"iops": total["iops"], "p50_us": total["p50_us"], "p99_us": total["p99_us"],
            "generator_cpu": generator["cpu_us_per_operation"],
            "generator_percent": 100 * generator["busiest_thread_utilization"],
            **{f"{role}_cpu": count / total["iops"] * 1e6 for role, count in zip(ROLES, cores)}}
