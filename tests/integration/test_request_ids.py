"""A repetition with the same --request-id succeeds and changes nothing, whatever came between."""

import re
import shlex
import signal
from concurrent.futures import ThreadPoolExecutor

from local_cluster import run_petal, wait_until
from test_device_changes import create_blank_file

# Each case has the commands before the first run, the command, and those before its repetition.
DISK_CASES = [
    ([], "disk create new --size 8M", ["disk rename new vm"]),
    ([], "disk resize vm --size 16M", ["disk resize vm --size 32M"]),
    ([], "disk resize vm --size 48M", ["disk rename vm other"]),
    (["disk rename other vm"], "disk limit vm --clear", ["disk limit vm --iops 1000"]),
    ([], "disk limit vm --iops 500", ["disk rename vm other"]),
    (["disk rename other vm"], "disk set vm --copies 2", ["disk set vm --copies 3"]),
    ([], "disk set vm --copies 2 --no-wait", ["disk rename vm other"]),
    ([], "disk rename other vm", ["disk create other --size 8M"]),
    ([], "disk delete other", ["disk create other --size 8M"]),
    ([], "snapshot create vm@new", ["snapshot rename vm@new base"]),
    ([], "snapshot create vm@new", ["snapshot delete vm@new"]),
    ([], "snapshot create vm@group other@group", ["disk rename other renamed"]),
    ([], "snapshot rename vm@group old", ["snapshot create vm@group"]),
    ([], "snapshot delete vm@group", ["snapshot create vm@group"]),
    ([], "disk clone vm@base copy", ["disk rename copy clone"]),
    ([], "disk flatten clone", ["disk delete clone", "disk clone vm@base clone"]),
    ([], "disk flatten clone --cancel", ["disk rename clone copy"]),
    ([], "disk flatten renamed", ["disk rename renamed other"]),
    ([], "disk attach vm --gateway gateway-0", []),
    ([], "disk detach vm --gateway gateway-0", ["disk attach vm --gateway gateway-0"]),
    ([], "disk detach vm --gateway gateway-0 --if-unused", ["disk rename vm final"]),
]
SERVER_CASES = [
    ([], "server drain storage-0 --cancel", ["server drain storage-0"]),
    ([], "server drain storage-0 --no-wait", ["server drain storage-0 --cancel"]),
    ([], "server maintenance storage-0 --end", ["server maintenance storage-0 --duration 1h"]),
    (["server maintenance storage-0 --end"], "server trust storage-0", []),
    ([], "server add-device storage-0 {drive}",
     ["server drain storage-0 --device {drive}", "server remove storage-0 --device {drive}"]),
    ([], "cluster add-servers --dir {cluster} --count 1", ["server drain storage-3"]),
    ([], "server remove storage-3", []),
    (["credential issue viewer alice --output {directory}/old.pem"], "credential revoke alice",
     ["credential issue viewer alice --output {directory}/new.pem"]),
]
COMMANDS_WITH_OWN_TESTS = {"metadata-server replace", "disk recover"}
# docs/commands.md exempts the first two. The others change nothing in the cluster.
OTHER_COMMANDS = {
    "disk import", "snapshot rollback", "disk list", "disk show", "disk export", "disk scrub",
    "snapshot list", "snapshot diff", "server list", "metadata-server backup", "credential issue",
    "credential list", "cluster init", "cluster up", "cluster start-node", "cluster down"}


def describe_cluster(cluster):
    disks = [([disk[key] for key in ["name", "id", "size_bytes", "own_copy_count", "limits",
                                     "parent", "flatten", "attachments"]],
              [snapshot["name"] for snapshot in disk["snapshots"]])
             for disk in cluster.run_json("disk", "list")]
    operator_events = [event for event in cluster.run("events").splitlines()
                       if "an operator" in event]
    devices = {(server["name"], device["label"]) for server in cluster.run_json("server", "list")
               for device in server["devices"]}
    return disks, operator_events, devices, cluster.run_json("credential", "list")


def check_cases(cluster, cases, **paths):
    def run_command(command, *options):
        cluster.run(*shlex.split(command.format(cluster=cluster.directory, **paths)), *options)

    for index, (earlier_commands, command, later_commands) in enumerate(cases):
        for other in earlier_commands:
            run_command(other)
        run_command(command, "--request-id", index)
        for other in later_commands:
            run_command(other)
        description = describe_cluster(cluster)
        run_command(command, "--request-id", index)
        assert describe_cluster(cluster) == description, command


