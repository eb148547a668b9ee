"""A gateway with several threads looks like one NBD server to its clients."""

import socket
import struct
from urllib.parse import urlparse

import nbd
import pytest

from local_cluster import PORTS_PER_CLUSTER
from nbd_io import connect_nbd, has_pattern, write_pattern

THREAD_COUNT = 3
OPTION_EXPORT_NAME = 1
OPTION_LIST = 3
REPLY_ACK = 1
COMMAND_READ = 0
NO_ZEROES_FLAGS = 3


@pytest.fixture
def uris(cluster):
    """Two disks on each thread, by export name. Over TCP, they share one address."""
    with open(cluster.directory / "gateway-0" / "node.toml", "a") as config:
        config.write(f"threads = {THREAD_COUNT}\n")
        config.write(f'nbd_address = "127.0.0.1:{cluster.base_port + PORTS_PER_CLUSTER - 2}"\n')
    cluster.manage("down")
    cluster.manage("up")
    assert f"threads: {THREAD_COUNT}" in (cluster.directory / "gateway-0" / "log").read_text()
    names = [f"disk-{index}" for index in range(2 * THREAD_COUNT)]
    disk_uris = [cluster.create_attached_disk(name, "16M") for name in names]
    return {urlparse(uri).path[1:]: uri for uri in disk_uris}


def test_one_negotiation_visits_the_disks_of_all_threads(uris):
    for seed, uri in enumerate(uris.values()):
        write_pattern(uri, seed=seed)
    handle = nbd.NBD()
    handle.set_opt_mode(True)
    handle.add_meta_context(nbd.CONTEXT_BASE_ALLOCATION)
    handle.connect_uri(next(iter(uris.values())))
    for name in uris:
        handle.set_export_name(name)
        handle.opt_info()
        listed = []
        handle.opt_list(lambda export, description: listed.append(export))
        assert listed == []
    handle.opt_abort()

    for seed, uri in enumerate(uris.values()):
        assert has_pattern(uri, seed=seed)
        handle = nbd.NBD()
        handle.add_meta_context(nbd.CONTEXT_BASE_ALLOCATION)
        handle.connect_uri(uri)
        assert handle.get_structured_replies_negotiated()
        assert handle.can_meta_context(nbd.CONTEXT_BASE_ALLOCATION)
        handle.shutdown()


def test_pipelined_options_and_request_survive_the_change_of_thread(uris):
    def encode_option(option, payload=b""):
        return b"IHAVEOPT" + struct.pack(">II", option, len(payload)) + payload

    for name, uri in uris.items():
        with connect_nbd(uri) as handle:
            handle.pwrite(name.encode(), 0)
        read_request = struct.pack(">IHHQQI", 0x25609513, 0, COMMAND_READ, 7, 0, len(name))
        with socket.create_connection(("127.0.0.1", urlparse(uri).port), timeout=30) as connection:
            with connection.makefile("rb") as replies:
                assert replies.read(18).startswith(b"NBDMAGIC")
                connection.sendall(struct.pack(">I", NO_ZEROES_FLAGS) + encode_option(OPTION_LIST)
                                   + encode_option(OPTION_EXPORT_NAME, name.encode())
                                   + read_request)
                reply_type = None
                while reply_type != REPLY_ACK:
                    _, _, reply_type, length = struct.unpack(">QIII", replies.read(20))
                    replies.read(length)
                assert struct.unpack(">QH", replies.read(10))[0] == 16 << 20
                assert struct.unpack(">IIQ", replies.read(16))[1:] == (0, 7)
                assert replies.read(len(name)) == name.encode()
