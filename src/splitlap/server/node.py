"""One server process: its door, and the tasks that go on across generations."""

import asyncio
import gc
import logging
import random
import time
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from contextlib import closing, suppress
from dataclasses import dataclass
from functools import lru_cache
from pathlib import Path
from typing import Any, NoReturn

import psutil
from msgspec.structs import asdict, replace

from splitlap import activity
from splitlap.errors import RunError, UserError
from splitlap.job import UNNAMED, Job, Local, job_number
from splitlap.job.selection import NOT_INCLUDED, includes
from splitlap.learning.early_layers import keeping_layers
from splitlap.learning.model_files import require_unchanged
from splitlap.learning.threads import executor, on_cores, use_cores
from splitlap.planning.pace import trip_tokens
from splitlap.protocol import messages as m
from splitlap.protocol import removal
from splitlap.protocol.generation import LEAVE_SECONDS
from splitlap.protocol.ledger import unsent
from splitlap.protocol.lifecycle import fetching
from splitlap.protocol.outage import NO_WITNESS, knows_roster
from splitlap.protocol.regrouping import CUT_OFF_SECONDS, may_wait
from splitlap.protocol.shard.effects import HangUp
from splitlap.protocol.status import ServerLoad
from splitlap.protocol.terms import Decline
from splitlap.server import peers
from splitlap.server.absentees import keep_reporting_commit, keep_telling, overhear
from splitlap.server.bequests import ANCHORS_PATH, bequeath, inherit, keep_bequeathing, keep_spares
from splitlap.server.collective import EXCHANGE_PATH
from splitlap.server.copies import Copies
from splitlap.server.defects import guard
from splitlap.server.engine import Engine
from splitlap.server.enrol import NO_REGISTRY, ServerIdentity, open_server, serve
from splitlap.server.gathering import Gathering
from splitlap.server.gpu import require_gpu
from splitlap.server.health import Health
from splitlap.server.lane_process import LaneLost
from splitlap.server.lanes import Lanes
from splitlap.server.loans import LOANS_PATH
from splitlap.server.member import FROM_CLIENT
from splitlap.server.model_check import require_checked
from splitlap.server.poller import first_of
from splitlap.server.reasons import Reasons
from splitlap.server.release import Release
from splitlap.server.resizing import keep_sized
from splitlap.server.revocations import ask_peers
from splitlap.server.supplies import Supplies
from splitlap.server.tier import Tier
from splitlap.server.upkeep import Upkeep
from splitlap.server.watch import ALIVE_SECONDS, NameTaken, Watch
from splitlap.server.witness import JobChanged
from splitlap.storage.checkpoints import RECORD_FILE, WEIGHTS_FILE, CheckpointStore
from splitlap.storage.commit import (
    ALIVE_LEASES,
    CHECKPOINTS_FOLDER,
    CLAIM_LEASES,
    Commit,
    is_approved,
)
from splitlap.storage.declines import add_decline, remove_decline
from splitlap.storage.events import LOG_NAME, BackgroundLog
from splitlap.storage.folder import occupy
from splitlap.storage.jobs import JobRegistry, job_path
from splitlap.storage.migration import read_record
from splitlap.storage.registry import RegistryUnavailable
from splitlap.storage.roster import Member
from splitlap.storage.sightings import note_place
from splitlap.text import counted
from splitlap.wire.channel import PIECE_BYTES, Channel, ChannelClosed
from splitlap.wire.connect import NoAddressYet
from splitlap.wire.credentials import Identity
from splitlap.wire.probe import after_probes
from splitlap.wire.sockets import leads_here, split_address
from splitlap.wire.transfer import FILES_PATH

