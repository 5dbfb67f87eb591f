"""One small office that is always on does not spend the others' time."""

import pytest
from test_crew import WEEK, offices, train

from simulator.scenario import Fault, Scenario, make_job
from simulator.world import World
from splitlap.job import with_settings


def ended(small, *faults, grace=WEEK):
    job = make_job(train(batch=2, max_seconds=40))
    job = with_settings(job, [f"clients.grace_seconds={grace}"])
    return World(Scenario(job, offices(10**4, 10**4, small), 1, faults)).run().status


def saved(small, *faults):
    status = ended(small, *faults)
    assert status.ending == "limit"
    return status.saved


def night(at, seconds=300):
    return Fault("crash", at, seconds, 0), Fault("crash", at, seconds, 1)


@pytest.mark.parametrize("small", [0, 100, 1400, 10**4])
def test_a_night_costs_a_job_with_a_limit_few_of_its_steps(small):
    assert saved(small, *night(5)) > 0.6 * saved(small)


def test_time_counts_once_nothing_is_kept_back_so_a_small_office_cannot_train_on():
    status = ended(1200, *night(24))
    assert status.ending == "limit" and status.clients[2].saved < 1200


def test_the_job_ends_if_the_others_never_return():
    assert ended(1200, *night(5, WEEK), grace=100).ending == "limit"
