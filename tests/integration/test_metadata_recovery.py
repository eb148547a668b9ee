"""`petal metadata recover` after the majority of the metadata servers has lost its data."""

import pytest

from local_cluster import MIB, PETAL_BINARY, run_process, wait_until
from nbd_io import has_pattern, open_nbd, send_read, write_pattern
from verified_load import DISK_SIZE, VerifiedLoad

METADATA_NODES = ["metadata-0", "metadata-1", "metadata-2"]


def get_recover_arguments(cluster, node="metadata-1"):
    return "metadata", "recover", "--node-config", cluster.directory / node / "node.toml"


def destroy_metadata(cluster, erased_nodes):
    for node in METADATA_NODES:
        cluster.stop_node(node)
    for node in erased_nodes:
        cluster.erase_data(node)


def test_one_survivor_recovers_the_cluster_under_load(cluster):
    uri = cluster.create_attached_disk("disk", DISK_SIZE)
    with VerifiedLoad([uri]) as load:
        load.wait_for_progress()
        destroy_metadata(cluster, ["metadata-0", "metadata-2"])
        assert cluster.run_json(*get_recover_arguments(cluster))["disk_count"] == 1
        cluster.manage("start-node", "metadata-1")
        load.wait_for_progress()
        cluster.manage("up")
        cluster.wait_until_healthy()
        cluster.kill_nodes("metadata-1", "storage-0")
        load.wait_for_progress()


@pytest.mark.parametrize("uses_backup_file", [False, True])
def test_cluster_restarts_after_losing_every_metadata_server(cluster, tmp_path, uses_backup_file):
    old_uri = cluster.create_attached_disk("old", "64M")
    write_pattern(old_uri, seed=1)
    cluster.run("metadata-server", "backup", tmp_path / "backup")
    cluster.run("snapshot", "create", "old@first")
    cluster.run("disk", "resize", "old", "--size", "128M")
    new_uri = cluster.create_attached_disk("new", "64M")
    cluster.stop_node("storage-0")
    write_pattern(old_uri, seed=2)
    write_pattern(old_uri, seed=3, offset=96 * MIB)
    write_pattern(new_uri, seed=4)

    destroy_metadata(cluster, METADATA_NODES)
    for node in ["gateway-0", "storage-1", "storage-2"]:
        cluster.stop_node(node)
    for node in [*cluster.list_nodes("storage"), "gateway-0"]:
        cluster.manage("start-node", node)
    options = ["--backup", tmp_path / "backup"] if uses_backup_file else []
    cluster.run(*get_recover_arguments(cluster), *options)
    cluster.manage("up")

    assert has_pattern(old_uri, seed=2)
    assert has_pattern(old_uri, seed=3, offset=96 * MIB)
    assert has_pattern(new_uri, seed=4)
    assert has_pattern(cluster.attach_disk("old@first"), seed=1)


def test_segment_awaits_disk_recover_across_a_second_metadata_recovery(new_cluster):
    cluster = new_cluster
    cluster.create("--device-size", "256M", server_count=4)
    cluster.run("disk", "create", "disk", "--size", "64M", "--slots", 2)
    uri = cluster.attach_disk("disk")
    write_pattern(uri, seed=1)

    def list_servers():
        segment = cluster.run_json("disk", "show", "disk")["segments"][0]
        return {replica["server"] for replica in segment["replicas"]}

    stale_server = min(cluster.list_home_servers("disk")[0])
    cluster.stop_node(stale_server)
    write_pattern(uri, seed=2)
    lost_servers = sorted(list_servers() - {stale_server})[:2]
    destroy_metadata(cluster, METADATA_NODES)
    for node in lost_servers:
        cluster.stop_node(node)
    cluster.manage("start-node", stale_server)

    def run_with_timeout(*arguments):
        return run_process(PETAL_BINARY, "--config", cluster.config_path, "--timeout", 10,
                           *arguments)

    def recover_and_check_read_waits():
        result = run_with_timeout(*get_recover_arguments(cluster), "--accept-data-loss")
        assert result.returncode == 0, result.stderr
        for node in METADATA_NODES:
            cluster.manage("start-node", node)
        wait_until(lambda: cluster.run_json("status")["up_server_count"] == 2,
                   "the remaining servers are up")
        assert not send_read(open_nbd(uri), 0, 4096).wait_for_reply(timeout_seconds=6)

    recover_and_check_read_waits()
    destroy_metadata(cluster, METADATA_NODES)
    recover_and_check_read_waits()

    def detach_disk():
        # It exits with 1, because it cannot fence the owner on the unavailable segments.
        run_with_timeout("disk", "detach", "disk", "--gateway", "gateway-0")
        return not cluster.run_json("disk", "show", "disk")["attachments"]

    wait_until(detach_disk, "the disk is detached")
    cluster.run("disk", "recover", "disk", "--accept-data-loss")
    assert has_pattern(cluster.attach_disk("disk"), seed=1, length=4096)


def test_needless_recovery_and_damaged_backup_are_refused(cluster, tmp_path):
    uri = cluster.create_attached_disk("disk", "64M")
    backup = tmp_path / "backup"
    cluster.run("metadata-server", "backup", backup)
    assert "exists" in cluster.get_error("metadata-server", "backup", backup)
    arguments = get_recover_arguments(cluster)
    assert "another process" in cluster.get_error(*arguments)
    cluster.stop_node("metadata-1")
    cluster.run("status")
    assert "leads a majority" in cluster.get_error(*arguments, "--accept-data-loss")
    backup.write_bytes(backup.read_bytes().replace(b"disk", b"dusk"))
    assert "damaged" in cluster.get_error(*arguments, "--backup", backup)
    cluster.manage("up")
    write_pattern(uri, seed=1)
    assert has_pattern(uri, seed=1)
