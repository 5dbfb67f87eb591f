"""Links between servers, and from the operator: who is in a generation, and checkpoint copies."""

import asyncio
import io
import itertools
from collections import defaultdict
from collections.abc import Awaitable, Callable
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from splitlap.job import Job
from splitlap.protocol.messages import Message
from splitlap.protocol.status import Status
from splitlap.protocol.tier_messages import ToLeaderMessage, ToShardMessage
from splitlap.server.reach import unreachable
from splitlap.storage.checkpoints import Reference
from splitlap.wire.channel import PIECE_BYTES, Channel, ChannelClosed

SILENCE_SECONDS = 6.0
LARGEST_MESSAGE = 2**40  # from a peer that the operator vouches for


class Join(Message, frozen=True):
    model: str
    was_member: bool  # of an earlier generation, so the other servers are probably up too
    sits_out_seconds: float = 0  # it found itself too slow while it led


class Begin(Message, frozen=True):
    generation: int
    job: Job
    members: dict[str, str]  # name: address, in rank order, the leader first
    start: Reference | None
    rollback: bool
    rendezvous_port: int


class Ready(Message, frozen=True):
    pass


class Get(Message, frozen=True):
    request: int
    reference: Reference


class Store(Message, frozen=True):
    request: int
    reference: Reference
    files: dict[str, bytes]


class Knock(Message, frozen=True):
    """Try the door of each of these servers."""

    request: int
    addresses: dict[str, str]


class Answer(Message, frozen=True):
    request: int
    files: dict[str, bytes] = msgspec.field(default_factory=dict)
    problem: str = ""
    unreached: tuple[str, ...] = ()


class Piece(Message, frozen=True):
    """Part of a file. The `Store` or `Answer` follows, and has the last part of each."""

    request: int
    of_answer: bool  # each end numbers its own requests
    name: str
    data: bytes


class AskStatus(Message, frozen=True):
    pass


class TellStatus(Message, frozen=True):
    status: Status | None


DECODER: msgspec.msgpack.Decoder[Message] = msgspec.msgpack.Decoder(
    ToLeaderMessage | ToShardMessage | Join | Begin | Ready | Get | Store | Knock | Answer
    | Piece | AskStatus | TellStatus
)  # fmt: skip


async def send_files(channel: Channel, message: Store | Answer) -> None:
    """Other messages pass between the pieces. A `Reader` puts them together."""
    last_parts, of_answer = {}, isinstance(message, Answer)
    for name, data in message.files.items():
        last = max(0, len(data) - PIECE_BYTES)
        for start in range(0, last, PIECE_BYTES):
            part = data[start : min(start + PIECE_BYTES, last)]
            await channel.send_and_wait(Piece(message.request, of_answer, name, part))
        last_parts[name] = data[last:]
    channel.send(replace(message, files=last_parts))


class Reader:
    def __init__(self, channel: Channel) -> None:
        channel.limit = LARGEST_MESSAGE
        self._channel = channel
        self._begun: defaultdict[tuple[int, bool, str], io.BytesIO] = defaultdict(io.BytesIO)

    async def receive(self) -> Message:
        """The next message, with its files whole."""
        while isinstance(message := await self._channel.receive(DECODER), Piece):
            self._begun[message.request, message.of_answer, message.name].write(message.data)
        if isinstance(message, Store | Answer):
            for name, last_part in message.files.items():
                key = message.request, isinstance(message, Answer), name
                if file := self._begun.pop(key, None):
                    file.write(last_part)
                    message.files[name] = file.getvalue()  # copies nothing
        return message


class Peer:
    """Answers requests by itself, and passes every other message to `on_message`."""

    def __init__(self, channel: Channel, serve: Callable[[Get | Store], Awaitable[Answer]]) -> None:
        self.channel, self.name = channel, channel.peer.name
        self.inbox: asyncio.Queue[Message] = asyncio.Queue()
        self.on_message: Callable[[Message], None] = self.inbox.put_nowait
        self.ready = asyncio.Event()
        self._serve = serve
        self._requests = itertools.count()
        self._answers: dict[int, asyncio.Future[Answer]] = {}
        self._serving: set[asyncio.Task[None]] = set()
        self.reader = asyncio.create_task(self._read(Reader(channel)))

    def deliver_to(self, on_message: Callable[[Message], None]) -> None:
        self.on_message = on_message
        while not self.inbox.empty():
            on_message(self.inbox.get_nowait())

    async def get(self, reference: Reference) -> Answer:
        return await self._ask(Get(next(self._requests), reference))

    async def store(self, reference: Reference, files: dict[str, bytes]) -> Answer:
        return await self._ask(Store(next(self._requests), reference, files))

    async def knock(self, addresses: dict[str, str]) -> Answer:
        return await self._ask(Knock(next(self._requests), addresses))

    async def lost(self) -> None:
        """Raises when the link breaks."""
        raise ChannelClosed(f"{self.name}: {await asyncio.shield(self.reader)}")

    async def _ask(self, request: Get | Store | Knock) -> Answer:
        answer = self._answers[request.request] = asyncio.get_running_loop().create_future()
        try:
            await self._send(request)
            await asyncio.wait([answer, self.reader], return_when=asyncio.FIRST_COMPLETED)
        finally:
            del self._answers[request.request]
        return answer.result() if answer.done() else Answer(0, problem="its link broke")

    async def _send(self, message: Get | Store | Knock | Answer) -> None:
        if isinstance(message, Get | Knock):
            self.channel.send(message)
        else:
            with suppress(ChannelClosed):  # `reader` reports it
                await send_files(self.channel, message)

    async def _read(self, messages: Reader) -> str:
        try:
            while True:
                match await messages.receive():
                    case Answer() as answer:
                        with suppress(KeyError):
                            self._answers[answer.request].set_result(answer)
                    case Get() | Store() | Knock() as request:
                        task = asyncio.create_task(self._reply(request))
                        self._serving.add(task)
                        task.add_done_callback(self._serving.discard)
                    case Ready():
                        self.ready.set()
                    case message:
                        self.on_message(message)
        except ChannelClosed as closed:
            return closed.reason
        finally:
            self.on_message = self.inbox.put_nowait  # or it keeps a past generation's tensors

    async def _reply(self, request: Get | Store | Knock) -> None:
        if isinstance(request, Knock):
            answer = Answer(request.request, unreached=await unreachable(request.addresses))
        else:
            answer = await self._serve(request)
        await self._send(answer)
