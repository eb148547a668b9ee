"""An NBD client that floods, stalls or reads no replies affects only its own disk."""

import contextlib
import re
import socket
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import unquote

import pytest

from gateway_settings import enable_multi_conn
from local_cluster import KIB, MIB, PETAL_BINARY, run_process, wait_until
from nbd_io import write_pattern
from verified_load import VerifiedLoad

READ, WRITE = 0, 1
CONNECTION_COUNT = 16
# docs/nbd.md bounds one disk to 16 MiB, 2 MiB for each connection and one long write of 32 MiB.
# Replies and writes also pass through the buffers of the storage connections.
MAX_MEMORY_GROWTH = 256 * MIB


def connect_raw(uri):
    """Returns a socket in the transmission phase."""
    name, path = re.fullmatch(r"nbd\+unix:///(.*)\?socket=(.*)", uri).groups()
    client = socket.socket(socket.AF_UNIX)
    client.connect(unquote(path))
    assert client.recv(18, socket.MSG_WAITALL).startswith(b"NBDMAGIC")
    client.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(name)) + name.encode())
    assert len(client.recv(10, socket.MSG_WAITALL)) == 10
    return client


def encode_request(command, length):
    return struct.pack(">IHHQQI", 0x25609513, 0, command, 0, 0, length)


def send_until_closed(client, data, repeats):
    with contextlib.suppress(OSError):
        client.sendall(data)
        while repeats:
            client.sendall(data)


def discard_until_closed(client):
    with contextlib.suppress(OSError):
        while client.recv(MIB):
            pass


def get_peak_memory(pid):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) * KIB


@pytest.mark.parametrize("request_bytes, repeats, reads_replies", [
    pytest.param(encode_request(READ, 32 * MIB) * 1000, True, False, id="unread-large-replies"),
    pytest.param(encode_request(READ, 1) * 1000, True, False, id="unread-small-replies"),
    pytest.param(encode_request(WRITE, 32 * MIB) + bytes(31 * MIB), False, False, id="stall"),
    pytest.param(encode_request(WRITE, MIB) + bytes(MIB), True, True, id="write-flood"),
])
def test_bad_client_is_isolated(cluster, request_bytes, repeats, reads_replies):
    enable_multi_conn(cluster)
    bad_uri = cluster.create_attached_disk("bad", "64M")
    write_pattern(bad_uri, seed=1, length=MIB)
    gateway_pid = cluster.get_pid("gateway-0")
    with VerifiedLoad([cluster.create_attached_disk("good", "1G")]) as load:
        load.wait_for_progress()
        idle_stall = load.take_longest_stall()
        initial_memory = get_peak_memory(gateway_pid)
        clients = [connect_raw(bad_uri) for _ in range(CONNECTION_COUNT)]
        threads = [threading.Thread(target=send_until_closed, args=(client, request_bytes, repeats))
                   for client in clients]
        if reads_replies:
            threads += [threading.Thread(target=discard_until_closed, args=(client,))
                        for client in clients]
        try:
            for thread in threads:
                thread.start()
            time.sleep(2)
            load.wait_for_progress()
            growth = get_peak_memory(gateway_pid) - initial_memory
            print(f"memory growth {growth // MIB} MiB; longest stall of the other disk "
                  f"{load.take_longest_stall():.3f} s, before {idle_stall:.3f} s")
        finally:
            for client in clients:
                client.shutdown(socket.SHUT_RDWR)
            for thread in threads:
                thread.join()
    # AddressSanitizer keeps freed memory in quarantine.
    if b"__asan_init" not in PETAL_BINARY.read_bytes():
        assert growth < MAX_MEMORY_GROWTH
    wait_until(lambda: run_process("nbdinfo", "--size", bad_uri).returncode == 0,
               "the closed connections are released")


@pytest.mark.parametrize("request_bytes, connection_count", [
    pytest.param(encode_request(READ, 2 * MIB) * 2, 15, id="unread-replies"),
    pytest.param(encode_request(WRITE, 2 * MIB) + bytes(2 * MIB - 1), 15, id="short-payloads"),
    pytest.param(encode_request(WRITE, 32 * MIB) + bytes(31 * MIB), 1, id="long-payloads"),
])
def test_stalled_clients_of_many_disks_share_one_memory_limit(cluster, request_bytes,
                                                              connection_count):
    config = cluster.directory / "gateway-0/node.toml"
    config.write_text("threads = 1\n" + config.read_text())
    cluster.manage("start-node", "gateway-0")
    with ThreadPoolExecutor(4) as pool:
        uris = list(pool.map(lambda index: cluster.create_attached_disk(f"disk-{index}", "64M"),
                             range(28)))
    gateway_pid = cluster.get_pid("gateway-0")
    initial_memory = get_peak_memory(gateway_pid)
    clients = [connect_raw(uri) for uri in uris for _ in range(connection_count)]
    threads = [threading.Thread(target=send_until_closed, args=(client, request_bytes, False))
               for client in clients]
    uses_asan = b"__asan_init" in PETAL_BINARY.read_bytes()

    def check_memory():
        assert uses_asan or get_peak_memory(gateway_pid) - initial_memory < 640 * MIB

    def has_reached_limit():
        check_memory()
        return "stalled NBD connections" in cluster.read_log("gateway-0")

    try:
        for thread in threads:
            thread.start()
        wait_until(has_reached_limit, "the gateway closes stalled connections")
        write_pattern(uris[0], seed=1, length=64 * KIB)
        check_memory()
        print(f"memory growth {(get_peak_memory(gateway_pid) - initial_memory) // MIB} MiB")
    finally:
        for client in clients:
            client.shutdown(socket.SHUT_RDWR)
        for thread in threads:
            thread.join()
        for client in clients:
            client.close()
