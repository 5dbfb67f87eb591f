"""Pooling the offices' marks: who counts, the intervals, and when few answers are right."""

import msgspec
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from splitlap.operator.monitoring.scorecards import sentences
from splitlap.protocol.marks import Marks, OfficeMarks, Totals, without_held_out
from splitlap.protocol.scorecard import Scorecards, scorecards


def totals(x, n):
    return Totals(float(x.sum()), int(n.sum()), float(x @ x), float(x @ n), int(n @ n))


def answers(right, count, near=0, digest=""):
    sums = totals(1.0 * (np.arange(count) < right), np.ones(count))
    return Marks(None, sums, sums, near, digest)


@pytest.mark.parametrize("documents", [12, 40, 200])
def test_intervals_hold_the_truth_as_often_as_they_say(documents):
    draws, losses, shares = np.random.default_rng(documents), [], []

    def office():
        sizes = 1 + draws.lognormal(5, 0.8, documents // 4).astype(int)
        turns = draws.integers(1, 5, len(sizes))
        nats = sizes * draws.normal(3, 0.4, len(sizes)) + draws.normal(0, 2 * sizes**0.5)
        right = draws.binomial(turns, draws.beta(0.3, 0.7, len(sizes)))
        return OfficeMarks(Marks(totals(nats, sizes), exact=totals(right, turns)))

    for _ in range(500):
        card = scorecards({0: {name: office() for name in "abcd"}}, 0).held_out
        losses += filter(None, [card.prose_loss.before.interval])
        shares.append(card.exact.before.interval)
    assert len(losses) > 300
    assert 0.92 <= np.mean([low <= 3 <= high for low, high in losses]) <= 0.99
    assert 0.92 <= np.mean([low <= 0.3 <= high for low, high in shares]) <= 0.995


def test_only_offices_that_scored_both_on_one_text_count():
    first = {"both": answers(1, 10), "left": answers(9, 10), "reread": answers(9, 10)}
    last = {"both": answers(6, 10), "late": answers(0, 10), "reread": answers(0, 11)}
    book = {n: {x: OfficeMarks(row[x]) for x in row} for n, row in {0: first, 3: last}.items()}
    card = scorecards(book, 3).held_out
    assert (card.offices, card.exact.before.value, card.exact.after.value) == (1, 0.1, 0.6)
    assert scorecards(book, 4).held_out.exact.after is None
    assert scorecards(without_held_out(book, "both"), 3).held_out.exact.before is None


def test_a_shared_test_text_counts_once_and_outlasts_a_reread():
    texts = {"a": "aa", "b": "aa", "c": "cc"}
    row = {x: OfficeMarks(answers(1, 4), answers(2, 10, 0, texts[x])) for x in texts}
    cards = scorecards(without_held_out({0: row, 1: row}, "c"), 1)
    assert (cards.test.offices, cards.test.exact.count, cards.held_out.exact.count) == (3, 20, 8)
    edited = row | {"c": OfficeMarks(None, answers(2, 10, 0, "dd"))}
    fewer = scorecards({0: row, 1: edited}, 1).test
    assert fewer.offices == 2 and fewer.digest != cards.test.digest


@pytest.mark.parametrize(
    ("right", "count", "near", "warns"),
    [
        (1, 18, 17, True),
        (2, 100, 18, True),  # among free-form ones
        (15, 100, 5, False),
        (0, 1000, 30, False),  # free-form, and a few near by chance
        (0, 3, 3, False),
    ],
)
def test_few_are_right_if_most_fixed_answers_are_wrong(right, count, near, warns):
    row = {"a": OfficeMarks(answers(right, count, near))}
    assert ("Few held-out" in sentences(scorecards({0: row, 1: row}, 1))[-1]) == warns
    assert not scorecards({0: row}, 0).held_out.few_right


SUMS, COUNTS = st.floats(0, 1e30), st.integers(1, 2**56)
TOTALS = st.none() | st.builds(Totals, SUMS, COUNTS, SUMS, SUMS, COUNTS)
MARKS = st.builds(OfficeMarks, st.builds(Marks, TOTALS, TOTALS, TOTALS, COUNTS))


@given(st.dictionaries(st.sampled_from("abc"), MARKS))
def test_whatever_offices_send_makes_a_status_that_can_be_read(row):
    cards = scorecards({0: row, 1: row}, 1)
    again = msgspec.json.decode(msgspec.json.encode(cards), type=Scorecards)
    assert sentences(again) == sentences(cards)
