"""Disks with three copies: their commands, capacity, status and recovery."""

import re
import tomllib
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

from local_cluster import (MAX_FEATURE_LEVEL, MIB, LocalCluster, get_petal_error,
                           get_release_binary, run_petal, wait_until)
from metrics import sum_metric
from nbd_io import PATTERN_LENGTH, has_pattern, write_pattern
from test_capacity import fill_disk, has_stripes
from test_metadata_recovery import METADATA_NODES, destroy_metadata, get_recover_arguments
from test_rolling_upgrade import GATEWAYS, METADATA, STORAGE, MixedCluster
from test_scrub import DAMAGED_OFFSETS, flip_bits
from verified_load import DISK_SIZE, VerifiedLoad


def extract_copy_sets(details: Any) -> list[list[str]]:
    """Returns the sorted servers with a current replica, for each segment of a `disk show`."""
    return [sorted({replica["server"] for replica in segment["replicas"]
                    if replica["state"] == "current"}) for segment in details["segments"]]


def list_copy_sets(cluster: LocalCluster, disk: str) -> list[list[str]]:
    return extract_copy_sets(cluster.run_json("disk", "show", disk))


def list_healthy_copy_sets(cluster: LocalCluster, disk: str) -> list[list[str]]:
    return extract_copy_sets(cluster.query_healthy_cluster("disk", "show", disk))


def has_copy_count(details: Any, copy_count: int) -> bool:
    return (details["copy_count"] == copy_count
            and set(map(len, extract_copy_sets(details))) == {copy_count})


def has_copies(cluster: LocalCluster, disk: str, copy_count: int) -> bool:
    """Waits for health ok, and returns whether each segment then has `copy_count` copies."""
    return has_copy_count(cluster.query_healthy_cluster("disk", "show", disk), copy_count)


def list_problem_kinds(cluster: LocalCluster) -> set[str]:
    return {problem["kind"] for problem in cluster.run_json("status")["problem_details"]}


def get_event_epoch(cluster: LocalCluster) -> int:
    return max(int(event["epoch"]) for event in cluster.run_json("events"))


def list_bypassed_servers(cluster: LocalCluster, start_epoch: int) -> set[str]:
    """Returns the servers that events show as bypassed or down at any time after `start_epoch`."""
    servers, recurring_servers = set(), set()
    for event in cluster.run_json("events"):
        match = re.search(r"(storage-\d+) (?:is|are) (bypassed|down|used again|up)", event["text"])
        if match is None:
            continue
        if re.search("^replicas on|bypassed for the disks of", event["text"]):
            # These are logged at most once a minute, and their end is not logged.
            recurring_servers.add(match[1])
        elif match[2] in ("bypassed", "down") or event["epoch"] > start_epoch:
            servers.add(match[1])
        else:
            servers.discard(match[1])
    return servers | recurring_servers


def check_unless_bypassed(cluster: LocalCluster, start_epoch: int,
                          list_causes: Callable[[], list[set[str]]], description: str) -> None:
    """`list_causes` returns, for each deviation, the servers whose bypass would explain it.

    One of those must have been bypassed after `start_epoch`, and the deviation must end.
    """
    if not (causes := list_causes()):
        return

    # A server that the machine does not schedule in time is bypassed until it answers.
    def are_deviations_explained() -> bool:
        bypassed_servers = list_bypassed_servers(cluster, start_epoch)
        return all(servers & bypassed_servers for servers in causes)
    wait_until(are_deviations_explained,
               f"a bypass of one of each of {causes} explains why this is false: {description}")
    wait_until(lambda: not list_causes(), description)


