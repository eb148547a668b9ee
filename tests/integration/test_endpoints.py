"""Each attachment has its own endpoint, so no client reaches a disk that is not its own."""

import contextlib
import os
import re
import shlex
import signal
import subprocess
import tempfile
from pathlib import Path
from xml.etree import ElementTree

import nbd
import pytest

from linux_guest import build_write_loop, run_qemu
from local_cluster import (PORTS_PER_CLUSTER, TIMEOUT_SECONDS, get_release_binary, run_checked,
                           run_process, wait_until)
from nbd_io import (BLOCK_SIZE, connect_nbd, get_socket_path, has_pattern, list_exports, open_nbd,
                    write_pattern)

# QEMU retries at once and after 1 and 3 s. When the delay ends, its request fails.
SHORT_RECONNECT_DELAY = "reconnect-delay=4"
VM_UID = 61000
OTHER_VM_UID = 61001
# Under TMPDIR, a configured socket path could exceed the limit of 107 bytes.
SOCKET_PARENT_DIRECTORY = "/tmp"


@pytest.fixture
def short_directory():
    """A private directory on another file system than /tmp."""
    with tempfile.TemporaryDirectory(prefix="petal-", dir="/dev/shm") as name:
        yield name


def configure_gateway(cluster, text):
    config = cluster.directory / "gateway-0/node.toml"
    config.write_text(text + config.read_text())
    cluster.manage("start-node", "gateway-0")


