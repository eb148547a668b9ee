"""Importing and exporting raw images, growth, and the return of space."""

import bz2
import gzip
import lzma
import random
import re
import signal
import struct
import subprocess

import nbd
import pytest

from local_cluster import (GIB, KIB, MIB, PETAL_BINARY, TIMEOUT_SECONDS, run_checked, run_process,
                           wait_until)
from nbd_io import PATTERN_LENGTH, connect_nbd, has_pattern, write_pattern

DATA = random.Random(1).randbytes(3 * MIB)
# Has blocks of zeros, and a size that is not a multiple of 4 KiB.
IMAGE = DATA + bytes(2 * MIB) + DATA[:8 * KIB] + bytes(4 * KIB) + DATA[:512]


def start_petal(cluster, *arguments):
    return subprocess.Popen(
        [PETAL_BINARY, "--config", cluster.config_path, "--timeout", "120", *arguments],
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE)


def list_disk_names(cluster):
    return [disk["name"] for disk in cluster.run_json("disk", "list")]


def test_sparse_file_round_trip(cluster, tmp_path):
    source, target = tmp_path / "source.raw", tmp_path / "target.raw"
    with source.open("wb") as file:
        file.write(IMAGE)
        file.seek(50 * GIB)
        file.write(DATA)
        file.truncate(100 * GIB)
    data_bytes = 2 * len(DATA) + 12 * KIB
    expected = {"name": "vm", "size_bytes": 100 * GIB, "data_bytes": data_bytes}
    assert cluster.run_json("disk", "import", source, "vm") == expected
    wait_until(lambda: cluster.run_json("disk", "show", "vm")["used_bytes"] == data_bytes,
               "the disk uses exactly the image's data")
    assert cluster.run_json("disk", "export", "vm", target) == expected
    assert target.stat().st_size == 100 * GIB
    assert target.stat().st_blocks * 512 < data_bytes + MIB
    with target.open("rb") as file:
        assert file.read(len(IMAGE)) == IMAGE
        file.seek(50 * GIB)
        assert file.read(len(DATA)) == DATA
    assert cluster.run_json("snapshot", "list", "vm") == []
    assert "already exists" in cluster.get_error("disk", "import", source, "vm")


def test_pipe_round_trip(cluster):
    importer = start_petal(cluster, "disk", "import", "-", "vm",
                           "--expected-size", str(len(IMAGE + b"tail")))
    importer.communicate(IMAGE + b"tail", timeout=TIMEOUT_SECONDS)
    exporter = start_petal(cluster, "disk", "export", "vm", "-")
    assert exporter.communicate(timeout=TIMEOUT_SECONDS)[0] == IMAGE + b"tail".ljust(512, b"\0")
    assert (importer.returncode, exporter.returncode) == (0, 0)

    importer = start_petal(cluster, "disk", "import", "-", "short", "--expected-size", "1G")
    assert b"--expected-size" in importer.communicate(IMAGE, timeout=TIMEOUT_SECONDS)[1]
    assert list_disk_names(cluster) == ["vm"]


def test_export_to_another_name_of_standard_output_writes_only_the_image(cluster):
    cluster.run("disk", "create", "vm", "--size", "4K")
    assert cluster.run("disk", "export", "vm", "/dev/fd/1") == "\0" * 4 * KIB


def test_import_of_another_format_needs_the_raw_flag(cluster, tmp_path):
    source = tmp_path / "image"
    contents = {"gzip": gzip.compress(DATA), "xz": lzma.compress(DATA[:KIB])}
    contents["bzip2"] = bz2.compress(DATA[:KIB])
    run_checked("tar", "-cf", source, __file__)
    contents["tar"] = source.read_bytes()
    for name in ["qcow2", "VMDK", "VDI", "QED", "VHD", "VHDX"]:
        driver = "vpc" if name == "VHD" else name.lower()
        run_checked("qemu-img", "create", "-f", driver, source, "1M")
        contents[name] = source.read_bytes()
    for name, content in contents.items():
        source.write_bytes(content)
        result = run_process(PETAL_BINARY, "--config", cluster.config_path,
                             "disk", "import", source, "vm")
        assert result.returncode == 1 and f"has the {name} format" in result.stderr, result
    assert list_disk_names(cluster) == []
    cluster.run("disk", "import", source, "vm", "--raw")
    assert list_disk_names(cluster) == ["vm"]


