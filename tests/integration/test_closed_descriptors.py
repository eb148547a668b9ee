"""A daemon that is started without standard streams opens no device in their place."""

import os
import subprocess

from local_cluster import wait_until


def test_closed_standard_descriptors_become_dev_null(cluster):
    cluster.stop_node("storage-0")
    wait_until(lambda: cluster.run_json("status")["up_device_count"] == 2, "storage-0 is down")
    command = ["sh", "-c", 'exec "$@" <&- >&- 2>&-', "sh", *cluster.get_daemon_command("storage-0")]
    with subprocess.Popen(command) as process:
        try:
            cluster.wait_until_healthy()
            targets = [os.readlink(f"/proc/{process.pid}/fd/{index}") for index in range(3)]
        finally:
            process.kill()
    assert targets == ["/dev/null"] * 3
