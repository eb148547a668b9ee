"""Builds libvirt XML with the code of Nova's libvirt driver.

Each input line is a JSON array of a function's name and arguments. Each output line is a result.
"""

import json
import sys
from typing import Any

import nova.conf
from lxml import etree
from nova import objects

objects.register_all()
from nova.virt import fake  # noqa: E402
from nova.virt.libvirt import driver, guest, migration  # noqa: E402
from nova.volume import cinder  # noqa: E402

nova.conf.CONF([], default_config_files=[])
nova.conf.CONF.set_override("virt_type", "qemu", "libvirt")
nova.conf.CONF.set_override("connection_uri", sys.argv[1], "libvirt")
DRIVER = driver.LibvirtDriver(fake.FakeVirtAPI())
INSTANCE = objects.Instance(flavor=objects.Flavor(extra_specs={}), system_metadata={},
                            image_ref=None)


def get_connection_info(attachment: dict[str, Any]) -> Any:
    serial = attachment["volume_id"]
    return cinder._translate_attachment_ref(attachment)["connection_info"] | {"serial": serial}


def build_disk_config(attachment: dict[str, Any], device: str) -> Any:
    return DRIVER._get_volume_config(INSTANCE, get_connection_info(attachment),
                                     {"type": "disk", "bus": "virtio", "dev": device})


def format_disk(attachment: dict[str, Any]) -> Any:
    return build_disk_config(attachment, "vda").to_xml()


def get_guest(name: str) -> Any:
    return guest.Guest(DRIVER._host.get_connection().lookupByName(name))


def attach_disk(name: str, attachment: dict[str, Any], device: str) -> None:
    get_guest(name).attach_device(build_disk_config(attachment, device), live=True)


def detach_disk(name: str, device: str) -> None:
    get_guest(name).detach_device(get_guest(name).get_disk(device), live=True)


def format_migrated_domain(name: str, attachment: dict[str, Any]) -> Any:
    volume = objects.LibvirtLiveMigrateBDMInfo(serial=attachment["volume_id"], bus="virtio",
                                               dev="vda", type="disk")
    volume.connection_info = get_connection_info(attachment)
    domain = migration._update_volume_xml(
        etree.fromstring(get_guest(name).get_xml_desc(dump_migratable=True)),
        objects.LibvirtLiveMigrateData(bdms=[volume]), INSTANCE, DRIVER._get_volume_config)
    return etree.tostring(domain, encoding="unicode")


for function_name, *arguments in map(json.loads, sys.stdin):
    print(json.dumps(globals()[function_name](*arguments)), flush=True)
