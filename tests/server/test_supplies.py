"""A server gives out only what has the digest that was asked for."""

import asyncio
from types import SimpleNamespace

from splitlap.job import Job, Model
from splitlap.learning.builtin import write_builtin_model
from splitlap.learning.model_files import ADAPTER_FILES, adapter_digest, fingerprint
from splitlap.server.supplies import Supplies
from splitlap.storage.commit import Commit
from splitlap.storage.jobs import KeptJob


def supplies(folder, job, earlier=()):
    watch = SimpleNamespace(job=job, commit=Commit(model="current"), other_jobs=earlier)
    return Supplies(watch, folder, None)


def test_a_later_export_to_the_starting_adapters_folder_changes_nothing(tmp_path):
    for name in ADAPTER_FILES:
        (tmp_path / name).write_text("first")
    digest = adapter_digest(tmp_path)
    job = Job(Model("any", start_from=str(tmp_path), start_digest=digest))
    server = supplies(tmp_path / "server", job)
    asyncio.run(server.start())
    (tmp_path / ADAPTER_FILES[1]).write_text("second")
    assert adapter_digest(asyncio.run(server.start())) == digest


def test_an_earlier_jobs_base_is_sent_from_where_that_job_had_it(tmp_path):
    write_builtin_model(base := tmp_path / "base", layers=2, width=32)
    earlier = KeptJob(Commit(model=fingerprint(base)), Job(Model(str(base))))
    server = supplies(tmp_path / "server", Job(Model("another")), [earlier])
    assert asyncio.run(server._listing(fingerprint(base)))
