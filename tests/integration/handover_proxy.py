"""Forwards the messages of a gateway's handover one at a time, for a test to act between them."""

import contextlib
import os
import socket
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

from local_cluster import TIMEOUT_SECONDS, LocalCluster

STEPS = ("offer", "prepared", "state", "restored", "commit")
MAX_FILE_COUNT = 253


@dataclass
class HandoverProxy:
    successor: "subprocess.Popen[bytes]"
    # To the sender and to the receiver of the next message.
    sender: socket.socket
    receiver: socket.socket
    # The batches of the message that has been received and not yet delivered.
    batches: list[tuple[bytes, list[int]]] = field(default_factory=list)

    def receive_message(self) -> str:
        """Returns the name of its step."""
        while True:
            data, files, _, _ = socket.recv_fds(self.sender, 1, MAX_FILE_COUNT)
            self.batches.append((data, files))
            if data[0] != 0:
                return STEPS[data[0] - 1]

    def deliver_message(self) -> None:
        for data, files in self.batches:
            socket.send_fds(self.receiver, [data], files)
        self.drop_message()
        self.sender, self.receiver = self.receiver, self.sender

    def drop_message(self) -> None:
        while self.batches:
            for file in self.batches.pop()[1]:
                os.close(file)

    def forward_until(self, step: str) -> None:
        """Returns once the message `step` has been received, and before its delivery."""
        while self.receive_message() != step:
            self.deliver_message()


@contextlib.contextmanager
def start_handover(cluster: LocalCluster, runtime_directory: Path) -> Iterator[HandoverProxy]:
    """Starts a successor of gateway-0. After the block, both processes see a closed socket."""
    directory = cluster.directory / "gateway-0"
    path = runtime_directory / "handover.sock"
    with (socket.socket(socket.AF_UNIX) as old_end, socket.socket(socket.AF_UNIX) as listener,
          (directory / "log").open("a") as log):
        old_end.connect(str(path))
        original_path = path.rename(path.with_suffix(".original"))
        listener.bind(str(path))
        listener.listen()
        listener.settimeout(TIMEOUT_SECONDS)
        successor = subprocess.Popen([*cluster.get_daemon_command("gateway-0"), "--take-over",
                                      "--pid-file", directory / "pid"], stdout=log, stderr=log)
        with listener.accept()[0] as new_end:
            original_path.rename(path)
            proxy = HandoverProxy(successor, old_end, new_end)
            try:
                yield proxy
            finally:
                proxy.drop_message()