def test_import_refuses_an_image_that_is_shorter_than_its_partition_table(cluster, tmp_path):
    def make_mbr(partition_type, sector_count):
        entry = struct.pack("<B3xB3xII", 0, partition_type, 1, sector_count)
        return bytes(446) + entry + bytes(48) + b"\x55\xaa"

    last_sector = len(DATA) // 512 - 1
    gpt_header = b"EFI PART" + bytes(24) + struct.pack("<Q", last_sector)
    source = tmp_path / "image"
    for name, header in [("mbr", make_mbr(0x83, last_sector)),
                         ("gpt", make_mbr(0xee, 0xffffffff) + gpt_header)]:
        image = header + DATA[len(header):]
        with start_petal(cluster, "disk", "import", "-", name) as process:
            assert b"is truncated" in process.communicate(image[:-512], TIMEOUT_SECONDS)[1]
        source.write_bytes(image[:-512])
        assert "is truncated" in cluster.get_error("disk", "import", source, name)
        cluster.run("disk", "import", source, f"{name}-short", "--raw")
        source.write_bytes(image)
        cluster.run("disk", "import", source, name)
    assert list_disk_names(cluster) == ["gpt", "gpt-short", "mbr", "mbr-short"]


def test_block_device_round_trip(cluster, tmp_path):
    backing_file = tmp_path / "device"
    backing_file.write_bytes(IMAGE)
    result = run_process("losetup", "--find", "--show", backing_file)
    if result.returncode != 0:
        pytest.skip(f"no loop device: {result.stderr.strip()}")
    device = result.stdout.strip()
    try:
        cluster.run("disk", "import", device, "vm")
        with open(device, "r+b") as file:
            file.write(b"x" * len(IMAGE))
        assert "--overwrite" in cluster.get_error("disk", "export", "vm", device)
        cluster.run("disk", "export", "vm", device, "--overwrite")
        cluster.run("disk", "resize", "vm", "--size", "1G")
        assert "larger device" in cluster.get_error("disk", "export", "vm", device, "--overwrite")
    finally:
        run_process("losetup", "--detach", device)
    assert backing_file.read_bytes() == IMAGE


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_interrupted_import_leaves_no_disk_under_the_name(cluster, signal_number):
    with start_petal(cluster, "disk", "import", "-", "vm", "--expected-size", "3M") as importer:
        importer.stdin.write(DATA)
        importer.stdin.flush()
        importer.send_signal(signal_number)
    assert importer.returncode != 0
    if signal_number == signal.SIGKILL:
        [name] = list_disk_names(cluster)
        assert name.startswith("import-")
        cluster.run("disk", "detach", name, "--gateway", name)
        cluster.run("disk", "delete", name)
    assert list_disk_names(cluster) == []


def test_export_of_a_disk_in_use_is_one_point_in_time(cluster):
    uri = cluster.create_attached_disk("vm", "128M")
    for offset in range(0, 128 * MIB, PATTERN_LENGTH):
        write_pattern(uri, seed=1, offset=offset)
    with start_petal(cluster, "disk", "export", "vm", "-") as exporter:
        # The full pipe stops the export long before it reads the end of the disk.
        start = exporter.stdout.read(4 * KIB)
        write_pattern(uri, seed=2, offset=112 * MIB)
        assert start + exporter.stdout.read() == random.Random(1).randbytes(PATTERN_LENGTH) * 8
    with start_petal(cluster, "disk", "export", "vm", "-") as exporter:
        exporter.stdout.read(1)
        exporter.stdout.close()
        assert b"cannot write" in exporter.stderr.read()
    assert cluster.run_json("snapshot", "list", "vm") == []


