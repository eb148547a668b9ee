"""Programs of this release and of an earlier one give commands to each other's clusters."""

import time
from pathlib import Path

import pytest

from expected_failure import check_promise, mark_known_bug
from local_cluster import (MAX_FEATURE_LEVEL, MIB, PETAL_BINARY, LocalCluster, get_release_binary,
                           run_checked, run_process, wait_until)
from nbd_io import connect_nbd, has_pattern, write_pattern
from test_metadata_recovery import METADATA_NODES, destroy_metadata, get_recover_arguments
from test_rolling_upgrade import GATEWAYS, METADATA, STORAGE, MixedCluster
from verified_load import DISK_SIZE

SETTING_KEYS = ("id", "parent", "limits")


def find_leader(cluster):
    states = [server["state"] for server in cluster.run_json("status")["metadata_servers"]]
    return METADATA[states.index("leader")]


def upgrade_followers(mixed):
    """Returns the leader, which still runs the old release."""
    for _ in range(10):
        leader = find_leader(mixed.cluster)
        if mixed.binaries[leader] == PETAL_BINARY:
            mixed.cluster.stop_node(leader)
            find_leader(mixed.cluster)
            mixed.binaries[leader] = mixed.old_binary
            mixed.start_node(leader)
        elif followers := [node for node in METADATA
                           if node != leader and mixed.binaries[node] != PETAL_BINARY]:
            mixed.upgrade_node(followers[0])
        else:
            return leader
        mixed.cluster.wait_until_healthy()
    pytest.fail("no leader of the old release stays in office")


def describe_disks(cluster):
    disks = [cluster.run_json("disk", "show", disk["name"])
             for disk in cluster.run_json("disk", "list")]
    return {disk["name"]: (disk["size_bytes"], disk["attachments"],
                           [snapshot["name"] for snapshot in disk["snapshots"]],
                           {key: disk[key] for key in SETTING_KEYS}) for disk in disks}


def list_server_states(cluster: LocalCluster) -> list[str]:
    """Omits the states that a loaded machine can cause."""
    return sorted(f"{server['name']} {item['state']}"
                  for server in cluster.run_json("server", "list")
                  for item in [server, *server["devices"]]
                  if item["state"] in ("draining", "drained", "maintenance"))


def test_commands_that_are_new_since_0_5_0_are_refused_by_its_leader(new_cluster, tmp_path):
    cluster = new_cluster
    mixed = MixedCluster(cluster, get_release_binary("0.5.0"))
    mixed.create_attached_disk("vm", "gateway-0")
    mixed.run_old_command("disk", "create", "idle", "--size", DISK_SIZE)
    mixed.run_old_command("snapshot", "create", "idle@old")
    leader = upgrade_followers(mixed)
    expected_disks, expected_states = describe_disks(cluster), list_server_states(cluster)
    device = cluster.run_json("server", "list")[0]["devices"][0]["label"]
    blank_device = tmp_path / "blank"
    blank_device.write_bytes(bytes(16 * MIB))
    commands = [
        f"disk resize vm --size {2 * DISK_SIZE} --reconnect",
        "disk create new --size 1G --copies 3",
        "disk clone idle@old new", "disk set vm --copies 3", "disk rename idle new",
        "disk detach vm --gateway gateway-0 --if-unused", "snapshot create vm@group idle@group",
        "snapshot rename idle@old new", "snapshot rollback idle@old", "server trust storage-0",
        "server maintenance storage-0 --duration 1h", "disk flatten idle",
        f"server add-device storage-0 {blank_device}",
        f"server drain storage-0 --device {device} --no-wait"]
    for is_leader_upgraded in (False, True):
        if is_leader_upgraded:
            mixed.upgrade_node(leader)
        for command in commands:
            cluster.get_error(*command.split())
            assert describe_disks(cluster) == expected_disks, command
            assert list_server_states(cluster) == expected_states, command


@pytest.mark.parametrize("version", ["0.5.0", "0.6.0"])
def test_new_fields_that_an_old_leader_ignores_apply_equally_on_upgraded_members(
        new_cluster: LocalCluster, version: str) -> None:
    cluster = new_cluster
    mixed = MixedCluster(cluster, get_release_binary(version))
    leader = upgrade_followers(mixed)
    commands = [
        "disk create vm --size 8M --copies 2", "disk create deleted --size 8M",
        "disk delete deleted", "disk attach vm --gateway gateway-0",
        "disk attach vm --gateway gateway-1 --force", "disk resize vm --size 16M",
        "disk resize vm --size 16M", "disk limit vm --iops 500", "snapshot create vm@kept",
        "snapshot create vm@deleted", "snapshot delete vm@deleted",
        "disk detach vm --gateway gateway-1", "server drain storage-0 --no-wait",
        "server drain storage-0 --cancel"]
    if version == "0.6.0":
        commands += [
            "disk clone vm@kept clone", "disk set clone --copies 3", "disk flatten clone",
            "disk rename clone renamed", "snapshot create vm@group renamed@group",
            "snapshot rename vm@group moved", "snapshot rollback vm@kept",
            "disk attach vm --gateway gateway-0", "disk resize vm --size 24M --reconnect",
            "disk detach vm --gateway gateway-0 --if-unused"]
        commands[:0] = ["server maintenance storage-1 --duration 1h",
                        "server maintenance storage-1 --end"]
    for index, command in enumerate(commands):
        cluster.run(*command.split(), "--request-id", f"request-{index}")
    # Neither release recovers a disk whose segments are all available.
    run_process(PETAL_BINARY, "--config", cluster.config_path, "disk", "recover", "vm",
                "--accept-data-loss", "--gateway-stopped", "--include-clones")
    expected_disks, expected_states = describe_disks(cluster), list_server_states(cluster)
    assert expected_disks["vm"][0] >= 16 * MIB

    cluster.stop_node(leader)
    assert describe_disks(cluster) == expected_disks
    assert list_server_states(cluster) == expected_states


