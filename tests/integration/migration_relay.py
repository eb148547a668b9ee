"""Usage: migration_relay.py SOCKET

Forwards a QEMU migration from standard input to the unix socket SOCKET. At the first
PADDING_PATTERN it creates HOLD_FILE_NAME, and forwards nothing more until that file is deleted.
"""

import os
import socket
import sys
import time
from pathlib import Path

PADDING_PATTERN = b"the migration has copied all RAM"
HOLD_FILE_NAME = "migration-is-held"


def forward_migration(socket_path: str) -> None:
    parent_pid = os.getppid()
    has_held = False
    with socket.socket(socket.AF_UNIX) as destination:
        destination.connect(socket_path)
        while data := os.read(sys.stdin.fileno(), 1 << 20):
            if not has_held and PADDING_PATTERN in data:
                has_held = True
                Path(HOLD_FILE_NAME).touch()
                while Path(HOLD_FILE_NAME).exists() and os.getppid() == parent_pid:
                    time.sleep(0.02)
            destination.sendall(data)


if __name__ == "__main__":
    forward_migration(sys.argv[1])
