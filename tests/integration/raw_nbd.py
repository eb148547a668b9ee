"""An NBD client on a bare socket, for tests that control each byte."""

import socket
import struct
from urllib.parse import urlparse

from local_cluster import TIMEOUT_SECONDS
from nbd_io import get_socket_path

READ, WRITE, DISCONNECT = 0, 1, 2
SUCCESS_REPLY = struct.pack(">IIQ", 0x67446698, 0, 0)
EXPORT_INFO_LENGTH = 10


def receive_bytes(client: socket.socket, length: int) -> bytes:
    data = b""
    while len(data) < length and (part := client.recv(length - len(data))):
        data += part
    return data


def connect_until_greeting(uri: str) -> socket.socket:
    parts = urlparse(uri)
    client = socket.socket(socket.AF_INET if parts.port else socket.AF_UNIX)
    client.settimeout(TIMEOUT_SECONDS)
    client.connect((parts.hostname, parts.port) if parts.port else str(get_socket_path(uri)))
    assert receive_bytes(client, 18).startswith(b"NBDMAGIC")
    return client


def encode_negotiation(uri: str) -> bytes:
    """Returns the client's flags and its NBD_OPT_EXPORT_NAME."""
    name = urlparse(uri).path[1:].encode()
    return struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(name)) + name


def connect_raw(uri: str) -> socket.socket:
    """Returns a socket in the transmission phase, with simple replies."""
    client = connect_until_greeting(uri)
    client.sendall(encode_negotiation(uri))
    assert len(receive_bytes(client, EXPORT_INFO_LENGTH)) == EXPORT_INFO_LENGTH
    return client


def encode_request(command: int, offset: int = 0, data: bytes = b"", read_length: int = 0) -> bytes:
    return struct.pack(">IHHQQI", 0x25609513, 0, command, 0, offset, len(data) + read_length) + data
