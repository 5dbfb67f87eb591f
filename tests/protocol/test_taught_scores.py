"""With no held-out text, the loss on taught text can put a model in doubt, and do nothing else."""

import pytest
from msgspec.structs import replace
from test_verdicts import leader_with, scored

from splitlap.protocol.evaluation import Candidate, History
from splitlap.protocol.handover import hand_over
from splitlap.protocol.marks import OfficeMarks, TaughtScore, entered
from splitlap.protocol.messages import Texts
from splitlap.protocol.tier_messages import Scored

NO_SCORES = History(batches=1, non_scorers=tuple("abc"), checkers=tuple("abc"))


def taught(history, number, tokens=500, text="aa", **losses):
    row = {x: OfficeMarks(taught=TaughtScore(tokens * losses[x], tokens, text)) for x in losses}
    history = replace(history, marks=entered(history.marks, number, row))
    return history.with_scores(Candidate(number), 0)


def is_doubted(history):
    return hand_over(history, Candidate(history.latest_checkpoint)).at_ending().is_doubted


@pytest.mark.parametrize(
    ("losses", "tokens", "expected"),
    [
        ((4, 4, 2), 500, True),
        ((4, 2, 2), 500, False),
        ((3.1,) * 3, 500, False),
        ((3.5,) * 3, 9, False),
    ],
)
def test_most_offices_must_see_a_clear_rise(losses, tokens, expected):
    start = taught(NO_SCORES, 0, tokens, a=3, b=3, c=3)
    assert is_doubted(taught(start, 1, tokens, **dict(zip("abc", losses, strict=True)))) == expected


def test_the_doubt_stands_until_the_office_compares_again():
    history = taught(taught(taught(NO_SCORES, 0, a=3), 1, a=9), 2)
    assert is_doubted(history) and not is_doubted(taught(history, 3, a=2))


@pytest.mark.parametrize(
    ("then", "now", "expected"), [((2, 2, 2), 9, True), ((2, 9, 2), 2, False), ((9, 9, 9), 2, True)]
)
def test_absent_offices_words_on_earlier_weights_clear_no_later_ones(then, now, expected):
    start = taught(NO_SCORES, 0, a=3, b=3, c=3)
    history = taught(start, 1, **dict(zip("abc", then, strict=True)))
    assert is_doubted(taught(history, 2, a=now)) == expected


def test_scores_of_other_text_do_not_compare():
    assert not is_doubted(taught(taught(NO_SCORES, 0, a=3), 1, text="bb", a=9))


def test_held_out_scores_overrule_those_of_taught_text_unless_they_are_of_earlier_weights():
    history = taught(scored(taught(NO_SCORES, 0, a=3), 0, 1, d=3), 1, a=9)
    assert is_doubted(history) and not is_doubted(scored(history, 1, 1, d=2))


def test_a_model_is_in_doubt_if_all_who_score_taught_text_were_away():
    last = Candidate(1, steps={"a": 9})
    assert hand_over(taught(taught(NO_SCORES, 0, a=3), 1), last).at_ending().is_doubted


def at_its_end(batches, here):
    leader = leader_with(NO_SCORES, 1, "abc", held_out_batches=batches)
    leader.directory.owners = dict.fromkeys(here, "server")
    leader.directory.texts = dict.fromkeys(here, Texts(1, taught_digest="aa"))
    return leader


@pytest.mark.parametrize("batches", [0, 1])
@pytest.mark.parametrize("rounds_lost", [0, 1, 2, 99])
@pytest.mark.parametrize("loss", [2, 9])
def test_an_ending_asks_again_for_a_check_that_a_fault_cut_short(batches, rounds_lost, loss):
    leader, rounds = at_its_end(batches, "a"), 0
    while leader.evaluator.score_last(leader.measures.record, 100):
        score = TaughtScore(500 * (loss if leader.evaluator.scoring.trained else 3), 500, "aa")
        if (rounds := rounds + 1) > rounds_lost:
            leader.from_shard("server", Scored(marks={"a": OfficeMarks(taught=score)}), 100)
        leader.from_shard("server", Scored(), 100)
    assert leader.handover.at_ending().is_doubted == (loss == 9 or rounds_lost == 99)


@pytest.mark.parametrize("batches", [0, 1])
def test_a_complete_job_waits_for_an_office_that_can_check_its_model(batches):
    leader = at_its_end(batches, "")
    assert leader.evaluator.awaits_turn(leader.measures.record, 100)
    assert leader.measures.owing_scores == set("abc")


def test_no_check_is_expected_of_offices_that_have_left_the_job():
    history = replace(NO_SCORES, departed=("a",))
    assert not hand_over(history, Candidate(1, steps={"a": 9})).at_ending().is_doubted


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="taught text cannot show it")
def test_a_model_that_has_learnt_its_text_by_heart_is_not_handed_over_as_sound():
    history = NO_SCORES
    for number, loss in enumerate([3, 2.5, 1, 0.01]):
        history = taught(history, number, a=loss, b=loss, c=loss)
    chosen = hand_over(history, Candidate(3, steps=dict.fromkeys("abc", 90))).at_ending()
    assert chosen.number != 3 or chosen.is_doubted
