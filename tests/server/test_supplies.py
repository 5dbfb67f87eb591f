"""A server gives out only what has the digest that was asked for."""

import asyncio
import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
import uvloop
from tier_helpers import HOST, credentials_of

from splitlap.client import requests
from splitlap.job import Job, Model
from splitlap.learning.builtin import write_builtin_model
from splitlap.learning.model_files import ADAPTER_FILES, adapter_digest, fingerprint, shared_files
from splitlap.server.engine import Engine
from splitlap.server.supplies import Supplies
from splitlap.server.tier import Tier
from splitlap.storage.commit import Commit
from splitlap.storage.jobs import KeptJob
from splitlap.wire import transfer
from splitlap.wire.connect import dial, listen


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


@pytest.mark.parametrize("asker", ["office", "server"])
@pytest.mark.parametrize("first", ["hangs as it lists", "hangs as it reads", "is slow and alone"])
def test_a_server_whose_disk_hangs_keeps_nobody_waiting(tmp_path, monkeypatch, asker, first):
    write_builtin_model(base := tmp_path / "base", layers=2, width=32)
    key, listing, calls = fingerprint(base), transfer.list_files(base, shared_files(base)), []
    credentials, into = credentials_of("here"), tmp_path / "files" / key
    for module in transfer, requests:
        monkeypatch.setattr(module, "STALL_SECONDS", 0.01)
    monkeypatch.setattr(requests, "RETRY_SECONDS", 0)
    monkeypatch.setattr("splitlap.server.supplies.ASK_GAP_SECONDS", 0)
    monkeypatch.setattr("splitlap.server.supplies.HUB_GAP_SECONDS", 600)
    monkeypatch.setattr("splitlap.server.supplies.random.sample", lambda them, _: them)

    async def sound(link):
        await link.receive(transfer.OPENING)
        await transfer.send_folder(link, base, listing)

    async def faulty(link):
        calls.append(link)
        if first == "is slow and alone":
            await asyncio.sleep(0.1)
            return await sound(link)
        if first == "hangs as it reads":
            link.send(listing)
        await asyncio.Event().wait()

    async def ask():
        handlers = [faulty] if first == "is slow and alone" else [faulty, sound]
        doors = [await listen(HOST, 0, credentials, each, lambda _: 600) for each in handlers]
        servers = {f"s{each.port}": f"{HOST}:{each.port}" for each in doors}
        if asker == "office":
            dialler = SimpleNamespace(
                servers=[*servers.values()],
                dial=lambda at, path: dial(at, credentials, silence=600, path=path),
            )
            monkeypatch.setattr(requests, "open_dialler", AsyncMock(return_value=dialler))
            await requests.ask_folder(None, key, into, lambda _: True)
        else:
            server = supplies(tmp_path, Job(Model("any")))
            server._watch.roster, server._watch.registry = SimpleNamespace(servers=servers), Mock()
            server._watch.server = SimpleNamespace(name="asker", credentials=credentials)
            await server._ask_around(key, "base model")
        for door in doors:
            door.close()

    uvloop.run(ask())
    assert calls and fingerprint(into) == key


def test_hung_reads_of_the_model_hold_up_no_other_work_and_keep_no_caller(tmp_path):
    server, key = supplies(tmp_path, Job(Model("any"))), "0" * 64
    os.mkfifo(hung := tmp_path / "model.safetensors")  # whose opening waits for a writer
    server._found[key], server._listings[key] = tmp_path, transfer.Listing({hung.name: (1, "")})
    credentials, served = credentials_of("here"), asyncio.Queue()

    async def serve(link):
        try:
            await server.serve(link)
        finally:
            served.put_nowait(link)

    async def ask_often():
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(1))
        door = await listen(HOST, 0, credentials, serve, lambda _: 600)
        for _ in range(12):
            link = await dial(f"{HOST}:{door.port}", credentials, silence=600)
            link.send(transfer.Wanted(key))
            await link.receive(transfer._LISTING)
            link.send(transfer.Rest(hung.name, 0))
            await link.finish()
            assert (await served.get()).closed
        assert await asyncio.to_thread(lambda: "saved") == "saved"
        door.close()

    try:
        uvloop.run(ask_often())
    finally:
        writer = os.open(hung, os.O_RDWR)
        hung.unlink()
        os.close(writer)


