"""A job that has outgrown its first offices gets the pace that it would have had with all."""

import asyncio
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from splitlap.job import Job, Model, require_resumable, with_rank, with_settings
from splitlap.planning.profiles import Facts, OfficeProfile, Speed
from splitlap.planning.recipe import resolve
from splitlap.planning.sizing import PACE, as_expected, resized, sizing_of
from splitlap.server.resizing import _resize, require_rank
from splitlap.server.watch import GenerationOver
from splitlap.storage.profiles import JOB_KEY, read_sizing, restore_sizing, store_resolved
from splitlap.storage.registry import RegistrySettings, open_registry

ALL = {"pilot": 50} | {f"office-{n}": 5000 for n in range(399)}


def begun(sizes, *settings, width=2048):
    offices = tuple(OfficeProfile(size, name=name) for name, size in sizes.items())
    facts = Facts(width, 24, 9 * width, offices, (Speed(),) * 16)
    asked = with_settings(Job(Model("unused")), settings)
    return (job := resolve(asked, facts)), sizing_of(asked, job, facts)


def test_the_batch_and_rate_suit_the_offices_that_come_late():
    (pilot, sizing), (whole, _) = begun({"pilot": 50}), begun(ALL)
    job, sizing = resized(pilot, sizing, ALL | {"empty": 0})
    for key in "batch", "learning_rate", "max_lag":
        assert getattr(job.train, key) == getattr(whole.train, key) != getattr(pilot.train, key)
    before = {key: getattr(pilot.train, key) for key in PACE}
    assert job.model.rank == whole.model.rank > pilot.model.rank
    paced = with_rank(job, pilot.model.rank)
    assert replace(paced, train=replace(job.train, **before)) == pilot
    require_resumable(pilot, with_settings(paced, []))
    assert resized(job, sizing, ALL | {"another": 5000}) is None


def test_a_key_that_the_operator_has_set_at_any_time_stays():
    pilot, sizing = begun({"pilot": 50}, "train.learning_rate=1e-3")
    job, sizing = resized(with_settings(pilot, ["train.batch=3"]), sizing, ALL)
    job, _ = resized(job, sizing, ALL | {"huge": 10**8})
    assert (job.train.batch, job.train.learning_rate) == (3, 1e-3)


def test_a_narrow_models_rank_suits_them_too():
    (pilot, sizing), (whole, _) = begun({"pilot": 50}, width=128), begun(ALL, width=128)
    job, _ = resized(pilot, sizing, ALL)
    assert job.model.rank == whole.model.rank > pilot.model.rank
    assert job.train.learning_rate == whole.train.learning_rate


@pytest.mark.parametrize("setting", ["model.lora_rank=16", "train.optimizer=sgd"])
def test_a_rank_that_is_set_or_a_plain_sum_does_not_grow(setting):
    pilot, sizing = begun({"pilot": 50}, setting, width=128)
    assert resized(pilot, sizing, ALL)[0].model.rank == 16


def test_a_job_is_sized_for_the_text_that_its_operator_expects():
    facts = Facts(128, 24, 9 * 128, (OfficeProfile(50, name="pilot", tokens=25_000),), (Speed(),))
    asked = with_settings(Job(Model("unused")), [f"train.expected_tokens={10**8}"])
    job = resolve(asked, expected := as_expected(asked, facts))
    whole, _ = begun({"pilot": 200_000}, width=128)
    assert (job.model.rank, job.train.batch) == (whole.model.rank, whole.train.batch)
    assert resized(job, sizing_of(asked, job, expected), {"pilot": 50, "late": 200_000}) is None
    assert as_expected(with_settings(asked, ["train.expected_tokens=1"]), facts) == facts


def test_a_recovered_job_gets_the_rank_of_its_checkpoint(tmp_path):
    job, _ = begun({"pilot": 50})
    registry = open_registry(RegistrySettings(path=str(tmp_path / "registry")))
    registry.put(JOB_KEY, msgspec.json.encode(job))
    with pytest.raises(GenerationOver):
        asyncio.run(require_rank(SimpleNamespace(registry=registry), job, with_rank(job, 64)))
    assert msgspec.json.decode(registry.get(JOB_KEY).value, type=Job) == with_rank(job, 64)


UNKNOWN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="its batch may be set")


@pytest.mark.parametrize("has_sizing", [True, pytest.param(False, marks=UNKNOWN, id="of 0.3.0")])
def test_the_leader_stores_a_larger_batch(tmp_path, has_sizing):
    pilot, sizing = begun({"pilot": 50})
    registry = open_registry(RegistrySettings(path=str(tmp_path / "registry")))
    registry.put(JOB_KEY, msgspec.json.encode(pilot))
    store_resolved(registry, pilot, pilot, sizing if has_sizing else None)
    commit = SimpleNamespace(shape=(2048, 10**6))
    _resize(SimpleNamespace(job=pilot, registry=registry, commit=commit), ALL)
    stored = msgspec.json.decode(registry.get(JOB_KEY).value, type=Job)
    assert stored.train.batch > pilot.train.batch


def test_a_registry_that_lost_the_sizing_or_has_an_older_one_gets_a_servers(tmp_path):
    pilot, first = begun({"pilot": 50})
    _, second = resized(pilot, first, ALL)
    registry = open_registry(RegistrySettings(path=str(tmp_path / "registry")))
    for kept, newest in (None, None), (first, first), (second, second), (first, second):
        assert restore_sizing(registry, kept) == read_sizing(registry) == newest
