"""Feedback is as old as the output that its office weighed, however slow its server is."""

import pytest

from simulator.referee import Referee, Violation
from simulator.scenario import TOKENS, Fault, OfficeSpec, Scenario, make_job
from simulator.world import simulate
from splitlap.job import Train
from splitlap.operator.audit import audit_events
from splitlap.protocol.shard.pipeline import Pipeline


def with_a_slow_server(bound=3, max_lag=2, seed=0):
    train = Train(sequence_length=TOKENS, batch=2, window=8, max_staleness=bound, max_lag=max_lag)
    offices = tuple(OfficeSpec(f"client-{n}", 80, 0, has_feedback=True) for n in range(6))
    faults = (Fault("slow_server", 3, 10, 1),)
    return Scenario(make_job(train), offices, 3, faults, server_compute=0.04, seed=seed)


def violations(scenario):
    result = simulate(scenario)
    assert result.status.ending == "complete"
    records = [each.record for each in result.referee.committed.values()]
    return audit_events(result.events, scenario.job, records).violations


@pytest.mark.parametrize(("bound", "max_lag"), [(1, 0), (3, 0), (3, 2), (10, 3)])
def test_feedback_that_ages_on_a_slow_server_is_weighed_again(bound, max_lag):
    for seed in range(3):
        assert not violations(with_a_slow_server(bound, max_lag, seed))


def test_the_referee_and_the_audit_each_notice_feedback_that_was_only_refreshed(monkeypatch):
    monkeypatch.setattr(Pipeline, "_refresh_renews", lambda *_: True)
    with pytest.raises(Violation, match="fresh"):
        simulate(with_a_slow_server())
    monkeypatch.setattr(Referee, "applies", lambda *_: None)
    assert "fresh" in str(violations(with_a_slow_server()))
