"""A lost rack, a stuttering server and lossy or broken links to the leader, under verified load."""

import contextlib
import re
import signal
import time
import tomllib

import pytest

from local_cluster import wait_until
from lossy_proxy import BlockingProxy, LossyProxy
from verified_load import DISK_SIZE, VerifiedLoad

EXPULSION_SECONDS = 2
PROXIED_HOST = "127.0.0.2"


def count_events(cluster, text):
    return sum(text in event["text"] for event in cluster.run_json("events"))


def restart_with_long_timeouts(cluster, further_timers=""):
    """Prevents false alarms on a busy machine."""
    config = cluster.config_path.read_text()
    cluster.config_path.write_text(config.replace(
        "[timing]\n", '[timing]\nprobe_timeout = "1s"\nelection_timeout = "3s"\n' + further_timers))
    cluster.manage("up")
    cluster.wait_until_healthy()


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_lost_rack_leaves_disks_available_and_starts_no_remirroring(
        new_cluster, signal_number, record_property):
    cluster = new_cluster
    cluster.create("--racks", 3, "--expulsion-timeout", f"{EXPULSION_SECONDS}s", server_count=9)
    cluster.manage("down")
    restart_with_long_timeouts(cluster)
    uris = [cluster.create_attached_disk(f"disk-{index}", DISK_SIZE) for index in range(3)]
    rack = [server["name"] for server in cluster.run_json("server", "list")
            if server["rack"] == "rack-1"]
    assert len(rack) == 3
    with VerifiedLoad(uris) as load:
        load.wait_for_progress()
        load.take_longest_stall()
        cluster.kill_nodes(*rack, signal_number=signal_number)
        try:
            wait_until(lambda: "re-mirroring is held" in cluster.run("status"),
                       "status reports the lost rack")
            time.sleep(2 * EXPULSION_SECONDS)
            load.wait_for_progress()
            status = cluster.run_json("status")
            assert status["health"] == "degraded"
            assert status["repair_bytes_total"] == 0
            assert count_events(cluster, "expelled") == 0
        finally:
            if signal_number == signal.SIGSTOP:
                cluster.kill_nodes(*rack, signal_number=signal.SIGCONT)
        record_property("longest stall", f"{load.take_longest_stall() * 1000:.0f} ms")
        cluster.manage("up")
        cluster.wait_until_healthy()
        assert cluster.run_json("status")["repair_bytes_total"] > 0


def test_stuttering_server_is_bypassed_and_named_until_it_recovers(new_cluster):
    cluster = new_cluster
    cluster.create(server_count=4)
    cluster.manage("down")
    # The pauses are then far above the timeout of a bypass, and below that of an outage.
    restart_with_long_timeouts(cluster)

    def stutter_and_check_status():
        cluster.kill_nodes("storage-1", signal_number=signal.SIGSTOP)
        try:
            time.sleep(0.6)
            return "storage-1 is bypassed because it answers" in cluster.run("status")
        finally:
            cluster.kill_nodes("storage-1", signal_number=signal.SIGCONT)

    with VerifiedLoad([cluster.create_attached_disk("disk", DISK_SIZE)]) as load:
        load.wait_for_progress()
        wait_until(stutter_and_check_status, "status names storage-1 as slow")
        load.wait_for_progress()
        cluster.wait_until_healthy()


def start_proxy(cluster, node, proxy_class=LossyProxy):
    """Moves the listener of the stopped `node` to PROXIED_HOST, and takes over its address."""
    config_path = cluster.directory / node / "node.toml"
    config = config_path.read_text()
    config_path.write_text(f'listen_host = "{PROXIED_HOST}"\n{config}')
    return proxy_class(int(tomllib.loads(config)["address"].split(":")[1]), PROXIED_HOST)


def test_lossy_link_to_the_leader_demotes_no_server(new_cluster, record_property):
    cluster = new_cluster
    cluster.create(server_count=4)
    cluster.manage("down")
    with contextlib.ExitStack() as stack:
        proxies = {node: stack.enter_context(start_proxy(cluster, node))
                   for node in ["storage-1", *cluster.list_nodes("metadata")]}
        # In the default proportion to probe_timeout. With 16 ms, the gateway also finds the server
        # silent on a busy machine, and the link is no longer the only fault.
        restart_with_long_timeouts(cluster, 'suspicion_timeout = "106ms"\n')
        # A pause of the proxy on the gateway's path to the server would be such a fault too.
        proxies["storage-1"].direct_pids = [cluster.get_pid("gateway-0")]
        uri = cluster.create_attached_disk("disk", DISK_SIZE)
        states = [server["state"] for server in cluster.run_json("status")["metadata_servers"]]
        leader = f"metadata-{states.index('leader')}"
        with VerifiedLoad([uri]) as load:
            load.wait_for_progress()
            segments = cluster.run_json("disk", "show", "disk")["segments"]
            down_count = count_events(cluster, "storage-1 is down")
            load.take_longest_stall()
            proxies[leader].lossy_pids = [cluster.get_pid("storage-1")]
            proxies["storage-1"].lossy_pids = [cluster.get_pid(leader)]
            # Each of these delays lasts 3 s: three missed heartbeats and a probe's timeout.
            wait_until(lambda: proxies[leader].long_delay_count >= 3,
                       "the link has had 3 long delays")
            load.wait_for_progress()
            assert count_events(cluster, "storage-1 is down") == down_count
            assert cluster.run_json("disk", "show", "disk")["segments"] == segments
            record_property("longest stall", f"{load.take_longest_stall() * 1000:.0f} ms")

            # The same link does not hide a real failure.
            cluster.kill_nodes("storage-1", signal_number=signal.SIGSTOP)
            try:
                wait_until(lambda: count_events(cluster, "storage-1 is down") > down_count,
                           "the leader declares storage-1 down")
            finally:
                cluster.stop_node("storage-1")


@contextlib.contextmanager
def start_with_metadata_proxies(cluster, *options):
    """Yields a function that cuts exactly the given nodes from the metadata servers."""
    cluster.create(*options, server_count=4)
    cluster.manage("down")
    with contextlib.ExitStack() as stack:
        proxies = [stack.enter_context(start_proxy(cluster, node, BlockingProxy))
                   for node in cluster.list_nodes("metadata")]
        cluster.manage("up")

        def set_partition(*nodes):
            for proxy in proxies:
                proxy.lossy_pids = [cluster.get_pid(node) for node in nodes]

        stack.callback(set_partition)
        yield set_partition


def wait_for_tunnel(cluster, node):
    log_path = cluster.directory / node / "log"
    wait_until(lambda: re.search("the leader at .* answers only through", log_path.read_text()),
               f"{node} has a tunnel to the leader")


def test_disk_serves_beside_a_killed_server_and_a_partitioned_neighbour(new_cluster):
    cluster = new_cluster
    with start_with_metadata_proxies(cluster) as set_partition:
        uri = cluster.create_attached_disk("disk", DISK_SIZE)
        with VerifiedLoad([uri]) as load:
            load.wait_for_progress()
            survivor, killed = cluster.list_home_servers("disk")[0]
            set_partition(survivor)
            cluster.stop_node(killed)
            load.wait_for_progress()
            wait_for_tunnel(cluster, survivor)
            wait_until(lambda: cluster.run_json("status")["up_server_count"] == 3,
                       "only the killed server is down")
            load.wait_for_progress()
            # A new owner needs a seal of the survivor, whose tunnel ends with the old owner.
            load.allow_reconnection()
            cluster.stop_node("gateway-0")
            cluster.manage("start-node", "gateway-0")
            load.wait_for_progress()
