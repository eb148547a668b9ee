"""Self-describing, incompressible data.

Each 4 KiB block is cut into cells at fixed offsets, and every request covers whole cells. A cell
holds the id of the write that produced it, followed by a hash of that id and the cell's index.
"""

import hashlib

from nbd import STATE_ZERO

BLOCK_SIZE = 4096
# The offset 1531 makes requests that are not even sector-aligned.
CELL_OFFSETS = (0, 512, 1531, 3584)
CELLS_PER_BLOCK = len(CELL_OFFSETS)

# The values of a cell other than a write id, which is positive and unique across all disks.
ZERO = 0
CORRUPT = -1
# A block status reply did not say that the cell reads as zeros.
UNKNOWN = -2

ID_SIZE = 8


def get_cell_offset(cell_index: int) -> int:
    return cell_index // CELLS_PER_BLOCK * BLOCK_SIZE + CELL_OFFSETS[cell_index % CELLS_PER_BLOCK]


def encode_cell(write_id: int, cell_index: int) -> bytes:
    size = get_cell_offset(cell_index + 1) - get_cell_offset(cell_index)
    header = write_id.to_bytes(ID_SIZE, "little")
    key = header + cell_index.to_bytes(8, "little")
    return header + hashlib.shake_128(key).digest(size - ID_SIZE)


def encode_cells(write_id: int, cells: range) -> bytes:
    return b"".join(encode_cell(write_id, cell_index) for cell_index in cells)


def decode_cell(data: bytes, cell_index: int) -> int:
    write_id = int.from_bytes(data[:ID_SIZE], "little")
    expected_data = bytes(len(data)) if write_id == ZERO else encode_cell(write_id, cell_index)
    return write_id if data == expected_data else CORRUPT


def decode_cells(data: bytes, cells: range) -> list[int]:
    """Returns a write id, ZERO or CORRUPT for each of `cells`, which `data` covers exactly."""
    base = get_cell_offset(cells.start)
    return [
        decode_cell(data[get_cell_offset(index) - base:get_cell_offset(index + 1) - base], index)
        for index in cells]


def decode_extents(extents: list[int], cells: range) -> list[int]:
    """Returns ZERO or UNKNOWN for each of `cells`, which are whole blocks.

    `extents` alternates lengths and flags of base:allocation, and may end early or late.
    """
    values: list[int] = []
    for length, flags in zip(extents[::2], extents[1::2]):
        assert length % BLOCK_SIZE == 0, f"extent length {length} is not a multiple of a block"
        values += [ZERO if flags & STATE_ZERO else UNKNOWN] * (
            length // BLOCK_SIZE * CELLS_PER_BLOCK)
    return (values + [UNKNOWN] * len(cells))[:len(cells)]
