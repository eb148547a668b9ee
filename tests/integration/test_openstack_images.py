"""No content of a volume or image chooses the format in which the Cinder driver reads it."""

import gzip
import os

import pytest

import test_openstack
from local_cluster import MIB, run_checked
from openstack_cloud import wait_for_status
from test_openstack import open_volume, verify_volume

cloud, pytestmark = test_openstack.cloud, test_openstack.pytestmark


def build_vmdk_descriptor(path):
    return ('# Disk DescriptorFile\nversion=1\nCID=fffffffe\nparentCID=ffffffff\n'
            f'createType="monolithicFlat"\nRW 1 FLAT "{path}" 0\n').encode().ljust(4096, b"\n")


def convert_data(directory, data, image_format, *options):
    (directory / "data").write_bytes(data)
    run_checked("qemu-img", "convert", "-f", "raw", "-O", image_format, *options, "data", "image",
                cwd=directory)
    return (directory / "image").read_bytes()


def check_upload(cloud, data, disk_format, qemu_format, container_format="bare"):
    volume = cloud.create_volume()
    with open_volume(cloud, volume) as handle:
        handle.pwrite(data, 0)
    _, response = volume.upload_to_image(False, "copy", container_format, disk_format, "private",
                                         False)
    wait_for_status(volume)
    image_path, expected_path = cloud.directory / "upload", cloud.directory / "expected"
    cloud.download_image(response["os-volume_upload_image"]["image_id"], image_path)
    if container_format == "compressed":
        image_path.write_bytes(gzip.decompress(image_path.read_bytes()))
    expected_path.write_bytes(data)
    run_checked("qemu-img", "compare", "-f", qemu_format, "-F", "raw", image_path, expected_path)


def reimage_volume(cloud, volume, image, disk_format, container_format="bare"):
    (cloud.directory / "image").write_bytes(image)
    image_id = cloud.create_image(cloud.directory / "image", disk_format, container_format)
    volume.reset_state("available")
    cloud.cinder.volumes.reimage(volume, image_id)
    return volume


@pytest.fixture
def host_file(cloud):
    cloud.start_glance()
    cloud.cluster.create("--metadata-servers", 1)
    cloud.start_cinder()
    (cloud.directory / "host-file").write_bytes(os.urandom(MIB))
    return cloud.directory / "host-file"


def test_upload_has_the_bytes_of_the_volume(cloud, host_file):
    descriptor = build_vmdk_descriptor(host_file)
    nested_image = convert_data(cloud.directory, os.urandom(MIB), "qcow2")
    check_upload(cloud, descriptor, "qcow2", "qcow2")
    check_upload(cloud, nested_image, "qcow2", "qcow2", "compressed")
    check_upload(cloud, nested_image, "vmdk", "vmdk")
    check_upload(cloud, descriptor, "vhd", "vpc")


def test_download_uses_the_declared_format(cloud, host_file):
    volume = cloud.create_volume()
    descriptor = build_vmdk_descriptor(host_file)
    for disk_format in ["ami", "raw"]:
        reimage_volume(cloud, volume, descriptor, disk_format)
        verify_volume(cloud, wait_for_status(volume), descriptor)

    data = os.urandom(MIB)
    for disk_format in ["vmdk", "vdi"]:
        image = gzip.compress(convert_data(cloud.directory, data, disk_format), compresslevel=1)
        reimage_volume(cloud, volume, image, disk_format, "compressed")
        verify_volume(cloud, wait_for_status(volume), data)

    qcow2_image = convert_data(cloud.directory, bytes(MIB), "qcow2")
    external_images = [
        convert_data(cloud.directory, bytes(MIB), "qcow2", "-o", options) for options in
        [f"backing_file={host_file},backing_fmt=raw", f"data_file={host_file}"]]
    truncated_image = convert_data(cloud.directory, os.urandom(2 * MIB), "qcow2")[:-MIB]
    for image, disk_format in [(descriptor, "vmdk"), (descriptor, "qcow2"), (qcow2_image, "ami"),
                               (truncated_image, "qcow2"),
                               *((image, "qcow2") for image in external_images)]:
        wait_for_status(reimage_volume(cloud, volume, image, disk_format), "error")
    verify_volume(cloud, volume, data)


def test_converted_image_gets_the_slot_count_of_the_volume_size(cloud):
    cloud.start_glance()
    cloud.cluster.create("--metadata-servers", 1)
    cloud.start_cinder()
    # A disk of over 2 TiB has more than the default of 32 slots.
    volume = cloud.create_volume(size=2100)
    data = os.urandom(MIB)
    reimage_volume(cloud, volume, convert_data(cloud.directory, data, "qcow2"), "qcow2")
    with open_volume(cloud, wait_for_status(volume)) as handle:
        assert handle.get_size() == 2100 * 1024 * MIB
        assert handle.pread(2 * MIB, 0) == data + bytes(MIB)
    assert len(cloud.show_disk(volume)["segments"]) > 32
