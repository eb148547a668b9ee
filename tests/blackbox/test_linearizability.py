import pytest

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