@contextlib.contextmanager
def run_stale_qemu(cluster):
    """Connects QEMU to "disk". The block ends that attachment, so QEMU's next write must fail."""
    options = shlex.split(cluster.attach_disk("disk", "--format", "qemu"))[1]
    command = ["qemu-io", "--image-opts",
               options.replace("reconnect-delay=630", SHORT_RECONNECT_DELAY)]
    with subprocess.Popen(command, text=True, stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as process:
        def start_write():
            print(f"write -P 0xaa 0 {BLOCK_SIZE}", file=process.stdin, flush=True)

        try:
            start_write()
            assert "wrote" in process.stdout.readline()
            # Otherwise the reconnect delay could end before the next attachment exists.
            process.send_signal(signal.SIGSTOP)
            start_write()
            yield
            process.send_signal(signal.SIGCONT)
            assert "write failed" in process.communicate(timeout=TIMEOUT_SECONDS)[0]
        finally:
            process.kill()


@pytest.mark.parametrize("uses_tcp", [False, True])
def test_old_vm_cannot_write_to_a_new_disk_of_the_same_name(cluster, uses_tcp):
    if uses_tcp:
        address = f"127.0.0.1:{cluster.base_port + PORTS_PER_CLUSTER - 2}"
        configure_gateway(cluster, f'nbd_address = "{address}"\n')
    cluster.run("disk", "create", "disk", "--size", "64M")
    with run_stale_qemu(cluster):
        cluster.run("disk", "detach", "disk", "--gateway", "gateway-0")
        cluster.run("disk", "delete", "disk")
        uri = cluster.create_attached_disk("disk", "64M")
        write_pattern(uri, seed=1)
    assert has_pattern(uri, seed=1)
    if uses_tcp:
        assert list_exports(uri) == []
        with pytest.raises(nbd.Error):
            open_nbd(f"nbd://{address}/disk")
        assert "unix socket" in cluster.get_error(
            "disk", "attach", "disk", "--gateway", "gateway-0", "--uid", VM_UID)


def test_fenced_vm_cannot_replay_its_write_when_the_disk_returns(new_cluster):
    cluster = new_cluster
    cluster.create("--gateways", 2)
    old_uri = cluster.create_attached_disk("disk", "64M")
    with run_stale_qemu(cluster):
        write_pattern(cluster.attach_disk("disk", "--force", gateway="gateway-1"), seed=1)
        uri = cluster.attach_disk("disk", "--shared")
    assert has_pattern(uri, seed=1)
    assert not get_socket_path(old_uri).exists()

    # Fencing the other gateway does not disturb a VM on this one.
    with connect_nbd(uri) as handle:
        assert cluster.attach_disk("disk", "--force") == uri
        handle.pwrite(bytes(BLOCK_SIZE), 0)


def test_socket_serves_one_disk_until_the_detach(cluster):
    uri = cluster.create_attached_disk("disk", "64M")
    other_uri = cluster.create_attached_disk("other", "64M")
    (shared_path,) = re.findall(r"listening on unix:(.*);", cluster.read_log("gateway-0"))
    shared_uri = f"nbd+unix:///other?socket={shared_path}"
    assert (list_exports(uri), list_exports(shared_uri)) == (["disk"], [])
    for refused_uri in (uri.replace("///disk?", "///other?"), shared_uri):
        with pytest.raises(nbd.Error):
            open_nbd(refused_uri)
    write_pattern(uri.replace("///disk?", "///?"), seed=1)

    negotiation = nbd.NBD()
    negotiation.set_opt_mode(True)
    negotiation.connect_uri(other_uri)
    cluster.run("disk", "detach", "other", "--gateway", "gateway-0")
    assert cluster.attach_disk("other") != other_uri
    with pytest.raises(nbd.Error):
        negotiation.opt_go()

    cluster.stop_node("gateway-0")
    cluster.run("disk", "detach", "other", "--gateway", "gateway-0")
    cluster.manage("start-node", "gateway-0")
    assert has_pattern(uri, seed=1)
    assert list(get_socket_path(uri).parent.iterdir()) == [get_socket_path(uri)]


@pytest.mark.skipif(os.geteuid() != 0, reason="runs clients as other users")
def test_file_permissions_separate_the_users_of_vms(cluster):
    def can_run(uid, *command):
        return run_process(*command, user=uid, group=os.getegid(), cwd="/").returncode == 0

    with tempfile.TemporaryDirectory(prefix="petal-", dir=SOCKET_PARENT_DIRECTORY) as directory:
        os.chmod(directory, 0o755)
        configure_gateway(cluster, f'nbd_address = "unix:{directory}/nbd"\n'
                          "nbd_group_access = true\n")
        group_uri = cluster.create_attached_disk("group", "64M")
        cluster.run("disk", "create", "disk", "--size", "64M")
        uri = cluster.attach_disk("disk", f"--uid={VM_UID}")
        assert cluster.attach_disk("disk") == uri
        assert "detach it first" in cluster.get_error(
            "disk", "attach", "disk", "--gateway", "gateway-0", "--uid", OTHER_VM_UID)
        for _ in range(2):
            assert can_run(VM_UID, "qemu-img", "info", uri)
            assert can_run(OTHER_VM_UID, "qemu-img", "info", group_uri)
            assert not can_run(OTHER_VM_UID, "qemu-img", "info", uri)
            assert not can_run(OTHER_VM_UID, "ls", get_socket_path(uri).parent)
            assert get_socket_path(group_uri).name not in Path("/proc/net/unix").read_text()
            cluster.manage("start-node", "gateway-0")


@pytest.mark.skipif(os.geteuid() != 0, reason="runs clients as other users")
@pytest.mark.parametrize("is_shortened", [False, True])
def test_user_reaches_a_socket_below_a_private_directory(short_directory, cluster, is_shortened):
    def can_open(uid):
        return run_process("qemu-img", "info", uri, user=uid, cwd="/").returncode == 0

    config = cluster.directory / "gateway-0/node.toml"
    config.write_text(f'name = "gateway-0"\nmetrics_address = "off"\n'
                      f'runtime_directory = "{"d" * 100 if is_shortened else short_directory}"\n')
    cluster.manage("start-node", "gateway-0")
    cluster.run("disk", "create", "disk", "--size", "64M")
    uri = cluster.attach_disk("disk", f"--uid={VM_UID}")
    for _ in range(2):
        assert can_open(VM_UID) and not can_open(OTHER_VM_UID)
        cluster.manage("start-node", "gateway-0")
    # A reboot empties /tmp.
    cluster.stop_node("gateway-0")
    get_socket_path(uri).unlink()
    cluster.manage("start-node", "gateway-0")
    assert cluster.attach_disk("disk") == uri and can_open(VM_UID)
    cluster.run("disk", "detach", "disk", "--gateway", "gateway-0")
    wait_until(lambda: not get_socket_path(uri).exists(), "the socket is removed")


def test_attach_reports_a_socket_that_cannot_be_created(cluster):
    directory = get_socket_path(cluster.create_attached_disk("disk", "64M")).parent
    cluster.run("disk", "detach", "disk", "--gateway", "gateway-0")
    directory.rmdir()
    assert str(directory) in cluster.get_error("disk", "attach", "disk", "--gateway", "gateway-0")
    directory.mkdir()
    wait_until(lambda: any(directory.iterdir()), "the gateway has retried")
    write_pattern(cluster.attach_disk("disk"), seed=1)


def test_uri_of_a_deleted_disk_of_0_3_0_reaches_no_disk(new_cluster):
    cluster = new_cluster
    old_binary = get_release_binary("0.3.0")
    run_checked(old_binary, "cluster", "up", "--dir", cluster.directory, "--servers", 3,
                "--base-port", cluster.base_port)

    def run_disk_command(verb, *options):
        return run_checked(old_binary, "--config", cluster.config_path, "--timeout", 120, "disk",
                           verb, "disk", *options).strip()

    run_disk_command("create", "--size", "64M")
    stale_uri = run_disk_command("attach", "--gateway", "gateway-0")
    run_disk_command("detach", "--gateway", "gateway-0")
    run_disk_command("delete")
    run_disk_command("create", "--size", "64M")
    write_pattern(run_disk_command("attach", "--gateway", "gateway-0"), seed=1)
    # As the changelog requires. A leader could leave a sole member, whose stop 0.3.0 cannot record.
    for index in range(3):
        cluster.stop_node(f"metadata-{index}")
    cluster.manage("down")
    cluster.manage("up")
    problems = cluster.run_json("status")["problem_details"]
    assert ("attachment_outdated", "disk") in [(each["kind"], each["disk"]) for each in problems]
    assert "detach it first" in cluster.get_error("disk", "attach", "disk", "--gateway",
                                                  "gateway-0")
    with pytest.raises(nbd.Error):
        write_pattern(stale_uri, seed=2)
    cluster.run("disk", "detach", "disk", "--gateway", "gateway-0")
    uri = cluster.attach_disk("disk")
    with pytest.raises(nbd.Error):
        write_pattern(stale_uri, seed=2)
    assert has_pattern(uri, seed=1)


def parse_libvirt_arguments(text):
    return [argument.get("value") for argument in ElementTree.fromstring(text)]


def wait_for_writes(qemu):
    def get_write_count():
        return max(device["stats"]["wr_operations"]
                   for device in qemu.execute_command("query-blockstats"))

    expected_count = get_write_count() + 5
    wait_until(lambda: get_write_count() >= expected_count, "the guest writes")


def test_printed_options_enable_tcp_keepalive(cluster, tmp_path):
    port = cluster.base_port + PORTS_PER_CLUSTER - 2
    configure_gateway(cluster, f'nbd_address = "127.0.0.1:{port}"\n')
    cluster.create_attached_disk("disk", "64M")
    with run_qemu(tmp_path, "-S", *shlex.split(cluster.attach_disk("disk", "--format", "qemu"))):
        wait_until(lambda: "keepalive" in run_checked("ss", "-tno", f"dport = :{port}"),
                   "QEMU's socket has a keepalive timer")


def test_printed_options_keep_a_vm_running_through_a_gateway_restart(cluster, tmp_path):
    with tempfile.TemporaryDirectory(prefix="petal a,b'<&$",
                                     dir=SOCKET_PARENT_DIRECTORY) as directory:
        configure_gateway(cluster, f'nbd_address = "unix:{directory}/nbd"\n')
        name = "0" * 63
        uri = cluster.create_attached_disk(name, "64M")
        with connect_nbd(uri) as handle:
            handle.pwrite(build_write_loop(tmp_path), 0)
        cluster.run("snapshot", "create", f"{name}@old")
        options = shlex.split(cluster.attach_disk(name, "--format", "qemu"))
        options += parse_libvirt_arguments(cluster.attach_disk(f"{name}@old", "--format=libvirt"))
        with run_qemu(tmp_path, *options) as qemu:
            wait_for_writes(qemu)
            cluster.manage("start-node", "gateway-0")
            wait_for_writes(qemu)

        disk = ElementTree.fromstring(cluster.attach_disk(name, "--format", "libvirt-disk"))
        assert disk.find("source/host").get("socket") == str(get_socket_path(uri))
