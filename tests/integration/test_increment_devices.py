"""Increments on block devices."""

from disk_content import hash_disk
from local_cluster import MIB
from test_backups import create_changed_disk
from test_image_conversion import open_loop_device


def test_increment_on_a_larger_block_device(cluster, tmp_path):
    create_changed_disk(cluster)
    cluster.run("disk", "clone", "vm@old", "restored")
    path = tmp_path / "increment"
    cluster.run("disk", "export", "vm@new", path, "--since", "old")
    increment = path.read_bytes()
    path.write_bytes((2 * increment).ljust(4 * MIB, b"x"))
    with open_loop_device(path) as device:
        assert "one at a time" in cluster.get_error("disk", "import", device, "restored",
                                                    "--incremental")
    path.write_bytes(increment.ljust(4 * MIB, b"x"))
    with open_loop_device(path) as device:
        cluster.run("disk", "import", device, "restored", "--incremental")
    assert hash_disk(cluster, "restored") == hash_disk(cluster, "vm@new")
