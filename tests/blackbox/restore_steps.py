"""Exports, rolls back and imports a disk during the faults."""

from recorder import Recorder


def scan_as_snapshot(recorder: Recorder, disk: str, gateway: str, snapshot_name: str) -> None:
    """Records a scan of `disk` as one of its snapshot, so the checker requires the same content."""
    client = recorder.start_client("scan", disk, gateway)
    client.event.name = snapshot_name
    recorder.wait_for_scan(client)
    recorder.run_repeatable_command("disk", "detach", disk, "--gateway", gateway)


def record_restores(recorder: Recorder, disk: str, gateway: str, base_name: str) -> None:
    """Rolls the detached `disk` back to its snapshot `base_name`, and forward by an increment."""
    if not (name := recorder.record_snapshot(disk)):
        return
    path = recorder.directory / "increment"
    recorder.run_petal("disk", "export", f"{disk}@{name}", path, "--since", base_name)
    recorder.run_petal("snapshot", "rollback", f"{disk}@{base_name}")
    scan_as_snapshot(recorder, disk, gateway, base_name)
    recorder.run_petal("disk", "import", path, disk, "--incremental")
    scan_as_snapshot(recorder, disk, gateway, name)
    path.unlink()
    recorder.run_repeatable_command("snapshot", "delete", f"{disk}@{name}")
