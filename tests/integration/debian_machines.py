"""Runs bare Debian 12 machines on one private network, under QEMU's emulation."""

import contextlib
import shlex
import subprocess
from collections.abc import Iterable
from pathlib import Path

from local_cluster import run_checked, run_process, wait_until

DEVICE_SIZE = "64M"
# Emulation is slow, and a machine also emulates its own guests.
COMMAND_TIMEOUT_SECONDS = 900


class Machine:
    """A machine with the NVMe devices /dev/disk/by-id/nvme-A, -B and -C, and the user `admin`."""

    def __init__(self, directory: Path, image_directory: Path, ssh_port: int) -> None:
        self.directory = directory
        self.image_directory = image_directory
        self.ssh_port = ssh_port
        self.ssh_command = [
            "ssh", "-F", "none", "-i", str(image_directory / "key"), "-p", str(ssh_port),
            "-o", "StrictHostKeyChecking=no", "-o", "UserKnownHostsFile=/dev/null",
            "-o", "LogLevel=error", "-o", "BatchMode=yes", "-o", "ControlPersist=60",
            "-o", "ControlMaster=auto", "-o", f"ControlPath={directory / 'ssh'}", "admin@127.0.0.1"]
        self.process: subprocess.Popen[bytes] | None = None

    def reset_disks(self) -> None:
        self.directory.mkdir(exist_ok=True)
        run_checked("qemu-img", "create", "-f", "qcow2", "-F", "raw", "-b",
                    self.image_directory / "root.img", self.directory / "root.qcow2")
        for letter in "ABC":
            run_checked("qemu-img", "create", self.directory / f"nvme-{letter}", DEVICE_SIZE)

    def power_on(self) -> None:
        devices = " ".join(f"-drive file=nvme-{letter},format=raw,if=none,id={letter},cache=unsafe "
                           f"-device nvme,drive={letter},serial={letter}" for letter in "ABC")
        ssh_forwarding = f"tcp:127.0.0.1:{self.ssh_port}-:22"
        self.process = subprocess.Popen(shlex.split(f"""
            qemu-system-x86_64 -accel tcg -cpu max -smp 2 -m 3G -nodefaults -display none
            -serial file:console -kernel {self.image_directory}/vmlinuz
            -initrd {self.image_directory}/initrd.img
            -append 'root=/dev/vda rw console=ttyS0 net.ifnames=0 no_timer_check mitigations=off
                     systemd.hostname={self.directory.name}'
            -drive file=root.qcow2,if=virtio,cache=unsafe {devices}
            -netdev user,id=ssh,restrict=on,net=192.168.7.0/24,hostfwd={ssh_forwarding}
            -device virtio-net-pci,netdev=ssh
            -netdev stream,id=cluster,server=off,addr.type=unix,addr.path=switch
            -device virtio-net-pci,netdev=cluster,mac=52:54:00:01:00:{self.ssh_port % 256:02x}
            """), cwd=self.directory)

    def power_off(self) -> None:
        if self.process:
            self.process.kill()
            self.process.wait()
            run_process(*self.ssh_command, "-O", "exit")

    def wait_until_booted(self) -> None:
        wait_until(lambda: run_process(*self.ssh_command, "-o", "ConnectTimeout=20",
                                       "true").returncode == 0, f"{self.directory.name} boots")

    def set_addresses(self, *addresses: str) -> None:
        self.run("sudo tee /etc/systemd/network/cluster.network && sudo networkctl reload",
                 "[Match]\nName=eth1\n[Network]\n"
                 + "".join(f"Address={address}/16\n" for address in addresses))

    def get_shell_command(self, command: str) -> list[str]:
        return [*self.ssh_command, f"bash -lc {shlex.quote(command)}"]

    def run(self, command: str, input_data: str | bytes = b"") -> str:
        """Runs a shell command that must succeed, and returns its output."""
        result = subprocess.run(
            self.get_shell_command(command), capture_output=True, timeout=COMMAND_TIMEOUT_SECONDS,
            input=input_data.encode() if isinstance(input_data, str) else input_data)
        print(f"{self.directory.name}$ {command}\n{(result.stdout + result.stderr).decode()}")
        assert result.returncode == 0, f"{command}: {result.stderr.decode()}"
        return result.stdout.decode()

    def write_file(self, path: str, content: str | bytes) -> None:
        self.run(f"install -D -m 644 /dev/stdin {path}", content)


def start_machines(stack: contextlib.ExitStack, directory: Path, image_directory: Path,
                   names: Iterable[str], base_port: int) -> list[Machine]:
    """The machines and their switch run until `stack` is closed."""
    machines = [Machine(directory / name, image_directory, base_port + index)
                for index, name in enumerate(names)]
    options = []
    for index, machine in enumerate(machines):
        machine.reset_disks()
        options += ["-netdev", f"stream,id=link{index},server=on,addr.type=unix,"
                    f"addr.path={machine.directory / 'switch'}",
                    "-netdev", f"hubport,id=port{index},hubid=0,netdev=link{index}"]
    switch = stack.enter_context(subprocess.Popen(
        ["qemu-system-x86_64", "-machine", "none", "-nodefaults", "-display", "none", *options]))
    stack.callback(switch.kill)
    for machine in machines:
        wait_until((machine.directory / "switch").exists, "the switch listens")
        stack.callback(machine.power_off)
        machine.power_on()
    for machine in machines:
        machine.wait_until_booted()
    return machines
