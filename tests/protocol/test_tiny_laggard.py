"""One tiny laggard must not change the verdict on what the others did before it came."""

from functools import partial

import pytest
from msgspec.structs import replace
from test_crew import WEEK, run
from test_protocol_scenarios import events
from test_verdicts import at, evaluate, leader_with, scored, train_up_to

from simulator.scenario import Fault
from splitlap.protocol.evaluation import History
from splitlap.protocol.turns import Turns, in_doubt


def ended_by_a_laggard(before, after, steps=8, scored_at=140, was_over=False):
    """Three offices pass their best, 3, and finish at `before`. Then a fourth has a turn."""
    history = scored(History(), 0, 3, **at(4, "abc"))
    checkpoints = (1, 3, 35, 0), (2, before, scored_at, 0), (3, after, 140, steps)
    for number, loss, theirs, own in checkpoints:
        leader = leader_with(history, number, "abc")
        train_up_to(leader, **at(theirs, "abc"), t=own)
        turns = at(Turns().missing_one(140, True), "abc") | {"t": Turns(alone=own)} if own else {}
        leader.measures.crew.turns.by_office = turns
        leader.measures.record = replace(leader.measures.record, turns=turns)
        leader.measures.crew.turns.steps = {"t": own}
        evaluate(leader, number, **at(loss, "abc"))
        history = leader.history
        if was_over and number > 1:
            leader._finish("complete")
            history = leader.take_effects()[-1].history
    return leader.measures.record.handover(history), history.forgotten(3)


def test_eight_late_steps_do_not_excuse_overfitting():
    handover, _ = ended_by_a_laggard(3.4, 3.4)
    assert handover[:4] == (1, False, True, ("t",))


def test_a_long_turn_may_cost_the_others_more():
    assert ended_by_a_laggard(3, 3.4, steps=100)[0].number == 3


def test_a_complete_model_has_the_laggards_text():
    handover, _ = ended_by_a_laggard(3.01, 3.12)
    assert (handover.number, handover.is_ruin) == (3, False)


@pytest.mark.parametrize(
    ("before", "after", "names"), [(3.4, 3.4, ""), (3, 3.4, "abc"), (3.4, 3.8, "abc")]
)
def test_only_a_rise_since_an_offices_own_turn_is_forgetting(before, after, names):
    assert ended_by_a_laggard(before, after)[1] == set(names)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a latecomer vetoes the best")
def test_a_slight_rise_from_before_a_laggards_first_step_is_not_its_price():
    assert ended_by_a_laggard(3.14, 3.14)[0].number == 1


@pytest.mark.parametrize(("loss", "steps"), [(3.14, 20), (3.07, 8)])
def test_a_laggards_text_stays_however_little_it_is(loss, steps):
    assert ended_by_a_laggard(loss, loss, steps)[0][:4] == (3, False, False, ("t",))


def test_a_pilot_that_a_larger_latecomer_has_wiped_out_puts_the_model_in_doubt():
    steps = {"pilot": 15, "late": 85}
    ended = partial(in_doubt, {}, steps, steps, "complete")
    assert ended(forgotten=["pilot"], overtaken=["pilot"]) == (("pilot",), ("late",))
    assert not ended(forgotten=["pilot"]) and not ended(overtaken=["pilot"])


def test_a_finished_job_that_is_resumed_for_a_tiny_office_has_its_text():
    assert ended_by_a_laggard(3.14, 3.14, was_over=True)[0].number == 3


def test_a_tiny_laggard_does_not_make_the_ending_wait_for_a_finished_office():
    faults = Fault("crash", 1.5, 100, 3), Fault("crash", 90, WEEK, 0)
    result = run([200, 200, 200, 12], *faults, grace_seconds=WEEK)
    assert max(each["time"] for each in events(result, "finish")) < 300


def test_a_rise_in_an_offices_last_unscored_steps_is_not_forgetting():
    assert not ended_by_a_laggard(3, 3.4, scored_at=70)[1]
    assert ended_by_a_laggard(3, 3.4, steps=30, scored_at=70)[1] == set("abc")


@pytest.mark.parametrize(("after_their_turn", "names"), [(3, ""), (3.3, "abc")])
def test_an_offices_rise_within_its_own_turn_is_not_forgetting(after_their_turn, names):
    history = scored(History(), 0, 3, **at(4, "abc"))
    rows = (1, 3, 35, 0), (2, after_their_turn, 40, 100), (3, after_their_turn + 0.3, 140, 100)
    for number, loss, own, theirs in rows:
        leader = leader_with(history, number, "abc")
        train_up_to(leader, **at(own, "abc"), t=theirs)
        turns = at(Turns().missing_one(35, True), "abc") | {"t": Turns(theirs)} if theirs else {}
        leader.measures.crew.turns.by_office = turns
        leader.measures.crew.turns.steps = {"t": theirs}
        leader.measures.record = replace(leader.measures.record, turns=turns)
        evaluate(leader, number, **at(loss, "abc"))
        history = leader.history
    assert history.forgotten(3) == set(names)


@pytest.mark.parametrize(
    ("scorers", "found", "doubted"),
    [
        ("ab", {"a": 140}, ()),
        ("b", {"a": 140}, (("a",), ("b",))),
        ("b", {"a": 70}, ()),  # it has taught again
        ("b", {}, ()),  # the doubt was only of a job that would be cut off there
    ],
)
def test_a_pilots_doubt_stands_until_it_scores_again(scorers, found, doubted):
    history = scored(History(forgotten_at=found), 0, 2, **at(4, "ab"))
    leader = leader_with(replace(history, unbalanced=(("a",), ("b",))), 1, "ab")
    train_up_to(leader, a=140, b=140)
    leader.measures.attendance.sent_home = {"a"}
    evaluate(leader, 1, **at(3, scorers))
    leader._finish("complete")
    assert leader.take_effects()[-1].history.unbalanced == doubted


def test_a_score_that_shows_a_pilot_forgotten_outlasts_the_next_ending():
    history = scored(History(), 0, 2, **at(4, "ab"))
    for number, losses in enumerate([{"a": 1}, {"a": 1.4, "b": 3}, {"b": 2}], 1):
        leader = leader_with(history, number, "ab")
        train_up_to(leader, a=140, b=140 * (number - 1))
        leader.measures.attendance.sent_home = {"a"}
        evaluate(leader, number, **losses)
        leader._finish("complete")
        history = leader.take_effects()[-1].history
        assert bool(history.unbalanced) == (number > 1)


ALIKE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a damaged one scores alike")


@pytest.mark.parametrize(
    ("steps", "last", "names"),
    [pytest.param(124, 0.7, "", marks=ALIKE), (124, 2, "a"), (80, 0.7, "a")],
)
def test_a_shift_is_not_held_to_a_score_from_before_the_others_had_taught(steps, last, names):
    history = scored(History(), 0, 2, **at(8, "ab"))
    turns = [(72, 0, 0, 0.1), (steps, 400, 72, 0.6), (steps, 560, steps, last)]
    for number, (own, others, missed_at, loss) in enumerate(turns, 1):
        leader = leader_with(history, number, "ab")
        train_up_to(leader, a=own, b=others)
        missed = {"a": Turns(own).missing_one(missed_at, True)}
        leader.measures.record = replace(leader.measures.record, turns=missed)
        evaluate(leader, number, a=loss, b=1)
        history = leader.history
    assert history.forgotten(3) == set(names)
