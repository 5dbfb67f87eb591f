"""Checkpoints and models travel in pieces, so their size is no limit and holds nothing up."""

import asyncio
import gc
import random
import weakref
from types import SimpleNamespace

import pytest
from wire_helpers import on_both_loops, on_uvloop, pair, until

from splitlap.client import errands
from splitlap.protocol import messages as m
from splitlap.protocol.status import Status
from splitlap.server.copies import Copies
from splitlap.server.node import Node
from splitlap.server.peers import Answer, Peer, Ready
from splitlap.storage import checkpoints
from splitlap.storage.checkpoints import CheckpointStore, seal
from splitlap.storage.contents import WEIGHTS_FILE
from splitlap.storage.head import Head, Kept
from splitlap.wire.channel import PIECE_BYTES, ChannelClosed

SIZES = [0, 1, PIECE_BYTES, PIECE_BYTES + 1, 3 * PIECE_BYTES]
REFERENCE, FILES = seal(1, 1, {f"f{size}": random.Random(size).randbytes(size) for size in SIZES})
LARGE = seal(2, 1, {"large": bytes(32 * PIECE_BYTES)})


def copies_in(folder, *checkpoints):
    store = CheckpointStore(folder)
    for checkpoint in checkpoints:
        store.write(*checkpoint)
    return Copies("server", store, lambda *_, **__: None)


async def stored(request):
    return Answer(request.request)


@on_uvloop
async def test_files_cross_in_both_directions_with_the_same_request_number(tmp_path):
    other = seal(3, 1, {name: data[::-1] for name, data in FILES.items()})
    here, there = copies_in(tmp_path / "here", other), copies_in(tmp_path / "there")
    async with pair() as (near, far):
        ours, theirs = Peer(near, here.serve), Peer(far, there.serve)
        near.limit = far.limit = 4 * PIECE_BYTES  # stands for msgpack's 4 GiB
        put, got = await asyncio.gather(ours.store(REFERENCE, FILES), theirs.get(other[0]))
    assert (put.problem, there.store.read(REFERENCE), got.files) == ("", FILES, other[1])


@on_both_loops
async def test_other_messages_overtake_a_checkpoint():
    async with pair() as (near, far):
        ours, theirs = Peer(near, stored), Peer(far, stored)
        storing = asyncio.create_task(ours.store(*LARGE))
        await until(lambda: near.queued or storing.done())
        assert near.queued < 2 * PIECE_BYTES
        near.send(Ready())
        await theirs.ready.wait()
        assert far.bytes_received < 31 * PIECE_BYTES
        assert not (await storing).problem


@on_both_loops
async def test_a_link_that_breaks_between_pieces_is_reported():
    async with pair() as (near, far):
        storing = asyncio.create_task(Peer(near, stored).store(*LARGE))
        await until(lambda: far.bytes_received > 10_000)
        far.close()
        assert (await storing).problem == "its link broke"


@on_uvloop
async def test_a_server_answers_when_a_checkpoint_is_too_new_for_it(tmp_path, monkeypatch):
    copies = copies_in(tmp_path, (REFERENCE, FILES))
    monkeypatch.setattr(checkpoints, "FORMAT", 0)
    async with pair() as (near, far):
        ours, _theirs = Peer(near, stored), Peer(far, copies.serve)
        assert "Upgrade" in (await ours.store(REFERENCE, FILES)).problem
        assert "Upgrade" in (await ours.get(REFERENCE)).problem


@on_uvloop
async def test_downloads_share_one_copy_for_as_long_as_they_last(tmp_path):
    copies = copies_in(tmp_path, (REFERENCE, FILES))
    lent = await asyncio.gather(*(copies.lend(REFERENCE, ()) for _ in range(20)))
    assert lent[0] == FILES and len(set(map(id, lent))) == 1
    copy = weakref.ref(lent[0])
    del lent
    await asyncio.sleep(0)
    gc.collect()
    assert copy() is None


@pytest.mark.parametrize("size", SIZES)
@on_uvloop
async def test_an_office_fetches_weights_in_pieces_up_to_its_limit(tmp_path, size):
    reference, files = seal(4, 1, {WEIGHTS_FILE: FILES[f"f{size}"]})
    head = Head(checkpoints=(Kept(reference, ()),), final=Status(mode="async"))
    copies = copies_in(tmp_path, (reference, files))
    node = SimpleNamespace(watch=SimpleNamespace(head=head), copies=copies)
    async with pair() as (near, far):
        near.limit = size + 100
        _, answer = await asyncio.gather(Node._send_weights(node, far), errands._whole_answer(near))
        assert answer == m.Weights(4, files[WEIGHTS_FILE])
        near.limit = size - 1
        sending = asyncio.create_task(Node._send_weights(node, far))
        with pytest.raises(ChannelClosed, match="larger than the limit"):
            await errands._whole_answer(near)
    await asyncio.gather(sending, return_exceptions=True)