CLIENT_SILENCE_SECONDS = 10.0
CUT_OFF_WAITS_SECONDS = 0.5
LATE_LOOK_SECONDS, PEERS_ASKED = 2.0, 3
LOAD_EVENT_SECONDS = 5.0
GIVE_WAY_SECONDS = 300.0
UNPREPARED = "it was not ready to train, and its own log says why"
UNVOUCHED = "it reaches only one server, for which no other could vouch. Let it reach them all"
ADDED_TOO_LATE = (
    "the job ended before this office reread its files, and has not learnt {} of its text. Ask the "
    "operator for `splitlap resume`, and run this again within a minute of it."
)
TROUBLES: dict[m.TroubleKind, str] = {
    "files": "it could not prepare its files",
    "model": "it could not get the base model",
    "detector": "it has no detector of names",
    "disk": "its disk is full",
    "memory": "it ran out of memory",
    "other": "of an error on its box",
}

_log = logging.getLogger(__name__)
# Among thousands of offices, a few decodings in a row would stop the loop for as long as a death.
_record_of = lru_cache(maxsize=2)(read_record)


@dataclass(frozen=True)
class ServerOptions:
    invite: Path
    folder: Path
    listen: str | None
    model: Path | None
    lanes: Lanes
    device: str
    cores: int = 1
    drains: bool = False  # a first cancellation is a planned stop, and the tier saves before it


async def run_server(options: ServerOptions) -> None:
    """Serves one job, until it is cancelled or raises `JobChanged`."""
    use_cores(1)
    asyncio.get_running_loop().set_default_executor(executor("tasks", 1, threads=8))
    identity = open_server(options.invite)
    with occupy(options.folder):
        watch = await _first_look(identity, options.folder, options.listen)
        identity.note_start()
        with suppress(RegistryUnavailable):  # commands then wait for a server's word
            await asyncio.to_thread(note_place, identity.registry)
        await _write_sightings(watch)
        try:
            with closing(BackgroundLog(watch.folder / LOG_NAME)) as log:
                await _serve_job(options, watch, log)
        except (UserError, NoAddressYet, LaneLost, asyncio.CancelledError) as error:
            reason = str(error) or "it was told to stop"
            identity.sightings.note(identity.name, event="left", reason=reason)
            await _write_sightings(watch)
            raise


async def _write_sightings(watch: Watch) -> None:
    if not watch.obstacle:
        with suppress(RegistryUnavailable):
            await asyncio.to_thread(watch.server.sightings.write)


async def _serve_job(options: ServerOptions, watch: Watch, log: BackgroundLog) -> None:
    identity, supplies = watch.server, Supplies(watch, options.folder, options.model)
    node = Node(watch, log, supplies, options.lanes, options.folder)
    host, port = split_address(options.listen or identity.address)
    listener = await serve(identity, host, port, node.handle, _silence)
    _log.info(
        "%s is listening on %s:%d, for job %d.",
        identity.name,
        host,
        port,
        job_number(watch.commit.job),
    )

    async def train() -> None:
        if options.device != "cpu":  # before the job is resolved for a GPU's speed
            await asyncio.to_thread(require_gpu, RunError)
        with activity.doing("model"):
            folder = await supplies.base()
            if not watch.commit.start:
                await supplies.start()
        with activity.doing("check"):
            checked = watch.registry, folder, node.model, watch.job
            await on_cores(options.cores, require_checked, *checked)
        log.write("reached", watch.commit.generation, point="model")
        with keeping_layers():
            await node.gathering.run(folder, options.cores, options.device)
            log.write("reached", watch.commit.generation, point="decision")
            with activity.doing("layers"):
                given = watch.job, options.device, options.lanes, supplies.start
                engine = await asyncio.to_thread(Engine, folder, node.model, *given)
                await engine.load(watch.job)
                await asyncio.to_thread(require_unchanged, node.model, folder)
        log.write("reached", watch.commit.generation, point="layers")
        gc.freeze()  # a collection would otherwise stop the loop to walk all of torch
        await node.tier.run(engine)

    serving = asyncio.create_task(
        first_of(
            train(),
            node.keep_looking(),
            node.keep_reporting(),
            node.keep_noting(),
            node.upkeep.run(),
            node.health.run(),
            supplies.keep_all(),
            keep_telling(watch),
            keep_bequeathing(node.tier.anchors, watch, node.is_member),
            keep_spares(node.tier.anchors, watch, node.is_member, node.offices_at_work),
            keep_sized(watch, node.tier.accounts),
        )
    )
    try:
        await asyncio.shield(serving)
    except asyncio.CancelledError:
        if options.drains:
            await first_of(node.leave(), asyncio.wait([serving]))
            listener.close()  # or it might inherit from one that stops with it
            await bequeath(node.tier.anchors, watch)
        raise
    finally:
        serving.cancel()
        await asyncio.gather(serving, return_exceptions=True)
        listener.close()
        node.log_load()


