"""`disk import` converts a container on request, and otherwise refuses it by name."""

import random
import struct
import subprocess

import pytest

from expected_failure import check_promise, mark_known_bug
from local_cluster import KIB, MIB, PETAL_BINARY, TIMEOUT_SECONDS, run_checked

DATA = random.Random(1).randbytes(MIB)
IMAGE = DATA + bytes(2 * MIB) + DATA
# The name in the refusal, the driver of qemu-img, and further options.
IMAGE_FORMATS = [
    ("qcow2", "qcow2"), ("qcow2", "qcow2", "-c"), ("qcow2", "qcow2", "-o", "compat=0.10"),
    ("qcow2", "qcow2", "-o", "preallocation=metadata"), ("VMDK", "vmdk"),
    ("VMDK", "vmdk", "-o", "subformat=streamOptimized"), ("VDI", "vdi"), ("QED", "qed"),
    ("VHD", "vpc", "-o", "force_size=on"), ("VHD", "vpc", "-o", "force_size=on,subformat=fixed"),
    ("VHDX", "vhdx", "-o", "block_size=1M"), ("Parallels", "parallels")]


@pytest.fixture
def raw_path(tmp_path):
    path = tmp_path / "image.raw"
    path.write_bytes(IMAGE)
    return path


def run_with_pipes(cluster, *arguments, content=b""):
    return subprocess.run(
        [PETAL_BINARY, "--config", cluster.config_path, "--timeout", "120", *map(str, arguments)],
        input=content, capture_output=True, timeout=TIMEOUT_SECONDS)


def read_disk(cluster, name):
    return run_with_pipes(cluster, "disk", "export", name, "-").stdout


def check_refusal(cluster, path, text):
    assert text in cluster.get_error("disk", "import", path, "vm")
    result = run_with_pipes(cluster, "disk", "import", "-", "vm", "--expected-size",
                            path.stat().st_size, content=path.read_bytes())
    assert result.returncode == 1 and text in result.stderr.decode()


def test_compressed_files_are_refused_with_their_command(cluster, raw_path):
    path = raw_path.with_suffix(".img")
    for command, name in [("pzstd", "zstd"), ("zstd", "zstd"), ("lz4", "lz4"), ("lz4 -l", "lz4"),
                          ("xz -0 --format=lzma", "xz")]:
        path.write_bytes(subprocess.check_output([*command.split(), "-c", raw_path]))
        check_refusal(cluster, path, f"`{name} -d`")
    assert cluster.run_json("disk", "list") == []
    cluster.run("disk", "import", path, "vm", "--raw")
    assert read_disk(cluster, "vm").startswith(path.read_bytes())


def test_encrypted_files_are_refused_with_their_command(cluster, raw_path):
    path = raw_path.with_suffix(".img")
    run_checked("openssl", "enc", "-aes256", "-pbkdf2", "-k", "key", "-in", raw_path, "-out", path)
    check_refusal(cluster, path, "`openssl enc -d`")
    # qemu-img takes seconds to derive a key, so this writes only the signature and version.
    for version in (1, 2):
        path.write_bytes((b"LUKS\xba\xbe" + struct.pack(">H", version)).ljust(KIB, b"\0") + DATA)
        check_refusal(cluster, path, "the LUKS format")


def test_openpgp_message_is_refused_whatever_its_key_type(cluster, raw_path):
    path = raw_path.with_suffix(".img")
    # The packet headers of GnuPG 2.2 for a passphrase, an RSA key and an elliptic curve key.
    session_keys = [b"\x8c\x0d\x04\x09\x03\x02" + DATA[:9], b"\x85\x01\x0c\x03" + DATA[:267],
                    b"\x84\x5e\x03" + DATA[:93]]
    for start in [*session_keys, b"".join(reversed(session_keys))]:
        path.write_bytes((start + b"\xd2\xed\x01" + DATA)[:MIB])
        check_refusal(cluster, path, "`gpg --decrypt`")
    path.write_bytes(b"-----BEGIN PGP MESSAGE-----\n\n".ljust(MIB, b"A"))
    check_refusal(cluster, path, "`gpg --decrypt`")


