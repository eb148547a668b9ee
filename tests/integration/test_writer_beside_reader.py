"""A reader does not starve the writes of a client that is not direct."""

import contextlib
import time

import nbd
import pytest

from local_cluster import MIB
from nbd_io import BLOCK_SIZE, connect_nbd, open_nbd, send_read
from test_abandoned_requests import NEW_BLOCK, OLD_BLOCK

# A repetition fails if the scheduler delays it beyond the gateway's timeout.
MAX_REPETITION_COUNT = 20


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
