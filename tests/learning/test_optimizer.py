import math

import pytest
import torch
from safetensors.torch import load, save

from splitlap.job import Job, Model, Train
from splitlap.learning.layout import Layout
from splitlap.learning.merge import Merge, plausible_change
from splitlap.learning.optimizer import (
    WARM_UP_STEPS,
    Optimizer,
    client_keeps_momentum,
    client_rate,
    server_rate,
)

LAYOUT = Layout(("down", "bias", "up"), ((4, 24), (5,), (24, 4)))


@pytest.fixture(autouse=True)
def seeded():
    torch.manual_seed(0)


def optimizer(**train) -> Optimizer:
    return Optimizer(LAYOUT, Job(model=Model(name="unused"), train=Train(**train)))


def test_adam_is_torchs_with_clipping_and_warm_up():
    ours, weights = optimizer(), torch.zeros(LAYOUT.size)
    parameter = torch.nn.Parameter(weights.clone())
    stock = torch.optim.Adam([parameter])
    for step in range(1, 30):
        parameter.grad = torch.randn(LAYOUT.size) * (1 if step % 2 else 0.01)
        weights = weights + ours.change(parameter.grad, 1e-2)
        torch.nn.utils.clip_grad_norm_([parameter], 1.0)
        stock.param_groups[0]["lr"] = 1e-2 * min(1, step / WARM_UP_STEPS)
        stock.step()
    torch.testing.assert_close(weights, parameter.detach())


def test_preconditioning_is_torchs_muon_on_matrices():
    ours = optimizer(correction="precondition")
    matrices = {name: torch.zeros(shape) for name, shape in [("down", (4, 24)), ("up", (24, 4))]}
    stock = torch.optim.Muon(
        matrices.values(), weight_decay=0, momentum=0.9, adjust_lr_fn="match_rms_adamw"
    )
    weights = torch.zeros(LAYOUT.size)
    for step in range(1, 15):
        gradient = torch.randn(LAYOUT.size) * 0.01
        weights += ours.change(gradient, 1.0)
        for name, matrix in matrices.items():
            matrix.grad = LAYOUT.views(gradient)[name]
        stock.param_groups[0]["lr"] = min(1, step / WARM_UP_STEPS)
        stock.step()
    for name, matrix in matrices.items():
        assert (LAYOUT.views(weights)[name] - matrix).norm() < 0.05 * matrix.norm()
    assert LAYOUT.views(weights)["bias"].all()


def test_sgd_is_plain():
    gradient, train = torch.randn(LAYOUT.size) * 100, Train(optimizer="sgd", learning_rate=0.5)
    assert torch.equal(optimizer(optimizer="sgd").change(gradient, 0.5), -0.5 * gradient)
    assert client_rate(train, 0.3, delay=7) == 0.5


def test_saved_state_continues_exactly_and_is_not_changed_later():
    first, second, gradients = optimizer(), optimizer(), torch.randn(2, LAYOUT.size)
    first.change(gradients[0], 1e-3)
    state = first.state()
    expected = first.change(gradients[1], 1e-3)
    second.load(load(save(state)))
    assert torch.equal(second.change(gradients[1], 1e-3), expected)


def test_an_overflowed_gradient_spoils_nothing():
    ours, gradient = optimizer(), torch.randn(LAYOUT.size)
    assert not ours.change(gradient * math.inf, 1e-3).any()
    assert torch.equal(ours.change(gradient, 1e-3), optimizer().change(gradient, 1e-3))


@pytest.mark.parametrize(
    ("settings", "delay", "rate", "momentum"),
    [
        ({}, 4, 5e-4, True),
        ({}, 13, 5e-4, False),
        ({}, 28, 2.5e-4, False),
        ({"micro_batch": 4}, 10, 4e-4, False),
        ({"micro_batch": 16}, 10, 2e-4, True),
        ({"learning_rate": 2e-3}, 5, 5e-4, True),
        ({"learning_rate": 2e-3}, 10, 5e-4, False),
        ({"correction": "precondition"}, 10, 2e-4, True),
    ],
)
def test_a_noisy_client_trades_its_momentum_for_a_longer_step(settings, delay, rate, momentum):
    train = Train(**{"learning_rate": 5e-4, "sequence_length": 128} | settings)
    assert client_rate(train, 0, delay) == pytest.approx(rate)
    assert client_keeps_momentum(train, delay) == momentum


