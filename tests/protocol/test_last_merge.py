"""A job that is over makes one last merge, if its checkpoint has gradients that wait."""

from itertools import pairwise

import pytest
from test_protocol_scenarios import offices, train

from simulator.scenario import Fault, Scenario, make_job
from simulator.world import simulate
from splitlap.job import with_settings
from splitlap.protocol.leader.core import Leader
from splitlap.protocol.shard.core import Shard


@pytest.mark.parametrize("mode", ["sync", "async"])
def test_it_comes_once_the_wait_for_an_absent_office_has_ended(monkeypatch, mode):
    cuts = []

    def committed(self, now, real=Leader.committed):
        cuts.append(self.open)
        real(self, now, holds_sum=True)

    monkeypatch.setattr(Leader, "committed", committed)
    job = with_settings(make_job(train(mode=mode)), ["clients.grace_seconds=200"])
    never_back = Fault("vanish", 3, target=2)
    result = simulate(Scenario(job, offices(200, 200, 8), 2, (never_back,)))
    *earlier, last = cuts
    assert result.status.ending == "incomplete" and last.record.work == earlier[-1].record.work
    assert last.is_last and not last.record.same_as and not any(x.is_last for x in earlier)


def test_any_checkpoint_that_steps_an_earlier_releases_sum_has_new_weights(monkeypatch):
    """Even one that saves only the time waited for an office."""
    cuts = []

    def committed(self, now, real=Leader.committed):
        cuts.append(self.open)
        real(self, now, holds_sum=True)

    monkeypatch.setattr(Leader, "committed", committed)
    job = with_settings(make_job(train()), ["clients.grace_seconds=200"])
    simulate(Scenario(job, offices(200, 200, 8), 2, (Fault("vanish", 3, target=2),)))
    idle = [x for before, x in pairwise(cuts) if x.record.work == before.record.work]
    idle = [each for each in idle if not each.is_last]
    assert idle and not any(each.record.same_as for each in idle)


OLDER = pytest.mark.xfail(strict=True, raises=AssertionError, reason="older servers would wait")


@pytest.mark.parametrize("is_current", [True, pytest.param(False, marks=OLDER)])
def test_just_the_merges_that_are_saved_step_whatever_waits(monkeypatch, is_current):
    closes = []

    def close_version(self, close, real=Shard._close_version):
        closes.append(close)
        real(self, close)

    monkeypatch.setattr(
        Leader, "is_current", property(lambda _: is_current, lambda *_: None), False
    )
    monkeypatch.setattr(Shard, "_close_version", close_version)
    simulate(Scenario(make_job(train()), offices(40, 40), 2))
    assert {(x.barrier is not None, x.steps_all) for x in closes} == {(True, True), (False, False)}
