"""The sequences of requests that clients send."""

import random
from collections.abc import Iterator

from cell_data import CELLS_PER_BLOCK
from record import RequestKind

Workload = Iterator[tuple[RequestKind, range]]

KIND_WEIGHTS: dict[RequestKind, int] = {"read": 48, "write": 45, "zero": 3, "trim": 3, "flush": 1}
# The two largest span several stripes, and so several pairs of servers.
BLOCK_COUNT_WEIGHTS = {1: 750, 2: 150, 4: 70, 16: 25, 70: 4, 140: 1}
HOT_BLOCK_COUNT = 12
HOT_FRACTION = 0.35
RECENT_FRACTION = 0.25
UNALIGNED_FRACTION = 0.3
SCAN_CELL_COUNT = 64 * CELLS_PER_BLOCK


def generate_load(seed: int, cell_count: int) -> Workload:
    """Yields requests without end. All clients of a disk have the same hot blocks."""
    generator = random.Random(seed)
    block_count = cell_count // CELLS_PER_BLOCK
    # The last block before a multiple of 64 blocks, so that a longer request crosses a stripe.
    hot_blocks = [63 + 64 * index * 5 % block_count for index in range(HOT_BLOCK_COUNT)]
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
        # NBD lets a server ignore the partial blocks of a trim, so trims are aligned.
        if kind != "trim" and generator.random() < UNALIGNED_FRACTION:
            first += generator.randrange(CELLS_PER_BLOCK)
            end = max(first + 1, end - generator.randrange(CELLS_PER_BLOCK))
        yield kind, range(0) if kind == "flush" else range(first, end)


def generate_scan(cell_count: int) -> Workload:
    for first in range(0, cell_count, SCAN_CELL_COUNT):
        yield "read", range(first, min(first + SCAN_CELL_COUNT, cell_count))
