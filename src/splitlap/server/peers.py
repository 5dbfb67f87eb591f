"""What servers and the operator say about checkpoints and status, and how files travel.

A checkpoint has a connection of its own, so it keeps no other message waiting, and outlives the
generation in which it was asked for.
"""

import asyncio
import secrets
from collections.abc import Awaitable, Callable, Iterable, Mapping
from contextlib import closing, suppress
from itertools import starmap

import msgspec

from splitlap.job import Job
from splitlap.protocol import failover_messages as f
from splitlap.protocol.answers import Standing
from splitlap.protocol.failover_messages import SILENCE_SECONDS as SILENCE_SECONDS
from splitlap.protocol.failover_messages import Join as Join
from splitlap.protocol.messages import Message
from splitlap.protocol.salvage import EVER
from splitlap.protocol.status import Ending, Status
from splitlap.protocol.tier_messages import Retired, ToLeaderMessage, ToShardMessage
from splitlap.storage.checkpoints import TENSORS, Reference, copy_name
from splitlap.storage.commit import Commit, Kept
from splitlap.storage.room import Allocate, Buffer, on_heap
from splitlap.storage.roster import Member
from splitlap.wire.channel import PIECE_BYTES, Channel, ChannelClosed
from splitlap.wire.connect import dial
from splitlap.wire.credentials import Credentials
from splitlap.wire.revocation import Revocation
from splitlap.wire.sockets import split_address
from splitlap.wire.transfer import Key

LARGEST_MESSAGE = 2**40  # from a peer that the operator vouches for
CENSUS_SECONDS = 5.0
READING_SECONDS = 120.0  # for a server to check a whole copy
PROBE_PATH, KNOWN_PATH, NEWS_PATH = "/knock", "/known", "/news"
PADDING = bytes(2**15)  # fills packets of any size, which a link with a wrong MTU loses
PROBE_SECONDS = 1.5  # time for TCP to send a lost SYN once more


class Begin(Message, frozen=True):
    generation: int
    job: Job
    members: dict[str, str]  # name: address, in rank order, the leader first
    start: Reference | None
    rollback: bool
    marks: tuple[int, ...] = ()
    restore: int = 0  # the mark of the last one
    wary_until: int = EVER  # only a leader of release 0.4.0 sets it: see `older_leader.py`
    # Seeds the audit's projections of gradients. It is never stored or logged.
    secret: bytes = msgspec.field(default_factory=secrets.token_bytes)
    upgraded: bool = False  # see `Rollout.is_upgraded`
    salvage: f.Salvage | None = None  # work since `start`, from which it goes on
    next_checkpoint: int = 0
    current: bool = False  # see `Rollout.is_current`. If so, every node has the newest formats
    is_round: bool = False
    haste: float = 1  # see `haste_of_round`
    fills_sums: bool = False  # every member `can_fill_sums`, whatever release the offices have


class Sealed(Message, frozen=True):
    """The open checkpoint, but for its tensors, which every member has from the barrier."""

    reference: Reference
    files: dict[str, bytes]
    rounding: str = ""  # as in an `Offer`


class ProbePeers(Message, frozen=True):
    """Dial each of these servers, and get this checkpoint."""

    servers: tuple[str, ...]
    newest: Reference | None
    padding: bytes = PADDING
    failed: Retired = None  # from a leader of release 0.4.0, which could use no offer of ours
    unsaved_by: Commit | None = None  # the record, if its generation left work to offer


class Stranded(Message, frozen=True):
    """Lines of a member's log from before the barrier, which its own disk has not taken."""

    lines: bytes


class Store(Message, frozen=True):
    reference: Reference
    stranded: dict[str, bytes]  # by server
    is_salvage: bool = False  # only from a leader of release 0.4.0


class Over(Message, frozen=True):
    """The job's ending is committed."""

    ending: Ending
    answers: dict[str, Standing] = msgspec.field(default_factory=dict)  # by office, as in `Ended`


class Get(Message, frozen=True):
    reference: Reference
    but: tuple[str, ...] = ()  # the files that are not needed


