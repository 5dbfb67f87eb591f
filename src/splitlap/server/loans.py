"""Carries loans, their answers and their settlements between the servers of one generation."""

import asyncio
import time
from collections.abc import Callable
from contextlib import closing, suppress

import msgspec
import torch
from msgspec.structs import replace

from splitlap.protocol.loans import Answer, Loan, Settlement
from splitlap.protocol.shard.core import Shard
from splitlap.protocol.shard.lending import GuestPass
from splitlap.server.collective import Collective
from splitlap.server.peers import LARGEST_MESSAGE, reach
from splitlap.server.poller import Poller, first_of
from splitlap.server.worker import Done, Task
from splitlap.wire.channel import Channel, ChannelClosed
from splitlap.wire.credentials import Credentials

LOANS_PATH = "/loans/"  # and the job and the generation

_LOAN, _ANSWER = msgspec.msgpack.Decoder(Loan), msgspec.msgpack.Decoder(Answer)


class LoanLinks:
    """A home dials a lender at its first loan. A link that breaks costs only its open loans."""

    def __init__(
        self,
        shard: Shard,
        poller: Poller,
        credentials: Credentials,
        job: str,
        answered: Callable[[Answer], None],
    ) -> None:
        self._shard, self._poller, self._answered = shard, poller, answered
        self._credentials, self._path = credentials, f"{LOANS_PATH}{job}/{shard.generation}"
        self._unsent: dict[str, asyncio.Queue[Loan]] = {}  # by lender
        self._homes: dict[str, Channel] = {}

    def send(self, lender: str, loan: Loan, task: Task) -> None:
        if lender not in self._unsent:
            self._unsent[lender] = asyncio.Queue()
            self._poller.spawn(self._borrow_from(lender))
        task = replace(task, items=[replace(item, graph=None) for item in task.items])
        self._unsent[lender].put_nowait(replace(loan, task=msgspec.msgpack.encode(task)))

    def answer(self, home: str, answer: Answer) -> None:
        self._homes[home].send(answer)

    async def serve(self, channel: Channel) -> None:
        """Takes the loans of the member that has dialled. Raises `ChannelClosed`."""
        home = channel.peer.name
        if channel.path != self._path or home not in self._shard.addresses:
            return
        if home in self._homes:
            self._homes[home].close("it connected again")
        self._homes[home], channel.limit = channel, LARGEST_MESSAGE
        while True:
            self._shard.lending.take(home, await channel.receive(_LOAN))
            self._poller.soon()

    def close(self) -> None:
        for channel in self._homes.values():
            channel.close("the generation is over")

    async def _borrow_from(self, lender: str) -> None:
        async def send() -> None:
            while True:
                channel.send(await self._unsent[lender].get())

        async def receive() -> None:
            while True:
                self._answered(await channel.receive(_ANSWER))

        with suppress(ChannelClosed):
            address = self._shard.addresses[lender]
            with closing(await reach(address, lender, self._credentials, self._path)) as channel:
                channel.limit = LARGEST_MESSAGE
                await first_of(send(), receive())
        del self._unsent[lender]
        self._shard.borrowing.lose(lender, time.monotonic())
        self._poller.soon()


def task_of(guest: GuestPass) -> Task:
    task = msgspec.msgpack.decode(guest.loan.task, type=Task)
    task.spare_bytes, task.items[0].graph = guest.spare_bytes, guest.graph
    return task


def write_receipt(done: Done) -> bytes:
    """Returns what the home needs to know of a gradient: its checksum, and its length."""
    return msgspec.msgpack.encode([done.length, *done.checksum.tolist()])


def read_receipt(receipt: bytes) -> Done:
    length, *checksum = msgspec.msgpack.decode(receipt, type=list[float])
    return Done([], length=length, checksum=torch.tensor(checksum))


def exchange(collective: Collective, ours: dict[str, Settlement]) -> dict[str, Settlement]:
    """Swaps settlements with every server. `ours` is in rank order."""
    encoded = (bytearray(msgspec.msgpack.encode(each)) for each in ours.values())
    outgoing = [torch.frombuffer(each, dtype=torch.uint8) for each in encoded]
    lengths = [torch.tensor([len(each)]) for each in outgoing]
    sizes = collective.exchange(lengths, [1] * len(ours)).tolist()
    theirs = collective.exchange(outgoing, sizes).cpu().split(sizes)
    decoded = (msgspec.msgpack.decode(each.numpy().data, type=Settlement) for each in theirs)
    return dict(zip(ours, decoded, strict=True))
