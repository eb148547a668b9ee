"""A daemon does not start without its host memory."""

import sys

import pytest

from local_cluster import LocalCluster, run_process
from nbd_io import has_pattern, write_pattern

# Creates private segments until kernel.shmmni refuses one, and then executes its arguments.
EXHAUST_SEGMENTS_SCRIPT = """
import ctypes, os, sys
libc = ctypes.CDLL(None)
while libc.shmget(0, ctypes.c_size_t(1), 0o600) >= 0:
    pass
os.execvp(sys.argv[1], sys.argv[1:])
"""


def test_daemons_refuse_to_start_at_the_segment_limit(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    command_prefix = ["unshare", "--map-root-user", "--ipc", sys.executable, "-c",
                      EXHAUST_SEGMENTS_SCRIPT]
    if run_process(*command_prefix, "true").returncode != 0:
        pytest.skip("a private segment limit needs an IPC namespace")
    cluster.create()
    write_pattern(cluster.create_attached_disk("disk", "64M"), seed=1)
    cluster.manage("down")
    for node in ("metadata-0", "storage-0", "gateway-0"):
        result = run_process(*command_prefix, *cluster.get_daemon_command(node))
        assert result.returncode > 0 and "kernel.shmmni" in result.stderr, result.stderr
        # The message must not blame the device.
        assert "--erase-data" not in result.stderr and "replace" not in result.stderr, result.stderr
    cluster.manage("up")
    assert has_pattern(cluster.attach_disk("disk"), seed=1)
