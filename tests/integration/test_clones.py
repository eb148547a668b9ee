"""`disk clone`, `disk flatten` and `disk rename`, with NBD clients."""

import contextlib
import json
import random
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import (GIB, KIB, MIB, PETAL_BINARY, REPOSITORY, TIMEOUT_SECONDS, LocalCluster,
                           run_checked, wait_until)
from metrics import sum_metric
from nbd_io import BLOCK_SIZE, PATTERN_LENGTH, connect_nbd, has_pattern, write_pattern

# It ends with a partial block.
IMAGE_SIZE = 24 * MIB + 512


def create_image(cluster: LocalCluster) -> bytearray:
    """Creates the detached image@base, with a hole, and returns its content."""
    content = bytearray(random.Random(0).randbytes(IMAGE_SIZE))
    content[9 * MIB:14 * MIB] = bytes(5 * MIB)
    path = cluster.directory / "image"
    path.write_bytes(content)
    cluster.run("disk", "import", path, "image")
    cluster.run("snapshot", "create", "image@base")
    return content


def create_filled_clone(cluster: LocalCluster, pattern_count: int) -> None:
    """Creates "vm", a clone of that many consecutive patterns."""
    uri = cluster.create_attached_disk("image", pattern_count * PATTERN_LENGTH)
    for index in range(pattern_count):
        write_pattern(uri, index, index * PATTERN_LENGTH)
    cluster.run("snapshot", "create", "image@base")
    cluster.run("disk", "clone", "image@base", "vm")


