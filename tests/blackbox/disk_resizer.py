"""Grows a disk of its own during the faults, and checks its size and contents through NBD."""

import itertools
import subprocess
import threading
import time

from nbd_client import RECONNECT_SECONDS
from recorder import TIMEOUT_SECONDS, ClusterError, Recorder

RESIZE_INTERVAL_SECONDS = 2
# No multiple of a block, so that most resizes extend a partial last block.
STEP_SIZE = (256 << 10) + 512


def run_qemu_io(uri: str, command: str) -> bool:
    """Repeats `command` until it succeeds. Returns False if it is refused for lack of space."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while True:
        try:
            result = subprocess.run(["qemu-io", "--format=raw", "--cmd", command, uri], text=True,
                                    stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                                    timeout=TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired as error:
            raise ClusterError(str(error)) from error
        if result.returncode == 0 or "No space left" in result.stdout:
            return result.returncode == 0
        if "Pattern verification failed" in result.stdout or time.monotonic() > deadline:
            raise ClusterError(f"'{command}' on {uri} failed after a resize: {result.stdout}")
        time.sleep(RECONNECT_SECONDS)


def resize_until_stopped(recorder: Recorder, stop: threading.Event) -> None:
    disk = f"resized-{recorder.seed}"
    with recorder.snapshot_lock:
        recorder.run_petal("disk", "create", disk, "--size", STEP_SIZE)
        uri = recorder.attach_export(disk, recorder.gateways[0])
    last_byte = 0
    for step in itertools.count(1):
        if stop.wait(RESIZE_INTERVAL_SECONDS):
            return
        old_size = step * STEP_SIZE
        with recorder.snapshot_lock:
            recorder.run_petal("disk", "resize", disk, "--size", old_size + STEP_SIZE)
        run_qemu_io(uri, f"read -P 0 {old_size} {STEP_SIZE}")
        run_qemu_io(uri, f"read -P {last_byte} {old_size - STEP_SIZE} {STEP_SIZE}")
        byte = step % 255 + 1
        last_byte = byte if run_qemu_io(uri, f"write -P {byte} {old_size} {STEP_SIZE}") else 0
