"""Runs many offices in one process, for `benchmarks.many_offices`.

python -m benchmarks.light_offices DIR NAME...

Each has its own invite and connection, and runs the real client with real tensors. They share one
model, one text and one compute thread, and keep no log. Tensors 1 and 3 wait in place of a link.
While DIR has a file `away`, each is switched off for a third of every period of that many seconds.
"""

import asyncio
import gc
import logging
import sys
import time
import zlib
from collections.abc import Callable
from pathlib import Path
from typing import Any
from unittest.mock import patch
from weakref import WeakKeyDictionary

import uvloop

from splitlap.client import node
from splitlap.client.dialler import Dialler, OfficeOptions
from splitlap.client.learner import Learner
from splitlap.client.preparation import prepare
from splitlap.host import allow_most_open_files
from splitlap.learning.threads import executor
from splitlap.protocol import messages as m
from splitlap.records.pseudonyms.options import Privacy
from splitlap.wire.channel import Channel

LINK_SECONDS, TICK_SECONDS = 0.19, 2
ENROLLING_AT_ONCE = 4


class RotatedText:
    """A snapshot that begins at another micro-batch."""

    def __init__(self, snapshot: Any, by: int) -> None:
        self._snapshot, self._by = snapshot, by

    def __getattr__(self, name: str) -> Any:
        found, size = getattr(self._snapshot, name), self._snapshot.per_epoch
        if name in ("batch", "opens", "feedback"):
            return lambda _, index: found(0, (index + self._by) % size)
        return found


class NoLog:
    def __getattr__(self, name: str) -> Callable[..., None]:
        return lambda *given, **named: None


async def run(home: Path, names: list[str], note: Callable[[str, object], None]) -> None:
    compute, enrolling = executor("compute", 1), asyncio.Semaphore(ENROLLING_AT_ONCE)
    send, receive, greet = Channel.send, Channel.receive, Dialler.greet
    first: dict[object, Learner] = {}
    log: Any = NoLog()

    def prepare_once(options: OfficeOptions, settings: m.Settings, _: object) -> Learner:
        if (cut := settings.job.model.cut) not in first:
            first[cut] = prepare(options, settings)
            gc.freeze()
        text: Any = RotatedText(first[cut].snapshot, zlib.crc32(options.folder.name.encode()))
        return Learner(settings.job, first[cut].block, text)

    def send_late(channel: Channel, message: m.Message, on_flushed: Any = None) -> None:
        if isinstance(message, m.Activation | m.Gradient):
            session = sessions.get(channel)
            began.setdefault((names_of[channel], message.seq), time.monotonic())

            def unless_over() -> None:
                if sessions.get(channel) is session:
                    send(channel, message, on_flushed)

            asyncio.get_running_loop().call_later(LINK_SECONDS, unless_over)
        else:
            if type(message).__name__ == "Regroup":  # by name, to run on older commits too
                sessions[channel] = object()
            send(channel, message, on_flushed)

    async def receive_noted(channel: Channel, decoder: Any) -> Any:
        match message := await receive(channel, decoder):
            case m.Welcome(generation) if task := asyncio.current_task():
                note("welcome", f"{generation}:{task.get_name()}")
                names_of[channel] = task.get_name()
            case m.Result(seq):
                note("result", time.monotonic() - began.pop((names_of[channel], seq)))
            case m.Block(whole=True):
                note("block", "")
        return message

    async def greet_noted(*given: Any) -> Any:
        note("dial", "")
        return await greet(*given)

    async def office(name: str) -> None:
        (folder := home / "offices" / name).mkdir(parents=True)
        paths = home / "invites" / name, folder, home / "text" / "client-0", home / "model"
        async with enrolling:
            dialler = await Dialler.open(OfficeOptions(*paths, privacy=Privacy(keep_names=True)))
        dialler.turn_to(dialler.options.job)
        phase = zlib.crc32(name.encode()) / 2**32
        while True:
            training = asyncio.create_task(node._train(dialler, compute, log), name=name)
            while not (training.done() or is_away(phase)):
                await asyncio.wait([training, tick], return_when=asyncio.FIRST_COMPLETED)
            if training.done():
                training.result()
                return
            training.cancel()
            dialler.hang_up()
            while is_away(phase):
                await asyncio.wait([tick])
            for trip in [each for each in began if each[0] == name]:
                del began[trip]

    def is_away(phase: float) -> bool:
        return bool(period) and (time.time() / period + phase) % 1 < 1 / 3

    async def keep_time() -> None:
        nonlocal tick, period
        while True:
            await asyncio.sleep(TICK_SECONDS)
            period = float((home / "away").read_text()) if (home / "away").exists() else 0
            last, tick = tick, asyncio.Future()
            last.set_result(None)

    sessions: dict[Channel, object] = {}
    names_of: WeakKeyDictionary[Channel, str] = WeakKeyDictionary()
    began: dict[tuple[str, int], float] = {}  # each trip's first try
    tick, period = asyncio.Future[None](), 0.0
    with (
        patch.object(node, "prepare", prepare_once),
        patch.object(gc, "collect", lambda: 0),  # each office's would walk all the others
        patch("splitlap.client.session.outdated", lambda *_: ""),
        patch.object(node, "_objection", lambda *_: None),
        patch.multiple(Channel, send=send_late, receive=receive_noted),
        patch.object(Dialler, "greet", greet_noted),
    ):
        await asyncio.gather(keep_time(), *map(office, names))


def main(folder: str, *names: str) -> None:
    allow_most_open_files()
    logging.disable(logging.WARNING)
    gc.set_threshold(50_000)  # a collection stops all of them at once
    with Path(folder, f"{names[0]}.seen").open("a", buffering=1) as seen:

        def note(kind: str, what: object) -> None:
            seen.write(f"{time.time():.3f} {kind} {what}\n")

        uvloop.run(run(Path(folder), list(names), note))


if __name__ == "__main__":
    main(*sys.argv[1:])
