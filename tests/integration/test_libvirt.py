"""Real libvirt daemons run a Linux guest on petal disks."""

import pytest

from libvirt_host import run_libvirt_host
from linux_guest import ROOT_DISK_SIZE, Guest
from local_cluster import PETAL_BINARY, wait_until

pytestmark = pytest.mark.skipif(b"__asan_init" in PETAL_BINARY.read_bytes(),
                                reason="other tests run QEMU against the sanitized build")


@pytest.mark.parametrize("uses_backports", [False, True])
def test_guest_boots(cluster, tmp_path, uses_backports):
    guest = Guest(tmp_path)
    guest.install_root(cluster.create_attached_disk("root", ROOT_DISK_SIZE), "root-init")
    with run_libvirt_host(uses_backports) as host:
        assert ("QEMU 10." if uses_backports else "QEMU 7.2.") in host.run_virsh("version")
        host.start_guest(guest, cluster.attach_disk("root", "--format=libvirt-disk"))
        wait_until(lambda: "guest: wrote 40 files" in guest.read_console(), "the guest writes")
