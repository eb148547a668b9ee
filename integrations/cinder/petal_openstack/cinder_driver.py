"""The Cinder volume driver. A volume is the petal disk of the same name."""

import contextlib
import os
import urllib.parse
from collections.abc import Collection, Iterator
from typing import Any

from cinder import context as cinder_context
from cinder import coordination, exception, interface, objects
from cinder.image import image_utils
from cinder.volume import configuration, driver, volume_utils
from oslo_config import cfg
from oslo_log import log

from petal_openstack.command import PetalCommand, PetalError
from petal_openstack.disks import Disks, list_visible_snapshots
from petal_openstack.settings import DiskSettings, load_settings

LOG = log.getLogger(__name__)
GIB = 1 << 30
OPTIONS = [
    cfg.StrOpt("petal_config", default="/etc/petal/petal.toml", help="The cluster configuration."),
    cfg.StrOpt("petal_credential", default="/etc/cinder/petal.pem",
               help="A credential with the role provisioner."),
    cfg.IntOpt("petal_qemu_uid", default=64055, min=0,
               help="The user ID of QEMU on the compute hosts, which may open the sockets. The "
                    "default is libvirt-qemu on Debian. 0 grants access to no further user."),
    cfg.IntOpt("petal_max_clone_depth", default=5, min=0, max=15,
               help="A new volume with more ancestors is flattened. 0 flattens every clone."),
    cfg.IntOpt("petal_timeout", default=15, min=1,
               help="Seconds for which one attempt of a command waits for the cluster."),
    cfg.IntOpt("petal_attempt_count", default=3, min=1,
               help="Attempts of a command while the cluster is unavailable."),
]
cfg.CONF.register_opts(OPTIONS, group=configuration.SHARED_CONF_GROUP)


def list_attached_hosts(volume: Any) -> list[str]:
    """Returns the host of each attachment that Cinder has connected, so a host can repeat."""
    attachments = objects.VolumeAttachmentList.get_all_by_volume_id(
        cinder_context.get_admin_context(), volume.id)
    return [attachment.connector["host"] for attachment in attachments if attachment.connector]


def load_new_volume_settings(volume: Any) -> DiskSettings:
    if volume.encryption_key_id:
        raise exception.InvalidVolumeType(reason="petal does not support encrypted volumes")
    return load_settings(volume.volume_type_id)


@contextlib.contextmanager
def translate_in_use(busy_error: Exception) -> Iterator[None]:
    """After `busy_error`, Cinder leaves the object available instead of in an error state."""
    try:
        yield
    except PetalError as error:
        if error.error_code != "in_use":
            raise
        LOG.warning("%s", error)
        raise busy_error from error


def build_connection_info(volume: Any, uri: str) -> dict[str, Any]:
    parts = urllib.parse.urlsplit(uri)
    if parts.scheme != "nbd+unix":
        raise exception.VolumeDriverException(
            message=f"the gateway's nbd_address must be a unix socket, but is {parts.netloc}")
    return {"driver_volume_type": "petal",
            "data": {"volume_id": volume.id,
                     "socket": urllib.parse.unquote(parts.query.removeprefix("socket=")),
                     "export_name": urllib.parse.unquote(parts.path.removeprefix("/")),
                     "physical_block_size": "4096",
                     "discard": True}}