def test_export_of_a_snapshot_overwrites_only_on_request(cluster, tmp_path):
    uri = cluster.create_attached_disk("vm", PATTERN_LENGTH)
    write_pattern(uri, seed=1)
    cluster.run("snapshot", "create", "vm@old")
    write_pattern(uri, seed=2)
    target = tmp_path / "output" / "target.raw"
    target.parent.mkdir()
    target.write_text("precious")
    assert "--overwrite" in cluster.get_error("disk", "export", "vm@old", target)
    assert "unknown snapshot" in cluster.get_error("disk", "export", "vm@x", target, "--overwrite")
    assert target.read_text() == "precious"
    cluster.run("disk", "export", "vm@old", target, "--overwrite")
    assert target.read_bytes() == random.Random(1).randbytes(PATTERN_LENGTH)
    assert list(target.parent.iterdir()) == [target]
    assert cluster.run_json("snapshot", "list", "vm")[0]["attachments"] == []


def test_restore_without_space_leaves_the_disk_unchanged(new_cluster):
    new_cluster.create("--device-size", "64M", server_count=2)
    uri = new_cluster.create_attached_disk("vm", "36M")
    for offset in (0, 18 * MIB):
        write_pattern(uri, seed=1, offset=offset, length=18 * MIB)
    new_cluster.run("snapshot", "create", "vm@old")
    write_pattern(uri, seed=2, length=MIB)
    with start_petal(new_cluster, "disk", "export", "vm@old", "-") as exporter, start_petal(
            new_cluster, "disk", "import", "-", "new", "--raw", "--expected-size=36M") as importer:
        assert b"no space" in importer.communicate(exporter.stdout.read(), TIMEOUT_SECONDS)[1]
    assert list_disk_names(new_cluster) == ["vm"]
    assert has_pattern(uri, seed=2, length=MIB)


def test_attached_disk_grows_under_an_open_connection(cluster):
    uri = cluster.create_attached_disk("vm", PATTERN_LENGTH)
    write_pattern(uri, seed=1)
    with connect_nbd(uri) as old_handle:
        cluster.run("disk", "resize", "vm", "--size", "1G")

        def get_size():
            with connect_nbd(uri) as handle:
                return handle.get_size()

        wait_until(lambda: get_size() == GIB, "a new connection sees the new size")
        write_pattern(uri, seed=2, offset=GIB - PATTERN_LENGTH)
        # NBD cannot announce a new size to an open connection.
        assert old_handle.get_size() == PATTERN_LENGTH
        assert old_handle.pread(len(DATA), 0) == DATA
        with pytest.raises(nbd.Error):
            old_handle.pread(512, PATTERN_LENGTH)
    assert has_pattern(uri, seed=2, offset=GIB - PATTERN_LENGTH)


def test_deleting_a_disk_returns_its_space(new_cluster, tmp_path):
    new_cluster.create("--device-size", "64M", server_count=2)
    source = tmp_path / "source.raw"
    source.write_bytes(DATA * 11)
    # Two such disks do not fit together.
    for _ in range(3):
        new_cluster.run("disk", "import", source, "vm")
        wait_until(lambda: new_cluster.run_json("status")["used_bytes"] == 22 * len(DATA),
                   "both copies are counted")
        new_cluster.run("disk", "delete", "vm")
        wait_until(lambda: new_cluster.run_json("status")["used_bytes"] == 0, "the space is free")


def test_import_into_a_full_cluster_fails_instead_of_waiting(new_cluster, tmp_path):
    new_cluster.create("--device-size", "64M", server_count=2)
    source = tmp_path / "source.raw"
    source.write_bytes(DATA * 40)
    result = run_process(PETAL_BINARY, "--config", new_cluster.config_path,
                         "disk", "import", source, "vm")
    assert result.returncode in (1, 2), result
    # An import that lasts over a second prints its progress first.
    assert re.fullmatch(r"(Importing vm: .+\n)*petal: no space is left.*\n", result.stderr), result
    assert list_disk_names(new_cluster) == []
