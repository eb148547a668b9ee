"""Records the progress of repair, as the leader reports it."""

import argparse
import json
import time

from fleet.layout import get_command_prefix
from harness.host import run_command, sleep_until

_POLL_SECONDS = 0.1
# The planner pauses between rounds of moves.
_QUIET_SECONDS = 2
_MIB = 1 << 20


def print_copies(options: argparse.Namespace) -> None:
    """Prints the start, the end and the rate of each period of repair, from --start-at."""
    sleep_until(options.start_at)
    # Each sample is (seconds, repair bytes).
    previous = first = last = None
    while (now_s := time.time() - options.start_at) < options.seconds:
        status = json.loads(run_command([*get_command_prefix(options), "status", "--json"]))
        sample = (now_s, status["repair_bytes_total"])
        if previous and sample[1] > previous[1]:
            first, last = first or previous, sample
        if first and last and (now_s > last[0] + _QUIET_SECONDS or now_s > options.seconds - 1):
            mib = (last[1] - first[1]) / _MIB
            print(f"{first[0]:.1f} to {last[0]:.1f} s: {mib:.0f} MiB at "
                  f"{mib / (last[0] - first[0]):.0f} MiB/s; then {status['health']}", flush=True)
            first = last = None
        previous = sample
        time.sleep(_POLL_SECONDS)
