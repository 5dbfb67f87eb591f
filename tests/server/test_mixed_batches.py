"""A job with both prose and one-word answers has batches of very different worth."""

import pytest
import torch

from splitlap.job import Job, Model, Train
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


@pytest.mark.parametrize("optimizer", ["soap", "adam", "sgd"])
@pytest.mark.parametrize("width", [None, 128])
def test_a_batch_that_is_mostly_padding_takes_a_shorter_step(width, optimizer):
    job = Job(Model("unused"), train=Train(optimizer=optimizer, sequence_length=128))

    def step(padding):
        start, alone = torch.zeros(LAYOUT.size), Collective.alone("cpu")
        replica = Replica(LAYOUT, job, alone, start, None, shared_width=width)
        replica.accumulate(GRADIENT * 256, 256, 128, padding=padding)
        return float(replica.step(batch=128, progress=0).norm())

    assert step(0) == pytest.approx(step(120) * (1 if optimizer == "sgd" else 8), rel=0.01)


def small_jobs_step(padding, width=None):
    job = Job(Model("unused"), train=Train(optimizer="soap", sequence_length=128, batch=1))
    start, count = torch.zeros(LAYOUT.size), 1 if width is None else 128
    replica = Replica(LAYOUT, job, Collective.alone("cpu"), start, None, shared_width=width)
    replica.accumulate(GRADIENT * 8 * count, 8 * count, count, padding=padding * count)
    return float(replica.step(batch=count, progress=0).norm())


@pytest.mark.parametrize("width", [None, 128])
def test_padding_shortens_the_few_steps_of_a_small_job_less(width):
    assert small_jobs_step(0, width) == pytest.approx(small_jobs_step(15 / 16, width) * 4, rel=0.01)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="noisy answers need the shorter step")
def test_a_small_job_of_fixed_answers_steps_at_the_whole_rate():
    assert small_jobs_step(3 / 4) == pytest.approx(small_jobs_step(0), rel=0.01)