def test_a_step_without_momentum_turns_with_the_gradient():
    ours, gradient = optimizer(), torch.randn(LAYOUT.size)
    for _ in range(WARM_UP_STEPS):
        ours.change(gradient, 1e-3)
    turned = ours.change(-gradient, 1e-3, momentum=False)
    assert torch.allclose(turned, 1e-3 * gradient.sign(), rtol=1e-2)


def test_a_spike_without_momentum_is_still_plausible():
    ours, gradient = optimizer(), torch.randn(LAYOUT.size)
    for _ in range(500):
        ours.change(gradient * 1e-5, 5e-4)
    assert plausible_change(ours.change(gradient, 5e-4, momentum=False), 1, Train())


def test_rates():
    train = Train(learning_rate=1e-3, server_learning_rate=0.0, micro_batch=16)
    assert server_rate(train, 0.5, 1.0) == 0
    assert client_rate(train, 0.5, 0) == 1e-3
    assert client_rate(train, 0.5, 10) == pytest.approx(2.5e-4)
    gentle = Train(learning_rate=1e-4, micro_batch=16)
    assert [client_rate(gentle, 0, d) for d in (0, 4, 8)] == pytest.approx([1e-4, 1e-4, 5e-5])
    assert server_rate(Train(learning_rate=1e-3), 0.9, 0.25) == 2.5e-4
    cosine = Train(learning_rate=1.0, schedule="cosine")
    assert [server_rate(cosine, p, 1) for p in (0, 0.5, 1, 2)] == pytest.approx([1, 0.55, 0.1, 0.1])


@pytest.mark.parametrize(("steps", "tokens"), [(25, 3200), (7, 13), (49, 999_983)])
def test_a_lone_contribution_merges_unchanged(steps, tokens):
    shared, delta = torch.randn(2, 100)
    server, leader = Merge(100), Merge(100)
    server.add(delta, steps, tokens)
    leader.absorb(Merge(100).to_bytes())
    leader.absorb(server.to_bytes())
    assert torch.equal(leader.apply(shared), shared + delta)


def test_merge_normalises_by_steps_however_it_is_sharded():
    deltas, steps, tokens = torch.randn(4, 100), [1, 5, 40, 0], [100, 300, 4000, 0]
    servers = [Merge(100), Merge(100)]
    for index, contribution in enumerate(zip(deltas, steps, tokens, strict=True)):
        servers[index % 2].add(*contribution)
    servers[0].absorb(servers[1].to_bytes())
    shares, counts = torch.tensor(tokens[:3]) / sum(tokens), torch.tensor(steps[:3]).float()
    expected = (shares @ counts) * ((shares / counts) @ deltas[:3])
    torch.testing.assert_close(servers[0].apply(torch.zeros(100)), expected)
    assert torch.equal(Merge(100).apply(deltas[0]), deltas[0])


@pytest.mark.parametrize("correction", ["refresh", "precondition"])
def test_only_what_an_optimizer_can_do_is_plausible(correction):
    ours, train = optimizer(correction=correction), Train(correction=correction)
    gradient = torch.randn(LAYOUT.size)
    rate = client_rate(train, 0, 0)
    delta = sum(ours.change(gradient * 1e-6 * 1.1**step, rate) for step in range(100))
    assert plausible_change(delta, 100, train)
    assert plausible_change(delta * 0, 0, train)
    assert not plausible_change(delta * 100, 100, train)
    assert not plausible_change(delta, 0, train)
    for bad in (math.nan, 10.0):
        assert not plausible_change(delta.index_fill(0, torch.tensor(3), bad), 100, train)
