import itertools
import random
from collections import Counter

import pytest

from cell_data import CELLS_PER_BLOCK, ZERO
from linearizability import Operation, find_unexplained_operation


def make_operation(start, end, is_write, value):
    return Operation(start, end, is_write, False, 0, (value,), None)


@pytest.mark.parametrize("read_value, is_linearizable", [(2, True), (3, True), (1, False)])
def test_read_beside_many_writes_decides_the_order_of_earlier_ones(read_value, is_linearizable):
    read = make_operation(5, 6, False, read_value)
    operations = [make_operation(0, 1, True, 1), make_operation(2, 3, True, 2),
                  make_operation(2, 4, True, 3), read]
    operations += [make_operation(5, value, True, value) for value in range(10, 30)]
    assert find_unexplained_operation(operations) == (None if is_linearizable else read)


def test_many_unanswered_writes_do_not_exhaust_the_search():
    writes = [Operation(0, 1 + value, True, True, value % CELLS_PER_BLOCK, (value,), None)
              for value in range(1, 41)]
    # The read needs the first write to have taken effect, and none of the others.
    read = Operation(50, 51, False, False, 0, (ZERO, 1, ZERO, ZERO), None)
    overlapping_write = Operation(0, 45, True, True, 0, (99,) * CELLS_PER_BLOCK, None)
    assert find_unexplained_operation([*writes, overlapping_write, read]) is None


def is_valid_order(operations):
    value = [ZERO] * 4
    for index, operation in enumerate(operations):
        cells = slice(operation.first_cell, operation.first_cell + len(operation.values))
        if any(later.end < operation.start for later in operations[index + 1:]):
            return False
        if operation.is_write:
            value[cells] = operation.values
        elif tuple(value[cells]) != operation.values:
            return False
    return True


def test_search_agrees_with_enumeration_of_all_orders():
    generator = random.Random(1)
    outcomes = set()
    for _ in range(500):
        operations = []
        for index in range(5):
            start = generator.uniform(0, 3)
            first_cell = generator.randrange(2)
            values = (generator.randrange(3),) * generator.randint(1, 2)
            operations.append(Operation(start, start + generator.uniform(0, 2), index < 3,
                                        index == 0, first_cell, values, None))
        expected = any(is_valid_order(order) for subset in (operations, operations[1:])
                       for order in itertools.permutations(subset))
        assert (find_unexplained_operation(operations) is None) == expected
        outcomes.add(expected)
    assert outcomes == {True, False}


def has_valid_order(operations, value=(ZERO,) * CELLS_PER_BLOCK):
    """Tries every order and every omission of optional writes, without pruning or memoization."""
    for index, operation in enumerate(operations):
        remaining = operations[:index] + operations[index + 1:]
        if any(other.end < operation.start for other in remaining):
            continue
        first, values = operation.first_cell, operation.values
        result = value[:first] + values + value[first + len(values):]
        if (operation.is_write or result == value) and has_valid_order(remaining, result):
            return True
        if operation.is_optional and has_valid_order(remaining, value):
            return True
    return not operations


def generate_history(generator):
    """Executes operations in sequence, gives them overlapping times, and corrupts some reads."""
    value = [ZERO] * CELLS_PER_BLOCK
    operations = []
    for time in range(generator.randint(3, 8)):
        first, end = sorted(generator.sample(range(CELLS_PER_BLOCK + 1), 2))
        is_write = generator.random() < 0.55
        is_optional = is_write and generator.random() < 0.3
        values = [generator.randrange(3)] * (end - first) if is_write else value[first:end]
        if is_write and (not is_optional or generator.random() < 0.5):
            value[first:end] = values
        if not is_write and generator.random() < 0.3:
            values[generator.randrange(len(values))] = generator.randrange(3)
        # Integer times cause ties, and an offset can move the interval off its effect.
        start = time - generator.randint(-1, 3)
        operations.append(Operation(start, start + generator.randrange(6), is_write, is_optional,
                                    first, tuple(values), None))
    generator.shuffle(operations)
    return operations


def test_search_agrees_with_brute_force_on_nearly_valid_histories():
    generator = random.Random(1)
    outcome_counts = Counter()
    for _ in range(10_000):
        operations = generate_history(generator)
        expected = has_valid_order(operations)
        assert (find_unexplained_operation(operations) is None) == expected, operations
        outcome_counts[expected] += 1
    assert min(outcome_counts[True], outcome_counts[False]) > 3000
