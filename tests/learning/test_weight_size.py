"""A model with large weights has its steps on few tokens shortened less."""

import shutil

import pytest
from safetensors.torch import load_file, save_file

from splitlap.job import Job, Model, continued, with_settings
from splitlap.learning.base import Base
from splitlap.learning.builtin import write_builtin_model
from splitlap.learning.step_size import Pace, Sums, step_size
from splitlap.planning.profiles import OfficeProfile, Speed
from splitlap.planning.recipe import resolve
from splitlap.server.gathering import gathered_facts


def derived(folder, *settings):
    job = with_settings(Job(Model(str(folder))), settings)
    facts = gathered_facts(Base(folder, job), job, [OfficeProfile(512)], 1, [Speed()], 1, False)
    return resolve(job, facts)


@pytest.fixture
def small(tmp_path):
    write_builtin_model(tmp_path / "small", layers=2)
    return tmp_path / "small"


@pytest.fixture
def large(small, tmp_path):
    folder = shutil.copytree(small, tmp_path / "large")
    weights = load_file(folder / "model.safetensors")
    save_file({name: 7.5 * each for name, each in weights.items()}, folder / "model.safetensors")
    return folder


@pytest.mark.parametrize("shared_width", [None, 128])
@pytest.mark.parametrize(("tokens", "padding", "times"), [(2048, 0, 1), (24, 0.9, 3.7)])
def test_only_a_step_on_few_tokens_grows(small, large, shared_width, tokens, padding, times):
    sums, pace = Sums(tokens, 1, padding=padding), Pace(0.5, fullest=2048)
    usual, longer = (step_size(derived(x), sums, pace, shared_width)[0] for x in (small, large))
    assert longer.rate == pytest.approx(times * usual.rate, rel=0.03)


def test_no_step_grows_past_the_rate(large):
    job = derived(large, "train.weight_scale=100")
    assert step_size(job, Sums(24, 1, padding=0.9), Pace(0, fullest=2048))[0].rate == job.rate


def test_a_job_that_has_begun_keeps_its_scale(small, large):
    unset, begun = Job(Model(str(large))), derived(large)
    assert continued(begun, unset).train.weight_scale == begun.train.weight_scale > 1
    assert not derived(small).train.weight_scale
