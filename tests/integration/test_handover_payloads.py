"""A handover beside large unfinished writes."""

import contextlib
import os
import re
import select
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from handover_proxy import start_handover
from local_cluster import MIB, PETAL_BINARY, run_process, wait_until
from nbd_io import BLOCK_SIZE, connect_nbd
from raw_nbd import DISCONNECT, SUCCESS_REPLY, WRITE, connect_raw, encode_request, receive_bytes
from test_gateway_handover import runtime_directory, select_transport  # noqa: F401

FLUSH = 3
WRITE_LENGTH = 8 * MIB
# An attempt fails if the scheduler delays the test for 2 s.
MAX_ATTEMPT_COUNT = 5
MAX_HANDOVER_COUNT = 100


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


def read_copied_bytes(cluster):
    """Returns what the last handover has copied before its pause, and in it."""
    return tuple(map(int, re.findall(r"copied (\d+) bytes of writes before the pause, and (\d+) in",
                                     cluster.read_log("gateway-0"))[-1]))


def get_payload_file_bytes(pid):
    byte_count = 0
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if "memfd:petal-payloads" in os.readlink(path):
                byte_count += path.stat().st_size
    return byte_count


def test_gateway_serves_after_it_has_copied_the_payloads(cluster, runtime_directory):  # noqa: F811
    select_transport(cluster, "tcp")
    uri = cluster.create_attached_disk("a", WRITE_LENGTH)
    pid = cluster.get_pid("gateway-0")
    with connect_raw(uri) as writer, connect_raw(uri) as flusher:
        for node in cluster.list_nodes("storage"):
            cluster.stop_node(node)
        submit_write(writer, b"x" * WRITE_LENGTH)
        for _ in range(MAX_ATTEMPT_COUNT):
            with connect_raw(uri) as lingering, start_handover(cluster, runtime_directory) as proxy:
                # The pause waits for 2 s for a connection that stays open after this request.
                lingering.sendall(encode_request(DISCONNECT))
                proxy.forward_until("prepared")
                proxy.deliver_message()

                def has_sent_state():
                    return bool(select.select([proxy.sender], [], [], 0)[0])

                wait_until(lambda: get_payload_file_bytes(pid) == WRITE_LENGTH or has_sent_state(),
                           "the payload is copied")
                flusher.sendall(encode_request(FLUSH))
                assert receive_bytes(flusher, len(SUCCESS_REPLY)) == SUCCESS_REPLY
                has_served = not has_sent_state()
                proxy.successor.kill()
            proxy.successor.wait()
            if has_served:
                return
            wait_until(lambda: get_payload_file_bytes(pid) == 0, "the copy is freed")
    pytest.fail("the gateway has answered no request between the copy and its pause")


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
            assert read_copied_bytes(cluster) == (len(uris) * WRITE_LENGTH, 0)
        for node in cluster.list_nodes("storage"):
            cluster.manage("start-node", node)
        for client in clients:
            assert receive_bytes(client, len(SUCCESS_REPLY)) == SUCCESS_REPLY
    for uri, payload in zip(uris, payloads):
        with connect_nbd(uri) as handle:
            assert handle.pread(WRITE_LENGTH, 0) == payload


def hand_over_unless_timed_out(cluster):
    """On a busy machine, the successor can miss a timeout. The old process must then continue."""
    old_pid, log_length = cluster.get_pid("gateway-0"), len(cluster.read_log("gateway-0"))
    result = run_process(PETAL_BINARY, "cluster", "start-node", "--dir", cluster.directory,
                         "gateway-0")
    if result.returncode == 0:
        expected = f"handed over to process {cluster.get_pid('gateway-0')} "
    else:
        assert cluster.get_pid("gateway-0") == old_pid
        expected = "this process continues: the other process has not answered within"
    wait_until(lambda: expected in cluster.read_log("gateway-0")[log_length:],
               f"the log has {expected!r}")
    return result.returncode == 0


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
            early_copy_count = 0
            for _ in range(MAX_HANDOVER_COUNT):
                if hand_over_unless_timed_out(cluster):
                    early_copy_count += read_copied_bytes(cluster)[0] != 0
                if early_copy_count == 5:
                    break
        finally:
            stop.set()
        list(results)
    assert early_copy_count != 0
