"""What an optimizer still owes the weights does not depend on the lag, then or now."""

import pytest
import torch

from splitlap.job import Job, Model, Train, Wire
from splitlap.learning.layout import Layout
from splitlap.server.collective import Collective
from splitlap.server.replica import Replica

LAYOUT, K = Layout(("up",), ((24, 4),)), 10
GRADIENT = 1e-2 * torch.randn(LAYOUT.size, generator=torch.Generator().manual_seed(0))


def job_with(lag, codec="fp32"):
    train = Train(learning_rate=1e-6, optimizer="soap", schedule="constant", max_lag=lag)
    return Job(Model("unused"), train=train, wire=Wire(codec))


def replica_of(job, state=None):
    weights = torch.zeros(LAYOUT.size)
    return Replica(LAYOUT, job, Collective.alone("cpu"), weights, state)


def changes(replica, gradient, steps, lag=0):
    path = [replica.weights]
    for _ in range(steps):
        replica.accumulate(gradient, 1, 1, lag)
        path.append(replica.step(1, 0))
    return torch.stack(path).diff(dim=0)


def owed_in_steps(job, state, last_step):
    """Returns what each later step takes with no new gradient, as a share of the last."""
    later = changes(replica_of(job, state), 0 * GRADIENT, 100)
    return later @ last_step / last_step.square().sum()


def trained(job, lag=0):
    last = changes(replica := replica_of(job), GRADIENT, 60, lag)[-1]
    return replica.optimizer_state(), last * (1 + 0.6 * lag)


@pytest.mark.parametrize("codec", ["fp32", "compact"])
@pytest.mark.parametrize(("before", "after"), [(0, 0), (0, 3), (1, 3), (3, 3), (3, 0)])
def test_only_the_momentum_is_owed_through_a_change_of_lag_and_it_lands_within_k(
    before, after, codec
):
    state, last = trained(job_with(before, codec), lag=before)
    owed = owed_in_steps(job_with(after, codec), state, last)
    assert float(owed.sum()) == pytest.approx(1.5, rel=0.1)
    assert owed[K:].sum() < 0.01 * owed.sum()


@pytest.mark.parametrize("after", [0, 1, 3])
def test_what_an_earlier_release_left_in_its_mean_never_moves_the_weights(after):
    """Under a lag, that of 0.4.0 is in the weights already, and that of 0.5.0 too old."""
    state, last = trained(job_with(2))
    state["up/mean"] = state["up/momentum"] / 2
    assert float(owed_in_steps(job_with(after), state, last).sum()) == pytest.approx(1.5, rel=0.1)
    assert replica_of(job_with(after), state).optimizer_state()["up/mean"].any() == (not after)
