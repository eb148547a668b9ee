"""Sessions with the leader in tunnels, with real TLS."""

import shutil
import signal

import pytest

from local_cluster import wait_until
from test_failure_detection import start_with_metadata_proxies, wait_for_tunnel
from verified_load import DISK_SIZE, VerifiedLoad


def test_partitioned_gateway_bypasses_a_server_beside_a_partitioned_neighbour(new_cluster):
    cluster = new_cluster
    with start_with_metadata_proxies(cluster) as set_partition:
        uri = cluster.create_attached_disk("disk", DISK_SIZE)
        with VerifiedLoad([uri]) as load:
            load.wait_for_progress()
            survivor, killed = cluster.list_home_servers("disk")[0]
            # The survivor's tunnel runs inside that of the gateway.
            set_partition("gateway-0", survivor)
            wait_for_tunnel(cluster, survivor)
            cluster.stop_node(killed)
            load.wait_for_progress()
            cluster.manage("start-node", killed)
            # A thread of the gateway that has no disk needs a tunnel too.
            cluster.wait_until_healthy()


def restart_gateway_behind_partition(cluster, set_partition):
    """The metadata servers are paused until the new process is cut from them."""
    metadata_servers = cluster.list_nodes("metadata")
    cluster.kill_nodes(*metadata_servers, signal_number=signal.SIGSTOP)
    try:
        cluster.manage("start-node", "gateway-0")
        set_partition("gateway-0")
    finally:
        cluster.kill_nodes(*metadata_servers, signal_number=signal.SIGCONT)


def stop_gateway_with_saved_addresses(cluster):
    """Returns the path of the file with the addresses of the storage servers."""
    def list_saved_files():
        return [path for path in (cluster.directory / "gateway-0").rglob("storage-addresses")
                if len(path.read_text().split()) == len(cluster.list_nodes("storage"))]

    wait_until(list_saved_files, "the gateway has saved the addresses of all storage servers")
    cluster.stop_node("gateway-0")
    (cluster.directory / "gateway-0" / "log").write_text("")
    return list_saved_files()[0]


@pytest.mark.parametrize("is_reboot", [False, True])
def test_gateway_that_restarts_behind_a_partition_serves(new_cluster, is_reboot):
    cluster = new_cluster
    with start_with_metadata_proxies(cluster) as set_partition:
        addresses_path = stop_gateway_with_saved_addresses(cluster)
        if is_reboot:
            addresses_path.unlink()
            config_path = cluster.directory / "gateway-0" / "node.toml"
            config_path.write_text(config_path.read_text().replace(
                "runtime_directory =", 'runtime_directory = "run"\nstate_directory ='))
            cluster.manage("start-node", "gateway-0")
            stop_gateway_with_saved_addresses(cluster)
            shutil.rmtree(config_path.parent / "run")
        restart_gateway_behind_partition(cluster, set_partition)
        wait_for_tunnel(cluster, "gateway-0")
        with VerifiedLoad([cluster.create_attached_disk("disk", DISK_SIZE)]) as load:
            load.wait_for_progress()
