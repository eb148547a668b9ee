"""Numbered writes with their send and acknowledgement times, to check a snapshot's cut."""

import math
import threading
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager

from local_cluster import KIB, wait_until
from nbd_io import connect_nbd

WRITER_COUNT = 4
# Some cells span two stripes.
CELL_SIZE = 12 * KIB
CELLS_PER_WRITER = 256
# Coprime to CELLS_PER_WRITER. Consecutive writes go to different segments.
CELL_STRIDE = 23
REGION_SIZE = CELLS_PER_WRITER * CELL_SIZE
LOADED_SIZE = WRITER_COUNT * REGION_SIZE


def get_cell_offset(sequence: int) -> int:
    return sequence * CELL_STRIDE % CELLS_PER_WRITER * CELL_SIZE


def encode_cell(sequence: int) -> bytes:
    return sequence.to_bytes(8, "little") * (CELL_SIZE // 8)


class Writer:
    """Sends writes 1, 2, 3 and so on to its region, one at a time."""

    def __init__(self, region_offset: int) -> None:
        self.region_offset = region_offset
        # Indexed by sequence number.
        self.send_times = [-math.inf]
        self.acknowledgement_times = [-math.inf]

    def run_writes(self, uri: str, should_stop: threading.Event) -> None:
        with connect_nbd(uri) as handle:
            while not should_stop.is_set():
                sequence = len(self.send_times)
                self.send_times.append(time.monotonic())
                handle.pwrite(encode_cell(sequence), self.region_offset + get_cell_offset(sequence))
                self.acknowledgement_times.append(time.monotonic())

    def get_cut_interval(self, image: bytes) -> tuple[float, float]:
        """Returns the times between which the region can have held what `image` holds."""
        region = image[self.region_offset:self.region_offset + REGION_SIZE]
        last_sequence = max(int.from_bytes(region[offset:offset + 8], "little")
                            for offset in range(0, REGION_SIZE, CELL_SIZE))
        expected = bytearray(REGION_SIZE)
        for sequence in range(max(0, last_sequence - CELLS_PER_WRITER), last_sequence + 1):
            offset = get_cell_offset(sequence)
            expected[offset:offset + CELL_SIZE] = encode_cell(sequence)
        if region != expected:
            raise ValueError(f"the image is not the result of writes 1 to {last_sequence}")
        return (self.send_times[last_sequence],
                [*self.acknowledgement_times, math.inf][last_sequence + 1])


class SequencedLoad:
    """Concurrent writers on the first LOADED_SIZE bytes of an empty disk."""

    def __init__(self) -> None:
        self.writers = [Writer(offset) for offset in range(0, LOADED_SIZE, REGION_SIZE)]
        self.futures: list[Future[None]] = []

    @contextmanager
    def run_writers(self, uri: str) -> Iterator[None]:
        should_stop = threading.Event()
        # After a failure, the writers may be blocked until the cluster is shut down.
        executor = ThreadPoolExecutor(WRITER_COUNT)
        self.futures = [executor.submit(writer.run_writes, uri, should_stop)
                        for writer in self.writers]
        executor.shutdown(wait=False)
        try:
            self.wait_for_progress()
            yield
            self.wait_for_progress()
        finally:
            should_stop.set()
        wait_until(lambda: all(future.done() for future in self.futures), "the writers stop")
        self.raise_writer_error()

    def raise_writer_error(self) -> None:
        for future in self.futures:
            if future.done():
                future.result()

    def wait_for_progress(self, write_count: int = 20) -> None:
        targets = [len(writer.send_times) + write_count for writer in self.writers]

        def has_progressed() -> bool:
            self.raise_writer_error()
            return all(len(writer.send_times) >= target
                       for writer, target in zip(self.writers, targets))
        wait_until(has_progressed, f"every writer completes {write_count} writes")

    def verify_cut(self, uri: str, start_time: float, end_time: float) -> None:
        """Raises ValueError unless `uri` holds the disk's content of one instant in the range."""
        with connect_nbd(uri) as handle:
            image = bytes(handle.pread(LOADED_SIZE, 0))
        starts, ends = zip((start_time, end_time),
                           *(writer.get_cut_interval(image) for writer in self.writers))
        if max(starts) > min(ends):
            raise ValueError(f"{uri} is not an exact cut: starts {starts}, ends {ends}")
