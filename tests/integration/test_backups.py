"""`snapshot diff`, increments, and the NBD context qemu:dirty-bitmap."""

import json
import random

import nbd
import pytest

from disk_content import (attach_temporarily, get_json_error, hash_content, hash_disk,
                          list_snapshots, open_disk)
from local_cluster import GIB, KIB, MIB, PETAL_BINARY, run_checked
from metrics import sum_metric
from nbd_io import BLOCK_SIZE, connect_nbd, get_socket_path, write_pattern
from test_clones import change_randomly, create_image

CHANGES = [(4 * KIB, 4 * KIB, "data"), (MIB, 2 * MIB, "zero"), (3 * MIB, 300 * KIB, "data"),
           (32 * MIB, 8 * MIB, "zero"), (40 * MIB, 4 * KIB, "data"),
           (40 * MIB + 4 * KIB, 8 * MIB - 4 * KIB, "zero")]
DIRTY_RANGES = [(4 * KIB, 4 * KIB), (MIB, 2 * MIB + 300 * KIB), (32 * MIB, 16 * MIB)]


def create_changed_disk(cluster):
    """Creates vm@old and vm@new, which differ by CHANGES."""
    cluster.run("disk", "create", "vm", "--size", "32M")
    with open_disk(cluster, "vm") as handle:
        handle.pwrite(random.Random(1).randbytes(8 * MIB), 0)
        cluster.run("snapshot", "create", "vm@old")
        handle.pwrite(b"x", 5000)
        handle.pwrite(b"y" * MIB, 20 * MIB)
        cluster.run("snapshot", "create", "vm@middle")
        handle.trim(2 * MIB, MIB)
        handle.trim(8 * MIB, 16 * MIB)
        handle.pwrite(b"z" * 300 * KIB, 3 * MIB)
    cluster.run("disk", "resize", "vm", "--size", "48M")
    with open_disk(cluster, "vm") as handle:
        handle.pwrite(b"w" * BLOCK_SIZE, 40 * MIB)
        cluster.run("snapshot", "create", "vm@new")
        handle.pwrite(b"later", 6 * MIB)


def list_changes(cluster, name="vm@new", base="old"):
    return [(entry["offset"], entry["length"], entry["type"])
            for entry in cluster.run_json("snapshot", "diff", name, "--since", base)["ranges"]]


def copy_snapshot(cluster, snapshot, name, *options):
    path = cluster.directory / "full"
    cluster.run("disk", "export", snapshot, path, "--overwrite")
    cluster.run("disk", "import", path, name, "--raw", *options)


def test_diff_lists_writes_trims_and_growth(cluster):
    create_changed_disk(cluster)
    assert list_changes(cluster) == CHANGES
    cluster.run("snapshot", "delete", "vm@middle")
    cluster.stop_node("storage-0")
    assert list_changes(cluster, base="vm@old") == CHANGES
    lines = cluster.run("snapshot", "diff", "vm@new", "--since", "old").splitlines()
    assert [line.split() for line in lines[1:]] == [list(map(str, row)) for row in CHANGES]
    for name, base, code in [("vm@old", "new", "invalid_argument"), ("vm@new", "x", "not_found"),
                             ("vm@new", "new", "invalid_argument"), ("x@new", "old", "not_found"),
                             ("vm", "old", "invalid_argument"),
                             ("vm@new", "x@old", "invalid_argument")]:
        assert get_json_error(cluster, "snapshot", "diff", name, "--since", base)["code"] == code
    assert not any(entry["attachments"] for entry in cluster.run_json("snapshot", "list", "vm"))


