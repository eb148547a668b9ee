"""A Linux guest commits SQLite transactions on ext4 through failures and live migrations."""

import contextlib
import re
from concurrent.futures import ThreadPoolExecutor

import pytest

from linux_guest import ROOT_DISK_SIZE, Guest, attach_root_disk
from local_cluster import TIMEOUT_SECONDS, run_checked, wait_until


def create_database_guest(cluster, directory, protocol):
    uri = cluster.create_attached_disk("root", ROOT_DISK_SIZE)
    guest = Guest(directory)
    guest.install_root(uri, "database-init", ["/usr/bin/sqlite3"])
    reattach_root_disk(cluster, protocol)
    return guest


def reattach_root_disk(cluster, protocol):
    cluster.run("disk", "detach", "root", "--gateway", "gateway-0")
    return cluster.attach_disk("root", "--protocol", protocol)


def list_commits(guest):
    """Returns "ID DIGEST" of each transaction that the guest has reported. Fails on any error."""
    console = guest.read_console()
    error = re.search("(?i)error|panic|corrupt", console)
    assert not error, console[max(0, error.start() - 200):][:3000]
    return re.findall(r"guest: committed (\d+ [0-9A-F]{64})\n", console)


def wait_for_commits(guest, commit_count=20):
    expected_count = len(list_commits(guest)) + commit_count
    wait_until(lambda: len(list_commits(guest)) >= expected_count,
               f"the guest commits {commit_count} transactions")


def verify_disk(guest, uri):
    """Checks the file system and the database that a killed guest has left on the disk."""
    image, database = guest.image_path, guest.directory / "database"
    run_checked("nbdcopy", uri, image)
    assert "recovering journal" in run_checked("e2fsck", "-p", "-E", "journal_only", image)
    run_checked("e2fsck", "-fn", image)
    run_checked("debugfs", "-R", "rdump /database /database-wal .", image, cwd=guest.directory)

    assert run_checked("sqlite3", database, "PRAGMA integrity_check") == "ok\n"
    stored = run_checked("sqlite3", database, "SELECT id || ' ' || digest FROM commits ORDER BY id")
    reported = list_commits(guest)
    assert stored.splitlines()[:len(reported)] == reported, "a committed transaction is missing"
    intact_count = run_checked("sqlite3", database, "SELECT count(*) FROM payloads JOIN commits "
                               "USING (id) WHERE digest = hex(sha3(payload))")
    assert int(intact_count) == min(200, len(stored.splitlines()))


@pytest.mark.parametrize("protocol", ["nbd", "vhost-user"])
def test_guest_sees_no_gateway_handover(new_cluster, tmp_path, protocol):
    cluster = new_cluster
    cluster.create()
    guest = create_database_guest(cluster, tmp_path, protocol)
    # Without these options, a disconnection is an I/O error or stops the device.
    options = [re.sub(r",reconnect[a-z-]*=\d+", "", option) for option in attach_root_disk(cluster)]
    with guest.run_qemu("-smp", "2", *options) as qemu:
        # These meet QEMU's initialization, the BIOS and the guest's reset of the device.
        wait_until(lambda: cluster.hand_over_gateway() or list_commits(guest), "the guest commits")
        for _ in range(5):
            cluster.hand_over_gateway()
            wait_for_commits(guest, 5)

        qemu.execute_command("stop")
        cluster.hand_over_gateway()
        qemu.execute_command("cont")
        wait_for_commits(guest)

        # QEMU waits for the requests in flight, and they wait for the storage servers.
        cluster.kill_nodes(*cluster.list_nodes("storage"))
        wait_until(lambda: "disk_stalled" in cluster.run("status", "--json"), "a request waits")
        pause = ThreadPoolExecutor().submit(qemu.execute_command, "stop")
        for _ in range(3):
            cluster.hand_over_gateway()
        assert not pause.done()
        cluster.manage("up")
        pause.result(TIMEOUT_SECONDS)
        qemu.execute_command("cont")
        wait_for_commits(guest)
    verify_disk(guest, reattach_root_disk(cluster, "nbd"))


