"""Makes clones independent of their sources, as Cinder expects, without copying data.

petal refuses to delete a snapshot that has clones. Such a snapshot gets HIDDEN_PREFIX instead, and
so does a deleted disk that still has one. One rule then frees them: a hidden object is deleted as
soon as nothing depends on it. The names are the only state, so every method can be repeated after a
crash, and can run concurrently with the others.
"""

import itertools
import uuid
from typing import Any

from cinder import exception

from petal_openstack.command import PetalCommand, PetalError

HIDDEN_PREFIX = "cinder-hidden-"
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

    def delete_snapshot(self, disk_name: str, name: str) -> None:
        if not self._delete_or_hide("snapshot", f"{disk_name}@{name}", HIDDEN_PREFIX + name):
            self._purge_disk(self.find_disk(disk_name))

    def delete_disk(self, name: str) -> None:
        """Deletes a detached disk with all of its snapshots."""
        disk = self.find_disk(name)
        if disk and disk["name"] == name:
            if disk["flatten"]:
                self._petal.run("disk", "flatten", name, "--cancel")
            for snapshot in list_visible_snapshots(disk):
                self.delete_snapshot(name, snapshot)
            # A reimaged volume's earlier disk can still have the hidden name.
            self._petal.run("disk", "rename", HIDDEN_PREFIX + name,
                            HIDDEN_PREFIX + uuid.uuid4().hex, ignored_codes=["not_found"])
            if self._delete_or_hide("disk", name, HIDDEN_PREFIX + name):
                return self._purge_disk(self._find_parent(disk))
            disk = self.find_disk(name)
        self._purge_disk(disk)

    def purge_all_disks(self) -> None:
        """Deletes the hidden objects that an interrupted request has left."""
        for disk in self._petal.run("disk", "list"):
            self._purge_disk(disk)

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

    def _delete_or_hide(self, kind: str, name: str, hidden_name: str) -> bool:
        """Returns False if it is hidden. The caller must then purge: its last clone may be gone."""
        if self._try_delete(kind, name):
            return True
        self._petal.run(kind, "rename", name, hidden_name)
        return False

    def _purge_disk(self, disk: Any) -> None:
        """Deletes the unused hidden objects of `disk`, which may be None, and of its ancestors."""
        if disk is None:
            return
        name = disk["name"]
        for snapshot in disk["snapshots"]:
            if snapshot["name"].startswith(HIDDEN_PREFIX) and not snapshot["clones"]:
                self._try_delete("snapshot", f"{name}@{snapshot['name']}")
        if name.startswith(HIDDEN_PREFIX) and self._try_delete("disk", name):
            self._purge_disk(self._find_parent(disk))


def list_visible_snapshots(disk: Any) -> list[str]:
    return [snapshot["name"] for snapshot in disk["snapshots"]
            if not snapshot["name"].startswith(HIDDEN_PREFIX)
            and snapshot["name"] != disk["undo_snapshot"]]
