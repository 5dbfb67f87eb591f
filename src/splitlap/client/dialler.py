"""An office's way to the servers: finds one that answers, and learns the job from it."""

import asyncio
import dataclasses
import math
import random
import secrets
import time
from collections.abc import Callable, Collection
from contextlib import closing, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, Literal

import msgspec

from splitlap.client.commentary import Commentary
from splitlap.client.enrol import (
    enrol,
    judged,
    kept_revocations,
    remember_servers,
    renew_if_due,
)
from splitlap.client.fetcher import Fetcher
from splitlap.client.hours import Hours
from splitlap.client.news import Announced, tell
from splitlap.client.policy import Policy
from splitlap.client.release import note_release, note_trial, upgrade_advice
from splitlap.client.state import ON_TRIAL, Kind, State
from splitlap.errors import UserError
from splitlap.job import FIRST_JOB
from splitlap.protocol import messages as m
from splitlap.protocol.failover_messages import SILENCE_SECONDS as TIERS_SILENCE_SECONDS
from splitlap.protocol.outage import NO_WITNESS as NO_WITNESS
from splitlap.protocol.outage import needs_witness
from splitlap.records.dataset import EarlyReading
from splitlap.records.documents import PSEUDONYMS, Privacy
from splitlap.storage.jobs import job_folder
from splitlap.wire.channel import OFFICE_HEARTBEAT_SECONDS, Channel, ChannelClosed
from splitlap.wire.connect import dial
from splitlap.wire.credentials import Credentials
from splitlap.wire.revocation import (
    SERVERS_PATH,
    VOUCHER_PATH,
    Challenge,
    Servers,
    ask_voucher,
    trade_revocations,
)

if TYPE_CHECKING:
    from splitlap.client.parts import LaterParts

FROM_SERVER: msgspec.msgpack.Decoder[m.Message] = msgspec.msgpack.Decoder(m.FromServer)
SILENCE_SECONDS = 10.0
DOUBT_SECONDS = 1.25 * OFFICE_HEARTBEAT_SECONDS  # of silence, and two round trips for a lost packet
DOUBT_GAP_SECONDS = 10.0  # each handshake costs the server
RENEWAL_SECONDS = 3600.0
GREETING_SECONDS = 2.5  # at first, for about four round trips
LONGEST_GREETING_SECONDS = 4 * SILENCE_SECONDS
LONGEST_PAUSE_SECONDS = 5.0
ASK_SECONDS = 60.0  # between two questions of who has been revoked
ASK_NEXT_SECONDS = 0.5
WITNESS_SECONDS = 180.0  # for which another server's word holds: a question or two may be lost
UPGRADE_SECONDS, UPGRADE_NEWS_SECONDS = 30.0, 3600.0


class Refusal(UserError):
    """In a server's words."""


class TurnedAway(Refusal):
    """By the cluster, and so from every job."""


class OtherRelease(UserError):
    def __init__(self, closed: ChannelClosed) -> None:
        super().__init__(closed.reason)
        self.release = closed.release


@dataclass(frozen=True)
class OfficeOptions:
    invite: Path
    folder: Path
    data: Path | None = None
    model: Path | None = None
    proxy: str | None = None
    max_mbps: float | None = None
    cores: int = 1
    hours: Hours = Hours()  # noqa: RUF009 (it is immutable)
    privacy: Privacy = PSEUDONYMS
    columns: tuple[str, ...] = ()  # of its tables, that hold the text
    policy: Policy = Policy()  # noqa: RUF009 (it is immutable)
    stay: bool = False
    fetcher: Fetcher | None = None
    reread: Literal["", "changes", "all"] = ""
    job: str = FIRST_JOB  # the one that a server has named
    early: EarlyReading | None = None  # the folder as it was at the start
    parts: "LaterParts | None" = None  # with it, an office trains on those that are ready
    reached: tuple[Path, ...] = ()  # the paths that it reads, if known not to be mistyped
    marks_feedback: bool = True  # as in `Settings`

    def under(self, settings: m.Settings) -> "OfficeOptions":
        return dataclasses.replace(self, marks_feedback=settings.marks_feedback)

    @property
    def job_folder(self) -> Path:
        """Returns the folder of that job's snapshot and event log."""
        return job_folder(self.folder, self.job)


