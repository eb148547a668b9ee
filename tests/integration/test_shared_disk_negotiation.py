"""A client that is not direct opens a --shared disk."""

import time

from gateway_settings import configure_gateway
from nbd_io import BLOCK_SIZE, connect_nbd
from test_double_loss import list_replica_servers
from verified_load import DISK_SIZE, VerifiedLoad

OPEN_COUNT = 5
# An open needs two changes of owner, of up to two generations each. The margin is for a gateway
# that the scheduler delays beyond its hold time.
MAX_GENERATION_COUNT = 16 * OPEN_COUNT
# NbdLimits::ownership_timeout.
OWNERSHIP_TIMEOUT_SECONDS = 15


def test_negotiation_beside_a_writer_needs_few_changes_of_owner(new_cluster):
    cluster = new_cluster
    cluster.create("--gateways", 2)
    configure_gateway(cluster, nbd_multi_conn="true")
    cluster.manage("start-node", "gateway-0")
    uri = cluster.create_attached_disk("disk", DISK_SIZE)
    other_uri = cluster.attach_disk("disk", "--shared", gateway="gateway-1")
    with VerifiedLoad([uri]) as load:
        load.wait_for_progress()
        start = cluster.run_json("disk", "show", "disk")["generation"]
        for _ in range(OPEN_COUNT):
            with connect_nbd(other_uri) as handle:
                handle.pread(BLOCK_SIZE, 0)
            load.wait_for_progress()
            change_count = cluster.run_json("disk", "show", "disk")["generation"] - start
            assert change_count <= MAX_GENERATION_COUNT


def test_negotiation_does_not_time_out_for_an_unavailable_segment(new_cluster):
    cluster = new_cluster
    cluster.create("--gateways", 2, server_count=6)
    with connect_nbd(cluster.create_attached_disk("disk", "1G")) as handle:
        handle.pwrite(b"x", 0)
    cluster.kill_nodes(*list_replica_servers(cluster, "disk")[0])
    other_uri = cluster.attach_disk("disk", "--shared", gateway="gateway-1")
    # The first open includes the change of owner, whose duration depends on the machine's load.
    with connect_nbd(other_uri):
        start_time = time.monotonic()
        with connect_nbd(other_uri):
            assert time.monotonic() - start_time < OWNERSHIP_TIMEOUT_SECONDS
