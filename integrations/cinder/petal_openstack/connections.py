"""Keeps the attachments of a disk in step with those that Cinder lists for its volume.

Cinder gives the driver a connector but no attachment ID, and changes its rows only after the driver
has returned. So each connector gets a token, and the next call waits until a row has it.
"""

import contextlib
import re
import time
import uuid
from typing import Any

from cinder import context as cinder_context
from cinder import coordination, exception, objects

from petal_openstack.command import PetalCommand

TOKEN_KEY = "petal_token"
TERMINATED_KEY = "petal_is_terminated"
# Cinder stores no connector for os-initialize_connection.
TOKEN_TIMEOUT_SECONDS = 5
GATEWAY_NAME_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]{0,62}")


def list_attachments(volume: Any) -> list[Any]:
    return list(objects.VolumeAttachmentList.get_all_by_volume_id(
        cinder_context.get_admin_context(), volume.id))


def list_connected_attachments(volume: Any) -> list[Any]:
    return [attachment for attachment in list_attachments(volume)
            if attachment.connector and TERMINATED_KEY not in attachment.connector]


def list_attached_hosts(volume: Any) -> set[str]:
    return {attachment.connector["host"] for attachment in list_connected_attachments(volume)}


class Connections:
    def __init__(self, petal: PetalCommand, qemu_uid: int) -> None:
        self._petal = petal
        self._uid_options = [f"--uid={qemu_uid}"] if qemu_uid else []
        # By volume ID: the last token, and the deadline for Cinder to store it.
        self._pending_tokens: dict[str, tuple[str, float]] = {}

    @coordination.synchronized("petal-{volume.id}")  # type: ignore[misc]
    def attach_host(self, volume: Any, connector: dict[str, Any]) -> str:
        """Returns the NBD URI, and adds a token to `connector`, which Cinder then stores."""
        gateway = connector["host"]
        self._wait_for_stored_token(volume)
        attached_hosts = list_attached_hosts(volume)
        # Cinder would overwrite the other host's connector, and so never detach that host.
        if (attached_hosts and gateway not in attached_hosts
                and all(attachment.connection_info for attachment in list_attachments(volume))):
            raise exception.InvalidVolume(reason=f"{gateway} needs its own attachment")
        self._detach_stale_gateways(volume.name, attached_hosts)
        # Cinder allows a second host only for the same instance, during its migration.
        options = ["--shared"] if attached_hosts - {gateway} else []
        try:
            uri: str = self._petal.run("disk", "attach", volume.name, f"--gateway={gateway}",
                                       *options, *self._uid_options)["uri"]
            if not uri.startswith("nbd+unix:"):
                raise exception.VolumeDriverException(
                    message=f"the nbd_address of {gateway} must be a unix socket")
        except exception.CinderException:
            # Cinder does not call terminate_connection for an attachment that has failed.
            if gateway not in attached_hosts:
                self._detach_gateway(volume.name, gateway)
            raise
        connector[TOKEN_KEY] = uuid.uuid4().hex
        connector.pop(TERMINATED_KEY, None)
        self._pending_tokens[volume.id] = (connector[TOKEN_KEY],
                                           time.monotonic() + TOKEN_TIMEOUT_SECONDS)
        return uri

    @coordination.synchronized("petal-{volume.id}")  # type: ignore[misc]
    def detach_host(self, volume: Any, connector: dict[str, Any]) -> None:
        """Fences the host, unless another of its attachments shares the socket."""
        self._wait_for_stored_token(volume)
        attachments = [attachment for attachment in list_connected_attachments(volume)
                       if attachment.connector["host"] == connector["host"]]
        own = next((row for row in attachments if row.connector == connector), None)
        # An operator's connector stands for any one attachment of its host.
        is_listed = own is not None or not {TOKEN_KEY, TERMINATED_KEY} & connector.keys()
        if len(attachments) <= int(is_listed):
            self._detach_gateway(volume.name, connector["host"])
        if own is not None:
            # Cinder deletes the row only later.
            own.connector = {**connector, TERMINATED_KEY: True}
            with contextlib.suppress(exception.VolumeAttachmentNotFound):
                own.save()

    @coordination.synchronized("petal-{volume.id}")  # type: ignore[misc]
    def detach_all_hosts(self, volume: Any) -> None:
        disk = self._petal.run("disk", "show", volume.name, ignored_codes=["not_found"])
        # An earlier call may have removed an attachment. Any detach waits for that host's fence.
        for gateway in {*disk["attachments"], disk["owner"] or "none"} if disk else ():
            self._detach_gateway(volume.name, gateway)

    def _wait_for_stored_token(self, volume: Any) -> None:
        token, deadline = self._pending_tokens.pop(volume.id, ("", 0))
        while time.monotonic() < deadline and all(
                row.connector.get(TOKEN_KEY) != token
                for row in list_connected_attachments(volume)):
            time.sleep(0.05)

    def _detach_gateway(self, name: str, gateway: str, *options: str) -> None:
        """Returns once `gateway` is fenced, which the leader also awaits before `not_found`."""
        if GATEWAY_NAME_PATTERN.fullmatch(gateway):
            self._petal.run("disk", "detach", name, f"--gateway={gateway}", *options,
                            ignored_codes=["not_found"])

    def _detach_stale_gateways(self, name: str, attached_hosts: set[str]) -> None:
        """Removes the attachments that Cinder does not know. Fails if one may have a client."""
        disk = self._petal.run("disk", "show", name, ignored_codes=["not_found"])
        # The only attachment of an unfinished restore is its own, which the next rollback removes.
        if disk and not disk["undo_snapshot"]:
            for gateway in set(disk["attachments"]) - attached_hosts:
                self._detach_gateway(name, gateway, "--if-unused")
