"""Checks the data that reads returned: P1, P2, P3, P5 and P6."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator

from cell_data import CELLS_PER_BLOCK, CORRUPT, UNKNOWN, ZERO
from linearizability import Operation, find_unexplained_operation
from record import MODIFYING_KINDS, NO_SPACE, Event, Record, Request, Violation

CONTEXT_OPERATION_COUNT = 8


def split_request(request: Request, start: float, end: float) -> Iterator[tuple[int, Operation]]:
    """Yields the index of each block that `request` covers, with the operation on that block."""
    is_write = request.kind in MODIFYING_KINDS
    values = (request.written_value,) * request.cell_count if is_write else request.read_values
    offset = 0
    while offset < request.cell_count:
        block, first = divmod(request.first_cell + offset, CELLS_PER_BLOCK)
        block_values = values[offset:offset + CELLS_PER_BLOCK - first]
        if UNKNOWN not in block_values:
            yield block, Operation(start, end, is_write, bool(request.error), first, block_values,
                                   request)
        offset += len(block_values)


def find_cut_starts(record: Record) -> dict[str, float]:
    """A cut follows the call, and the start of every write that a snapshot of its name contains."""
    writes_by_disk = {disk.disk: index_writes(record, disk.disk)
                      for disk in record.list_events("disk")}
    cut_starts: dict[str, float] = {}
    for snapshot in record.list_events("snapshot"):
        writes = writes_by_disk.get(snapshot.disk, {})
        values = {value for read in record.list_requests(snapshot.disk, snapshot.name)
                  for value in read.read_values}
        starts = [writes[value].start for value in values if value in writes]
        starts.append(cut_starts.get(snapshot.name, snapshot.start))
        cut_starts[snapshot.name] = min(max(starts), snapshot.end)
    return cut_starts


def build_histories(record: Record, disk: str, writes: dict[int, Request],
                    cut_starts: dict[str, float]) -> dict[int, list[Operation]]:
    """Returns each block's operations. A snapshot is a read of every block at its cut.

    A write that failed may take effect, but not after a request that started after its failure.
    Likewise, a fenced client's write may not take effect after the fence, and one that was
    refused for lack of space may not take effect at all.
    """
    intervals = []
    for request in record.list_requests(disk):
        if request.error == NO_SPACE:
            continue
        fence = record.fences.get(request.client_id)
        if request.kind not in MODIFYING_KINDS:
            if not request.error:
                intervals.append((request, request.start, request.end))
        elif fence is None:
            intervals.append((request, request.start, request.end))
        elif request.start <= fence.end:
            intervals.append((request, request.start, min(request.end, fence.end)))
    for snapshot in record.list_events("snapshot"):
        if snapshot.disk == disk:
            reads = [read for read in record.list_requests(disk, snapshot.name) if not read.error]
            intervals += [(read, cut_starts[snapshot.name], snapshot.end) for read in reads]
    histories: dict[int, list[Operation]] = defaultdict(list)
    for interval in intervals:
        for block, operation in split_request(*interval):
            histories[block].append(operation)
    if parent := record.find_parent(disk):
        # A clone starts with what was read from its parent.
        for read in record.list_requests(*parent):
            if read.kind == "read" and not read.error:
                for block, operation in split_request(read, -math.inf, -1):
                    histories[block].append(operation._replace(is_write=True))
    return histories


def classify_read(record: Record, block: int, read: Operation, writes: dict[int, Request]) -> str:
    """Names the check that an unexplained read violates."""
    first = block * CELLS_PER_BLOCK + read.first_cell
    cells = dict(enumerate(read.values, first))
    if any(value == CORRUPT or (value != ZERO and value not in writes) for value in read.values):
        return "corrupt data"
    for cell, value in cells.items():
        for other_cell, other_value in cells.items():
            if (ZERO not in (value, other_value) and value != other_value
                    and other_cell in writes[value].cells and cell in writes[other_value].cells):
                return "torn block"
    client = record.clients[read.request.client_id]
    if client.name:
        return "snapshot contents"
    if client.kind == "scan":
        return "durability"
    return "fencing" if client.client_id in record.fences else "linearizability"


def describe_history(record: Record, block: int, read: Operation, history: list[Operation]) -> str:
    earlier = sorted((entry for entry in history if entry.start <= read.end and entry is not read),
                     key=lambda entry: entry.end)
    lines = [f"block {block}: no order explains the last of these operations"]
    for entry in [*earlier[-CONTEXT_OPERATION_COUNT:], read]:
        lines.append(f"  {entry.values} from cell {entry.first_cell} by {entry.end:.6f}: "
                     f"{record.describe_request(entry.request)} {entry.request.error}")
    return "\n".join(lines)


def check_snapshot_cut(record: Record, snapshot: Event,
                       writes: dict[int, Request]) -> Iterator[Violation]:
    """A snapshot never changes, and holds each acknowledged write wholly or not at all."""
    name = f"{snapshot.disk}@{snapshot.name}"
    contents: dict[int, int] = {}
    for read in record.list_requests(snapshot.disk, snapshot.name):
        for cell, value in zip(read.cells, read.read_values):
            if contents.setdefault(cell, value) != value:
                yield Violation("snapshot contents",
                                f"cell {cell} of {name} changed from {contents[cell]} to {value}")
                return
    for value in set(contents.values()) & writes.keys():
        write = writes[value]
        for cell in () if write.error else write.cells:
            other = writes.get(contents.get(cell, ZERO))
            if other and not other.error and other.end < write.start:
                yield Violation("snapshot contents", f"{name} holds a part of the "
                                f"{record.describe_request(write)}, but not cell {cell}")
                return


def index_writes(record: Record, disk: str) -> dict[int, Request]:
    """Returns the writes to `disk` and to its ancestors, by their value."""
    parent = record.find_parent(disk)
    return {request.written_value: request for request in record.list_requests(disk)
            if request.kind == "write"} | (index_writes(record, parent[0]) if parent else {})


def check_disk_data(record: Record, disk: str, cut_starts: dict[str, float]) -> Iterator[Violation]:
    writes = index_writes(record, disk)
    for block, history in sorted(build_histories(record, disk, writes, cut_starts).items()):
        if (read := find_unexplained_operation(history)) is not None:
            yield Violation(classify_read(record, block, read, writes),
                            describe_history(record, block, read, history))
    for snapshot in record.list_events("snapshot"):
        if snapshot.disk == disk:
            yield from check_snapshot_cut(record, snapshot, writes)


def check_fences(record: Record) -> Iterator[Violation]:
    for client_id, fence in record.fences.items():
        for request in record.requests_by_client[client_id]:
            if request.kind in MODIFYING_KINDS and request.start > fence.end and not request.error:
                yield Violation("fencing", f"the {record.describe_request(request)} succeeded "
                                f"after the fence at {fence.end:.6f}")


def check_expulsions(record: Record) -> Iterator[Violation]:
    """A write needs its whole write set, so none may succeed while that has an expelled server."""
    for expulsion, disk_map in itertools.product(record.list_events("expulsion"),
                                                 record.list_events("map")):
        if not expulsion.overlaps(disk_map.start, disk_map.end):
            continue
        segments = {index for index, replicas in enumerate(disk_map.segments)
                    for server, state in replicas
                    if server in expulsion.nodes and state != "offline"}
        for request in record.list_requests(disk_map.disk) if segments else ():
            if (request.kind == "write" and not request.error
                    and expulsion.contains(request.start, request.end)
                    and disk_map.contains(request.start, request.end)
                    and segments & request.list_segments(len(disk_map.segments))):
                yield Violation("expulsion", f"{expulsion.nodes[0]} was expelled, but completed "
                                f"the {record.describe_request(request)}")


def check_read_back(record: Record) -> Iterator[Violation]:
    """Each disk must have been read in full after its last write, or lost writes could hide."""
    for disk in record.list_events("disk"):
        requests = record.list_requests(disk.disk)
        last_write = max((request.end for request in requests if request.kind in MODIFYING_KINDS),
                         default=disk.end)
        cells = {cell for request in requests
                 if request.kind == "read" and not request.error and request.start > last_write
                 for cell in request.cells}
        if len(cells) < disk.cell_count:
            yield Violation("durability", f"{len(cells)} of {disk.cell_count} cells of "
                            f"{disk.disk} were read after the last write")
