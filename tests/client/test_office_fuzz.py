"""Offices that follow the protocol but garble some of what they send cannot harm a real server."""

import asyncio
import logging
import math
import random
import tracemalloc
from contextlib import closing, suppress

import msgspec
import pytest
import torch
import uvloop

from splitlap.client.dialler import FROM_SERVER, Dialler, OfficeOptions
from splitlap.job import with_settings
from splitlap.learning.blocks import ClientBlock
from splitlap.learning.layout import Learnt
from splitlap.operator import control
from splitlap.operator.checkpoints import load_checkpoint
from splitlap.operator.status import read_status
from splitlap.protocol import messages as m
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.status import ClientLoad
from splitlap.server.lanes import Lanes
from splitlap.server.node import ServerOptions, run_server
from splitlap.storage.commit import read_job
from splitlap.storage.events import read_events
from splitlap.storage.profiles import store_resolved
from splitlap.wire.channel import ChannelClosed
from splitlap.wire.codec import Codec, held_out_codec, output_kind

pytestmark = pytest.mark.timeout(120)
OFFICES, VISITS, MESSAGES, LENGTH = 30, 4, 100, 8
SETTINGS = [f"train.sequence_length={LENGTH}", "clients.gather_seconds=0", "server.memory_mib=1"]
NUMBERS = [0, 1, 2, -1, 2**36, 2**56, 2**63, 2**64 - 1]
FLOATS = [0.0, 5e-324, -1.0, 1e12, 1e308, math.inf, math.nan]
STRANGERS = [None, True, "", "Hello", "Score", "Want", b"", [], {}, [[[[]]]], list(range(20_000))]


