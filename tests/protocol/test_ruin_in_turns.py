"""Missed scores must not keep a ruined job training while offices take turns."""

from test_verdicts import at, evaluate, leader_with, scored, train_up_to

from splitlap.protocol.evaluation import History
from splitlap.protocol.leader.evaluator import MOST_TRIES
from splitlap.protocol.turns import Turns


def after_a_turn(names):
    """These chose checkpoint 1, and office "a" takes turns with them."""
    leader = leader_with(scored(History(), 0, 6, **at(9, "a" + names)), 0, "a" + names)
    leader.measures.crew.turns.by_office = {"a": Turns(9)}
    leader.measures.crew.turns.steps = {"a": 1}
    evaluate(leader, 1, **at(3, names))
    return leader


def test_an_office_at_work_that_misses_a_score_does_not_begin_the_count_again():
    leader = after_a_turn("bcdef")
    for number, scorers in (2, "bcde"), (3, "cdef"):
        assert not leader.has_diverged
        train_up_to(leader, a=2, **at(number + 1, "bcdef"))
        evaluate(leader, number, **at(6, scorers))
    assert leader.has_diverged


def test_the_next_checkpoint_is_scored_if_a_moving_office_left_too_few_to_judge():
    leader, waits = after_a_turn("bc"), []
    for number in range(2, 3 + MOST_TRIES):
        leader.evaluator.note_release("c", 0)
        evaluate(leader, number, b=6)
        waits.append(leader.evaluator.due_at > 0)
    assert waits == [False] * MOST_TRIES + [True]


def test_too_few_offices_are_not_asked_more_often_while_the_rest_are_away():
    evaluate(leader := after_a_turn("bc"), 2, b=6)
    assert leader.evaluator.due_at > 0