def change_randomly(uri: str, content: bytearray, generator: random.Random) -> None:
    """Sends writes, zeroings and trims of any alignment, and applies them to `content`."""
    with connect_nbd(uri) as handle:
        for _ in range(30):
            length = generator.randint(1, generator.choice([BLOCK_SIZE, 40 * KIB, MIB]))
            offset = generator.choice([generator.randrange(len(content) - length)] * 9
                                      + [len(content) - length])
            data = generator.choice([generator.randbytes(length), bytes(length)])
            if any(data):
                handle.pwrite(data, offset)
            else:
                handle.zero(length, offset)
            content[offset:offset + length] = data
        offset = generator.randrange(len(content) // MIB) * MIB
        handle.trim(MIB, offset)
        content[offset:offset + MIB] = bytes(MIB)


def verify_content(cluster: LocalCluster, name: str, content: bytes | bytearray) -> None:
    """Reads `name` through NBD, and exports it, which skips what its extents report as holes."""
    with connect_nbd(cluster.attach_disk(name)) as handle:
        is_equal = handle.pread(handle.get_size(), 0) == content
    assert is_equal, name
    path = cluster.directory / "export"
    cluster.run("disk", "export", name, path, "--overwrite")
    is_equal = path.read_bytes() == content
    assert is_equal, name


def start_flatten(cluster: LocalCluster) -> "subprocess.Popen[bytes]":
    return subprocess.Popen([PETAL_BINARY, "--config", cluster.config_path, "--timeout", "120",
                             "disk", "flatten", "vm"])


def test_clones_of_clones_keep_their_content_through_restart_and_flatten(cluster):
    generator = random.Random(1)
    contents = {"image@base": create_image(cluster)}
    parent = "image@base"
    for name in ["first", "second", "third"]:
        disk = cluster.run_json("disk", "clone", parent, name)
        assert (disk["parent"], disk["size_bytes"]) == (parent, len(contents[parent]))
        cluster.run("disk", "resize", name, "--size", disk["size_bytes"] + MIB)
        content = contents[name] = contents[parent] + bytes(MIB)
        change_randomly(cluster.attach_disk(name), content, generator)
        parent = f"{name}@base"
        cluster.run("snapshot", "create", parent)
        contents[parent] = content.copy()
        change_randomly(cluster.attach_disk(name), content, generator)
    cluster.kill_nodes(*cluster.list_nodes())
    cluster.manage("up")
    for name in ["first@base", "third"]:
        verify_content(cluster, name, contents[name])

    assert cluster.run_json("disk", "flatten", "second")["parent"] == ""
    for name in ["first@base", "first"]:
        cluster.run("disk", "detach", name, "--gateway", "gateway-0")
    for name in ["first", "image"]:
        cluster.run("snapshot", "delete", f"{name}@base")
        cluster.run("disk", "delete", name)
    cluster.scrub_disk("second")
    cluster.scrub_disk("third")
    cluster.stop_node("storage-1")
    for name in ["second", "second@base", "third", "third@base"]:
        verify_content(cluster, name, contents[name])


def test_clone_and_its_trims_take_no_space_at_any_size(cluster):
    uri = cluster.create_attached_disk("image", "2T")
    write_pattern(uri, seed=1, offset=1000 * GIB)
    cluster.run("snapshot", "create", "image@base")
    cluster.run("disk", "clone", "image@base", "vm")
    uri = cluster.attach_disk("vm")
    with connect_nbd(uri) as handle:
        handle.trim(GIB + 4 * MIB, 999 * GIB)
    cluster.wait_for_used_bytes(2 * PATTERN_LENGTH)

    def list_data_extents():
        extents = json.loads(run_checked("nbdinfo", "--map", "--json", uri))
        return [(extent["offset"], extent["length"]) for extent in extents if extent["type"] == 0]

    assert list_data_extents() == [(1000 * GIB + 4 * MIB, 12 * MIB)]
    cluster.run("disk", "flatten", "vm")
    assert list_data_extents() == [(1000 * GIB + 4 * MIB, 12 * MIB)]
    cluster.wait_for_used_bytes(2 * (PATTERN_LENGTH + 12 * MIB))


def test_parent_is_pinned_and_can_be_renamed(cluster):
    content = create_image(cluster)
    for name in ["vm-1", "vm-2"]:
        assert "as a clone of image@base" in cluster.run("disk", "clone", "image@base", name)
    cluster.attach_disk("vm-1")
    assert "has clones: vm-1, vm-2" in cluster.get_error("snapshot", "delete", "image@base")
    assert "has clones: vm-1, vm-2" in cluster.get_error("disk", "delete", "image")
    for arguments, message in [
            (["clone", "image", "new"], "snapshot create"), (["clone", "", "new"], "SNAPSHOT"),
            (["clone", "image@other", "new"], "unknown snapshot"),
            (["clone", "image@base", "vm-1"], "already exists"),
            (["clone", "image@base", "a@b"], "invalid disk name"),
            (["flatten", "image@base"], "not a snapshot"), (["flatten", "new"], "unknown disk"),
            (["rename", "vm-1", "new"], "disk detach vm-1"),
            (["rename", "vm-2", "vm-1"], "already exists"),
            (["rename", "vm-2", "a/b"], "invalid disk name")]:
        assert message in cluster.get_error("disk", *arguments)

    assert cluster.run_json("disk", "rename", "image", "old") == {"name": "image",
                                                                  "new_name": "old"}
    cluster.run("disk", "rename", "vm-2", "image")
    assert cluster.run_json("snapshot", "list", "old")[0]["clones"] == ["vm-1", "image"]
    assert "old@base" in cluster.run("disk", "show", "vm-1")
    assert cluster.run("disk", "list").count("old@base") == 2
    verify_content(cluster, "vm-1", content)
    cluster.run("disk", "delete", "image")
    for _ in range(2):
        cluster.run("disk", "flatten", "vm-1")
    cluster.run("snapshot", "delete", "old@base")
    verify_content(cluster, "vm-1", content)


def test_repeated_read_of_the_parent_is_one_request(cluster):
    create_filled_clone(cluster, 1)
    with connect_nbd(cluster.attach_disk("vm")) as handle:
        def count_indirect_reads():
            start_count = sum_metric(cluster, "gateway", "petal_disk_redirected_reads_total")
            handle.pread(PATTERN_LENGTH, 0)
            return sum_metric(cluster, "gateway", "petal_disk_redirected_reads_total") - start_count

        assert count_indirect_reads() > 0
        wait_until(lambda: count_indirect_reads() == 0, "every read goes to the parent directly")


def test_boot_storm_is_served_while_a_server_dies(new_cluster, tmp_path):
    output = run_checked(
        REPOSITORY / "bench/boot-storm", "--petal", PETAL_BINARY, "--dir", tmp_path, "--base-port",
        new_cluster.base_port, "--servers=4", "--gateways=2", "--clones=24", "--boot-mib=8",
        "--boot-iops=150", "--other-rate=100", "--idle-seconds=1")
    assert output.count(f"boot_reads={24 * 8 * MIB // (32 * KIB)} ") == 2


@pytest.mark.parametrize("is_attached", [False, True])
def test_flatten_resumes_after_a_crash_of_everything(cluster, is_attached):
    pattern_count = 12
    create_filled_clone(cluster, pattern_count)
    cluster.run("snapshot", "create", "vm@old")
    write_pattern(cluster.attach_disk("vm"), seed=99)
    if not is_attached:
        cluster.run("disk", "detach", "vm", "--gateway", "gateway-0")
    with start_flatten(cluster) as process:
        wait_until(lambda: process.poll() is not None
                   or cluster.run_json("disk", "show", "vm")["flatten"]["state"] == "running",
                   "the flatten runs")
        process.kill()
    cluster.kill_nodes(*cluster.list_nodes())
    cluster.manage("up")
    if is_attached:
        wait_until(lambda: not cluster.run_json("disk", "show", "vm")["parent"], "it has resumed")
    else:
        assert cluster.run_json("disk", "flatten", "vm")["owner"] == ""
    cluster.run("snapshot", "delete", "image@base")
    assert has_pattern(cluster.attach_disk("vm"), seed=99)
    uri = cluster.attach_disk("vm@old")
    assert all(has_pattern(uri, index, index * PATTERN_LENGTH) for index in range(pattern_count))


def test_flatten_under_writes_while_a_server_dies(cluster):
    content = create_image(cluster)
    generator = random.Random(2)
    cluster.run("disk", "clone", "image@base", "vm")
    uri = cluster.attach_disk("vm")
    with start_flatten(cluster) as process, contextlib.ExitStack() as stack:
        stack.callback(process.kill)
        cluster.kill_nodes("storage-0")
        wait_until(lambda: change_randomly(uri, content, generator) or process.poll() is not None,
                   "the flatten ends")
        assert process.wait(TIMEOUT_SECONDS) == 0
    cluster.run("snapshot", "delete", "image@base")
    verify_content(cluster, "vm", content)


def test_clones_on_every_thread_continue_through_gateway_handovers(cluster):
    with open(cluster.directory / "gateway-0/node.toml", "a") as config:
        config.write("threads = 3\n")
    cluster.manage("start-node", "gateway-0")
    image = create_image(cluster)
    generator = random.Random(3)
    contents = {name: image.copy() for name in ["vm", "second", "third"]}
    for name in contents:
        cluster.run("disk", "clone", "image@base", name)
    uris = {name: cluster.attach_disk(name) for name in contents}
    cluster.run("snapshot", "create", "vm@old")

    def change_and_flatten():
        for name, content in contents.items():
            change_randomly(uris[name], content, generator)
        cluster.run("disk", "flatten", "vm")

    with ThreadPoolExecutor() as executor:
        task = executor.submit(change_and_flatten)
        while not task.done():
            cluster.hand_over_gateway()
        task.result()
    cluster.stop_node("storage-2")
    for name, content in (contents | {"vm@old": image}).items():
        verify_content(cluster, name, content)


def test_clone_reports_no_more_copies_than_its_parent_has(new_cluster):
    cluster = new_cluster
    cluster.create(server_count=4)
    content = create_image(cluster)

    def get_copy_counts():
        disk = cluster.run_json("disk", "show", "vm")
        return disk["own_copy_count"], disk["copy_count"], disk["min_current_copy_count"]

    assert cluster.run_json("disk", "clone", "image@base", "vm", "--copies", 3)["copy_count"] == 2
    assert get_copy_counts() == (3, 2, 2)
    cluster.run("disk", "clone", "image@base", "other")
    assert "an ancestor has fewer" in cluster.run("disk", "set", "other", "--copies", 3)
    change_randomly(cluster.attach_disk("vm"), content, random.Random(4))
    cluster.run("disk", "flatten", "vm")
    wait_until(lambda: get_copy_counts() == (3, 3, 3), "the flattened clone has three copies")
    cluster.kill_nodes("storage-0", "storage-1")
    verify_content(cluster, "vm", content)


def test_flatten_without_space_keeps_the_parent_and_resumes(new_cluster):
    cluster = new_cluster
    cluster.create("--device-size", "128M", server_count=2)
    create_filled_clone(cluster, 2)
    filler_uri = cluster.create_attached_disk("filler", "1G")
    for index in range(3):
        write_pattern(filler_uri, index, index * PATTERN_LENGTH)
    uri = cluster.attach_disk("vm")
    assert "no space" in cluster.get_error("disk", "flatten", "vm")
    disk = cluster.run_json("disk", "show", "vm")
    assert (disk["parent"], disk["flatten"]["state"]) == ("image@base", "failed")
    assert has_pattern(uri, 1, PATTERN_LENGTH)
    with connect_nbd(filler_uri) as handle:
        handle.trim(GIB, 0)
    cluster.run("disk", "flatten", "vm")
    assert has_pattern(uri, 0) and has_pattern(uri, 1, PATTERN_LENGTH)


def test_flatten_skips_only_the_holes_of_all_ancestors(cluster):
    """A scan of the holes would exceed the test's timeout."""
    offsets = {"image": [5000 * GIB, 256 * 1024 * GIB - 1], "middle": [0, 70000 * GIB + 300 * KIB]}
    cluster.run("disk", "create", "image", "--size", "256T", "--slots", 32)
    for name, clone in [("image", "middle"), ("middle", "vm")]:
        with connect_nbd(cluster.attach_disk(name)) as handle:
            for offset in offsets[name]:
                handle.pwrite(b"x", offset)
        cluster.run("snapshot", "create", f"{name}@base")
        cluster.run("disk", "clone", f"{name}@base", clone)
    assert cluster.run_json("disk", "flatten", "vm")["parent"] == ""
    with connect_nbd(cluster.attach_disk("vm")) as handle:
        assert [handle.pread(1, offset) for offset in sum(offsets.values(), [])] == [b"x"] * 4