def check_copies(cluster: LocalCluster, start_epoch: int, disk: str, copy_count: int,
                 racks: dict[str, str] | None = None) -> None:
    """Each segment has `copy_count` current replicas, on different servers or `racks`."""
    def list_causes() -> list[set[str]]:
        details = cluster.run_json("disk", "show", disk)
        assert details["copy_count"] == copy_count
        causes = []
        for segment in details["segments"]:
            servers = {replica["server"] for replica in segment["replicas"]}
            current = {replica["server"] for replica in segment["replicas"]
                       if replica["state"] == "current"}
            domains = {racks[server] for server in current} if racks else current
            if len(current) > copy_count:
                # A substitute stays until the bypassed server is current again.
                causes.append(servers)
            elif len(domains) < copy_count:
                assert len(servers) >= copy_count, segment
                causes.append(servers - current)
        return causes
    check_unless_bypassed(cluster, start_epoch, list_causes,
                          f"each segment of {disk} has {copy_count} current copies")


def list_problem_causes(cluster: LocalCluster) -> list[set[str]]:
    servers = set(cluster.list_nodes("storage"))
    return [servers & {problem.get("node")} or servers
            for problem in cluster.run_json("status")["problem_details"]]


def create_written_disk(cluster: LocalCluster, *options: object, server_count: int) -> str:
    """Creates a three-copy cluster, and returns the URI of the disk "vm" with pattern 1."""
    cluster.create("--copies", 3, "--device-size", "128M", *options, server_count=server_count)
    uri = cluster.create_attached_disk("vm", "64M")
    write_pattern(uri, seed=1)
    return uri


def test_commands_choose_the_copy_count(new_cluster: LocalCluster, tmp_path: Path) -> None:
    cluster = new_cluster
    create_written_disk(cluster, "--racks", 3, server_count=6)
    racks = {server["name"]: server["rack"] for server in cluster.run_json("server", "list")}
    for segment in cluster.run_json("disk", "show", "vm")["segments"]:
        assert len({racks[replica["server"]] for replica in segment["replicas"]}) == 3
    check_copies(cluster, 0, "vm", 3, racks)
    start_epoch = get_event_epoch(cluster)
    cluster.wait_until_healthy()
    (tmp_path / "image").write_bytes(b"x" * MIB)
    for count in (2, 3):
        cluster.run("disk", "create", f"created-{count}", "--size", "1G", "--copies", count)
        cluster.run("disk", "import", tmp_path / "image", f"imported-{count}", "--raw",
                    "--copies", count)
        cluster.run("bench", "--name", f"bench-{count}", "--copies", count, "--keep-disks",
                    "--disks", 1, "--working-set", "1M", "--warmup", "0s", "--duration", "100ms")
    disks = [disk["name"] for disk in cluster.run_json("disk", "list") if disk["name"] != "vm"]
    assert len(disks) == 6
    for disk in disks:
        count = int(disk.split("-")[1])
        check_copies(cluster, start_epoch, disk, count)
    check_unless_bypassed(cluster, start_epoch, lambda: list_problem_causes(cluster),
                          "no problem is reported")

    create = ("disk", "create", "new", "--size", "1G")
    assert "--copies" in cluster.get_error(*create, "--copies", 1)
    assert "--copies" in cluster.get_error("disk", "set", "vm", "--copies", 4)
    assert "--slots 4" in cluster.get_error(*create, "--slots", 2)
    assert "unknown disk" in cluster.get_error("disk", "set", "new", "--copies", 3)


def test_new_cluster_records_the_default(tmp_path: Path) -> None:
    run_petal("cluster", "init", "--dir", tmp_path, "--metadata-servers", "127.0.0.1:1",
              "--copies", 3)
    config_path = tmp_path / "petal.toml"
    assert tomllib.loads(config_path.read_text())["default_copies"] == 3
    config_path.write_text(config_path.read_text().replace("copies = 3", "copies = 1"))
    assert "expected 2 or 3" in get_petal_error("--config", config_path, "disk", "list")
    assert "--servers 3" in get_petal_error(
        "cluster", "up", "--dir", tmp_path / "small", "--servers", 2, "--copies", 3)