@interface.volumedriver
class PetalDriver(driver.BaseVD):  # type: ignore[misc]
    VERSION = "1.0.0"

    def __init__(self, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        config = self.configuration
        config.append_config_values(OPTIONS)
        self._petal = PetalCommand(config.petal_config, config.petal_credential,
                                   config.petal_timeout, config.petal_attempt_count)
        self._disks = Disks(self._petal)

    @staticmethod
    def get_driver_options() -> list[Any]:
        return OPTIONS

    def check_for_setup_error(self) -> None:
        self._disks.purge_all_disks()

    def _update_volume_stats(self) -> None:
        config = self.configuration
        try:
            status = self._petal.run("status")
        except PetalError as error:
            LOG.error("The petal cluster does not report its capacity: %s", error)
            status = {}
        usable_bytes = status.get("usable_bytes", 0)
        self._stats = {
            "volume_backend_name": config.safe_get("volume_backend_name") or "petal",
            "vendor_name": "petal",
            "driver_version": self.VERSION,
            "storage_protocol": "petal",
            "backend_state": "up" if status else "down",
            "total_capacity_gb": usable_bytes / GIB,
            "free_capacity_gb": max(0, usable_bytes - status.get("data_bytes", 0)) / GIB,
            "reserved_percentage": config.reserved_percentage,
            "max_over_subscription_ratio": volume_utils.get_max_over_subscription_ratio(
                config.max_over_subscription_ratio, supports_auto=True),
            "thin_provisioning_support": True,
            "thick_provisioning_support": False,
            "QoS_support": True,
            "multiattach": False,
        }

    def get_default_filter_function(self) -> str:
        # For thin volumes, Cinder's capacity filter considers only the provisioned size. The
        # scheduler subtracts each new volume's whole size from `stats`, but not from these.
        return "capabilities.free_capacity_gb > capabilities.total_capacity_gb / 100"

    def create_volume(self, volume: Any) -> None:
        settings = load_new_volume_settings(volume)
        self._petal.run("disk", "create", volume.name, "--size", volume.size * GIB,
                        *settings.list_copy_options(), ignored_codes=["already_exists"])
        self._set_limits(volume.name, settings)

    def create_volume_from_snapshot(self, volume: Any, snapshot: Any) -> None:
        settings = load_new_volume_settings(volume)
        self._disks.clone_snapshot(f"{snapshot.volume_name}@{snapshot.name}", volume.name,
                                   settings.list_copy_options())
        self._finish_clone(volume, settings)

    def create_cloned_volume(self, volume: Any, src_vref: Any) -> None:
        settings = load_new_volume_settings(volume)
        self._disks.clone_disk(src_vref.name, volume.name, settings.list_copy_options())
        self._finish_clone(volume, settings)

    def _finish_clone(self, volume: Any, settings: DiskSettings) -> None:
        self.extend_volume(volume, volume.size)
        self._set_limits(volume.name, settings)
        self._flatten_if_required(volume.name)

    def _set_limits(self, name: str, settings: DiskSettings) -> None:
        self._petal.run("disk", "limit", name, *(settings.limit_options or ["--clear"]))

    def _flatten_if_required(self, name: str) -> None:
        """Flattens a clone that is too deep, or has an ancestor with fewer copies."""
        disk = self._petal.run("disk", "show", name)
        if (disk["copy_count"] < disk["own_copy_count"]
                or self._disks.count_ancestors(disk) > self.configuration.petal_max_clone_depth):
            self._disks.flatten_disk(disk)

    def delete_volume(self, volume: Any) -> None:
        with translate_in_use(exception.VolumeIsBusy(volume_name=volume.name)):
            self._detach_stale_gateways(volume.name)
            self._disks.delete_disk(volume.name)
        self._delete_staged_image(volume)

    def extend_volume(self, volume: Any, new_size: int) -> None:
        self._petal.run("disk", "resize", volume.name, "--size", int(new_size) * GIB)

    def retype(self, context: Any, volume: Any, new_type: Any, diff: Any, host: Any) -> bool:
        settings = load_settings(new_type["id"])
        try:
            self._apply_settings(volume.name, settings)
            self._flatten_if_required(volume.name)
        except PetalError:
            self._apply_settings(volume.name, load_settings(volume.volume_type_id))
            raise
        return True

    def _apply_settings(self, name: str, settings: DiskSettings) -> None:
        self._set_limits(name, settings)
        copy_count = settings.copy_count or self._petal.run("status")["default_copy_count"]
        self._petal.run("disk", "set", name, "--copies", copy_count, "--no-wait")

    def create_snapshot(self, snapshot: Any) -> None:
        self._petal.run("snapshot", "create", f"{snapshot.volume_name}@{snapshot.name}",
                        ignored_codes=["already_exists"])

    def delete_snapshot(self, snapshot: Any) -> None:
        with translate_in_use(exception.SnapshotIsBusy(snapshot_name=snapshot.name)):
            self._disks.delete_snapshot(snapshot.volume_name, snapshot.name)

    def revert_to_snapshot(self, context: Any, volume: Any, snapshot: Any) -> None:
        self._detach_stale_gateways(volume.name)
        self._petal.run("snapshot", "rollback", f"{volume.name}@{snapshot.name}")

    def snapshot_revert_use_temp_snapshot(self) -> bool:
        # A rollback has its own undo snapshot.
        return False

    def copy_image_to_volume(self, context: Any, volume: Any, image_service: Any, image_id: str,
                             disable_sparse: bool = False) -> None:
        """Replaces the disk by an imported one, so a failed import leaves it unchanged."""
        self._detach_stale_gateways(volume.name)
        disk = self._disks.find_disk(volume.name)
        if disk and list_visible_snapshots(disk):
            raise exception.InvalidVolume(reason="a volume with snapshots cannot be reimaged")
        settings = load_new_volume_settings(volume)
        staged_name = self._delete_staged_image(volume)
        with image_utils.temporary_file() as path:
            image_utils.fetch_to_raw(context, image_service, image_id, path,
                                     self.configuration.volume_dd_blocksize, size=volume.size,
                                     run_as_root=False)
            os.truncate(path, volume.size * GIB)
            self._petal.run("disk", "import", path, staged_name, "--raw",
                            *settings.list_copy_options(), ignored_codes=["already_exists"])
        self._set_limits(staged_name, settings)
        self._disks.delete_disk(volume.name)
        self._petal.run("disk", "rename", staged_name, volume.name)

    def _delete_staged_image(self, volume: Any) -> str:
        """Returns the name that an imported image has until it replaces the volume's disk."""
        name = f"image-{volume.name}"
        self._petal.run("disk", "delete", name, ignored_codes=["not_found"])
        return name

    def copy_volume_to_image(self, context: Any, volume: Any, image_service: Any,
                             image_meta: Any) -> None:
        with image_utils.temporary_file() as path:
            self._petal.run("disk", "export", volume.name, path, "--overwrite")
            volume_utils.upload_volume(context, image_service, image_meta, path, volume,
                                       run_as_root=False)

    def validate_connector(self, connector: Any) -> None:
        if not connector.get("host"):
            raise exception.InvalidConnectorException(missing="host")

    @coordination.synchronized("petal-{volume.id}")  # type: ignore[misc]
    def initialize_connection(self, volume: Any, connector: Any) -> dict[str, Any]:
        gateway = connector["host"]
        attached_hosts = list_attached_hosts(volume)
        self._detach_stale_gateways(volume.name, attached_hosts)
        # Cinder allows a second host only for the same instance, during its migration.
        options = ["--shared"] if set(attached_hosts) - {gateway} else []
        if self.configuration.petal_qemu_uid:
            options.append(f"--uid={self.configuration.petal_qemu_uid}")
        try:
            result = self._petal.run("disk", "attach", volume.name, f"--gateway={gateway}",
                                     *options)
            return build_connection_info(volume, result["uri"])
        except exception.CinderException:
            # Cinder does not call terminate_connection for an attachment that has failed.
            if gateway not in attached_hosts:
                self._detach_gateway(volume.name, gateway)
            raise

    @coordination.synchronized("petal-{volume.id}")  # type: ignore[misc]
    def terminate_connection(self, volume: Any, connector: Any, **options: Any) -> None:
        """Fences the connector's host, also if it is dead. Without a connector, fences all."""
        if not connector:
            disk = self._disks.find_disk(volume.name)
            for gateway in disk["attachments"] if disk else []:
                self._detach_gateway(volume.name, gateway)
        # Two attachments on one host share a socket.
        elif list_attached_hosts(volume).count(connector["host"]) <= 1:
            self._detach_gateway(volume.name, connector["host"])

    @classmethod
    def clean_volume_file_locks(cls, volume_id: str) -> None:
        coordination.synchronized_remove(f"petal-{volume_id}")

    def _detach_gateway(self, name: str, gateway: str) -> None:
        self._petal.run("disk", "detach", name, f"--gateway={gateway}",
                        ignored_codes=["not_found", "invalid_argument"])

    def _detach_stale_gateways(self, name: str, attached_hosts: Collection[str] = ()) -> None:
        """Removes the attachments that Cinder does not know. Fails if one of them has a client."""
        disk = self._petal.run("disk", "show", name, ignored_codes=["not_found"])
        for gateway in disk["attachments"] if disk else []:
            if gateway not in attached_hosts:
                self._petal.run("disk", "detach", name, f"--gateway={gateway}", "--if-unused",
                                ignored_codes=["not_found", "unavailable"])
                self._detach_gateway(name, gateway)

    def create_export(self, context: Any, volume: Any, connector: Any) -> None:
        """An attachment is its own export."""

    def ensure_export(self, context: Any, volume: Any) -> None:
        """Attachments are part of the cluster's durable state."""

    def remove_export(self, context: Any, volume: Any) -> None:
        """terminate_connection has removed it."""
