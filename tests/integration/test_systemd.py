"""Runs every command of the deployment guide, the runbook and the QEMU page, as written there.

Six emulated Debian machines install the package, and a guest writes to a disk throughout. It takes
about half an hour and needs root, so it runs only with PETAL_TEST_SYSTEMD=1. PETAL_OLD_PACKAGE
names the package to upgrade from; by default, the present one is installed twice.
"""

import contextlib
import json
import os
import random
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from debian_machines import start_machines
from documented_commands import list_code_blocks, list_shell_commands
from linux_guest import GUEST_SOURCES, build_write_loop
from local_cluster import (GIB, MIB, PETAL_BINARY, TIMEOUT_SECONDS, reserve_ports, run_checked,
                           wait_until)
from nbd_io import get_socket_path

pytestmark = pytest.mark.skipif("PETAL_TEST_SYSTEMD" not in os.environ,
                                reason="boots six machines; set PETAL_TEST_SYSTEMD=1")

COMMANDS = list_shell_commands("deployment", "runbook", "qemu")
QEMU_COMMAND = "qemu-system-x86_64 -m 2G -monitor stdio $disk"
DOMAIN_TEMPLATE = ("<domain type='qemu'><name>vm-1</name><memory unit='GiB'>2</memory>"
                   "<os><type arch='x86_64' machine='pc'>hvm</type></os>"
                   "<features><acpi/></features>{}</domain>")
INSTALL_COMMAND = "sudo apt install ./build/petal_*.deb"
RESIZE_COMMAND = "petal disk resize vm-1 --size 400G --reconnect"
# Emulated machines often stall for longer than the default timeouts.
TIMING = 'probe_timeout = "3s"\nelection_timeout = "2s"\ndevice_timeout = "20s"\n'
STATIC_DATA = random.Random(1).randbytes(8 * MIB)


