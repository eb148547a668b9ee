"""Clones, renames, loads, flattens, restores and deletes disks during the faults."""

import itertools
import random
import threading

from recorder import ClusterError, Recorder
from restore_steps import record_restores

LOAD_SECONDS = 1.0


def flatten_disk(recorder: Recorder, disk: str) -> bool:
    """Returns False if the flatten failed, which the checker allows only for lack of space."""
    with recorder.log_interval("flatten", disk=disk) as event:
        try:
            recorder.run_petal("disk", "flatten", disk)
        except ClusterError as error:
            event.error = str(error)
    return not event.error


def run_clone_life_cycle(recorder: Recorder, index: int, stop: threading.Event) -> None:
    disk = f"clone-{recorder.seed}-{index}"
    gateway = recorder.gateways[index % len(recorder.gateways)]
    generator = random.Random(disk)
    copy_count = max(recorder.min_clone_copy_count,
                     generator.choice(list(recorder.copy_counts.values())))
    with recorder.snapshot_lock:
        # No disk can be created in a full cluster.
        if recorder.is_filling:
            return
        parent = recorder.create_clone(disk, generator.choice(recorder.disks), copy_count)
        if not parent:
            return
        recorder.temporary_disks.append(disk)
        client = recorder.start_client("load", disk, gateway)
    stop.wait(LOAD_SECONDS)
    with recorder.snapshot_lock:
        snapshot_name = recorder.record_snapshot(disk)
    stop.wait(LOAD_SECONDS)
    if flatten_disk(recorder, disk):
        with recorder.snapshot_lock:
            recorder.run_repeatable_command("snapshot", "delete", parent)
    stop.wait(LOAD_SECONDS)
    recorder.stop_client(client)
    with recorder.snapshot_lock:
        recorder.scan_completely(disk, gateway)
        recorder.run_repeatable_command("disk", "detach", disk, "--gateway", gateway)
        if snapshot_name:
            recorder.scan_snapshot(disk, snapshot_name, recorder.gateways[0])
            if not recorder.is_filling:
                record_restores(recorder, disk, gateway, snapshot_name)
            recorder.run_repeatable_command("snapshot", "delete", f"{disk}@{snapshot_name}")
        recorder.temporary_disks.remove(disk)
        recorder.run_petal("disk", "delete", disk)
        recorder.run_repeatable_command("snapshot", "delete", parent)


def cycle_clones(recorder: Recorder, stop: threading.Event) -> None:
    for index in itertools.count():
        if stop.wait(LOAD_SECONDS / 4):
            return
        with recorder.clone_lock:
            run_clone_life_cycle(recorder, index, stop)
