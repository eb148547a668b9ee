"""A restore is undone, or can be, beside lost blocks, a full cluster and a rate limit."""

import random
import subprocess

import nbd
import pytest

from disk_content import attach_temporarily, hash_content, hash_disk, open_disk
from local_cluster import MIB, PETAL_BINARY, TIMEOUT_SECONDS, wait_until
from metrics import sum_metric
from nbd_io import BLOCK_SIZE, PATTERN_LENGTH, has_pattern, write_pattern
from test_problems import wait_for_problem
from test_rollback import (create_overwritten_disk, fill_every_device, remove_limit,
                           start_slow_restore)
from test_scrub import damage_blocks

OLD_CONTENT, NEW_CONTENT = (random.Random(seed).randbytes(PATTERN_LENGTH) for seed in (1, 2))
LOST_OFFSET = 3 * BLOCK_SIZE
LOST_END = LOST_OFFSET + BLOCK_SIZE


@pytest.fixture
def cluster(new_cluster):
    new_cluster.create("--device-size", "256M", "--metadata-servers", 1, server_count=2)
    return new_cluster


def lose_block(cluster, content, offset):
    for node in cluster.list_nodes("storage"):
        damage_blocks(cluster, node, [content[offset:offset + BLOCK_SIZE]])


def check_content_beside_lost_block(cluster, content):
    with open_disk(cluster, "vm") as handle:
        with pytest.raises(nbd.Error):
            handle.pread(BLOCK_SIZE, LOST_OFFSET)
        actual = handle.pread(LOST_OFFSET, 0) + handle.pread(len(content) - LOST_END, LOST_END)
    assert hash_content(actual) == hash_content(content[:LOST_OFFSET] + content[LOST_END:])


def list_unfinished_restores(cluster):
    return [problem["disk"] for problem in cluster.run_json("status")["problem_details"]
            if problem["kind"] == "restore_unfinished"]


def test_rollback_replaces_a_lost_block(cluster):
    create_overwritten_disk(cluster)
    lose_block(cluster, NEW_CONTENT, LOST_OFFSET)
    cluster.run("snapshot", "rollback", "vm@old")
    assert has_pattern(cluster.attach_disk("vm"), seed=1)


def test_rollback_to_a_damaged_snapshot_is_undone_beside_a_lost_block(cluster):
    create_overwritten_disk(cluster)
    lose_block(cluster, NEW_CONTENT, LOST_OFFSET)
    lose_block(cluster, OLD_CONTENT, PATTERN_LENGTH - MIB)
    assert "is unchanged" in cluster.get_error("--timeout", 120, "snapshot", "rollback", "vm@old")
    check_content_beside_lost_block(cluster, NEW_CONTENT)


def prepare_import(cluster, tmp_path):
    """Returns the command that takes vm from OLD_CONTENT to NEW_CONTENT."""
    create_overwritten_disk(cluster)
    cluster.run("snapshot", "create", "vm@new")
    cluster.run("disk", "export", "vm@new", tmp_path / "increment", "--since", "old")
    cluster.run("disk", "rename", "vm", "source")
    cluster.run("disk", "clone", "source@old", "vm")
    # The import needs the digest of its base, which cannot be computed once a block is lost.
    cluster.run("snapshot", "create", "vm@base")
    cluster.run("disk", "export", "vm@base", tmp_path / "base")
    return ["disk", "import", tmp_path / "increment", "vm", "--incremental"]


def test_interrupted_import_is_undone_beside_a_lost_block(cluster, tmp_path):
    command = prepare_import(cluster, tmp_path)
    lose_block(cluster, OLD_CONTENT, LOST_OFFSET)
    process = start_slow_restore(cluster, "vm", *command)
    process.terminate()
    remove_limit(cluster, "vm")
    assert "is unchanged" in process.communicate(timeout=TIMEOUT_SECONDS)[1]
    check_content_beside_lost_block(cluster, OLD_CONTENT)


