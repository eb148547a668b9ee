"""How the daemons treat signals, host names and their metrics address."""

import re
import resource
import signal
import socket
import subprocess

import pytest

from local_cluster import PETAL_BINARY, run_process, wait_until
from metrics import fetch_url, list_targets
from nbd_io import has_pattern, write_pattern


def test_reload_and_log_rotation_signals_stop_no_daemon(cluster):
    uri = cluster.create_attached_disk("disk", "64M")
    for signal_number in (signal.SIGHUP, signal.SIGUSR1, signal.SIGUSR2, signal.SIGXFSZ):
        cluster.kill_nodes(*cluster.list_nodes(), signal_number=signal_number)
    write_pattern(uri, seed=1)
    cluster.wait_until_healthy()
    assert has_pattern(uri, seed=1)


@pytest.mark.skipif(b"__asan_init" in PETAL_BINARY.read_bytes(), reason="UBSan needs descriptors")
def test_leader_without_file_descriptors_hands_over(cluster):
    uri = cluster.create_attached_disk("disk", "64M")
    states = [server["state"] for server in cluster.run_json("status")["metadata_servers"]]
    pid = cluster.get_pid(f"metadata-{states.index('leader')}")
    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, limits[1]))
    cluster.manage("start-node", "gateway-0")
    wait_until(lambda: cluster.read_log("gateway-0").count("attached disk") == 2,
               "the restarted gateway has its disk")
    write_pattern(uri, seed=1)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
    cluster.wait_until_healthy()
    assert has_pattern(uri, seed=1)


def test_metrics_are_served_over_ipv6_beside_an_idle_connection(cluster):
    try:
        socket.create_server(("::1", 0), family=socket.AF_INET6).close()
    except OSError:
        pytest.skip("this machine has no IPv6 loopback address")
    port = int(list_targets(cluster)["storage-0"].split(":")[1])
    config = cluster.directory / "storage-0/node.toml"
    config.write_text(config.read_text().replace(f"127.0.0.1:{port}", f"[::1]:{port}"))
    cluster.manage("start-node", "storage-0")
    with socket.create_connection(("::1", port)):
        assert "petal_device_flushes_total" in fetch_url(f"http://[::1]:{port}/metrics")


def test_server_is_reachable_if_its_own_name_resolves_to_loopback(new_cluster, tmp_path):
    hosts = tmp_path / "hosts"
    hosts.write_text("127.0.1.1 storage-host\n")
    with_hosts = ["unshare", "--map-root-user", "--mount", "sh", "-c",
                  'mount --bind "$0" /etc/hosts && exec "$@"', hosts]
    if run_process(*with_hosts, "true").returncode != 0:
        pytest.skip("a private /etc/hosts needs a mount namespace")
    new_cluster.create(server_count=2)
    new_cluster.stop_node("storage-0")
    config = new_cluster.directory / "storage-0/node.toml"
    port = int(re.search(r'(?m)^address = ".*:(\d+)"', config.read_text())[1])
    config.write_text(config.read_text().replace(f"127.0.0.1:{port}", f"storage-host:{port}"))
    command = with_hosts + new_cluster.get_daemon_command("storage-0")
    # No other node may look the name up.
    new_cluster.manage("down")
    with open(tmp_path / "log", "w") as log, subprocess.Popen(command, stderr=log) as process:
        try:
            wait_until(lambda: "started" in (tmp_path / "log").read_text(), "the server starts")
            assert "'storage-host' resolves to 127.0.1.1" in (tmp_path / "log").read_text()
            socket.create_connection(("127.0.0.1", port)).close()
        finally:
            process.kill()
