"""Standard NBD clients use disks of a real cluster."""

import filecmp
import json
import random
from concurrent.futures import ThreadPoolExecutor

from local_cluster import GIB, KIB, MIB, REPOSITORY, run_checked, wait_until
from nbd_io import connect_nbd, has_pattern, open_nbd, send_read, write_pattern


def test_ext4_image_comes_out_identical(cluster, tmp_path):
    content = tmp_path / "content"
    content.mkdir()
    run_checked("cp", "-r", REPOSITORY / "src", content)
    (content / "random").write_bytes(random.Random(1).randbytes(40 * MIB))
    image, copy = tmp_path / "image", tmp_path / "copy"
    run_checked("mkfs.ext4", "-q", "-d", content, image, "128M")
    uri = cluster.create_attached_disk("image", "128M")
    # The image's holes must replace earlier data.
    write_pattern(uri, seed=2, offset=100 * MIB)

    run_checked("qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", image, uri)
    cluster.manage("down")
    cluster.manage("up")
    run_checked("nbdcopy", uri, copy)

    assert filecmp.cmp(image, copy, shallow=False)
    run_checked("e2fsck", "-fn", copy)


def test_fio_verifies_its_writes(cluster, tmp_path):
    uri = cluster.create_attached_disk("fio", "64M")
    report_path = tmp_path / "fio.json"
    run_checked("fio", "--name=verify", "--ioengine=nbd", f"--uri={uri}", "--rw=randwrite",
                "--bsrange=512-128k", "--iodepth=16", "--numjobs=4", "--size=16M",
                "--offset_increment=16M", "--verify=crc32c", "--verify_fatal=1",
                "--group_reporting", "--output-format=json", f"--output={report_path}",
                cwd=tmp_path)
    job = json.loads(report_path.read_text())["jobs"][0]
    assert job["error"] == 0
    assert job["read"]["io_bytes"] == job["write"]["io_bytes"] >= 32 * MIB


def test_200_gb_disk_takes_no_space_until_written(cluster):
    def get_allocated_bytes():
        devices = cluster.directory.glob("storage-*/data/device-*")
        return sum(device.stat().st_blocks * 512 for device in devices)

    initial_bytes = get_allocated_bytes()
    uri = cluster.create_attached_disk("large", "200G")
    with connect_nbd(uri) as handle:
        assert handle.get_size() == 200 * GIB
        assert handle.pread(MIB, 123 * GIB) == bytes(MIB)
    status = cluster.run_json("status")
    assert (status["provisioned_bytes"], status["used_bytes"]) == (200 * GIB, 0)
    assert get_allocated_bytes() - initial_bytes < 4 * MIB

    write_pattern(uri, seed=1, offset=200 * GIB - MIB, length=MIB)
    assert has_pattern(uri, seed=1, offset=200 * GIB - MIB, length=MIB)
    extents = json.loads(run_checked("nbdinfo", "--map", "--json", uri))
    assert sum(extent["length"] for extent in extents if extent["type"] == 0) == MIB
    wait_until(lambda: cluster.run_json("status")["used_bytes"] == 2 * MIB,
               "the status counts two copies of the data")


def test_gateway_serves_hundreds_of_disks(cluster):
    names = [f"vm-{index}" for index in range(300)]
    with ThreadPoolExecutor(8) as executor:
        uris = list(executor.map(lambda name: cluster.create_attached_disk(name, "200G"), names))
    for seed, uri in enumerate(uris):
        write_pattern(uri, seed, offset=seed * 256 * KIB, length=8 * KIB)
    cluster.kill_nodes("gateway-0")
    cluster.manage("start-node", "gateway-0")
    for seed, uri in enumerate(uris):
        assert has_pattern(uri, seed, offset=seed * 256 * KIB, length=8 * KIB), uri
    assert sorted(disk["name"] for disk in cluster.run_json("disk", "list")) == sorted(names)


def test_requests_before_a_disconnect_are_answered_while_another_client_connects(cluster):
    cluster.run("disk", "create", "disk", "--size", "8M")
    cluster.run("disk", "limit", "disk", "--bandwidth", "64K")
    uri = cluster.attach_disk("disk")
    handle = open_nbd(uri)
    requests = [send_read(handle, 0, 2 * MIB) for _ in range(2)]
    # libnbd shuts down its sending side after NBD_CMD_DISC, and keeps reading replies.
    handle.aio_disconnect()
    run_checked("nbdinfo", "--size", uri)
    cluster.run("disk", "limit", "disk", "--clear")
    assert all(request.wait_for_reply() for request in requests)
