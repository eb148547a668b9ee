"""What follows the end of a client's connection."""

import contextlib
import json
import shlex
import socket
import subprocess

import pytest

from local_cluster import MIB, TIMEOUT_SECONDS, wait_until
from nbd_io import BLOCK_SIZE
from raw_nbd import DISCONNECT, READ, SUCCESS_REPLY, connect_raw, encode_request, receive_bytes
from test_connected_clients import get_detach_error_code
from test_gateway_handover import select_transport


def list_clients(cluster):
    """Returns None if the gateway of the disk "a" has not answered."""
    export = cluster.run_json("disk", "show", "a")["exports"][0]
    return export["clients"] if export["are_clients_known"] else None


def test_replies_before_a_disconnect_arrive_beside_later_input(cluster):
    select_transport(cluster, "tcp")
    # The reply fits into the gateway's send queue, but not into the client's receive queue.
    reply = SUCCESS_REPLY + bytes(MIB // 4)
    with connect_raw(cluster.create_attached_disk("a", "1G")) as client:
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, BLOCK_SIZE)
        client.sendall(encode_request(READ, read_length=MIB // 4) + encode_request(DISCONNECT))
        wait_until(lambda: list_clients(cluster) == [], "the gateway has written the reply")
        client.sendall(b"\0")  # Stands for the close_notify of TLS.
        assert receive_bytes(client, len(reply) + 1) == reply


def run_monitor_command(qemu, command, **arguments):
    print(json.dumps({"execute": command, "arguments": arguments}), file=qemu.stdin, flush=True)
    while "return" not in (reply := json.loads(qemu.stdout.readline())):
        assert "error" not in reply


@contextlib.contextmanager
def run_idle_qemu(cluster):
    """Yields a QEMU process that has the disk "a" open, without a guest device."""
    cluster.run("disk", "create", "a", "--size", "16M")
    options = shlex.split(cluster.attach_disk("a", "--format", "qemu"))
    with subprocess.Popen(["qemu-system-x86_64", "-S", "-nodefaults", "-display", "none", "-qmp",
                           "stdio", "-blockdev", options[options.index("-blockdev") + 1]],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as qemu:
        try:
            run_monitor_command(qemu, "qmp_capabilities")
            yield qemu
        finally:
            qemu.kill()
            qemu.wait(TIMEOUT_SECONDS)


def check_detach_is_refused(cluster):
    wait_until(lambda: list_clients(cluster) == [], "the gateway has closed the connection")
    wait_until(lambda: get_detach_error_code(cluster, "a") != "unavailable", "the gateway answers")
    assert cluster.run_json("disk", "show", "a")["attachments"]


@pytest.mark.parametrize("cause", ["resize", "crash", "restart"])
def test_detach_if_unused_spares_an_idle_vm_until_it_exits(cluster, cause):
    with run_idle_qemu(cluster):
        if cause == "resize":
            cluster.run("disk", "resize", "a", "--size", "32M", "--reconnect")
        else:
            if cause == "crash":
                cluster.stop_node("gateway-0")
            cluster.manage("start-node", "gateway-0")
        check_detach_is_refused(cluster)
        cluster.hand_over_gateway()
        check_detach_is_refused(cluster)
    wait_until(lambda: get_detach_error_code(cluster, "a") is None, "the detach succeeds")


@pytest.mark.parametrize("transport", ["unix", "tcp"])
def test_detach_if_unused_succeeds_once_a_running_vm_has_closed_the_disk(cluster, transport):
    select_transport(cluster, transport)
    with run_idle_qemu(cluster) as qemu:
        cluster.manage("start-node", "gateway-0")
        check_detach_is_refused(cluster)
        run_monitor_command(qemu, "human-monitor-command",
                            **{"command-line": 'qemu-io petal-a "read -q 0 512"'})
        run_monitor_command(qemu, "blockdev-del", **{"node-name": "petal-a"})
        wait_until(lambda: get_detach_error_code(cluster, "a") is None, "the detach succeeds")
