"""Removes the System V shared memory segments of clusters that will never start again."""

import ctypes
import os
from pathlib import Path

LIBC = ctypes.CDLL(None, use_errno=True)
LIBC.shmat.restype = ctypes.c_ssize_t
IPC_RMID = 0
SHM_RDONLY = 0o10000
# As in src/daemon/host_memory.cc.
SEGMENT_KEY_PREFIX = ord("p")
SEGMENT_KEY_HASH_BITS = 24
SEGMENT_NAME_SIZE = 64 << 10
SEGMENT_NAME_PREFIX = "petal host memory "


def read_config_path(segment_id: int) -> Path | None:
    """Returns the node configuration that the segment names, or None if it is no host memory."""
    address = LIBC.shmat(segment_id, None, SHM_RDONLY)
    if address == -1:
        return None
    name = os.fsdecode(ctypes.string_at(address, SEGMENT_NAME_SIZE).partition(b"\0")[0])
    LIBC.shmdt(ctypes.c_void_p(address))
    return Path(name.partition("\n")[2]) if name.startswith(SEGMENT_NAME_PREFIX) else None


def remove_host_memory(directory: Path) -> None:
    """Removes the segments of the stopped daemons whose configuration path is below `directory`."""
    header, *rows = (line.split() for line in Path("/proc/sysvipc/shm").read_text().splitlines())
    for row in rows:
        segment = dict(zip(header, map(int, row)))
        if (segment["key"] >> SEGMENT_KEY_HASH_BITS != SEGMENT_KEY_PREFIX
                or segment["size"] <= SEGMENT_NAME_SIZE or segment["nattch"] != 0):
            continue
        config_path = read_config_path(segment["shmid"])
        if config_path is not None and config_path.is_relative_to(directory.resolve()):
            LIBC.shmctl(segment["shmid"], IPC_RMID, None)
