"""A batch and a rate that were chosen for plain Adam, under the rest of the derived recipe."""

import pytest
import torch

from splitlap.job import Job, Model, Train, continued, with_settings
from splitlap.learning.blocks import ClientBlock, ServerBlock
from splitlap.learning.builtin import write_builtin_model
from splitlap.learning.model import initial_weights
from splitlap.learning.optimizer import BlockOptimizer, server_step
from splitlap.learning.soap import Soap
from splitlap.planning.profiles import Facts, OfficeProfile, Speed
from splitlap.planning.recipe import resolve

BATCH, VERSIONS, LENGTH = 64, 57, 64
UNSET = Job(model=Model(name="any"), train=Train(sequence_length=LENGTH))


def resolved(batch, *settings, versions=VERSIONS):
    facts = Facts(2048, 24, 18432, (OfficeProfile(versions * batch),), (Speed(),))
    return resolve(
        with_settings(UNSET, ["model.lora_rank=16", f"train.batch={batch}", *settings]), facts
    )


def test_a_random_model_keeps_nine_tenths_of_what_plain_adam_gains(tmp_path):
    write_builtin_model(tmp_path, layers=2, width=64)
    job = resolved(BATCH, "train.learning_rate=2e-4")
    office, server = ClientBlock(tmp_path, job), ServerBlock(tmp_path, job)
    lower, start = initial_weights(tmp_path, job)

    def trip(weights, version):
        zipf, draws = 1 / torch.arange(1, 65), torch.Generator().manual_seed(version)
        ids = zipf.multinomial(BATCH * (LENGTH + 1), True, generator=draws).view(BATCH, -1)
        graph = server.trace(weights.clone(), office.run(lower, ids[:, :-1]))
        loss, slope = office.loss(graph.outputs.detach(), ids[:, 1:])
        return loss, graph.backward(slope, True)[0]

    ours, plain = start.clone(), start.clone()
    soap, adam = BlockOptimizer(server.layout, job), torch.optim.Adam([plain], job.rate)
    for version in range(VERSIONS):
        step = server_step(job, version / VERSIONS, BATCH * LENGTH, 1)
        ours += soap.change(trip(ours, version)[1], step)
        plain.grad = trip(plain, version)[1]
        adam.step()
    before, with_ours, with_plain = (trip(each, VERSIONS)[0] for each in (start, ours, plain))
    assert before - with_ours > 0.9 * (before - with_plain) > 0


def test_a_boost_lengthens_the_step_of_a_steady_gradient_and_not_that_of_noise():
    def step(boost, noise):
        torch.manual_seed(0)
        soap, steady = Soap((16, 32), 0.6, 0, "cpu", boost), torch.randn(16, 32)
        steps = [soap.direction(steady + noise * torch.randn(16, 32), n, 0) for n in range(1, 300)]
        return float(steps[-1].norm())

    assert step(8, noise=100) == pytest.approx(step(1, noise=100), rel=0.05)
    assert 4 < step(8, noise=0.01) / step(1, noise=0.01) <= 8


def test_a_derived_rate_gets_no_boost_even_when_it_is_lowered_later():
    train = continued(resolved(32), with_settings(UNSET, ["train.learning_rate=1e-4"])).train
    assert (train.steady_boost, train.schedule) == (1, "linear")


def test_a_large_batch_gets_a_higher_rate_as_far_as_that_has_been_scored():
    batches = 16, 64, 1024, 8192
    assert [resolved(x, versions=8192).rate for x in batches] == [7.5e-4, 7.5e-4, 1.5e-3, 1.5e-3]
    assert {resolved(batch).rate for batch in batches} == {3e-3}
