"""Small reads and writes through libnbd."""

import contextlib
import random
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import unquote

import nbd

from local_cluster import KIB, MIB, TIMEOUT_SECONDS

BLOCK_SIZE = 4 * KIB
STRIPE_SIZE = 256 * KIB
# Long enough to cover every segment of a disk with the default placement.
PATTERN_LENGTH = 16 * MIB


def get_socket_path(uri: str) -> Path:
    return Path(unquote(uri.split("socket=")[1]))


def list_exports(uri: str) -> list[str]:
    """Returns the names that NBD_OPT_LIST reports at the address of `uri`."""
    names: list[str] = []
    handle = nbd.NBD()
    handle.set_opt_mode(True)
    handle.connect_uri(uri)
    handle.opt_list(lambda name, description: names.append(name))
    handle.opt_abort()
    return names


def open_nbd(uri: str) -> nbd.NBD:
    handle = nbd.NBD()
    handle.connect_uri(uri)
    return handle


@contextlib.contextmanager
def connect_nbd(uri: str) -> Iterator[nbd.NBD]:
    handle = open_nbd(uri)
    yield handle
    handle.shutdown()


def write_pattern(uri: str, seed: int, offset: int = 0, length: int = PATTERN_LENGTH) -> None:
    """Writes pseudo-random bytes that depend on `seed`."""
    with connect_nbd(uri) as handle:
        handle.pwrite(random.Random(seed).randbytes(length), offset)


def has_pattern(uri: str, seed: int, offset: int = 0, length: int = PATTERN_LENGTH) -> bool:
    """Returns whether the disk holds what write_pattern wrote with the same arguments."""
    with connect_nbd(uri) as handle:
        return bytes(handle.pread(length, offset)) == random.Random(seed).randbytes(length)


@dataclass
class PendingRequest:
    """A request for which a test need not wait."""

    handle: nbd.NBD
    buffer: nbd.Buffer
    cookie: int

    def wait_for_reply(self, timeout_seconds: float = TIMEOUT_SECONDS) -> bool:
        """Returns false on a timeout. Raises nbd.Error on an error reply or a disconnection."""
        deadline = time.monotonic() + timeout_seconds
        while not self.handle.aio_command_completed(self.cookie):
            if time.monotonic() > deadline:
                return False
            self.handle.poll(50)
        return True

    def get_data(self) -> bytes:
        return bytes(self.buffer.to_bytearray())


def send_read(handle: nbd.NBD, offset: int, length: int) -> PendingRequest:
    buffer = nbd.Buffer(length)
    return PendingRequest(handle, buffer, handle.aio_pread(buffer, offset))


def send_write(handle: nbd.NBD, offset: int, data: bytes) -> PendingRequest:
    buffer = nbd.Buffer.from_bytearray(bytearray(data))
    return PendingRequest(handle, buffer, handle.aio_pwrite(buffer, offset))
