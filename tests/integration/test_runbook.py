"""Runs each petal command in the deployment guide and the runbook, as written there.

Each machine is a directory with the package's example configuration, and each unit a process.
"""

import json
import re
import shlex
import shutil
import signal
import stat
import subprocess
from pathlib import Path

import nbd
import pytest

from documented_commands import list_shell_commands
from local_cluster import (CRASH_REPORT, MIB, PETAL_BINARY, REPOSITORY, TIMEOUT_SECONDS,
                           get_petal_error, reserve_ports, run_checked, run_petal, wait_until)
from nbd_io import connect_nbd, has_pattern, write_pattern
from verified_load import VerifiedLoad

DEVICE_SIZE = 64 * MIB


def list_documented_commands():
    commands = {text.removeprefix("sudo ") for text in list_shell_commands("deployment", "runbook")}
    return {command for command in commands if command.startswith("petal ")}


class Deployment:
    def __init__(self, directory, base_port):
        self.directory = directory
        self.base_port = base_port
        self.processes = {}
        self.documented_commands = list_documented_commands()
        self.executed_commands = set()
        self.config_arguments = ("--config", directory / "petal/petal.toml")

    def localize(self, text, machine=""):
        """Replaces the addresses and paths of real machines."""
        def get_address(match):
            return f"127.0.0.1:{self.base_port + 10 * int(match[1]) + int(match[2])}"

        text = re.sub(r"10\.0\.(\d)\.(\d):74\d\d", get_address, text)
        return (text.replace("~", str(self.directory))
                .replace("/dev/disk/by-id", str(self.directory / machine)))

    def run(self, command, machine=""):
        timeout = () if "--timeout" in command else ("--timeout", 120)
        return run_petal(*self.config_arguments, *timeout,
                         *shlex.split(self.localize(command, machine))[1:], cwd=self.directory)

    def run_documented(self, *commands, machine=""):
        """Returns the output of the last command."""
        assert set(commands) <= self.documented_commands
        self.executed_commands |= set(commands)
        return [self.run(command, machine) for command in commands][-1]

    def get_status(self):
        return json.loads(self.run("petal status --json"))

    def get_config_path(self, name):
        role = "gateway" if name.startswith("compute") else name.split("-")[0]
        return self.directory / name / f"{role}.toml"

    def add_device(self, name, letter):
        run_checked("truncate", "--size", DEVICE_SIZE, self.directory / name / f"nvme-{letter}")

    def set_up_machine(self, name):
        path = self.get_config_path(name)
        role, number = path.stem, name[-1]
        path.parent.mkdir()
        if not (self.directory / f"{name}.pem").exists():
            self.run(f"petal credential issue {role} {name} --output {name}.pem")
        shutil.copy(self.directory / f"{name}.pem", path.with_suffix(".pem"))
        shutil.copy(self.directory / "petal/petal.toml", path.parent)
        text = (REPOSITORY / "packaging/config" / path.name).read_text()
        text = re.sub(r'(?<=[-.])1(?=:74\d\d"|"\n)', number, text)
        # Every commented key must be valid.
        text = re.sub(r"(?m)^#(?=[a-z_]+ =)", "", text)
        for pattern, replacement in {r'"127.0.0.1:739\d"': '"off"', r'"10[.\d]+"': '"127.0.0.1"',
                                     "/var/lib/petal|/run/petal": ".", "(?m)^nbd_address.*": "",
                                     "group_access = false": "group_access = true"}.items():
            text = re.sub(pattern, replacement, text)
        path.write_text(self.localize(text, name))
        if role == "storage":
            self.add_device(name, "A")
            self.add_device(name, "B")
            self.run_documented("petal storage format /dev/disk/by-id/nvme-A", machine=name)
        self.start(name)

    def start(self, name):
        path = self.get_config_path(name)
        with open(path.with_name("log"), "a") as log:
            self.processes[name] = subprocess.Popen(
                [PETAL_BINARY, path.stem, "--config", path.with_name("petal.toml"),
                 "--node-config", path], stderr=log, stdout=log)

    def stop(self, name, signal_number=signal.SIGTERM):
        process = self.processes.pop(name)
        process.send_signal(signal_number)
        assert process.wait(TIMEOUT_SECONDS) == (0 if signal_number == signal.SIGTERM else -9)

    def wait_until_healthy(self, device_count):
        wait_until(lambda: self.get_status()["up_device_count"] == device_count,
                   f"{device_count} devices are up")
        self.run_documented("petal status --wait")