class Piece(Message, frozen=True):
    name: str
    data: bytes
    size: int = 0  # of the whole file


class Answer(Message, frozen=True):
    """To a `Get`. On the wire it follows the pieces, and has no files itself."""

    files: dict[str, bytes] = msgspec.field(default_factory=dict)


class AskCopies(Message, frozen=True):
    """Which checkpoints are on your disk, once you have done this?"""

    secure: Reference | None = None  # check your copy of it, or get one
    prune: bool = False
    missed: Kept | None = None  # are you sure that you have no good copy of it?
    supply: Key | None = None  # get this base model or starting adapter


class TellCopies(Message, frozen=True):
    names: frozenset[str]
    strays: tuple[Reference, ...] = ()
    surely_lacks: bool = False


class AskKnown(Message, frozen=True):
    """From a server or an operator that cannot reach the registry."""

    endpoints: bool
    mark: str = ""  # is this lease in your registry?


class TellKnown(Message, frozen=True):
    """An answer, or unasked for a server that may be cut from the registry."""

    members: list[Member]
    endpoints: tuple[str, ...]  # etcd's members, if they were asked for
    process: str = ""  # the one that answers
    serial: str = ""  # of its invite, which the asker takes from the certificate
    job: str = ""
    generation: int = 0  # that job's newest, as the registry has it
    sees_mark: bool | None = None  # if it can tell
    # Those that no member's entry may have: see revocations.py.
    revocations: list[Revocation] = msgspec.field(default_factory=list)

    @property
    def all_revocations(self) -> list[Revocation]:
        return [*self.revocations, *(x for member in self.members for x in member.revocations)]


class Leave(Message, frozen=True):
    """From the operator, before a revocation. It is sent back once the server is no member."""


class AskStatus(Message, frozen=True):
    tries_write: bool = False  # to the registry, first


class TellStatus(Message, frozen=True):
    status: Status | None
    obstacle: str = ""  # why it cannot use the registry
    is_refused_writes: bool = False  # though it can read it


DECODER: msgspec.msgpack.Decoder[Message] = msgspec.msgpack.Decoder(
    ToLeaderMessage | ToShardMessage | Join | f.ToFailover | f.TooSlow | f.LeaderHeartbeat
    | Begin | Sealed | Stranded | Store | Over | Get | Piece | Answer | AskStatus | TellStatus
    | AskCopies | TellCopies | AskKnown | TellKnown | Leave | ProbePeers
)  # fmt: skip


async def send_files(channel: Channel, files: Mapping[str, bytes]) -> None:
    for name, data in files.items():
        for start in range(0, len(data) or 1, PIECE_BYTES):
            await channel.send_and_wait(Piece(name, data[start : start + PIECE_BYTES], len(data)))
    channel.send(Answer())


class Reader:
    def __init__(self, channel: Channel, on_piece: Callable[[], None] = lambda: None) -> None:
        channel.limit = LARGEST_MESSAGE
        self._channel, self._on_piece = channel, on_piece

    async def receive(self, allocate: Allocate = on_heap) -> Message:
        """Receives the next message, with its files whole."""
        files: dict[str, Buffer] = {}
        while isinstance(message := await self._channel.receive(DECODER), Piece):
            if (name := message.name) not in files:
                make = allocate if message.size and name.endswith(TENSORS) else on_heap
                files[name] = await asyncio.to_thread(make, message.size)
            if 0 < message.size < files[name].tell() + len(message.data):
                raise ChannelClosed(f"the peer sent more of {name!r} than it had announced")
            files[name].write(message.data)
            self._on_piece()
        if isinstance(message, Answer):
            return Answer({name: file.getvalue() for name, file in files.items()})  # no copy
        return message


async def reach(address: str, name: str, credentials: Credentials, path: str = "/") -> Channel:
    """Dials a server, and refuses any other than `name`, to which its host name may still lead."""
    channel = await dial(address, credentials, silence=SILENCE_SECONDS, path=path)
    if name and channel.peer.name != name:
        channel.close()
        raise ChannelClosed(f"{address} leads to {channel.peer.name!r}, not {name!r}")
    return channel


