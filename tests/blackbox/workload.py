"""The sequences of requests that clients send."""

import random
from collections.abc import Callable, Iterator
from typing import NamedTuple

from cell_data import BLOCK_SIZE, CELLS_PER_BLOCK, get_cell_offset
from record import RequestKind

Workload = Iterator[tuple[RequestKind, range]]

KIND_WEIGHTS: dict[RequestKind, int] = {
    "read": 45, "write": 45, "zero": 3, "trim": 3, "status": 3, "flush": 1}
# NBD lets a server ignore the partial blocks of a trim, and allocation is by block.
ALIGNED_KINDS = ("trim", "status")
# The two largest span several stripes, and so several pairs of servers.
BLOCK_COUNT_WEIGHTS = {1: 750, 2: 150, 4: 70, 16: 25, 70: 4, 140: 1}
SECTOR_SIZE = 512
HOT_BLOCK_COUNT = 12
HOT_FRACTION = 0.35
RECENT_FRACTION = 0.25
UNALIGNED_FRACTION = 0.3
SCAN_CELL_COUNT = 64 * CELLS_PER_BLOCK
CONTENDED_RUN_LENGTH = 12
# For each run, one of these is the fraction of requests that do not cover exactly one block.
CONTENDED_UNALIGNED_FRACTIONS = (0, 0.15, 1)


def list_hot_blocks(block_count: int) -> list[int]:
    """Each is the last before a multiple of 64 blocks, so a longer request crosses a stripe."""
    return [63 + 64 * index * 5 % block_count for index in range(HOT_BLOCK_COUNT)]


def generate_load(seed: int, cell_count: int) -> Workload:
    """Yields requests without end. All clients of a disk have the same hot blocks."""
    generator = random.Random(seed)
    block_count = cell_count // CELLS_PER_BLOCK
    hot_blocks = list_hot_blocks(block_count)
    recent_blocks = [0] * 256
    while True:
        kind = generator.choices(list(KIND_WEIGHTS), list(KIND_WEIGHTS.values()))[0]
        length = generator.choices(list(BLOCK_COUNT_WEIGHTS), list(BLOCK_COUNT_WEIGHTS.values()))[0]
        sample = generator.random()
        if sample < HOT_FRACTION:
            block = generator.choice(hot_blocks)
        elif sample < HOT_FRACTION + RECENT_FRACTION:
            block = generator.choice(recent_blocks)
        else:
            block = generator.randrange(block_count)
            recent_blocks[generator.randrange(len(recent_blocks))] = block
        first = block * CELLS_PER_BLOCK
        end = min(first + length * CELLS_PER_BLOCK, cell_count)
        if kind not in ALIGNED_KINDS and generator.random() < UNALIGNED_FRACTION:
            first += generator.randrange(CELLS_PER_BLOCK)
            end = max(first + 1, end - generator.randrange(CELLS_PER_BLOCK))
        yield kind, range(0) if kind == "flush" else range(first, end)


def generate_contended_load(seed: int, cell_count: int) -> Workload:
    """Yields runs of requests for one block, which a gateway may merge or pipeline."""
    generator = random.Random(seed)
    block_count = cell_count // CELLS_PER_BLOCK
    hot_blocks = list_hot_blocks(block_count)
    while True:
        # A cold block is seldom overwritten, so a wrong order on a replica lasts until it is read.
        is_hot = generator.random() < HOT_FRACTION
        block = generator.choice(hot_blocks) if is_hot else generator.randrange(block_count - 1)
        unaligned_fraction = generator.choice(CONTENDED_UNALIGNED_FRACTIONS)
        for _ in range(CONTENDED_RUN_LENGTH):
            kind = generator.choices(list(KIND_WEIGHTS), list(KIND_WEIGHTS.values()))[0]
            first, length = block * CELLS_PER_BLOCK, CELLS_PER_BLOCK
            if kind not in ALIGNED_KINDS and generator.random() < unaligned_fraction:
                first += generator.randrange(CELLS_PER_BLOCK)
                length = generator.choice((1, 1, 1, 2, CELLS_PER_BLOCK))
            yield kind, range(0) if kind == "flush" else range(first, first + length)


def generate_sector_load(seed: int, cell_count: int) -> Workload:
    """Widens requests so that a guest splits none within a block: to sectors, or to blocks."""
    for kind, cells in generate_load(seed, cell_count):
        first, end = cells.start, cells.stop
        is_in_one_block = first // CELLS_PER_BLOCK == (end - 1) // CELLS_PER_BLOCK
        alignment = SECTOR_SIZE if is_in_one_block else BLOCK_SIZE
        while get_cell_offset(first) % alignment:
            first -= 1
        while get_cell_offset(end) % alignment:
            end += 1
        yield kind, range(first, end)


def generate_scan(cell_count: int) -> Workload:
    for first in range(0, cell_count, SCAN_CELL_COUNT):
        yield "read", range(first, min(first + SCAN_CELL_COUNT, cell_count))


class Profile(NamedTuple):
    # Takes a seed and the disk's cell count.
    generate_workload: Callable[[int, int], Workload]
    queue_depth: int
    # Requests are sent in bursts, so that they overlap, or follow one another, at any rate.
    burst_length: int
    # The requests in flight with the reads during a stall. The default is below a gateway's limit.
    stall_depth: int = 200


PROFILES = {
    "mixed": Profile(generate_load, 16, 16),
    "contended": Profile(generate_contended_load, 16, 16),
    "serial": Profile(generate_load, 1, 128),
    # In a guest, qemu-nbd accepts only 16 requests on each of the three connections.
    "sectors": Profile(generate_sector_load, 16, 16, stall_depth=20),
    "scan": Profile(lambda _, cell_count: generate_scan(cell_count), 16, 16),
}
# The disks of a run take these in turn.
LOAD_PROFILE_NAMES = ("mixed", "contended", "serial")
