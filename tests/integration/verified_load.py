"""Random NBD reads and writes, checked against a copy of the data in memory."""

import multiprocessing
import random
import time
import traceback
from collections.abc import Callable
from typing import Any

import nbd

from local_cluster import KIB, MIB, TIMEOUT_SECONDS, wait_until

BLOCK_SIZE = 4 * KIB
# Each worker has exclusive use of a region of this size.
REGION_SIZE = 8 * MIB
WORKERS_PER_DISK = 2
DISK_SIZE = WORKERS_PER_DISK * REGION_SIZE


class Worker:
    """A process with one NBD connection and one request in flight."""

    def __init__(self, uri: str, region_offset: int, seed: int) -> None:
        self.uri = uri
        self.region_offset = region_offset
        self.random = random.Random(seed)
        self.expected = bytearray(REGION_SIZE)
        self.handle: Any = None
        # Shared with the parent process.
        self.operation_count: Any = multiprocessing.RawValue("q", 0)
        self.longest_stall: Any = multiprocessing.RawValue("d", 0)
        self.may_reconnect: Any = multiprocessing.RawValue("b", False)
        self.should_stop: Any = multiprocessing.RawValue("b", False)
        self.errors: Any = multiprocessing.SimpleQueue()
        self.process = multiprocessing.Process(target=self.run_load, daemon=True)

    def run_load(self) -> None:
        try:
            self.connect_disk()
            while not self.should_stop.value:
                self.run_operation()
            self.verify_range(0, REGION_SIZE)
        except Exception:
            self.errors.put(f"{self.uri}: {traceback.format_exc()}")

    def connect_disk(self) -> None:
        self.handle = nbd.NBD()
        self.handle.connect_uri(self.uri)

    def try_reconnect(self) -> bool:
        try:
            self.connect_disk()
        except nbd.Error:
            return False
        return True

    def send_request(self, request: Callable[[], Any]) -> Any:
        """Repeats `request` after a permitted disconnection, as QEMU does. Any other error ends
        the worker, an error reply included."""
        start_time = time.monotonic()
        while True:
            try:
                result = request()
                break
            except nbd.Error as error:
                # After POLLERR alone, libnbd reports ENOTCONN and leaves the handle ready.
                is_connected = self.handle.aio_is_ready() and error.errno != "ENOTCONN"
                if is_connected or not self.may_reconnect.value:
                    raise
                wait_until(self.try_reconnect, "the gateway accepts a connection")
        self.longest_stall.value = max(self.longest_stall.value, time.monotonic() - start_time)
        return result

    def verify_range(self, offset: int, length: int) -> None:
        disk_offset = self.region_offset + offset
        actual = self.send_request(lambda: self.handle.pread(length, disk_offset))
        if actual != self.expected[offset:offset + length]:
            raise ValueError(f"wrong read of {length} bytes at offset {disk_offset}")

    def run_operation(self) -> None:
        length = self.random.choices(
            [BLOCK_SIZE, 64 * KIB, 512, self.random.randint(1, 600 * KIB)], [80, 10, 8, 2])[0]
        alignment = BLOCK_SIZE if length % BLOCK_SIZE == 0 else 1
        offset = self.random.randrange(0, REGION_SIZE - length + 1, alignment)
        disk_offset = self.region_offset + offset
        kind = self.random.choices(["read", "write", "zero"], [55, 43, 2])[0]
        if kind == "read":
            self.verify_range(offset, length)
        elif kind == "write":
            data = self.random.randbytes(length)
            self.send_request(lambda: self.handle.pwrite(data, disk_offset))
            self.expected[offset:offset + length] = data
        else:
            self.send_request(lambda: self.handle.zero(length, disk_offset))
            self.expected[offset:offset + length] = bytes(length)
        self.operation_count.value += 1


class VerifiedLoad:
    """Keeps empty disks of DISK_SIZE bytes busy. Leaving the context verifies all their data."""

    def __init__(self, uris: list[str]) -> None:
        regions = [(uri, offset) for uri in uris for offset in range(0, DISK_SIZE, REGION_SIZE)]
        self.workers = [Worker(uri, offset, seed) for seed, (uri, offset) in enumerate(regions)]

    def __enter__(self) -> "VerifiedLoad":
        for worker in self.workers:
            worker.process.start()
        return self

    def __exit__(self, exception_type: object, *_: object) -> None:
        try:
            if exception_type is None:
                self.finish_workers()
        finally:
            for worker in self.workers:
                worker.process.kill()
                worker.process.join()

    def finish_workers(self) -> None:
        for worker in self.workers:
            worker.should_stop.value = True
        for worker in self.workers:
            worker.process.join(TIMEOUT_SECONDS)
            self.raise_worker_error()
            assert worker.process.exitcode == 0, f"a request to {worker.uri} has not completed"

    def raise_worker_error(self) -> None:
        for worker in self.workers:
            assert worker.errors.empty(), worker.errors.get()

    def allow_reconnection(self) -> None:
        for worker in self.workers:
            worker.may_reconnect.value = True

    def wait_for_progress(self, operation_count: int = 200) -> None:
        """Waits until every worker has completed `operation_count` more operations."""
        targets = [worker.operation_count.value + operation_count for worker in self.workers]

        def has_progressed() -> bool:
            self.raise_worker_error()
            return all(worker.operation_count.value >= target
                       for worker, target in zip(self.workers, targets))
        wait_until(has_progressed, f"every worker completes {operation_count} operations")

    def take_longest_stall(self) -> float:
        """Returns the longest request latency in seconds since the previous call."""
        longest_stall: float = max(worker.longest_stall.value for worker in self.workers)
        for worker in self.workers:
            worker.longest_stall.value = 0
        return longest_stall
