import pytest
from hypothesis import given
from hypothesis import strategies as st

from splitlap.protocol import ledger
from splitlap.protocol.ledger import Account, Rereads, count_unsent, unsent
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


places = st.sets(st.tuples(st.integers(0, 4), st.integers(0, 6)))


@given(places, places, places, st.integers(0, 3), st.integers(1, 4))
def test_counting_an_accounts_work_agrees_with_listing_it(saved, retired, gone, added, epochs):
    saved, retired, gone = (
        Ranges.of(ledger.number(3, *each) for each in some) for some in (saved, retired, gone)
    )
    account = Account("", 3, saved, saved, retired, rereads=Rereads(("more",), added, gone))
    assert count_unsent(account, epochs) == len(unsent(account, epochs))
    assert account.total(epochs) == len(account.due(epochs) | saved)


@pytest.mark.parametrize("edges", [(1,), (2, 2), (3, 1), (-1, 2), (0, 2, 2, 4)])
def test_malformed_edges_are_refused(edges):
    with pytest.raises(ValueError, match="rising"):
        Ranges(edges)
