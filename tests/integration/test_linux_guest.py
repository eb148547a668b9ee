"""A Linux guest runs with its root file system on a petal disk, under QEMU's emulation."""

from linux_guest import ROOT_DISK_SIZE, Guest, attach_root_disk
from local_cluster import run_checked


def test_guest_finds_its_files_after_a_reboot(cluster, tmp_path):
    uri = cluster.create_attached_disk("root", ROOT_DISK_SIZE)
    guest = Guest(tmp_path)
    guest.install_root(uri, "root-init")
    disk_options = attach_root_disk(cluster)

    guest.run_until_reboot(*disk_options)
    assert "guest: wrote 40 files" in guest.read_console()
    cluster.kill_nodes(*cluster.list_nodes())
    cluster.manage("up")
    guest.run_until_reboot(*disk_options)
    assert "guest: verified 40 files" in guest.read_console()

    run_checked("nbdcopy", uri, guest.image_path)
    run_checked("e2fsck", "-fn", guest.image_path)
