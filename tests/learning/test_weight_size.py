"""A model with large weights gets longer steps, so that it learns as much from each."""

import shutil

import pytest
from safetensors.torch import load_file, save_file

from splitlap.job import Job, Model, continued, with_settings
from splitlap.learning.base import Base
from splitlap.learning.builtin import write_builtin_model
from splitlap.learning.step_size import Pace, Sums, step_size
from splitlap.profiles import OfficeProfile, Speed
from splitlap.recipe import resolve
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
@pytest.mark.parametrize("lag", [0, 2])
def test_both_blocks_step_further_with_or_without_a_lag(small, large, shared_width, lag):
    usual, longer = (
        step_size(derived(folder), Sums(2048, 1, lag), Pace(0.5), shared_width)[0]
        for folder in (small, large)
    )
    assert (longer.rate, longer.damping) == pytest.approx((3 * usual.rate, 3 * usual.damping))


@pytest.mark.parametrize(
    "setting", ["train.learning_rate=3e-3", "train.optimizer=adam", "model.adapter=full"]
)
def test_a_rate_that_was_set_or_never_scored_with_it_is_not_scaled(large, setting):
    assert not derived(large, setting).train.rate_scale


def test_a_job_that_has_begun_keeps_its_scale(large):
    assert continued(derived(large), Job(Model(str(large)))).train.rate_scale == 3
