"""A resumed job waits for an absent office once, however often its servers restart."""

import pytest
from msgspec.structs import replace
from test_verdicts import Claim, Confirm, hello, train

from simulator.scenario import make_job
from splitlap.job import Clients
from splitlap.protocol.leader.core import Leader
from splitlap.protocol.leader.effects import KeepScores
from splitlap.protocol.ledger import Record
from splitlap.protocol.lifecycle.commands import Lead, Score, State, apply
from splitlap.protocol.lifecycle.state import Commit


@pytest.mark.parametrize("lifetime", [8, 25, 70])
def test_restarts_do_not_renew_a_resumed_jobs_gathering(lifetime):
    job = replace(make_job(train()), clients=Clients(gather_seconds=60))
    commit, waits = Commit().stopped(job).resumed(0), []
    for generation in range(20):
        waited = {"resumed": commit.gathers, "gathered_seconds": commit.gathered_seconds}
        leader = Leader(job, generation, Record(number=3), 4, ["server"], "model", 0, **waited)
        leader.set_roster(frozenset("ab"))
        leader.from_shard("server", Claim("a", 0, hello()), 0)
        leader.from_shard("server", Confirm("a", 1), 0)
        for now in range(1, lifetime):
            if KeepScores() in leader.poll(now):
                score = Score(leader.history, 3, gathered_seconds=leader.gathered_seconds)
                commit = apply(State(commit, job), Lead(commit, score))
        waits.append((leader.measures.started_at or lifetime) - 1)
    assert 59 <= sum(waits) <= 90 and waits[-1] == 0
    assert commit.stopped(job).resumed(1).gathered_seconds == 0
