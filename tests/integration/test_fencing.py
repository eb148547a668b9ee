"""A paused gateway or server that the cluster has replaced does no harm when it resumes."""

import random
import signal

import nbd
import pytest

from gateway_settings import enable_multi_conn
from local_cluster import wait_until
from nbd_io import (BLOCK_SIZE, PATTERN_LENGTH, STRIPE_SIZE, has_pattern, open_nbd, send_read,
                    send_write, write_pattern)

# One block in each of the 32 segments.
SEGMENT_OFFSETS = range(0, 32 * STRIPE_SIZE, STRIPE_SIZE)


def pause_without_map_updates(cluster, *nodes):
    """Pauses `nodes`, and closes their connections to the leader so that no new map is queued."""
    cluster.kill_nodes(*nodes, signal_number=signal.SIGSTOP)
    for node in cluster.list_nodes("metadata"):
        cluster.manage("start-node", node)


@pytest.mark.parametrize("is_metadata_paused", [False, True])
def test_force_fences_a_paused_gateway(new_cluster, is_metadata_paused):
    cluster = new_cluster
    cluster.create("--gateways", 2)
    enable_multi_conn(cluster)
    old_uri = cluster.create_attached_disk("disk", "64M")
    reader, writer = open_nbd(old_uri), open_nbd(old_uri)
    write_pattern(old_uri, seed=1)
    assert has_pattern(old_uri, seed=1)

    # storage-0 is bypassed, so it keeps the old data and the old map, as gateway-0 does.
    pause_without_map_updates(cluster, "gateway-0", "storage-0")
    new_uri = cluster.attach_disk("disk", "--force", gateway="gateway-1")
    write_pattern(new_uri, seed=2)
    reads = [send_read(reader, offset, BLOCK_SIZE) for offset in SEGMENT_OFFSETS]
    writes = [send_write(writer, offset + BLOCK_SIZE, bytes(BLOCK_SIZE))
              for offset in SEGMENT_OFFSETS]

    metadata_nodes = cluster.list_nodes("metadata")
    if is_metadata_paused:
        cluster.kill_nodes(*metadata_nodes, signal_number=signal.SIGSTOP)
    cluster.kill_nodes("storage-0", "gateway-0", signal_number=signal.SIGCONT)
    if is_metadata_paused:
        assert not writes[0].wait_for_reply(timeout_seconds=1)
        cluster.kill_nodes(*metadata_nodes, signal_number=signal.SIGCONT)

    for request in reads + writes:
        with pytest.raises(nbd.Error):
            request.wait_for_reply()
    with pytest.raises(nbd.Error):
        has_pattern(old_uri, seed=1)
    cluster.wait_until_healthy()
    assert has_pattern(new_uri, seed=2)
    assert cluster.run_json("disk", "show", "disk")["attachments"] == ["gateway-1"]


def test_expelled_server_resumes_beside_a_gateway_with_the_old_map(new_cluster):
    cluster = new_cluster
    cluster.create("--expulsion-timeout", "2s")
    uri = cluster.create_attached_disk("disk", "64M")
    write_pattern(uri, seed=1)
    writer = open_nbd(uri)

    pause_without_map_updates(cluster, "gateway-0", "storage-0")
    wait_until(lambda: cluster.run_json("server", "list")[0]["state"] == "expelled",
               "storage-0 is expelled")
    # Neither resumed process can learn of the expulsion from the metadata servers.
    metadata_nodes = cluster.list_nodes("metadata")
    cluster.kill_nodes(*metadata_nodes, signal_number=signal.SIGSTOP)
    write = send_write(writer, 0, random.Random(2).randbytes(PATTERN_LENGTH))
    cluster.kill_nodes("storage-0", "gateway-0", signal_number=signal.SIGCONT)
    is_acknowledged = write.wait_for_reply(timeout_seconds=2)
    cluster.kill_nodes(*metadata_nodes, signal_number=signal.SIGCONT)
    assert is_acknowledged or write.wait_for_reply()
    assert has_pattern(uri, seed=2)

    cluster.wait_until_healthy()
    cluster.stop_node("storage-1")
    assert has_pattern(uri, seed=2)
