"""Each generation has its own weights, gradients and optimizer, so a server must hold only one."""

import asyncio
import gc
import re
import weakref
from pathlib import Path

from ports import reserved_address
from test_deployment import JOB, launcher, site  # noqa: F401

from splitlap.server import remains

# ruff: noqa: F811 (the fixtures are imported)


def test_an_office_that_is_slow_to_regroup_keeps_no_generation_in_memory(site):
    Path("job.toml").write_text(JOB + "train.epochs = 1000")
    site.run("init job.toml --out cluster")
    site.invite(["first"], ["a"])
    site.start("first", entry="old_generations:counting")
    site.start("a", more=["--keep-names"], entry="old_generations:never_answering")
    before = site.status_once(lambda now: now.saved).generation
    site.run(f"invite cluster second --server {reserved_address()}")
    site.start("second")
    site.status_once(lambda _: site.events("first", "resume")[-1]["generation"] > before)
    counts = re.findall(r"in memory beside \d+: (\d+)", Path("first.log").read_text())
    assert len(counts) > 1 and set(counts) == {"0"}


def test_a_generation_is_freed_once_the_work_that_outlasts_it_has_ended(monkeypatch):
    class Cycle:
        def __init__(self):
            self.itself = self

    async def outlast():
        at_work, freed, past = [Cycle()], asyncio.Event(), remains.Remains()
        weakref.finalize(at_work[0], freed.set)
        past.add(at_work[0])
        past.free()
        assert not freed.is_set()
        at_work.clear()
        await asyncio.wait_for(freed.wait(), 60)

    monkeypatch.setattr(remains, "FIRST_TRY_SECONDS", 0.01)
    gc.disable()
    try:
        asyncio.run(outlast())
    finally:
        gc.enable()