def garble(value, rng):
    """Changes one leaf, mostly to an extreme of its own type so that it gets past the decoder."""
    if rng.random() < 0.05:
        return rng.choice(STRANGERS)
    match value:
        case dict() if value:
            key = rng.choice(sorted(value))
            return value | {key: garble(value[key], rng)}
        case list() if value:
            at = rng.randrange(len(value) // 3, len(value))
            return [*value[:at], garble(value[at], rng), *value[at + 1 :]]
        case bytes():
            at = rng.randrange(len(value) + 1)
            patch = rng.choice([rng.randbytes(4), b"\xff" * 4, b"\x7f" * 4, b""])
            return value[:at] + patch + value[at + 4 :]
        case float():
            return rng.choice(FLOATS)
    return rng.choice(NUMBERS)


class Office:
    """Answers as an honest office would, with random activations."""

    def __init__(self, job, block, seed):
        self.rng, self.block, self.codec = random.Random(seed), block, Codec(job, block.width, seed)
        self.noise = torch.Generator().manual_seed(seed)
        self.sent = self.used = 0
        self.learnt = Learnt(block.layout, job).layout.size
        self.results, self.held_out_codec = [], held_out_codec(job, block.width)

    async def visit(self, dialler):
        channel, settings = await dialler.connect()
        channel.limit = 2**20
        with closing(channel), suppress(ChannelClosed, TimeoutError):
            messages = [self.hello(1, settings.model)]
            while self.sent < MESSAGES:
                for message in messages:
                    self.send(channel, message)
                messages = self.answers(await asyncio.wait_for(channel.receive(FROM_SERVER), 1))

    def hello(self, held_out, model):
        return m.Hello(0, None, (), "digest", 10**6, held_out, model, "", self.block.known_answer)

    def send(self, channel, message):
        plain = msgspec.msgpack.decode(msgspec.msgpack.encode(message))
        rare = isinstance(message, m.Contribution | m.Score | m.Load)
        self.sent += 1
        for _ in range(self.rng.choice([1] * 50 + [0, 2])):
            garbled = self.rng.random() < (0.4 if rare else 0.02)
            channel.send(garble(plain, self.rng) if garbled else plain)

    def answers(self, message):
        match message:
            case m.Welcome() | m.Saved():
                return [m.Want(10**6), m.Load(ClientLoad(0.1, 0.1, 0.1, 0.1))]
            case m.Credit(total):
                seqs, self.used = range(self.used, total), max(total, self.used)
                return [m.Activation(seq, *self.codec.encode(1, self.tensor())) for seq in seqs]
            case m.Output(seq, payload, draft):
                output = self.codec.decode(output_kind(draft), [payload])
                gradient = self.block.answer(output, torch.arange(LENGTH)[None], draft)
                return [m.Gradient(seq, b"\xff", *self.codec.encode(3, gradient))]
            case m.Result(seq):
                self.results.append(seq)
            case m.Collect(number):
                seqs, self.results = Ranges.of(self.results), []
                change = self.codec.encode_change(torch.full((self.learnt,), 1e-4))
                return [m.Contribution(number, seqs, change)]
            case m.Evaluate():
                return [m.HeldOutActivation(*self.held_out_codec.encode(1, self.tensor()))]
            case m.HeldOutOutput():
                return [m.Score(40.0, LENGTH)]
        return []

    def tensor(self):
        return torch.randn(1, LENGTH, self.block.width, generator=self.noise)


@pytest.mark.parametrize("seed", [1])
def test_garbled_messages_harm_only_their_senders(site, caplog, seed):
    job, cluster, model = (
        with_settings(site.job, SETTINGS),
        site.folder / "cluster",
        site.options.model,
    )
    control.resume(cluster, job)
    store_resolved(site.cluster.registry, *[read_job(site.cluster.registry)] * 2)  # no gathering
    site.cluster.revoke("server-1")
    block, folder = ClientBlock(model, job), site.folder / "server"
    invites = [site.folder / f"office-{number}.invite" for number in range(OFFICES)]
    for invite in invites:
        site.cluster.invite_client(invite.stem, invite)
    site.cluster.invite_client("witness", witness := site.folder / "witness.invite")

    async def visit(number, invite):
        await asyncio.sleep(number / 10)
        dialler = await Dialler.open(OfficeOptions(invite, invite.with_suffix(".state")))
        for attempt in range(VISITS):
            await Office(job, block, seed * 1000 + VISITS * number + attempt).visit(dialler)
            dialler.worked()

    async def stay_with_a_nan_load():
        """So that the job's final status would hold it."""
        dialler = await Dialler.open(OfficeOptions(witness, witness.with_suffix(".state")))
        channel, settings = await dialler.connect()
        channel.limit, office = 2**20, Office(job, block, 0)
        channel.send(office.hello(0, settings.model))
        with closing(channel), suppress(ChannelClosed):
            while True:
                for answer in office.answers(await channel.receive(FROM_SERVER)):
                    channel.send(answer)
                    channel.send(m.Load(ClientLoad(math.nan)))

    async def fuzz():
        while not any(line["event"] == "resume" for line in read_events(folder)):
            await asyncio.sleep(0.05)
        tracemalloc.start()
        await asyncio.gather(*map(visit, range(OFFICES), invites))
        staying = asyncio.create_task(stay_with_a_nan_load())
        await asyncio.wait([staying], timeout=2)
        control.request_stop(cluster)
        while not (status := await asyncio.to_thread(read_status, cluster)) or not status.ending:
            await asyncio.sleep(0.1)
        staying.cancel()
        return status

    async def beside_a_server():
        invite = site.folder / "server-0.invite"
        options = ServerOptions(invite, folder, None, model, Lanes("cpu", 1), "cpu")
        tasks = [asyncio.create_task(each) for each in (fuzz(), run_server(options))]
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        return done.pop().result(), await asyncio.to_thread(load_checkpoint, cluster)

    try:
        status, saved = uvloop.run(beside_a_server())
        peak = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert not [record for record in caplog.records if record.levelno >= logging.ERROR]
    assert (status.ending, status.generation) == ("stopped", 1)
    assert peak < 64 * 2**20
    assert saved.client.isfinite().all() and saved.server.isfinite().all()
    assert all(not each.client_set - each.server_set for each in saved.record.accounts.values())
    assert {"apply", "expel", "commit"} <= {line["event"] for line in read_events(folder)}
