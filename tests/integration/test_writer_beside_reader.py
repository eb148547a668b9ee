"""A reader does not starve the writes of a client that is not direct."""

import contextlib
import socket
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from expected_failure import check_promise, mark_known_bug
from local_cluster import KIB, MIB
from nbd_io import BLOCK_SIZE, connect_nbd, open_nbd, send_read
from raw_nbd import SUCCESS_REPLY, WRITE, connect_raw, encode_request, receive_bytes
from test_abandoned_requests import NEW_BLOCK, OLD_BLOCK, write_block
from test_gateway_handover import select_transport

# A repetition fails if the scheduler delays it beyond the gateway's timeout.
MAX_REPETITION_COUNT = 20
MAX_SLOW_REPETITION_COUNT = 6
SLOW_WRITE_LENGTH = 2 * MIB
# The payload takes 1.6 s.
CHUNK_SIZE = 128 * KIB
CHUNK_INTERVAL_SECONDS = 0.1
# Far above the gateway's holds of 250 and 500 ms, so that a busy machine cannot extend them to it.
LONG_ROUND_TRIP_SECONDS = 5
# The gateway waits for a silent client for less than 2 s. The rest is for a busy machine.
SILENCE_LIMIT_SECONDS = 10


@pytest.fixture(params=["same-gateway", "other-gateway"])
def uris(request, new_cluster):
    """Those of a writer over TCP, and of a reader."""
    new_cluster.create("--gateways", 2)
    select_transport(new_cluster, "tcp")
    uri = new_cluster.create_attached_disk("disk", "1G")
    if request.param == "same-gateway":
        return uri, uri
    return uri, new_cluster.attach_disk("disk", "--shared", gateway="gateway-1")


@contextlib.contextmanager
def repeat_in_background(send_request: Callable[[], object]) -> Iterator[None]:
    stop = threading.Event()

    def repeat_until_stopped() -> None:
        while not stop.wait(0.005):
            send_request()

    with ThreadPoolExecutor() as executor:
        result = executor.submit(repeat_until_stopped)
        try:
            yield
        finally:
            stop.set()
        result.result()


def send_slowly(client: socket.socket, data: bytes) -> None:
    for offset in range(0, len(data), CHUNK_SIZE):
        time.sleep(CHUNK_INTERVAL_SECONDS if offset else 0)
        client.sendall(data[offset:offset + CHUNK_SIZE])


def check_write_is_answered(uri: str, send_writes: Callable[[socket.socket], None]) -> None:
    for _ in range(MAX_SLOW_REPETITION_COUNT):
        with connect_raw(uri) as writer, contextlib.suppress(ConnectionError):
            send_writes(writer)
            if receive_bytes(writer, len(SUCCESS_REPLY)) == SUCCESS_REPLY:
                return
    pytest.fail(f"all {MAX_SLOW_REPETITION_COUNT} repetitions of the write were refused")


def test_query_refuses_only_the_writes_that_its_reply_describes(cluster):
    uri = cluster.create_attached_disk("disk", "1G")
    writer = open_nbd(uri)
    writer.pwrite(OLD_BLOCK, 0)
    reader = nbd.NBD()
    reader.add_meta_context("base:allocation")
    reader.connect_uri(uri)
    extents = []
    reader.block_status(64 * MIB, 0,
                        lambda context, offset, entries, error: extents.extend(entries),
                        nbd.CMD_FLAG_REQ_ONE)
    assert extents == [BLOCK_SIZE, 0]
    writer.pwrite(NEW_BLOCK, BLOCK_SIZE)
    with pytest.raises(nbd.Error):
        writer.pwrite(b"x", BLOCK_SIZE - 1)
    assert reader.pread(2 * BLOCK_SIZE, 0) == OLD_BLOCK + NEW_BLOCK


def test_repeated_write_precedes_a_read_of_its_bytes(cluster):
    uri = cluster.create_attached_disk("disk", "1G")
    with connect_nbd(uri) as reader:
        for _ in range(MAX_REPETITION_COUNT):
            writer = open_nbd(uri)
            read = send_read(reader, 0, BLOCK_SIZE)
            # The read arrives first, unless the gateway is not scheduled meanwhile.
            time.sleep(0.05)
            with contextlib.suppress(nbd.Error):
                writer.pwrite(NEW_BLOCK, 0)
            assert read.wait_for_reply()
            if reader.pread(BLOCK_SIZE, 0) == NEW_BLOCK:
                return
    pytest.fail(f"all {MAX_REPETITION_COUNT} repetitions of the write were refused")


