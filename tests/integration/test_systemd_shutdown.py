"""A machine that shuts down stops its libvirt VMs before the daemons. See test_systemd.py."""

import contextlib
from pathlib import Path

import test_systemd
from debian_machines import start_machines
from linux_guest import build_write_loop
from local_cluster import reserve_ports, run_process, wait_until
from test_systemd import Site, build_image, start_all_roles, start_domain, wait_for_writes

pytestmark = test_systemd.pytestmark

# The guest ignores the power button, so it still exists once libvirt-guests has timed out.
GUESTS_DROP_IN = """[Service]
ExecStopPost=sh -c 'echo state of vm-1: $$(virsh domstate vm-1)'
"""


def test_reboot_stops_vms_before_daemons(tmp_path: Path) -> None:
    _, package, image_directory = build_image(tmp_path)
    with reserve_ports() as base_port, contextlib.ExitStack() as stack:
        (machine,) = start_machines(stack, tmp_path, image_directory, ["server-1"], base_port)
        site = Site([machine] * 6)
        site.prepare_machine(machine, package)
        start_all_roles(site)
        machine.write_file("image", build_write_loop(tmp_path))
        machine.run("truncate --size 64M image && petal disk import image vm-1")
        disk = machine.run(
            "petal disk attach vm-1 --gateway compute-1 --uid 64055 --format libvirt-disk")
        wait_for_writes(start_domain(machine, f"<devices>{disk}</devices>"))
        machine.run("echo SHUTDOWN_TIMEOUT=10 | sudo tee --append /etc/default/libvirt-guests")
        machine.run("sudo install -D /dev/stdin "
                    "/etc/systemd/system/libvirt-guests.service.d/test.conf && "
                    "sudo systemctl daemon-reload", GUESTS_DROP_IN)

        boot_id_command = "cat /proc/sys/kernel/random/boot_id"
        old_boot_id = machine.run(boot_id_command)
        machine.run("sudo systemd-run --on-active 1 --timer-property AccuracySec=1 "
                    "systemctl reboot")
        wait_until(lambda: run_process(*machine.get_shell_command(boot_id_command)).stdout
                   not in ("", old_boot_id), "the machine has rebooted")

        journal = machine.run("sudo journalctl --boot -1 --output cat")
        assert "state of vm-1: running" in journal
        for earlier_unit, later_unit in (("libvirt-guests", "petal-gateway"),
                                         ("libvirtd", "petal-gateway"),
                                         ("libvirt-guests", "petal-storage"),
                                         ("petal-storage", "petal-metadata")):
            assert (journal.rindex(f"Stopped {earlier_unit}.service")
                    < journal.rindex(f"Stopping {later_unit}.service"))
        # An ordering cycle would make systemd skip a unit.
        machine.run("sudo systemctl is-system-running --wait; for unit in libvirt-guests "
                    "petal-{gateway,storage,metadata}; do systemctl is-active $unit || exit; done")
