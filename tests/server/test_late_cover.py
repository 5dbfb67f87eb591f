"""A job that began without a cover gets the one that a new job would, once the upgrade ends."""

import asyncio
from threading import Event
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from splitlap.job import Job, Model, Train, continued, require_resumable
from splitlap.learning.base import Base
from splitlap.learning.builtin import write_builtin_model
from splitlap.planning.cuts import choose_cut
from splitlap.server.gathering import facts_of_shape
from splitlap.server.resizing import require_cover
from splitlap.server.watch import GenerationOver
from splitlap.storage.commit import JOB_KEY, read_job
from splitlap.storage.sqlite import SqliteRegistry


@pytest.mark.parametrize("asked", [msgspec.UNSET, 1])
def test_a_job_that_began_before_the_upgrade_goes_on_with_merges_that_hide_its_text(
    tmp_path, asked
):
    write_builtin_model(base := tmp_path / "base", layers=8, width=256)
    model = Model(str(base), client_layers=6, lora_rank=16)
    begun = Job(model, train=Train(sequence_length=32, micro_batch=1, optimizer="soap"))
    job = continued(begun, replace(begun, model=replace(model, cover=asked)))
    (registry := SqliteRegistry(tmp_path / "registry")).put(JOB_KEY, msgspec.json.encode(job))
    watch = SimpleNamespace(registry=registry, server=SimpleNamespace(current=Event()))

    def prepare():
        asyncio.run(require_cover(watch, read_job(registry), begun, base))

    prepare()
    assert read_job(registry) == job
    watch.server.current.set()
    with pytest.raises(GenerationOver):
        prepare()
    prepare()
    require_resumable(begun, covered := read_job(registry))
    new = choose_cut(begun, facts_of_shape(Base(base, begun), begun))
    assert covered.fewest_merged >= new.fewest_merged > 2 * begun.fewest_merged
    assert continued(covered, begun) == covered
