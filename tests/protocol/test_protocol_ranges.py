import pytest
from hypothesis import given
from hypothesis import strategies as st

from splitlap.protocol.ranges import Ranges

numbers = st.integers(0, 30)


@given(st.sets(numbers), st.sets(numbers), numbers)
def test_ranges_behave_as_sets(first, second, number):
    left, right = Ranges.of(first), Ranges.of(second)
    assert (list(left), len(left), number in left) == (sorted(first), len(first), number in first)
    assert left | right == Ranges.of(first | second)
    assert left & right == Ranges.of(first & second)
    assert left - right == Ranges.of(first - second)
    assert left.plus(number) == Ranges.of(first | {number})
    assert left.minus(number) == Ranges.of(first - {number})


@pytest.mark.parametrize("edges", [(1,), (2, 2), (3, 1), (-1, 2), (0, 2, 2, 4)])
def test_malformed_edges_are_refused(edges):
    with pytest.raises(ValueError, match="rising"):
        Ranges(edges)
