"""Many offices in one process. Each is the real client, but replays one trip's payloads.

python -m benchmarks.quick_servers.offices DIR PART
"""

import asyncio
import gc
import logging
import sys
import threading
import time
from collections.abc import Callable
from copy import copy
from pathlib import Path
from typing import Any

import msgspec
import torch
import uvloop
from msgspec.structs import replace

from splitlap.client import node
from splitlap.client.dialler import FROM_SERVER, Dialler, OfficeOptions
from splitlap.client.learner import Learner
from splitlap.client.preparation import prepare
from splitlap.learning.threads import executor
from splitlap.planning.pace import CODING_SECONDS
from splitlap.planning.profiles import OfficeProfile, Speed
from splitlap.protocol import client as c
from splitlap.protocol import messages as m
from splitlap.records.pseudonyms.options import Privacy
from splitlap.wire.channel import Channel
from splitlap.wire.codec import office_codec, output_kind

SHARE_OF_COMPUTING = {c.Forward: 0.4, c.Loss: 0.25, c.Backward: 0.35}
ENROLLING_AT_ONCE = 8
REPORT_SECONDS = 0.25


class Office(msgspec.Struct):
    name: str
    trips: int  # from which the job's keys are derived
    sent_trips: int
    mbps: float
    rtt_seconds: float
    computing_seconds: float  # for a trip, which it sleeps
    proxy: str | None  # without one, tensors 1 and 3 wait a round trip in place of a link


class Resized:
    """A snapshot that claims another number of micro-batches."""

    def __init__(self, snapshot: Any, per_epoch: int) -> None:
        self._snapshot, self.per_epoch = snapshot, per_epoch

    def __getattr__(self, name: str) -> Any:
        return getattr(self._snapshot, name)

    def account(self, epochs: int) -> Any:
        return replace(self._snapshot.account(epochs), per_epoch=self.per_epoch)

    def note_ledger(self, *_: Any) -> None:
        pass


class Replaying(Learner):
    office: Office
    made: dict[object, bytes]  # for all of the process's offices

    def _carry_out(self, work: Any) -> m.Message | None:
        codec, block = self.codec, self.block
        seconds = self.office.computing_seconds * SHARE_OF_COMPUTING.get(type(work), 0)
        if seconds and codec.predicts and not isinstance(work, c.Backward):
            seconds += CODING_SECONDS * self.job.train.length * block.width
        if seconds:
            time.sleep(seconds)
        mask = b"\xff" * codec.mask_bytes
        match work:
            case c.Forward(seq):
                return m.Activation(seq, self._once(1, self._activation))
            case c.Loss(seq):
                return m.Gradient(seq, mask, self._once(3, lambda: self._gradient(work)))
            case c.Recall(seq):
                return m.Recalled(seq, mask, self._once(1, self._activation))
            case c.Contribute(offer):
                return replace(offer, payload=self._once("change", self._change))
        return None

    def _once(self, what: object, make: Callable[[], bytes]) -> bytes:
        if (key := (what, self.codec.predicts)) not in self.made:
            with _one_at_a_time:
                self.made[key] = self.made.get(key) or make()
        return self.made[key]

    def _tokens(self) -> torch.Tensor:
        shape = 1, self.job.train.length + 1
        return torch.randint(self.block.vocabulary, shape, generator=torch.Generator())

    def _activation(self) -> bytes:
        return self.codec.encode(1, self.block.run(self.shared, self._tokens()[:, :-1]))[0]

    def _gradient(self, work: c.Loss) -> bytes:
        output = self.codec.decode(output_kind(work.draft), [work.payload])
        return self.codec.encode(3, self.block.answer(output, self._tokens()[:, 1:], work.draft))[0]

    def _change(self) -> bytes:
        return self.codec.encode_change(torch.randn(self._learnt.layout.size) * 1e-3)


class NoLog:
    def __getattr__(self, name: str) -> Callable[..., None]:
        return lambda *given, **named: None


_one_at_a_time = threading.Lock()


async def run(home: Path, offices: dict[str, Office]) -> None:
    enrolling, send = asyncio.Semaphore(ENROLLING_AT_ONCE), Channel.send
    first: list[Learner] = []
    codecs: dict[bool, Any] = {}
    channels: dict[str, set[Channel]] = {name: set() for name in offices}
    delay = max(0 if each.proxy else each.rtt_seconds for each in offices.values())
    Replaying.made = {}

    async def introduce(dialler: Dialler, channel: Channel, *_: Any) -> m.Settings | None:
        own = offices[dialler.name]
        speed = Speed(fixed_seconds=own.computing_seconds)
        channel.send(
            m.Introduce(OfficeProfile(own.trips, speed, own.mbps * 1e6 / 8, own.rtt_seconds))
        )
        answer = await channel.receive(FROM_SERVER)
        return answer if isinstance(answer, m.Settings) and answer.resolved else None

    def prepare_once(options: OfficeOptions, settings: m.Settings, _: object) -> Learner:
        predicts = bool(settings.job.wire.predicted)
        with _one_at_a_time:
            if not first:
                first.append(prepare(options, settings))
                gc.freeze()
            if predicts not in codecs:
                codecs[predicts] = office_codec(settings.job, first[0].block.width)
        learner: Any = copy(first[0])
        learner.__class__, learner.office = Replaying, offices[options.folder.name]
        learner.snapshot = Resized(learner.snapshot, learner.office.sent_trips)
        learner.codec, learner._last_seconds = codecs[predicts], {}
        learner.trip_seconds = learner.office.computing_seconds
        return learner

    def send_late(channel: Channel, message: m.Message, on_flushed: Any = None) -> None:
        if isinstance(message, m.Hello):
            channels[asyncio.current_task().get_name()].add(channel)
            if all(channels.values()):
                (home / f"{next(iter(offices))}.came").touch()
        if delay and isinstance(message, m.Activation | m.Gradient):
            asyncio.get_running_loop().call_later(delay, send, channel, message, on_flushed)
        else:
            send(channel, message, on_flushed)

    async def train(own: Office) -> None:
        (folder := home / "offices" / own.name).mkdir(parents=True)
        paths = home / "invites" / own.name, folder, home / "text" / "client-0", home / "model"
        options = OfficeOptions(*paths, proxy=own.proxy, privacy=Privacy(keep_names=True))
        async with enrolling:
            dialler = await Dialler.open(options)
        dialler.turn_to(dialler.options.job)
        await node._train(dialler, executor("compute", 1), NoLog())

    async def report(name: str) -> None:
        with (home / f"{name}.sent").open("w", buffering=1) as file:
            while True:
                await asyncio.sleep(REPORT_SECONDS)
                file.write(f"{time.time()} {sum(each.bytes_sent for each in channels[name])}\n")

    node.introduce, node.prepare, node._objection = introduce, prepare_once, lambda *_: None
    sys.modules["splitlap.client.session"].outdated = lambda *_: ""
    Channel.send = send_late
    tasks = [asyncio.create_task(train(each), name=name) for name, each in offices.items()]
    await asyncio.gather(*tasks, report(next(iter(offices))))


if __name__ == "__main__":
    logging.disable(logging.WARNING)
    gc.set_threshold(50_000)  # a collection stops all of them at once
    gc.collect = lambda: 0  # and each asks for one as it begins
    folder, part = Path(sys.argv[1]), sys.argv[2]
    listed = msgspec.json.decode((folder / f"{part}.json").read_bytes(), type=list[Office])
    uvloop.run(run(folder, {each.name: each for each in listed}))
