"""`snapshot rollback`, and what it shares with `disk import --incremental`."""

import itertools
import json
import random
import signal
import subprocess

import nbd
import pytest

from disk_content import (attach_temporarily, get_json_error, hash_content, hash_disk,
                          list_snapshots, open_disk)
from local_cluster import MIB, PETAL_BINARY, TIMEOUT_SECONDS, run_process, wait_until
from metrics import sum_metric
from nbd_io import BLOCK_SIZE, PATTERN_LENGTH, connect_nbd, has_pattern, write_pattern
from test_clones import change_randomly, create_image
from test_scrub import create_cluster_with_data, flip_bits


def create_overwritten_disk(cluster):
    """Creates the detached disk vm, which differs from vm@old in every block."""
    cluster.run("disk", "create", "vm", "--size", PATTERN_LENGTH)
    with attach_temporarily(cluster, "vm") as uri:
        write_pattern(uri, seed=1)
        cluster.run("snapshot", "create", "vm@old")
        write_pattern(uri, seed=2)


def start_slow_restore(cluster, disk, *arguments):
    """Returns the command's process once it has written a part of its data."""
    def count_written_bytes():
        return sum_metric(cluster, "storage-0", "petal_storage_request_bytes_total",
                          operation="write")

    cluster.run("disk", "limit", disk, "--bandwidth", "8M", "--burst", "100ms")
    earlier_bytes = count_written_bytes()
    process = subprocess.Popen([PETAL_BINARY, "--config", cluster.config_path, "--timeout", "120",
                                *arguments], stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                               text=True)
    wait_until(lambda: count_written_bytes() > earlier_bytes, "the command writes")
    cluster.run("disk", "limit", disk, "--bandwidth", "64K")
    return process


def remove_limit(cluster, disk):
    cluster.run("disk", "limit", disk, "--bandwidth", "0")


@pytest.mark.parametrize("copy_count", [2, 3])
def test_clone_rolls_back_and_forward(cluster, copy_count):
    generator = random.Random(copy_count)
    content = create_image(cluster)
    cluster.run("disk", "clone", "image@base", "vm", "--copies", copy_count)
    snapshots = []
    for index in range(4):
        cluster.run("snapshot", "create", f"vm@{index}")
        snapshots.append(bytes(content))
        content += bytes(MIB + 512)
        cluster.run("disk", "resize", "vm", "--size", len(content))
        with attach_temporarily(cluster, "vm") as uri:
            write_pattern(uri, index, len(snapshots[-1]), 512)
            content[len(snapshots[-1]):-MIB] = random.Random(index).randbytes(512)
            change_randomly(uri, content, generator)
            assert get_json_error(cluster, "snapshot", "rollback", "vm@0")["code"] == "in_use"
    assert get_json_error(cluster, "snapshot", "rollback", "vm@4")["code"] == "not_found"
    for index in [2, 0, 3, 1]:
        if index == 3:
            cluster.run("disk", "flatten", "vm")
        cluster.run("snapshot", "rollback", f"vm@{index}")
        assert hash_disk(cluster, "vm") == hash_content(snapshots[index].ljust(len(content), b"\0"))
    assert list_snapshots(cluster, "vm") == ["0", "1", "2", "3"]
    for index, snapshot in enumerate(snapshots):
        assert hash_disk(cluster, f"vm@{index}") == hash_content(snapshot)


def test_rollback_continues_through_failures(cluster):
    create_overwritten_disk(cluster)
    process = start_slow_restore(cluster, "vm", "snapshot", "rollback", "vm@old")
    assert get_json_error(cluster, "snapshot", "rollback", "vm@old")["code"] == "in_use"
    for node in [*cluster.list_nodes("metadata"), "storage-1"]:
        cluster.stop_node(node)
    for node in cluster.list_nodes("metadata"):
        cluster.manage("start-node", node)
    remove_limit(cluster, "vm")
    assert process.wait(TIMEOUT_SECONDS) == 0, process.stderr.read()
    assert has_pattern(cluster.attach_disk("vm"), seed=1)


@pytest.mark.parametrize("resumes", [True, False])
def test_killed_rollback_blocks_the_disk_until_it_is_finished_or_undone(cluster, resumes):
    create_overwritten_disk(cluster)
    process = start_slow_restore(cluster, "vm", "snapshot", "rollback", "vm@old")
    process.kill()
    process.wait()
    cluster.manage("down")
    cluster.manage("up")
    remove_limit(cluster, "vm")
    undo = "vm@" + cluster.run_json("disk", "show", "vm")["undo_snapshot"]
    for command in ["disk attach vm --gateway gateway-0 --force", "snapshot create vm@mixed",
                    "disk resize vm --size 1G", f"snapshot delete {undo}"]:
        error = get_json_error(cluster, *command.split())
        assert error["code"] == "in_use" and f"snapshot rollback {undo}" in error["message"]
    cluster.run("snapshot", "rollback", "vm@old" if resumes else undo)
    assert has_pattern(cluster.attach_disk("vm"), seed=1 if resumes else 2)
    assert list_snapshots(cluster, "vm") == ["old"]
    cluster.run("snapshot", "delete", "vm@old")


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_interrupted_import_can_be_repeated(cluster, tmp_path, signal_number):
    create_overwritten_disk(cluster)
    cluster.run("disk", "clone", "vm@old", "copy")
    cluster.run("disk", "resize", "vm", "--size", 2 * PATTERN_LENGTH)
    cluster.run("snapshot", "create", "vm@new")
    cluster.run("disk", "export", "vm@new", tmp_path / "increment", "--since", "old")
    command = ["disk", "import", tmp_path / "increment", "copy", "--incremental"]
    process = start_slow_restore(cluster, "copy", *command)
    process.send_signal(signal_number)
    remove_limit(cluster, "copy")
    assert process.wait(TIMEOUT_SECONDS) != 0
    if signal_number == signal.SIGTERM:
        assert "is unchanged" in process.stderr.read()
        assert hash_disk(cluster, "copy") == hash_disk(cluster, "vm@old")
    cluster.run(*command)
    assert hash_disk(cluster, "copy") == hash_disk(cluster, "vm@new")
    assert list_snapshots(cluster, "copy") == []


