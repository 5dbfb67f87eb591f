"""A job with both prose and one-word answers has batches of very different worth."""

import pytest
import torch
from msgspec.structs import replace

from splitlap.job import Job, Model, Train, with_settings
from splitlap.learning.layout import Layout
from splitlap.server.collective import Collective
from splitlap.server.replica import Replica

LAYOUT = Layout(("up",), ((24, 4),))
GRADIENT = torch.randn(LAYOUT.size, generator=torch.Generator().manual_seed(0)) / 10
JOB = Job(Model("unused"), train=Train(optimizer="soap", sequence_length=128))


@pytest.mark.parametrize("width", [None, 128])
def test_short_answers_take_a_shorter_step_only_beside_prose_even_across_a_restart(width):
    def step(tokens, state):
        start, alone = torch.zeros(LAYOUT.size), Collective.alone("cpu")
        replica = Replica(LAYOUT, JOB, alone, start, state, shared_width=width)
        replica.accumulate(GRADIENT * tokens, tokens, 8)
        return float(replica.step(batch=8, progress=0).norm()), replica.optimizer_state()

    after_prose, after_answers = step(1024, None)[1], step(16, None)[1]
    short, whole = step(16, after_prose)[0], step(16, after_answers)[0]
    assert short == pytest.approx(whole / 8**0.75, rel=0.01)


def stepped(tokens, spare=0, state=None, width=None):
    """A batch of eight whose tokens' gradients are independent, so their sum grows by the root."""
    job = replace(JOB, model=Model("unused", cover=1))
    start, alone = torch.zeros(LAYOUT.size), Collective.alone("cpu")
    replica = Replica(LAYOUT, job, alone, start, state, shared_width=width)
    replica.accumulate(GRADIENT * tokens**0.5, tokens, 8, spare=spare)
    change = replica.step(batch=8, progress=0)
    return float(change.norm()), replica


@pytest.mark.parametrize("width", [None, 128])
def test_a_step_on_a_few_rated_tokens_is_short_though_the_job_has_no_prose(width):
    plain, rated = (stepped(16, spare, width=width)[1] for spare in (0, 1024 - 16))
    assert plain.factors.few_tokens == 1
    assert rated.factors.few_tokens == pytest.approx(8**-0.75)
    assert rated.made.weight == 1


def test_steps_on_feedback_do_not_stunt_the_next_step_on_prose():
    def after(*earlier):
        return stepped(1024, state=stepped(*earlier)[1].optimizer_state())[0]

    assert after(16, 1024 - 16) > 0.9 * after(1024)


@pytest.mark.parametrize(
    ("optimizer", "batch", "share"),
    [("adam", 16, 1 / 8), ("sgd", 16, 1), ("soap", 16, 0.5**0.75), ("soap", 4, 1), ("soap", 1, 1)],
)
@pytest.mark.parametrize("width", [None, 128])
def test_padding_shortens_a_step_but_soaps_only_to_a_small_batchs(width, optimizer, batch, share):
    job = Job(Model("unused"), train=Train(optimizer=optimizer, sequence_length=128, batch=batch))

    def step(padding):
        start, alone = torch.zeros(LAYOUT.size), Collective.alone("cpu")
        replica = Replica(LAYOUT, job, alone, start, None, shared_width=width)
        replica.accumulate(GRADIENT * 256, 256, 128, padding=padding)
        return float(replica.step(batch=128, progress=0).norm())

    assert step(120) == pytest.approx(step(0) * share, rel=0.01)


def test_padding_after_prose_delays_a_merge_even_across_a_restart_and_does_not_shorten_it():
    def merge(count, padding, state=None):
        start, alone = torch.zeros(LAYOUT.size), Collective.alone("cpu")
        job = with_settings(JOB, ["train.batch=16"])
        replica = Replica(LAYOUT, job, alone, start, state, shared_width=128)
        replica.accumulate(GRADIENT * count, count, count, prose_padding=padding)
        return float(replica.step(batch=16, progress=0).norm()), replica.optimizer_state()

    stepped, state = merge(20, 19)
    assert not (stepped or merge(6, 0, state)[0]) and merge(7, 0, state)[0]
    assert merge(20, 10)[0] == merge(20, 0)[0]
