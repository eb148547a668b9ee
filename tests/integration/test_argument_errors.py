"""A mistake in the arguments gives the exit code 2 and one line, wherever it is detected."""

import os

from local_cluster import PETAL_BINARY, run_process


def test_argument_mistakes_exit_with_2(cluster, tmp_path):
    new_directory = tmp_path / "new"
    mistakes = [
        ("disk", "create", "a/b", "--size", "1M"),
        ("disk", "create", "vm", "--size", "1M", "--slots", 3),
        ("disk", "create", "vm", "--size", "one\ntwo"),
        ("snapshot", "create", "vm"),
        ("server", "maintenance", "storage-0", "--duration", "1ms"),
        ("metadata-server", "replace", "127.0.0.1:1", "127.0.0.1:1"),
        ("disk", "export", "vm@", tmp_path / "vm.raw"),
        ("disk", "export", "vm@a@b", tmp_path / "vm.raw"),
        ("snapshot", "diff", "vm@b", "--since", "vm@"),
        ("snapshot", "diff", "vm@b", "--since", "other@a"),
        ("credential", "issue", "viewer", "a/b", "--output", tmp_path / "viewer.pem"),
        ("bench", "--duration", "0s"),
        ("top", "--interval", "1ms"),
        ("cluster", "init", "--dir", new_directory, "--metadata-servers", "host:1,host:2"),
    ]
    for arguments in mistakes:
        result = run_process(PETAL_BINARY, "--config", cluster.config_path, *arguments)
        assert (result.returncode, result.stderr.count("\n")) == (2, 1), result
    result = run_process(PETAL_BINARY, "--config", cluster.config_path, "disk", "delete", "vm")
    assert result.returncode == 1


def test_metadata_backup_replaces_no_special_file(cluster, tmp_path):
    path = tmp_path / "fifo"
    os.mkfifo(path)
    assert "regular file" in cluster.get_error("metadata-server", "backup", path, "--overwrite")
    assert path.is_fifo()
