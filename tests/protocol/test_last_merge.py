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


def kinds_of_close(monkeypatch, fills_sums=True, **keys):
    """Returns whether each was a barrier, and whether it left no sum to wait."""
    kinds = set()

    def close_version(self, close, real=Shard._close_version):
        kinds.add((close.barrier is not None, close.steps_all))
        real(self, close)

    monkeypatch.setattr(Leader, "fills_sums", property(lambda _: fills_sums, lambda *_: 0), False)
    monkeypatch.setattr(Shard, "_close_version", close_version)
    simulate(Scenario(make_job(train(**keys)), offices(40, 40), 2))
    return kinds


OLD_MEMBER = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it would wait for more")


@pytest.mark.parametrize(
    "keys", [{}, {"optimizer": "sgd"}, pytest.param({"fills_sums": False}, marks=OLD_MEMBER)]
)
def test_just_the_merges_that_are_saved_step_whatever_waits(monkeypatch, keys):
    assert kinds_of_close(monkeypatch, **keys) == {(True, True), (False, False)}


def test_a_job_that_saves_at_every_version_steps_alike_however_slow_its_commits(monkeypatch):
    closes = []

    def close_version(self, close, real=Shard._close_version):
        closes.append(close)
        real(self, close)

    monkeypatch.setattr(Shard, "_close_version", close_version)
    job = with_settings(
        make_job(train(mode="sync", merge_every=1)), ["checkpoint.every_versions=1"]
    )
    simulate(Scenario(job, offices(40), 1, copy_seconds=3))
    assert any(x.barrier is None for x in closes) and all(x.steps_all for x in closes if x.merge)