@pytest.mark.parametrize("is_query", [False, True], ids=["read", "query"])
def test_slow_repetition_of_a_write_passes_a_reader(uris, is_query):
    writer_uri, reader_uri = uris
    reader = nbd.NBD()
    reader.add_meta_context("base:allocation")
    reader.connect_uri(reader_uri)
    request = encode_request(WRITE, 0, NEW_BLOCK * (SLOW_WRITE_LENGTH // BLOCK_SIZE))
    with repeat_in_background(lambda: reader.block_status(MIB, 0, lambda *_: 0) if is_query
                              else reader.pread(BLOCK_SIZE, 0)):
        check_write_is_answered(writer_uri, lambda writer: send_slowly(writer, request))
    assert reader.pread(BLOCK_SIZE, 0) == NEW_BLOCK


def test_slow_write_is_answered_before_the_next_write_is_refused(uris):
    writer_uri, reader_uri = uris
    requests = (encode_request(WRITE, 0, bytes(SLOW_WRITE_LENGTH))
                + encode_request(WRITE, SLOW_WRITE_LENGTH, NEW_BLOCK))
    with connect_nbd(reader_uri) as first, connect_nbd(reader_uri) as second, \
            repeat_in_background(lambda: first.pread(BLOCK_SIZE, 0)), \
            repeat_in_background(lambda: second.pread(BLOCK_SIZE, SLOW_WRITE_LENGTH)):
        check_write_is_answered(writer_uri, lambda writer: send_slowly(writer, requests))


@pytest.mark.parametrize("uris", ["other-gateway"], indirect=True)
@pytest.mark.parametrize("length", [2 * MIB, 4 * MIB])
def test_throttled_write_passes_a_reader(new_cluster, uris, length):
    writer_uri, reader_uri = uris
    new_cluster.run("disk", "limit", "disk", "--bandwidth", "2M")
    request = encode_request(WRITE, 0, bytes(length))
    with connect_nbd(reader_uri) as reader, \
            repeat_in_background(lambda: reader.pread(BLOCK_SIZE, 0)):
        for _ in range(3):
            check_write_is_answered(writer_uri, lambda writer: writer.sendall(request))


@mark_known_bug("nothing holds the reader for a write whose header has not arrived")
def test_write_with_a_long_round_trip_passes_a_reader(uris):
    writer_uri, reader_uri = uris
    replies = []
    with connect_nbd(reader_uri) as reader:
        for _ in range(MAX_SLOW_REPETITION_COUNT):
            with connect_raw(writer_uri) as writer, contextlib.suppress(ConnectionError):
                read = send_read(reader, 0, BLOCK_SIZE)
                # The write stays on the path for this long, or until the read has passed it.
                is_answered = read.wait_for_reply(LONG_ROUND_TRIP_SECONDS)
                writer.sendall(encode_request(WRITE, 0, NEW_BLOCK))
                replies.append(receive_bytes(writer, len(SUCCESS_REPLY)))
            assert is_answered or read.wait_for_reply()
    assert set(replies) <= {SUCCESS_REPLY, b""}
    # Without the reader, the same delay refuses nothing.
    with connect_raw(writer_uri) as writer:
        time.sleep(LONG_ROUND_TRIP_SECONDS)
        write_block(writer, 0, NEW_BLOCK)
    check_promise(SUCCESS_REPLY in replies, "every repetition of the write was refused")


@pytest.mark.parametrize("chunk", [b"", b"x"], ids=["silent", "trickling"])
def test_incomplete_repetition_does_not_block_a_reader(uris, chunk):
    writer_uri, reader_uri = uris
    request = encode_request(WRITE, 0, bytes(SLOW_WRITE_LENGTH))
    with connect_nbd(reader_uri) as reader:
        with connect_raw(writer_uri) as writer, contextlib.suppress(ConnectionError):
            reader.pread(BLOCK_SIZE, 0)
            writer.sendall(request)
            receive_bytes(writer, len(SUCCESS_REPLY))
        with connect_raw(writer_uri) as writer:
            writer.sendall(request[:MIB])
            with repeat_in_background(lambda: writer.sendall(chunk)):
                assert send_read(reader, 0, BLOCK_SIZE).wait_for_reply(SILENCE_LIMIT_SECONDS)
