"""The daemons' Prometheus metrics."""

import socket
import subprocess

import pytest

from local_cluster import KIB, MIB, wait_until
from metrics import list_targets, scrape_node, sum_metric
from nbd_io import connect_nbd, write_pattern


def test_counters_match_the_requests(new_cluster):
    cluster = new_cluster
    cluster.create("--devices", 2, "--threads", 2, "--device-iops", 2000)
    uri = cluster.create_attached_disk("vm", "1G")
    with connect_nbd(uri) as handle:
        for index in range(100):
            handle.pwrite(b"x" * 8 * KIB, index * 256 * KIB)
        for index in range(50):
            handle.pread(4 * KIB, index * 256 * KIB)

    def get_disk_metric(name, **labels):
        return sum_metric(cluster, "gateway", f"petal_disk_{name}", disk="vm", **labels)

    def get_storage_metric(name, **labels):
        return sum_metric(cluster, "storage", f"petal_{name}", **labels)

    assert get_disk_metric("requests_total", operation="write") == 100
    assert get_disk_metric("request_bytes_total", operation="read") == 200 * KIB
    assert get_disk_metric("request_duration_seconds_bucket", operation="read", le="+Inf") == 50
    # The rate limit makes each read take at least 500 microseconds.
    assert get_disk_metric("request_duration_seconds_bucket", operation="read", le="0.00025") == 0
    assert get_disk_metric("request_duration_seconds_sum", operation="read") >= 50 / 2000
    assert get_disk_metric("errors_total") == 0
    assert get_storage_metric("device_up") == 6
    assert get_storage_metric("storage_used_bytes") >= 2 * 800 * KIB
    # A spare, a retry or a hedged read may add requests.
    assert get_storage_metric("storage_request_bytes_total", operation="write") >= 2 * 800 * KIB
    assert get_storage_metric("storage_requests_total", operation="read") >= 50
    assert get_storage_metric("device_flushes_total") >= 200
    wait_until(lambda: get_storage_metric("device_busy_seconds_total")
               == pytest.approx(get_storage_metric("device_operations_total") / 2000),
               "the busy time is the number of operations divided by the limit")
    for node in list_targets(cluster):
        text = scrape_node(cluster, node)
        subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)


def test_leader_reports_a_failure(cluster):
    write_pattern(cluster.create_attached_disk("vm", "1G"), seed=1)
    cluster.wait_until_healthy()

    def get_metric(name, **labels):
        return sum_metric(cluster, "metadata", f"petal_{name}", **labels)

    assert get_metric("metadata_leader") == 1
    assert get_metric("metadata_state_bytes") > 0
    assert get_metric("cluster_segments") == 32
    planned_count = get_metric("metadata_epoch_changes_total", kind="planned")
    cluster.stop_node("storage-1")
    wait_until(lambda: get_metric("metadata_epoch_changes_total", kind="planned") > planned_count,
               "an epoch change is counted")
    assert get_metric("cluster_storage_servers", state="down") == 1
    assert get_metric("cluster_health", health="degraded") == 1
    assert get_metric("cluster_segments", health="degraded") > 0


def test_added_server_is_a_target_and_survives_an_occupied_metrics_port(cluster):
    cluster.manage("add-servers", "--count", 1)
    targets = list_targets(cluster)
    assert len(set(targets.values())) == 8
    assert sum_metric(cluster, "storage-3", "petal_device_up") == 1
    cluster.manage("down")
    with socket.create_server(("127.0.0.1", int(targets["storage-3"].split(":")[1]))):
        cluster.manage("up")
    cluster.wait_for_log("storage-3", "set metrics_address to a free port")


def test_stalled_clients_delay_no_scrape_and_take_bounded_memory(cluster):
    host, port = list_targets(cluster)["gateway-0"].split(":")
    request = b"GET /metrics HTTP/1.1\r\nHost: gateway\r\n\r\n"
    with (socket.create_connection((host, port)) as slow_client,
          socket.create_connection((host, port), timeout=2) as flooding_client):
        slow_client.sendall(request[:-2])
        with pytest.raises(TimeoutError):
            for _ in range(256):
                flooding_client.sendall(request * (MIB // len(request)))
        assert "petal_gateway_exports" in scrape_node(cluster, "gateway-0")
        # The scrape has not waited for the timeout of this connection.
        slow_client.sendall(request[-2:])
        assert slow_client.recv(12, socket.MSG_WAITALL) == b"HTTP/1.1 200"