def test_unknown_format_with_a_partial_sector_is_refused(cluster, raw_path):
    raw_path.write_bytes(IMAGE[:-100])
    assert "no multiple of 512" in cluster.get_error("disk", "import", raw_path, "vm")
    cluster.run("disk", "import", raw_path, "vm", "--raw")
    assert read_disk(cluster, "vm") == IMAGE[:-100] + bytes(100)


@mark_known_bug("whole sectors of a raw image without a partition table are a valid image")
def test_raw_image_that_is_truncated_at_a_sector_is_refused(cluster, raw_path):
    raw_path.write_bytes(IMAGE[:-512])
    assert "--expected-size" in cluster.get_error("disk", "import", raw_path, "vm",
                                                  "--expected-size", len(IMAGE))
    result = run_with_pipes(cluster, "disk", "import", raw_path, "vm")
    check_promise(result.returncode != 0, "the truncated image is refused")


def test_image_is_converted_only_on_request_and_only_if_complete(cluster, raw_path):
    path = raw_path.with_name("a, b:c.img")
    for name, driver, *options in IMAGE_FORMATS:
        run_checked("qemu-img", "convert", "-O", driver, *options, raw_path, path)
        check_refusal(cluster, path, f"has the {name} format, not raw; add --format {driver}")
        cluster.run("disk", "import", path, "vm", "--format", driver)
        assert read_disk(cluster, "vm") == IMAGE, (driver, options)
        cluster.run("disk", "delete", "vm")
        content = path.read_bytes()
        for length in (600, 140000, len(content) // 2, len(content.rstrip(b"\0")) - KIB):
            path.write_bytes(content[:length])
            assert path.name in cluster.get_error("disk", "import", path, "vm", "--format", driver)
    assert cluster.run_json("disk", "list") == []


def test_min_size_appends_zeros_and_cuts_nothing(cluster, raw_path):
    cluster.run("disk", "import", raw_path, "large", "--min-size", len(IMAGE) + MIB)
    assert read_disk(cluster, "large") == IMAGE + bytes(MIB)
    cluster.run("disk", "import", raw_path, "small", "--min-size", MIB)
    assert read_disk(cluster, "small") == IMAGE


def test_header_that_a_guest_wrote_is_not_converted(cluster, raw_path):
    path = raw_path.with_suffix(".qcow2")
    run_checked("qemu-img", "create", "-f", "qcow2", raw_path, "1G")
    run_checked("qemu-img", "convert", "-f", "raw", "-O", "qcow2", raw_path, path)
    cluster.run("disk", "import", path, "vm", "--format", "qcow2")
    assert read_disk(cluster, "vm").startswith(raw_path.read_bytes())
    result = run_with_pipes(cluster, "disk", "import", "-", "piped", "--format", "qcow2")
    assert b"not a pipe" in result.stderr


def test_image_that_refers_to_another_file_is_refused(cluster, raw_path):
    def get_import_error(driver):
        return cluster.get_error("disk", "import", path, "vm", "--format", driver)

    path = raw_path.with_suffix(".img")
    for driver, *options in [("qcow2", "-F", "raw", "-b", raw_path),
                             ("qed", "-F", "raw", "-b", raw_path.name),
                             ("qcow2", "-o", f"data_file={path}.data")]:
        run_checked("qemu-img", "create", "-f", driver, *options, path, len(IMAGE))
        assert "refers to another file" in get_import_error(driver)

    run_checked("qemu-img", "create", "-f", "vmdk", "-o", "subformat=monolithicFlat", path, "1M")
    assert "in one file" in get_import_error("vmdk")
    path.write_text(path.read_text().replace("image-flat.img", str(raw_path)))
    assert "refers to another file" in get_import_error("vmdk")

    run_checked("qemu-img", "create", "-f", "vpc", path, "1M")
    footer = bytearray(path.read_bytes()[:512])
    differencing_type = 4
    struct.pack_into(">II", footer, 60, differencing_type, 0)
    struct.pack_into(">i", footer, 64, ~sum(footer))
    path.write_bytes(footer + path.read_bytes()[512:-512] + footer)
    assert "refers to another file" in get_import_error("vpc")
    assert cluster.run_json("disk", "list") == []


def test_raw_file_system_is_accepted_whatever_its_label(cluster, raw_path):
    run_checked("mkfs.ext4", "-q", "-F", "-L", "zip archive", raw_path)
    cluster.run("disk", "import", raw_path, "vm")
    assert read_disk(cluster, "vm") == raw_path.read_bytes()


def make_volume(fields):
    """Returns IMAGE, with a first block of zeros and each (offset, format, value...) of fields."""
    image = bytearray(bytes(128 * KIB) + IMAGE[128 * KIB:])
    for offset, layout, *values in fields:
        struct.pack_into(layout, image, offset, *values)
    return image


# The fields that give the size of IMAGE.
SUPERBLOCKS = {
    "xfs": [(0, ">4sIQ", b"XFSB", 4096, 1024)],
    "btrfs": [(0x10040, "8s", b"_BHRfS_M"), (0x100d1, "<Q", 4 * MIB)],
    "f2fs": [(1024, "<I12xI16xQ", 0xf2f52010, 12, 1024)],
    "fat16": [(11, "<H6xH", 512, 8192), (54, "5s", b"FAT16")],
    "fat32": [(11, "<H19xI", 512, 8192), (82, "5s", b"FAT32")],
    "exfat": [(3, "8s", b"EXFAT   "), (72, "<Q28xB", 8192, 9)],
    "ntfs": [(3, "<8sH27xQ", b"NTFS    ", 512, 8192)],
    "iso": [(0x8000, "<6s74xI44xH", b"\1CD001", 2048, 2048)],
    "squashfs": [(0, "<4s24xH10xQ", b"hsqs", 4, 4 * MIB)],
    "erofs": [(1024, "<I8xB23xI", 0xe0f5e1e2, 12, 1024)],
    "lvm": [(512, "<8s12xI8s32xQ", b"LABELONE", 32, b"LVM2 001", 4 * MIB)],
}


def test_image_that_is_shorter_than_its_superblock_says_is_refused(cluster, raw_path):
    run_checked("mkfs.ext4", "-q", "-F", raw_path)
    images = {name: make_volume(fields) for name, fields in SUPERBLOCKS.items()}
    images["ext4"] = raw_path.read_bytes()
    for name, image in images.items():
        # The zeros before the superblock become a hole.
        with raw_path.open("wb") as file:
            start = (len(image) - len(image.lstrip(b"\0"))) // (4 * KIB) * (4 * KIB)
            file.seek(start)
            file.write(image[start:-512])
        check_refusal(cluster, raw_path, f"its superblock needs {len(IMAGE)}")
        raw_path.write_bytes(image)
        cluster.run("disk", "import", raw_path, name)
    raw_path.write_bytes(images["ext4"][:-512])
    cluster.run("disk", "import", raw_path, "vm", "--raw")


def test_gpt_with_sectors_of_4_kib_gives_the_size(cluster, raw_path):
    header = (bytes(510) + b"\x55\xaa").ljust(4 * KIB, b"\0") + struct.pack(
        "<8s24xQ", b"EFI PART", len(IMAGE) // (4 * KIB) - 1)
    image = header + IMAGE[len(header):]
    raw_path.write_bytes(image[:len(image) // 2])
    check_refusal(cluster, raw_path, "is truncated")
    assert run_with_pipes(cluster, "disk", "import", "-", "vm", content=image).returncode == 0
    assert read_disk(cluster, "vm") == image
