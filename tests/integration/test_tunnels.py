"""Sessions with the leader in tunnels, with real TLS."""

from test_failure_detection import start_with_metadata_proxies, wait_for_tunnel
from verified_load import DISK_SIZE, VerifiedLoad


def test_partitioned_gateway_bypasses_a_server_beside_a_partitioned_neighbour(new_cluster):
    cluster = new_cluster
    with start_with_metadata_proxies(cluster) as set_partition:
        uri = cluster.create_attached_disk("disk", DISK_SIZE)
        with VerifiedLoad([uri]) as load:
            load.wait_for_progress()
            replicas = cluster.run_json("disk", "show", "disk")["segments"][0]["replicas"]
            survivor, killed = (replica["server"] for replica in replicas[:2])
            # The survivor's tunnel runs inside that of the gateway.
            set_partition("gateway-0", survivor)
            wait_for_tunnel(cluster, survivor)
            cluster.stop_node(killed)
            load.wait_for_progress()
            cluster.manage("start-node", killed)
            # A thread of the gateway that has no disk needs a tunnel too.
            cluster.wait_until_healthy()
