"""The factors that a step is logged with are those that it is taken with."""

import math

import pytest
import torch

from splitlap.job import Job, Model, Train
from splitlap.learning.layout import Layout
from splitlap.learning.step_size import Pace, Sums, step_size
from splitlap.server.collective import Collective
from splitlap.server.replica import Replica


def job_with(**train):
    return Job(model=Model(name="unused"), train=Train(batch=4, learning_rate=2.5e-3, **train))


def test_a_lag_shortens_a_step_and_says_so():
    job = job_with(optimizer="soap", schedule="constant")
    step, factors = step_size(job, Sums(tokens=2048, batches=1, age=1), Pace(progress=0.5))
    assert factors.logged() == {"by_rate": 2.5e-3, "by_lag": 0.625}
    assert step.rate == 2.5e-3 * 0.625


@pytest.mark.parametrize(
    ("scale", "haste", "rate"),
    [(5, 1, 2.5e-3), (5, 2, 5e-3), (5, 9, 8e-3), (2, 9, 3.2e-3), (1, 3, 2.5e-3), (1, 1, 5.3e-4)],
)
def test_haste_lengthens_a_step_on_few_tokens_as_far_as_the_weights_bear(scale, haste, rate):
    job = job_with(optimizer="soap", schedule="constant", weight_scale=scale)
    step, _ = step_size(job, Sums(tokens=100, batches=1), Pace(0, fullest=2048, haste=haste))
    assert step.rate == pytest.approx(rate, 0.01)


def test_the_logged_factors_multiply_to_how_far_the_weights_moved():
    """Adam's step on a gradient that never changes is as long as its rate."""
    job, weights = job_with(optimizer="adam", schedule="linear"), torch.zeros(8)
    replica = Replica(Layout(("bias",), ((8,),)), job, Collective.alone("cpu"), weights, None)
    for _ in range(3):
        replica.accumulate(torch.ones(8), tokens=100, count=2, padding=1)
        before, weights = weights, replica.step(batch=4, progress=0.6, share=0.25)
        factors = replica.factors.logged()
        names = "rate", "schedule", "batches", "few_tokens", "absent", "warm_up"
        assert [*factors] == [f"by_{name}" for name in names]
        assert float((before - weights).mean()) == pytest.approx(math.prod(factors.values()), 1e-3)
