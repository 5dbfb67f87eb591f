"""Passes that run beside a step, and graphs that outlive their version, on a virtual clock."""

from collections import Counter
from dataclasses import replace
from statistics import fmean

import pytest
from test_protocol_graphs import COSTS

from simulator.referee import Violation
from simulator.scenario import (
    TOKENS,
    Fault,
    OfficeSpec,
    Scenario,
    draw_with_lag,
    make_job,
)
from simulator.world import simulate
from splitlap.job import Train
from splitlap.protocol.leader import core as leader
from splitlap.protocol.shard.pipeline import Pipeline

SERVERS, LANES, BATCH, TRIP_SECONDS = 3, 2, 6, 2


def applied(*faults, **keys):
    """Returns the servers' `apply` events of a job with one trip a version for each lane."""
    job = make_job(Train(sequence_length=TOKENS, batch=BATCH, **keys))
    offices = tuple(OfficeSpec(f"client-{n}", 40, 0, 0.5) for n in range(12))
    costs = replace(COSTS, lanes=LANES)
    timing = {"server_compute": TRIP_SECONDS / 2, "tier_delay": 0.03}
    result = simulate(Scenario(job, offices, SERVERS, faults, costs, drafts=True, **timing))
    lines = (x for each in result.events.values() for x in each if x["event"] == "apply")
    return sorted((x for x in lines if x["side"] == "server"), key=lambda x: x["time"])


def share_of_capacity(lines):
    first, *_, last = middle = lines[40:-40]
    return len(middle) * TRIP_SECONDS / SERVERS / LANES / (last["time"] - first["time"])


def test_lanes_wait_for_no_version_if_gradients_may_lag():
    assert share_of_capacity(applied()) < 0.6 < 0.92 < share_of_capacity(applied(max_lag=4))


@pytest.mark.parametrize("max_lag", [1, 4])
def test_the_mean_batch_stays_the_jobs(max_lag):
    lines = applied(max_lag=max_lag)
    assert 0 < max(x["lag"] for x in lines) <= max_lag
    assert fmean(Counter(x["applied_at"] for x in lines).values()) == pytest.approx(BATCH, rel=0.05)


@pytest.mark.parametrize(("keys", "most"), [({"mode": "sync"}, 0), ({"max_staleness": 1}, 1)])
def test_k_bounds_the_lag(keys, most):
    assert max(x["lag"] for x in applied(max_lag=4, **keys)) == most


def test_lanes_stay_busy_though_an_offices_report_makes_it_seem_the_limit(monkeypatch):
    monkeypatch.setattr(leader, "servers_limit", lambda *_: False)
    assert share_of_capacity(applied(max_lag=4)) > 0.92


@pytest.mark.parametrize("fault", [Fault("pause", 40, 25, 0), Fault("slow_server", 40, 60, 1)])
def test_versions_do_not_wait_long_for_a_silent_office_or_a_slow_server(fault):
    lines = applied(fault, max_lag=2)
    assert len({x["applied_at"] for x in lines if 40 < x["time"] < 40 + fault.seconds}) >= 5


@pytest.mark.parametrize("seeds", [range(20), range(20, 40), range(40, 60)])
def test_every_promise_holds_under_random_faults_with_a_lag(seeds):
    lags = Counter()
    for seed in seeds:
        events = simulate(draw_with_lag(seed)).events.values()
        lags.update(line.get("lag") for each in events for line in each)
    assert lags[1] > 50


def one_version_too_many_is_usable(patch):
    patch.setattr(Pipeline, "can_use", lambda self, v: self.version - v <= self.max_lag + 1)


def an_old_graph_passes_for_new(patch):
    backward = Pipeline._backward

    def restamping(self, *given):
        for trip in self._ready[:1] if self.max_lag else ():
            self._stamp(trip)
        return backward(self, *given)

    patch.setattr(Pipeline, "_backward", restamping)


@pytest.mark.parametrize(
    ("mutate", "evidence"),
    [(one_version_too_many_is_usable, "lag of"), (an_old_graph_passes_for_new, "taken for")],
)
def test_the_simulator_notices(mutate, evidence, monkeypatch):
    mutate(monkeypatch)
    for seed in range(100):
        try:
            simulate(draw_with_lag(seed))
        except Violation as violation:
            if violation.promise == "fresh" and evidence in str(violation):
                return
    pytest.fail("no seed noticed")


@pytest.mark.parametrize("correction", ["precondition", "none"])
def test_a_correction_with_no_refresh_keeps_within_max_lag_too(correction):
    keys = {"correction": correction, "window": 8}
    assert max(x["lag"] for x in applied(**keys)) > 1
    assert max(x["lag"] for x in applied(max_lag=1, **keys)) <= 1
