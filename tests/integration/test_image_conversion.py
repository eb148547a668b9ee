"""With QEMU 7.2 and 10, `disk import --format` gives an image's exact content, or refuses it."""

import contextlib
import os
import random
import struct
import zlib

import pytest

from libvirt_host import build_backports_command
from local_cluster import KIB, MIB, PETAL_BINARY, run_checked, run_process

SECTOR_SIZE = 512
DATA = bytes(random.Random(1).choices(b"abcdefgh", k=192 * KIB))
IMAGE = DATA + bytes(4 * MIB - 2 * len(DATA)) + DATA[::-1]
VHD_CHECKSUM_OFFSET = 64


class Importer:
    def __init__(self, cluster, directory, command_prefix):
        self.cluster, self.command_prefix = cluster, command_prefix
        self.path, self.raw_path = directory / "image", directory / "image.raw"
        self.error = ""

    def create_image(self, driver, *options, content=IMAGE):
        self.raw_path.write_bytes(content)
        run_checked(*self.command_prefix, "qemu-img", "convert", "-f", "raw", "-O", driver,
                    *options, self.raw_path, self.path)
        return self.path.read_bytes()

    def import_image(self, image, driver, *options, uses_device=False):
        """Returns the content of the disk, or None after a refusal."""
        self.path.write_bytes(image)
        with open_loop_device(self.path) if uses_device else contextlib.nullcontext(
                self.path) as path:
            result = run_process(*self.command_prefix, PETAL_BINARY, "--config",
                                 self.cluster.config_path, "--timeout", 120, "disk", "import",
                                 path, "vm", "--format", driver, *options)
        self.error = result.stderr
        if result.returncode != 0:
            assert result.returncode == 1 and str(path) in result.stderr, result
            return None
        self.cluster.run("disk", "export", "vm", self.raw_path, "--overwrite")
        self.cluster.run("disk", "delete", "vm")
        return self.raw_path.read_bytes()

    def check_import(self, image, driver, *options, expected=IMAGE, uses_device=False):
        is_equal = self.import_image(image, driver, *options, uses_device=uses_device) == expected
        assert is_equal, (driver, self.error)

    def check_truncation(self, image, driver, uses_device=False):
        is_correct = self.import_image(image, driver, uses_device=uses_device) in (None, IMAGE)
        assert is_correct, (driver, len(image))


@contextlib.contextmanager
def open_loop_device(path):
    result = run_process("losetup", "--find", "--show", "--read-only", path)
    if result.returncode != 0:
        pytest.skip(f"no loop device: {result.stderr.strip()}")
    try:
        yield result.stdout.strip()
    finally:
        run_process("losetup", "--detach", result.stdout.strip())


@pytest.fixture(params=["7.2", "10"])
def importer(request, new_cluster, tmp_path):
    prefix = build_backports_command() if request.param == "10" else []
    assert f"version {request.param}." in run_checked(*prefix, "qemu-img", "--version")
    new_cluster.create("--metadata-servers", 1, server_count=2)
    return Importer(new_cluster, tmp_path, prefix)


def change_vhd_footer(footer, offset, value):
    footer = bytearray(footer)
    footer[offset:offset + len(value)] = value
    struct.pack_into(">I", footer, VHD_CHECKSUM_OFFSET, 0)
    struct.pack_into(">i", footer, VHD_CHECKSUM_OFFSET, ~sum(footer))
    return bytes(footer)


