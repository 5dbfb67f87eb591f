"""A step of the server block is shorter when its gradients lag, and none of it is put off."""

import weakref
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from tier_helpers import on_tier

from splitlap.job import Job, Model, Train
from splitlap.learning.layout import Layout
from splitlap.learning.optimizer import BlockOptimizer, server_step
from splitlap.protocol.outcomes import Accumulate
from splitlap.server.lanes import OpenSum
from splitlap.server.member import Member
from splitlap.server.replica import Replica

LAYOUT = Layout(("up",), ((24, 4),))
GRADIENT = 1e-4 * torch.randn(LAYOUT.size, generator=torch.Generator().manual_seed(0))


def step_length(lags, optimizer="soap"):
    """Each server has one trip, with its own lag."""
    job = Job(Model("unused"), train=Train(learning_rate=1.25e-3, optimizer=optimizer, max_lag=4))

    def work(collective):
        replica = Replica(LAYOUT, job, collective, torch.zeros(LAYOUT.size), None)
        joined = Accumulate(1, 1, [], 0, lag=lags[collective.rank])
        replica.accumulate(GRADIENT, 0, 0)
        Member._count(SimpleNamespace(replica=replica), joined)
        return float(replica.step(len(lags), 0).norm())

    (length,) = set(on_tier(len(lags), work))
    return length


@pytest.mark.parametrize(("lags", "mean"), [((0, 2), 1), ((2, 2), 2), ((2, 4), 3)])
def test_the_tiers_mean_lag_decides_how_long_a_step_is(lags, mean):
    assert step_length(lags) == pytest.approx(step_length((0, 0)) / (1 + 0.6 * mean), rel=0.01)
    assert step_length(lags, "sgd") == step_length((0, 0), "sgd")


def descent(lag, steps, gradient_at, shortens=True):
    """Returns the weights after each step, on gradients that are `lag` versions old."""
    job = Job(Model("unused"), train=Train(learning_rate=1e-3, optimizer="soap", max_lag=2))
    optimizer, step = BlockOptimizer(LAYOUT, job), server_step(job, 0, 1, 1, lag if shortens else 0)
    recent, path = deque([torch.zeros(LAYOUT.size)], lag + 1), []
    for _ in range(steps):
        recent.append(recent[-1] + optimizer.change(gradient_at(recent[0]), step))
        path.append(recent[-1])
    return torch.stack(path)


def test_a_steep_direction_that_is_spread_over_all_weights_swings_less_for_it():
    def swing(shortens):
        noise = torch.Generator().manual_seed(0)

        def gradient_at(weights):
            steep = 1.5e5 * GRADIENT * (GRADIENT @ weights) / GRADIENT.norm() / LAYOUT.size
            return steep + 1e-3 * torch.randn(LAYOUT.size, generator=noise)

        return (descent(2, 300, gradient_at, shortens)[100:] @ GRADIENT).square().mean()

    assert swing(shortens=False) > 3 * swing(shortens=True)


def steady_step(max_lag):
    """Returns its length, in a large batch whose gradient keeps its sign."""
    job = Job(Model("unused"), train=Train(learning_rate=1e-3, optimizer="soap", max_lag=max_lag))
    optimizer, step = BlockOptimizer(LAYOUT, job), server_step(job, 0, 2**16, 1)
    return [optimizer.change(2**23 * GRADIENT, step).norm() for _ in range(12)][-1]


def test_a_gradient_that_may_lag_is_damped_though_it_is_steady():
    assert steady_step(max_lag=0) > 2 * steady_step(max_lag=1)


@pytest.mark.parametrize("optimizer", ["sgd", "adam", "soap"])
def test_a_micro_batch_has_the_same_weight_in_a_version_of_any_size(optimizer):
    job = Job(Model("unused"), train=Train(learning_rate=1e-9, optimizer=optimizer, max_lag=3))

    def weight(count):
        step = server_step(job, 0, 64 * count, count / 4)
        rule = BlockOptimizer(LAYOUT, job)
        if optimizer == "adam":  # in mid-job, since its first step knows no gradient's size
            state = {key: x + 100 * key.endswith("variance") for key, x in rule.state().items()}
            rule.load(state | {"steps": torch.tensor(10_000)})
        return float(rule.change(count * GRADIENT, step).norm()) / count

    assert [weight(count) / weight(4) for count in (1, 5, 16)] == pytest.approx([1] * 3, rel=0.01)


def test_adams_step_is_no_longer_for_a_version_of_several_batches():
    job = Job(Model("unused"), train=Train(optimizer="adam", max_lag=3))
    ones = torch.ones(LAYOUT.size)
    usual, long = (
        BlockOptimizer(LAYOUT, job).change(size * ones, server_step(job, 0, 64 * size, size))
        for size in (1, 4)
    )
    torch.testing.assert_close(long, usual, rtol=1e-3, atol=0)


def test_gradients_that_come_during_a_step_are_summed_at_once_and_let_go():
    member = Member.__new__(Member)
    member.shard = SimpleNamespace(pipeline=SimpleNamespace(version=1, weights_version=0))
    member.lanes, member._sum = SimpleNamespace(apart=None), OpenSum(None, 3)
    member._beside_step, alive = None, []
    with ThreadPoolExecutor(1) as member._folder:
        for power, weight in enumerate([1, 1, 0.5, 1]):
            values = np.full(5, 10.0**power)
            alive.append(weakref.ref(values))
            member._add(SimpleNamespace(gradient=torch.from_numpy(values)), weight)
    del values
    assert member._beside_step.result().tolist() == [1061] * 3
    assert sum(each() is not None for each in alive) == 1
