"""Runs Debian's Cinder, Glance and Nova code with petal's Debian package, outside the checkout."""

import contextlib
import json
import os
import subprocess
import sys
import uuid
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import cinderclient.client
import psutil
from cinderclient.contrib.noauth import CinderNoAuthPlugin
from keystoneauth1.exceptions import ConnectFailure
from keystoneauth1.session import Session

from documented_commands import list_code_blocks
from local_cluster import PETAL_BINARY, LocalCluster, reserve_ports, run_checked, wait_until

PROGRAM_DIRECTORY = Path(__file__).parent / "openstack_programs"
PYTHON_PACKAGES = "usr/lib/python3/dist-packages"
PROJECT_ID = uuid.uuid4().hex
INSTANCE_ID = str(uuid.uuid4())
COMMON_CONFIG = """
[database]
connection = sqlite:///{directory}/{service}.sqlite?timeout=120
sqlite_synchronous = false
[oslo_concurrency]
lock_path = {directory}
[DEFAULT]
transport_url = fake://
"""
CINDER_CONFIG = COMMON_CONFIG + """
host = controller
my_ip = 127.0.0.1
state_path = {directory}
auth_strategy = noauth
api_paste_config = {programs}/paste.ini
osapi_volume_listen = 127.0.0.1
osapi_volume_listen_port = {cinder_port}
glance_api_servers = http://127.0.0.1:{glance_port}
verify_glance_signatures = disabled
scheduler_driver_init_wait_time = 1
periodic_fuzzy_delay = 0
backend_stats_polling_interval = 3
periodic_interval = 1
service_down_time = 600
quota_volumes = -1
quota_gigabytes = -1
allow_compression_on_image_upload = true
cinder_internal_tenant_project_id = {project}
cinder_internal_tenant_user_id = {project}
[petal]
petal_config = {cluster_config}
petal_credential = {directory}/petal.pem
max_over_subscription_ratio = 1000
"""
# Runs the package's program, with the delays of Cloud.hold_command.
COMMAND_WRAPPER = """#!/bin/sh
wait_while_held() {{
  while words=$(cat "$HOME/hold-$1" 2>/dev/null); do
    case "$2" in *"$words"*) touch "$HOME/held"; sleep 0.05 ;; *) return ;; esac
  done
}}
wait_while_held before "$*"
{root}/usr/bin/petal "$@"
exit_code=$?
wait_while_held after "$*"
exit $exit_code
"""
GLANCE_CONFIG = COMMON_CONFIG + """
bind_host = 127.0.0.1
bind_port = {glance_port}
workers = 0
[paste_deploy]
config_file = {programs}/paste.ini
flavor =
[glance_store]
filesystem_store_datadir = {directory}/images
[image_format]
container_formats = bare,compressed
"""


def wait_for_status(resource: Any, expected_status: str = "available") -> Any:
    """Waits until the operation on a volume or snapshot has ended, and checks its result."""
    def has_ended() -> bool:
        resource.get()
        return bool(resource.status.startswith("error") or not resource.status.endswith("ing"))

    wait_until(has_ended, f"{resource} is {expected_status}")
    assert resource.status == expected_status, f"{resource} is {resource.status}"
    return resource


def delete_resources(*resources: Any) -> None:
    """Deletes volumes or snapshots concurrently."""
    for resource in resources:
        resource.delete()
    for resource in resources:
        with contextlib.suppress(cinderclient.exceptions.NotFound):
            wait_for_status(resource, "deleted")


def get_nbd_uri(attachment: Any) -> str:
    return "nbd+unix:///{export_name}?socket={socket}".format(**attachment["connection_info"])


