"""A handover beside a waiting write. The expected failure fails once its bug is fixed."""

import os

import pytest

from expected_failure import check_promise, mark_known_bug
from handover_proxy import start_handover
from local_cluster import MIB
from raw_nbd import SUCCESS_REPLY, WRITE, connect_raw, encode_request, receive_bytes
from test_gateway_handover import runtime_directory  # noqa: F401

FLUSH = 3
WRITE_LENGTH = 8 * MIB


@pytest.fixture
def state_files(cluster, runtime_directory):  # noqa: F811
    """The name and size of each file that the paused gateway passes to its successor."""
    with (connect_raw(cluster.create_attached_disk("a", WRITE_LENGTH)) as client,
          start_handover(cluster, runtime_directory) as proxy):
        proxy.forward_until("prepared")
        for node in cluster.list_nodes("storage"):
            cluster.stop_node(node)
        client.sendall(encode_request(WRITE, 0, b"x" * WRITE_LENGTH) + encode_request(FLUSH))
        # The reply to the flush shows that the write has been submitted.
        assert receive_bytes(client, len(SUCCESS_REPLY)) == SUCCESS_REPLY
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


@mark_known_bug("the payloads of waiting writes are copied while the gateway is paused")
def test_pause_copies_no_payload_of_waiting_writes(state_files):
    copied_size = sum(size for name, size in state_files if "memfd:petal-" in name)
    check_promise(copied_size < WRITE_LENGTH // 2, f"the pause has copied {copied_size} bytes")
