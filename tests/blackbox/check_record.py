#!/usr/bin/python3
"""Checks a record against the promises. Prints a summary, and exits with 1 on a violation."""

import argparse
import gc
import sys
from collections import Counter
from pathlib import Path

from availability_checks import (MINIMUM_STALL_SECONDS, check_attach_times, check_availability,
                                 check_errors, check_failover_times, check_second_copies,
                                 find_stall_cause, list_stalls)
from data_checks import (check_disk_data, check_expulsions, check_fences, check_read_back,
                         find_cut_starts)
from record import FAULT_KINDS, MODIFYING_KINDS, NO_SPACE, Record, Violation, read_record

# Above the longest documented wait: 7 s for a shared disk whose owner has lost a path.
STALL_LIMIT_SECONDS = 8.0
EXAMPLES_PER_CHECK = 3

# A record is millions of long-lived tuples, which frequent collections would scan again and again.
gc.set_threshold(1_000_000)


def check_record(record: Record, stall_limit_seconds: float) -> list[Violation]:
    violations: list[Violation] = []
    cut_starts = find_cut_starts(record)
    for disk in record.list_events("disk"):
        violations += check_disk_data(record, disk.disk, cut_starts)
    return [*violations, *check_fences(record), *check_expulsions(record), *check_read_back(record),
            *check_errors(record), *check_availability(record, stall_limit_seconds),
            *check_attach_times(record, stall_limit_seconds),
            *check_failover_times(record, stall_limit_seconds),
            *check_second_copies(record, stall_limit_seconds)]


def format_counts(counts: Counter[str]) -> str:
    return ", ".join(f"{name} {count}" for name, count in sorted(counts.items()))


def format_report(record: Record, violations: list[Violation]) -> str:
    longest_stalls: dict[str, float] = {}
    for stall in list_stalls(record, MINIMUM_STALL_SECONDS):
        longest_stalls.setdefault(find_stall_cause(record, stall), stall.seconds)
    outages = record.list_events(*FAULT_KINDS)
    snapshot_names = {client.name for client in record.clients.values() if client.name}
    indeterminate_count = sum(bool(request.error) and request.kind in MODIFYING_KINDS
                              for request in record.requests)
    attach_times = [event.end - event.start for event in record.list_events("attach")]
    lines = [
        f"requests: {len(record.requests)} "
        f"({format_counts(Counter(request.kind for request in record.requests))})",
        f"writes without a successful reply: {indeterminate_count}, of which "
        f"{sum(request.error == NO_SPACE for request in record.requests)} got {NO_SPACE}",
        f"snapshots read: {len(snapshot_names)}; fences: {len(record.fences)}",
        f"outages: {len(outages)} ({format_counts(Counter(event.name for event in outages))})",
        f"longest attach: {max(attach_times, default=0):.2f} s",
        "longest stalls: " + ", ".join(
            f"{cause} {seconds:.2f} s" for cause, seconds in longest_stalls.items())]
    counts: Counter[str] = Counter()
    for violation in violations:
        counts[violation.check] += 1
        if counts[violation.check] <= EXAMPLES_PER_CHECK:
            lines.append(f"VIOLATION of {violation.check}: {violation.description}")
    lines.append(f"violations: {format_counts(counts) or 'none'}")
    return "\n".join(lines)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record_directory", type=Path)
    parser.add_argument("--stall-limit", type=float, default=STALL_LIMIT_SECONDS, metavar="SECONDS")
    arguments = parser.parse_args()
    record = read_record(arguments.record_directory)
    violations = check_record(record, arguments.stall_limit)
    print(format_report(record, violations))
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
