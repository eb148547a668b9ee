"""The Cinder driver under repeated, late, concurrent and interrupted calls."""

import contextlib
import json
import os
import signal
import sqlite3
import time
import uuid

import nbd
import psutil
import pytest
from cinderclient.exceptions import ClientException

import test_openstack
from local_cluster import GIB, MIB, wait_until
from nbd_io import connect_nbd
from openstack_cloud import INSTANCE_ID, delete_resources, get_nbd_uri, wait_for_status
from test_openstack import (create_volume_type, get_pool, get_settings, list_disk_names,
                            open_volume, retype_volume, verify_volume, write_random_data)

cloud, pytestmark = test_openstack.cloud, test_openstack.pytestmark


def start_cloud(cloud, **options):
    cloud.cluster.create("--metadata-servers", 1)
    cloud.start_cinder(**options)


def create_random_image(cloud):
    data = os.urandom(MIB)
    (cloud.directory / "image").write_bytes(data)
    return cloud.create_image(cloud.directory / "image", "raw"), data


@contextlib.contextmanager
def pause_nodes(cloud, *names):
    cloud.cluster.kill_nodes(*names, signal_number=signal.SIGSTOP)
    try:
        yield
    finally:
        cloud.cluster.kill_nodes(*names, signal_number=signal.SIGCONT)