async def _first_look(identity: ServerIdentity, folder: Path, listen: str | None = None) -> Watch:
    reasons, warning = Reasons(), asyncio.create_task(keep_reporting_commit(identity, folder))
    try:
        while True:
            try:
                await ask_peers(identity, folder)
                return await asyncio.to_thread(Watch, identity, folder)
            except (RegistryUnavailable, JobChanged) as error:
                reasons.say(f"Waiting for the registry: {error}")
                if isinstance(error.__cause__, NameTaken):
                    await _give_way(identity, listen or identity.address)
                else:
                    await overhear(identity, listen or identity.address)
                await asyncio.sleep(1)
    finally:
        warning.cancel()


async def _give_way(identity: ServerIdentity, listen: str) -> None:
    """Waits until the name is free. If the address is the other's, that one may only be paused.

    Not for ever, since some routers let no machine call its own outer address. If the address leads
    here, it claims the name.
    """
    key, held_at = ALIVE_LEASES + identity.name, time.monotonic()
    while time.monotonic() < held_at + GIVE_WAY_SECONDS:
        with suppress(RegistryUnavailable):
            if await asyncio.to_thread(identity.roster.objection, identity.credentials.identity):
                return  # and the next look says why
            is_here = await leads_here(identity.address, listen)
            if key in await asyncio.to_thread(identity.registry.holders, key):
                held_at = time.monotonic()
                if is_here:
                    claim = CLAIM_LEASES + identity.name, identity.sightings.process, ALIVE_SECONDS
                    await asyncio.to_thread(identity.registry.hold, *claim)
            elif is_here:
                return
        await asyncio.sleep(1)


def _silence(peer: Identity) -> float:
    return peers.SILENCE_SECONDS if peer.role == "server" else CLIENT_SILENCE_SECONDS


