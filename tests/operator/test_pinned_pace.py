"""Only more text sizes a job again, and never a key that a `resume` has set."""

import asyncio
from types import SimpleNamespace

import pytest
from test_deployment import launcher, site  # noqa: F401

from splitlap.operator.cluster import Cluster
from splitlap.planning.profiles import Facts, OfficeProfile, Speed
from splitlap.planning.recipe import resolve
from splitlap.planning.sizing import sizing_of
from splitlap.protocol.ledger import Account
from splitlap.protocol.ranges import Ranges
from splitlap.server import resizing
from splitlap.storage.commit import read_job
from splitlap.storage.profiles import store_resolved


@pytest.mark.parametrize(
    ("setting", "size", "grows"),
    [
        ("train.epochs=4", 10**5, True),
        ("train.epochs=4", 50, False),
        ("train.batch=2", 10**5, False),
    ],
)
def test_the_batch_after_a_resume(site, monkeypatch, setting, size, grows):  # noqa: F811
    site.run("init job.toml --out cluster --set train.epochs=100")
    registry = Cluster.open(site.cluster).registry
    asked, facts = read_job(registry), Facts(32, 2, 1, (OfficeProfile(50),), (Speed(),))
    job = resolve(asked, facts)
    assert job.train.batch == 2
    store_resolved(registry, asked, job, sizing_of(asked, job, facts))
    site.run(f"resume cluster --set {setting}")

    monkeypatch.setattr(resizing, "LOOK_SECONDS", 0)
    watch = SimpleNamespace(job=read_job(registry), registry=registry, offices={"a"})
    looks = [{"a": Account("text", size, Ranges.below(4000), Ranges.below(4000))}]
    with pytest.raises(IndexError):
        asyncio.run(resizing.keep_sized(watch, looks.pop))
    assert (read_job(registry).train.batch > 2) == grows