class Cloud(contextlib.ExitStack):
    """The services of one test. They stop at the end of the `with` block."""

    def __init__(self, cluster: LocalCluster, directory: Path) -> None:
        super().__init__()
        self.cluster = cluster
        self.directory = directory
        run_checked("cpack", "--config", PETAL_BINARY.parent / "CPackConfig.cmake", "-B", directory)
        self.root = directory / "root"
        run_checked("dpkg", "--extract", *directory.glob("*.deb"), self.root)
        (directory / "petal").write_text(COMMAND_WRAPPER.format(root=self.root))
        (directory / "petal").chmod(0o755)
        self.cinder_port = self.enter_context(reserve_ports())
        self.glance_port = self.cinder_port + 1
        # Like Nova, the client has a service token. Otherwise Cinder would ask Nova at each detach.
        session = Session(
            CinderNoAuthPlugin(PROJECT_ID, endpoint=f"http://127.0.0.1:{self.cinder_port}/v3"),
            additional_headers={"X-Service-Roles": "service"})
        self.cinder = cinderclient.client.Client("3.68", session=session)

    def start_cinder(self, scheduler_attempt_count: int = 1, **backend_options: object) -> None:
        """Starts it with the configuration of docs/openstack.md, and `backend_options`."""
        def has_pool() -> Any:
            assert self.cinder_process.poll() is None, "Cinder exited"
            with contextlib.suppress(ConnectFailure):
                return self.cinder.pools.list()

        if not (self.directory / "petal.pem").exists():
            self.cluster.run("credential", "issue", "provisioner", "cinder",
                             "--output", self.directory / "petal.pem")
        self.cinder_process: subprocess.Popen[str] = self._start_service(
            "cinder", "".join(list_code_blocks("ini", "openstack")) + CINDER_CONFIG
            + "".join(f"{name} = {value}\n" for name, value in backend_options.items())
            + f"[DEFAULT]\nscheduler_max_attempts = {scheduler_attempt_count}\n")
        wait_until(has_pool, "the scheduler knows the back end")

    def kill_cinder(self) -> None:
        """Also kills the commands that it runs, as systemd would."""
        process = psutil.Process(self.cinder_process.pid)
        process.suspend()
        for member in [*process.children(recursive=True), process]:
            with contextlib.suppress(psutil.NoSuchProcess):
                member.kill()
        self.cinder_process.wait()

    @contextlib.contextmanager
    def hold_command(self, moment: str, words: str) -> Iterator[Callable[[], None]]:
        """Delays the driver "before" or "after" each command with `words`, until the block ends.

        Yields a function that waits until a command is held.
        """
        held_path, hold_path = self.directory / "held", self.directory / f"hold-{moment}"
        held_path.unlink(missing_ok=True)
        hold_path.with_suffix(".new").write_text(words)
        hold_path.with_suffix(".new").rename(hold_path)
        try:
            yield lambda: wait_until(held_path.exists, f"the driver runs `{words}`")
        finally:
            hold_path.unlink()

    def start_glance(self) -> None:
        """Does not wait. create_image does."""
        self._start_service("glance", GLANCE_CONFIG)

    def start_nova(self, libvirt_uri: str) -> Callable[..., Any]:
        """Patches a copy of Nova, and returns a function that calls those of call_nova.py."""
        def call_function(*arguments: object) -> Any:
            assert process.stdin and process.stdout
            print(json.dumps(arguments), file=process.stdin, flush=True)
            return json.loads(process.stdout.readline())

        packages = self.root / PYTHON_PACKAGES
        run_checked("cp", "--archive", f"/{PYTHON_PACKAGES}/nova", packages)
        self.callback(run_checked, "rm", "--recursive", packages / "nova")
        run_checked("patch", "-p1", "--fuzz=0", "-d", packages,
                    "-i", self.root / "usr/share/petal/nova.patch")
        process = self._start_program("call_nova", libvirt_uri)
        return call_function

    def _start_service(self, service: str, config: str) -> "subprocess.Popen[str]":
        path = self.directory / f"{service}.conf"
        path.write_text(config.format(
            service=service, directory=self.directory, programs=PROGRAM_DIRECTORY,
            project=PROJECT_ID, cluster_config=self.cluster.config_path,
            cinder_port=self.cinder_port, glance_port=self.glance_port))
        return self._start_program(f"run_{service}", f"--config-file={path}",
                                   f"--log-file={self.directory}/run_{service}.log")

    def _start_program(self, name: str, *arguments: str) -> "subprocess.Popen[str]":
        # Unless it is root, Cinder runs qemu-img through sudo.
        prefix = ["unshare", "--map-root-user"] if os.geteuid() != 0 else []
        with (self.directory / f"{name}.log").open("a") as log:
            process = self.enter_context(subprocess.Popen(
                [*prefix, sys.executable, f"{PROGRAM_DIRECTORY}/{name}.py", *arguments], text=True,
                stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, cwd=self.directory,
                env={"PATH": f"{self.directory}:/usr/bin:/bin", "HOME": str(self.directory),
                     "PYTHONPATH": str(self.root / PYTHON_PACKAGES), "PYTHONWARNINGS": "ignore"}))
        self.callback(lambda: print(f"--- the end of the log of {name}\n"
                                    f"{self.read_log(name)[-6000:]}"))
        self.callback(process.kill)
        return process

    def read_log(self, program_name: str = "run_cinder") -> str:
        return (self.directory / f"{program_name}.log").read_text(errors="replace")

    def create_image(self, path: Path, disk_format: str, container_format: str = "bare") -> Any:
        """Returns its ID."""
        wait_until(lambda: "wsgi starting up" in self.read_log("run_glance"), "Glance listens")
        url = f"http://127.0.0.1:{self.glance_port}/v2/images"
        properties = {"disk_format": disk_format, "container_format": container_format}
        image_id = Session().post(url, json=properties).json()["id"]
        Session().put(f"{url}/{image_id}/file", data=path.read_bytes(),
                      headers={"Content-Type": "application/octet-stream"})
        return image_id

    def download_image(self, image_id: str, path: Path) -> None:
        url = f"http://127.0.0.1:{self.glance_port}/v2/images/{image_id}/file"
        path.write_bytes(Session().get(url).content)

    def create_volume(self, size: int = 1, **options: object) -> Any:
        return wait_for_status(self.cinder.volumes.create(size, **options))

    def create_snapshot(self, volume: Any) -> Any:
        return wait_for_status(self.cinder.volume_snapshots.create(volume.id))

    def attach_volume(self, volume: Any, host: str = "gateway-0") -> Any:
        """Reserves, connects and completes an attachment, as Nova does."""
        attachments = self.cinder.attachments
        attachment_id = attachments.create(volume.id, None, INSTANCE_ID)["id"]
        try:
            attachment = attachments.update(attachment_id, {"host": host}).to_dict()
        except cinderclient.exceptions.ClientException:
            attachments.delete(attachment_id)
            raise
        attachments.complete(attachment_id)
        return attachment

    def attach_destination(self, volume: Any, host: str) -> Any:
        """Adds the instance's second attachment, as Nova's pre_live_migration does."""
        attachment = self.cinder.attachments.create(volume.id, {"host": host}, INSTANCE_ID)
        self.cinder.attachments.complete(attachment["id"])
        return attachment

    def detach_volume(self, attachment: Any) -> None:
        self.cinder.attachments.delete(attachment["id"])

    def show_disk(self, volume: Any) -> Any:
        return self.cluster.run_json("disk", "show", f"volume-{volume.id}")