@pytest.fixture
def deployment(tmp_path):
    with reserve_ports() as base_port:
        deployment = Deployment(tmp_path, base_port)
        yield deployment
        for name in list(deployment.processes):
            deployment.processes[name].kill()
            deployment.processes[name].wait()
    for device in tmp_path.glob("*/nvme-*"):
        device.unlink()
    for path in tmp_path.glob("*/log"):
        print(f"--- {path}\n{path.read_text()[-2000:]}")
        assert not CRASH_REPORT.search(path.read_text())


def form_cluster(deployment):
    deployment.run_documented(
        "petal cluster init --dir ~/petal --metadata-servers "
        "10.0.0.1:7400,10.0.0.2:7400,10.0.0.3:7400",
        "petal credential issue metadata metadata-1 --output metadata-1.pem",
        "petal credential issue storage storage-1 --output storage-1.pem",
        "petal credential issue gateway compute-1 --output compute-1.pem")
    for name in ["compute-1", "storage-1", "storage-2", "storage-3", "storage-4", "metadata-1",
                 "metadata-2", "metadata-3"]:
        deployment.set_up_machine(name)
    deployment.wait_until_healthy(8)
    wait_until(lambda: deployment.get_status()["gateways"], "the gateway registers")
    uri = deployment.run_documented("petal status", "petal disk create vm-1 --size 200G",
                                    "petal disk attach vm-1 --gateway compute-1 --uid 70001")
    uri = uri.strip()
    assert stat.S_IMODE(Path(uri.split("socket=")[1]).stat().st_mode) == 0o660
    return uri


def restart_servers(deployment):
    for name in sorted(set(deployment.processes) - {"compute-1"}):
        deployment.stop(name)
        deployment.start(name)
        deployment.wait_until_healthy(8)


def remove_dead_server(deployment):
    deployment.stop("storage-2", signal.SIGKILL)
    wait_until(lambda: deployment.get_status()["problems"], "the server is down")
    assert "not healthy" in get_petal_error(*deployment.config_arguments, "status", "--wait",
                                            "--timeout", 2)
    assert "storage-2" in deployment.run_documented("petal events")
    deployment.run_documented("petal server remove storage-2 --timeout 2h",
                              "petal credential revoke storage-2")
    deployment.wait_until_healthy(6)


def replace_dead_device(deployment):
    device = deployment.directory / "storage-1/nvme-B"
    assert "in use" in get_petal_error(*deployment.config_arguments, "server", "remove",
                                       "storage-1", "--device", device)
    deployment.stop("storage-1")
    device.unlink()
    deployment.start("storage-1")
    wait_until(lambda: "nvme-B" in str(deployment.get_status()["problems"]), "the device is down")
    deployment.run_documented("petal server list --devices",
                              "petal server remove storage-1 --device /dev/disk/by-id/nvme-B",
                              machine="storage-1")
    deployment.wait_until_healthy(5)
    path = deployment.get_config_path("storage-1")
    path.write_text(path.read_text().replace("nvme-B", "nvme-C"))
    deployment.add_device("storage-1", "C")
    deployment.run_documented("petal storage format /dev/disk/by-id/nvme-C", machine="storage-1")
    deployment.run_documented(
        "petal server add-device storage-1 /dev/disk/by-id/nvme-C",
        "petal server drain storage-1 --device /dev/disk/by-id/nvme-A",
        "petal server remove storage-1 --device /dev/disk/by-id/nvme-A",
        "petal server maintenance storage-1 --duration 2h",
        "petal server maintenance storage-1 --end", machine="storage-1")
    deployment.wait_until_healthy(5)
    deployment.stop("storage-1")
    deployment.run("petal storage format --erase-data /dev/disk/by-id/nvme-A", "storage-1")
    deployment.start("storage-1")
    deployment.wait_until_healthy(6)


