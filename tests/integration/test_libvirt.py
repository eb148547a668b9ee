"""Real libvirt daemons manage a Linux guest that commits and verifies SQLite transactions."""

import contextlib
import os
import shutil
import tempfile
import time
from pathlib import Path

import pytest

from expected_failure import check_promise, mark_known_bug
from libvirt_host import DOMAIN_NAME, format_domain, run_libvirt_host
from linux_guest import GUEST_SOURCES, ROOT_DISK_SIZE, Guest
from local_cluster import MIB, PETAL_BINARY, run_checked, wait_until
from nbd_io import connect_nbd
from test_guest_database import list_commits, verify_disk, wait_for_commits

pytestmark = pytest.mark.skipif(b"__asan_init" in PETAL_BINARY.read_bytes(),
                                reason="other tests run QEMU against the sanitized build")
# Only root can run a VM as another user.
VM_UID = 61002 if os.geteuid() == 0 else None
SECTOR_SIZE = 512
DATA_DISK = "data-with-a-longer-name"
DATA_SERIAL = DATA_DISK[:20].encode()
DATA_SIZES = [16 * MIB, 24 * MIB, 32 * MIB]


class Domain:
    """The domain of `guest`, which runs on `host` and uses `gateway`."""

    def __init__(self, cluster, guest, host, protocol, xml_format):
        self.cluster = cluster
        self.guest = guest
        self.host = host
        self.gateway = "gateway-0"
        self.protocol = protocol
        self.xml_format = xml_format
        self.has_disk_elements = xml_format == "libvirt-disk"
        self.has_libvirt_9 = "daemon: 9.0.0" in host.run_virsh("version", "--daemon")
        self.reconnects = not (self.has_libvirt_9 and protocol == "nbd" and self.has_disk_elements)

    def run_virsh(self, command, *arguments):
        return self.host.run_virsh(command, DOMAIN_NAME, *arguments)

    def attach_disk(self, name, *options):
        """Returns the disk's XML element."""
        return self.cluster.attach_disk(
            name, f"--protocol={self.protocol}", f"--format={self.xml_format}", *options,
            *([] if name == "root" else ["--target-device=vdb"]),
            *([f"--uid={VM_UID}"] if VM_UID else []), gateway=self.gateway)

    def write_definition(self, disk_names, *options):
        disks = "".join(self.attach_disk(name, *options) for name in disk_names)
        sections = (disks, "") if self.has_disk_elements else ("", disks)
        return self.host.write_xml(format_domain(self.guest, *sections))

    def wait_for_size(self, size):
        line = f"guest: vdb has {size // SECTOR_SIZE} sectors"
        wait_until(lambda: line in self.guest.read_console(), f"the console shows {line!r}")

    def start_with_two_disks(self, uses_hot_plug):
        names = ["root"] if uses_hot_plug else ["root", DATA_DISK]
        self.host.run_virsh("define", self.write_definition(names))
        self.run_virsh("start")
        wait_for_commits(self.guest)
        if uses_hot_plug:
            self.run_virsh("attach-device", self.host.write_xml(self.attach_disk(DATA_DISK)),
                           "--persistent")
        self.wait_for_size(DATA_SIZES[0])

    def grow_data_disk(self, size):
        """Follows docs/qemu.md. The disk is idle, so only the monitor's read reconnects it."""
        def run_monitor_command(command):
            return self.run_virsh("qemu-monitor-command", "--hmp", command)

        self.cluster.run("disk", "resize", DATA_DISK, "--size", size, "--reconnect")
        if self.protocol == "nbd" and self.has_disk_elements:
            command = 'qemu-io -d virtio-disk1/virtio-backend "read 0 512"'
            # Without <reconnect>, reads fail until QEMU has reconnected in the background.
            for _ in range(1 if self.reconnects else 1000):
                assert run_monitor_command(command) == ""
                result = self.host.try_virsh("blockresize", DOMAIN_NAME, "vdb", f"{size}B")
                if result.returncode == 0:
                    break
            assert result.returncode == 0, result.stderr
        elif self.protocol == "nbd":
            assert run_monitor_command(f'qemu-io petal-{DATA_DISK} "read 0 512"') == ""
            self.run_virsh("qemu-monitor-command", "block_resize",
                           f'{{"node-name": "petal-{DATA_DISK}", "size": {size}}}')
        self.wait_for_size(size)

    def crash_gateway(self):
        def resume_if_paused():
            if self.run_virsh("domstate") == "paused":
                assert not self.reconnects
                self.run_virsh("resume")

        self.cluster.stop_node(self.gateway)
        if not self.reconnects:
            wait_until(lambda: self.run_virsh("domstate", "--reason") == "paused (I/O error)",
                       "the VM pauses")
        self.cluster.manage("start-node", self.gateway)
        expected_count = len(list_commits(self.guest)) + 20
        wait_until(lambda: resume_if_paused() or len(list_commits(self.guest)) >= expected_count,
                   "the guest commits again")

    def list_migration_arguments(self, destination):
        return ["migrate", DOMAIN_NAME, destination.uri, "--live", "--persistent",
                "--undefinesource", f"--migrateuri=unix://{destination.directory}/migration"]

    def migrate_to(self, destination, gateway):
        old_gateway, self.gateway = self.gateway, gateway
        definition = self.write_definition(["root", DATA_DISK], "--shared")
        # With the default of 300 ms, the migration may never converge on a loaded host.
        self.run_virsh("migrate-setmaxdowntime", 2000)
        self.host.run_virsh(*self.list_migration_arguments(destination), f"--xml={definition}",
                            f"--persistent-xml={definition}")
        self.host = destination
        for name in ("root", DATA_DISK):
            self.cluster.run("disk", "detach", name, "--gateway", old_gateway, "--if-unused")
        wait_for_commits(self.guest)
        assert self.cluster.run_json("disk", "show", "root")["owner"] == gateway


