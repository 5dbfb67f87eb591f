"""A step of the server block is shorter when its gradients lag by more than the rate bears."""

from types import SimpleNamespace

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
    job = Job(Model("unused"), train=Train(learning_rate=1.25e-3, optimizer=optimizer))

    def work(collective):
        replica = Replica(LAYOUT, job, collective, torch.zeros(LAYOUT.size), None)
        joined = Accumulate(1, 1, [], 0, lag=lags[collective.rank])
        member = SimpleNamespace(replica=replica, _sum=OpenSum(None, LAYOUT.size))
        Member._accumulate(member, SimpleNamespace(gradient=GRADIENT), joined)
        return float(replica.step(len(lags), 0).norm())

    (length,) = set(on_tier(len(lags), work))
    return length


@pytest.mark.parametrize(("lags", "share"), [((0, 2), 1), ((2, 2), 1 / 2), ((2, 4), 1 / 3)])
def test_the_rate_times_the_tiers_mean_lag_stays_within_its_bound(lags, share):
    assert step_length(lags) == pytest.approx(share * step_length((0, 0)), rel=0.01)
    assert step_length(lags, "sgd") == step_length((0, 0), "sgd")


def test_that_bound_is_lower_for_a_large_batch():
    job = Job(Model("unused"), train=Train(learning_rate=1.25e-3, optimizer="soap", batch=128))
    assert [server_step(job, 0, 2**16, 1, lag).rate for lag in (0, 1)] == [1.25e-3, 6.25e-4]


def steady_steps(max_lag, lag):
    """Returns their lengths over the rate, in a large batch whose gradient keeps its sign."""
    job = Job(Model("unused"), train=Train(learning_rate=1e-3, optimizer="soap", max_lag=max_lag))
    optimizer, step = BlockOptimizer(LAYOUT, job), server_step(job, 0, 2**16, 1, lag)
    return [optimizer.change(2**23 * GRADIENT, step).norm() / step.rate for _ in range(12)]


def test_a_gradient_that_may_lag_is_damped_though_it_is_steady_and_warms_up_for_longer():
    exact, may_lag, lagging = steady_steps(0, 0), steady_steps(1, 0), steady_steps(1, 1)
    assert exact[-1] > 2 * may_lag[-1] > 4 * lagging[-1]
    assert exact[0] > 3 * may_lag[0]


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
