import math

import pytest
import torch
from safetensors.torch import load, save

from splitlap import parts
from splitlap.errors import UserError
from splitlap.job import Job, Model, Train, Wire, with_settings
from splitlap.learning.layout import Layout, Learnt
from splitlap.learning.optimizer import (
    BlockOptimizer,
    OwnSteps,
    Step,
    owners,
    server_step,
    shared_step,
)
from splitlap.learning.step_size import WARM_UP_STEPS
from splitlap.planning.schedule import schedule
from splitlap.server.model_check import check_optimizer
from splitlap.storage.tensor_files import read_sealed, to_file

LAYOUT = Layout(("down", "bias", "up"), ((4, 24), (5,), (24, 4)))
LORA = Layout(("q.lora_A.weight", "q.lora_B.weight"), ((16, 256), (192, 16)))
STEP = Step(1, 1e-3)


@pytest.fixture(autouse=True)
def seeded():
    torch.manual_seed(0)


def make_job(codec="compact", adapter="lora", **train) -> Job:
    model = Model(name="unused", adapter=adapter)
    return Job(model=model, train=Train(**train), wire=Wire(codec=codec))


def optimizer(layout=LAYOUT, **keys) -> BlockOptimizer:
    return BlockOptimizer(layout, make_job(**keys))


