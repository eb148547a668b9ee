"""Nova's libvirt volume driver, which nova.patch registers. It needs no petal credential."""

from typing import Any

from lxml import etree
from nova.virt.libvirt import config
from nova.virt.libvirt.volume import volume

RECONNECT_DELAY_SECONDS = 630


class PetalDiskConfig(config.LibvirtConfigGuestDisk):  # type: ignore[misc]
    """Adds the settings that keep a gateway restart from causing I/O errors in the guest."""

    def format_dom(self) -> Any:
        disk = super().format_dom()
        disk.find("driver").attrib.update({"error_policy": "stop", "rerror_policy": "stop"})
        etree.SubElement(disk.find("source"), "reconnect", delay=str(RECONNECT_DELAY_SECONDS))
        return disk


class LibvirtPetalVolumeDriver(volume.LibvirtBaseVolumeDriver):  # type: ignore[misc]
    """QEMU connects to the socket that Cinder's attachment has created on this host."""

    def __init__(self, host: Any) -> None:
        super().__init__(host, is_block_dev=False)

    def get_config(self, connection_info: Any, disk_info: Any) -> PetalDiskConfig:
        disk = PetalDiskConfig()
        disk.__dict__.update(vars(super().get_config(connection_info, disk_info)))
        disk.source_type = "network"
        disk.source_protocol = "nbd"
        disk.source_name = connection_info["data"]["export_name"]
        disk.source_socket = connection_info["data"]["socket"]
        return disk