@pytest.mark.parametrize("protocol", ["nbd", "vhost-user"])
def test_commits_survive_failures_of_every_role(new_cluster, tmp_path, record_property, protocol):
    cluster = new_cluster
    cluster.create(server_count=4)
    guest = create_database_guest(cluster, tmp_path, protocol)
    with guest.run_qemu(*attach_root_disk(cluster)):
        wait_for_commits(guest)
        cluster.run("snapshot", "create", "root@early")
        for index in range(3):
            nodes = [f"storage-{index}", f"metadata-{index}"]
            cluster.kill_nodes(*nodes)
            wait_for_commits(guest)
            # The gateway dies while the cluster is degraded.
            cluster.kill_nodes("gateway-0")
            cluster.manage("start-node", "gateway-0")
            wait_for_commits(guest)
            cluster.manage("up")
        cluster.kill_nodes(*cluster.list_nodes())
        cluster.manage("up")
        wait_for_commits(guest)
    verify_disk(guest, reattach_root_disk(cluster, "nbd"))
    record_property("committed transactions", len(list_commits(guest)))

    # The check detects lost transactions: a snapshot is intact, but lacks the later commits.
    with pytest.raises(AssertionError, match="a committed transaction is missing"):
        verify_disk(guest, cluster.attach_disk("root@early"))


def test_clone_of_a_qcow2_image_survives_a_failure_and_a_flatten(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.create(server_count=4)
    guest = Guest(tmp_path)
    raw_path, qcow2_path = tmp_path / "image.raw", tmp_path / "image.qcow2"
    run_checked("truncate", "--size", ROOT_DISK_SIZE, raw_path)
    guest.install_root(str(raw_path), "database-init", ["/usr/bin/sqlite3"])
    run_checked("qemu-img", "convert", "-O", "qcow2", raw_path, qcow2_path)
    cluster.run("disk", "import", qcow2_path, "image", "--format", "qcow2")
    cluster.run("snapshot", "create", "image@base")
    cluster.run("disk", "clone", "image@base", "root")
    with guest.run_qemu(*attach_root_disk(cluster)):
        cluster.kill_nodes("storage-0")
        wait_for_commits(guest)
        cluster.manage("up")
        cluster.kill_nodes("storage-1")
        wait_for_commits(guest)
        cluster.run("disk", "flatten", "root")
        run_checked("qemu-img", "compare", qcow2_path, cluster.attach_disk("image"))
        cluster.run("snapshot", "delete", "image@base")
        wait_for_commits(guest)
    verify_disk(guest, reattach_root_disk(cluster, "nbd"))


def test_live_migration_to_another_gateway_and_back(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.create("--gateways", 2)
    guest = create_database_guest(cluster, tmp_path, "nbd")
    with contextlib.ExitStack() as stack:
        source = stack.enter_context(guest.run_qemu(*attach_root_disk(cluster)))
        wait_for_commits(guest)
        for old_gateway, new_gateway in [("gateway-0", "gateway-1"), ("gateway-1", "gateway-0")]:
            options = attach_root_disk(cluster, "--shared", gateway=new_gateway)
            destination = stack.enter_context(guest.run_qemu(*options, "-incoming", "defer"))
            wait_for_commits(guest)
            assert cluster.run_json("disk", "show", "root")["owner"] == old_gateway

            source.start_migration(destination, f"unix:{new_gateway}.sock")
            wait_for_commits(guest)
            source.finish_migration()
            wait_for_commits(guest)
            assert cluster.run_json("disk", "show", "root")["owner"] == new_gateway
            source.process.kill()
            cluster.run("disk", "detach", "root", "--gateway", old_gateway)
            wait_for_commits(guest)
            source = destination
    verify_disk(guest, reattach_root_disk(cluster, "nbd"))
