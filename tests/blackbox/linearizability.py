"""Decides whether the operations on one block are linearizable.

The search is Wing and Gong's, with memoization. It tries operations in the order of their
completion, so a correct history takes about linear time.
"""

from collections.abc import Iterator
from typing import NamedTuple

from cell_data import CELLS_PER_BLOCK, ZERO
from record import Request

BlockValue = tuple[int, ...]

# The search gives up, and reports a violation, after this many states without progress.
BACKTRACK_LIMIT = 300_000


class Operation(NamedTuple):
    """A request's effect on one block, at one instant between `start` and `end`."""

    start: float
    end: float
    is_write: bool
    # A write without a reply may also never take effect.
    is_optional: bool
    # The cells from `first_cell` on, counted within the block, get or must have `values`.
    first_cell: int
    values: BlockValue
    request: Request


class State(NamedTuple):
    # Every operation before this index, in the order of completion, is linearized.
    next_index: int
    linearized_ahead: frozenset[int]
    value: BlockValue


def list_concurrent_operations(operations: list[Operation]) -> list[list[int]]:
    """Returns, for each index, the later indices whose operations start before that one ends."""
    by_start = sorted(range(len(operations)), key=lambda index: -operations[index].start)
    started: set[int] = set()
    result = []
    for index, operation in enumerate(operations):
        while by_start and operations[by_start[-1]].start <= operation.end:
            started.add(by_start.pop())
        started.discard(index)
        result.append(sorted(started))
    return result


def advance_state(state: State, index: int, value: BlockValue) -> State:
    linearized = state.linearized_ahead | {index}
    next_index = state.next_index
    while next_index in linearized:
        linearized -= {next_index}
        next_index += 1
    return State(next_index, linearized, value)


def can_match_read(read: Operation, value: BlockValue, writes: list[Operation]) -> bool:
    """Returns whether each cell that `read` returned is in `value` or in one of `writes`."""
    available_cells = set(enumerate(value))
    for write in writes:
        available_cells.update(enumerate(write.values, write.first_cell))
    return available_cells.issuperset(enumerate(read.values, read.first_cell))


def generate_successors(operations: list[Operation], concurrent: list[int],
                        state: State) -> Iterator[State]:
    candidates = [state.next_index]
    candidates += [index for index in concurrent if index not in state.linearized_ahead]
    value = state.value
    for index in candidates:
        operation = operations[index]
        first, values = operation.first_cell, operation.values
        if not operation.is_write and value[first:first + len(values)] == values:
            # A matching read changes nothing, so linearizing it now excludes no solution.
            yield advance_state(state, index, value)
            return
    writes = [operations[index] for index in candidates if operations[index].is_write]
    next_operation = operations[state.next_index]
    if not next_operation.is_write and not can_match_read(next_operation, value, writes):
        return
    if next_operation.is_optional:
        yield advance_state(state, state.next_index, value)
    for index in candidates:
        operation = operations[index]
        if operation.is_write:
            first, values = operation.first_cell, operation.values
            yield advance_state(state, index, value[:first] + values + value[first + len(values):])


def remove_unread_optional_writes(operations: list[Operation]) -> list[Operation]:
    """Such a write is the last one before no read of its cells, so an order without it is valid."""
    read_cells = {cell for operation in operations if not operation.is_write
                  for cell in enumerate(operation.values, operation.first_cell)}
    return [operation for operation in operations
            if not (operation.is_write and operation.is_optional
                    and read_cells.isdisjoint(enumerate(operation.values, operation.first_cell)))]


def find_unexplained_operation(operations: list[Operation]) -> Operation | None:
    """Returns the first operation that no linearization includes, or None if there is none."""
    operations = sorted(remove_unread_optional_writes(operations),
                        key=lambda operation: operation.end)
    concurrent = list_concurrent_operations(operations)
    stack = [iter([State(0, frozenset(), (ZERO,) * CELLS_PER_BLOCK)])]
    visited: set[State] = set()
    furthest_index = 0
    visited_at_furthest = 0
    while stack and len(visited) - visited_at_furthest < BACKTRACK_LIMIT:
        state = next(stack[-1], None)
        if state is None:
            stack.pop()
        elif state.next_index == len(operations):
            return None
        elif state not in visited:
            visited.add(state)
            if state.next_index > furthest_index:
                furthest_index, visited_at_furthest = state.next_index, len(visited)
            stack.append(generate_successors(operations, concurrent[state.next_index], state))
    return operations[furthest_index]
