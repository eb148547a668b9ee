"""A cluster that is filled to its limit, with and without the failure of a server."""

from local_cluster import PETAL_BINARY, run_process
from nbd_io import write_pattern


def test_timeout_ends_the_wait_for_copies_that_have_no_target(cluster):
    write_pattern(cluster.create_attached_disk("disk", "1G"), seed=1)
    cluster.stop_node("storage-1")
    for command in ("drain", "remove"):
        result = run_process(PETAL_BINARY, "--config", cluster.config_path, "server", command,
                             "storage-0", "--timeout", "1s")
        assert result.returncode == 1
        assert "storage-0 still has" in result.stderr and "timeout of 1 s" in result.stderr
