"""Checkpoints and models travel in pieces, so their size is no limit and holds nothing up."""

import asyncio
import random

import pytest
from wire_helpers import on_both_loops, on_uvloop, pair, until

from splitlap.client import requests
from splitlap.protocol import messages as m
from splitlap.server.node import send_in_pieces
from splitlap.server.peers import Reader, send_files
from splitlap.wire.channel import PIECE_BYTES, ChannelClosed

SIZES = [0, 1, PIECE_BYTES, PIECE_BYTES + 1, 3 * PIECE_BYTES]
FILES = {f"f{size}": random.Random(size).randbytes(size) for size in SIZES}


@on_both_loops
async def test_files_of_any_size_cross_in_pieces():
    async with pair() as (near, far):
        reader = Reader(far)
        far.limit = 2 * PIECE_BYTES  # stands for msgpack's 4 GiB
        _, answer = await asyncio.gather(send_files(near, FILES), reader.receive())
    assert answer.files == FILES


@on_both_loops
async def test_a_link_that_breaks_between_pieces_is_reported():
    async with pair() as (near, far):
        sending = asyncio.create_task(send_files(near, {"large": bytes(32 * PIECE_BYTES)}))
        await until(lambda: far.bytes_received > 10_000)
        assert near.queued < 2 * PIECE_BYTES
        far.close()
        with pytest.raises(ChannelClosed):
            await sending


@pytest.mark.parametrize("size", SIZES)
@on_uvloop
async def test_an_office_fetches_weights_in_pieces_up_to_its_limit(size):
    weights = m.Weights(4, FILES[f"f{size}"], {"office": 3})
    async with pair() as (near, far):
        near.limit = size + 100
        _, answer = await asyncio.gather(send_in_pieces(far, weights), requests._whole_answer(near))
        assert answer == weights
        near.limit = size - 1
        sending = asyncio.create_task(send_in_pieces(far, weights))
        with pytest.raises(ChannelClosed, match="larger than the limit"):
            await requests._whole_answer(near)
    await asyncio.gather(sending, return_exceptions=True)