async def download(
    address: str,
    credentials: Credentials,
    reference: Reference,
    but: tuple[str, ...] = (),
    on_piece: Callable[[], None] = lambda: None,
    name: str = "",
    allocate: Allocate = on_heap,
) -> Answer:
    """Fetches a checkpoint from one server.

    The answer has no files if that has no good copy. Raises `ChannelClosed`.
    """
    with closing(await reach(address, name, credentials)) as channel:
        channel.send(Get(reference, but))
        answer = await Reader(channel, on_piece).receive(allocate)
    if not isinstance(answer, Answer):
        raise ChannelClosed(f"{address} did not answer with a checkpoint")
    return answer


async def ask(
    address: str,
    credentials: Credentials,
    request: Message,
    seconds: float,
    path: str = "/",
    name: str = "",
) -> Message | None:
    """Sends a server one request. Returns its answer, or None if none comes in time."""
    with suppress(ChannelClosed, TimeoutError):
        async with asyncio.timeout(seconds):
            with closing(await reach(address, name, credentials, path)) as channel:
                channel.send(request)
                answer = await Reader(channel).receive()
                if isinstance(answer, TellKnown):
                    return msgspec.structs.replace(answer, serial=channel.peer.serial)
                return answer
    return None


async def ask_known(address: str, credentials: Credentials, endpoints: bool) -> TellKnown:
    told = await ask(address, credentials, AskKnown(endpoints), CENSUS_SECONDS, KNOWN_PATH)
    return told if isinstance(told, TellKnown) else TellKnown([], ())


async def any_sees_mark(
    servers: Mapping[str, str], credentials: Credentials, mark: str
) -> bool | None:
    """Tells whether one finds that lease in its registry, or None if none can look."""
    missed: set[str] = set()

    async def sees(name: str, address: str) -> bool:
        question = AskKnown(False, mark)
        told = await ask(address, credentials, question, CENSUS_SECONDS, KNOWN_PATH, name)
        if not isinstance(told, TellKnown):
            return False
        if told.sees_mark is False:
            missed.add(name)
        return bool(told.sees_mark)

    if await _first_that(sees, servers):
        return True
    return False if missed else None


def believed_endpoints(
    by_serial: Mapping[str, TellKnown], known: Iterable[Member], credentials: Credentials
) -> list[str]:
    """Lists the etcd endpoints that servers have named, but for those shown to be revoked."""
    members = [*known, *(member for told in by_serial.values() for member in told.members)]
    claims = {each for member in members for each in member.revocations}
    revoked = {each.serial for each in claims if each.is_signed_by(credentials.root)}
    return [
        x for serial, told in by_serial.items() if serial not in revoked for x in told.endpoints
    ]


async def tell(addresses: Iterable[str], credentials: Credentials, news: TellKnown) -> bool:
    """Sends it to each address, and tells whether all have acted on it in time."""
    telling = (ask(at, credentials, news, CENSUS_SECONDS, NEWS_PATH) for at in addresses)
    return None not in await asyncio.gather(*telling)


async def acknowledging(
    servers: Mapping[str, str], credentials: Credentials, news: TellKnown
) -> set[str]:
    """Tells them, and returns the names of those that have acted on it in time."""
    answers = await _ask_each(servers, credentials, news, CENSUS_SECONDS, NEWS_PATH)
    return {server for server, answer in answers.items() if answer is not None}


async def _ask_each(
    servers: Mapping[str, str],
    credentials: Credentials,
    request: Message,
    seconds: float,
    path: str = "/",
) -> dict[str, Message | None]:
    asking = (ask(at, credentials, request, seconds, path, name) for name, at in servers.items())
    return dict(zip(servers, await asyncio.gather(*asking), strict=True))


async def ask_copies(
    name: str, address: str, credentials: Credentials, request: AskCopies, seconds: float
) -> frozenset[str] | None:
    answer = await ask(address, credentials, request, seconds, name=name)
    return answer.names if isinstance(answer, TellCopies) else None


