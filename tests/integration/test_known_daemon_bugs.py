"""Expected failures of a handover. Each test fails once its bug is fixed."""

import os

from expected_failure import check_promise, mark_known_bug
from handover_proxy import start_handover
from local_cluster import MIB
from raw_nbd import WRITE, connect_raw, encode_request
from test_gateway_handover import runtime_directory  # noqa: F401


@mark_known_bug("the buffers of a thread are copied into one protobuf message")
def test_handover_message_excludes_the_payload_of_waiting_writes(cluster,
                                                                 runtime_directory):  # noqa: F811
    """The stall grows with the size of that message, and protobuf limits it to 2 GiB."""
    write_length = 8 * MIB
    with (connect_raw(cluster.create_attached_disk("a", write_length)) as client,
          start_handover(cluster, runtime_directory) as proxy):
        proxy.forward_until("prepared")
        for node in cluster.list_nodes("storage"):
            cluster.stop_node(node)
        # It returns once the gateway has read all but the content of the socket's buffer.
        client.sendall(encode_request(WRITE, 0, b"x" * write_length))
        proxy.deliver_message()
        assert proxy.receive_message() == "state"
        message_size = max(os.fstat(file).st_size for _, files in proxy.batches for file in files
                           if "memfd:petal-handover" in os.readlink(f"/proc/self/fd/{file}"))
        proxy.successor.kill()
    proxy.successor.wait()
    check_promise(message_size < write_length // 2, f"a message has {message_size} bytes")