def correlated(steps: int) -> torch.Tensor:
    """Gradients of LORA whose neighbouring weights move together, at very different scales."""
    mixing = torch.linalg.qr(torch.randn(16, 16))[0] * torch.logspace(-4, -2, 16)[:, None]
    return (torch.randn(steps, LORA.size // 16, 16) @ mixing).flatten(1)


def test_adam_is_torchs_with_clipping_and_warm_up():
    ours, weights = optimizer(optimizer="adam"), torch.zeros(LAYOUT.size)
    parameter = torch.nn.Parameter(weights.clone())
    stock = torch.optim.Adam([parameter])
    for step in range(1, 30):
        parameter.grad = torch.randn(LAYOUT.size) * (1 if step % 2 else 0.01)
        job = make_job(optimizer="adam", learning_rate=1e-2)
        weights = weights + ours.change(parameter.grad * 7, server_step(job, 0.5, 7, 1))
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
        weights += ours.change(gradient, Step(1, 1.0))
        for name, matrix in matrices.items():
            matrix.grad = LAYOUT.views(gradient)[name]
        stock.param_groups[0]["lr"] = min(1, step / WARM_UP_STEPS)
        stock.step()
    for name, matrix in matrices.items():
        assert (LAYOUT.views(weights)[name] - matrix).norm() < 0.05 * matrix.norm()
    assert LAYOUT.views(weights)["bias"].all()


@pytest.mark.parametrize(("name", "whitens"), [("soap", True), ("adam", False)])
def test_soap_steps_as_far_in_quiet_directions_as_in_loud_ones(name, whitens):
    ours = optimizer(LORA, optimizer=name)
    changes = torch.stack([ours.change(gradient, STEP) for gradient in correlated(150)])
    spread = torch.linalg.svdvals(changes[100:, 16 * 256 :].reshape(-1, 16))
    assert (spread[0] < 4 * spread[-1]) == whitens


def test_sgd_is_a_plain_sum_on_both_blocks():
    gradient, job = torch.randn(LAYOUT.size) * 100, make_job(optimizer="sgd", learning_rate=0.5)
    change = BlockOptimizer(LAYOUT, job).change(gradient, server_step(job, 0.3, 4, 1))
    assert torch.equal(change, gradient / -8)
    merge = shared_step(job, 0.3, tokens=12, batches=3, age=7, width=128)
    assert torch.equal(BlockOptimizer(LAYOUT, job, shared=True).change(gradient, merge), change)
    torch.testing.assert_close(
        OwnSteps(job, LAYOUT.size).change(gradient, 0), gradient / -40_000, rtol=1e-5, atol=0
    )


@pytest.mark.parametrize("keys", [{"optimizer": "adam"}, {"optimizer": "soap", "codec": "fp32"}])
def test_saved_state_continues_exactly_and_is_not_changed_later(keys):
    first, second, gradients = optimizer(**keys), optimizer(**keys), torch.randn(2, LAYOUT.size)
    first.change(gradients[0], STEP)
    state = first.state()
    expected = first.change(gradients[1], STEP)
    second.load(load(save(state)))
    assert torch.equal(second.change(gradients[1], STEP), expected)


def test_soaps_packed_state_is_about_as_small_as_adams_and_continues_closely():
    first, second = optimizer(LORA, optimizer="soap"), optimizer(LORA, optimizer="soap")
    *past, latest = correlated(101)
    for gradient in past:
        first.change(gradient, STEP)
    file = to_file(first.state())
    assert len(file) < 1.1 * len(to_file(optimizer(LORA, optimizer="adam").state()))
    second.load(read_sealed(file))
    expected = first.change(latest, STEP)
    assert (second.change(latest, STEP) - expected).norm() < 0.1 * expected.norm()


def test_soaps_state_opens_as_release_0_2_packed_it():
    first, second = (optimizer(LORA, optimizer="soap", codec=x) for x in ("fp32", "compact"))
    *past, latest = correlated(101)
    for gradient in past:
        first.change(gradient, STEP)
    old = {"steps": torch.tensor(100)}
    for key, tensor in first.state().items():
        if key.endswith(("/variance", "/momentum")):
            old[key] = tensor.bfloat16().view(torch.int16)
        elif key.endswith(("/left", "/right")):
            old[key] = (127 * tensor).round().char()
    second.load(old)
    expected = first.change(latest, STEP)
    assert (second.change(latest, STEP) - expected).norm() < 0.1 * expected.norm()


@pytest.mark.parametrize("name", ["soap", "adam"])
@pytest.mark.parametrize("modes", [("sync", "async"), ("async", "sync")])
def test_a_preconditioned_job_can_change_its_mode(name, modes):
    first, second = (optimizer(optimizer=name, correction="precondition", mode=x) for x in modes)
    gradient = torch.randn(LAYOUT.size)
    first.change(gradient, STEP)
    second.load(first.state())
    assert -1e-3 < second.change(gradient, STEP) @ gradient / LAYOUT.size < 0


def test_an_overflowed_gradient_is_never_skipped_in_silence_and_spoils_nothing():
    ours, gradient = optimizer(optimizer="soap"), torch.randn(LAYOUT.size)
    with pytest.raises(FloatingPointError):
        ours.change(gradient * math.inf, STEP)
    fresh = optimizer(optimizer="soap")
    assert torch.equal(ours.change(gradient, STEP), fresh.change(gradient, STEP))


def test_a_gradient_whose_square_overflows_is_clipped_like_any_other():
    gradient = torch.randn(LAYOUT.size)
    long, huge = (optimizer().change(scale * gradient, STEP) for scale in (1e3, 1e19))
    assert long.any()
    torch.testing.assert_close(huge, long)


def test_threads_do_not_change_a_step(monkeypatch):
    alone = optimizer(LORA, optimizer="soap")
    monkeypatch.setattr("splitlap.learning.optimizer.LARGE_BLOCK", 1)
    threaded = optimizer(LORA, optimizer="soap")
    for gradient in correlated(1):
        torch.testing.assert_close(
            threaded.change(gradient, STEP) @ gradient, alone.change(gradient, STEP) @ gradient
        )


def test_a_micro_batch_weighs_the_same_in_a_merge_of_any_size():
    job = make_job()
    steps = [
        shared_step(job, 0, tokens=100 * size, batches=size, age=3, width=128)
        for size in (0.1, 1, 16)
    ]
    assert [step.scale * step.rate for step in steps] == pytest.approx([steps[1].rate / 100] * 3)
    assert [step.damping for step in steps] == pytest.approx([steps[1].damping] * 3)


def test_age_shortens_the_step_in_sharply_curved_directions_only():
    def moved(age):
        job, layout = make_job(schedule="linear"), Layout(("two",), ((2,),))
        step = shared_step(job, 0, tokens=4096, batches=1, age=age, width=128)
        return BlockOptimizer(layout, job, shared=True).change(torch.tensor([5e-3, 2e3]), step)

    flat, sharp = moved(18) / moved(0)
    assert flat > 0.98 and sharp < 0.15


def test_a_high_rank_shortens_the_shared_step_only_in_a_narrow_model():
    def rate(rank, width):
        job = with_settings(make_job(), [f"model.lora_rank={rank}"])
        return shared_step(job, 0, 1, 1, 3, width).rate

    assert rate(64, 2048) == rate(64, 512) == rate(16, 128) == rate(16, 32) == 2 * rate(64, 128)


def test_an_offices_own_step_is_short_and_turns_with_the_gradient():
    own, gradient = OwnSteps(make_job(learning_rate=1e-3), 50), torch.randn(50)
    for _ in range(WARM_UP_STEPS):
        own.change(gradient, 0)
    assert torch.allclose(own.change(-gradient, 0), 5e-8 * gradient.sign(), rtol=1e-2, atol=0)


def test_the_servers_damping_grows_with_the_batch_only_while_that_is_noisy():
    job = make_job(optimizer="soap")
    small, double, large, huge = (server_step(job, 0, 2**n, 1).damping for n in (10, 11, 12, 17))
    assert 0 < 4 * small == 2 * double == large == huge


def test_rates():
    assert server_step(make_job(server_learning_rate=0.0), 0.5, 1, 1).rate == 0
    assert shared_step(make_job(server_learning_rate=0.0), 0.5, 1, 1, 0, 128).rate > 0
    assert server_step(make_job(learning_rate=1e-3), 0.9, 1, 0.25).rate == 2.5e-4
    for name, shares in ("cosine", [1, 0.55, 0.1, 0.1]), ("linear", [1, 0.625, 0.02, 0.02]):
        found = [schedule(Train(schedule=name), progress) for progress in (0, 0.5, 1, 2)]
        assert found == pytest.approx(shares)


@pytest.mark.parametrize("servers", [1, 2, 7])
def test_every_tensor_has_one_owner(servers):
    assert [index for run in owners(LAYOUT, servers) for index in run] == [0, 1, 2]


def test_only_b_learns_at_the_offices_unless_whole_layers_do():
    flat, learnt = torch.randn(LORA.size), Learnt(LORA, make_job())
    assert learnt.layout.names == ("q.lora_B.weight",)
    changed = LORA.views(learnt.put(flat, learnt.take(flat) + 1) - flat)
    assert not changed["q.lora_A.weight"].any() and changed["q.lora_B.weight"].all()
    assert Learnt(LORA, make_job(adapter="full")).layout == LORA


def test_the_shared_rule_is_what_the_journal_describes():
    """One tile of B, written out in fp64 with its moments in the weights' own coordinates."""
    job = make_job(learning_rate=1e-3, schedule="linear")
    ours = BlockOptimizer(Layout(("q.lora_B.weight",), ((6, 3),)), job, shared=True)
    left, right = torch.eye(6).double(), torch.eye(3).double()
    rows, columns, variance = 0, 0, 0
    for step, (batches, age) in enumerate([(1, 0), (4, 3), (0.25, 9), (2, 1), (1, 5)], 1):
        tokens = 1000 * batches
        total = torch.randn(6, 3) * tokens / 50
        gradient = total.double() / tokens * batches**0.5
        newest = 4 / (step + 3)
        rows = (1 - newest) * rows + newest * gradient @ gradient.T
        columns = (1 - newest) * columns + newest * gradient.T @ gradient
        turned = left.T @ gradient @ right
        variance = (1 - newest) * variance + newest * turned.square()
        rate = 2.5e-3 * (1 - 0.6) / 0.8
        damping = 1.5 * 16 * (2 + age) * rate * 1000
        direction = left @ (turned / (variance.sqrt() + damping * variance)) @ right.T
        u, _, vh = torch.linalg.svd(direction, full_matrices=False)
        length = direction.norm() / 3**0.5 * rate * batches**0.5 * min(1, step / 3)
        change = ours.change(total.flatten(), shared_step(job, 0.6, tokens, batches, age, 128))
        assert (change.view(6, 3) + length * u @ vh).norm() < 1e-3 * change.norm()

        if step <= 2:  # the next turn comes after these steps
            turns = []
            for basis, gram in (left, rows), (right, columns):
                seen = basis.T @ gram @ basis
                seen = seen + seen.diag().diag() / step
                turns.append(torch.linalg.qr(seen[:, seen.diag().argsort(descending=True)])[0])
            left, right = left @ turns[0], right @ turns[1]
            variance = turns[0].T.square() @ variance @ turns[1].square()


def test_a_torch_optimizer_steps_as_it_would_alone_and_resumes(monkeypatch):
    parts.correction("refresh")  # cached, so that the stand-in loads only the optimizer
    monkeypatch.setattr(parts, "load", lambda kind, name: torch.optim.AdamW)
    layout, weights = Layout(("up",), ((6, 4),)), torch.randn(24)
    theirs = torch.optim.AdamW([reference := weights.clone()])
    ours = optimizer(layout, optimizer="theirs")
    for number, gradient in enumerate(0.01 * torch.randn(2 * WARM_UP_STEPS, 24), 1):
        theirs.param_groups[0]["lr"] = STEP.rate * min(1, number / WARM_UP_STEPS)
        reference.grad = gradient
        theirs.step()
        weights = weights + ours.change(gradient, STEP, weights=weights)
        saved, ours = read_sealed(to_file(ours.state())), optimizer(layout, optimizer="theirs")
        ours.load(saved)
    torch.testing.assert_close(weights, reference, rtol=0, atol=1e-6)


class Forgetful(torch.optim.SGD):
    def step(self):
        self.param_groups[0]["lr"] /= 2
        super().step()


class Unsaveable(torch.optim.Adam):
    def step(self):
        super().step()
        self.state[self.param_groups[0]["params"][0]]["has_begun"] = True


@pytest.mark.parametrize("kind", [torch.optim.LBFGS, Forgetful, Unsaveable])
def test_an_optimizer_that_cannot_step_or_resume_is_refused_before_the_job(kind, monkeypatch):
    for name in "soap", "adam", "sgd":
        check_optimizer(make_job(optimizer=name))
    check_optimizer(make_job(correction="precondition"))
    monkeypatch.setattr(parts, "load", lambda *_: kind)
    with pytest.raises(UserError, match="optimizer cannot be used"):
        check_optimizer(make_job(optimizer="theirs"))


def test_weight_decay_shrinks_matrices_by_the_rate_and_spares_biases():
    gradient, weights = torch.randn(2, LAYOUT.size)
    plain, decayed = (
        optimizer(weight_decay=x).change(gradient, STEP, weights=weights) for x in (0, 2)
    )
    expected = -2 * STEP.rate * weights
    LAYOUT.views(expected)["bias"].zero_()
    torch.testing.assert_close(decayed - plain, expected, rtol=0, atol=1e-8)


@pytest.mark.parametrize("key", ["train.optimizer", "train.correction"])
def test_a_part_that_is_not_installed_is_refused_with_those_that_are(key):
    with pytest.raises(UserError, match=r"has only .*(soap|refresh)"):
        with_settings(make_job(), [f"{key}=os:system"])


def test_no_neuron_stands_out_in_what_a_micro_batch_gives_to_a_merge():
    gradient, learnt = torch.randn(LORA.size) ** 5, Learnt(LORA, make_job())
    plain, evened = (learnt.layout.views(x(gradient)) for x in (learnt.take, learnt.evened))
    for before, after in zip(plain.values(), evened.values(), strict=True):
        assert torch.isclose(after.norm(), before.norm())
        assert torch.isclose(*after.norm(dim=1).aminmax())
        assert torch.cosine_similarity(before, after).min() > 0.9999
    assert not learnt.evened(torch.zeros(LORA.size)).any()
