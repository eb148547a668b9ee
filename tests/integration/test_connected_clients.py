"""`disk show`, `disk attach` and `disk detach` take a gateway's clients into account."""

import json
import os
import resource
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from local_cluster import PETAL_BINARY, run_process, wait_until
from nbd_io import connect_nbd
from raw_nbd import connect_raw
from test_gateway_handover import select_transport


def get_detach_error_code(cluster, name):
    result = run_process(PETAL_BINARY, "--config", cluster.config_path, "disk", "detach", name,
                         "--gateway", "gateway-0", "--if-unused", "--json")
    return json.loads(result.stdout).get("error", {}).get("code")


@pytest.mark.parametrize("transport", ["unix", "tcp", "vhost-user"])
def test_connected_client_is_listed_and_prevents_a_detach(cluster, transport):
    def list_clients():
        exports = cluster.run_json("disk", "show", "a")["exports"]
        return {export["name"]: export["clients"] for export in exports
                if export["are_clients_known"]}

    expected = {"pid": os.getpid(), "uid": os.geteuid(), "host": None}
    if transport == "tcp":
        select_transport(cluster, transport)
        expected = {"pid": None, "uid": None, "host": "127.0.0.1"}
    cluster.run("disk", "create", "a", "--size", "1G")
    cluster.run("snapshot", "create", "a@first")
    cluster.attach_disk("a@first")
    if transport == "vhost-user":
        client = socket.socket(socket.AF_UNIX)
        client.connect(cluster.attach_disk("a", "--protocol", transport))
    else:
        client = connect_raw(cluster.attach_disk("a"))
    with client:
        cluster.hand_over_gateway()
        wait_until(lambda: list_clients() == {"a": [expected], "a@first": []}, "it is listed")
        wait_until(lambda: "a@first on gateway-0: none" in cluster.run("disk", "show", "a"),
                   "the text lists the exports")
        wait_until(lambda: get_detach_error_code(cluster, "a") == "in_use", "the detach is refused")
    wait_until(lambda: get_detach_error_code(cluster, "a") is None, "the detach succeeds")
    assert get_detach_error_code(cluster, "a") == "not_found"
    cluster.stop_node("gateway-0")
    assert get_detach_error_code(cluster, "a@first") == "unavailable"


def test_detach_never_disconnects_a_client_that_races_with_it(cluster):
    """A client connects as often as it can. Each connection that is admitted must be served."""
    def connect_until_detached(uri, detach):
        while not detach.done():
            handle = nbd.NBD()
            try:
                handle.connect_uri(uri)
            except nbd.Error:
                continue
            time.sleep(0.02)
            handle.pwrite(b"x", 0)
            handle.shutdown()
            time.sleep(0.005)

    cluster.run("disk", "create", "a", "--size", "1G")
    with ThreadPoolExecutor(1) as executor:
        for _ in range(10):
            connect_until_detached(cluster.attach_disk("a"), executor.submit(
                wait_until, lambda: get_detach_error_code(cluster, "a") is None, "it is detached"))


def test_clients_are_admitted_again_after_a_detach_has_timed_out(cluster):
    def are_clients_known():
        return cluster.run_json("disk", "show", "a")["exports"][0]["are_clients_known"]

    uri = cluster.create_attached_disk("a", "1G")
    cluster.kill_nodes("gateway-0", signal_number=signal.SIGSTOP)
    try:
        cluster.get_error("disk", "detach", "a", "--gateway=gateway-0", "--if-unused",
                          "--timeout=1.5")
        wait_until(lambda: not are_clients_known(), "the last request to the gateway times out")
    finally:
        cluster.kill_nodes("gateway-0", signal_number=signal.SIGCONT)
    wait_until(are_clients_known, "the gateway has processed the earlier requests")
    with connect_nbd(uri) as handle:
        handle.pwrite(b"x", 0)


def test_attach_fails_if_the_gateway_lacks_open_files(cluster):
    pid = cluster.get_pid("gateway-0")
    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (132, limits[1]))
    with connect_nbd(cluster.create_attached_disk("a", "1G")) as handle:
        handle.pwrite(b"x", 0)
    cluster.run("disk", "create", "b", "--size", "1G")
    assert "ulimit -n" in cluster.get_error("disk", "attach", "b", "--gateway", "gateway-0")
    resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
    cluster.attach_disk("b")
