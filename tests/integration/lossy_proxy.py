"""A TCP proxy that delays the connections of some processes as packet loss would."""

import contextlib
import functools
import glob
import os
import random
import socket
import struct
import subprocess
import threading
import time

LOSS_PROBABILITY = 0.7
# Linux's minimum retransmission timeout. It doubles with each further loss of the same segment.
RETRANSMISSION_SECONDS = 0.2
MAX_LOSS_COUNT = 4
NETLINK_SOCK_DIAG = 4
SOCK_DIAG_BY_FAMILY = 20
NLM_F_REQUEST = 1


def find_socket_inode(local_port: int, remote_port: int) -> int:
    """Returns the inode of the TCP socket with these ports of 127.0.0.1, or 0.

    Reading /proc/net/tcp instead would delay the connections that the proxy must only forward.
    """
    address = socket.inet_aton("127.0.0.1")
    # The structures inet_diag_sockid, and nlmsghdr with inet_diag_req_v2, of sock_diag(7).
    identifier = struct.pack("!HH16s16sIq", local_port, remote_port, address, address, 0, -1)
    request = struct.pack("=IHH8xBB2xi48s", 72, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST, socket.AF_INET,
                          socket.IPPROTO_TCP, -1, identifier)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_SOCK_DIAG) as kernel:
        kernel.send(request)
        reply_type, inode = struct.unpack_from("=4xH78xI", kernel.recv(4096))
    return int(inode) if reply_type == SOCK_DIAG_BY_FAMILY else 0


def has_connection(pid: int, local_port: int, remote_port: int) -> bool:
    """Returns whether process `pid` has a TCP socket with these ports."""
    name = f"socket:[{find_socket_inode(local_port, remote_port)}]"
    for descriptor in glob.glob(f"/proc/{pid}/fd/*"):
        with contextlib.suppress(FileNotFoundError):
            if os.readlink(descriptor) == name:
                return True
    return False


class LossyProxy:
    """Forwards `port` from 127.0.0.1 to `target_host` while the context is open.

    Each transmission on a connection of a process in `lossy_pids`, in either direction,
    is lost with LOSS_PROBABILITY, and the data behind it waits for the retransmission.

    `cat` takes over the connections of the processes in `direct_pids`. On a busy machine, a
    descheduled thread that holds the interpreter's lock would delay them by hundreds of ms.
    """

    def __init__(self, port: int, target_host: str) -> None:
        self.port = port
        self.target_host = target_host
        self.lossy_pids: list[int] = []
        self.direct_pids: list[int] = []
        # The segments that were lost MAX_LOSS_COUNT times, and then delivered.
        self.long_delay_count = 0
        self.random = random.Random(port)
        self.listener = socket.create_server(("127.0.0.1", port))

    def __enter__(self) -> "LossyProxy":
        threading.Thread(target=self.accept_connections, daemon=True).start()
        return self

    def __exit__(self, *_: object) -> None:
        self.listener.shutdown(socket.SHUT_RDWR)
        self.listener.close()

    def accept_connections(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self.serve_connection, args=self.listener.accept(),
                                 daemon=True).start()

    def serve_connection(self, client: socket.socket, address: tuple[str, int]) -> None:
        with client, contextlib.suppress(OSError), socket.create_connection(
                (self.target_host, self.port)) as server:
            replies = threading.Thread(target=self.forward_data, args=(server, client, address[1]),
                                       daemon=True)
            replies.start()
            self.forward_data(client, server, address[1])
            replies.join()

    def forward_data(self, source: socket.socket, target: socket.socket, client_port: int) -> None:
        is_client = functools.cache(lambda pid: has_connection(pid, client_port, self.port))
        with contextlib.suppress(OSError):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                if any(map(is_client, self.lossy_pids)):
                    self.wait_for_delivery()
                target.sendall(data)
                if any(map(is_client, self.direct_pids)):
                    subprocess.run(["cat"], stdin=source.fileno(), stdout=target.fileno(),
                                   stderr=subprocess.DEVNULL)
                    break
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)

    def wait_for_delivery(self) -> None:
        for loss_count in range(MAX_LOSS_COUNT):
            if self.random.random() >= LOSS_PROBABILITY:
                return
            time.sleep(RETRANSMISSION_SECONDS * 2 ** loss_count)
        self.long_delay_count += 1


class BlockingProxy(LossyProxy):
    """Delivers nothing on the connections of `lossy_pids` until that list is empty again."""

    def wait_for_delivery(self) -> None:
        while self.lossy_pids:
            time.sleep(RETRANSMISSION_SECONDS)
