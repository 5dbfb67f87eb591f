"""A job that has outgrown its first offices gets the pace that it would have had with all."""

from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from splitlap.job import Job, Model, require_resumable, with_settings
from splitlap.profiles import Facts, OfficeProfile, Speed
from splitlap.recipe import resolve
from splitlap.server.resizing import _resize
from splitlap.sizing import PACE, resized, sizing_of
from splitlap.storage.profiles import JOB_KEY, store_resolved
from splitlap.storage.registry import RegistrySettings, open_registry

ALL = {"pilot": 50} | {f"office-{n}": 5000 for n in range(399)}


def begun(sizes, *settings, width=2048):
    offices = tuple(OfficeProfile(size, name=name) for name, size in sizes.items())
    facts = Facts(width, 24, 1000, offices, (Speed(),) * 16)
    asked = with_settings(Job(Model("unused")), settings)
    return (job := resolve(asked, facts)), sizing_of(asked, job, facts)


def test_the_batch_and_rate_suit_the_offices_that_come_late():
    (pilot, sizing), (whole, _) = begun({"pilot": 50}), begun(ALL)
    job, sizing = resized(pilot, sizing, ALL | {"empty": 0})
    for key in "batch", "learning_rate", "max_lag":
        assert getattr(job.train, key) == getattr(whole.train, key) != getattr(pilot.train, key)
    before = {key: getattr(pilot.train, key) for key in PACE}
    assert replace(job, train=replace(job.train, **before)) == pilot
    require_resumable(pilot, with_settings(job, []))
    assert resized(job, sizing, ALL | {"another": 5000}) is None


def test_a_job_that_teaches_answers_gets_no_lag_as_it_grows():
    sizes = {f"office-{at}": 100 for at in range(100)}
    offices = [OfficeProfile(size, name=name) for name, size in sizes.items()]
    offices[1] = replace(offices[1], tokens=500)
    facts, asked = Facts(2048, 24, 1000, tuple(offices), (Speed(),) * 16), Job(Model("unused"))
    job = resolve(asked, facts)
    grown, _ = resized(job, sizing_of(asked, job, facts), sizes | {"late": 100_000})
    assert grown.train.max_lag == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a latecomer's size is known")
def test_a_lag_ends_when_an_office_comes_late_with_a_few_chats():
    job, sizing = begun({"prose": 10_000})
    job, _ = resized(job, sizing, {"prose": 10_000, "chats": 72}) or (job, sizing)
    assert job.train.max_lag == 0


def test_a_key_that_the_operator_has_set_at_any_time_stays():
    pilot, sizing = begun({"pilot": 50}, "train.learning_rate=1e-3")
    job, sizing = resized(with_settings(pilot, ["train.batch=3"]), sizing, ALL)
    job, _ = resized(job, sizing, ALL | {"huge": 10**8})
    assert (job.train.batch, job.train.learning_rate) == (3, 1e-3)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="saved weights have their rank")
def test_a_narrow_models_rank_suits_them_too():
    (pilot, sizing), (whole, _) = begun({"pilot": 50}, width=128), begun(ALL, width=128)
    assert resized(pilot, sizing, ALL)[0].model.rank == whole.model.rank


UNKNOWN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="its batch may be set")


@pytest.mark.parametrize("has_sizing", [True, pytest.param(False, marks=UNKNOWN, id="of 0.3.0")])
def test_the_leader_stores_a_larger_batch(tmp_path, has_sizing):
    pilot, sizing = begun({"pilot": 50})
    registry = open_registry(RegistrySettings(path=str(tmp_path / "registry")))
    registry.put(JOB_KEY, msgspec.json.encode(pilot))
    store_resolved(registry, pilot, pilot, sizing if has_sizing else None)
    _resize(SimpleNamespace(job=pilot, registry=registry), ALL)
    stored = msgspec.json.decode(registry.get(JOB_KEY).value, type=Job)
    assert stored.train.batch > pilot.train.batch
