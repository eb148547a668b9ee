"""What programs rely on: the codes of JSON errors, and the roles viewer and provisioner."""

import json
import signal

from local_cluster import MIB, PETAL_BINARY, run_process

QUERIES = ["status", "events", "disk list", "disk show vm", "snapshot list vm", "server list"]
DISK_CHANGES = ["disk create new --size 1M", "disk resize vm --size 2G", "snapshot create vm@s",
                "snapshot create vm@t copy@t", "snapshot diff vm@t --since s",
                "disk export vm@t {}/increment --since s", "disk resize copy --size 2G",
                "disk import {}/increment copy --incremental", "snapshot rollback vm@s",
                "disk clone vm@t clone", "snapshot rename vm@t u", "disk flatten clone",
                "disk rename clone renamed", "disk limit vm --iops 100", "disk set vm --copies 3",
                "snapshot delete vm@u",
                "snapshot delete vm@s", "disk attach vm --gateway gateway-0",
                "disk detach vm --gateway gateway-0", "disk delete vm"]
OPERATOR_COMMANDS = ["server drain storage-0", "server remove storage-0",
                     "server drain storage-0 --device data/device-0",
                     "server add-device storage-0 data/device-1",
                     "server maintenance storage-0 --duration 1h", "server trust storage-0",
                     "disk recover vm --accept-data-loss", "credential revoke gateway-0",
                     "metadata-server backup {}/backup"]


def get_error_code(cluster, command, *options):
    """Returns None if the command succeeds."""
    result = run_process(PETAL_BINARY, "--config", cluster.config_path, *command.split(), "--json",
                         *(options or ("--timeout", 120)))
    document = json.loads(result.stdout)
    if result.returncode == 0:
        return None
    assert document["error"]["message"] in result.stderr
    return document["error"]["code"]


def test_failed_command_prints_its_code(new_cluster, tmp_path):
    new_cluster.create("--device-size", "64M", "--metadata-servers", 1, server_count=2)
    new_cluster.create_attached_disk("vm", "1G")
    (tmp_path / "image").write_bytes(b"x" * 100 * MIB)
    for command, code in [("disk show other", "not_found"), ("disk delete vm", "in_use"),
                          ("disk create vm --size 2G", "already_exists"),
                          ("disk create other --size large", "invalid_argument"),
                          ("disk unknown", "invalid_argument"),
                          (f"disk import {tmp_path}/image other", "no_space")]:
        assert get_error_code(new_cluster, command) == code, command
    assert run_process(PETAL_BINARY, "--config", new_cluster.config_path, "disk", "export", "other",
                       "-", "--json").stdout == ""
    new_cluster.stop_node("metadata-0")
    assert get_error_code(new_cluster, "disk list", "--timeout", 1) == "unavailable"


def test_roles_are_limited_to_their_commands(cluster, tmp_path):
    def get_code(role, command):
        return get_error_code(cluster, command.format(tmp_path), "--credential", tmp_path / role,
                              "--timeout", 120)

    cluster.run("disk", "create", "vm", "--size", "1G")
    for role in ("viewer", "provisioner"):
        cluster.run("credential", "issue", role, "program", "--output", tmp_path / role)
        for command in QUERIES:
            assert get_code(role, command) is None, command
        for command in OPERATOR_COMMANDS:
            assert get_code(role, command) == "permission_denied", command
    for command in ["disk export vm {}/image", "disk import {}/image copy", *DISK_CHANGES]:
        assert get_code("viewer", command) == "permission_denied", command
        assert get_code("provisioner", command) is None, command


def test_commands_with_a_request_id_take_effect_once(new_cluster):
    cluster = new_cluster
    cluster.create("--metadata-servers", 1)
    create = "--request-id", "first", "disk", "create", "disk", "--size", "16M"
    cluster.kill_nodes("metadata-0", signal_number=signal.SIGSTOP)
    cluster.get_error("--timeout", "300ms", *create)
    cluster.kill_nodes("metadata-0", signal_number=signal.SIGCONT)
    for arguments in [create[2:], ("disk", "attach", "disk", "--gateway", "gateway-0"),
                      ("snapshot", "create", "disk@image"),
                      ("disk", "clone", "disk@image", "clone"),
                      ("disk", "rename", "clone", "renamed"), ("disk", "delete", "renamed"),
                      ("snapshot", "delete", "disk@image"),
                      ("disk", "detach", "disk", "--gateway", "gateway-0", "--if-unused"),
                      ("disk", "delete", "disk")]:
        outputs = {cluster.run("--request-id", "first", *arguments) for _ in range(3)}
        assert len(outputs) == 1
    assert cluster.run_json("disk", "list") == []

    cluster.run("--request-id", "second", *create[2:])
    assert "exists" in cluster.get_error("--request-id", "third", *create[2:])
    cluster.run("--request-id", "first", "disk", "delete", "disk")
    assert [disk["name"] for disk in cluster.run_json("disk", "list")] == ["disk"]
