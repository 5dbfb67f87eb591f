"""Offices that lack a block share one copy of it in the server's queues."""

import os
import tracemalloc
from functools import partial
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import pytest
from msgspec.structs import replace

from splitlap.protocol import messages as m
from splitlap.protocol.ledger import Account
from splitlap.protocol.shard.effects import ToClient
from splitlap.server.member import Member

OFFICES, SIZE = 64, 2**20


@pytest.mark.parametrize("kind", [m.Evaluate, m.Block, m.Welcome])
def test_each_office_gets_its_own_order_and_layers_from_one_copy_of_the_block(kind):
    block, queue = os.urandom(SIZE), []
    peers = (SimpleNamespace(name=link) for link in range(OFFICES))
    channels = {peer.name: SimpleNamespace(send=queue.append, peer=peer) for peer in peers}
    member = Mock(_channels=channels, _lacking_start=channels, _marks=(), **{"job.model.cut": 16})
    member._reference.block, member._start_for = block, partial(Member._start_for, member)
    member._cut_of = lambda name: SimpleNamespace(layers=1 + name % 16)
    member._own_layers = partial(Member._own_layers, member)
    orders = [m.Evaluate((1, 2), block, link, link / 4) for link in channels]
    if kind is m.Block:
        orders = [m.Block((1, 2), block, True, False)] * OFFICES
    if kind is m.Welcome:  # of an office with feedback, which needs the job's first block
        orders = [m.Welcome(1, link, 0, None, Account("text", 9)) for link in channels]
    tracemalloc.start()
    for link, order in enumerate(orders):
        Member._to_office(member, ToClient(link, order))
    held = tracemalloc.get_traced_memory()[0]
    tracemalloc.stop()
    assert held < 2 * SIZE
    for link, (order, sent) in enumerate(zip(orders, queue, strict=True)):
        edges = [0, 3 * link, 5000, len(sent) - link, len(sent) + 1]
        data = b"".join(sent[edges[at] : edges[at + 1]] for at in range(4))
        field = "start" if kind is m.Welcome else "payload"
        expected = replace(order, **{field: block[: SIZE // 16 * (1 + link % 16)]})
        assert msgspec.msgpack.decode(data, type=kind) == expected
