"""Expected failures that need real processes. Each test fails once its bug is fixed."""

import contextlib
import shlex
import socket
import subprocess

from expected_failure import check_promise, mark_known_bug
from local_cluster import MIB, TIMEOUT_SECONDS, wait_until
from nbd_io import BLOCK_SIZE, write_pattern
from raw_nbd import DISCONNECT, READ, SUCCESS_REPLY, connect_raw, encode_request, receive_bytes
from test_connected_clients import get_detach_error_code
from test_gateway_handover import select_transport


def list_clients(cluster):
    """Returns None if the gateway of the disk "a" has not answered."""
    export = cluster.run_json("disk", "show", "a")["exports"][0]
    return export["clients"] if export["are_clients_known"] else None


@mark_known_bug("a close with unread input resets the connection")
def test_replies_before_a_disconnect_arrive_beside_later_input(cluster):
    select_transport(cluster, "tcp")
    # The reply fits into the gateway's send queue, but not into the client's receive queue.
    reply = SUCCESS_REPLY + bytes(MIB // 4)
    with connect_raw(cluster.create_attached_disk("a", "1G")) as client:
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, BLOCK_SIZE)
        client.sendall(encode_request(READ, read_length=MIB // 4) + encode_request(DISCONNECT))
        wait_until(lambda: list_clients(cluster) == [], "the gateway has written the reply")
        client.sendall(b"\0")  # Stands for the close_notify of TLS.
        is_complete = False
        with contextlib.suppress(ConnectionError):
            is_complete = receive_bytes(client, len(reply)) == reply
    check_promise(is_complete, "the reply is incomplete")


@mark_known_bug("a store is opened for writing before it is identified")
def test_add_device_leaves_a_removed_store_unchanged(new_cluster):
    cluster = new_cluster
    cluster.create("--devices", 2, "--device-size", "64M", server_count=2)
    write_pattern(cluster.create_attached_disk("a", 16 * MIB), seed=1)
    for command in ("drain", "remove"):
        cluster.run("server", command, "storage-0", "--device", "data/device-1")
    cluster.wait_for_log("storage-0", "device data/device-1 is closed")
    path = cluster.directory / "storage-0/data/device-1"
    content = path.read_bytes()
    error = cluster.get_error("--timeout", 120, "server", "add-device", "storage-0", path)
    assert "format" in error
    check_promise(path.read_bytes() == content, "the refused device has changed")


@mark_known_bug("QEMU reconnects only at its next request")
def test_detach_if_unused_spares_an_idle_vm_after_a_reconnection(cluster):
    cluster.run("disk", "create", "a", "--size", "16M")
    options = shlex.split(cluster.attach_disk("a", "--format", "qemu"))
    with subprocess.Popen(["qemu-system-x86_64", "-S", "-nodefaults", "-display", "none",
                           "-qmp", "stdio", *options],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as qemu:
        try:
            qemu.stdin.write(b'{"execute": "qmp_capabilities"}\n')
            qemu.stdin.flush()
            while b"return" not in qemu.stdout.readline():
                assert qemu.poll() is None
            wait_until(lambda: list_clients(cluster), "QEMU connects")
            cluster.run("disk", "resize", "a", "--size", "32M", "--reconnect")
            wait_until(lambda: list_clients(cluster) == [], "the gateway closes the connection")
            wait_until(lambda: get_detach_error_code(cluster, "a") != "unavailable", "it answers")
            check_promise(cluster.run_json("disk", "show", "a")["attachments"],
                          "the running VM has lost its disk")
        finally:
            qemu.kill()
            qemu.wait(TIMEOUT_SECONDS)
