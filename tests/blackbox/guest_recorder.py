"""Sends the recorded load through vhost-user-blk, with QEMU and Linux as its client."""

import contextlib
import os
import re
import shlex
import shutil
from pathlib import Path

from node_control import local_cluster
from recorder import Client, Recorder

# node_control has added this module's directory to the search path.
import linux_guest

ROOT_IMAGE_SIZE = 128 << 20


class GuestRecorder(Recorder):
    """Each load client connects to `qemu-nbd` in a guest of its own. Scans still use NBD."""

    def __init__(self, petal_command: list[str], directory: Path, seed: int,
                 requests_per_second: float) -> None:
        super().__init__(petal_command, directory, seed, requests_per_second)
        self.guests_by_uri: dict[str, contextlib.ExitStack] = {}

    def get_profile_name(self, disk: str) -> str:
        return "sectors"

    def attach_for_load(self, disk: str, gateway: str, *options: str) -> str:
        directory = self.directory.with_name(f"guest-{next(self.ids)}")
        guest = linux_guest.Guest(directory)
        root_path = directory / "root"
        root_path.touch()
        os.truncate(root_path, ROOT_IMAGE_SIZE)
        module_directory = directory / "root-tree/network-modules"
        module_directory.mkdir(parents=True)
        for module in linux_guest.list_module_paths(["virtio_net"]):
            shutil.copy(module, module_directory)
        guest.install_root(str(root_path), str(Path(__file__).with_name("guest-init")),
                           ["/usr/bin/qemu-nbd"])
        disk_options = self.attach_export(disk, gateway, "--protocol=vhost-user", "--format=qemu",
                                          *options)
        with contextlib.ExitStack() as stack:
            qemu = stack.enter_context(guest.run_qemu(
                "-drive", "file=root,format=raw,if=none,id=root",
                "-device", "virtio-blk-pci,drive=root", *shlex.split(disk_options),
                "-netdev", "user,id=network,restrict=on,hostfwd=tcp:127.0.0.1:0-:10809",
                "-device", "virtio-net-pci,netdev=network,romfile="))
            local_cluster.wait_until(lambda: "guest: serving" in guest.read_console(),
                                     f"the guest in {directory} serves")
            forwards = qemu.execute_command("human-monitor-command",
                                            {"command-line": "info usernet"})
            uri = "nbd://127.0.0.1:%s" % re.findall(r"127\.0\.0\.1 +(\d+)", forwards)[0]
            self.guests_by_uri[uri] = stack.pop_all()
        return uri

    def stop_client(self, client: Client) -> None:
        client.event.is_guest = client.uri in self.guests_by_uri
        with self.guests_by_uri.pop(client.uri, contextlib.ExitStack()):
            super().stop_client(client)

    def scan_disks(self, min_copy_count: int = 2) -> None:
        """Must follow the load, because an attachment has one protocol."""
        for disk in self.disks:
            self.run_repeatable_command("disk", "detach", disk, "--gateway", self.get_gateway(disk))
        super().scan_disks(min_copy_count)
