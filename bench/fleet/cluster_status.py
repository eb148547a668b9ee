"""Records the cluster's health and the progress of repair, as the leader reports them."""

import json
import time
from pathlib import Path
from typing import Any, Sequence

from fleet.figures import Phase
from fleet.processes import Host
from harness.host import sleep_until

_POLL_SECONDS = 0.25
_KEYS = ("health", "up_server_count", "degraded_segment_count", "unavailable_segment_count",
         "repair_bytes_total")
_MIB = 1 << 20


def record_status(host: Host, start_time: float, duration_s: int) -> None:
    sleep_until(start_time)
    with (host.options.output_directory / "status").open("w", buffering=1) as output:
        while (request_time := time.time()) < start_time + duration_s:
            if status := host.get_status():
                print(json.dumps({key: status[key] for key in _KEYS} | {
                    "unix_s": round(time.time(), 2),
                    "latency_s": round(time.time() - request_time, 2)}), file=output)
            time.sleep(_POLL_SECONDS)


def format_repair(samples: list[dict[str, Any]]) -> str:
    """Returns the cells MiB, seconds and MiB/s, from the first copied byte to health ok."""
    increases = [(before, after) for before, after in zip(samples, samples[1:])
                 if after["repair_bytes_total"] > before["repair_bytes_total"]]
    if not increases:
        return "0 | |"
    first = increases[0][0]
    last = next((sample for sample in samples
                 if sample["unix_s"] > first["unix_s"] and sample["health"] == "ok"), samples[-1])
    mib = (last["repair_bytes_total"] - first["repair_bytes_total"]) / _MIB
    seconds = last["unix_s"] - first["unix_s"]
    return f"{mib:,.0f} | {seconds:.1f} | {mib / seconds:,.0f}"


def print_status(directory: Path, phases: Sequence[Phase]) -> None:
    all_samples = [json.loads(line) for path in directory.rglob("status") for line in path.open()]
    if not all_samples:
        return
    print("\n| phase | fewest servers up | most degraded segments | most unavailable "
          "| longest status (s) | copied MiB | in seconds | MiB/s | final health |\n"
          + "|---" * 9 + "|")
    for phase in phases:
        if samples := [sample for sample in all_samples if phase.contains_time(sample["unix_s"])]:
            print(f"| {phase.name}", min(sample["up_server_count"] for sample in samples),
                  *(max(sample[key] for sample in samples)
                    for key in ("degraded_segment_count", "unavailable_segment_count",
                                "latency_s")),
                  format_repair(samples), f"{samples[-1]['health']} |", sep=" | ")
