"""Under uneven cuts and on unequal servers, each office makes its share of the trips."""

from collections import Counter
from dataclasses import replace
from random import Random

import pytest
from msgspec import structs

from splitlap.job import Job, Model, OwnCut, with_settings
from splitlap.lab.network.links import LinkSettings
from splitlap.lab.plan import model as plan
from splitlap.protocol.shard.admission import Costs
from splitlap.protocol.shard.borrowing import Borrowing

PASSES = plan.PassTime(0, 1), plan.PassTime(0, 2.4)
MACHINES = plan.Machines((1,) * 4, Costs(1, 1, 1, 1, 1, 4), (0.45, 0.05, 0.5), *PASSES, 1, (1, 1.4))
LINK = LinkSettings(1000, 100, 0)


def model_of(offices, servers, slowness=()):
    """Each office is its trips, its window, and its own seconds for a trip."""
    keys = "batch=32", "max_lag=3", "max_staleness=32", "window=23", "merge_every=1"
    job = with_settings(Job(Model("")), [f"local.servers={servers}", *(f"train.{x}" for x in keys)])
    cuts = tuple(OwnCut(str(n), 2, window) for n, (_, window, _) in enumerate(offices))
    job = structs.replace(job, model=Model("", client_layers=2, cuts=cuts))
    shares = [plan.Share(str(n), x[0], LINK, plan.Depth(x[2])) for n, x in enumerate(offices)]
    return plan.Model(job, replace(MACHINES, slowness=slowness), shares)


def trips_by(model, seconds):
    while model.clock.now < seconds:
        model.clock.step()
    return [office.done for office in model.offices]


@pytest.mark.parametrize("seed", range(3))
def test_a_short_window_keeps_its_share_among_many_slow_offices(seed):
    draws = Random(seed)
    offices = [(200_000, 3, 1)] + [(20_000, 2, draws.uniform(8, 10)) for _ in range(40)]
    trips = trips_by(model_of(offices, servers=1), 400)
    assert trips[0] > 0.9 * sum(trips) / 5
    assert sum(trips) > 0.95 * 400 / 0.6


def test_the_data_plan_leaves_a_small_office_its_own_window():
    model, most = model_of([(2000, 23, 0.1), (50, 4, 0.1)], servers=2), 0
    while model.clock.now < 30:
        model.clock.step()
        most = max(most, len(model.offices[1].core.flights))
    assert most == 4


def test_lenders_take_loans_in_proportion_to_their_speed(monkeypatch):
    loans, send = Counter(), Borrowing.send
    monkeypatch.setattr(Borrowing, "send", lambda *x: loans.update([x[1]]) or send(*x))
    slowness = 1, 0.7, 1, 1, 1, 1.4
    offices = [(300_000, 23, 0.1), *((round(180_000 / x), 23, 0.1) for x in slowness[1:])]
    trips_by(model_of(offices, 6, slowness), 200)
    seconds = [loans[f"server-{n}"] * slowness[n] for n in range(1, 6)]
    assert 0 < max(seconds) < 1.5 * min(seconds)


def test_loans_keep_the_offices_of_a_server_that_has_slowed_at_their_share():
    model = model_of([(20_000, 3, 1)] * 48, servers=4)
    model.servers["server-1"].slowness = 1.5
    trips = trips_by(model, 200)
    theirs = sum(x.done for x in model.offices if x.server.name == "server-1")
    assert theirs > 0.9 * sum(trips) / 4
