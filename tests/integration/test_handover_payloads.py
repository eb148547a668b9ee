"""A handover beside large unfinished writes."""

import contextlib
import os
import re
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from handover_proxy import start_handover
from local_cluster import MIB
from nbd_io import BLOCK_SIZE, connect_nbd
from raw_nbd import SUCCESS_REPLY, WRITE, connect_raw, encode_request, receive_bytes
from test_gateway_handover import runtime_directory  # noqa: F401

FLUSH = 3
WRITE_LENGTH = 8 * MIB


def submit_write(client, payload):
    client.sendall(encode_request(WRITE, 0, payload) + encode_request(FLUSH))
    # The reply to the flush shows that the write has been submitted.
    assert receive_bytes(client, len(SUCCESS_REPLY)) == SUCCESS_REPLY


@pytest.fixture
def state_files(cluster, runtime_directory):  # noqa: F811
    """The name and size of each file that the paused gateway passes to its successor."""
    with (connect_raw(cluster.create_attached_disk("a", WRITE_LENGTH)) as client,
          start_handover(cluster, runtime_directory) as proxy):
        proxy.forward_until("prepared")
        for node in cluster.list_nodes("storage"):
            cluster.stop_node(node)
        submit_write(client, b"x" * WRITE_LENGTH)
        proxy.deliver_message()
        assert proxy.receive_message() == "state"
        descriptions = [(os.readlink(f"/proc/self/fd/{file}"), os.fstat(file).st_size)
                        for _, files in proxy.batches for file in files]
        proxy.successor.kill()
    proxy.successor.wait()
    return descriptions


def test_handover_message_excludes_the_payload_of_waiting_writes(state_files):
    """protobuf limits that message to 2 GiB."""
    message_size = max(size for name, size in state_files if "memfd:petal-handover" in name)
    assert message_size < WRITE_LENGTH // 2


def test_pause_copies_no_payload_of_waiting_writes(cluster):
    uris = [cluster.create_attached_disk(f"disk-{index}", WRITE_LENGTH) for index in range(4)]
    payloads = [os.urandom(WRITE_LENGTH) for _ in uris]
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(connect_raw(uri)) for uri in uris]
        for node in cluster.list_nodes("storage"):
            cluster.stop_node(node)
        for client, payload in zip(clients, payloads):
            submit_write(client, payload)
        for _ in range(2):
            cluster.hand_over_gateway()
            early_bytes, paused_bytes = re.findall(
                r"copied (\d+) bytes of writes before the pause, and (\d+) in it",
                cluster.read_log("gateway-0"))[-1]
            assert (int(early_bytes), int(paused_bytes)) == (len(uris) * WRITE_LENGTH, 0)
        for node in cluster.list_nodes("storage"):
            cluster.manage("start-node", node)
        for client in clients:
            assert receive_bytes(client, len(SUCCESS_REPLY)) == SUCCESS_REPLY
    for uri, payload in zip(uris, payloads):
        with connect_nbd(uri) as handle:
            assert handle.pread(WRITE_LENGTH, 0) == payload


def test_large_writes_keep_their_data_while_buffers_are_reused(cluster):
    """Writes end and start between the first copy and the pause."""
    def write_until_stopped(uri):
        with connect_nbd(uri) as handle:
            while not stop.is_set():
                payload = os.urandom(BLOCK_SIZE) * (WRITE_LENGTH // BLOCK_SIZE)
                handle.pwrite(payload, 0)
                assert handle.pread(WRITE_LENGTH, 0) == payload

    stop = threading.Event()
    uris = [cluster.create_attached_disk(f"disk-{index}", WRITE_LENGTH) for index in range(4)]
    with ThreadPoolExecutor(len(uris)) as executor:
        results = executor.map(write_until_stopped, uris)
        try:
            for _ in range(10):
                cluster.hand_over_gateway()
        finally:
            stop.set()
        list(results)
