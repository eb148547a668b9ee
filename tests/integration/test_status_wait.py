"""`status --wait` is the only gate between two restarts of a rolling procedure."""

from test_failure_detection import restart_with_long_timeouts


def test_status_wait_counts_no_member_that_has_just_stopped(cluster):
    restart_with_long_timeouts(cluster)
    states = [member["state"] for member in cluster.run_json("status")["metadata_servers"]]
    cluster.stop_node(f"metadata-{states.index('follower')}")
    assert "not healthy" in cluster.get_error("status", "--wait", "--timeout", "6s")
