"""Links between servers, and from the operator: who is in a generation, and checkpoint copies."""

import asyncio
import itertools
from collections.abc import Awaitable, Callable
from contextlib import suppress

import msgspec

from splitlap.job import Job
from splitlap.protocol.messages import Message
from splitlap.protocol.status import Status
from splitlap.protocol.tier_messages import ToLeaderMessage, ToShardMessage
from splitlap.storage.checkpoints import Reference
from splitlap.wire.channel import Channel, ChannelClosed

SILENCE_SECONDS = 6.0
LARGEST_MESSAGE = 2**40  # a checkpoint, from a peer that the operator vouches for


class Join(Message, frozen=True):
    model: str
    was_member: bool  # of an earlier generation, so the other servers are probably up too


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


class Answer(Message, frozen=True):
    request: int
    files: dict[str, bytes] = {}
    problem: str = ""


class AskStatus(Message, frozen=True):
    pass


class TellStatus(Message, frozen=True):
    status: Status | None


DECODER: msgspec.msgpack.Decoder[Message] = msgspec.msgpack.Decoder(
    ToLeaderMessage | ToShardMessage | Join | Begin | Ready | Get | Store | Answer
    | AskStatus | TellStatus
)  # fmt: skip


class Peer:
    """Answers requests for copies by itself, and passes every other message to `on_message`."""

    def __init__(self, channel: Channel, serve: Callable[[Get | Store], Awaitable[Answer]]) -> None:
        channel.limit = LARGEST_MESSAGE
        self.channel, self.name = channel, channel.peer.name
        self.inbox: asyncio.Queue[Message] = asyncio.Queue()
        self.on_message: Callable[[Message], None] = self.inbox.put_nowait
        self.ready = asyncio.Event()
        self._serve = serve
        self._requests = itertools.count()
        self._answers: dict[int, asyncio.Future[Answer]] = {}
        self._serving: set[asyncio.Task[None]] = set()
        self.reader = asyncio.create_task(self._read())

    def deliver_to(self, on_message: Callable[[Message], None]) -> None:
        self.on_message = on_message
        while not self.inbox.empty():
            on_message(self.inbox.get_nowait())

    async def get(self, reference: Reference) -> Answer:
        return await self._ask(Get(next(self._requests), reference))

    async def store(self, reference: Reference, files: dict[str, bytes]) -> Answer:
        return await self._ask(Store(next(self._requests), reference, files))

    async def lost(self) -> None:
        """Raises when the link breaks."""
        raise ChannelClosed(f"{self.name}: {await asyncio.shield(self.reader)}")

    async def _ask(self, request: Get | Store) -> Answer:
        answer = self._answers[request.request] = asyncio.get_running_loop().create_future()
        self.channel.send(request)
        try:
            await asyncio.wait([answer, self.reader], return_when=asyncio.FIRST_COMPLETED)
        finally:
            del self._answers[request.request]
        return answer.result() if answer.done() else Answer(0, problem="its link broke")

    async def _read(self) -> str:
        try:
            while True:
                match await self.channel.receive(DECODER):
                    case Answer() as answer:
                        with suppress(KeyError):
                            self._answers[answer.request].set_result(answer)
                    case Get() | Store() as request:
                        task = asyncio.create_task(self._reply(request))
                        self._serving.add(task)
                        task.add_done_callback(self._serving.discard)
                    case Ready():
                        self.ready.set()
                    case message:
                        self.on_message(message)
        except ChannelClosed as closed:
            return closed.reason

    async def _reply(self, request: Get | Store) -> None:
        self.channel.send(await self._serve(request))
