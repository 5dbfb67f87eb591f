"""One small office that is always on should not spend the others' time."""

import pytest
from test_crew import WEEK, offices, train

from splitlap.job import with_settings
from splitlap.lab.simulator.scenario import Fault, Scenario, make_job
from splitlap.lab.simulator.world import World


def saved(small, *faults):
    job = with_settings(make_job(train(batch=2, max_seconds=40)), [f"clients.grace_seconds={WEEK}"])
    status = World(Scenario(job, offices(10**4, 10**4, small), 1, faults)).run().status
    assert status.ending == "limit"
    return status.saved


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="any office keeps the clock running")
@pytest.mark.parametrize("small", [0, 100])
def test_a_night_costs_a_job_with_a_limit_few_of_its_steps(small):
    night = Fault("crash", 5, 300, 0), Fault("crash", 5, 300, 1)
    assert saved(small, *night) > 0.6 * saved(small)