def create_guest(cluster, directory):
    guest = Guest(directory)
    (directory / "root-tree").mkdir()
    shutil.copy(GUEST_SOURCES / "database-init", directory / "root-tree")
    guest.install_root(cluster.create_attached_disk("root", ROOT_DISK_SIZE), "hot-plug-init",
                       ["/usr/bin/sqlite3"])
    cluster.run("disk", "detach", "root", "--gateway", "gateway-0")
    if VM_UID:
        run_checked("chown", VM_UID, directory, directory / "console")
    return guest


@contextlib.contextmanager
def prepare_domain(cluster, uses_backports, protocol, xml_format):
    # VM_UID cannot traverse the test's own directory.
    with (tempfile.TemporaryDirectory(prefix="petal-", dir="/tmp") as directory,
          run_libvirt_host(uses_backports, VM_UID) as host):
        assert ("QEMU 10." if uses_backports else "QEMU 7.2.") in host.run_virsh("version")
        guest = create_guest(cluster, Path(directory))
        cluster.run("disk", "create", DATA_DISK, "--size", DATA_SIZES[0])
        try:
            yield Domain(cluster, guest, host, protocol, xml_format)
        finally:
            print(f"--- the end of the console\n{guest.read_console()[-2000:]}")


def run_lifecycle(cluster, uses_backports, protocol, xml_format):
    """Runs each operation that docs/qemu.md lists for the combination, and verifies both disks."""
    with (prepare_domain(cluster, uses_backports, protocol, xml_format) as domain,
          run_libvirt_host(uses_backports, VM_UID) as destination):
        guest = domain.guest
        domain.start_with_two_disks(
            uses_hot_plug=domain.has_disk_elements and (uses_backports or protocol == "nbd"))
        cluster.hand_over_gateway()
        wait_for_commits(guest)
        domain.grow_data_disk(DATA_SIZES[1])
        domain.crash_gateway()
        if protocol == "nbd":
            domain.migrate_to(destination, "gateway-1")
        else:
            result = domain.host.try_virsh(*domain.list_migration_arguments(destination))
            assert "VHOST_USER_PROTOCOL_F_LOG_SHMFD" in result.stderr
        domain.grow_data_disk(DATA_SIZES[2])

        if domain.has_disk_elements:
            domain.run_virsh("detach-disk", "vdb", "--persistent")
            wait_until(lambda: "vdb" not in domain.run_virsh("domblklist"), "vdb is unplugged")
        wait_for_commits(guest)
        domain.run_virsh("destroy")
        for name in ("root", DATA_DISK):
            cluster.run("disk", "detach", name, "--gateway", domain.gateway, "--if-unused")
        verify_disk(guest, cluster.attach_disk("root"))
    with connect_nbd(cluster.attach_disk(DATA_DISK)) as handle:
        for size in DATA_SIZES:
            assert handle.pread(SECTOR_SIZE, size - SECTOR_SIZE).rstrip(b"\0") == DATA_SERIAL


@pytest.mark.parametrize("protocol, xml_format", [
    ("nbd", "libvirt-disk"), ("nbd", "libvirt"), ("vhost-user", "libvirt-disk")])
@pytest.mark.parametrize("uses_backports", [False, True], ids=["qemu-7.2", "qemu-10"])
def test_lifecycle(new_cluster, uses_backports, protocol, xml_format):
    new_cluster.create("--gateways", 2)
    run_lifecycle(new_cluster, uses_backports, protocol, xml_format)


@mark_known_bug("libvirt 9.0 ignores <reconnect> at a hot-plug")
def test_hot_plugged_vhost_user_disk_reconnects_on_libvirt_9(cluster):
    with prepare_domain(cluster, False, "vhost-user", "libvirt-disk") as domain:
        domain.start_with_two_disks(uses_hot_plug=True)
        domain.crash_gateway()
        # The root disk has reconnected, and both disks ask for an attempt every second.
        time.sleep(2)
        devices = domain.run_virsh("qemu-monitor-command", "--hmp", "info chardev")
    check_promise("disconnected" not in devices, devices)
