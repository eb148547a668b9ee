"""Fills a cluster's devices through a disk of its own, while the recorded load continues."""

import contextlib
import errno
import os
import time
from collections.abc import Iterator

import nbd

from nbd_client import RECONNECT_SECONDS
from recorder import TIMEOUT_SECONDS, ClusterError, Recorder

FILLER_DISK_SIZE = 64 << 30
STRIPE_SIZE = 256 << 10
# One refusal for each segment of a default ring, so that no pair of devices has space left.
REFUSAL_COUNT = 32
# Between the deletion of the filler disk and the moment at which every gateway knows of the space.
RECLAIM_SECONDS = 5


def write_until_refused(uri: str) -> None:
    """Writes stripe after stripe until REFUSAL_COUNT in a row fail with ENOSPC."""
    data = os.urandom(STRIPE_SIZE)
    deadline = time.monotonic() + TIMEOUT_SECONDS
    handle, offset, refusal_count = None, 0, 0
    while refusal_count < REFUSAL_COUNT:
        if time.monotonic() > deadline:
            raise ClusterError(f"timeout while filling the devices, at offset {offset} of {uri}")
        try:
            if handle is None:
                handle = nbd.NBD()
                handle.connect_uri(uri)
            offset += STRIPE_SIZE
            handle.pwrite(data, offset)
            refusal_count = 0
        except nbd.Error as error:
            if error.errnum == errno.ENOSPC:
                refusal_count += 1
            else:
                handle = None
                time.sleep(RECONNECT_SECONDS)


def check_overwrites(uri: str) -> None:
    """Overwrites and reads one written stripe of each segment, which needs no new space."""
    handle = nbd.NBD()
    try:
        handle.connect_uri(uri)
        for offset in range(STRIPE_SIZE, (REFUSAL_COUNT + 1) * STRIPE_SIZE, STRIPE_SIZE):
            data = os.urandom(STRIPE_SIZE)
            handle.pwrite(data, offset)
            if handle.pread(STRIPE_SIZE, offset) != data:
                raise ClusterError(f"the overwrite at offset {offset} of {uri} was lost")
        handle.shutdown()
    except nbd.Error as error:
        raise ClusterError(f"an overwrite of {uri} failed in a full cluster: {error}") from error


@contextlib.contextmanager
def fill_devices(recorder: Recorder) -> Iterator[str]:
    """Keeps the devices at the limit for new data during the block. Yields the filler's URI."""
    disk, gateway = f"filler-{recorder.seed}-{next(recorder.ids)}", recorder.gateways[0]
    with recorder.snapshot_lock:
        recorder.is_filling = True
    with recorder.log_interval("full"):
        recorder.run_petal("disk", "create", disk, "--size", FILLER_DISK_SIZE)
        uri = recorder.run_petal("disk", "attach", disk, "--gateway", gateway)
        write_until_refused(uri)
        status = recorder.get_status()
        print(f"filled {status['data_bytes']} of {status['usable_bytes']} usable bytes", flush=True)
        yield uri
        recorder.run_repeatable_command("disk", "detach", disk, "--gateway", gateway)
        recorder.run_petal("disk", "delete", disk)
        time.sleep(RECLAIM_SECONDS)
    recorder.is_filling = False
