"""Expected failures that need real processes. Each test fails once its bug is fixed."""

from expected_failure import check_promise, mark_known_bug
from local_cluster import MIB
from nbd_io import write_pattern


@mark_known_bug("a store is opened for writing before it is identified")
def test_add_device_leaves_a_removed_store_unchanged(new_cluster):
    cluster = new_cluster
    cluster.create("--devices", 2, "--device-size", "64M", server_count=2)
    write_pattern(cluster.create_attached_disk("a", 16 * MIB), seed=1)
    for command in ("drain", "remove"):
        cluster.run("server", command, "storage-0", "--device", "data/device-1")
    cluster.wait_for_log("storage-0", "device data/device-1 is closed")
    path = cluster.directory / "storage-0/data/device-1"
    content = path.read_bytes()
    error = cluster.get_error("--timeout", 120, "server", "add-device", "storage-0", path)
    assert "format" in error
    check_promise(path.read_bytes() == content, "the refused device has changed")
