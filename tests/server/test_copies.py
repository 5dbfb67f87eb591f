"""Where a server gets a checkpoint from, and what a bad source or disk can hold up."""

import asyncio
import gc
import itertools
import math
import socket
import threading
import weakref
from contextlib import asynccontextmanager, closing, nullcontext
from functools import partial
from queue import Queue
from types import SimpleNamespace

import pytest
import torch
import uvloop
from tier_helpers import HOST, credentials_of

from splitlap.job import Job, Model
from splitlap.learning.layout import Layout
from splitlap.protocol.ledger import Record
from splitlap.server import copies as copies_module
from splitlap.server import peers
from splitlap.server.copies import Copies, without_tensors
from splitlap.storage import checkpoints
from splitlap.storage.checkpoints import CheckpointStore, seal
from splitlap.storage.contents import OPTIMIZER_FILE, WEIGHTS_FILE, Contents
from splitlap.wire.channel import ChannelClosed
from splitlap.wire.connect import listen

pytestmark = pytest.mark.timeout(60, method="thread")
LAYOUT = Layout(("w",), ((4,),))


def contents(number, client=1.0):
    weights, moments = torch.full((4,), client), {"m": torch.ones(2**19)}
    job = Job(Model("unused"))
    return Contents(Record(number=number), job, weights, torch.zeros(4), moments, (LAYOUT, LAYOUT))


REFERENCE, FILES = seal(1, 1, contents(1).to_files())


def copies_in(folder, *stored):
    store = CheckpointStore(folder)
    for checkpoint in stored:
        store.write(*checkpoint)
    return Copies(credentials_of(folder.name), store, lambda *_, **__: None)


@asynccontextmanager
async def door(copies, opened=None):
    """Yields it as a source, and the requests that it has had."""
    requests = []

    async def handle(channel):
        requests.append(await channel.receive(peers.DECODER))
        if opened:
            await opened.wait()
        await copies.serve(channel, requests[-1])

    listener = await listen(HOST, 0, credentials_of(copies.name), handle, lambda _: 30)
    try:
        yield {copies.name: f"{HOST}:{listener.port}"}, requests
    finally:
        listener.close()


@pytest.fixture
def here(tmp_path, monkeypatch):
    monkeypatch.setattr(copies_module, "PATIENCE_SECONDS", 0.2)
    return copies_in(tmp_path / "here")


@pytest.fixture
def there(tmp_path):
    return copies_in(tmp_path / "there", (REFERENCE, FILES))


def test_a_member_stores_and_resumes_from_its_own_tensors(here):
    here.remember(REFERENCE, contents(0), without_tensors(FILES))
    assert uvloop.run(here.find(REFERENCE, {})).files == FILES
    assert uvloop.run(here.keep(REFERENCE, {})) == ""
    assert here.store.read(REFERENCE) == FILES


def test_only_a_file_that_it_has_wrong_is_fetched(here, there):
    async def find():
        async with door(there) as (source, requests):
            return (await here.find(REFERENCE, source)).files, requests

    here.remember(REFERENCE, contents(0, client=1.0000001), without_tensors(FILES))
    files, (request,) = uvloop.run(find())
    assert files == FILES
    assert FILES.keys() - request.but == {WEIGHTS_FILE}
    assert OPTIMIZER_FILE in request.but


def test_a_download_outlives_the_generation_that_wanted_it(here, there):
    async def find():
        async with door(there, opened := asyncio.Event()) as (source, requests):
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(here.find(REFERENCE, source), 0.5)
            opened.set()
            assert await here.keep(REFERENCE, source) == ""
            return requests

    assert len(uvloop.run(find())) == 1
    assert here.store.has(REFERENCE)


