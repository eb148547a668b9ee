"""Makes clones independent of their sources, as Cinder expects, without copying data.

petal refuses to delete a snapshot that has clones. Such a snapshot gets HIDDEN_PREFIX instead, and
so does a deleted or replaced disk that still has a snapshot. One rule then frees them: a hidden
object is deleted as soon as nothing depends on it. The names are the only state, so every method
can be repeated after a crash. The caller serializes those that delete or replace a volume's
objects.
"""

import itertools
import uuid
from typing import Any

from cinder import coordination, exception
from oslo_log import log

from petal_openstack.command import PetalCommand, PetalError

LOG = log.getLogger(__name__)
HIDDEN_PREFIX = "cinder-hidden-"
# A disk that is to replace a volume's disk.
STAGED_PREFIX = "image-"
MAX_SNAPSHOT_COUNT = 512
CLONE_ATTEMPT_COUNT = 5


class Disks:
    def __init__(self, petal: PetalCommand) -> None:
        self._petal = petal

    def find_disk(self, name: str) -> Any:
        """Returns the result of `disk show`, also if the disk has been hidden, or None."""
        return (self._petal.run("disk", "show", name, ignored_codes=["not_found"])
                or self._petal.run("disk", "show", HIDDEN_PREFIX + name.removeprefix(HIDDEN_PREFIX),
                                   ignored_codes=["not_found"]))

    def locate_snapshot(self, disk_name: str, name: str) -> str:
        """Returns the name of the snapshot's disk, which a reimage may have replaced and hidden."""
        disk = self._petal.run("disk", "show", disk_name, ignored_codes=["not_found"])
        if disk and name in list_visible_snapshots(disk):
            return disk_name
        return next(iter(self.list_replaced_disks({name})), disk_name)

    def list_replaced_disks(self, snapshot_names: set[str]) -> list[str]:
        """Returns the names of the hidden disks that have one of these snapshots."""
        return [disk["name"] for disk in self._petal.run("disk", "list")
                if disk["name"].startswith(HIDDEN_PREFIX)
                and snapshot_names.intersection(list_visible_snapshots(disk))]

    @coordination.synchronized("petal-copies")  # type: ignore[misc]
    def set_copy_count(self, name: str, copy_count: int) -> bool:
        """Returns False, and changes nothing, if a descendant needs the present copies."""
        if (self._petal.run("disk", "show", name)["own_copy_count"] > copy_count
                and count_descendant_copies(self._petal.run("disk", "list"), name) > copy_count):
            return False
        self._petal.run("disk", "set", name, "--copies", copy_count, "--no-wait")
        return True

    @coordination.synchronized("petal-copies")  # type: ignore[misc]
    def show_clone(self, name: str) -> Any:
        """Returns `disk show`. Its ancestors then keep their copies, up to those of the clone."""
        return self._petal.run("disk", "show", name)

    def count_ancestors(self, disk: Any) -> int:
        parent = self._find_parent(disk)
        return 1 + self.count_ancestors(parent) if parent else 0

    def clone_disk(self, source_name: str, name: str, options: list[str]) -> None:
        """Clones the present content of a disk, through a hidden snapshot."""
        for attempt_number in itertools.count(1):
            snapshot = self._create_hidden_snapshot(source_name)
            try:
                return self.clone_snapshot(snapshot, name, options)
            except PetalError as error:
                # Until the snapshot has a clone, another request can delete it.
                if error.error_code != "not_found" or attempt_number == CLONE_ATTEMPT_COUNT:
                    self._purge_disk(self.find_disk(source_name))
                    raise

    def clone_snapshot(self, snapshot: str, name: str, options: list[str]) -> None:
        self._petal.run("disk", "clone", snapshot, name, *options, ignored_codes=["already_exists"])

    def flatten_disk(self, disk: Any) -> None:
        self._petal.run("disk", "flatten", disk["name"])
        self._purge_disk(self._find_parent(disk))

    def delete_snapshot(self, volume_name: str, name: str) -> None:
        disk_name = self.locate_snapshot(volume_name, name)
        # Without its snapshot, an interrupted revert could not be repeated.
        self._try_undo_restore(self.find_disk(disk_name))
        self._delete_or_hide_snapshot(disk_name, name)
        self._purge_disk(self.find_disk(disk_name))

    def delete_disk(self, name: str) -> None:
        """Deletes a detached disk with all of its snapshots."""
        disk = self.find_disk(name)
        if not disk or disk["name"] != name:
            return self._purge_disk(disk)
        # Even an attachment without a client can be a running VM's: QEMU reconnects only for I/O.
        if disk["attachments"] and not disk["undo_snapshot"]:
            raise PetalError(f"disk {name} is attached to {disk['attachments'][0]}", "in_use")
        for snapshot in list_visible_snapshots(disk):
            self.delete_snapshot(name, snapshot)
        # A disk that 0.6.0 has replaced can still have the hidden name.
        self._petal.run("disk", "rename", HIDDEN_PREFIX + name, generate_hidden_name(),
                        ignored_codes=["not_found"])
        self._delete_or_hide_disk(disk, HIDDEN_PREFIX + name)

    def stage_disk(self, name: str, *arguments: object) -> str:
        """Creates the staged disk of `name` with a command that takes the new name last.

        Returns that name. An existing disk can be from an earlier request, so it is never used.
        """
        while self._petal.run(*arguments, STAGED_PREFIX + name,
                              ignored_codes=["already_exists"]) is None:
            self.delete_staged_disk(name)
        return STAGED_PREFIX + name

    def replace_disk(self, name: str) -> None:
        """Gives `name` to its complete staged disk. The earlier disk keeps its snapshots."""
        if disk := self._petal.run("disk", "show", name, ignored_codes=["not_found"]):
            self._delete_or_hide_disk(disk, generate_hidden_name())
        self._petal.run("disk", "rename", STAGED_PREFIX + name, name)

    def end_replacement(self, name: str) -> None:
        """Finishes an interrupted replace_disk, or else deletes the staged disk."""
        if self._petal.run("disk", "show", name, ignored_codes=["not_found"]):
            self.delete_staged_disk(name)
        else:
            self._petal.run("disk", "rename", STAGED_PREFIX + name, name,
                            ignored_codes=["not_found"])

    def delete_staged_disk(self, name: str) -> None:
        if disk := self._petal.run("disk", "show", STAGED_PREFIX + name,
                                   ignored_codes=["not_found"]):
            self._delete_or_hide_disk(disk, generate_hidden_name())

    def purge_disks(self, disks: list[Any]) -> None:
        """Deletes the hidden objects that an interrupted request or a late flatten has left."""
        for disk in disks:
            try:
                self._purge_disk(disk)
            except PetalError as error:
                LOG.warning("Cannot purge the disk %s: %s", disk["name"], error)

    def _try_undo_restore(self, disk: Any) -> None:
        """A failure need not prevent the deletion that follows. `disk` may be None."""
        if disk and disk["undo_snapshot"]:
            try:
                self._petal.run("snapshot", "rollback", f"{disk['name']}@{disk['undo_snapshot']}")
            except PetalError as error:
                LOG.warning("Cannot undo the restore of %s: %s", disk["name"], error)

    def _find_parent(self, disk: Any) -> Any:
        name, separator, _ = disk["parent"].partition("@")
        return self.find_disk(name) if separator else None

    def _create_hidden_snapshot(self, disk_name: str) -> str:
        disk = self._petal.run("disk", "show", disk_name)
        # Only an owner can write, and each owner has a new generation. All clones of an unchanged
        # disk, such as a cached image, therefore share one snapshot.
        version = uuid.uuid4() if disk["owner"] else f"{disk['generation']}-{disk['size_bytes']}"
        snapshot = f"{disk_name}@{HIDDEN_PREFIX}{version}"
        try:
            self._petal.run("snapshot", "create", snapshot, ignored_codes=["already_exists"])
        except PetalError as error:
            if error.error_code == "no_space" and len(disk["snapshots"]) >= MAX_SNAPSHOT_COUNT:
                raise exception.SnapshotLimitReached(set_limit=MAX_SNAPSHOT_COUNT) from error
            raise
        return snapshot

    def _try_delete(self, kind: str, name: str) -> bool:
        """Returns whether the disk or snapshot no longer exists."""
        try:
            self._petal.run(kind, "delete", name, ignored_codes=["not_found"])
        except PetalError as error:
            if error.error_code != "in_use":
                raise
            return False
        return True

    def _try_delete_disk(self, disk: Any) -> bool:
        if disk["flatten"]:
            self._petal.run("disk", "flatten", disk["name"], "--cancel",
                            ignored_codes=["not_found"])
        return self._try_delete("disk", disk["name"])

    def _delete_or_hide_snapshot(self, disk_name: str, name: str) -> None:
        """The caller must then purge: the snapshot's last clone may be gone."""
        if not self._try_delete("snapshot", f"{disk_name}@{name}"):
            self._petal.run("snapshot", "rename", f"{disk_name}@{name}", HIDDEN_PREFIX + name)

    def _delete_or_hide_disk(self, disk: Any, hidden_name: str) -> None:
        if self._try_delete_disk(disk):
            return self._purge_disk(self._find_parent(disk))
        # An unfinished restore prevents the rename.
        self._try_undo_restore(self.find_disk(disk["name"]))
        self._petal.run("disk", "rename", disk["name"], hidden_name)
        self._purge_disk(self.find_disk(hidden_name))

    def _purge_disk(self, disk: Any) -> None:
        """Deletes the unused hidden objects of `disk`, which may be None, and of its ancestors."""
        if disk is None:
            return
        name = disk["name"]
        for snapshot in disk["snapshots"]:
            if snapshot["name"].startswith(HIDDEN_PREFIX) and not snapshot["clones"]:
                self._try_delete("snapshot", f"{name}@{snapshot['name']}")
        is_needed = list_visible_snapshots(disk) or any(
            snapshot["clones"] for snapshot in disk["snapshots"])
        if name.startswith(HIDDEN_PREFIX) and not is_needed and self._try_delete_disk(disk):
            self._purge_disk(self._find_parent(disk))


def list_visible_snapshots(disk: Any) -> list[str]:
    return [snapshot["name"] for snapshot in disk["snapshots"]
            if not snapshot["name"].startswith(HIDDEN_PREFIX)
            and snapshot["name"] != disk["undo_snapshot"]]


def generate_hidden_name() -> str:
    return HIDDEN_PREFIX + uuid.uuid4().hex


def count_descendant_copies(disks: list[Any], name: str) -> int:
    """Returns the highest own_copy_count among the descendants of `name`, or 0 without any."""
    disks_by_name = {disk["name"]: disk for disk in disks}
    copy_count = 0
    pending = [disks_by_name[name]] if name in disks_by_name else []
    while pending:
        clones = [disks_by_name[clone] for snapshot in pending.pop()["snapshots"]
                  for clone in snapshot["clones"]]
        copy_count = max([copy_count, *(clone["own_copy_count"] for clone in clones)])
        pending += clones
    return copy_count
