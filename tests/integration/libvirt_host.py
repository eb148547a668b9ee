"""Runs real libvirt daemons, each of which represents one compute host."""

import contextlib
import os
import shutil
import signal
import subprocess
import tempfile
import uuid
from collections.abc import Iterator
from pathlib import Path

from linux_guest import GUEST_SOURCES, KERNEL_DIRECTORY, MEMORY_SIZE, SHARED_MEMORY_OPTIONS, Guest
from local_cluster import REPOSITORY, is_process_running, run_checked, run_process, wait_until

BACKPORTS_DIRECTORY = REPOSITORY / "build/backports"
DOMAIN_NAME = "guest"


def format_domain(guest: Guest, devices: str, elements: str = "") -> str:
    """Returns a domain that boots `guest` from its first virtio disk.

    `devices` is added to <devices>, and `elements` to <domain>.
    """
    kernel_path = guest.directory / "kernel"
    if not kernel_path.exists():
        shutil.copy(next(KERNEL_DIRECTORY.glob("boot/vmlinuz-*")), kernel_path)
    # libvirt would round MEMORY_SIZE up to whole MiB.
    memory_arguments = "".join(f"<qemu:arg value='{option}'/>"
                               for option in ("-m", MEMORY_SIZE, *SHARED_MEMORY_OPTIONS))
    return f"""<domain type='qemu' xmlns:qemu='http://libvirt.org/schemas/domain/qemu/1.0'>
      <name>{DOMAIN_NAME}</name>
      <uuid>{uuid.uuid5(uuid.NAMESPACE_URL, guest.directory.as_uri())}</uuid>
      <memory unit='MiB'>256</memory>
      <memoryBacking><source type='memfd'/><access mode='shared'/></memoryBacking>
      <os>
        <type arch='x86_64' machine='pc'>hvm</type>
        <kernel>{kernel_path}</kernel>
        <initrd>{guest.directory}/initramfs</initrd>
        <cmdline>console=ttyS0 quiet panic=-1 no_timer_check</cmdline>
      </os>
      <features><acpi/></features>
      <on_reboot>destroy</on_reboot>
      <devices>
        <controller type='usb' model='none'/>
        <memballoon model='none'/>
        <serial type='file'><source path='{guest.directory}/console' append='on'/></serial>
        {devices}
      </devices>
      <qemu:commandline>{memory_arguments}</qemu:commandline>
      {elements}
    </domain>"""


class LibvirtHost:
    """A session daemon whose configuration, sockets and logs are in `directory`."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.socket_path = directory / "run/libvirt/libvirt-sock"
        self.uri = f"qemu+unix:///session?socket={self.socket_path}"

    def try_virsh(self, *arguments: object) -> "subprocess.CompletedProcess[str]":
        return run_process("virsh", "--quiet", "--connect", self.uri, "--keepalive-interval", 0,
                           *arguments, env=os.environ | {"LIBVIRT_AUTOSTART": "0", "LC_ALL": "C"})

    def run_virsh(self, *arguments: object) -> str:
        """Runs a virsh command that must succeed, and returns its output."""
        result = self.try_virsh(*arguments)
        assert result.returncode == 0, f"virsh {arguments}: {result.stdout}{result.stderr}"
        return result.stdout.strip()

    def write_xml(self, text: str) -> Path:
        """Returns the path of a new file with `text`, for an argument of virsh."""
        path = self.directory / f"{uuid.uuid4()}.xml"
        path.write_text(text)
        return path

    def start_guest(self, guest: Guest, devices: str, elements: str = "") -> None:
        """Defines and starts the domain DOMAIN_NAME. See format_domain."""
        self.run_virsh("define", self.write_xml(format_domain(guest, devices, elements)))
        self.run_virsh("start", DOMAIN_NAME)

    def kill_guests(self) -> None:
        for path in self.directory.glob("run/libvirt/qemu/run/*.pid"):
            if path.stem != "driver":
                with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                    pid = int(path.read_text())
                    os.kill(pid, signal.SIGKILL)
                    wait_until(lambda: not is_process_running(pid), "QEMU exits")

    def print_logs(self) -> None:
        for path in [self.directory / "log", *self.directory.glob("cache/libvirt/qemu/log/*")]:
            print(f"--- the end of {path}\n{path.read_text(errors='replace')[-3000:]}")


def build_backports_command() -> list[str]:
    """Returns the prefix that runs a command with QEMU 10 and libvirt 11."""
    run_checked(GUEST_SOURCES / "download-backports", BACKPORTS_DIRECTORY)
    return ["unshare", "--mount", *(["--map-root-user"] if os.geteuid() != 0 else []),
            str(GUEST_SOURCES / "overlay-packages"), str(BACKPORTS_DIRECTORY)]


def build_daemon_command(uses_backports: bool, uid: int | None) -> list[str]:
    command = build_backports_command() if uses_backports else []
    if uid is not None:
        command += ["setpriv", f"--reuid={uid}", f"--regid={uid}", "--clear-groups"]
    # libvirtd needs an entry in /etc/passwd, and as root it would use the system's directories.
    return command + ["unshare", "--map-user=nobody", "--map-group=nogroup", "/usr/sbin/libvirtd"]


@contextlib.contextmanager
def run_libvirt_host(uses_backports: bool = False, uid: int | None = None) -> Iterator[LibvirtHost]:
    """Starts a daemon, and kills it and its guests at the end of the block.

    It is libvirt 9.0 with QEMU 7.2, or libvirt 11 with QEMU 10 if `uses_backports`. They run as the
    caller, or as `uid`, which needs root and a guest directory that `uid` can use.
    """
    # A test's own directory is too long for the paths of unix sockets.
    with tempfile.TemporaryDirectory(prefix="petal-", dir="/tmp") as name:
        host = LibvirtHost(Path(name))
        config_directory = host.directory / "config/libvirt"
        config_directory.mkdir(parents=True)
        (config_directory / "libvirtd.conf").write_text(
            f'host_uuid = "{uuid.uuid4()}"\nauth_unix_rw = "none"\nkeepalive_interval = -1\n')
        (config_directory / "qemu.conf").write_text('stdio_handler = "file"\nmax_core = 0\n')
        if uid is not None:
            run_checked("chown", "--recursive", f"{uid}:{uid}", name)
        environment = {"PATH": "/usr/sbin:/usr/bin:/sbin:/bin", "HOME": name,
                       "XDG_CONFIG_HOME": f"{name}/config", "XDG_CACHE_HOME": f"{name}/cache",
                       "XDG_RUNTIME_DIR": f"{name}/run"}
        with (host.directory / "log").open("w") as log, subprocess.Popen(
                build_daemon_command(uses_backports, uid), env=environment, cwd=name,
                stdin=subprocess.DEVNULL, stdout=log, stderr=log) as daemon:
            try:
                wait_until(lambda: daemon.poll() is not None
                           or host.try_virsh("list").returncode == 0, "libvirtd answers")
                assert daemon.poll() is None, "libvirtd exited"
                yield host
            finally:
                daemon.kill()
                host.kill_guests()
                host.print_logs()
