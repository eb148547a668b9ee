"""Saturates a disk's gateway thread, or its slow devices, with unrecorded long reads."""

import contextlib
import threading
import time

import nbd

from background_task import run_in_background
from nbd_client import RECONNECT_SECONDS
from recorder import DISK_SIZE

READ_SIZE = 1 << 20
POLL_TIMEOUT_MILLISECONDS = 50


def send_reads(uri: str, stop: threading.Event) -> None:
    """Keeps reads of the whole disk in flight on one connection. Raises nbd.Error if it closes."""
    handle = nbd.NBD()
    handle.aio_connect_uri(uri)
    buffer = nbd.Buffer(READ_SIZE)
    offset = 0
    while not stop.is_set():
        while handle.aio_is_ready() and handle.aio_in_flight() < DISK_SIZE // READ_SIZE:
            handle.aio_pread(buffer, offset, lambda _error: 1)  # 1 retires the command in libnbd.
            offset = (offset + READ_SIZE) % DISK_SIZE
        handle.poll(POLL_TIMEOUT_MILLISECONDS)


def send_reads_with_reconnection(uri: str, stop: threading.Event) -> None:
    while not stop.is_set():
        try:
            send_reads(uri, stop)
        except nbd.Error:
            time.sleep(RECONNECT_SECONDS)


def flood_with_reads(uri: str) -> contextlib.AbstractContextManager[None]:
    return run_in_background(lambda stop: send_reads_with_reconnection(uri, stop))