def test_dirty_bitmap_with_nbdinfo_qemu_img_and_libnbd(cluster):
    create_changed_disk(cluster)
    uri = cluster.attach_disk("vm@new")
    context = "qemu:dirty-bitmap:old"

    def list_contexts(uri):
        return json.loads(run_checked("nbdinfo", "--json", uri))["exports"][0]["contexts"]

    assert list_contexts(uri) == ["base:allocation", "qemu:dirty-bitmap:middle", context]
    assert list_contexts(cluster.attach_disk("vm")) == ["base:allocation"]
    extents = json.loads(run_checked("nbdinfo", f"--map={context}", "--json", uri))
    assert [(each["offset"], each["length"]) for each in extents if each["type"]] == DIRTY_RANGES
    extents = json.loads(run_checked(
        "qemu-img", "map", "--output=json", "--image-opts",
        f"driver=nbd,server.type=unix,server.path={get_socket_path(uri)},x-dirty-bitmap={context}"))
    assert [(each["start"], each["length"]) for each in extents if not each["data"]] == DIRTY_RANGES

    handle = nbd.NBD()
    for name in ["qemu:dirty-bitmap:new", context, "base:allocation"]:
        handle.add_meta_context(name)
    handle.connect_uri(uri)
    cluster.hand_over_gateway()
    replies = {}
    handle.block_status(2 * MIB, 0, lambda name, _, entries, error: replies.update({name: entries}))
    assert replies == {"base:allocation": [MIB, 0, MIB, 3],
                       context: [4 * KIB, 0, 4 * KIB, 1, MIB - 8 * KIB, 0, MIB, 1]}
    cluster.run("snapshot", "delete", "vm@old")
    # This command returns once the gateway has the new view.
    cluster.attach_disk("vm@new")
    # The storage servers learn of the deletion later.
    for _ in range(20):
        with pytest.raises(nbd.Error):
            handle.block_status(MIB, 0, lambda *arguments: 0)
        cluster.run("status")
    assert handle.pread(1, 5000) == b"x"


@pytest.mark.parametrize("copy_count", [2, 3])
def test_chain_of_increments_restores_a_clone(cluster, tmp_path, copy_count):
    generator = random.Random(copy_count)
    content = create_image(cluster)
    for name in ["vm", "cloned"]:
        cluster.run("disk", "clone", "image@base", name, "--copies", copy_count)
    cluster.run("snapshot", "create", "vm@0")
    copy_snapshot(cluster, "vm@0", "restored", "--copies", copy_count)
    for day in range(1, 5):
        if day == 2:
            content += bytes(3 * MIB + 1024)
            cluster.run("disk", "resize", "vm", "--size", len(content))
        with attach_temporarily(cluster, "vm") as uri:
            change_randomly(uri, content, generator)
        cluster.run("snapshot", "create", f"vm@{day}")
        if day == 3:
            cluster.run("disk", "flatten", "vm")
            cluster.stop_node("storage-1")
        cluster.run("disk", "export", f"vm@{day}", tmp_path / str(day), "--since", day - 1)
        cluster.run("snapshot", "delete", f"vm@{day - 1}")
        for name in ["restored", "cloned"]:
            cluster.run("disk", "import", tmp_path / str(day), name, "--incremental")
        # An attachment makes the next import compute the digest from the disk's data.
        assert hash_disk(cluster, "cloned") == hash_content(content)
    assert hash_disk(cluster, "restored") == hash_content(content)
    assert list_snapshots(cluster, "restored") == []


def test_bad_increment_or_base_changes_nothing(cluster, tmp_path):
    create_changed_disk(cluster)
    copy_snapshot(cluster, "vm@old", "copy")
    path = tmp_path / "increment"
    cluster.run("disk", "export", "vm@new", path, "--since", "old")
    increment = path.read_bytes()

    def get_import_error(data=increment):
        path.write_bytes(data)
        return get_json_error(cluster, "disk", "import", path, "copy", "--incremental")

    positions = [0, 7, 20, 40, 310, 312, 322, 333, 400, 4440, 4450, 9000, -32, -20, -1]
    for position in positions:
        assert "truncated" in get_import_error(increment[:position])["message"]
        damaged = bytearray(increment)
        damaged[position] ^= 1
        assert get_import_error(damaged)["code"] == "invalid_argument"
    # The first record is omitted.
    assert "damaged" in get_import_error(increment[:312] + increment[4440:])["message"]
    assert "continues" in get_import_error(increment * 2)["message"]
    assert "--incremental" in cluster.get_error("disk", "import", path, "other")
    assert hash_disk(cluster, "copy") == hash_disk(cluster, "vm@old")

    # The base differs only in a block that the increment does not contain.
    with open_disk(cluster, "copy") as handle:
        assert get_import_error()["code"] == "in_use"
        handle.pwrite(b"x", 30 * MIB)
    expected_hash = hash_disk(cluster, "copy")
    assert "base is vm@old, but the disk has other content" in get_import_error()["message"]
    assert hash_disk(cluster, "copy") == expected_hash
    assert list_snapshots(cluster, "copy") == []

    with open_disk(cluster, "copy") as handle:
        handle.pwrite(b"\0", 30 * MIB)
    petal = f"{PETAL_BINARY} --config {cluster.config_path} --timeout 120"
    run_checked("bash", "-o", "pipefail", "-c", f"{petal} disk export vm@new - --since old | "
                f"{petal} disk import - copy --incremental")
    assert "already has the content of vm@new" in get_import_error()["message"]
    assert hash_disk(cluster, "copy") == hash_disk(cluster, "vm@new")


