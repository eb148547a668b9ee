"""Small reads and writes through libnbd."""

import contextlib
import random
from collections.abc import Iterator

import nbd

from local_cluster import MIB

# Long enough to cover every segment of a disk with the default placement.
PATTERN_LENGTH = 16 * MIB


@contextlib.contextmanager
def connect_nbd(uri: str) -> Iterator[nbd.NBD]:
    handle = nbd.NBD()
    handle.connect_uri(uri)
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
