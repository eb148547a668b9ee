"""The Cinder and Nova drivers of the Debian package, under real OpenStack services.

Cinder takes seconds to start, so each test runs several check_ functions on one cloud.
"""

import contextlib
import os
import signal

import nbd
import pytest
from cinderclient.exceptions import ClientException

from libvirt_host import DOMAIN_NAME, run_libvirt_host
from linux_guest import Guest
from local_cluster import GIB, MIB, PETAL_BINARY, run_checked, wait_until
from nbd_io import connect_nbd
from openstack_cloud import Cloud, delete_resources, get_nbd_uri, wait_for_status
from test_guest_database import verify_disk, wait_for_commits

pytestmark = pytest.mark.skipif(b"__asan_init" in PETAL_BINARY.read_bytes(),
                                reason="only the optimized build is packaged")


@pytest.fixture
def cloud(new_cluster, tmp_path):
    with Cloud(new_cluster, tmp_path / "cloud") as cloud:
        yield cloud


@contextlib.contextmanager
def open_volume(cloud, volume):
    attachment = cloud.attach_volume(volume)
    with connect_nbd(get_nbd_uri(attachment)) as handle:
        yield handle
    cloud.detach_volume(attachment)


def write_random_data(cloud, volume):
    data = os.urandom(MIB)
    with open_volume(cloud, volume) as handle:
        handle.pwrite(data, 0)
    return data


def verify_volume(cloud, volume, data, size_gib=1):
    path = cloud.directory / "export"
    result = cloud.cluster.run_json("disk", "export", f"volume-{volume.id}", path, "--overwrite")
    assert (result["size_bytes"], result["data_bytes"]) == (size_gib * GIB, len(data))
    with path.open("rb") as file:
        is_equal = file.read(len(data)) == data
    assert is_equal


def list_disk_names(cloud):
    return [disk["name"] for disk in cloud.cluster.run_json("disk", "list")]


def create_volume_type(cloud, name, copies, **limits):
    volume_type = cloud.cinder.volume_types.create(name)
    volume_type.set_keys({"petal:copies": copies})
    if limits:
        qos = cloud.cinder.qos_specs.create(name, {"consumer": "back-end", **limits})
        cloud.cinder.qos_specs.associate(qos, volume_type.id)


def retype_volume(volume, type_name):
    volume.retype(type_name, "never")
    return wait_for_status(volume).volume_type


def get_settings(cloud, volume):
    disk = cloud.show_disk(volume)
    limits = disk["limits"] or {}
    return disk["copy_count"], limits.get("iops", 0), limits.get("bytes_per_second", 0)


def get_pool(cloud):
    return cloud.cinder.pools.list(detailed=True)[0]


def check_clones_outlive_their_sources(cloud):
    source = cloud.create_volume()
    old_data, new_data = os.urandom(MIB), os.urandom(MIB)
    with open_volume(cloud, source) as handle:
        handle.pwrite(old_data, 0)
        snapshot = cloud.create_snapshot(source)
        handle.pwrite(new_data, 0)
        attached_clone = cloud.create_volume(source_volid=source.id)
    detached_clone = cloud.create_volume(source_volid=source.id)
    source.revert_to_snapshot(snapshot)
    reverted_clone = cloud.create_volume(source_volid=wait_for_status(source).id)
    child = cloud.create_volume(2, snapshot_id=wait_for_status(snapshot).id)
    grandchild = cloud.create_volume(2, source_volid=child.id)
    flattened = cloud.create_volume(2, source_volid=grandchild.id)
    assert cloud.show_disk(grandchild)["parent"] and not cloud.show_disk(flattened)["parent"]

    delete_resources(snapshot)
    delete_resources(source, child)
    assert f"cinder-hidden-volume-{source.id}" in list_disk_names(cloud)
    cloud.cinder.volumes.extend(grandchild, 3)
    verify_volume(cloud, wait_for_status(grandchild), old_data, 3)
    verify_volume(cloud, flattened, old_data, 2)
    verify_volume(cloud, attached_clone, new_data)
    verify_volume(cloud, detached_clone, new_data)
    verify_volume(cloud, reverted_clone, old_data)
    delete_resources(attached_clone, detached_clone, reverted_clone, grandchild, flattened)
    assert list_disk_names(cloud) == []