def test_status_tells_two_copies_from_one(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    uri = create_written_disk(cluster, server_count=5)
    copy_sets = list_healthy_copy_sets(cluster, "vm")
    for failure_count in (1, 2):
        start_epoch = get_event_epoch(cluster)
        failed_servers = copy_sets[0][:failure_count]
        cluster.stop_node(failed_servers[-1])
        write_pattern(uri, seed=failure_count + 1)
        wait_until(lambda: cluster.run_json("status")["up_server_count"] == 5 - failure_count,
                   "the server is down")
        segment_counts = Counter(len(set(servers) - set(failed_servers)) for servers in copy_sets)
        degraded_count = segment_counts[1] + segment_counts[2]

        def list_causes() -> list[set[str]]:
            status = cluster.run_json("status")
            assert status["health"] == "degraded"
            if (status["degraded_segment_count"] == degraded_count
                    and status["single_copy_segment_count"] <= segment_counts[1]):
                return []
            return [set(cluster.list_nodes("storage")) - set(failed_servers)]
        check_unless_bypassed(
            cluster, start_epoch, list_causes,
            f"{degraded_count} segments are degraded, at most {segment_counts[1]} with one copy")
        assert "third_copy_missing" in list_problem_kinds(cluster)
    wait_until(lambda: cluster.run_json("disk", "show", "vm")["min_current_copy_count"] == 2,
               "every segment has a second copy, long before the expulsion")
    assert "disk_degraded" not in list_problem_kinds(cluster)
    assert has_pattern(uri, seed=3)


def test_three_servers_report_the_last_copy_and_accept_replacements(
        new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    uri = create_written_disk(cluster, server_count=3)
    assert "three copies of disk" in cluster.get_error("server", "drain", "storage-0")
    cluster.run("disk", "create", "other", "--size", "1G", "--copies", 2)
    cluster.kill_servers_of_healthy_cluster("storage-0")
    wait_until(lambda: "server_down" in list_problem_kinds(cluster), "storage-0 is down")
    assert "3 storage servers" in cluster.get_error("disk", "set", "other", "--copies", 3)
    cluster.run("disk", "delete", "other")
    assert cluster.run_json("status")["single_copy_segment_count"] == 0
    cluster.stop_node("storage-1")
    wait_until(lambda: sum_metric(cluster, "metadata", "petal_cluster_single_copy_segments") == 32,
               "every segment has one copy")
    assert "32 with one copy left" in cluster.run("status")
    assert "a segment has only 1" in cluster.run("disk", "show", "vm")
    cluster.manage("add-servers", "--count", 2)
    cluster.run("server", "remove", "storage-1", "--no-wait")
    for server in ("storage-0", "storage-1"):
        cluster.run("server", "remove", server)
    assert has_copies(cluster, "vm", 3) and has_pattern(uri, seed=1)


def test_reads_use_all_three_replicas(new_cluster: LocalCluster) -> None:
    uri = create_written_disk(new_cluster, server_count=3)

    def count_reads() -> list[float]:
        return [sum_metric(new_cluster, server, "petal_storage_requests_total", operation="read")
                for server in new_cluster.list_nodes("storage")]

    # A server that the machine delays for some tens of milliseconds reports a higher load, and
    # ReadBalancer lowers its share for longer than one series of reads takes.
    def are_reads_spread() -> bool:
        initial_counts = count_reads()
        assert all(has_pattern(uri, seed=1, length=4096) for _ in range(900))
        return all(count - initial >= 100 for count, initial in zip(count_reads(), initial_counts))
    wait_until(are_reads_spread, "each server gets 100 of 900 reads")


def test_scrub_repairs_two_damaged_copies(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    uri = create_written_disk(cluster, server_count=3)
    for server in ("storage-0", "storage-1"):
        flip_bits(cluster, server)
    result = cluster.scrub_disk("vm")
    assert result["verified_bytes"] == 3 * PATTERN_LENGTH
    # A replica that finds its damage through its peer's request may repair it before its own scrub.
    assert len(DAMAGED_OFFSETS) <= result["damaged_block_count"] <= 2 * len(DAMAGED_OFFSETS)
    assert result["unrestored_block_count"] == 0
    result = cluster.scrub_disk("vm")
    assert (result["verified_bytes"], result["damaged_block_count"]) == (3 * PATTERN_LENGTH, 0)

    flip_bits(cluster, "storage-2")
    assert cluster.scrub_disk("vm")["damaged_block_count"] == len(DAMAGED_OFFSETS)
    cluster.stop_node("storage-2")
    assert has_pattern(uri, seed=1)


def test_drain_and_growth_keep_three_copies_under_load(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    cluster.create("--copies", 3, "--devices", 2, server_count=4)
    with VerifiedLoad([cluster.create_attached_disk("vm", DISK_SIZE)]) as load:
        load.wait_for_progress()
        cluster.run("server", "drain", "storage-0")
        copy_sets = list_healthy_copy_sets(cluster, "vm")
        assert copy_sets == [["storage-1", "storage-2", "storage-3"]] * 32
        cluster.manage("add-servers", "--count", 1)
        wait_until(lambda: any("storage-4" in servers for servers in list_copy_sets(cluster, "vm")),
                   "the new server has a replica")
        # A server that has returned before this epoch is current once the cluster is healthy.
        start_epoch = get_event_epoch(cluster)
        cluster.wait_until_healthy()
    check_copies(cluster, start_epoch, "vm", 3)
    cluster.scrub_disk("vm")


def test_converted_disk_survives_a_rack_and_a_server_under_load(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    cluster.create("--racks", 3, "--device-size", "128M", server_count=9)
    racks = {server["name"]: server["rack"] for server in cluster.run_json("server", "list")}
    with VerifiedLoad([cluster.create_attached_disk("vm", DISK_SIZE)]) as load:
        load.wait_for_progress()
        cluster.run("disk", "set", "vm", "--copies", 3)
        for servers in list_healthy_copy_sets(cluster, "vm"):
            assert len({racks[server] for server in servers}) == 3
        cluster.kill_servers_of_healthy_cluster(
            "storage-1", *(server for server in racks if racks[server] == "rack-0"))
        load.wait_for_progress()


def test_conversion_checks_the_capacity(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    cluster.create("--device-size", "64M", server_count=4)
    uris = [cluster.create_attached_disk(f"vm-{index}", "1G") for index in range(4)]
    for uri in uris:
        write_pattern(uri, seed=1)
    wait_until(lambda: all(disk["used_bytes"] == PATTERN_LENGTH
                           for disk in cluster.run_json("disk", "list")), "the sizes are reported")
    fitting_count = 2 * cluster.run_json("status")["usable_bytes"] // PATTERN_LENGTH - 2 * len(uris)
    assert 0 < fitting_count < len(uris)
    for index in range(fitting_count):
        cluster.run("disk", "set", f"vm-{index}", "--copies", 3, "--no-wait")
    assert "usable capacity" in cluster.get_error("disk", "set", "vm-3", "--copies", 3)
    assert has_copies(cluster, "vm-0", 3) and has_copies(cluster, "vm-3", 2)
    cluster.run("disk", "set", "vm-0", "--copies", 2)
    assert cluster.run_json("disk", "set", "vm-3", "--copies", 3)["min_current_copy_count"] == 3
    cluster.wait_for_used_bytes((2 * len(uris) + fitting_count) * PATTERN_LENGTH)
    assert all(has_pattern(uri, seed=1) for uri in uris)


def test_full_cluster_restores_three_copies_after_the_loss_of_two_servers(
        new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    cluster.create("--copies", 3, "--device-size", "64M", "--expulsion-timeout", "3s",
                   server_count=6)
    empty_usable_bytes = cluster.run_json("status")["usable_bytes"]
    uri = cluster.create_attached_disk("vm", "1G")
    length = fill_disk(uri, seed=1)
    assert 0.85 * empty_usable_bytes < length < 1.02 * empty_usable_bytes
    assert "no room" in cluster.get_error("server", "drain", "storage-0")
    lost_servers = list_copy_sets(cluster, "vm")[0][:2]
    # A server that is bypassed as slow would be a third failure. Moves may be under way.
    wait_until(lambda: min(map(len, list_copy_sets(cluster, "vm"))) >= 3, "no server is bypassed")
    cluster.kill_nodes(*lost_servers)
    write_pattern(uri, seed=2)
    details = cluster.query_healthy_cluster(
        "disk", "show", "vm", is_status_healthy=lambda status: status["health"] == "ok")
    assert has_copy_count(details, 3)
    assert not set(lost_servers).intersection(sum(extract_copy_sets(details), []))
    assert has_pattern(uri, seed=2) and has_stripes(uri, 1, PATTERN_LENGTH, length)


def test_disk_of_the_previous_release_is_converted_through_a_crash(
        new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    mixed = MixedCluster(cluster, get_release_binary("0.5.0"))
    uri = mixed.create_attached_disk("vm", "gateway-0")
    write_pattern(uri, seed=1)
    mixed.run_old_command("snapshot", "create", "vm@old")
    write_pattern(uri, seed=2)
    for nodes in (METADATA, GATEWAYS + STORAGE):
        assert "upgrad" in cluster.get_error("disk", "set", "vm", "--copies", 3)
        assert "upgrad" in cluster.get_error("disk", "create", "new", "--size", "1G", "--copies", 3)
        for node in nodes:
            mixed.upgrade_node(node)
            cluster.wait_until_healthy()
    wait_until(lambda: mixed.get_feature_level() == MAX_FEATURE_LEVEL, "the feature level rises")

    cluster.run("disk", "set", "vm", "--copies", 3, "--no-wait")
    for node in STORAGE + METADATA + GATEWAYS:
        cluster.stop_node(node)
    cluster.manage("up")
    assert has_copies(cluster, "vm", 3)
    cluster.kill_servers_of_healthy_cluster(*list_healthy_copy_sets(cluster, "vm")[0][:2])
    assert has_pattern(uri, seed=2) and has_pattern(cluster.attach_disk("vm@old"), seed=1)


@pytest.mark.parametrize("is_server_lost", [False, True])
def test_metadata_recovery_keeps_the_copy_counts(new_cluster: LocalCluster, tmp_path: Path,
                                                 is_server_lost: bool) -> None:
    cluster = new_cluster
    cluster.create(server_count=6)
    uris = {"converted": cluster.create_attached_disk("converted", "64M")}
    cluster.run("metadata-server", "backup", tmp_path / "backup")
    cluster.run("disk", "set", "converted", "--copies", 3)
    cluster.run("disk", "create", "new", "--size", "64M", "--copies", 3)
    uris["new"] = cluster.attach_disk("new")
    cluster.wait_until_healthy()
    options = ["--backup", tmp_path / "backup"]
    if is_server_lost:
        cluster.stop_node("storage-0")
        cluster.erase_data("storage-0")
        # The command waits this long for the missing device.
        options += ["--accept-data-loss", "--timeout", "5s"]
    for uri in uris.values():
        write_pattern(uri, seed=1)
    destroy_metadata(cluster, METADATA_NODES)
    run_petal("--config", cluster.config_path, *get_recover_arguments(cluster), *options)
    cluster.manage("up")
    for disk, uri in uris.items():
        assert has_copies(cluster, disk, 3) and has_pattern(uri, seed=1)


def test_disk_recovery_restores_three_copies(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    create_written_disk(cluster, server_count=6)
    cluster.run("disk", "detach", "vm", "--gateway", "gateway-0")
    lost_servers = list_healthy_copy_sets(cluster, "vm")[0]
    cluster.kill_nodes(*lost_servers)
    wait_until(lambda: "disk_unavailable" in list_problem_kinds(cluster), "a segment is lost")
    cluster.run("disk", "recover", "vm", "--accept-data-loss")
    for server in lost_servers:
        cluster.run("server", "remove", server)
    uri = cluster.attach_disk("vm")
    write_pattern(uri, seed=2)
    assert has_copies(cluster, "vm", 3) and has_pattern(uri, seed=2)