@pytest.mark.parametrize("repeats", [True, False])
def test_block_that_is_lost_after_its_overwrite_does_not_lock_the_disk(cluster, tmp_path, repeats):
    command = prepare_import(cluster, tmp_path)
    process = start_slow_restore(cluster, "vm", *command)
    wait_until(lambda: cluster.run_json("disk", "show", "vm")["used_bytes"] >= MIB,
               "the first chunk is written")
    process.kill()
    process.wait()
    assert wait_for_problem(cluster, "restore_unfinished")["disk"] == "vm"
    remove_limit(cluster, "vm")
    lose_block(cluster, OLD_CONTENT, LOST_OFFSET)
    undo = "vm@" + cluster.run_json("disk", "show", "vm")["undo_snapshot"]
    assert f"{undo} --accept-data-loss" in cluster.get_error("--timeout", 120, "snapshot",
                                                             "rollback", undo)
    if repeats:
        cluster.run(*command)
        assert hash_disk(cluster, "vm") == hash_content(NEW_CONTENT)
    else:
        result = cluster.run_json("snapshot", "rollback", undo, "--accept-data-loss")
        assert result["lost_ranges"] == [{"offset": LOST_OFFSET, "length": BLOCK_SIZE}]
        assert hash_disk(cluster, "vm") == hash_content(
            OLD_CONTENT[:LOST_OFFSET] + bytes(BLOCK_SIZE) + OLD_CONTENT[LOST_END:])
        # The disk no longer has the digest of the increment's base.
        assert "is unchanged" in cluster.get_error("--timeout", 120, *command)
    wait_until(lambda: not list_unfinished_restores(cluster), "the problem has ended")


def test_growing_import_into_a_clone_is_undone_in_a_full_cluster(cluster, tmp_path):
    old_size, new_size = BLOCK_SIZE + 512, PATTERN_LENGTH + 512
    cluster.run("disk", "create", "source", "--size", old_size)
    for name, size in [("old", old_size), ("new", new_size)]:
        cluster.run("disk", "resize", "source", "--size", size)
        with attach_temporarily(cluster, "source") as uri:
            write_pattern(uri, seed=size, length=size)
        cluster.run("snapshot", "create", f"source@{name}")
    cluster.run("disk", "export", "source@new", tmp_path / "increment", "--since", "old")
    cluster.run("disk", "clone", "source@old", "vm")
    process = start_slow_restore(cluster, "vm", "disk", "import", tmp_path / "increment", "vm",
                                 "--incremental")
    fill_every_device(cluster)
    remove_limit(cluster, "vm")
    assert "is unchanged" in process.communicate(timeout=TIMEOUT_SECONDS)[1]
    assert hash_disk(cluster, "vm") == hash_disk(cluster, "source@old")


@pytest.mark.parametrize("options", [[], ["--since", "old"]], ids=["full", "increment"])
def test_export_ends_when_its_credential_is_revoked(cluster, tmp_path, options):
    create_overwritten_disk(cluster)
    cluster.run("snapshot", "create", "vm@new")
    cluster.run("credential", "issue", "provisioner", "backup", "--output", tmp_path / "backup.pem")
    cluster.run("disk", "limit", "vm", "--bandwidth", "64K")
    process = subprocess.Popen(
        [PETAL_BINARY, "--config", cluster.config_path, "--credential", tmp_path / "backup.pem",
         "--timeout", "1h", "disk", "export", "vm@new", tmp_path / "export", *options],
        stderr=subprocess.PIPE, text=True)
    try:
        wait_until(lambda: cluster.run_json("snapshot", "list", "vm")[-1]["attachments"],
                   "the export has attached its snapshot")
        cluster.run("credential", "revoke", "backup")
        assert "is revoked" in process.communicate(timeout=TIMEOUT_SECONDS)[1].splitlines()[-1]
    finally:
        process.kill()
    assert process.returncode == 1 and not (tmp_path / "export").exists()


def test_import_that_is_killed_in_its_trims_is_repeated_in_a_full_cluster(cluster, tmp_path):
    def count_writes():
        return sum_metric(cluster, "storage-0", "petal_storage_requests_total", operation="write")

    create_overwritten_disk(cluster)
    cluster.run("snapshot", "create", "vm@base")
    with open_disk(cluster, "vm") as handle:
        for offset in range(0, PATTERN_LENGTH, 8 * BLOCK_SIZE):
            handle.trim(4 * BLOCK_SIZE, offset)
    cluster.run("snapshot", "create", "vm@new")
    cluster.run("disk", "export", "vm@new", tmp_path / "increment", "--since", "base")
    cluster.run("snapshot", "rollback", "vm@base")
    cluster.run("disk", "limit", "vm", "--iops", 5)
    command = ["disk", "import", tmp_path / "increment", "vm", "--incremental"]
    initial_count = count_writes()
    with subprocess.Popen([PETAL_BINARY, "--config", cluster.config_path, "--timeout", "120",
                           *command]) as process:
        wait_until(lambda: count_writes() > initial_count + 10, "the import has sent trims")
        process.kill()
    cluster.run("disk", "limit", "vm", "--clear")
    fill_every_device(cluster)
    assert cluster.run_json("disk", "show", "vm")["undo_snapshot"]
    cluster.run(*command)
    assert hash_disk(cluster, "vm") == hash_disk(cluster, "vm@new")