class Node:
    def __init__(
        self, watch: Watch, log: BackgroundLog, supplies: Supplies, lanes: Lanes, folder: Path
    ) -> None:
        self.watch, self.log, self.model, self._lanes = watch, log, supplies.model, lanes
        self._supplies = supplies
        self._lanes_memory = 0
        self.gathering = Gathering(watch, self._write_event)
        store = CheckpointStore(watch.folder / CHECKPOINTS_FOLDER)
        self.copies = Copies(watch.server.credentials, store, self._write_event)
        self.upkeep = Upkeep(watch, self.copies, folder)
        self.health = Health(watch, self.copies, folder)
        supplies.to_spare = self.health.bytes_to_spare
        self.tier = Tier(watch, self.copies, log, self._track, self.health.disk_hangs)
        self._channels: dict[Channel, float] = {}  # with the time at which each was let in
        self._sightings = watch.server.sightings
        self._arrived: dict[Channel, str] = {}  # offices that came to train, and why each may leave
        self._left_between_jobs: set[str] = set()
        self._training: set[Channel] = set()
        self._client_bytes = 0  # of connections that have closed
        self._load = ServerLoad()

    async def handle(self, channel: Channel) -> None:
        if channel.peer.role == "server" and channel.path.startswith(EXCHANGE_PATH):
            self.tier.meeting.admit(channel)
            return
        self._track(channel)
        with suppress(ChannelClosed):
            if channel.path == FILES_PATH:
                await self._from_disk(channel, self._supplies.serve(channel))
                return
            if channel.peer.role == "server" and channel.path.startswith(LOANS_PATH):
                if self.tier.member:
                    with guard(self.tier.member.poller.fail):
                        await self.tier.member.loans.serve(channel)
                return
            if channel.peer.role == "server" and channel.path == ANCHORS_PATH:
                await inherit(channel, self.tier.anchors, self.watch, self.is_member)
                return
            if channel.peer.role == "client":
                try:
                    is_kept = False
                    while await self._serve_office(channel, is_kept):
                        is_kept = True
                finally:
                    self._note_departure(channel)
                return
            match await channel.receive(peers.DECODER):
                case peers.Join() as join if channel.peer.role == "server":
                    await self.tier.welcome(channel, join)
                case peers.Get() as request:
                    await self.upkeep.copies_of(request.reference).serve(channel, request)
                case peers.AskCopies() as question:
                    await self._from_disk(channel, self._tell_copies(channel, question))
                case peers.TellKnown() as news:
                    self._doubt(news.members)
                    self.watch.hear(channel.peer.serial, news)
                    self.tier.hear_of(news.job, news.generation)
                    await self.watch.keep_revocations()
                case peers.Leave() if channel.peer.role == "operator":
                    await self.leave()
                    await bequeath(self.tier.anchors, self.watch)
                    channel.send(peers.Leave())
                case peers.AskStatus(tries_write):
                    refused = tries_write and await self.watch.is_refused_writes()
                    status = self.tier.notices.status
                    channel.send(peers.TellStatus(status, self.watch.obstacle, refused))

    async def _from_disk(self, channel: Channel, answering: Coroutine[Any, Any, None]) -> None:
        """The operator allows long for a transfer, so it is let go if this disk hangs."""
        if channel.peer.role == "operator":
            await first_of(answering, self.health.disk_hangs.wait())
        else:
            await answering

    async def _tell_copies(self, channel: Channel, question: peers.AskCopies) -> None:
        if question.supply:
            await self._supplies.secure(question.supply)
        with suppress(TimeoutError):
            channel.send(await self.upkeep.answer(question))

    def is_member(self) -> bool:
        return self.tier.member is not None

    def offices_at_work(self) -> set[str]:
        sessions = self.tier.member.shard.sessions.values() if self.tier.member else ()
        return {each.client for each in sessions if not each.is_down_to_reserve}

    async def leave(self) -> None:
        if self.tier.member:
            _log.info("Leaving once the tier has saved its work, within %d s.", LEAVE_SECONDS)
        await self.tier.leave()
        for channel in self._arrived:
            channel.close("the server is leaving")

    def _greet(self, channel: Channel, job: Job, commit: Commit, resolved: bool = True) -> None:
        # An office is never told a path to read.
        name = "" if Path(job.model.name).is_absolute() else job.model.name
        own, servers = job.for_client(channel.peer.name), list(self.watch.roster.servers.values())
        told = replace(own, model=replace(own.model, name=name, start_from=None), local=Local())
        model, ending = commit.model or self.model, commit.ending
        settings = m.Settings(told, model, servers, commit.resumed_at, resolved, commit.job, ending)
        settings = replace(settings, is_included=includes(job, channel.peer.name))
        settings = replace(settings, marks_feedback=self.watch.server.upgraded.is_set())
        if removed := self.watch.roster.removed:
            names = removal.known_teachers(job, commit)
            settings = replace(settings, is_withdrawn=bool(removal.among(removed, names)))
        if not self._is_in_touch:
            settings = replace(settings, servers=[], is_current=self.tier.member is not None)
        channel.send(settings)

    @property
    def _is_in_touch(self) -> bool:
        return time.monotonic() < self.watch.seen_at + CUT_OFF_SECONDS

    async def _serve_office(self, channel: Channel, is_kept: bool = False) -> bool:
        """Greets the office and serves its request. Returns whether a regrouping cut that short."""
        while not (self._is_in_touch or self.watch.obstacle or self.tier.member or channel.closed):
            await asyncio.sleep(CUT_OFF_WAITS_SECONDS)  # a slow look is under way
        for earlier in self.watch.other_jobs:
            if channel.path == job_path(job_number(earlier.commit.job)):
                await self._serve_earlier(channel, earlier.job, earlier.commit)
                return False
        job, commit, resolved = self.watch.job, self.watch.commit, self.gathering.over.is_set()
        self._greet(channel, job, commit, resolved)
        while isinstance(request := await after_probes(channel, FROM_CLIENT), m.Arrive):
            if request.activity or self._arrived.get(channel) != "":  # or it was kept, and is known
                self._note_arrival(channel, request)
            if channel.peer.name in self.watch.declines:
                await self._record(remove_decline, channel.peer.name)
        if channel in self._arrived:
            self._arrived[channel] = ""
        match request:
            case m.Introduce() | m.Hello() if not includes(job, channel.peer.name):
                channel.send(m.Refused(NOT_INCLUDED))
            case m.Introduce(profile) if not resolved:
                with suppress(RegistryUnavailable):
                    profile = replace(profile, trip_tokens=trip_tokens(job))
                    await self.gathering.introduce(channel.peer.name, profile)
                    return await self._serve_office(channel)
            case m.Hello() as hello if resolved:
                if not is_kept or hello.too_long.chats:
                    self._sightings.note(channel.peer.name, too_long=hello.too_long, job=commit.job)
                return await self._take_on(channel, hello, job, commit.resumed_at, is_kept)
            case _:
                with suppress(RegistryUnavailable):
                    await self._serve_errand(channel, request, job, commit)
        return False

    async def _serve_earlier(self, channel: Channel, job: Job, commit: Commit) -> None:
        self._greet(channel, job, commit)
        if await channel.receive(FROM_CLIENT) == m.Fetch(commit.job):
            with suppress(RegistryUnavailable):
                await self.watch.confirmed_commit()  # or that job may have been resumed
                await self._send_weights(channel, job, commit)

    async def _serve_errand(
        self, channel: Channel, request: m.Message, job: Job, commit: Commit
    ) -> None:
        """Serves an office that has not come to train."""
        name = channel.peer.name
        match request:
            case m.Fetch(commit.job):
                commit = await self.watch.confirmed_commit()
                await self._send_weights(channel, self.watch.job, commit)
            case m.AskAccount():
                await self._send_account(channel)
            case m.Trouble(_, objection) if objection:
                self._sightings.note(name)
                decline = Decline(objection, job.train.most_passes)
                is_known = self.watch.declines.get(name) == objection
                if is_known or await self._record(add_decline, name, decline):
                    channel.send(m.Refused("this office has declined the job."))
            case m.Trouble(kind, too_long=too_long):
                if too_long.chats:
                    self._sightings.note(name, too_long=too_long, job=commit.job)
                # With no process, a late word of its departure from another server is passed over.
                self._sightings.note(name, event="failed", reason=TROUBLES[kind], process="")
            case m.Leave(True) if not self.watch.server.current.is_set():
                channel.send(m.Refused(m.REMOVAL_TOO_EARLY))
            case m.Leave(removes_text):
                roster = self.watch.server.roster
                self._channels.pop(channel, None)  # so that the answer is not cut off
                if removes_text:  # first, since an office that has left cannot ask again
                    await asyncio.to_thread(roster.note_removal, name, "office")
                await asyncio.to_thread(roster.leave, name)
                left = m.REMOVAL_NOTED if removes_text else "this office has left the job."
                channel.send(m.Refused(left))

    async def _record(self, write: Callable[..., None], *arguments: object) -> bool:
        """Writes to the job's keys and reads them again. Returns whether the registry answered."""
        try:
            await asyncio.to_thread(write, self.watch.registry, *arguments)
            await self.watch.look()
        except (RegistryUnavailable, JobChanged):
            return False
        return True

    async def _await_generation(self, channel: Channel, is_kept: bool) -> None:
        """Returns once this server is a member, or the office had better try another."""
        began = hoped_at = time.monotonic()
        while True:
            try:
                async with asyncio.timeout(CUT_OFF_WAITS_SECONDS):
                    await self.tier.wait()
                now = time.monotonic()
            except TimeoutError:
                now = hoped_at = time.monotonic()
            if self.tier.member or self.watch.commit.ending or channel.closed:
                return
            if not may_wait(now - began, is_kept, self._is_in_touch, now - hoped_at):
                return
            if now > hoped_at:
                await asyncio.sleep(CUT_OFF_WAITS_SECONDS)

    async def _take_on(
        self, channel: Channel, hello: m.Hello, job: Job, resumed_at: float, is_kept: bool
    ) -> bool:
        """Serves the office's session, or gives no answer, so that it tries another server.

        Returns whether the connection is kept for another session.
        """
        came_early = is_kept or self.tier.member is None
        await self._await_generation(channel, is_kept)
        member = self.tier.member
        if member is None:
            if self.watch.commit.ending:
                with suppress(RegistryUnavailable):
                    await self._tell_ending(channel, hello, job)
            else:
                channel.close(m.NOT_READY)
        elif self.watch.server.turns_away(channel.release):
            pass  # it connected before the upgrade was finished, and its next call is told
        elif self.watch.commit.resumed_at != resumed_at:
            pass  # after a recovery, the ids of the blocks that it has may name others
        elif hello.generation > member.generation:
            pass  # its ledger may lack steps that the office knows to be saved
        elif not (hello.generation or self._is_in_touch):
            pass  # neither this server nor a new process can know of a later generation's saves
        elif not knows_roster(self.watch.seen_at, time.monotonic()):
            channel.close(NO_REGISTRY)
        elif came_early and hello.home in self.tier.other_addresses:
            # After an outage, the offices wait at whichever servers were first to listen.
            channel.send(m.Redirect(hello.home))
        elif member.job == job:
            session = member.serve(channel, hello)
            del member  # its memory must not wait for the office's answer to a regrouping
            return await self._train(channel, session)
        return False

    async def _train(self, channel: Channel, session: Awaitable[HangUp | Release | None]) -> bool:
        self._training.add(channel)
        try:
            end = await session
            if isinstance(end, Release):
                await end.skip_to_answer(FROM_CLIENT)
                return True
        finally:
            self._training.remove(channel)
        if end and isinstance(end.last_words, m.Refused):
            self._arrived.pop(channel, None)
            self.watch.server.note_refusal(channel.peer, channel.address, end.reason)
        elif end and channel in self._arrived:
            self._arrived[channel] = end.reason
        return False

    async def _tell_ending(self, channel: Channel, hello: m.Hello, job: Job) -> None:
        commit = await self.watch.confirmed_commit()  # it will exit, and a resume may be new
        if not (commit.final and commit.ending):
            return
        is_teacher = channel.peer.name in (commit.teachers or ())
        if commit.lacks_scores and is_teacher and self.watch.server.current.is_set():
            await self.watch.call_for_scores()
            return
        may_add = hello.rereads.added or hello.may_reread
        if commit.ending == "complete" and commit.start and may_add:
            if not (files := await self.copies.lend(commit.start)):
                return
            record, epochs = _record_of(files[RECORD_FILE]), job.train.epochs
            account = record.accounts.get(channel.peer.name)
            is_other = account and not account.leads_to(
                hello.digest, hello.per_epoch, hello.rereads
            )
            if account and is_other and hello.may_reread:  # only then can it tell what is unlearnt
                channel.send(m.OtherText(account))
                return
            if (
                account
                and hello.rereads.added
                and (left := len(unsent(account.after(hello.rereads, epochs), epochs)))
            ):
                channel.send(m.Refused(ADDED_TOO_LATE.format(counted(left, "step"))))
                return
        answers = commit.final.answers_by_office().get(channel.peer.name)
        channel.send(m.Ended(commit.ending, answers))

    def _note_arrival(self, channel: Channel, arrival: m.Arrive) -> None:
        self._arrived[channel] = UNPREPARED
        self._left_between_jobs.discard(channel.peer.name)
        fields = {"event": "came", "process": self._sightings.process, **asdict(arrival)}
        self._sightings.note(channel.peer.name, **fields)

    def _note_departure(self, channel: Channel) -> None:
        reason, name = self._arrived.pop(channel, None), channel.peer.name
        is_back = any(each.peer.name == name for each in self._arrived)
        if reason is None or is_back:
            return
        if self.watch.commit.ending:  # between jobs, each office comes and goes every few seconds
            self._left_between_jobs.add(name)
            return
        if channel.was_told(NO_WITNESS):
            reason = UNVOUCHED
        reason = reason or channel.why_closed.replace("the peer", "it") or "no server took it on"
        self._sightings.note(name, event="left", reason=reason)

    async def keep_noting(self) -> NoReturn:
        name = self.watch.server.name
        self._sightings.note(name, event="came", activity=(noted := activity.current()))
        while True:
            if (doing := activity.current()) != noted:
                self._sightings.note(name, activity=(noted := doing))
            for channel in self._arrived:
                self._sightings.note(channel.peer.name)
            while self._left_between_jobs and not self.watch.commit.ending:
                office = self._left_between_jobs.pop()
                self._sightings.note(office, event="left", reason="no job was running")
            self._sightings.note(name)
            await _write_sightings(self.watch)
            await asyncio.sleep(1)

    async def _send_account(self, channel: Channel) -> None:
        """Sends the office's saved account, or gives no answer, so that it asks another server."""
        commit = await self.watch.confirmed_commit()
        is_over = commit.final and commit.final.ending != "stopped"
        if is_over or not commit.start:
            channel.send(m.TellAccount(None))
        elif files := await self.copies.lend(commit.start):
            record = _record_of(files[RECORD_FILE])
            channel.send(m.TellAccount(record.accounts.get(channel.peer.name)))

    async def _send_weights(self, channel: Channel, job: Job, commit: Commit) -> None:
        reference, refusal = commit.preferred, fetching.refusal(job, commit, channel.peer.name)
        if reference and refusal == fetching.UNAPPROVED:  # an earlier job's commit may be old
            registry = JobRegistry(self.watch.server.registry, commit.job)
            if await asyncio.to_thread(is_approved, registry, reference):
                refusal = ""
        removed = (await asyncio.to_thread(self.watch.server.roster.read)).removed
        if refusal:
            channel.send(m.Refused(refusal))
        elif reference and (files := await self.upkeep.copies_of(reference).lend(reference)):
            record = _record_of(files[RECORD_FILE])
            if removal.among(removed, removal.teachers(job, commit, record)):
                channel.send(m.Refused(removal.WITHDRAWN))
                return
            earlier, own = removal.inherited(job, commit), {channel.peer.name, *record.steps}
            names = _names_for(
                channel.peer.name, dict.fromkeys(earlier - {UNNAMED}, -1) | record.steps
            )
            steps = {names[x]: record.candidate.steps.get(x, 0) for x in names if x in own}
            unlearnt = {names[office]: x for office, x in commit.unlearnt(record).items()}
            before = tuple(sorted(names.get(office, UNNAMED) for office in earlier))
            about = steps, record.older_split, dict(sorted(unlearnt.items())), before
            recited = commit.recited(record, job)
            whole = m.Weights(reference.number, files[WEIGHTS_FILE], *about, recited)
            await send_in_pieces(channel, whole)

    async def keep_looking(self) -> None:
        """Follows the registry, and ends the connections of anyone who has been revoked."""
        await first_of(
            self._follow_registry(), self._follow_peers(), self._follow_claims(), self._shut_out()
        )

    async def _shut_out(self) -> NoReturn:
        """Lets the offices go while any of them may have been revoked unheard."""
        while True:
            if not knows_roster(self.watch.seen_at, time.monotonic()):
                for channel in self._training:
                    channel.close(NO_REGISTRY)
            await asyncio.sleep(CUT_OFF_WAITS_SECONDS)

    async def _follow_claims(self) -> NoReturn:
        while True:
            await asyncio.sleep(ALIVE_SECONDS / 2)
            await self.watch.yield_name()

    def _doubt(self, told: Iterable[Member]) -> None:
        ended = self.watch.server.roster.doubt(told)
        for channel in self._channels:
            if channel.peer.name in ended and not channel.closed:
                channel.close("no longer a member")

    async def _follow_peers(self) -> NoReturn:
        """Asks other servers who has been revoked, while this one trains without the registry."""
        server = self.watch.server

        async def ask(address: str) -> None:
            self._doubt((await server.ask_peer(address)).members)

        async with asyncio.TaskGroup() as asking:
            while True:
                await asyncio.sleep(1)
                is_late = time.monotonic() > self.watch.seen_at + LATE_LOOK_SECONDS
                if self.tier.member and (is_late or self.watch.obstacle):
                    others = [*{*self.watch.roster.servers.values()} - {server.address}]
                    for address in random.sample(others, min(PEERS_ASKED, len(others))):
                        asking.create_task(ask(address))

    async def _follow_registry(self) -> NoReturn:
        reasons, began = Reasons(), time.monotonic()
        while True:
            reasons.say(self.watch.obstacle)
            await asyncio.sleep(began + 1 - time.monotonic())
            began = time.monotonic()
            with suppress(RegistryUnavailable):
                await self.watch.look()
                self.tier.announce()
                roster = self.watch.roster
                if not roster.allows(self.watch.server.credentials.identity):
                    raise UserError(
                        "this server was revoked or invited again. Use its newest invite."
                    )
                for channel, since in self._channels.items():
                    if since < began and not roster.allows(channel.peer):
                        channel.close("no longer a member")

    async def keep_reporting(self) -> NoReturn:
        logged_at = 0.0
        while True:
            await asyncio.sleep(1)
            for channel in [each for each in self._channels if each.closed]:
                del self._channels[channel]
                self._client_bytes += _client_traffic(channel)
            if self.tier.member is not None:
                with guard(self.tier.member.poller.fail):
                    self._load = self.tier.member.report(self._wire_bytes(), self._memory())
            if (
                time.monotonic() - logged_at > LOAD_EVENT_SECONDS
                and self.watch.commit.final is None
            ):
                logged_at = time.monotonic()
                self._lanes_memory = await asyncio.to_thread(lambda: self._lanes.own_memory)
                self.log_load()

    def log_load(self) -> None:
        self._write_event(
            "load",
            wire_bytes=self._wire_bytes(),
            rss_bytes=self._memory(),
            held_bytes=self._load.held_bytes,
            peak_held_bytes=self._load.peak_held_bytes,
            busy_share=round(self._load.busy_share, 3),
            seconds_per_micro_batch=round(self._load.seconds_per_micro_batch, 6),
            cpu_seconds=round(time.process_time(), 1),
            **(self.tier.member.timings() if self.tier.member else {}),
        )

    def _memory(self) -> int:
        return int(psutil.Process().memory_info().rss) + self._lanes_memory

    def _wire_bytes(self) -> int:
        return self._client_bytes + sum(map(_client_traffic, self._channels))

    def _track(self, channel: Channel) -> None:
        self._channels[channel] = time.monotonic()

    def _write_event(self, event: str, **fields: object) -> None:
        self.log.write(event, self.watch.commit.generation, **fields)
        self.log.flush()


async def send_in_pieces(channel: Channel, whole: m.Weights) -> None:
    for start in range(0, len(whole.payload) + 1, PIECE_BYTES):  # a short piece marks the end
        piece = whole.payload[start : start + PIECE_BYTES]
        about = whole if len(piece) < PIECE_BYTES else m.Weights(whole.checkpoint, b"")
        await channel.send_and_wait(replace(about, payload=piece))


def _names_for(office: str, steps: dict[str, int]) -> dict[str, str]:
    """Numbers the other offices, the largest first."""
    others = sorted(steps.keys() - {office}, key=lambda name: (-steps[name], name))
    return {office: office} | {name: f"another office ({at})" for at, name in enumerate(others, 1)}


def _client_traffic(channel: Channel) -> int:
    return channel.bytes_sent + channel.bytes_received if channel.peer.role == "client" else 0