async def holdings(
    servers: Mapping[str, str], credentials: Credentials, prune: bool = False
) -> dict[str, TellCopies]:
    """Asks each server what it has on its disk, and leaves out those that do not answer."""
    answers = await _ask_each(servers, credentials, AskCopies(prune=prune), CENSUS_SECONDS)
    return {server: told for server, told in answers.items() if isinstance(told, TellCopies)}


async def census(
    servers: Mapping[str, str], credentials: Credentials, prune: bool = False
) -> dict[str, frozenset[str]]:
    """Names the copies of each server that answers."""
    return {x: told.names for x, told in (await holdings(servers, credentials, prune)).items()}


async def first_holder(
    servers: Mapping[str, str], credentials: Credentials, reference: Reference
) -> str | None:
    """Asks all at once, and names the first to say that it has that checkpoint on its disk."""

    async def holds(name: str, address: str) -> bool:
        held = await ask_copies(name, address, credentials, AskCopies(), CENSUS_SECONDS)
        return copy_name(reference) in (held or ())

    return await _first_that(holds, servers)


async def _first_that(
    says_yes: Callable[[str, str], Awaitable[bool]], servers: Mapping[str, str]
) -> str | None:
    async def if_yes(name: str, address: str) -> str | None:
        return name if await says_yes(name, address) else None

    asking = [asyncio.create_task(if_yes(*each)) for each in servers.items()]
    try:
        for answer in asyncio.as_completed(asking):
            if name := await answer:
                return name
        return None
    finally:
        for each in asking:
            each.cancel()


async def all_lack(
    servers: Mapping[str, str], credentials: Credentials, kept: Kept, seconds: float
) -> bool:
    """Tells whether each answers that it has no good copy, and is sure of that."""
    answers = (await _ask_each(servers, credentials, AskCopies(missed=kept), seconds)).values()
    return all(isinstance(told, TellCopies) and told.surely_lacks for told in answers)


async def obstacles(servers: Mapping[str, str], credentials: Credentials) -> dict[str, str]:
    """Asks each server what keeps it from the registry, and leaves out the slow to answer."""
    answers = (await _ask_each(servers, credentials, AskStatus(), PROBE_SECONDS)).items()
    return {server: told.obstacle for server, told in answers if isinstance(told, TellStatus)}


async def none_can_write(servers: Mapping[str, str], credentials: Credentials) -> bool:
    """Tells whether there are none, or some can read the registry and none of those can write."""
    answers = (await _ask_each(servers, credentials, AskStatus(True), CENSUS_SECONDS)).values()
    readers = [each for each in answers if isinstance(each, TellStatus) and not each.obstacle]
    return not servers or {each.is_refused_writes for each in readers} == {True}


async def answer_probe(channel: Channel) -> None:
    channel.send(await channel.receive(DECODER))


async def is_shut(address: str, name: str, credentials: Credentials) -> bool:
    """Tells whether a call to that server fails at once. A pause or a cut gives no answer."""
    try:
        async with asyncio.timeout(PROBE_SECONDS):
            (await reach(address, name, credentials, PROBE_PATH)).close()
    except TimeoutError:
        return False
    except ChannelClosed as closed:  # a resolver that fails, say, tells nothing of that server
        return isinstance(closed.__cause__, ConnectionError | None)
    return False


async def unreachable(addresses: Mapping[str, str], credentials: Credentials) -> tuple[str, ...]:
    """Names the servers with which this one could not exchange gradients."""

    async def answers(name: str, address: str) -> bool:
        with suppress(OSError, ChannelClosed):
            async with asyncio.timeout(PROBE_SECONDS):  # the kernel answers this, however busy
                (await asyncio.open_connection(*split_address(address)))[1].close()
            async with asyncio.timeout(SILENCE_SECONDS):
                with closing(await reach(address, name, credentials, PROBE_PATH)) as channel:
                    channel.send(ProbePeers((), None))
                    await channel.receive(DECODER)
                    return True
        return False

    answered = await asyncio.gather(*starmap(answers, addresses.items()))
    return tuple(name for name, reached in zip(addresses, answered, strict=True) if not reached)