def test_resize_that_a_leader_of_0_5_0_has_acknowledged_stays(new_cluster):
    cluster = new_cluster
    mixed = MixedCluster(cluster, get_release_binary("0.5.0"))
    uri = mixed.create_attached_disk("vm", "gateway-0")
    leader = upgrade_followers(mixed)
    # The command of 0.6.0 sends the field without a check.
    run_checked(get_release_binary("0.6.0"), "--config", cluster.config_path, "--timeout", 120,
                "disk", "resize", "vm", "--size", DISK_SIZE + MIB, "--reconnect")
    with connect_nbd(uri) as handle:
        handle.pwrite(b"added", DISK_SIZE)
    for node in [leader, *STORAGE, *GATEWAYS]:
        mixed.upgrade_node(node)
    wait_until(lambda: mixed.get_feature_level() == MAX_FEATURE_LEVEL, "the feature level rises")
    assert cluster.run_json("disk", "show", "vm")["size_bytes"] == DISK_SIZE + MIB
    with connect_nbd(cluster.attach_disk("vm")) as handle:
        assert handle.pread(5, DISK_SIZE) == b"added"


@pytest.mark.parametrize("version", ["0.5.0", "0.6.0"])
def test_recovery_of_an_older_release_fences_no_device(cluster, version):
    wait_until(lambda: cluster.run_json("status")["feature_level"] == MAX_FEATURE_LEVEL,
               "the feature level rises")
    uri = cluster.create_attached_disk("vm", DISK_SIZE)
    write_pattern(uri, seed=1)
    destroy_metadata(cluster, METADATA_NODES)
    result = run_process(get_release_binary(version), "--config", cluster.config_path,
                         *get_recover_arguments(cluster))
    assert result.returncode == 1, result
    for node in cluster.list_nodes("storage"):
        assert "is fenced" not in cluster.read_log(node)
    cluster.wait_for_log("storage-0", "refusing a metadata recovery")

    cluster.run(*get_recover_arguments(cluster))
    cluster.manage("up")
    assert has_pattern(uri, seed=1)


def test_older_command_that_needs_a_gateway_is_refused_with_the_reason(cluster, tmp_path):
    wait_until(lambda: cluster.run_json("status")["feature_level"] == MAX_FEATURE_LEVEL,
               "the feature level rises")
    old_command = (get_release_binary("0.6.0"), "--config", cluster.config_path)
    write_pattern(cluster.create_attached_disk("vm", DISK_SIZE), seed=1)
    run_checked(*old_command, "--timeout", 120, "snapshot", "create", "vm@image")
    run_checked(*old_command, "--timeout", 120, "disk", "clone", "vm@image", "clone")
    for arguments in (("export", "vm@image", tmp_path / "image"), ("flatten", "clone")):
        result = run_process(*old_command, "--timeout", 60, "disk", *arguments)
        assert result.returncode == 1 and "supports only level 3; upgrade it" in result.stderr


def test_refused_rollback_of_0_6_0_leaves_the_disk_attachable(cluster):
    wait_until(lambda: cluster.run_json("status")["feature_level"] == MAX_FEATURE_LEVEL,
               "the feature level rises")
    cluster.run("disk", "create", "vm", "--size", DISK_SIZE)
    cluster.run("snapshot", "create", "vm@old")
    result = run_process(get_release_binary("0.6.0"), "--config", cluster.config_path,
                         "--timeout", 60, "snapshot", "rollback", "vm@old")
    assert result.returncode == 1 and "supports only level 3; upgrade it" in result.stderr
    cluster.attach_disk("vm")


def test_import_and_export_of_0_5_0_are_refused_with_the_reason(cluster, tmp_path):
    wait_until(lambda: cluster.run_json("status")["feature_level"] == MAX_FEATURE_LEVEL,
               "the feature level rises")
    old_command = (get_release_binary("0.5.0"), "--config", cluster.config_path)
    cluster.run("disk", "create", "vm", "--size", DISK_SIZE)
    (tmp_path / "image").write_bytes(bytes(MIB))
    for arguments in (("import", tmp_path / "image", "new"), ("export", "vm", tmp_path / "copy")):
        result = run_process(*old_command, "--timeout", 60, "disk", *arguments)
        assert result.returncode == 1
        assert result.stderr.endswith("supports only level 2; upgrade it\n")


@mark_known_bug("an export of a snapshot by 0.5.0 prints its refusal only after its timeout")
def test_export_of_a_snapshot_by_0_5_0_is_refused_before_its_timeout(
        cluster: LocalCluster, tmp_path: Path) -> None:
    timeout_seconds = 20
    wait_until(lambda: cluster.run_json("status")["feature_level"] == MAX_FEATURE_LEVEL,
               "the feature level rises")
    cluster.run("disk", "create", "vm", "--size", DISK_SIZE)
    cluster.run("snapshot", "create", "vm@image")
    start_time = time.monotonic()
    result = run_process(get_release_binary("0.5.0"), "--config", cluster.config_path, "--timeout",
                         timeout_seconds, "disk", "export", "vm@image", tmp_path / "copy")
    elapsed_seconds = time.monotonic() - start_time
    assert result.returncode == 1 and "supports only level 2; upgrade it" in result.stderr
    check_promise(elapsed_seconds < timeout_seconds, f"the refusal took {elapsed_seconds:.1f} s")