class Guest:
    """QEMU on `machine`, with its monitor on standard input and output."""

    def __init__(self, machine, command):
        self.process = subprocess.Popen(machine.get_shell_command(command), bufsize=0,
                                        stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.read_until_prompt()
        # QEMU answers once it has finished starting.
        self.run("info status")

    def read_until_prompt(self):
        output = b""
        while not output.endswith(b"(qemu) "):
            data = self.process.stdout.read(4096)
            assert data, f"QEMU exited: {output}"
            output += data
        return output.decode()

    def run(self, command):
        self.process.stdin.write(f"{command}\n".encode())
        return self.read_until_prompt()

    def stop(self):
        # The monitor drops its input if the pipe is closed first.
        self.process.stdin.write(b"quit\n")
        self.process.wait(TIMEOUT_SECONDS)


def wait_for_writes(run_monitor_command):
    def get_write_count():
        return max(map(int, re.findall(r" wr_operations=(\d+)",
                                       run_monitor_command("info blockstats"))))

    # The guest has then verified each of its blocks.
    expected_count = get_write_count() + 130
    wait_until(lambda: get_write_count() >= expected_count, "the guest writes")


class Site:
    """Machine server-N has the addresses of metadata-N and storage-N."""

    def __init__(self, machines):
        self.machines = machines
        self.servers = dict(enumerate(machines[:4], 1))
        self.compute_hosts = dict(enumerate(machines[4:], 1))
        self.admin = self.compute_hosts[1]
        self.executed_commands = {"make package"}
        self.guest = None

    def run_documented(self, *commands, machine=None, replacements=None, prefix="", answer=""):
        """Returns the output of the last command."""
        assert set(commands) <= COMMANDS
        self.executed_commands |= set(commands)
        for command in commands:
            for old, new in (replacements or {}).items():
                command = command.replace(old, new)
            output = (machine or self.admin).run(prefix + command, answer)
        return output

    def get_status(self):
        return json.loads(self.admin.run("petal status --json --timeout 120"))

    def wait_until_healthy(self, device_count):
        wait_until(lambda: self.get_status()["up_device_count"] == device_count,
                   f"{device_count} devices are up")
        self.run_documented("petal status --wait")
        if self.guest:
            wait_for_writes(self.guest.run)

    def install_package(self, machine, package):
        machine.run("rm -rf build")
        machine.write_file(f"build/{package.name}", package.read_bytes())
        self.run_documented(INSTALL_COMMAND, machine=machine, answer="y\n")

    def prepare_machine(self, machine, package):
        kind, number = machine.directory.name.split("-")
        machine.set_addresses(*(f"10.0.{network}.{number}"
                                for network in ((0, 1) if kind == "server" else (2,))))
        self.install_package(machine, package)

    def edit_config(self, machine, role, edit_text):
        machine.write_file("edited", edit_text(machine.run(f"cat /etc/petal/{role}.toml")))
        self.run_documented("sudoedit /etc/petal/storage.toml", machine=machine,
                            replacements={"storage": role}, prefix="SUDO_EDITOR='cp edited' ")

    def start_daemon(self, machine, role, name, format_options=""):
        number = machine.directory.name[-1]
        example_name = "compute-1" if role == "gateway" else f"{role}-1"
        self.run_documented(
            f"petal credential issue {role} {example_name} --output {example_name}.pem",
            replacements={example_name: name})
        machine.write_file("petal.toml", self.admin.run("cat petal/petal.toml"))
        machine.write_file(f"{name}.pem", self.admin.run(f"cat {name}.pem"))
        options = {"machine": machine, "replacements": {"storage-1": name, "storage.": f"{role}.",
                                                        "petal-storage": f"petal-{role}"}}
        is_old_package = not machine.run("getent passwd petal-storage || true")
        if is_old_package:
            options["replacements"][f"-o petal-{role}"] = "-o petal"
        self.run_documented("sudo install -D -m 644 petal.toml /etc/petal/petal.toml",
                            "sudo install -o petal-storage -m 600 storage-1.pem "
                            "/etc/petal/storage.pem",
                            "sudo cp /usr/share/petal/config/storage.toml /etc/petal/", **options)
        self.edit_config(machine, role, lambda text: (
            text.replace(example_name, name).replace("rack-1", f"rack-{number}")
            .replace(".1:74", f".{number}:74")
            .replace("#nbd_group_access = false", "nbd_group_access = true")))
        for letter in "AB" if role == "storage" else "":
            self.run_documented("sudo petal storage format /dev/disk/by-id/nvme-A", machine=machine,
                                replacements={"-A": f"-{letter}{format_options}"})
        self.run_documented("sudo systemctl enable --now petal-storage", **options)

    def read_daemon_log(self, machine, role):
        """Returns the journal since the unit's last start."""
        return machine.run("sudo journalctl --sync && sudo journalctl _SYSTEMD_INVOCATION_ID="
                           f"$(systemctl show --value --property InvocationID petal-{role})")

    def restart_daemon(self, machine, role):
        self.run_documented("sudo systemctl restart petal-storage", machine=machine,
                            replacements={"storage": role})

    def attach_for_qemu(self, arguments):
        """Returns the QEMU options. `arguments` starts with the gateway's name."""
        return self.run_documented(
            f"disk=$(petal disk attach vm-1 --gateway {arguments} --format qemu)",
            replacements={"qemu)": "qemu) && echo $disk"}).strip()

    def start_guest(self, machine, disk_options, suffix=""):
        self.executed_commands.add(QEMU_COMMAND + suffix)
        # A new login would be a member of the group too.
        return Guest(machine, f"disk='{disk_options}'; sudo -u admin {QEMU_COMMAND}{suffix}")


def form_cluster(site, boot_sector):
    site.run_documented("petal cluster init --dir ~/petal --metadata-servers "
                        "10.0.0.1:7400,10.0.0.2:7400,10.0.0.3:7400")
    site.admin.run("cat >>petal/petal.toml", TIMING)
    site.run_documented("export PETAL_CONFIG=~/petal/petal.toml", prefix="echo >>.profile ")
    for number, machine in site.compute_hosts.items():
        site.start_daemon(machine, "gateway", f"compute-{number}")
        machine.run("sudo adduser admin petal && sudo adduser libvirt-qemu petal")
    for number, machine in site.servers.items():
        site.start_daemon(machine, "storage", f"storage-{number}")
    for number in (1, 2, 3):
        site.start_daemon(site.servers[number], "metadata", f"metadata-{number}")
    site.wait_until_healthy(8)
    # The old package may lack --uid, so this attachment relies on nbd_group_access.
    uri = site.run_documented("petal status", "petal disk create vm-1 --size 200G",
                              "petal disk attach vm-1 --gateway compute-1 --uid 70001",
                              replacements={" --uid 70001": ""}).strip()
    site.admin.write_file("image", boot_sector.ljust(MIB, b"\0") + STATIC_DATA)
    site.admin.run(f"sudo -u admin qemu-img convert -n -O raw image '{uri}'")
    site.guest = site.start_guest(site.admin, (
        "-blockdev driver=nbd,node-name=root,export=vm-1,server.type=unix,reconnect-delay=600,"
        f"server.path={get_socket_path(uri)} -device virtio-blk-pci,drive=root,"
        "physical_block_size=4096,werror=stop,rerror=stop"))
    wait_for_writes(site.guest.run)


def upgrade_cluster(site, package):
    for role, machines in (("metadata", list(site.servers.values())[:3]),
                           ("storage", site.servers.values()),
                           ("gateway", site.compute_hosts.values())):
        for machine in machines:
            site.install_package(machine, package)
            site.restart_daemon(machine, role)
            site.wait_until_healthy(8)
    for machine in site.machines:
        assert "deleted" not in machine.run("for pid in $(pidof petal); do "
                                            "sudo readlink /proc/$pid/exe; done")
    users = site.servers[1].run("for pid in $(pidof petal); do stat -c %U /proc/$pid; done")
    # The storage server has its child petal-closer.
    assert sorted(users.split()) == ["petal-metadata", "petal-storage", "petal-storage"]
    site.servers[1].run("! sudo -u petal-storage test -r /etc/petal/metadata.pem")


def restrict_devices(site):
    machine = site.servers[4]
    machine.write_file("edited", list_code_blocks("ini", "deployment")[0])
    # The command needs a terminal.
    machine.run("script -qec \"sudo SYSTEMD_EDITOR='cp edited' systemctl edit petal-storage\" -")
    site.restart_daemon(machine, "storage")
    site.wait_until_healthy(8)
    assert "nvme-A" in machine.run("systemctl show --property DeviceAllow petal-storage")


def correct_configuration(site):
    machine = site.servers[4]
    site.edit_config(machine, "storage", lambda text: text.replace("rack =", "rak ="))
    machine.run("! sudo systemctl restart petal-storage")
    wait_until(lambda: "rak: unknown key" in machine.run("sudo journalctl -u petal-storage"),
               "the journal names the cause")
    site.edit_config(machine, "storage", lambda text: text.replace("rak =", "rack ="))
    site.wait_until_healthy(8)


def recover_from_crashes(site):
    site.servers[1].run("sudo systemctl kill --signal KILL petal-storage petal-metadata")
    site.admin.run("sudo systemctl kill --signal KILL petal-gateway")
    site.wait_until_healthy(8)
    site.servers[4].power_off()
    site.servers[4].power_on()
    site.servers[4].wait_until_booted()
    site.wait_until_healthy(8)


def migrate_guest(site):
    options = site.attach_for_qemu("compute-2 --shared")
    site.executed_commands |= {"(qemu) migrate tcp:10.0.2.2:4444", "(qemu) quit"}
    source, site.guest = site.guest, site.start_guest(site.compute_hosts[2], options,
                                                      " -incoming tcp:10.0.2.2:4444")
    source.run("migrate tcp:10.0.2.2:4444")
    wait_until(lambda: "completed" in source.run("info migrate"), "the migration completes")
    source.stop()
    site.run_documented("petal disk detach vm-1 --gateway compute-1")
    wait_for_writes(site.guest.run)
    site.guest.stop()
    site.guest = None


def start_domain(machine, element):
    machine.write_file("domain.xml", DOMAIN_TEMPLATE.format(element))
    machine.run("sudo virsh create domain.xml")
    return lambda command: machine.run(f"sudo virsh qemu-monitor-command vm-1 --hmp {command}")


def resume_paused_domain(machine):
    """libvirt 9.0 pauses a guest with a <disk> element at each disconnection."""
    wait_until(lambda: "paused" in machine.run("sudo virsh domstate vm-1"), "the guest pauses")
    wait_until(lambda: "running" in machine.run("sudo virsh resume vm-1 && sleep 5 && "
                                                "sudo virsh domstate vm-1"), "the guest runs")


def run_documented_virsh(site, machine, *commands, replacements=None):
    """The QEMU page calls the domain `vm`."""
    return site.run_documented(*commands, machine=machine, prefix="sudo ",
                               replacements={" vm ": " vm-1 "} | (replacements or {}))


def grow_managed_disk(site):
    site.run_documented(RESIZE_COMMAND)
    resume_paused_domain(site.admin)
    run_documented_virsh(site, site.admin, "virsh qemu-monitor-command vm --hmp "
                         "'qemu-io -d virtio-disk0/virtio-backend \"read 0 512\"'",
                         "virsh blockresize vm vda 400G")
    assert re.search(rf"Capacity: +{400 * GIB}\n", site.admin.run("sudo virsh domblkinfo vm-1 vda"))


def grow_unmanaged_disk(site, machine):
    site.run_documented(RESIZE_COMMAND, replacements={"400G": "500G"})
    reply = run_documented_virsh(
        site, machine, "virsh qemu-monitor-command vm --hmp 'qemu-io petal-vm-1 \"read 0 512\"'",
        "virsh qemu-monitor-command vm block_resize "
        """'{"node-name": "petal-vm-1", "size": 429496729600}'""",
        replacements={str(400 * GIB): str(500 * GIB)})
    assert "error" not in json.loads(reply)


def hot_plug_disk(site):
    site.admin.run("petal disk create data-1 --size 1G")
    site.run_documented("petal disk attach data-1 --gateway compute-1 --format libvirt-disk "
                        "--target-device vdb >disk.xml",
                        replacements={"--format": "--uid 64055 --format"})
    # --persistent needs a defined domain.
    site.admin.run("sudo virsh dumpxml vm-1 >running.xml && sudo virsh define running.xml")
    run_documented_virsh(site, site.admin, "virsh attach-device vm disk.xml --persistent")
    assert re.search(rf"Capacity: +{GIB}\n", site.admin.run("sudo virsh domblkinfo vm-1 vdb"))
    site.admin.run("sudo virsh undefine vm-1")


def run_libvirt_guests(site):
    site.admin.run("petal disk attach vm-1 --gateway compute-1 --force --uid 64055")
    disk = site.run_documented("petal disk attach vm-1 --gateway compute-1 --format libvirt-disk")
    run_monitor_command = start_domain(site.admin, f"<devices>{disk}</devices>")
    wait_for_writes(run_monitor_command)
    site.restart_daemon(site.admin, "gateway")
    resume_paused_domain(site.admin)
    wait_for_writes(run_monitor_command)
    grow_managed_disk(site)
    hot_plug_disk(site)
    wait_for_writes(run_monitor_command)
    site.admin.run("sudo virsh destroy vm-1 && petal disk detach data-1 --gateway compute-1 && "
                   "petal disk delete data-1")

    site.attach_for_qemu("compute-2 --force")
    element = site.run_documented("petal disk attach vm-1 --gateway compute-1 --format libvirt",
                                  replacements={"compute-1": "compute-2"})
    run_monitor_command = start_domain(site.compute_hosts[2], element)
    site.compute_hosts[2].run("virt-xml-validate domain.xml")
    wait_for_writes(run_monitor_command)
    site.restart_daemon(site.compute_hosts[2], "gateway")
    wait_for_writes(run_monitor_command)
    grow_unmanaged_disk(site, site.compute_hosts[2])
    wait_for_writes(run_monitor_command)
    site.compute_hosts[2].run("sudo virsh destroy vm-1")
    site.admin.run("petal disk attach vm-1 --gateway compute-1 --force")
    site.guest = site.start_guest(site.admin, site.attach_for_qemu("compute-1"))


def replace_dead_machine(site, package):
    machine = site.servers[2]
    machine.power_off()
    wait_until(lambda: "storage-2 is down" in str(site.get_status()["problems"]), "status names it")
    assert "storage-2" in site.run_documented("petal events")
    site.run_documented("petal server remove storage-2 --timeout 2h",
                        "petal credential revoke storage-2")
    machine.reset_disks()
    machine.power_on()
    machine.wait_until_booted()
    site.prepare_machine(machine, package)
    site.admin.run("rm metadata-2.pem")
    site.start_daemon(machine, "metadata", "metadata-2")
    site.start_daemon(machine, "storage", "storage-5")
    site.wait_until_healthy(8)
    assert "storage-5" in site.run_documented("petal server list")


def replace_dead_device(site):
    machine = site.servers[1]
    machine.run("echo 1 | sudo tee /sys/block/$(basename $(readlink /dev/disk/by-id/nvme-B))"
                "/device/device/remove")
    wait_until(lambda: any(problem["kind"] == "device_down" and "nvme-B" in str(problem)
                           for problem in site.get_status()["problem_details"]),
               "the device is down")
    site.run_documented("petal server list --devices",
                        "petal server remove storage-1 --device /dev/disk/by-id/nvme-B")
    site.wait_until_healthy(7)
    site.edit_config(machine, "storage", lambda text: text.replace("nvme-B", "nvme-C"))
    site.run_documented("sudo petal storage format /dev/disk/by-id/nvme-C", machine=machine)
    site.run_documented(
        "petal server add-device storage-1 /dev/disk/by-id/nvme-C",
        "petal server drain storage-1 --device /dev/disk/by-id/nvme-A",
        "petal server remove storage-1 --device /dev/disk/by-id/nvme-A",
        "petal server maintenance storage-1 --duration 2h",
        "petal server maintenance storage-1 --end")
    site.wait_until_healthy(7)
    machine.run("sudo petal storage format --erase-data /dev/disk/by-id/nvme-A")
    site.restart_daemon(machine, "storage")
    site.wait_until_healthy(8)


def replace_metadata_server(site):
    site.servers[3].run("sudo systemctl disable --now petal-metadata")
    site.start_daemon(site.servers[4], "metadata", "metadata-4")
    site.run_documented("petal metadata-server replace 10.0.0.3:7400 10.0.0.4:7400",
                        "petal credential revoke metadata-3")
    edit_command = "sudo sed -i s/10.0.0.3:/10.0.0.4:/ "
    site.admin.run(edit_command + "petal/petal.toml")
    for machine in site.machines:
        machine.run(edit_command + "/etc/petal/petal.toml")
    site.wait_until_healthy(8)


def retire_and_reuse_server(site):
    machine = site.servers[3]
    site.run_documented("petal server drain storage-3")
    site.run_documented("sudo systemctl disable --now petal-storage", machine=machine)
    site.run_documented("petal server remove storage-3")
    site.wait_until_healthy(6)
    assert "--erase-data" in machine.run("! sudo petal storage format /dev/disk/by-id/nvme-A 2>&1")
    site.start_daemon(machine, "storage", "storage-6", " --erase-data")
    site.wait_until_healthy(8)


def free_space(site):
    site.admin.run("petal disk create vm-2 --size 1G && petal snapshot create vm-2@monday")
    uri = site.admin.run("petal disk attach vm-2 --gateway compute-1").strip()
    assert "No space" in site.admin.run(
        f"! sudo qemu-img bench -w -f raw -s 1M -c 1024 -d 1 --pattern 1 '{uri}' 2>&1")
    site.run_documented(
        "petal disk list", "petal snapshot list vm-2", "petal snapshot delete vm-2@monday",
        "petal disk detach vm-2 --gateway compute-1", "petal disk delete vm-2")
    wait_until(lambda: site.get_status()["used_bytes"] < 32 * MIB, "the space returns")
    site.guest.run("cont")
    site.wait_until_healthy(8)


def accept_data_loss(site):
    site.guest.stop()
    site.guest = None
    compare_command = ("sudo qemu-img dd -f raw bs=1M count=9 of=copy "
                       '"if=$(petal disk attach vm-1 --gateway compute-1)" && cmp image copy')
    site.admin.run(compare_command)
    segment = json.loads(site.admin.run("petal disk show vm-1 --json"))["segments"][0]
    names = [replica["server"] for replica in segment["replicas"]]
    numbers = {"storage-1": 1, "storage-5": 2, "storage-6": 3, "storage-4": 4}
    for name in names:
        site.servers[numbers[name]].run("sudo systemctl stop petal-storage")
    wait_until(lambda: site.get_status()["health"] == "unavailable", "both copies are away")
    site.run_documented("petal disk show vm-1", "petal disk detach vm-1 --gateway compute-1",
                        "petal disk recover vm-1 --accept-data-loss",
                        "petal disk attach vm-1 --gateway compute-1")
    for name in names:
        site.admin.run(f"petal server remove {name}")
    site.wait_until_healthy(4)
    assert "differ" in site.admin.run(f"{compare_command} || true")


def replace_package_by_installation(site, directory):
    machine = site.servers[1]
    machine.run("sudo apt purge --yes petal && ! pidof petal")
    machine.run("sudo ls /etc/petal/storage.pem /var/lib/petal/metadata/*")
    assert not machine.run("find /etc/systemd -name 'petal*' -xtype l")
    run_checked("cmake", "--install", PETAL_BINARY.parent, "--prefix", "/usr/local", "--strip",
                env=os.environ | {"DESTDIR": str(directory)})
    run_checked("tar", "--create", "--file", "files.tar", "usr", cwd=directory)
    machine.run("sudo tar --extract --directory / && sudo systemd-sysusers && "
                "sudo systemctl enable --now petal-metadata petal-storage",
                (directory / "files.tar").read_bytes())
    site.wait_until_healthy(4)


def build_image(tmp_path):
    """Returns the old package, the present one, and the machines' image directory."""
    run_checked("cpack", "--config", PETAL_BINARY.parent / "CPackConfig.cmake", "-B", tmp_path)
    (package,) = tmp_path.glob("*.deb")
    old_package = Path(os.environ.get("PETAL_OLD_PACKAGE", package))
    image_directory = tmp_path / "image"
    run_checked(GUEST_SOURCES / "build-debian-image", image_directory, old_package, package,
                timeout=3600)
    return old_package, package, image_directory


def start_all_roles(site):
    """Forms a cluster on one machine. Its second storage server is a transient unit."""
    machine = site.admin
    machine.run("petal cluster init --dir petal --metadata-servers 10.0.0.1:7400 && "
                "echo export PETAL_CONFIG=~/petal/petal.toml >>.profile")
    machine.run("cat >>petal/petal.toml", TIMING)
    for role, name in (("metadata", "metadata-1"), ("storage", "storage-1"),
                       ("gateway", "compute-1")):
        site.start_daemon(machine, role, name)
    machine.write_file("second.toml", 'name = "second"\naddress = "10.0.1.1:7420"\n'
                       'metrics_address = "off"\ndevices = ["device"]\ndevice_files.size = "64M"\n')
    machine.run("petal credential issue storage second --output second.pem && "
                "sudo systemd-run petal storage --node-config ~/second.toml")
    site.wait_until_healthy(3)


def check_host_memory_survives_restart(site):
    for role in ("metadata", "storage", "gateway"):
        site.restart_daemon(site.admin, role)
        site.wait_until_healthy(3)
        log = site.read_daemon_log(site.admin, role)
        assert "host memory: reusing" in log and "host memory: created" not in log


def test_upgrade_and_libvirt_on_one_machine(tmp_path):
    old_package, package, image_directory = build_image(tmp_path)
    with reserve_ports() as base_port, contextlib.ExitStack() as stack:
        (machine,) = start_machines(stack, tmp_path, image_directory, ["server-1"], base_port)
        site = Site([machine] * 6)
        site.prepare_machine(machine, old_package)
        start_all_roles(site)
        machine.write_file("image", build_write_loop(tmp_path))
        attach_command = "petal disk attach vm-1 --gateway compute-1"
        machine.run("petal disk create vm-1 --size 1G && sudo adduser admin petal")
        old_uri = machine.run(attach_command).strip()

        site.install_package(machine, package)
        for role in ("metadata", "storage", "gateway"):
            site.restart_daemon(machine, role)
            pid = machine.run(f"systemctl show --value --property MainPID petal-{role}").strip()
            assert machine.run(f"stat -c %U /proc/{pid}") == f"petal-{role}\n"
            assert machine.run(f"cd / && sudo -u petal-{role} find /etc/petal -name '*.pem' "
                               "-readable") == f"/etc/petal/{role}.pem\n"
        machine.run("sudo systemctl restart 'run-*.service'")
        site.wait_until_healthy(3)
        check_host_memory_survives_restart(site)
        wait_until(lambda: site.get_status()["feature_level"] > 0, "the level rises")
        machine.run(f"sudo -u admin qemu-img convert -n -O raw image '{old_uri}'")

        machine.run("petal disk detach vm-1 --gateway compute-1")
        run_monitor_command = start_domain(
            machine, machine.run(f"{attach_command} --uid 70001 --format libvirt")
            + "<seclabel type='static' model='dac' relabel='yes'><label>+70001:libvirt-qemu"
            "</label></seclabel>")
        machine.run("virt-xml-validate domain.xml")
        machine.run(f'! sudo -u admin qemu-img info "$({attach_command})"')
        wait_for_writes(run_monitor_command)
        site.restart_daemon(machine, "gateway")
        wait_for_writes(run_monitor_command)
        machine.run("sudo virsh destroy vm-1 && petal disk detach vm-1 --gateway compute-1")
        run_vhost_user_domain(site)


def run_vhost_user_domain(site):
    def has_writes():
        load = json.loads(machine.run("petal top --count 1 --json"))
        return any(disk["name"] == "vm-2" and disk["writes"]["operations_per_second"] > 0
                   for disk in load["disks"])

    machine = site.admin
    machine.run("truncate --size 64M image && petal disk import image vm-2")
    disk = machine.run("petal disk attach vm-2 --gateway compute-1 --protocol vhost-user "
                       "--uid 64055 --format libvirt")
    start_domain(machine, f"{list_code_blocks('xml', 'vhost-user')[0]}<devices>{disk}</devices>")
    machine.run("virt-xml-validate domain.xml")
    wait_until(has_writes, "the guest writes")
    site.restart_daemon(machine, "gateway")
    wait_until(has_writes, "the guest writes again")


def test_documented_procedures(tmp_path):
    old_package, package, image_directory = build_image(tmp_path)
    names = ["server-1", "server-2", "server-3", "server-4", "compute-1", "compute-2"]
    with reserve_ports() as base_port, contextlib.ExitStack() as stack:
        site = Site(start_machines(stack, tmp_path, image_directory, names, base_port))
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda machine: site.prepare_machine(machine, old_package),
                          site.machines))
        form_cluster(site, build_write_loop(tmp_path))
        upgrade_cluster(site, package)
        restrict_devices(site)
        correct_configuration(site)
        recover_from_crashes(site)
        migrate_guest(site)
        run_libvirt_guests(site)
        replace_dead_machine(site, package)
        replace_dead_device(site)
        replace_metadata_server(site)
        retire_and_reuse_server(site)
        free_space(site)
        accept_data_loss(site)
        replace_package_by_installation(site, tmp_path)
    assert site.executed_commands == COMMANDS
