"""The Cinder volume driver. A volume is the petal disk of the same name."""

import contextlib
import itertools
import re
import time
import urllib.parse
from collections.abc import Iterator
from typing import Any

from cinder import context as cinder_context
from cinder import coordination, exception, interface, objects
from cinder.image import image_utils
from cinder.volume import configuration, driver, volume_utils
from oslo_config import cfg
from oslo_log import log
from oslo_service import loopingcall

from petal_openstack.command import PetalCommand, PetalError
from petal_openstack.connections import Connections
from petal_openstack.disks import STAGED_PREFIX, Disks, count_descendant_copies
from petal_openstack.images import download_image, upload_raw_file
from petal_openstack.settings import DiskSettings, load_settings

LOG = log.getLogger(__name__)
GIB = 1 << 30
MIN_COPY_COUNT = 2
MAX_FILL_RATIO = 0.99
PENDING_COPY_TIMEOUT_SECONDS = 600
MAX_QUERY_ID_COUNT = 500
UUID_PATTERN = re.compile(r"[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}")
# The values of a volume's provider_location while its disks may differ from its volume type.
RETYPE_MARKER = "petal-retype"
EXTRA_COPY_MARKER = "petal-extra-copy"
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


def get_disk_lock(volume_id: str) -> Any:
    """It serializes what creates, replaces, converts or deletes a volume's disks and snapshots."""
    return coordination.COORDINATOR.get_lock(f"petal-{volume_id}-disk")


def list_snapshots(volume: Any) -> list[Any]:
    return list(objects.SnapshotList.get_all_for_volume(cinder_context.get_admin_context(),
                                                        volume.id))


def fetch_current_volume(volume: Any) -> Any:
    """Returns the volume's row, which another request may have changed meanwhile."""
    return objects.Volume.get_by_id(cinder_context.get_admin_context(), volume.id)


def wait_for_pending_copies(volume: Any, disks: Disks) -> None:
    """Waits for the accepted snapshots and clones of `volume`, which need its present state."""
    deadline = time.monotonic() + PENDING_COPY_TIMEOUT_SECONDS
    while (any(snapshot.status == "creating" for snapshot in list_snapshots(volume))
           or any(not disks.find_disk(clone.name) for clone in objects.VolumeList.get_all(
               cinder_context.get_admin_context(),
               filters={"source_volid": volume.id, "status": "creating"}))):
        if time.monotonic() > deadline:
            raise exception.InvalidVolume(
                reason=f"a snapshot or clone is still `creating` after "
                       f"{PENDING_COPY_TIMEOUT_SECONDS} s")
        time.sleep(0.5)


