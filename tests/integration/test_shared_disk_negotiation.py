"""A client that is not direct opens a --shared disk, while the other gateway writes to it."""

from gateway_settings import configure_gateway
from nbd_io import BLOCK_SIZE, connect_nbd
from verified_load import DISK_SIZE, VerifiedLoad

OPEN_COUNT = 5
# An open needs two changes of owner, of up to two generations each. The margin is for a gateway
# that the scheduler delays beyond its hold time.
MAX_GENERATION_COUNT = 16 * OPEN_COUNT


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
