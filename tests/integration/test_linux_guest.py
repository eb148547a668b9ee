"""A Linux guest runs with its root file system on a petal disk, under QEMU's emulation."""

import re
import shutil
import subprocess
from pathlib import Path

from local_cluster import REPOSITORY, run_checked

GUEST_SOURCES = Path(__file__).parent / "guest"
KERNEL_DIRECTORY = REPOSITORY / "build/guest-kernel"


def list_module_paths(names):
    """Returns the files of the kernel modules `names`, each after those that it depends on."""
    paths = []
    for name in names:
        path = next(KERNEL_DIRECTORY.rglob(f"{name}.ko"))
        dependencies = re.search(rb"\0depends=([\w,]*)\0", path.read_bytes())[1].decode()
        paths += list_module_paths(filter(None, dependencies.split(","))) + [path]
    return list(dict.fromkeys(paths))


def create_busybox_tree(directory, init_script):
    for name in ["bin", "dev", "modules", "proc", "root"]:
        (directory / name).mkdir(parents=True)
    shutil.copy("/bin/busybox", directory / "bin")
    shutil.copy(GUEST_SOURCES / init_script, directory / "init")
    return directory


def create_initramfs(directory):
    tree = create_busybox_tree(directory / "initramfs-tree", "initramfs-init")
    for index, module in enumerate(list_module_paths(["virtio_pci", "virtio_blk"])):
        shutil.copy(module, tree / f"modules/{index:02}.ko")
    paths = "\n".join(str(path.relative_to(tree)) for path in sorted(tree.rglob("*")))
    subprocess.run(["cpio", "--quiet", "--create", "--format=newc", "--file=../initramfs"],
                   input=paths, text=True, cwd=tree, check=True)
    return directory / "initramfs"


def create_root_image(directory):
    tree = create_busybox_tree(directory / "root-tree", "root-init")
    run_checked("mkfs.ext4", "-q", "-d", tree, directory / "root-image", "128M")
    return directory / "root-image"


def boot_guest(initramfs, uri):
    """Runs the guest until it reboots, and returns its console output."""
    return run_checked(
        "qemu-system-x86_64", "-accel", "tcg", "-m", 256, "-nodefaults", "-display", "none",
        "-serial", "stdio", "-no-reboot", "-kernel", next(KERNEL_DIRECTORY.glob("boot/vmlinuz-*")),
        "-initrd", initramfs, "-append", "console=ttyS0 quiet panic=-1 no_timer_check",
        "-drive", f"file={uri},format=raw,if=virtio,cache=none,discard=unmap")


def test_guest_finds_its_files_after_a_reboot(cluster, tmp_path):
    run_checked(GUEST_SOURCES / "download-kernel", KERNEL_DIRECTORY)
    initramfs = create_initramfs(tmp_path)
    image = create_root_image(tmp_path)
    uri = cluster.create_attached_disk("root", "128M")
    run_checked("qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", image, uri)

    assert "guest: wrote 40 files" in boot_guest(initramfs, uri)
    cluster.kill_nodes(*cluster.list_nodes())
    cluster.manage("up")
    assert "guest: verified 40 files" in boot_guest(initramfs, uri)

    run_checked("nbdcopy", uri, image)
    run_checked("e2fsck", "-fn", image)