def test_a_new_server_gets_the_files_of_every_job_from_an_old_one(tmp_path):
    write_builtin_model(base := tmp_path / "base", layers=2, width=32)
    for name in ADAPTER_FILES:
        (tmp_path / name).write_text("first")
    keys, credentials = [fingerprint(base), adapter_digest(tmp_path)], credentials_of("here")
    commit = Commit(model=keys[0], checkpoints=(Mock(),))
    earlier = KeptJob(commit, Job(Model("gone", start_from="gone", start_digest=keys[1])))
    old, new = (supplies(tmp_path / x, Job(Model("any")), [earlier]) for x in ("old", "new"))
    old._found |= {keys[0]: base, keys[1]: tmp_path}
    new._found["current"] = tmp_path / "current"

    async def replace_it():
        door = await listen(HOST, 0, credentials, old.serve, lambda _: 600)
        new._watch.roster = SimpleNamespace(servers={"old": f"{HOST}:{door.port}"})
        new._watch.server = SimpleNamespace(name="new", credentials=credentials)
        keeping = asyncio.create_task(new.keep_all())
        await new.base()
        while len(new._found) < 3 and not keeping.done():
            await asyncio.wait([keeping], timeout=0.01)
        door.close()

    uvloop.run(replace_it())
    assert fingerprint(tmp_path / "new" / "files" / keys[0]) == keys[0]
    assert adapter_digest(tmp_path / "new" / "files" / keys[1]) == keys[1]


@pytest.mark.parametrize("is_current", [True, False])
def test_only_the_current_jobs_model_may_take_the_room_of_its_checkpoints(tmp_path, is_current):
    write_builtin_model(base := tmp_path / "base", layers=2, width=32)
    key, credentials = fingerprint(base), credentials_of("here")
    earlier = KeptJob(Commit(model=key, checkpoints=(Mock(),)), Job(Model("gone")))
    old, new = (supplies(tmp_path / x, Job(Model("any")), [earlier]) for x in ("old", "new"))
    old._found[key], new.model, new.to_spare = base, key if is_current else "", lambda: 2**70

    async def fetch():
        with closing(await listen(HOST, 0, credentials, old.serve, lambda _: 600)) as door:
            new._watch.roster = SimpleNamespace(servers={"old": f"{HOST}:{door.port}"})
            new._watch.server = Mock(credentials=credentials)
            return await new.secure(key)

    assert uvloop.run(fetch()) == (tmp_path / "new/files" / key).exists() == is_current


def test_a_full_disk_does_not_keep_a_server_from_a_starting_adapter_that_it_can_read(tmp_path):
    for name in ADAPTER_FILES:
        (tmp_path / name).write_text("first")
    job = Job(Model("any", start_from=str(tmp_path), start_digest=adapter_digest(tmp_path)))
    (unwritable := tmp_path / "server").touch()
    server = supplies(unwritable, job)
    server._ask_around = AsyncMock(side_effect=AssertionError("it waits"))
    assert asyncio.run(server.start())


def test_no_scoring_waits_for_a_starting_adapter_that_cannot_be_had(tmp_path):
    job = Job(Model("any", start_from=str(tmp_path / "elsewhere"), start_digest="0" * 64))
    server = supplies(tmp_path, job)
    server._ask_each = AsyncMock(return_value=False)
    server._ask_around = AsyncMock(side_effect=AssertionError("it waits"))
    tier, engine = Mock(watch=server._watch), Mock(_start=server.start, _loaded_for=job)
    tier._engine.starting_point = partial(Engine.starting_point, engine)
    assert asyncio.run(Tier._earlier(tier, Mock(job=job), 0)) is None