def test_a_quiet_source_is_not_waited_for_nor_taken_to_lack_it(here, there, tmp_path):
    async def find():
        async with (
            door(copies_in(tmp_path / "empty")) as (empty, _),
            door(copies_in(tmp_path / "hung"), asyncio.Event()) as (hung, _),
            door(there) as (good, _),
        ):
            return await here.find(REFERENCE, {"down": f"{HOST}:{port}"} | empty | hung | good)

    with socket.socket() as closed:
        closed.bind((HOST, 0))
        port = closed.getsockname()[1]
        search = uvloop.run(find())
    assert (search.files, search.lacking) == (FILES, {"empty"})


def test_a_server_at_anothers_address_does_not_speak_for_it(here, tmp_path):
    async def handle(channel):
        request = await channel.receive(peers.DECODER)
        told = peers.TellCopies(frozenset({"a copy"}), surely_lacks=True)
        channel.send(peers.Answer() if isinstance(request, peers.Get) else told)

    async def ask(name):
        with closing(await listen(HOST, 0, credentials_of("old"), handle, lambda _: 30)) as old:
            servers, own = {name: f"{HOST}:{old.port}"}, credentials_of("here")
            return (
                await peers.census(servers, own),
                await peers.ask_copies(name, servers[name], own, peers.AskCopies(), 30),
                await peers.all_lack(servers, own, None, 30),
                (await here.find(REFERENCE, servers)).lacking,
            )

    assert uvloop.run(ask("old")) == ({"old": {"a copy"}}, {"a copy"}, True, {"old"})
    assert uvloop.run(ask("new")) == ({}, None, False, set())


def test_a_source_is_tried_again_while_the_own_disk_hangs(here, there, monkeypatch):
    working, real_download, failures = threading.Event(), peers.download, [ChannelClosed("cut")] * 2
    monkeypatch.setattr(here.store, "read", lambda *_: working.wait() and FILES)

    async def download(*arguments):
        if failures:
            raise failures.pop()
        return await real_download(*arguments)

    async def find():
        async with door(there) as (source, _):
            return await here.find(REFERENCE, source)

    monkeypatch.setattr(peers, "download", download)
    try:
        assert uvloop.run(find()).files == FILES
    finally:
        working.set()


def test_a_disk_that_hangs_holds_up_only_its_own_copy(here, there, monkeypatch):
    mended, written = threading.Event(), []
    monkeypatch.setattr(here.store, "read", lambda *_: mended.wait() and FILES)
    monkeypatch.setattr(
        here.store, "write_verified", lambda it, _: mended.wait() and written.append(it)
    )

    async def keep_several():
        async with door(there) as (source, _):
            assert (await here.find(REFERENCE, source)).files == FILES
        keeping = []
        for number in range(2, 8):
            reference, files = seal(number, 1, contents(number).to_files())
            here.remember(reference, contents(0), without_tensors(files))
            keeping.append(asyncio.create_task(here.keep(reference, {})))
            assert await here.lend(reference) == files
        mended.set()
        await asyncio.gather(*keeping)

    try:
        uvloop.run(keep_several())
    finally:
        mended.set()
    assert [each.number for each in written] == [1, 2, 7]


@pytest.mark.parametrize("call", ["size", "read"])
def test_a_server_whose_disk_hangs_on_reads_sends_the_asker_to_another(there, monkeypatch, call):
    """It must not say that it has no copy, since it may have the last."""
    mended = threading.Event()

    async def ask():
        async with door(there) as (source, _):
            asking = partial(peers.download, source["there"], credentials_of("here"), REFERENCE)
            with monkeypatch.context() as patch, pytest.raises(ChannelClosed):
                patch.setattr(copies_module, "HUNG_SECONDS", 0.01)
                patch.setattr(there.store, call, lambda *_: mended.wait())
                await asking()
            assert (await asking()).files == FILES

    try:
        uvloop.run(ask())
    finally:
        mended.set()


