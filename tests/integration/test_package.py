"""Installs petal outside the checkout, and runs it as a user without privileges."""

import contextlib
import os
import pwd
import re
import shutil
import signal
import tempfile
from pathlib import Path

import pytest

from local_cluster import (PETAL_BINARY, REPOSITORY, LocalCluster, reserve_ports, run_checked,
                           run_petal, run_process)
from test_libvirt import run_lifecycle
from verified_load import VerifiedLoad

BUILD_DIRECTORY = PETAL_BINARY.parent
UNITS_THAT_STOP_EARLIER = {"petal-gateway": {"libvirtd.service", "virtqemud.service"},
                           "petal-metadata": {"petal-storage.service"}, "petal-storage": set()}
pytestmark = pytest.mark.skipif(b"__asan_init" in PETAL_BINARY.read_bytes(),
                                reason="only the optimized build is packaged")


@pytest.fixture
def public_directory():
    """Unlike tmp_path, other users can enter it."""
    with tempfile.TemporaryDirectory(prefix="petal-") as name:
        os.chmod(name, 0o755)
        yield Path(name)


class InstalledCluster(LocalCluster):
    """Runs the installed `program`, as nobody if the test runs as root."""

    def __init__(self, program, directory, base_port):
        super().__init__(directory, base_port)
        self.program = program
        self.user_options = {"cwd": directory}
        directory.mkdir()
        if os.geteuid() == 0:
            user = pwd.getpwnam("nobody")
            shutil.chown(directory, user.pw_uid)
            self.user_options |= {"user": user.pw_uid, "group": user.pw_gid, "extra_groups": []}

    def manage(self, command, *arguments):
        return self.run("cluster", command, "--dir", self.directory, *arguments)

    def hand_over_gateway(self, node="gateway-0"):
        self.manage("start-node", node)
        self.wait_for_log(node, f"handed over to process {self.get_pid(node)} ")

    def run(self, *arguments):
        return run_checked(self.program, "--config", self.config_path, "--timeout", 120, *arguments,
                           **self.user_options)


def run_main_job(program, directory):
    """Serves verified I/O while a storage server dies and returns, and then a VM of libvirt."""
    with reserve_ports() as base_port, contextlib.ExitStack() as stack:
        cluster = InstalledCluster(program, directory / "cluster", base_port)
        stack.callback(cluster.shut_down)
        cluster.create("--gateways", 2)
        process = Path(f"/proc/{cluster.get_pid('storage-0')}")
        assert process.stat().st_uid != 0
        with VerifiedLoad([cluster.create_attached_disk("disk", "200G")]) as load:
            load.wait_for_progress()
            cluster.stop_node("storage-0", signal.SIGKILL)
            load.wait_for_progress()
            cluster.manage("start-node", "storage-0")
            cluster.wait_until_healthy()
        run_lifecycle(cluster, uses_backports=True, protocol="nbd", xml_format="libvirt-disk")


def verify_units(prefix, expected_prefix):
    units = sorted(prefix.glob("lib/systemd/system/petal-*.service"))
    assert len(units) == 3
    for unit in units:
        text = unit.read_text()
        assert f"ExecStart={expected_prefix}/bin/petal " in text
        assert set(" ".join(re.findall(r"(?m)^Before=(.*)", text)).split()) == (
            {"libvirt-guests.service"} | UNITS_THAT_STOP_EARLIER[unit.stem])
        unit.write_text(text.replace(f"={expected_prefix}/bin/", f"={prefix}/bin/"))
    result = run_process("systemd-analyze", "verify", *units)
    assert (result.returncode, result.stdout + result.stderr) == (0, "")


def test_debian_package(public_directory):
    run_checked("cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", "-B", public_directory)
    (package,) = public_directory.glob("*.deb")
    assert "liburing2" in run_checked("dpkg-deb", "--field", package, "Depends")
    run_checked("lintian", "--allow-root", "--fail-on", "error", package)
    run_checked("dpkg", "--extract", package, public_directory / "root")
    prefix = public_directory / "root/usr"
    assert sorted(os.listdir(prefix / "share/petal/monitoring")) == ["alerts.yml", "dashboard.json"]
    verify_units(prefix, "/usr")
    run_main_job(prefix / "bin/petal", public_directory)


def test_cmake_install(public_directory):
    run_checked("cmake", "--install", BUILD_DIRECTORY, "--prefix", public_directory)
    verify_units(public_directory, public_directory)
    assert run_checked(public_directory / "bin/petal", "--version") == run_petal("--version")


@pytest.mark.skipif("PETAL_TEST_CLONE" not in os.environ,
                    reason="builds everything again; set PETAL_TEST_CLONE=1")
def test_install_from_git_clone(public_directory):
    source = public_directory / "source"
    run_checked("git", "clone", REPOSITORY.as_uri(), source)
    run_checked("make", "-C", source, "install", f"PREFIX={public_directory}", timeout=3600)
    shutil.rmtree(source)
    run_main_job(public_directory / "bin/petal", public_directory)


def list_completions(*words):
    script = 'source "$0"; COMP_WORDS=("$@"); COMP_CWORD=$(($# - 1)); ' \
             '_petal "$1" "${@: -1}" "${@: -2:1}"; echo "${COMPREPLY[@]}"'
    return run_checked("bash", "-c", script, REPOSITORY / "packaging/petal.bash", PETAL_BINARY,
                       *words).split()


def test_completion_offers_every_command():
    """Compares it with the list in the error of a command group that is run by itself."""
    groups = [()]
    for group in groups:
        error = run_process(PETAL_BINARY, *group).stderr
        expected = re.search(r"expected a command \((.*?)\)", error)[1].split(", ")
        assert sorted(list_completions(*group, "")) == sorted(expected)
        if not group:
            groups += [(name,) for name in ("cluster", "credential", "disk", "server", "snapshot")]
    assert list_completions("--json", "disk", "create", "vm", "--s") == ["--size", "--slots"]
    assert list_completions("storage", "") == ["format"]
    assert list_completions("status", "--j") == ["--json"]
    assert list_completions("--config", "") == list_completions("-c", "") == []
