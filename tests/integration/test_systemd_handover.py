"""`systemctl reload` and a package upgrade disturb no libvirt VM. See test_systemd.py."""

import contextlib

import test_systemd
from debian_machines import start_machines
from linux_guest import build_write_loop
from local_cluster import reserve_ports, wait_until
from test_systemd import Site, build_image, start_all_roles, start_domain, wait_for_writes

pytestmark = test_systemd.pytestmark


def test_reload_and_package_upgrade_disconnect_no_vm(tmp_path):
    def get_unit_property(name):
        return machine.run(f"systemctl show --value --property {name} petal-gateway").strip()

    def count_gateway_processes():
        path = "/sys/fs/cgroup/system.slice/petal-gateway.service/cgroup.procs"
        return int(machine.run(f"wc -l <{path}"))

    @contextlib.contextmanager
    def check_guest_continues(replaces_process):
        old_pid = get_unit_property("MainPID")
        yield
        assert (get_unit_property("MainPID") != old_pid) == replaces_process
        # The gateway would now disconnect QEMU, unless /proc shows it as a direct client.
        machine.run(f"sudo qemu-io -r -f raw -c 'read 32M 16M' '{uri}'")
        wait_for_writes(run_monitor_command)
        assert "running" in machine.run("sudo virsh domstate vm-1")
        assert (get_unit_property("ActiveState"), get_unit_property("NRestarts")) == ("active", "0")
        assert count_gateway_processes() == 1

    _, package, image_directory = build_image(tmp_path)
    with reserve_ports() as base_port, contextlib.ExitStack() as stack:
        (machine,) = start_machines(stack, tmp_path, image_directory, ["server-1"], base_port)
        site = Site([machine] * 6)
        site.prepare_machine(machine, package)
        start_all_roles(site)
        machine.write_file("image", build_write_loop(tmp_path))
        machine.run("truncate --size 64M image && petal disk import image vm-1")
        # libvirt 9.0 pauses such a VM at any disconnection.
        disk = machine.run(
            "petal disk attach vm-1 --gateway compute-1 --uid 64055 --format libvirt-disk")
        uri = machine.run("petal disk attach vm-1 --gateway compute-1").strip()
        run_monitor_command = start_domain(machine, f"<devices>{disk}</devices>")
        wait_for_writes(run_monitor_command)

        for _ in range(3):
            with check_guest_continues(replaces_process=True):
                machine.run("sudo systemctl reload petal-gateway")
        with check_guest_continues(replaces_process=True):
            machine.run("sudo dpkg --install build/petal_*.deb")
        program = machine.run(f"sudo readlink /proc/{get_unit_property('MainPID')}/exe")
        assert program == "/usr/bin/petal\n"

        site.edit_config(machine, "gateway", lambda text: "threads = 3\n" + text)
        with check_guest_continues(replaces_process=False):
            machine.run("! sudo systemctl reload petal-gateway")
            assert "old program" in machine.run("sudo dpkg --install build/petal_*.deb")

        machine.run(f"sudo bash -c 'kill -KILL {get_unit_property('MainPID')}'")
        wait_until(lambda: get_unit_property("NRestarts") == "1", "systemd restarts the successor")
        wait_until(lambda: "paused" in machine.run("sudo virsh domstate vm-1"), "the guest pauses")
        site.wait_until_healthy(3)
        machine.run("petal disk attach vm-1 --gateway compute-1 --timeout 120")
        machine.run("sudo systemctl reload petal-gateway && sudo systemctl stop petal-gateway")
        assert get_unit_property("Result") == "success"
