"""An office that is slow to score is heard, and one that hangs is not awaited. Time is virtual."""

from copy import copy

import pytest
from test_crew import WEEK, widened_pilot

from simulator.scenario import Fault
from splitlap.job import Job, Model, Train
from splitlap.protocol import messages as m
from splitlap.protocol import tier_messages as t
from splitlap.protocol.effects import Send
from splitlap.protocol.ledger import Account, Record
from splitlap.protocol.shard.admission import Costs
from splitlap.protocol.shard.core import SLOWEST_LINK_BYTES_A_SECOND, Shard

JOB = Job(Model("unused"), train=Train(sequence_length=8192, prose_length=512))


def round_outlasts(seconds, rate=0, last=True, **hello):
    """The office has made no trip. Tells whether a score that takes this long is still taken."""
    shard = Shard(JOB, Costs(*[10**5] * 4, pass_size=8), 1, Record(), b"", {"server": ""})
    shard.from_client(0, "office", m.Hello(0, None, (), "digest", 9, 1, "model", **hello), 0)
    shard.from_leader(t.Admit("office", 0, 1, Account("digest", 9)), 0)
    shard.from_client(0, "office", m.Want(9), 0)
    shard.scoring.feed.saved = copy(shard.scoring.feed.saved)  # as a commit with no new step does
    shard.from_leader(t.StartEvaluation(last), 0)
    effects = []
    for now in range(seconds):
        shard.carried(0, rate, now)
        effects += shard.poll(now)
    is_over = Send(t.Scored()) in effects
    shard.from_client(0, "office", m.Score(1, 1, 0), seconds)
    sent = [each.message for each in shard.poll(seconds) if isinstance(each, Send)]
    is_heard = any(isinstance(each, t.Scored) and each.scores for each in sent)
    assert is_heard != is_over
    return is_heard


def test_an_office_is_awaited_while_its_link_carries_bytes():
    assert round_outlasts(60, SLOWEST_LINK_BYTES_A_SECOND)


@pytest.mark.parametrize(("compute_seconds", "scale"), [(20, 1), (1, 16)])
def test_an_office_is_awaited_while_its_computing_may_last(compute_seconds, scale):
    longest = scale * JOB.train.sequence_length
    assert round_outlasts(25, compute_seconds=compute_seconds, longest=longest)


def test_an_office_that_hangs_is_soon_left_out():
    assert not round_outlasts(13)


def test_neither_idle_bytes_nor_a_claim_of_slowness_hold_up_the_ending_for_ever():
    assert not round_outlasts(600, SLOWEST_LINK_BYTES_A_SECOND)
    assert not round_outlasts(35, compute_seconds=10**4)


def test_a_poor_link_is_heard_on_the_way_too():
    assert round_outlasts(60, SLOWEST_LINK_BYTES_A_SECOND, last=False)


def test_a_pilot_that_is_asked_in_vain_leaves_the_model_in_doubt_and_the_job_ends():
    status = widened_pilot([20, 200, 1], Fault("skip_scoring", 55, WEEK))
    assert (status.ending, status.is_doubted) == ("complete", True)
    assert "forgotten what client-0 taught" in status.notice
