"""An ending waits for the score of every office that may yet give one, and of no other."""

import pytest
from msgspec.structs import replace
from test_verdicts import at, scored, train

from simulator.scenario import make_job
from splitlap.protocol.evaluation import History, Sums
from splitlap.protocol.leader.core import Leader
from splitlap.protocol.ledger import Account, Record
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.tier_messages import Scored


def resumed(**history):
    """Both offices have finished, and only the second is here."""
    accounts = dict.fromkeys("ab", Account("digest", 9, Ranges.below(9), Ranges.below(9)))
    known = replace(scored(History(), 0, 2, **at(4, "ab")), **history)
    record = Record(number=2, accounts=accounts, history=known)
    leader = Leader(make_job(train()), 1, record, 3, ["server"], "model", 0, was_over=True)
    leader.set_roster(frozenset("ab"))
    leader.directory.owners, leader.directory.scorers = {"b": "server"}, {"b"}
    return leader


@pytest.mark.parametrize(
    ("exiting", "steps", "waits"), [("ab", 9, False), ("b", 9, True), ("ab", 4, True)]
)
def test_it_does_not_wait_for_a_pilot_whose_client_has_exited(exiting, steps, waits):
    leader = resumed(exiting=tuple(exiting), ended_at={"a": steps})
    assert leader.evaluator.score_last(leader.measures.record, 20)
    for message in Scored({"b": Sums(900, 300)}), Scored():
        leader.from_shard("server", message, 20)
    assert bool(leader.evaluator.scoring) == waits


def test_an_office_that_finished_after_a_resume_was_not_sent_home_by_the_ending_before():
    leader = resumed(ended_at={"a": 9, "b": 4})
    assert leader.measures.attendance.sent_home == {"a"}
    leader._finish("complete")
    assert leader.take_effects()[-1].history.ended_at == {"a": 9, "b": 9}