def check_volume_types(cloud):
    create_volume_type(cloud, "gold", "3", total_iops_sec="5000", total_bytes_sec=str(GIB))
    source = cloud.create_volume(volume_type="gold")
    assert get_settings(cloud, source) == (3, 5000, GIB)
    data = write_random_data(cloud, source)
    assert retype_volume(source, "__DEFAULT__") == "__DEFAULT__"
    assert get_settings(cloud, source) == (2, 0, 0)
    clone = cloud.create_volume(source_volid=source.id)
    assert retype_volume(clone, "gold") == "gold"
    assert get_settings(cloud, clone) == (3, 5000, GIB)
    verify_volume(cloud, clone, data)
    create_volume_type(cloud, "invalid", "1")
    invalid = wait_for_status(cloud.cinder.volumes.create(1, volume_type="invalid"), "error")
    assert "expected petal:copies=2 or 3" in cloud.read_log()
    delete_resources(source, clone, invalid)
    assert list_disk_names(cloud) == []


def check_images(cloud):
    data = os.urandom(MIB // 2)
    (cloud.directory / "raw").write_bytes(data)
    run_checked("qemu-img", "convert", "-O", "qcow2", "raw", "qcow2", cwd=cloud.directory)
    image_id = cloud.create_image(cloud.directory / "qcow2", "qcow2")
    first = cloud.create_volume(2, imageRef=image_id)
    verify_volume(cloud, first, data, 2)
    second, third = [cloud.cinder.volumes.create(1, imageRef=image_id) for _ in range(2)]
    verify_volume(cloud, wait_for_status(second), data)
    assert cloud.show_disk(second)["parent"] == cloud.show_disk(wait_for_status(third))["parent"]
    assert cloud.show_disk(second)["parent"]

    new_data = write_random_data(cloud, second)
    _, response = second.upload_to_image(False, "copy", "bare", "qcow2", "private", False)
    wait_for_status(second)
    old_clone = cloud.create_volume(2, source_volid=first.id)
    cloud.cinder.volumes.reimage(first, response["os-volume_upload_image"]["image_id"])
    verify_volume(cloud, wait_for_status(first), new_data, 2)
    verify_volume(cloud, third, data)

    # Both the old and the new disk of the reimaged volume have a clone.
    new_clone = cloud.create_volume(2, source_volid=first.id)
    delete_resources(first)
    verify_volume(cloud, old_clone, data, 2)
    verify_volume(cloud, new_clone, new_data, 2)


def test_volume_operations(cloud):
    cloud.start_glance()
    cloud.cluster.create("--metadata-servers", 1)
    cloud.start_cinder(petal_max_clone_depth=2)
    usable_bytes = cloud.cluster.run_json("status")["usable_bytes"]
    assert get_pool(cloud).total_capacity_gb * GIB == usable_bytes
    check_clones_outlive_their_sources(cloud)
    check_volume_types(cloud)
    check_images(cloud)


def check_command_is_repeated_after_a_timeout(cloud):
    cloud.cluster.kill_nodes("metadata-0", signal_number=signal.SIGSTOP)
    try:
        volume = cloud.cinder.volumes.create(1)
        wait_until(lambda: f"Repeating `petal disk create volume-{volume.id}" in cloud.read_log(),
                   "the first attempt times out")
    finally:
        cloud.cluster.kill_nodes("metadata-0", signal_number=signal.SIGCONT)
    wait_for_status(volume)
    assert list_disk_names(cloud) == [f"volume-{volume.id}"]
    return volume


def check_attachments(cloud, volume):
    with pytest.raises(ClientException):
        cloud.attach_volume(volume, "host-without-gateway")
    old, new = cloud.attach_volume(volume), cloud.attach_destination(volume, "gateway-0")
    cloud.detach_volume(old)
    with connect_nbd(get_nbd_uri(new)) as handle:
        # An operator makes Cinder forget an attachment that is in use.
        volume.reset_state("available", "detached")
        with pytest.raises(ClientException):
            cloud.attach_volume(volume, "gateway-1")
        volume.delete()
        wait_for_status(volume)
        handle.pwrite(b"in use", 0)

    attachment = cloud.attach_volume(volume, "gateway-1")
    assert cloud.show_disk(volume)["attachments"] == ["gateway-1"]
    with connect_nbd(get_nbd_uri(attachment)) as handle:
        handle.pwrite(b"evacuated", 0)
    cloud.cluster.stop_node("gateway-1")
    cloud.detach_volume(attachment)
    with open_volume(cloud, volume) as handle:
        assert handle.pread(9, 0) == b"evacuated"


def check_full_cluster(cloud, volume):
    with open_volume(cloud, volume) as handle, pytest.raises(nbd.Error, match="No space"):
        for offset in range(0, GIB, MIB // 8):
            handle.pwrite(os.urandom(MIB // 8), offset)
    wait_until(lambda: get_pool(cloud).free_capacity_gb < MIB / 2 / GIB, "the pool is full")
    refused = wait_for_status(cloud.cinder.volumes.create(1), "error")
    delete_resources(volume, refused)
    wait_until(lambda: get_pool(cloud).free_capacity_gb > 50 * MIB / GIB, "the pool is empty")
    for thin_volume in [cloud.cinder.volumes.create(1) for _ in range(3)]:
        wait_for_status(thin_volume)


def check_failed_retype_changes_nothing(cloud):
    volume = cloud.create_volume()
    create_volume_type(cloud, "three-servers", "3", total_iops_sec="100")
    assert retype_volume(volume, "three-servers") == "__DEFAULT__"
    assert get_settings(cloud, volume) == (2, 0, 0)


def test_failures(cloud):
    cloud.cluster.create("--metadata-servers", 1, "--gateways", 2, "--device-size", "64M",
                         server_count=2)
    cloud.start_cinder(petal_timeout=2, petal_attempt_count=60)
    volume = check_command_is_repeated_after_a_timeout(cloud)
    check_attachments(cloud, volume)
    check_full_cluster(cloud, volume)
    check_failed_retype_changes_nothing(cloud)


def test_instance_survives_a_server_failure_and_a_live_migration(cloud, tmp_path):
    cloud.cluster.create("--metadata-servers", 1, "--gateways", 2)
    with run_libvirt_host() as source, run_libvirt_host() as destination:
        call_nova = cloud.start_nova(source.uri)
        cloud.start_cinder()
        guest = Guest(tmp_path)
        template = cloud.create_volume()
        template_attachment = cloud.attach_volume(template)
        guest.install_root(get_nbd_uri(template_attachment), "database-init", ["/usr/bin/sqlite3"])
        volume = cloud.create_volume(snapshot_id=cloud.create_snapshot(template).id)
        old_attachment = cloud.attach_volume(volume)
        source.start_guest(guest, call_nova("format_disk", old_attachment))
        wait_for_commits(guest)
        cloud.cluster.stop_node("storage-0")
        wait_for_commits(guest)

        call_nova("attach_disk", DOMAIN_NAME, template_attachment, "vdb")
        assert template.id in source.run_virsh("domblklist", DOMAIN_NAME)
        call_nova("detach_disk", DOMAIN_NAME, "vdb")
        wait_until(lambda: template.id not in source.run_virsh("domblklist", DOMAIN_NAME),
                   "the guest releases the disk")

        cloud.cinder.volumes.extend(volume, 2)
        assert wait_for_status(volume, "in-use").size == 2
        new_attachment = cloud.attach_destination(volume, "gateway-1")
        domain = call_nova("format_migrated_domain", DOMAIN_NAME, new_attachment)
        source.run_virsh("migrate", "--live", "--xml", source.write_xml(domain), DOMAIN_NAME,
                         destination.uri, f"unix://{destination.directory}/migration")
        cloud.detach_volume(old_attachment)
        wait_for_commits(guest)
        assert f"capacity={2 * GIB}" in destination.run_virsh("domstats", "--block", DOMAIN_NAME)
    assert cloud.show_disk(volume)["attachments"] == ["gateway-1"]
    verify_disk(guest, get_nbd_uri(new_attachment))
