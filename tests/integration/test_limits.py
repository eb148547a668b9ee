"""`petal disk limit` on an attached disk."""

import time

from local_cluster import MIB
from nbd_io import connect_nbd, has_pattern, send_read, write_pattern


def test_limits_are_changed_shown_and_removed(cluster):
    cluster.run("disk", "create", "disk", "--size=8M")
    assert "500 IOPS, burst 1s" in cluster.run("disk", "limit", "disk", "--iops=500")
    cluster.run("disk", "limit", "disk", "--bandwidth=10M", "--burst=30s")
    assert "500 IOPS, 10 MiB/s, burst 30s" in cluster.run("disk", "show", "disk")
    assert cluster.run_json("disk", "limit", "disk", "--iops=0") == {
        "iops": 0, "bytes_per_second": 10 * MIB, "burst_ms": 30_000}
    assert "none" in cluster.run("disk", "limit", "disk", "--clear")

    for arguments, message in [([], "no limit given"), (["--bandwidth=100"], "add a unit"),
                               (["--burst=5s"], "needs a limit"), (["--iops=-1"], "--iops"),
                               (["--iops=5", "--burst=0"], "from 1ms to 24h")]:
        assert message in cluster.get_error("disk", "limit", "disk", *arguments)
    assert not any(cluster.run_json("disk", "show", "disk")["limits"].values())


def test_a_limit_delays_only_its_own_disk(cluster):
    cluster.run("disk", "create", "limited", "--size=8M")
    cluster.run("disk", "limit", "limited", "--bandwidth=64K")
    other_uri = cluster.create_attached_disk("other", "16M")
    with connect_nbd(cluster.attach_disk("limited")) as handle:
        start_time = time.monotonic()
        for _ in range(3):
            handle.pread(64 * 1024, 0)
        assert time.monotonic() - start_time > 1.9

        request = send_read(handle, 0, 8 * MIB)
        write_pattern(other_uri, seed=1)
        assert has_pattern(other_uri, seed=1)
        assert not request.wait_for_reply(0.2)
        cluster.run("disk", "limit", "limited", "--clear")
        assert request.wait_for_reply()
