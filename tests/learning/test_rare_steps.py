"""When LoRA's A steps in the shared block, and what a step that waits leaves in a checkpoint."""

from random import Random

import pytest
import torch

from splitlap.job import HIDING_TOKENS, Job, Model, Wire
from splitlap.learning.layout import Layout, Learnt
from splitlap.learning.optimizer import BlockOptimizer, Step, owners
from splitlap.storage.tensor_files import read_sealed, to_file

NAMES = tuple(f"layers.{layer}.up.lora_{factor}.weight" for layer in (0, 1) for factor in "AB")
FIRST_A, _, SECOND_A, _ = NAMES
LAYOUT = Layout(NAMES, ((4, 32), (16, 4)) * 2)
JOB = Job(Model("unused", client_layers=2, learns_a=True), wire=Wire("fp32"))
LEAST = HIDING_TOKENS * 32


def merges(seed, count=60):
    draws, noise = Random(seed), torch.Generator().manual_seed(seed)
    for _ in range(count):
        step = Step(1, draws.choice([1e-3, 1e-3, 1e-5]), 1, draws.randint(1, LEAST // 2))
        yield torch.randn(LAYOUT.size, generator=noise), step


@pytest.mark.parametrize("seed", range(5))
def test_a_steps_only_on_enough_text_that_counts_and_never_in_the_first_layer(seed):
    optimizer, covered, steps = BlockOptimizer(LAYOUT, JOB, shared=True), [], 0
    for gradient, step in merges(seed):
        change = LAYOUT.views(optimizer.change(gradient, step))
        covered.append(step)
        assert all(change[name].any() for name in NAMES[1::2]) and not change[FIRST_A].any()
        if change[SECOND_A].any():
            heaviest = max(each.rate for each in covered)
            assert sum(each.tokens for each in covered if each.rate == heaviest) > 0.9 * LEAST
            covered, steps = [], steps + 1
    assert steps >= 4


def test_gradients_that_wait_survive_a_checkpoint_onto_other_servers():
    whole, (*earlier, last) = BlockOptimizer(LAYOUT, JOB, shared=True), merges(0, 4)
    step = Step(1, 1e-3, 1, LEAST / 4)
    for gradient, _ in earlier:
        whole.change(gradient, step)
    state, parts = read_sealed(to_file(whole.state())), []
    for run, own in zip(owners(LAYOUT, 2), last[0].chunk(2), strict=True):
        optimizer = BlockOptimizer(LAYOUT, JOB, True, run)
        optimizer.load(state)
        parts.append(optimizer.change(own, step, float(last[0].norm())))
    expected = whole.change(last[0], step)
    assert LAYOUT.views(expected)[SECOND_A].any()
    torch.testing.assert_close(torch.cat(parts), expected, rtol=1e-3, atol=1e-7)


def test_an_office_never_sends_the_first_layers_a():
    sent = LAYOUT.views(Learnt(LAYOUT, JOB).evened(torch.randn(LAYOUT.size)))
    assert [name for name in NAMES if not sent[name].any()] == [FIRST_A]


@pytest.mark.parametrize("learns_a", [False, True])
def test_a_matrix_goes_unevened_only_into_merges_of_more_text(learns_a):
    job = Job(Model("unused", client_layers=2, learns_a=learns_a))
    learnt = Learnt(LAYOUT, job)
    rows = learnt.layout.views(learnt.evened(torch.randn(LAYOUT.size)))[NAMES[1]].norm(dim=1)
    is_even = bool(torch.isclose(*rows.aminmax()))
    assert (is_even, job.fewest_merged) == ((False, 12) if learns_a else (True, 4))
