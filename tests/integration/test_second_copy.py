"""Only the last reachable server acknowledges writes alone (P7)."""

from local_cluster import LocalCluster, wait_until
from lossy_proxy import BlockingProxy
from nbd_io import BLOCK_SIZE, has_pattern, open_nbd, send_write, write_pattern
from test_failure_detection import start_proxy


def test_write_waits_for_a_server_that_only_the_leader_reaches(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    cluster.create(server_count=2)
    cluster.manage("down")
    with start_proxy(cluster, "storage-1", BlockingProxy) as proxy:
        cluster.manage("up")
        uri = cluster.create_attached_disk("disk", "32M")
        write_pattern(uri, seed=1, offset=BLOCK_SIZE)

        proxy.lossy_pids = [cluster.get_pid("gateway-0"), cluster.get_pid("storage-0")]
        write = send_write(open_nbd(uri), 0, b"x" * BLOCK_SIZE)
        wait_until(lambda: "the leader reaches storage-1" in cluster.run("status", "--json"),
                   "status names the server for which the write waits")
        assert has_pattern(uri, seed=1, offset=BLOCK_SIZE)
        assert not write.wait_for_reply(0.1)

        proxy.lossy_pids = []
        assert write.wait_for_reply()
        cluster.wait_until_healthy()
        cluster.stop_node("storage-0")
        assert write.handle.pread(BLOCK_SIZE, 0) == b"x" * BLOCK_SIZE
        write_pattern(uri, seed=2)
        wait_until(lambda: "disk_unmirrored" in cluster.run("status", "--json"),
                   "status reports that new writes have one copy")