@pytest.mark.parametrize("is_full_at_start", [True, False])
def test_rollback_without_space_changes_nothing(new_cluster, is_full_at_start):
    cluster = new_cluster
    cluster.create("--device-size", "128M", server_count=2)
    create_overwritten_disk(cluster)
    cluster.run("disk", "create", "filler", "--size", "1G")
    cluster.run("snapshot", "create", "filler@empty")
    command = ["snapshot", "rollback", "vm@old"]
    if not is_full_at_start:
        process = start_slow_restore(cluster, "vm", "--json", *command)
    with open_disk(cluster, "filler") as handle, pytest.raises(nbd.Error, match="No space"):
        for offset in range(0, handle.get_size(), MIB):
            handle.pwrite(b"x" * MIB, offset)
    remove_limit(cluster, "vm")
    error = (get_json_error(cluster, *command) if is_full_at_start
             else json.loads(process.communicate(timeout=TIMEOUT_SECONDS)[0])["error"])
    assert error["code"] == "no_space" and "is unchanged" in error["message"]
    with attach_temporarily(cluster, "vm") as uri:
        assert has_pattern(uri, seed=2)
    cluster.run("snapshot", "rollback", "filler@empty")
    cluster.wait_for_used_bytes(4 * PATTERN_LENGTH)
    cluster.run("snapshot", "rollback", "vm@old")
    assert has_pattern(cluster.attach_disk("vm"), seed=1)


def fill_every_device(cluster):
    """Fills the cluster with the new disk filler, until each of its segments refuses a block."""
    with connect_nbd(cluster.create_attached_disk("filler", "64G")) as handle:
        offsets = itertools.count(0, MIB // 4)
        for length in (MIB // 4, BLOCK_SIZE):
            refusal_count = 0
            while refusal_count < 64:
                try:
                    handle.pwrite(b"x" * length, next(offsets))
                    refusal_count = 0
                except nbd.Error as error:
                    assert error.errno == "ENOSPC"
                    refusal_count += 1
    cluster.run("disk", "detach", "filler", "--gateway", "gateway-0")


@pytest.mark.parametrize("is_clone", [True, False])
def test_rollback_whose_last_trim_needs_space_is_all_or_nothing(new_cluster, is_clone):
    """That trim hides the data of a clone's parent, or covers a partial last block."""
    cluster = new_cluster
    cluster.create("--device-size", "128M", server_count=2)
    last_length = 8 * MIB if is_clone else 512
    cluster.run("disk", "create", "image" if is_clone else "vm", "--size", 16 * MIB + last_length)
    if is_clone:
        with attach_temporarily(cluster, "image") as uri:
            write_pattern(uri, seed=1, offset=16 * MIB, length=last_length)
        cluster.run("snapshot", "create", "image@base")
        cluster.run("disk", "clone", "image@base", "vm")
        with open_disk(cluster, "vm") as handle:
            handle.trim(last_length, 16 * MIB)
    cluster.run("snapshot", "create", "vm@empty")
    with attach_temporarily(cluster, "vm") as uri:
        write_pattern(uri, seed=2, length=8 * MIB)
        write_pattern(uri, seed=2, offset=16 * MIB, length=last_length)
    former_hash, empty_hash = hash_disk(cluster, "vm"), hash_disk(cluster, "vm@empty")
    fill_every_device(cluster)
    result = run_process(PETAL_BINARY, "--config", cluster.config_path,
                         "snapshot", "rollback", "vm@empty")
    assert result.returncode == 0 or "is unchanged: no space" in result.stderr
    assert hash_disk(cluster, "vm") == (former_hash if result.returncode else empty_hash)
    used_bytes = cluster.run_json("status")["used_bytes"]
    cluster.run("disk", "delete", "filler")
    wait_until(lambda: cluster.run_json("status")["used_bytes"] < used_bytes / 2, "space is free")
    cluster.run("snapshot", "rollback", "vm@empty")
    assert hash_disk(cluster, "vm") == empty_hash
    cluster.wait_for_used_bytes(2 * last_length if is_clone else 0)


@pytest.mark.parametrize("damaged_copy_count", [1, 2])
def test_rollback_to_a_damaged_snapshot(new_cluster, damaged_copy_count):
    cluster = new_cluster
    create_cluster_with_data(cluster)
    cluster.run("snapshot", "create", "vm@first")
    with attach_temporarily(cluster, "vm") as uri:
        # vm@old is intact in this range, so the rollback writes before it fails.
        write_pattern(uri, seed=3, length=MIB)
        cluster.run("snapshot", "create", "vm@old")
        write_pattern(uri, seed=4)
    expected_hash = hash_disk(cluster, "vm@old" if damaged_copy_count == 1 else "vm")
    for node in cluster.list_nodes("storage")[:damaged_copy_count]:
        flip_bits(cluster, node)
    if damaged_copy_count == 1:
        cluster.run("snapshot", "rollback", "vm@old")
    else:
        assert get_json_error(cluster, "snapshot", "rollback", "vm@old")["code"] == "data_loss"
    assert hash_disk(cluster, "vm") == expected_hash