def holds_source_content(volume: Any, disk: Any) -> bool:
    """Returns whether `disk` has the content that the source of the clone `volume` had.

    wait_for_pending_copies lets that source change once `disk` exists, so no later attempt may
    replace it. A flatten removes the parent, but begins a generation.
    """
    return bool(volume.source_volid and (disk["parent"] or disk["generation"]))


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
        self._connections = Connections(self._petal, config.petal_qemu_uid)
        # The volumes whose last retype this process has run, so that it was not interrupted.
        self._retyped_ids: set[str] = set()
        self._cleanup_loop: Any = None

    @staticmethod
    def get_driver_options() -> list[Any]:
        return OPTIONS

    def check_for_setup_error(self) -> None:
        self._petal.run("disk", "list")
        if self._cleanup_loop is None:
            self._cleanup_loop = loopingcall.FixedIntervalLoopingCall(self._clean_up)
            self._cleanup_loop.start(cfg.CONF.backend_stats_polling_interval,
                                     stop_on_exception=False)

    def _clean_up(self) -> None:
        """Finishes what a crash, an outage or a dependent clone has postponed."""
        disks = self._petal.run("disk", "list")
        self._disks.purge_disks(disks)
        self._delete_failed_creations({disk["name"] for disk in disks})
        staged_names = {disk["name"] for disk in disks if disk["name"].startswith(STAGED_PREFIX)}
        filters = {} if staged_names else {"provider_location": [RETYPE_MARKER, EXTRA_COPY_MARKER]}
        for volume in objects.VolumeList.get_all_by_host(cinder_context.get_admin_context(),
                                                         self.host, filters=filters):
            is_staged = STAGED_PREFIX + volume.name in staged_names
            is_due = volume.provider_location == RETYPE_MARKER or (
                volume.provider_location == EXTRA_COPY_MARKER
                and count_descendant_copies(disks, volume.name) <= MIN_COPY_COUNT)
            if (is_staged or is_due) and (lock := get_disk_lock(volume.id)).acquire(blocking=False):
                try:
                    self._clean_up_volume(volume)
                except exception.CinderException as error:
                    LOG.warning("Cannot clean up the volume %s: %s", volume.id, error)
                finally:
                    lock.release()

    def _delete_failed_creations(self, disk_names: set[str]) -> None:
        """Cinder deletes a volume without a host without calling the driver."""
        # A volume that was never launched has no user data, and no migrated volume has its name.
        # Without the IDs, the query would return every such volume that the database has kept.
        volume_ids = sorted({*UUID_PATTERN.findall(" ".join(disk_names))})
        context = cinder_context.get_admin_context(read_deleted="only")
        for volume in itertools.chain.from_iterable(
                objects.VolumeList.get_all(context, filters={
                    "launched_at": None, "id": volume_ids[index:index + MAX_QUERY_ID_COUNT]})
                for index in range(0, len(volume_ids), MAX_QUERY_ID_COUNT)):
            if (not volume.host and disk_names & {volume.name, STAGED_PREFIX + volume.name}
                    and (lock := get_disk_lock(volume.id)).acquire(blocking=False)):
                try:
                    self._disks.delete_staged_disk(volume.name)
                    self._disks.delete_disk(volume.name)
                except PetalError as error:
                    LOG.warning("Cannot delete the disk of the volume %s: %s", volume.id, error)
                finally:
                    lock.release()

    def _clean_up_volume(self, volume: Any) -> None:
        volume.refresh()
        self._disks.end_replacement(volume.name)
        # Cinder stores the new type only after retype has returned.
        if volume.provider_location and not (volume.status == "retyping"
                                             and volume.id in self._retyped_ids):
            self._restore_settings(volume)

    def _update_volume_stats(self) -> None:
        config = self.configuration
        try:
            status = self._petal.run("status")
        except PetalError as error:
            LOG.error("The petal cluster does not report its capacity: %s", error)
            status = {}
        usable_bytes = status.get("usable_bytes", 0)
        data_bytes = status.get("data_bytes", 0)
        # Cinder's default filters ignore the free space of a back end with thin provisioning.
        has_space = data_bytes <= MAX_FILL_RATIO * usable_bytes
        self._stats = {
            "volume_backend_name": config.safe_get("volume_backend_name") or "petal",
            "vendor_name": "petal",
            "driver_version": self.VERSION,
            "storage_protocol": "petal",
            "backend_state": "up" if status else "down",
            "total_capacity_gb": usable_bytes / GIB,
            "free_capacity_gb": (usable_bytes - data_bytes) / GIB if has_space else 0,
            "reserved_percentage": config.reserved_percentage,
            "max_over_subscription_ratio": volume_utils.get_max_over_subscription_ratio(
                config.max_over_subscription_ratio, supports_auto=True),
            "thin_provisioning_support": has_space,
            "thick_provisioning_support": False,
            "QoS_support": True,
            "multiattach": False,
        }

    def create_volume(self, volume: Any) -> None:
        settings = load_new_volume_settings(volume)
        with get_disk_lock(volume.id):
            self._petal.run("disk", "create", volume.name, "--size", volume.size * GIB,
                            *settings.list_copy_options(), ignored_codes=["already_exists"])
        self._set_limits(volume.name, settings)

    def create_volume_from_snapshot(self, volume: Any, snapshot: Any) -> None:
        settings = load_new_volume_settings(volume)
        with get_disk_lock(volume.id), get_disk_lock(snapshot.volume_id):
            disk_name = self._disks.locate_snapshot(snapshot.volume_name, snapshot.name)
            self._disks.clone_snapshot(f"{disk_name}@{snapshot.name}", volume.name,
                                       settings.list_copy_options())
        self._finish_clone(volume.name, volume.size, settings)

    def create_cloned_volume(self, volume: Any, src_vref: Any) -> None:
        settings = load_new_volume_settings(volume)
        with get_disk_lock(volume.id), get_disk_lock(src_vref.id):
            # An earlier attempt that missed the image cache can have left an empty disk.
            disk = self._disks.find_disk(volume.name)
            if (disk and not holds_source_content(volume, disk)
                    and fetch_current_volume(volume).status in ("creating", "downloading")):
                self._disks.delete_disk(volume.name)
            self._disks.clone_disk(src_vref.name, volume.name, settings.list_copy_options())
        self._finish_clone(volume.name, volume.size, settings)

    def _finish_clone(self, name: str, size_gib: int, settings: DiskSettings) -> None:
        self._grow_disk(name, size_gib)
        self._set_limits(name, settings)
        self._flatten_if_required(name)

    def _set_limits(self, name: str, settings: DiskSettings) -> None:
        self._petal.run("disk", "limit", name, *(settings.limit_options or ["--clear"]))

    def _flatten_if_required(self, name: str) -> None:
        """Flattens a clone that is too deep, or has an ancestor with fewer copies."""
        disk = self._disks.show_clone(name)
        if (disk["copy_count"] < disk["own_copy_count"]
                or self._disks.count_ancestors(disk) > self.configuration.petal_max_clone_depth):
            self._disks.flatten_disk(disk)

    def delete_volume(self, volume: Any) -> None:
        busy_error = exception.VolumeIsBusy(volume_name=volume.name)
        with get_disk_lock(volume.id), translate_in_use(busy_error):
            # Without a host, this is the cleanup of a failed creation. Cinder has already sent the
            # next attempt, whose back end may use the same cluster.
            if not volume.host and (not (disk := self._disks.find_disk(volume.name))
                                    or holds_source_content(volume, disk)
                                    or fetch_current_volume(volume).host):
                return
            # A cascading deletion continues after a busy snapshot.
            if list_snapshots(volume):
                raise busy_error
            self._disks.delete_staged_disk(volume.name)
            self._disks.delete_disk(volume.name)
        self._retyped_ids.discard(volume.id)

    def extend_volume(self, volume: Any, new_size: int) -> None:
        wait_for_pending_copies(volume, self._disks)
        self._grow_disk(volume.name, int(new_size))

    def _grow_disk(self, name: str, size_gib: int) -> None:
        """An extension that Cinder saw fail can have left the disk larger than `size_gib`."""
        size_bytes = max(size_gib * GIB, self._petal.run("disk", "show", name)["size_bytes"])
        self._petal.run("disk", "resize", name, "--size", size_bytes)

    def retype(self, context: Any, volume: Any, new_type: Any, diff: Any,
               host: Any) -> tuple[bool, dict[str, str | None]]:
        settings = load_settings(new_type["id"])
        with get_disk_lock(volume.id):
            self._retyped_ids.add(volume.id)
            self._save_marker(volume, RETYPE_MARKER)
            try:
                # Cinder stores the marker together with the new type.
                return True, {"provider_location": self._apply_settings(volume, settings)}
            except PetalError:
                self._restore_settings(volume)
                raise

    def _restore_settings(self, volume: Any) -> None:
        self._save_marker(volume, self._apply_settings(volume,
                                                       load_settings(volume.volume_type_id)))

    def _save_marker(self, volume: Any, marker: str | None) -> None:
        self.db.volume_update(cinder_context.get_admin_context(), volume.id,
                              {"provider_location": marker})

    def _apply_settings(self, volume: Any, settings: DiskSettings) -> str | None:
        """Returns EXTRA_COPY_MARKER if a disk keeps its third copy for a descendant."""
        self._set_limits(volume.name, settings)
        copy_count = settings.copy_count or self._petal.run("status")["default_copy_count"]
        names = [volume.name, *self._disks.list_replaced_disks(
            {snapshot.name for snapshot in list_snapshots(volume)})]
        results = [self._disks.set_copy_count(name, copy_count) for name in names]
        for name in names:
            self._flatten_if_required(name)
        return None if all(results) else EXTRA_COPY_MARKER

    def create_snapshot(self, snapshot: Any) -> None:
        self._petal.run("snapshot", "create", f"{snapshot.volume_name}@{snapshot.name}",
                        ignored_codes=["already_exists"])

    def delete_snapshot(self, snapshot: Any) -> None:
        busy_error = exception.SnapshotIsBusy(snapshot_name=snapshot.name)
        with get_disk_lock(snapshot.volume_id), translate_in_use(busy_error):
            self._disks.delete_snapshot(snapshot.volume_name, snapshot.name)

    @contextlib.contextmanager
    def _replace_content(self, volume: Any) -> Iterator[None]:
        """petal refuses to replace an attached disk, also if Cinder has forgotten the host."""
        wait_for_pending_copies(volume, self._disks)
        with get_disk_lock(volume.id):
            self._disks.end_replacement(volume.name)
            yield

    def revert_to_snapshot(self, context: Any, volume: Any, snapshot: Any) -> None:
        with self._replace_content(volume):
            disk_name = self._disks.locate_snapshot(volume.name, snapshot.name)
            if disk_name == volume.name:
                self._petal.run("snapshot", "rollback", f"{disk_name}@{snapshot.name}")
                return
            # The snapshot precedes a reimage.
            settings = load_new_volume_settings(volume)
            staged_name = self._disks.stage_disk(volume.name, "disk", "clone",
                                                 *settings.list_copy_options(),
                                                 f"{disk_name}@{snapshot.name}")
            self._finish_clone(staged_name, volume.size, settings)
            self._disks.replace_disk(volume.name)

    def snapshot_revert_use_temp_snapshot(self) -> bool:
        # A rollback has its own undo snapshot.
        return False

    def copy_image_to_volume(self, context: Any, volume: Any, image_service: Any, image_id: str,
                             disable_sparse: bool = False) -> None:
        """Replaces the disk by an imported one, so a failed import leaves it unchanged."""
        settings = load_new_volume_settings(volume)
        with self._replace_content(volume):
            with download_image(context, image_service, image_id, volume.size) as arguments:
                staged_name = self._disks.stage_disk(volume.name, "disk", "import",
                                                     *settings.list_copy_options(), *arguments)
            self._set_limits(staged_name, settings)
            self._disks.replace_disk(volume.name)

    def copy_volume_to_image(self, context: Any, volume: Any, image_service: Any,
                             image_meta: Any) -> None:
        with image_utils.temporary_file() as path:
            self._petal.run("disk", "export", volume.name, path, "--overwrite")
            upload_raw_file(context, image_service, image_meta, path, volume)

    def validate_connector(self, connector: Any) -> None:
        if not connector.get("host"):
            raise exception.InvalidConnectorException(missing="host")

    def initialize_connection(self, volume: Any, connector: Any) -> dict[str, Any]:
        return build_connection_info(volume, self._connections.attach_host(volume, connector))

    def terminate_connection(self, volume: Any, connector: Any, **options: Any) -> None:
        """Fences the connector's host, also if it is dead. Without a connector, fences all."""
        if connector:
            self._connections.detach_host(volume, connector)
        else:
            self._connections.detach_all_hosts(volume)

    @classmethod
    def clean_volume_file_locks(cls, volume_id: str) -> None:
        coordination.synchronized_remove(f"petal-{volume_id}*")

    def create_export(self, context: Any, volume: Any, connector: Any) -> None:
        """An attachment is its own export."""

    def ensure_export(self, context: Any, volume: Any) -> None:
        """Attachments are part of the cluster's durable state."""

    def remove_export(self, context: Any, volume: Any) -> None:
        """terminate_connection has removed it."""