def test_every_command_has_a_case():
    commands = {f"{group} {name}" for group in
                ["cluster", "disk", "snapshot", "server", "metadata-server", "credential"]
                for name in re.findall(r"^  ([a-z-]+) ", run_petal(group, "--help")
                                       .partition("Subcommands:")[2], re.MULTILINE)}
    tested = {" ".join(command.split()[:2]) for _, command, _ in DISK_CASES + SERVER_CASES}
    assert commands == tested | COMMANDS_WITH_OWN_TESTS | OTHER_COMMANDS


def test_disk_commands(new_cluster):
    cluster = new_cluster
    cluster.create("--metadata-servers", 1)
    check_cases(cluster, DISK_CASES)

    # The first run changes nothing. Its repetition has no URI to print.
    attach = "disk", "attach", "final", "--gateway", "gateway-0"
    cluster.run(*attach)
    cluster.run(*attach, "--request-id", "attach")
    cluster.run("disk", "detach", "final", "--gateway", "gateway-0")
    assert "detached" in cluster.get_error(*attach, "--request-id", "attach", "--timeout", 120)
    assert cluster.run_json("disk", "show", "final")["attachments"] == []


def test_server_commands(new_cluster, tmp_path):
    new_cluster.create("--metadata-servers", 1)
    check_cases(new_cluster, SERVER_CASES, directory=tmp_path,
                drive=create_blank_file(tmp_path / "drive"))


def test_device_removal_keeps_a_newer_device(new_cluster, tmp_path):
    cluster, drive = new_cluster, tmp_path / "drive"
    cluster.create("--metadata-servers", 1)
    removal = "server", "remove", "storage-0", "--device", drive, "--request-id", "removal"
    cluster.run("server", "add-device", "storage-0", create_blank_file(drive))
    cluster.run("server", "drain", "storage-0", "--device", drive)
    cluster.run(*removal)
    drive.unlink()
    cluster.run("server", "add-device", "storage-0", create_blank_file(drive))
    cluster.run(*removal)
    cluster.manage("start-node", "storage-0")
    cluster.wait_until_healthy()
    assert cluster.run_json("status")["up_device_count"] == 4


def test_failed_export_reports_its_error_after_an_internal_retry(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.create("--metadata-servers", 1)
    cluster.run("disk", "create", "vm", "--size", "4M")
    # No store confirms the temporary snapshot, so the export retries that request after the kill.
    servers = cluster.list_nodes("storage")
    cluster.kill_nodes(*servers, signal_number=signal.SIGSTOP)
    with ThreadPoolExecutor() as executor:
        export = executor.submit(cluster.get_error, "disk", "export", "vm",
                                 tmp_path / "missing/vm.raw", "--request-id", 1, "--timeout", 120)
        try:
            wait_until(lambda: cluster.run_json("disk", "list")[0]["snapshots"],
                       "the temporary snapshot exists")
            cluster.stop_node("metadata-0")
        finally:
            cluster.kill_nodes(*servers, signal_number=signal.SIGCONT)
        cluster.manage("start-node", "metadata-0")
    assert "No such file or directory" in export.result()


def test_metadata_server_replacement(cluster):
    old, new, other = (f"127.0.0.1:{cluster.base_port + offset}" for offset in (0, 30, 31))
    cluster.stop_node("metadata-0")
    cluster.erase_data("metadata-0")
    node_config = cluster.directory / "metadata-0/node.toml"
    node_config.write_text(node_config.read_text().replace(old, new))
    cluster.manage("start-node", "metadata-0")
    replace = "--request-id", "replacement", "metadata-server", "replace"
    for _ in range(2):
        cluster.run(*replace, old, new)
    assert "not a member" in cluster.get_error(*replace, other, new, "--timeout", 120)


def test_disk_recovery(new_cluster):
    cluster = new_cluster
    cluster.create("--metadata-servers", 1, server_count=4)
    cluster.run("disk", "create", "vm", "--size", "8M", "--slots", 2)
    for replica in cluster.run_json("disk", "show", "vm")["segments"][0]["replicas"]:
        cluster.stop_node(replica["server"])
    wait_until(lambda: cluster.run_json("disk", "show", "vm")["health"] == "unavailable",
               "the disk is unavailable")
    check_cases(cluster, [([], "disk recover vm --accept-data-loss", ["disk rename vm other"])])
