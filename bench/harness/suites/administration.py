"""The administrative commands, with many disks and with ten times as many."""

import argparse
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from harness.options import run_cluster
from harness.suites.common import Results, time_call_ms

_SERVER_COUNT = 48
_CREATOR_COUNT = 16
_COMMANDS = {
    "status": "status",
    "list": "disk list",
    "servers": "server list",
    "create": "disk create timed --size=200G",
    "show": "disk show timed",
    "attach": "disk attach timed --gateway=gateway-0",
    "snapshot": "snapshot create timed@1",
    "delete_snapshot": "snapshot delete timed@1",
    "resize": "disk resize timed --size=400G",
    "detach": "disk detach timed --gateway=gateway-0",
    "delete": "disk delete timed",
}


def measure_commands(options: argparse.Namespace) -> Results:
    """Figures are milliseconds, including the start of the process and its TLS handshake."""
    with run_cluster(options, f"--servers={_SERVER_COUNT}", "--device-size=256M") as cluster:
        def create_disk(index: int) -> None:
            cluster.run_admin_command("disk", "create", f"disk-{index}", "--size=200G")

        def create_disks(begin: int, end: int) -> None:
            with ThreadPoolExecutor(_CREATOR_COUNT) as pool:
                list(pool.map(create_disk, range(begin, end)))

        counts = (0, options.disks // 10, options.disks)
        for begin, end in zip(counts, counts[1:]):
            figures = {"per_bulk_create":
                       time_call_ms(partial(create_disks, begin, end)) / (end - begin)}
            for name, command in _COMMANDS.items():
                figures[name] = time_call_ms(partial(cluster.run_admin_command, *command.split()))
            yield f"{end} disks, ms", figures
