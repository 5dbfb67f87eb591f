"""Passes that queue for one device."""

from dataclasses import replace
from statistics import fmean

import pytest
from test_simulator_seeds import check

from simulator.scenario import (
    TOKENS,
    TRIP_BYTES,
    OfficeSpec,
    Scenario,
    draw,
    draw_with_lag,
    draw_with_loans,
    make_job,
)
from simulator.world import simulate
from splitlap.job import Train
from splitlap.protocol.shard.admission import Costs
from splitlap.protocol.shard.core import Shard
from splitlap.protocol.shard.pipeline import Pass

COSTS = Costs(TRIP_BYTES, TRIP_BYTES, TRIP_BYTES // 4, TRIP_BYTES // 4, pass_size=8, lanes=2)


def started(monkeypatch, costs):
    """For each pass: the trips that it could take or took, and whether one of its kind ran."""
    passes, real = [], Shard._next_training_pass

    def noting(self, *given):
        if task := real(self, *given):
            kinds = [each.kind for each in self.running if isinstance(each, Pass)]
            passes.append((len(task.trips), task.kind in kinds))
        return task

    offices = tuple(OfficeSpec(f"client-{n}", 20, 0, 0.1 + n / 100) for n in range(20))
    job = make_job(Train(sequence_length=TOKENS, batch=32), 1000)
    with monkeypatch.context() as patches:
        patches.setattr(Shard, "_next_training_pass", noting)
        simulate(Scenario(job, offices, 1, (), costs, drafts=True, server_compute=0.005))
    return passes


def test_a_pass_fills_while_one_of_its_kind_runs(monkeypatch):
    queued = started(monkeypatch, replace(COSTS, is_queued=True))
    side_by_side = started(monkeypatch, COSTS)
    # What waits is divided evenly among passes, so a full one has over half of the most.
    assert all(size > COSTS.pass_size / 2 for size, is_second in queued if is_second)
    assert any(size == 1 for size, is_second in side_by_side if is_second)
    assert fmean(size for size, _ in queued) > fmean(size for size, _ in side_by_side)


@pytest.mark.parametrize("lanes", [1, 2])
@pytest.mark.parametrize("drawn", [draw, draw_with_lag, draw_with_loans])
def test_every_promise_holds_where_passes_queue(drawn, lanes):
    for scenario in map(drawn, range(12)):
        check(
            replace(
                scenario, costs=replace(scenario.costs, pass_size=4, lanes=lanes, is_queued=True)
            )
        )
