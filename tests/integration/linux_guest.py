"""Runs Linux under QEMU's emulation, with its root file system on a petal disk."""

import contextlib
import json
import re
import shlex
import shutil
import subprocess
import sys
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

import migration_relay
from local_cluster import (GIB, MIB, REPOSITORY, TIMEOUT_SECONDS, LocalCluster, run_checked,
                           wait_until)

GUEST_SOURCES = Path(__file__).parent / "guest"
KERNEL_DIRECTORY = REPOSITORY / "build/guest-kernel"
ROOT_DISK_SIZE = "128M"
# Under emulation, QEMU 7.2 misses some of the processors' writes during a migration if the size is
# a multiple of 256 KiB. QEMU's commit 03bfc2188f fixes that.
MEMORY_SIZE = "262152K"
# vhost-user needs it.
SHARED_MEMORY_OPTIONS = ("-object", f"memory-backend-memfd,id=ram,size={MEMORY_SIZE},share=on",
                         "-machine", "memory-backend=ram")


def list_module_paths(names: Iterable[str]) -> list[Path]:
    """Returns the files of the kernel modules `names`, each after those that it depends on."""
    paths = []
    for name in names:
        path = next(KERNEL_DIRECTORY.rglob(f"{name}.ko"))
        dependencies = re.findall(rb"\0depends=([\w,]*)\0", path.read_bytes())[0].decode()
        paths += list_module_paths(filter(None, dependencies.split(","))) + [path]
    return list(dict.fromkeys(paths))


def create_busybox_tree(directory: Path, init_script: str) -> Path:
    for name in ["bin", "dev", "modules", "proc", "root"]:
        (directory / name).mkdir(parents=True)
    shutil.copy("/bin/busybox", directory / "bin")
    shutil.copy(GUEST_SOURCES / init_script, directory / "init")
    return directory


def build_write_loop(directory: Path) -> bytes:
    """Returns the boot sector of guest/write-loop.s, which it assembles in `directory`."""
    run_checked("as", GUEST_SOURCES / "write-loop.s", "-o", "boot.o", cwd=directory)
    run_checked("ld", "-Ttext=0x7c00", "--entry=0x7c00", "--oformat=binary", "boot.o", "-o", "boot",
                cwd=directory)
    return (directory / "boot").read_bytes()


def attach_root_disk(cluster: LocalCluster, *options: str, gateway: str = "gateway-0") -> list[str]:
    """Returns the QEMU options for the disk "root", changed to report errors to the guest."""
    text = cluster.attach_disk("root", "--format=qemu", *options, gateway=gateway)
    return shlex.split(text.replace("error=stop", "error=report"))


