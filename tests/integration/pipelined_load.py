"""Overlapping NBD requests of every kind, with many in flight on one connection."""

from collections import deque

import nbd

from local_cluster import KIB, MIB
from nbd_io import BLOCK_SIZE, PendingRequest, send_read, send_write
from verified_load import REGION_SIZE, VerifiedLoad, Worker

DEPTH = 32


class PipelinedWorker(Worker):
    """Expects overlapping requests to take effect in the order sent. It never reconnects."""

    def __init__(self, uri: str, seed: int) -> None:
        super().__init__(uri, 0, seed)
        self.uses_structured_replies = seed % 2 == 0
        # With the data that each must return.
        self.pending: deque[tuple[PendingRequest, bytes | None]] = deque()

    def connect_disk(self) -> None:
        self.handle = nbd.NBD()
        self.handle.set_uri_allow_local_file(True)
        self.handle.set_request_structured_replies(self.uses_structured_replies)
        self.handle.add_meta_context(nbd.CONTEXT_BASE_ALLOCATION)
        self.handle.connect_uri(self.uri)

    def run_operation(self) -> None:
        length = self.random.choices(
            [BLOCK_SIZE, 512, self.random.randint(1, 600 * KIB), 5 * MIB], [70, 15, 14, 1])[0]
        end = 4 * BLOCK_SIZE if length <= BLOCK_SIZE and self.random.random() < 0.5 else REGION_SIZE
        offset = self.random.randrange(0, end - length + 1, length if length <= BLOCK_SIZE else 1)
        self.send_random_request(offset, length)
        if len(self.pending) == DEPTH:
            request, expected = self.pending.popleft()
            assert request.wait_for_reply(), "a request has not completed"
            assert expected is None or request.get_data() == expected, "wrong read"
            self.operation_count.value += 1

    def send_random_request(self, offset: int, length: int) -> None:
        kind = self.random.choices(["read", "write", "zero", "status"],
                                   [45, 45, 5, 5 * self.uses_structured_replies])[0]
        expected = None
        if kind == "read":
            expected = bytes(self.expected[offset:offset + length])
            request = send_read(self.handle, offset, length)
        elif kind == "write":
            self.expected[offset:offset + length] = data = self.random.randbytes(length)
            request = send_write(self.handle, offset, data)
        elif kind == "zero":
            self.expected[offset:offset + length] = bytes(length)
            flags = self.random.choice([0, nbd.CMD_FLAG_NO_HOLE])
            request = PendingRequest(self.handle, None,
                                     self.handle.aio_zero(length, offset, flags=flags))
        else:
            request = PendingRequest(self.handle, None,
                                     self.handle.aio_block_status(length, offset, lambda *_: 0))
        self.pending.append((request, expected))


class PipelinedLoad(VerifiedLoad):
    """One PipelinedWorker for each empty disk."""

    def __init__(self, uris: list[str]) -> None:
        self.workers = [PipelinedWorker(uri, seed) for seed, uri in enumerate(uris)]