def test_a_slow_disk_is_given_as_long_as_its_last_read_took(there, monkeypatch):
    """It may have the only copy."""
    read, clock = there.store.read, itertools.count(step=1000)
    monkeypatch.setattr(copies_module, "time", SimpleNamespace(monotonic=lambda: next(clock)))
    monkeypatch.setattr(copies_module, "HUNG_SECONDS", 0)
    monkeypatch.setattr(copies_module, "SLOWEST_BYTES_A_SECOND", math.inf)

    async def ask():
        await there.check(REFERENCE)
        gc.collect()
        loop = asyncio.get_running_loop()

        def late(reference, *_):
            asyncio.run_coroutine_threadsafe(asyncio.sleep(0.001), loop).result()
            return read(reference)

        monkeypatch.setattr(there.store, "read", late)
        return await there.lend(REFERENCE)

    assert asyncio.run(ask()) == FILES


@pytest.mark.parametrize("then_hangs", [False, True])
def test_a_disk_that_has_just_turned_slow_serves_its_first_request(there, monkeypatch, then_hangs):
    """The whole limit passes for each piece that the disk gives."""
    read, wait, allowed, given = there.store.read, asyncio.wait, threading.Semaphore(0), Queue()

    def slowly(reference, on_piece, _keep):
        def piece():
            allowed.acquire(), on_piece(), given.put(True)

        files = read(reference, piece)
        given.put(False)
        return files

    async def limit_passes(tasks, timeout):
        limits.append(timeout)
        if then_hangs and len(limits) > 1:
            return set(), tasks
        allowed.release()
        return (set(), tasks) if await asyncio.to_thread(given.get) else await wait(tasks)

    limits = []
    monkeypatch.setattr(
        "splitlap.storage.checkpoints.PIECE_BYTES", max(map(len, FILES.values())) // 4
    )
    monkeypatch.setattr(there.store, "read", slowly)
    monkeypatch.setattr(asyncio, "wait", limit_passes)
    try:
        with pytest.raises(ChannelClosed) if then_hangs else nullcontext():
            assert asyncio.run(there.lend(REFERENCE)) == FILES and len(limits) > 4
    finally:
        allowed.release(1000)


def test_a_holder_repairs_its_damaged_copy(here, there):
    async def scrub():
        async with door(there) as (source, _):
            assert not await here.check(REFERENCE) and not await here.held()
            assert await here.secure(REFERENCE, source) and await here.held()

    here.store.write(REFERENCE, FILES)
    (here.store.path(REFERENCE) / WEIGHTS_FILE).write_bytes(b"damaged")
    uvloop.run(scrub())
    assert here.store.has(REFERENCE)


def test_a_checkpoint_that_is_too_new_is_refused_with_the_cure(here, monkeypatch):
    here.remember(REFERENCE, contents(0), without_tensors(FILES))
    monkeypatch.setattr(checkpoints, "FORMAT", 0)
    assert "Upgrade" in uvloop.run(here.keep(REFERENCE, {}))


def test_downloads_share_one_copy_for_as_long_as_they_last(there):
    async def lend():
        lent = await asyncio.gather(*(there.lend(REFERENCE) for _ in range(20)))
        assert lent[0] == FILES and len(set(map(id, lent))) == 1
        return weakref.ref(lent[0])

    copy = uvloop.run(lend())
    gc.collect()
    assert copy() is None


def test_a_probe_finds_each_link_through_which_no_gradient_would_pass(monkeypatch):
    async def lose_large_packets(channel):
        channel.limit = 9000
        await peers.answer_probe(channel)

    async def probe(closed):
        addresses = {"closed": f"{HOST}:{closed.getsockname()[1]}"}
        for name, answer in ("open", peers.answer_probe), ("small MTU", lose_large_packets):
            listener = await listen(HOST, 0, credentials_of(name), answer, lambda _: 60)
            addresses[name] = f"{HOST}:{listener.port}"
        addresses["forwarded to another"] = addresses["open"]
        return await peers.unreachable(addresses, credentials_of("prober"))

    for deadline in "PROBE_SECONDS", "SILENCE_SECONDS":
        monkeypatch.setattr(peers, deadline, 60)
    with socket.socket() as closed:
        closed.bind((HOST, 0))
        assert asyncio.run(probe(closed)) == ("closed", "small MTU", "forwarded to another")