@pytest.mark.parametrize("uses_device", [False, True], ids=["file", "device"])
def test_truncated_image_is_refused_or_complete(importer, uses_device):
    for driver, *options in [
            ("qcow2", "-o", "cluster_size=4K"), ("qcow2", "-c"), ("vmdk",),
            ("vmdk", "-o", "subformat=streamOptimized"), ("vdi",), ("qed",), ("parallels",),
            ("vpc", "-o", "force_size=on"), ("vpc", "-o", "force_size=on,subformat=fixed"),
            ("vhdx", "-o", "block_size=1M")]:
        image = importer.create_image(driver, *options)
        importer.check_import(image, driver, uses_device=uses_device)
        data_end = len(image.rstrip(b"\0"))
        for length in (data_end - 100, data_end - 4 * KIB, data_end // 2):
            importer.check_truncation(image[:length], driver, uses_device)


def test_vhd_has_its_current_size_whatever_its_creator_and_geometry(importer):
    for subformat in ("fixed", "dynamic"):
        image = importer.create_image("vpc", "-o", f"force_size=on,subformat={subformat}")
        for creator in (b"wa\0\0", b"vpc "):
            footer = change_vhd_footer(image[-SECTOR_SIZE:], 28, creator)
            footer = change_vhd_footer(footer, 56, struct.pack(">HBB", 120, 4, 17))
            start = footer if subformat == "dynamic" else image[:SECTOR_SIZE]
            importer.check_import(start + image[SECTOR_SIZE:-SECTOR_SIZE] + footer, "vpc")


def test_vhd_that_a_guest_wrote_to_a_fixed_vhd_is_not_interpreted(importer):
    content = importer.create_image("vpc", content=DATA).ljust(len(IMAGE), b"\0")
    footer = importer.create_image("vpc", "-o", "force_size=on,subformat=fixed")[-SECTOR_SIZE:]
    importer.check_import(content + footer, "vpc", expected=content)


def test_child_image_is_refused_without_advice_to_convert_it(importer):
    vhd = importer.create_image("vpc", "-o", "force_size=on")
    footer = change_vhd_footer(vhd[:SECTOR_SIZE], 60, struct.pack(">I", 4))
    vhd = footer + vhd[SECTOR_SIZE:-SECTOR_SIZE]
    vmdk = importer.create_image("vmdk").replace(b"parentCID=ffffffff", b"parentCID=12345678")
    for image, driver in [(vhd, "vpc"), (vhd + footer, "vpc"), (vhd + footer + bytes(MIB), "vpc"),
                          (vmdk, "vmdk")]:
        assert importer.import_image(image, driver) is None
        assert "refers to another file" in importer.error and "qemu-img" not in importer.error


def test_vmdk_with_its_directory_at_the_end(importer):
    def pad_to_sectors(data):
        return data + bytes(-len(data) % SECTOR_SIZE)

    def make_marker(sector_count, marker_type):
        return pad_to_sectors(struct.pack("<QII", sector_count, 0, marker_type))

    template = importer.create_image("vmdk", "-o", "subformat=streamOptimized")
    header = template[:56] + b"\xff" * 8 + template[64:SECTOR_SIZE]
    image, table = (header + template[SECTOR_SIZE:21 * SECTOR_SIZE]).ljust(64 * KIB, b"\0"), b""
    for offset in range(0, len(IMAGE), 64 * KIB):
        grain = zlib.compress(IMAGE[offset:offset + 64 * KIB])
        table += struct.pack("<I", len(image) // SECTOR_SIZE)
        image += pad_to_sectors(struct.pack("<QI", offset // SECTOR_SIZE, len(grain)) + grain)
    image += make_marker(4, 1)
    directory = struct.pack("<I", len(image) // SECTOR_SIZE)
    image += table.ljust(4 * SECTOR_SIZE, b"\0") + make_marker(1, 2)
    footer = header[:56] + struct.pack("<Q", len(image) // SECTOR_SIZE) + header[64:]
    image += pad_to_sectors(directory) + make_marker(1, 3) + footer + make_marker(0, 0)
    importer.check_import(image, "vmdk")
    for sector_count in range(1, 10):
        importer.check_truncation(image[:-sector_count * SECTOR_SIZE], "vmdk")


def test_expected_size_is_that_of_the_file(importer):
    image = importer.create_image("qcow2")
    importer.check_import(image, "qcow2", "--expected-size", len(image))
    assert importer.import_image(image, "qcow2", "--expected-size", len(IMAGE)) is None


def test_image_with_200000_extents(importer):
    content = (os.urandom(SECTOR_SIZE) + bytes(SECTOR_SIZE)) * 100000
    image = importer.create_image("qcow2", "-S", SECTOR_SIZE, "-o", "cluster_size=512",
                                  content=content)
    importer.check_import(image, "qcow2", expected=content)