def test_bytes_follow_the_changed_data(cluster, tmp_path):
    size = 64 * MIB
    uri = cluster.create_attached_disk("vm", size)
    for index in range(4):
        write_pattern(uri, index, index * 16 * MIB)
    cluster.run("snapshot", "create", "vm@old")
    copy_snapshot(cluster, "vm@old", "copy")
    generator = random.Random(1)
    with connect_nbd(uri) as handle:
        for offset in generator.sample(range(0, size, BLOCK_SIZE), size // BLOCK_SIZE // 100):
            handle.pwrite(generator.randbytes(BLOCK_SIZE), offset)
        cluster.run("snapshot", "create", "vm@new")
        # Preallocation stores zeros as data.
        handle.trim(size // 2, 0)
        handle.zero(size // 2, size // 2, nbd.CMD_FLAG_NO_HOLE)
        cluster.run("snapshot", "create", "vm@empty")

    def count_request_bytes():
        return sum(sum_metric(cluster, node, "petal_storage_request_bytes_total")
                   for node in cluster.list_nodes("storage"))

    earlier_bytes = count_request_bytes()
    cluster.run("disk", "export", "vm@new", tmp_path / "new", "--since", "old")
    cluster.run("snapshot", "create", "copy@old")
    cluster.run("disk", "import", tmp_path / "new", "copy", "--incremental")
    cluster.run("snapshot", "rollback", "copy@old")
    cluster.run("disk", "import", tmp_path / "new", "copy", "--incremental")
    assert 0 < count_request_bytes() - earlier_bytes < size / 4
    assert (tmp_path / "new").stat().st_size <= size * 0.011
    cluster.run("disk", "export", "vm@empty", tmp_path / "empty", "--since", "new")
    assert (tmp_path / "empty").stat().st_size < KIB
    cluster.run("disk", "import", tmp_path / "empty", "copy", "--incremental")
    assert hash_disk(cluster, "copy") == hash_content(bytes(size))


def test_largest_disk_needs_no_scan_of_its_holes(cluster):
    offsets = [0, 5000 * GIB, 256 * 1024 * GIB - BLOCK_SIZE]
    cluster.run("disk", "create", "vm", "--size", "256T", "--slots", 32)
    cluster.run("snapshot", "create", "vm@old")
    with open_disk(cluster, "vm") as handle:
        for offset in offsets:
            handle.pwrite(b"x", offset)
    cluster.run("snapshot", "create", "vm@new")
    assert list_changes(cluster) == [(offset, BLOCK_SIZE, "data") for offset in offsets]
    cluster.run("snapshot", "rollback", "vm@old")
    with open_disk(cluster, "vm") as handle:
        assert [handle.pread(1, offset) for offset in offsets] == [b"\0"] * len(offsets)


def test_growth_within_a_partial_last_block(cluster, tmp_path):
    (tmp_path / "image").write_bytes(b"x" * 4608)
    for name in ("vm", "copy"):
        cluster.run("disk", "import", tmp_path / "image", name, "--raw")
    cluster.run("snapshot", "create", "vm@4608")
    for old_size, size in [(4608, 5120), (5120, MIB)]:
        cluster.run("disk", "resize", "vm", "--size", size)
        cluster.run("snapshot", "create", f"vm@{size}")
        growth = old_size, size - old_size, "zero"
        assert list_changes(cluster, f"vm@{size}", old_size) == [growth]
        bitmap = json.loads(run_checked("nbdinfo", "--json", f"--map=qemu:dirty-bitmap:{old_size}",
                                        cluster.attach_disk(f"vm@{size}")))
        assert [(entry["offset"], entry["type"]) for entry in bitmap] == [(0, 0), (old_size, 1)]
        cluster.run("disk", "export", f"vm@{size}", tmp_path / str(size), "--since", old_size)
        cluster.run("disk", "import", tmp_path / str(size), "copy", "--incremental")
    cluster.run("snapshot", "rollback", "vm@4608")
    for name in ("vm", "copy"):
        assert hash_disk(cluster, name) == hash_content((b"x" * 4608).ljust(MIB, b"\0"))