class Dialler:
    def __init__(
        self, options: OfficeOptions, credentials: Credentials, servers: list[str]
    ) -> None:
        self.options, self.credentials, self.servers = options, credentials, servers
        self.name = credentials.identity.name
        self.home = servers[0]  # tried first after a good session, so that the spread is kept
        self.address = self.home
        self.state = State("connecting")
        self.heard: tuple[str, str | None] | None = None  # the current job, and its ending
        self.commentary = Commentary()
        self.joined: str | None = None  # the job
        self.first_job: str | None = None  # that this process has heard of
        self._untried = [self.home]
        self._channel: Channel | None = None
        self._failures = 0
        self._patience = GREETING_SECONDS
        self._replacement: tuple[Channel, m.Settings] | None = None
        self._kept: Channel | None = None
        self._revocations = set(kept_revocations(options.folder))
        self._answered_at: dict[str, float] = {}  # by each server's serial
        self._vouched_at: dict[str, dict[str, float]] = {}  # for whom, and by whom
        self._asked_at = -math.inf
        self._named_release = ""  # in a rolling upgrade
        self._asker: asyncio.Task[None] | None = None

    @classmethod
    async def open(cls, options: OfficeOptions) -> "Dialler":
        return cls(options, *await enrol(options.invite, options.folder, options.proxy))

    def turn_to(self, job: str) -> None:
        self.joined = job
        self.options, self.commentary = dataclasses.replace(self.options, job=job), Commentary()

    def put_back(self, channel: Channel, settings: m.Settings) -> None:
        """Keeps a greeted connection for the next `connect` to return."""
        self._replacement = channel, settings

    def keep(self, channel: Channel) -> None:
        """Answers `Regroup`, so that the next `connect` is greeted on the same connection."""
        channel.send(m.Regroup())
        self._kept = channel

    def served(self) -> None:
        """Notes that a server has taken the office on. Otherwise the next call tries another."""
        self._untried = list(dict.fromkeys([self.address, self.home]))[::-1]

    def worked(self) -> None:
        """Notes that a session has got somewhere. Those that do not are dialled more slowly."""
        self._failures = 0

    def avoid(self) -> None:
        """Tries the other servers before this one."""
        self._untried = []

    def redirect(self, address: str) -> None:
        self.home = address
        self._untried = [self.address, address]

    def be(self, kind: Kind, reason: str = "") -> None:
        """Each wait says so here."""
        if kind not in ON_TRIAL:
            note_trial(self.options.folder, "waiting")
        if self.state != (new := self.state.then(State(kind, reason))):
            self.state = new
            tell(new)

    def hang_up(self) -> None:
        """Closes what `connect` last returned."""
        if self._channel:
            self._channel.close()

    async def connect(self) -> tuple[Channel, m.Settings]:
        """Tries for as long as it takes. Raises `UserError` only if the office is refused."""
        if self._asker:
            self._asker.cancel()
        while True:
            channel, settings = await self._keep_trying()
            last, self._channel = self._channel, channel
            if time.monotonic() > self._asked_at + 2 * ASK_SECONDS or not self.trusts(channel):
                may_be_slow = last and last.why_closed == NO_WITNESS
                await self.ask_around(LONGEST_GREETING_SECONDS if may_be_slow else None)
            if channel.peer.serial not in self.credentials.revoked:
                self._asker = asyncio.create_task(self._keep_asking(channel))
                if settings.is_current:
                    self.heard = settings.id, settings.ending
                    tell(Announced(settings))
                if self.state.kind == "unreachable":
                    self.be("connecting")
                return channel, settings
            channel.close()

    def trusts(self, channel: Channel) -> bool:
        """Tells whether that server may have tensors: another would have named it if revoked."""
        serial, since = channel.peer.serial, time.monotonic() - WITNESS_SECONDS
        words = [*self._answered_at.items(), *self._vouched_at.get(serial, {}).items()]
        has_word = any(at > since and self._may_speak(other, serial) for other, at in words)
        return has_word or not needs_witness(len(self.servers))

    def leaves_if_untrusted(self, channel: Channel) -> bool:
        """Comes before a hello, after which the job would count on this office to work."""
        if self.trusts(channel):
            return False
        channel.close(NO_WITNESS)
        self.commentary.say(f"Waiting, since {NO_WITNESS}.")
        self.served()  # so that it is soon back at the one server that answers
        return True

    def _may_speak(self, witness: str, serial: str) -> bool:
        return witness != serial and witness not in self.credentials.revoked

    async def ask_around(self, seconds: float | None = None) -> None:
        """Learns who has been revoked from two servers, since none would say so of itself.

        If all are asked and only one answers, that one may bring a second's word instead.
        """
        answers: dict[str, Servers] = {}
        reached: list[str] = []

        async def ask(address: str) -> bool:
            with suppress(ChannelClosed, TimeoutError):
                async with asyncio.timeout(seconds or self._patience):
                    with closing(channel := await self._dial(address, SERVERS_PATH)):
                        answer = await trade_revocations(channel, self._revocations)
                        answers[channel.peer.serial] = answer
                        reached.append(address)
            return len(answers) > 1

        untried = random.sample(self.servers, len(self.servers))
        asking: set[asyncio.Task[bool]] = set()
        try:
            while untried or asking or (reached and needs_witness(len(self.servers))):
                if untried:
                    asking.add(asyncio.create_task(ask(untried.pop())))
                elif reached and needs_witness(len(self.servers)):
                    asking.add(asyncio.create_task(self._ask_for_voucher(reached.pop(), seconds)))
                done, asking = await asyncio.wait(
                    asking, timeout=ASK_NEXT_SECONDS, return_when=asyncio.FIRST_COMPLETED
                )
                if any(task.result() for task in done):
                    break
        finally:
            for task in asking:
                task.cancel()
        if answers:
            self._asked_at = time.monotonic()
        self._answered_at |= dict.fromkeys(answers, self._asked_at)
        told = {each for answer in answers.values() for each in answer.revocations}
        root = self.credentials.root
        news = {each for each in told - self._revocations if each.is_signed_by(root)}
        gone = {each.address for each in news if each.serial not in self.credentials.revoked}
        self._revocations |= news
        self.credentials.revoked.update(each.serial for each in news)
        honest = [answers[serial] for serial in answers.keys() - self.credentials.revoked]
        if honest:
            self._named_release = max(each.release for each in honest)
            note_release(self.options.folder, self._named_release)
        self._note_servers([address for each in honest for address in each.addresses], gone)

    async def _ask_for_voucher(self, address: str, seconds: float | None) -> bool:
        challenge, asked_at = Challenge(secrets.token_bytes(16)), time.monotonic()
        with suppress(ChannelClosed, TimeoutError):
            async with asyncio.timeout(seconds or self._patience):
                with closing(channel := await self._dial(address, VOUCHER_PATH)):
                    voucher, serial = await ask_voucher(channel, challenge), channel.peer.serial
            signer = voucher.signer(self.credentials.root, serial, challenge)
            if signer and self._may_speak(signer, serial):
                self._vouched_at[serial] = {signer: asked_at}
                return True
        return False

    async def _keep_asking(self, channel: Channel) -> None:
        await asyncio.sleep(self._asked_at + ASK_SECONDS - time.monotonic())
        while not channel.closed:
            await self.ask_around(LONGEST_GREETING_SECONDS)  # behind the tensors
            if channel.peer.serial in self.credentials.revoked:
                channel.close("it has been revoked")
            await asyncio.sleep(ASK_SECONDS)

    def _note_servers(self, listed: list[str], gone: Collection[str] = ()) -> None:
        kept = [address for address in self.servers if address in listed or address not in gone]
        self.servers = list(dict.fromkeys([*kept, *listed])) or self.servers
        with suppress(UserError):  # a full disk must not stop the training
            remember_servers(self.options.folder, self.servers, self._revocations)

    async def _keep_trying(self) -> tuple[Channel, m.Settings]:
        replacement, kept, self._replacement, self._kept = self._replacement, self._kept, None, None
        if replacement and not replacement[0].closed:
            return replacement
        if kept:
            with suppress(ChannelClosed):
                return await self._take_greeting(kept, self.address)
        attempts = 0
        while True:
            attempts += 1
            try:
                greeted = await self._try_next()
                note_release(self.options.folder, self._named_release)
                return greeted
            except TurnedAway:
                known = len(self.credentials.revoked)
                await self.ask_around()
                if len(self.credentials.revoked) == known:  # or it may have been a revoked server
                    raise
            except OtherRelease as other:
                note_release(self.options.folder, other.release)
                self.commentary.say(upgrade_advice(other.release), gap=UPGRADE_NEWS_SECONDS)
                self.be("unreachable", upgrade_advice(other.release))
                note_trial(self.options.folder, "trying")  # it cannot train with these servers
                if not self._untried:  # servers upgrade one by one
                    await asyncio.sleep(UPGRADE_SECONDS * random.random())
            except ChannelClosed as closed:
                if attempts >= 2 * len(self.servers):
                    self.be("unreachable")
                    self.commentary.say(
                        f"No server answers ({closed.reason}). Still trying. If this lasts, run "
                        "`splitlap check`, or ask the operator whether the job has ended.",
                        topic="unreachable",
                    )

    async def replace_if_dead(self, channel: Channel) -> None:
        """Ends a silent connection as soon as a new one works.

        That is one to the same server, or to any other once the tier too would have given it up.
        A slow link or a busy server delays the new one too, so neither is taken for a dead one.
        """
        address = self.address

        def elsewhere() -> str:
            return random.choice([each for each in self.servers if each != address] or [address])

        tries = (
            self._replace_after(channel, lambda: DOUBT_SECONDS + 2 * channel.rtt, lambda: address),
            self._replace_after(channel, lambda: TIERS_SILENCE_SECONDS, elsewhere),
        )
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(each) for each in tries]
            await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            for task in tasks:
                task.cancel()

    async def _replace_after(
        self, channel: Channel, silence: Callable[[], float], where: Callable[[], str]
    ) -> None:
        while not channel.closed:
            if (wait := silence() - channel.silent_seconds) > 0:
                await asyncio.sleep(wait)
                continue
            heard, address = channel.bytes_received, where()
            with suppress(ChannelClosed, UserError):
                new, settings = await self.greet(address)
                if channel.bytes_received == heard and not channel.closed:
                    self._replacement, self.address = (new, settings), address
                    channel.close("it fell silent, and a new connection works")
                    return
                new.close("the first connection still works")
            await asyncio.sleep(DOUBT_GAP_SECONDS)

    async def keep_renewed(self) -> None:
        """Renews the certificate in time, since one connection may outlast it."""
        while True:
            await asyncio.sleep(RENEWAL_SECONDS)
            await renew_if_due(self.credentials, self.options.folder, self.options.proxy)

    async def _dial(self, address: str, path: str) -> Channel:
        return await dial(
            address,
            self.credentials,
            silence=SILENCE_SECONDS,
            proxy=self.options.proxy,
            max_mbps=self.options.max_mbps,
            path=path,
        )

    async def dial(self, address: str, path: str = "/") -> Channel:
        try:
            return await self._dial(address, path)
        except ChannelClosed as closed:
            failure = judged(closed, self.credentials, address)
            if failure.release:
                raise OtherRelease(failure) from closed
            if failure.refused:
                raise TurnedAway(failure.reason) from closed
            if failure.by_date:
                self.commentary.say(f"Trying another server: {failure.reason}.")
            raise failure from None

    async def greet(self, address: str, path: str = "/") -> tuple[Channel, m.Settings]:
        return await self._take_greeting(await self.dial(address, path), address)

    async def _take_greeting(self, channel: Channel, address: str) -> tuple[Channel, m.Settings]:
        try:
            settings = await channel.receive(FROM_SERVER)
        except asyncio.CancelledError:
            channel.close()
            raise
        if not isinstance(settings, m.Settings):
            channel.close("expected the job's settings")
            raise ChannelClosed("the server did not send the job's settings")
        if not set(settings.servers) <= set(self.servers):
            self._note_servers(settings.servers)
        if settings.servers and self.home not in settings.servers:  # it was revoked, or has moved
            self.home = address
        return channel, settings

    async def _try_next(self) -> tuple[Channel, m.Settings]:
        if not self._untried:
            self._untried = random.sample(self.servers, len(self.servers))
            self._untried.sort(key=lambda address: address != self.address)
        if self._failures:
            rounds = self._failures / len(self.servers)
            await asyncio.sleep(random.uniform(0, min(LONGEST_PAUSE_SECONDS, 0.1 + 0.2 * rounds)))
        self.address = self._untried.pop()
        self._failures += 1
        await renew_if_due(self.credentials, self.options.folder, self.options.proxy)
        began = time.monotonic()
        try:
            async with asyncio.timeout(self._patience):  # wait_for may swallow a cancellation
                greeted = await self.greet(self.address)
        except TimeoutError:
            # Another server will do as well, unless it is the link that is slow.
            self._patience = min(2 * self._patience, LONGEST_GREETING_SECONDS)
            raise ChannelClosed(f"{self.address} did not answer in time") from None
        self._patience = max(GREETING_SECONDS, 2 * (time.monotonic() - began))
        return greeted