def is_running(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.status() != psutil.STATUS_ZOMBIE
    return False


def get_connector(cloud, attachment):
    """Returns what Cinder passes to terminate_connection."""
    with contextlib.closing(sqlite3.connect(cloud.directory / "cinder.sqlite", 120)) as database:
        return json.loads(database.execute("SELECT connector FROM volume_attachment WHERE id = ?",
                                           [attachment["id"]]).fetchone()[0])


def test_detach_succeeds_only_after_the_fence(cloud):
    start_cloud(cloud, petal_timeout=5, petal_attempt_count=2)
    volume = cloud.create_volume()
    attachment = cloud.attach_volume(volume)
    for path in [cloud.directory / "petal.pem", cloud.cluster.config_path]:
        path.rename(path.with_suffix(".moved"))
        try:
            with pytest.raises(ClientException):
                cloud.detach_volume(attachment)
        finally:
            path.with_suffix(".moved").rename(path)

    with pause_nodes(cloud, "gateway-0", "storage-0", "storage-1"):
        for _ in range(2):
            with pytest.raises(ClientException):
                cloud.detach_volume(attachment)
        with pytest.raises(ClientException):
            cloud.cinder.volumes._action("os-force_detach", volume, {})
    cloud.cluster.run("status", "--wait")
    cloud.detach_volume(attachment)


def test_forgotten_attachment_prevents_the_deletion(cloud):
    start_cloud(cloud, petal_timeout=5, petal_attempt_count=2)
    volume = cloud.create_volume()
    uri = get_nbd_uri(cloud.attach_volume(volume))
    with connect_nbd(uri) as handle:
        handle.pwrite(b"in use", 0)
        volume.reset_state("available", "detached")
        with pause_nodes(cloud, "gateway-0"):
            volume.delete()
            wait_for_status(volume)
        assert handle.pread(6, 0) == b"in use"

    # An idle VM has no connection after a gateway restart.
    volume.delete()
    wait_for_status(volume)
    with connect_nbd(uri) as handle:
        assert handle.pread(6, 0) == b"in use"
    cloud.cinder.volumes._action("os-force_detach", volume, {})
    delete_resources(volume)
    assert list_disk_names(cloud) == []


def test_terminate_connection_ends_only_its_own_attachment(cloud):
    start_cloud(cloud)
    volume = cloud.create_volume()
    old = cloud.attach_volume(volume)
    old_connector = get_connector(cloud, old)
    cloud.detach_volume(old)
    new = cloud.attach_volume(volume)
    cloud.cinder.volumes.terminate_connection(volume, old_connector)
    assert cloud.show_disk(volume)["attachments"] == ["gateway-0"]

    # Concurrent deletions of two attachments both reach the driver while Cinder lists both.
    second = cloud.attach_destination(volume, "gateway-0")
    connectors = [get_connector(cloud, attachment) for attachment in [new, second]]
    for _ in range(2):
        cloud.cinder.volumes.terminate_connection(volume, connectors[0])
    assert cloud.show_disk(volume)["attachments"] == ["gateway-0"]
    cloud.cinder.volumes.terminate_connection(volume, connectors[1])
    assert cloud.show_disk(volume)["attachments"] == []


def test_no_host_stays_attached_after_its_attachment(cloud):
    cloud.cluster.create("--metadata-servers", 1, "--gateways", 2)
    cloud.start_cinder()
    volume = cloud.create_volume()
    attachment = cloud.attach_volume(volume)
    with pytest.raises(ClientException):
        cloud.cinder.attachments.update(attachment["id"], {"host": "gateway-1"})
    cloud.cinder.attachments.create(volume.id, None, INSTANCE_ID)
    cloud.cinder.volumes.initialize_connection(volume, {"host": "gateway-0"})
    cloud.detach_volume(attachment)
    assert cloud.show_disk(volume)["attachments"] == []


def test_reimage_keeps_snapshots(cloud):
    cloud.start_glance()
    start_cloud(cloud)
    image_id, image_data = create_random_image(cloud)
    volume = cloud.create_volume()
    data = write_random_data(cloud, volume)
    with cloud.hold_command("before", "snapshot create") as wait_until_held:
        snapshot = cloud.cinder.volume_snapshots.create(volume.id)
        wait_until_held()
        cloud.cinder.volumes.reimage(volume, image_id)
        # A reimage that does not wait for the snapshot finishes meanwhile.
        time.sleep(5)
    wait_for_status(snapshot)
    verify_volume(cloud, wait_for_status(volume), image_data)
    copy = cloud.create_volume(snapshot_id=snapshot.id)
    verify_volume(cloud, copy, data)

    create_volume_type(cloud, "gold", "3")
    assert retype_volume(volume, "gold") == "gold"
    assert cloud.cluster.run_json(
        "disk", "show", cloud.show_disk(copy)["parent"].partition("@")[0])["copy_count"] == 3
    volume.revert_to_snapshot(snapshot)
    verify_volume(cloud, wait_for_status(volume), data)
    assert get_settings(cloud, volume) == (3, 0, 0)
    cloud.cinder.volumes.reimage(volume, image_id)
    verify_volume(cloud, wait_for_status(volume), image_data)
    delete_resources(wait_for_status(snapshot))
    delete_resources(volume, copy)
    wait_until(lambda: list_disk_names(cloud) == [], "all disks are deleted")


def test_interrupted_reimage_leaves_one_complete_disk(cloud):
    cloud.start_glance()
    start_cloud(cloud)
    image_id, image_data = create_random_image(cloud)
    volume = cloud.create_volume()
    data = write_random_data(cloud, volume)
    for words, expected_data in [("disk limit image-", data), ("disk rename image-", image_data)]:
        with cloud.hold_command("before", words) as wait_until_held:
            cloud.cinder.volumes.reimage(volume, image_id)
            wait_until_held()
            cloud.kill_cinder()
        cloud.start_cinder()
        wait_until(lambda: list_disk_names(cloud) == [f"volume-{volume.id}"], "one disk is left")
        verify_volume(cloud, volume, expected_data)
        volume.reset_state("available")


def test_command_ends_with_the_driver_process(cloud):
    cloud.start_glance()
    start_cloud(cloud)
    image_id, _ = create_random_image(cloud)
    volume = cloud.create_volume()
    with cloud.hold_command("before", "disk import") as wait_until_held:
        cloud.cinder.volumes.reimage(volume, image_id)
        wait_until_held()
        commands = psutil.Process(cloud.cinder_process.pid).children()
        assert commands
        cloud.cinder_process.kill()
        wait_until(lambda: not any(map(is_running, commands)), "the held command ends")


def test_replacement_ignores_the_staged_disk_of_an_earlier_request(cloud):
    cloud.start_glance()
    start_cloud(cloud)
    image_id, image_data = create_random_image(cloud)
    volume = cloud.create_volume()
    snapshot_data = write_random_data(cloud, volume)
    snapshot = cloud.create_snapshot(volume)
    for words, start_request, expected_data in [
            ("disk import", lambda: cloud.cinder.volumes.reimage(volume, image_id), image_data),
            ("disk clone", lambda: volume.revert_to_snapshot(snapshot), snapshot_data)]:
        with cloud.hold_command("before", words) as wait_until_held:
            start_request()
            wait_until_held()
            cloud.cluster.run("disk", "create", f"image-volume-{volume.id}", "--size", "1G")
        wait_for_status(volume)
        verify_volume(cloud, volume, expected_data)


def test_cleanup_of_a_failed_creation_spares_the_next_attempt(cloud):
    start_cloud(cloud, scheduler_attempt_count=3)
    with cloud.hold_command("before", "disk show"):
        with cloud.hold_command("after", "disk create") as wait_until_held:
            volume = cloud.cinder.volumes.create(1)
            wait_until_held()
            # This fails the first attempt's next command.
            cloud.cluster.run("disk", "delete", f"volume-{volume.id}")
        # The second attempt either ends before the held cleanup, or waits for it.
        deadline = time.monotonic() + 5
        wait_until(lambda: volume.get() or volume.status == "available"
                   or time.monotonic() > deadline, "the second attempt has had time")
    wait_for_status(volume)
    # A clone waits for its source's lock, and so for the cleanup.
    cloud.create_volume(source_volid=volume.id)
    verify_volume(cloud, volume, write_random_data(cloud, volume))


def test_clone_ignores_the_disk_of_an_earlier_attempt(cloud):
    start_cloud(cloud)
    source = cloud.create_volume()
    data = write_random_data(cloud, source)
    with cloud.hold_command("before", "disk show") as wait_until_held:
        clone = cloud.cinder.volumes.create(1, source_volid=source.id)
        wait_until_held()
        cloud.cluster.run("disk", "create", f"volume-{clone.id}", "--size", "1G")
    verify_volume(cloud, wait_for_status(clone), data)


@pytest.mark.parametrize("is_flattened", [False, True])
def test_rescheduled_clone_keeps_the_content_before_a_revert(cloud, is_flattened):
    start_cloud(cloud, scheduler_attempt_count=3)
    source = cloud.create_volume()
    snapshot = cloud.create_snapshot(source)
    data = write_random_data(cloud, source)
    with contextlib.ExitStack() as after_hold:
        with cloud.hold_command("before", "disk limit") as wait_until_held:
            clone = cloud.cinder.volumes.create(1, source_volid=source.id)
            wait_until_held()
            source.revert_to_snapshot(snapshot)
            wait_for_status(source)
            if is_flattened:
                cloud.cluster.run("disk", "flatten", f"volume-{clone.id}")
            # This fails the held command, and so the first attempt.
            cloud.cluster.run("disk", "rename", f"volume-{clone.id}", "renamed")
            after_hold.enter_context(cloud.hold_command("after", "disk limit"))
        time.sleep(1)  # The held command no longer marks itself as held.
        (cloud.directory / "held").unlink(missing_ok=True)
        wait_until_held()
        cloud.cluster.run("disk", "rename", "renamed", f"volume-{clone.id}")
    verify_volume(cloud, wait_for_status(clone), data)
    assert "unknown disk" in cloud.read_log()


def test_extension_waits_for_an_accepted_snapshot(cloud):
    start_cloud(cloud)
    volume = cloud.create_volume()
    data = write_random_data(cloud, volume)
    with cloud.hold_command("before", "snapshot create") as wait_until_held:
        snapshot = cloud.cinder.volume_snapshots.create(volume.id)
        wait_until_held()
        cloud.cinder.volumes.extend(volume, 2)
        time.sleep(3)  # An extension that does not wait ends meanwhile.
    wait_for_status(volume)
    verify_volume(cloud, cloud.create_volume(snapshot_id=wait_for_status(snapshot).id), data)
    verify_volume(cloud, volume, data, size_gib=2)


def test_extension_does_not_wait_for_the_flatten_of_a_clone(cloud):
    start_cloud(cloud, petal_max_clone_depth=0)
    volume = cloud.create_volume()
    with cloud.hold_command("before", "disk flatten") as wait_until_held:
        clone = cloud.cinder.volumes.create(1, source_volid=volume.id)
        wait_until_held()
        cloud.cinder.volumes.extend(volume, 2)
        wait_for_status(volume)
    assert cloud.show_disk(wait_for_status(clone))["size_bytes"] == GIB


def test_volume_is_usable_after_a_failed_extension_that_took_effect(cloud):
    start_cloud(cloud)
    volume = cloud.create_volume()
    data = write_random_data(cloud, volume)
    cloud.cluster.run("disk", "resize", f"volume-{volume.id}", "--size", "3G")
    verify_volume(cloud, cloud.create_volume(source_volid=volume.id), data, size_gib=3)
    cloud.cinder.volumes.extend(volume, 2)
    verify_volume(cloud, wait_for_status(volume), data, size_gib=3)


def test_disk_of_a_failed_creation_is_deleted_with_its_volume(cloud):
    start_cloud(cloud, scheduler_attempt_count=2, petal_attempt_count=1, petal_timeout=3)
    with cloud.hold_command("after", "disk create") as wait_until_held:
        volume = cloud.cinder.volumes.create(1)
        wait_until_held()
        wait_until(lambda: list_disk_names(cloud), "the disk exists")
        cloud.cluster.kill_nodes("metadata-0")
    wait_for_status(volume, "error")
    cloud.kill_cinder()
    cloud.cluster.manage("start-node", "metadata-0")
    cloud.cluster.wait_until_healthy()
    cloud.start_cinder()
    time.sleep(7)  # Two periods of the driver's cleanup.
    assert list_disk_names(cloud), "only the volume's deletion may delete its disk"
    foreign_name = f"volume-{uuid.uuid4()}"
    cloud.cluster.run("disk", "create", foreign_name, "--size", "1M")
    delete_resources(volume)
    wait_until(lambda: list_disk_names(cloud) == [foreign_name],
               "only the disk of another cloud remains")


def test_cleanup_loads_only_the_deleted_volumes_that_have_a_disk(cloud):
    start_cloud(cloud)
    # The driver queries 500 IDs at a time, in ascending order.
    *foreign_ids, failed_id = sorted(str(uuid.uuid4()) for _ in range(501))
    for volume_id in [*foreign_ids, failed_id]:
        cloud.cluster.run("disk", "create", f"volume-{volume_id}", "--size", "1M")
    with contextlib.closing(sqlite3.connect(cloud.directory / "cinder.sqlite", 120)) as database:
        # A query that returns the second row fails, because its created_at is invalid.
        database.executemany(
            "INSERT INTO volumes (id, created_at, deleted, status, size, volume_type_id, use_quota)"
            " VALUES (?, ?, 1, 'deleted', 1, (SELECT id FROM volume_types), 1)",
            [(failed_id, None), (str(uuid.uuid4()), "invalid")])
        database.commit()
    wait_until(lambda: set(list_disk_names(cloud)) == {f"volume-{name}" for name in foreign_ids},
               "only the disks of another cloud remain")


def test_retype_keeps_the_copies_of_descendants(cloud):
    start_cloud(cloud)
    create_volume_type(cloud, "gold", "3")
    source = cloud.create_volume(volume_type="gold")
    child = cloud.create_volume(source_volid=source.id)
    grandchild = cloud.create_volume(source_volid=child.id)
    for volume in [child, source]:
        assert retype_volume(volume, "__DEFAULT__") == "__DEFAULT__"
        assert get_settings(cloud, grandchild) == (3, 0, 0)
    delete_resources(grandchild)
    wait_until(lambda: [cloud.show_disk(volume)["own_copy_count"]
                        for volume in [source, child]] == [2, 2], "the third copies are removed")


def test_interrupted_retype_is_undone(cloud):
    start_cloud(cloud)
    create_volume_type(cloud, "gold", "3", total_iops_sec="5000")
    volume = cloud.create_volume(volume_type="gold")
    with cloud.hold_command("after", "disk set") as wait_until_held:
        volume.retype("__DEFAULT__", "never")
        wait_until_held()
        cloud.kill_cinder()
    assert get_settings(cloud, volume) == (2, 0, 0)
    cloud.start_cinder()
    wait_until(lambda: get_settings(cloud, volume) == (3, 5000, 0), "the disk has its type again")
    volume.get()
    assert volume.volume_type == "gold"


def test_hidden_disk_is_deleted_after_a_flatten_that_the_driver_did_not_await(cloud):
    start_cloud(cloud)
    source = cloud.create_volume()
    data = write_random_data(cloud, source)
    clone = cloud.create_volume(source_volid=source.id)
    delete_resources(source)
    cloud.cluster.run("disk", "flatten", f"volume-{clone.id}")
    wait_until(lambda: list_disk_names(cloud) == [f"volume-{clone.id}"], "the source is deleted")
    verify_volume(cloud, clone, data)


def test_volume_is_deleted_after_a_crash_in_its_revert(cloud):
    start_cloud(cloud)
    volume = cloud.create_volume()
    with open_volume(cloud, volume) as handle:
        data = os.urandom(16 * MIB)
        handle.pwrite(data, 0)
        snapshot = cloud.create_snapshot(volume)
        handle.pwrite(os.urandom(len(data)), 0)
    clone = cloud.create_volume(snapshot_id=snapshot.id)
    cloud.cluster.run("disk", "limit", f"volume-{volume.id}", "--bandwidth", "64K")
    volume.revert_to_snapshot(snapshot)
    wait_until(lambda: cloud.show_disk(volume)["owner"], "the rollback writes")
    cloud.kill_cinder()
    cloud.cluster.run("disk", "limit", f"volume-{volume.id}", "--clear")
    cloud.start_cinder()
    volume.reset_state("available")
    snapshot.reset_state("available")
    cloud.cinder.volumes.delete(volume, cascade=True)
    with pytest.raises(ClientException, match="HTTP 404"):
        wait_for_status(volume, "deleted")
    verify_volume(cloud, clone, data)
    delete_resources(clone)
    wait_until(lambda: list_disk_names(cloud) == [], "all disks are deleted")


def test_scheduler_avoids_a_cluster_above_99_percent(cloud):
    cloud.cluster.create("--metadata-servers", 1, "--device-size", "128M", server_count=4)
    cloud.start_cinder()
    usable_bytes = cloud.cluster.run_json("status")["usable_bytes"]
    with open_volume(cloud, cloud.create_volume()) as handle, contextlib.suppress(nbd.Error):
        for offset in range(0, int(usable_bytes * 0.995), MIB // 4):
            handle.pwrite(os.urandom(MIB // 4), offset)
    wait_until(lambda: get_pool(cloud).free_capacity_gb * GIB < usable_bytes / 100,
               "the scheduler knows the fill")
    wait_for_status(cloud.cinder.volumes.create(1), "error")
    assert "No valid backend was found" in cloud.read_log()