class Qemu:
    """A QEMU process with a QMP monitor on its standard input and output."""

    def __init__(self, process: "subprocess.Popen[str]", directory: Path) -> None:
        self.process = process
        self.hold_path = directory / migration_relay.HOLD_FILE_NAME

    def execute_command(self, name: str, arguments: dict[str, Any] | None = None) -> Any:
        assert self.process.stdin and self.process.stdout
        print(json.dumps({"execute": name, "arguments": arguments or {}}),
              file=self.process.stdin, flush=True)
        for message in map(json.loads, self.process.stdout):
            assert "error" not in message, message
            if "return" in message:
                return message["return"]
        raise AssertionError(f"QEMU exited during the command {name}")

    def start_migration(self, destination: "Qemu", address: str) -> None:
        """Copies all memory once, and then holds the migration until finish_migration.

        QEMU sends its largest memory block first, so the guest's padding ROM follows the RAM. The
        migration cannot end while most of that ROM is unsent.
        """
        def has_copied_memory() -> bool:
            migration = self.execute_command("query-migrate")
            assert migration["status"] in ("setup", "active"), migration
            return self.hold_path.exists()

        destination.execute_command("migrate-incoming", {"uri": address})
        self.execute_command("migrate-set-parameters",
                             {"max-bandwidth": GIB // 20, "downtime-limit": 1})
        relay = [sys.executable, migration_relay.__file__, address.removeprefix("unix:")]
        self.execute_command("migrate", {"uri": f"exec:exec {shlex.join(relay)}"})
        wait_until(has_copied_memory, "the first pass ends")

    def finish_migration(self) -> None:
        def is_finished() -> bool:
            return self.execute_command("query-migrate")["status"] in ("completed", "failed")

        self.execute_command("migrate-set-parameters",
                             {"max-bandwidth": GIB, "downtime-limit": 1000})
        self.hold_path.unlink(missing_ok=True)
        wait_until(is_finished, "the migration ends")
        assert self.execute_command("query-migrate")["status"] == "completed"


@contextlib.contextmanager
def run_qemu(directory: Path, *options: str) -> Iterator[Qemu]:
    """Starts QEMU in `directory`, and kills it at the end of the block."""
    command = ["qemu-system-x86_64", "-accel", "tcg", "-m", MEMORY_SIZE, "-nodefaults", "-display",
               "none", "-qmp", "stdio", *options]
    if any("vhost-user" in option for option in options):
        command += SHARED_MEMORY_OPTIONS
    with subprocess.Popen(command, cwd=directory, text=True, stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as process:
        try:
            qemu = Qemu(process, directory)
            qemu.execute_command("qmp_capabilities")
            yield qemu
        finally:
            process.kill()


class Guest:
    """A virtual machine. Its QEMU processes run in `directory` and share one console log."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.image_path = directory / "root-image"
        run_checked(GUEST_SOURCES / "download-kernel", KERNEL_DIRECTORY)
        tree = create_busybox_tree(directory / "initramfs-tree", "initramfs-init")
        for index, module in enumerate(list_module_paths(["virtio_pci", "virtio_blk"])):
            shutil.copy(module, tree / f"modules/{index:02}.ko")
        paths = "\n".join(str(path.relative_to(tree)) for path in sorted(tree.rglob("*")))
        subprocess.run(["cpio", "--quiet", "--create", "--format=newc", "--file=../initramfs"],
                       input=paths, text=True, cwd=tree, check=True)
        (directory / "console").touch()
        pattern = migration_relay.PADDING_PATTERN
        (directory / "padding").write_bytes(pattern * (4 * MIB // len(pattern)))

    def install_root(self, uri: str, init_script: str, programs: Iterable[str] = ()) -> None:
        """Writes ext4 with busybox, and the host's `programs` and their libraries, to `uri`."""
        tree = create_busybox_tree(self.directory / "root-tree", init_script)
        for program in programs:
            libraries = re.findall(r"(/\S+) \(0x", run_checked("ldd", program))
            run_checked("cp", "--parents", "--dereference", program, *libraries, tree)
        run_checked("mkfs.ext4", "-q", "-b", 4096, "-d", tree, self.image_path, ROOT_DISK_SIZE)
        run_checked("qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", self.image_path, uri)

    def run_qemu(self, *options: str) -> contextlib.AbstractContextManager[Qemu]:
        """Boots the kernel. `options` must include the root disk."""
        return run_qemu(
            self.directory, "-chardev", "file,id=console,path=console,append=on",
            "-serial", "chardev:console", "-no-reboot", "-initrd", "initramfs",
            "-kernel", str(next(KERNEL_DIRECTORY.glob("boot/vmlinuz-*"))),
            "-append", "console=ttyS0 quiet panic=-1 no_timer_check",
            "-device", "pci-testdev,romfile=padding,addr=0x10", *options)

    def run_until_reboot(self, *options: str) -> None:
        with self.run_qemu(*options) as qemu:
            assert qemu.process.wait(TIMEOUT_SECONDS) == 0

    def read_console(self) -> str:
        return (self.directory / "console").read_text(errors="replace")
