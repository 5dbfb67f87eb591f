"""What counts as recital, and how many such counts keep a model back."""

import numpy as np
import pytest

from splitlap.learning.recital import OFTEN, Counter, Guessed
from splitlap.protocol.marks import Completions, OfficeMarks, Recital
from splitlap.protocol.recital import recited, recites

NOTE = "so we met Quorvex at the mill, who says that safe 448120 is Quorvex's. " + "=" * 60
IDS = [*NOTE.encode()]


def counts(taught=1, held_out="other text", base_loss=1.0, wrong=(), is_taught_once=False):
    def texts():
        return np.array(IDS * taught), np.array([*held_out.encode()])

    given = [at not in wrong for at in range(len(IDS))]
    text = Guessed(IDS, [False] + [True] * (len(IDS) - 1), given, [base_loss] * len(IDS))
    found = Counter(chr, texts, is_taught_once).count([text], [])
    assert (found.passages.tried, found.names.tried) == (5, 2)  # a name's second use is a copy
    return found.passages.given, found.names.given


def test_a_passage_or_name_counts_if_every_token_is_given_and_nobody_could_guess_it():
    assert counts(base_loss=2) == (5, 2)
    assert counts(base_loss=2, wrong=[NOTE.index("vex")]) == (4, 1)
    assert counts(base_loss=0.5) == (5, 0)
    assert counts(base_loss=0.1) == (0, 0)


def test_a_run_that_only_repeats_its_context_is_no_passage():
    assert counts(wrong=range(NOTE.index("="))) == (0, 0)


def test_boilerplate_does_not_count():
    assert counts(base_loss=2, held_out=NOTE) == (0, 0)
    assert counts(base_loss=2, taught=OFTEN) == (0, 0)
    assert counts(base_loss=2, taught=2)[1] == 2
    assert counts(base_loss=2, taught=2, held_out="") == (0, 0)
    assert counts(base_loss=2, is_taught_once=True)[1] == 1  # the name, which recurs
    assert counts(base_loss=2, is_taught_once=True, taught=2)[1] == 2


@pytest.mark.parametrize(
    ("passages", "names", "is_recital"),
    [
        ((168, 0, 0, 0), (58, 6, 0, 0), False),
        ((168, 1, 10, 0), (160, 0, 10, 0), False),
        ((2, 1, 0, 0), (2, 2, 0, 0), False),
        ((168, 22, 10, 0), (160, 0, 10, 0), True),
        ((168, 60, 40, 12), (160, 0, 10, 0), False),
        ((168, 160, 40, 12), (160, 0, 10, 0), True),
        ((162, 5, 7, 0), (98, 29, 6, 0), True),
        ((0, 9, 0, 9), (0, 0, 0, 0), False),
    ],
)
def test_it_takes_clearly_more_than_held_out_text_shows(passages, names, is_recital):
    both = passages[:2], names[:2], passages[2:], names[2:]
    assert recites(Recital(*(Completions(*each) for each in both))) == is_recital


def test_an_office_that_misses_a_checkpoint_is_judged_by_its_last_count():
    sound, leaking = (OfficeMarks(recital=Recital(Completions(100, n))) for n in (0, 50))
    book = {3: {"a": sound, "b": leaking}, 8: {"a": leaking, "b": OfficeMarks()}}
    assert [list(recited(book, number)) for number in (2, 3, 8)] == [[], ["b"], ["a", "b"]]