def replace_metadata_servers(deployment):
    deployment.stop("metadata-3", signal.SIGKILL)
    deployment.set_up_machine("metadata-4")
    deployment.run_documented("petal metadata-server replace 10.0.0.3:7400 10.0.0.4:7400",
                              "petal credential revoke metadata-3")
    for path in deployment.directory.glob("*/petal.toml"):
        path.write_text(path.read_text().replace(deployment.localize("10.0.0.3:7400"),
                                                 deployment.localize("10.0.0.4:7400")))
    deployment.wait_until_healthy(6)
    deployment.stop("metadata-2", signal.SIGKILL)
    shutil.rmtree(deployment.directory / "metadata-2")
    deployment.set_up_machine("metadata-2")
    deployment.wait_until_healthy(6)


def replace_storage_server(deployment):
    deployment.set_up_machine("storage-5")
    deployment.wait_until_healthy(8)
    assert "storage-5" in deployment.run_documented("petal server list")
    deployment.run_documented("petal server drain storage-3")
    deployment.stop("storage-3")
    deployment.run_documented("petal server remove storage-3")
    deployment.wait_until_healthy(6)


def free_space(deployment):
    used_bytes = deployment.get_status()["used_bytes"]
    deployment.run("petal disk create vm-2 --size 1G")
    uri = deployment.run("petal disk attach vm-2 --gateway compute-1").strip()
    deployment.run("petal snapshot create vm-2@monday")
    with connect_nbd(uri) as handle, pytest.raises(nbd.Error, match="No space"):
        for index in range(1024):
            handle.pwrite(bytes(MIB), index * MIB)
    wait_until(lambda: "full" in str(deployment.get_status()["problems"]), "status reports it")
    deployment.run_documented(
        "petal disk list", "petal snapshot list vm-2", "petal snapshot delete vm-2@monday",
        "petal disk detach vm-2 --gateway compute-1", "petal disk delete vm-2")
    wait_until(lambda: deployment.get_status()["used_bytes"] < used_bytes + 32 * MIB,
               "the space returns")
    deployment.wait_until_healthy(6)


def accept_data_loss(deployment):
    deployment.set_up_machine("storage-6")
    deployment.wait_until_healthy(8)
    segment = json.loads(deployment.run("petal disk show vm-1 --json"))["segments"][0]
    lost_servers = [replica["server"] for replica in segment["replicas"]]
    for name in lost_servers:
        deployment.processes[name].send_signal(signal.SIGSTOP)
    for name in lost_servers:
        deployment.stop(name, signal.SIGKILL)
    wait_until(lambda: deployment.get_status()["health"] == "unavailable", "both copies are away")
    uri = deployment.run_documented(
        "petal disk show vm-1", "petal disk detach vm-1 --gateway compute-1",
        "petal disk recover vm-1 --accept-data-loss",
        "petal disk attach vm-1 --gateway compute-1").strip()
    for name in lost_servers:
        deployment.run(f"petal server remove {name}")
    deployment.wait_until_healthy(4)
    with connect_nbd(uri) as handle:
        assert handle.pread(4096, 0) == bytes(4096)
    write_pattern(uri, seed=2)
    assert has_pattern(uri, seed=2)


def test_storage_server_of_a_real_cluster_refuses_the_default_address(tmp_path):
    config_path = tmp_path / "petal.toml"
    run_petal("cluster", "init", "--dir", tmp_path, "--metadata-servers", "metadata.invalid:7400")
    run_petal("--config", config_path, "credential", "issue", "storage", "storage-1",
              "--output", tmp_path / "storage.pem")
    (tmp_path / "storage.toml").write_text('name = "storage-1"\ndevices = ["missing"]\n')
    assert "set the key address" in get_petal_error("--config", config_path, "storage",
                                                    "--node-config", tmp_path / "storage.toml")


def test_documented_procedures(deployment):
    uri = form_cluster(deployment)
    with VerifiedLoad([uri]) as load:
        for procedure in (restart_servers, remove_dead_server, replace_dead_device,
                          replace_metadata_servers, replace_storage_server):
            procedure(deployment)
            load.wait_for_progress()
    free_space(deployment)
    accept_data_loss(deployment)
    assert deployment.executed_commands == deployment.documented_commands
