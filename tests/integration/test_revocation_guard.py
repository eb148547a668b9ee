"""`credential revoke` refuses to end the metadata majority or to freeze a disk."""

from concurrent.futures import ThreadPoolExecutor

from local_cluster import PETAL_BINARY, run_process, wait_until
from nbd_io import has_pattern, write_pattern


def test_concurrent_revocations_keep_a_metadata_majority(cluster):
    def revoke_credential(node):
        return run_process(PETAL_BINARY, "--config", cluster.config_path, "--timeout", 120,
                           "credential", "revoke", node)
    with ThreadPoolExecutor() as pool:
        results = list(pool.map(revoke_credential, cluster.list_nodes("metadata")))
    assert sorted("no majority" in result.stderr for result in results) == [False, True, True]
    states = [entry["state"] for entry in cluster.run_json("credential", "list")]
    assert states.count("revoked") == 1
    cluster.run("disk", "create", "disk", "--size", "1G")


def test_key_of_a_needed_metadata_server_is_replaced_before_it_is_revoked(cluster):
    cluster.stop_node("metadata-2")
    serial = next(entry["serial"] for entry in cluster.run_json("credential", "list")
                  if entry["name"] == "metadata-0")
    assert "no majority" in cluster.get_error("credential", "revoke", serial, "--force")
    cluster.run("credential", "revoke", "metadata-2")

    path = cluster.directory / "metadata-0/node.pem"
    path.unlink()
    cluster.run("credential", "issue", "metadata", "metadata-0", "--output", path)
    cluster.manage("start-node", "metadata-0")
    cluster.run("credential", "revoke", serial)
    cluster.run("disk", "create", "disk", "--size", "1G")


def test_server_with_the_only_copy_is_revoked_only_by_force(new_cluster):
    new_cluster.create(server_count=2)
    uri = new_cluster.create_attached_disk("disk", "64M")
    new_cluster.run("credential", "revoke", "storage-1")
    assert "no other available copy" in new_cluster.get_error("credential", "revoke", "storage-0")
    write_pattern(uri, seed=1)
    assert has_pattern(uri, seed=1)
    # No device is left to store this revocation for a metadata recovery.
    assert "is committed" in new_cluster.get_error("credential", "revoke", "storage-0", "--force")
    wait_until(lambda: new_cluster.run_json("status")["health"] == "unavailable",
               "storage-0 is refused")
