"""A server gives out only what has the digest that was asked for."""

import asyncio
import threading
from contextlib import suppress
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from splitlap.job import Job, Model
from splitlap.learning.builtin import write_builtin_model
from splitlap.learning.model_files import ADAPTER_FILES, adapter_digest, fingerprint
from splitlap.server.supplies import Supplies
from splitlap.storage.commit import Commit
from splitlap.storage.jobs import KeptJob
from splitlap.wire.channel import ChannelClosed
from splitlap.wire.transfer import Wanted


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its reads have no time limit")
def test_a_server_whose_disk_hangs_does_not_keep_an_office_waiting(tmp_path, monkeypatch):
    server, mended = supplies(tmp_path, Job(Model("any"))), threading.Event()
    wanted = AsyncMock(return_value=Wanted("current"))
    office = SimpleNamespace(peer=SimpleNamespace(role="client"), receive=wanted)
    monkeypatch.setattr("splitlap.server.supplies.has_digest", lambda *_: not mended.wait())

    async def hangs_up():
        loop, hours = asyncio.get_running_loop(), iter(range(0, 10**9, 3600))
        loop.time = lambda: next(hours)  # any limit runs out at once
        serving = asyncio.create_task(server.serve(office))
        for _ in range(100):
            await asyncio.sleep(0)
        has_ended = serving.done()
        mended.set()
        with suppress(ChannelClosed):
            await serving
        return has_ended

    assert asyncio.run(hangs_up())
