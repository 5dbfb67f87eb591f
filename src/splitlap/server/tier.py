"""One server across generations: carries out what the rules in `protocol/generation.py` decide."""

import asyncio
import logging
import random
import time
from collections import deque
from collections.abc import Awaitable, Callable, Collection, Coroutine
from contextlib import ExitStack, closing, suppress
from functools import partial
from typing import Any

from splitlap.job import Job
from splitlap.protocol import failover_messages as f
from splitlap.protocol.effects import Effect, Log
from splitlap.protocol.generation import LEASE_SECONDS, Failover
from splitlap.protocol.ledger import Account, Record
from splitlap.protocol.messages import Ended, Message
from splitlap.protocol.salvage import Origin, Unsaved
from splitlap.protocol.shard import kept
from splitlap.protocol.tier_messages import Copied, Report
from splitlap.server import peers
from splitlap.server.collective import CollectiveError, Meeting
from splitlap.server.committer import (
    Committer,
    newest_files,
    open_generation,
    regrouping_status,
    require_workable,
)
from splitlap.server.copies import Copies, Files, without_tensors
from splitlap.server.defects import defect_of, guard
from splitlap.server.engine import Engine
from splitlap.server.health import HUNG
from splitlap.server.member import Member
from splitlap.server.peers import Begin
from splitlap.server.poller import Poller, first_of
from splitlap.server.resizing import require_cover, require_rank
from splitlap.server.salvaging import (
    AtMerge,
    Salvaged,
    last_origin,
    lines_up_to,
    make_offer,
    origin_of,
    shared_out,
    superseded_by,
)
from splitlap.server.scored_weights import Unfinished
from splitlap.server.supplies import NotSupplied
from splitlap.server.watch import GenerationOver, Notices, Watch
from splitlap.storage.checkpoints import Reference
from splitlap.storage.commit import HEAD_FILE, LEADER_LEASE, STATUS_FILE, Commit
from splitlap.storage.contents import Contents
from splitlap.storage.events import BackgroundLog, keep_stranded
from splitlap.storage.profiles import read_offices
from splitlap.storage.registry import RegistryUnavailable
from splitlap.text import printable
from splitlap.wire.channel import Channel, ChannelClosed
from splitlap.wire.connect import dial

DIAL_SECONDS = 2.0
SLOWEST_STEP_BYTES_A_SECOND = 5e6  # of weights: how long a server may compute between exchanges

_log = logging.getLogger(__name__)


class Tier:
    _engine: Engine
    _poller: Poller

    def __init__(
        self,
        watch: Watch,
        copies: Copies,
        log: BackgroundLog,
        track: Callable[[Channel], None],
        disk_hangs: asyncio.Event,
    ) -> None:
        self._disk_hangs = disk_hangs
        self.watch, self.copies, self.log, self._track = watch, copies, log, track
        self.name, self.meeting = (
            watch.server.name,
            Meeting(watch.server.credentials, watch.commit.job),
        )
        self._path = f"/{watch.commit.job}"  # so that a server of another job cannot join
        self.member: Member | None = None
        self.other_addresses: set[str] = set()  # of its fellow members
        self.notices = Notices(watch)
        self._rules = Failover(self.name, "", self._view(), time.monotonic())
        self._invited_to = watch.commit.generation  # at first, the one that it came too late for
        self._change = asyncio.Event()
        self._left = asyncio.Event()
        self.anchors = kept.Kept()  # which it may inherit while its engine loads
        self._releases: set[asyncio.Future[None]] = set()  # of the leader's lease, under way
        self._unsaved: Unsaved[AtMerge] | None = None  # of its last generation
        self._unfinished: Unfinished | None = None  # likewise
        self._defect: tuple[Origin, str] = (), ""  # the last, with the generation that it ended
        self._untrained: Contents | None = None  # until the first checkpoint: drawing it is slow
        self._sealed: tuple[Origin, peers.Sealed] | None = None  # the last that it has heard of
        # What lasts until the next `End`.
        self._origin: Origin | None = None  # of the generation that it takes part in
        self._offered: Salvaged | None = None
        self._links: dict[str, Channel] = {}  # the leader's to the others, or the one to the leader
        self._tasks: set[asyncio.Task[None]] = set()
        self._cleanup = ExitStack()
        self._committer: Committer | None = None
        self._prepared: tuple[Job, Contents] | None = None
        self._early: deque[tuple[str, Message]] = deque()  # came before all had met
        self._stranded: dict[str, bytes] = {}  # members' log lines, for the open checkpoint

    def accounts(self) -> dict[str, Account]:
        """Returns the offices' accounts, or none unless this server leads."""
        return self._committer.leader.directory.accounts if self._committer else {}

    async def run(self, engine: Engine) -> None:
        """Runs generations until it is cancelled, or meets an error that no new one would mend."""
        await asyncio.to_thread(engine.size_room, self.copies.room, self.watch.job)
        self._engine, self._rules.model = engine, engine.fingerprint
        engine.anchors = self.anchors
        self._poller, self.watch.is_loading = Poller(self._poll), False
        try:
            await first_of(self._poller.failure(), engine.lanes.watch_for_hangs())
        finally:
            self._poller.stop()
            self._rules.end("", time.monotonic())  # so that it takes nobody on
            self._clear_away()

    async def leave(self) -> None:
        """Asks the tier to commit its work and go on without this server, in `LEAVE_SECONDS`."""
        self._left.clear()
        self._rules.leave(time.monotonic())
        if self._rules.model:  # or else it is still loading
            self._poller.now()
            await self._left.wait()
        if self._releases:
            await asyncio.wait(self._releases, timeout=LEASE_SECONDS)

    async def welcome(self, channel: Channel, join: f.Join) -> None:
        """Serves another server that has dialled this one as its leader."""
        name = channel.peer.name
        if channel.path != self._path:
            return
        if name in self._links:
            self._lose(name, "it connected again")
        if not self._rules.joined(name, join, time.monotonic()):
            return
        self._links[name], channel.limit = channel, peers.LARGEST_MESSAGE
        self._poller.soon()
        try:
            while True:  # a link that is closed here gives no more messages
                message = await channel.receive(peers.DECODER)
                with guard(self._fail):
                    self._from_server(name, message)
        except ChannelClosed as closed:
            if self._links.get(name) is channel:
                self._lose(name, closed.reason)

    async def wait(self) -> None:
        """Waits until this server is a member, the job ends, or the others go on without it."""
        while (
            self.member is None
            and not self.watch.commit.ending
            and self.watch.commit.generation <= self._invited_to
            and not self._rules.is_kept_out
        ):
            await self._change.wait()

    def hear_of(self, job: str, generation: int) -> None:
        """Ends this server's generation if that is a later one, since it could never commit."""
        if self.member and job == self.watch.commit.job and generation > self.member.generation:
            self._rules.end("another server has become the leader", time.monotonic())

    def announce(self) -> None:
        self._change.set()
        self._change = asyncio.Event()

    def sources(self, reference: Reference | None, near: Collection[str]) -> dict[str, str]:
        """Orders the servers to ask for a checkpoint. Holders are shuffled, to share the load."""
        servers, kept = self.watch.roster.servers, self.watch.commit.checkpoints
        holders = {name for each in kept if each.reference == reference for name in each.holders}
        others = servers.keys() - {self.name}
        order = sorted(others, key=lambda x: (x not in near, x not in holders, random.random()))
        return {name: servers[name] for name in order}

    # The rules.

    def _view(self) -> f.View:
        watch, commit, roster = self.watch, self.watch.commit, self.watch.roster
        return f.View(
            servers=roster.servers,
            clients=watch.offices,
            dismissed=watch.not_awaited,
            alive=watch.alive_names,
            generation=commit.generation,
            leader=commit.leader,
            job=watch.job,
            stop_requested=watch.stop_requested,
            ended=commit.ending is not None,
            seen_at=watch.seen_at,
            obstacle=watch.obstacle,
            unwritten_since=watch.unwritten_since,
            sites=roster.sites,
            is_full=watch.is_full,
            is_unsaved=commit.running,
            upgraded=watch.server.upgraded.is_set(),
            current=watch.server.current.is_set(),
            resume=commit.orders.resume,
        )

    def _poll(self, now: float) -> None:
        self._rules.view = self._view()
        self._rules.checkpoint_bytes = self.copies.room.checkpoint_bytes
        self._engine.anchors.keep_only(self.watch.offices)  # even while no generation runs
        effects: list[Effect] = []
        with guard(self._fail):
            effects = self._rules.poll(now)
        for effect in effects:
            with guard(self._fail):
                self._carry_out(effect)

    def _fail(self, error: BaseException) -> None:
        """Ends the generation for a defect of its rules, and the process for any other error."""
        if not (self._origin and (defect := defect_of(error))):
            self._poller.fail(error)
            return
        _log.error("This is a bug of splitlap. Please report it.", exc_info=error)
        self._defect = self._origin, f"{defect} on {self.name}"
        self._clear_away()
        self._rules.end(f"this server's rules raised {defect}", time.monotonic())
        self._poller.soon()

    def _carry_out(self, effect: Effect) -> None:
        match effect:
            case Log(event, fields):
                self.log.write(event, self.watch.commit.generation, **fields)
            case f.Campaign(stands):
                self._spawn(self._campaign(stands))
            case f.Renew(inquires):
                self._spawn(self._renew(inquires))
            case f.Release(holder):
                self._resign(holder)
            case f.Follow(leader, join):
                self._spawn(self._follow(leader, join))
            case f.Knock(server):
                self._spawn(self._knock(server))
            case f.Prepare():
                self._spawn(self._prepare())
            case f.Open() if self._prepared:
                self._spawn(self._lead(effect, *self._prepared))
                self._prepared = None
            case f.Tell(server, message):
                self._send(server, message)
            case f.AskToProbe(server, others):
                commit = self.watch.own_commit
                asks = self._prepared and self._may_salvage(commit)
                probe = peers.ProbePeers(others, commit.start, unsaved_by=commit if asks else None)
                self._send(server, probe)
            case f.AskToStore(server) if self._committer:
                self._send(server, peers.Store(self._committer.reference, self._stranded))
            case f.Replicated(holders) if self._committer:
                self._stranded = {}
                self._committer.replicated(holders)
            case f.TimePasses():
                self._spawn(self._time_passes())
            case f.Left():
                self._left.set()
            case f.End(reason, was_member):
                self._clear_away()
                if was_member:
                    self._digest_ahead(bool(reason))
                if reason and was_member:
                    self.log.write("regroup", self.watch.commit.generation, reason=reason)
                    _log.info("The generation is over: %s.", printable(reason.rstrip(".")))
                self.log.flush()

    def _digest_ahead(self, has_failed: bool) -> None:
        """Or the next leader would hash its offer, and only then would the others hash theirs."""
        last = self._unsaved
        if last and (at := last.tensors) and last.merged and (has_failed or last.merged.last_of):
            asyncio.get_running_loop().run_in_executor(None, lambda: at.digests)

    def _resign(self, holder: str) -> None:
        task = self._poller.watch(asyncio.create_task(self.watch.resign(holder)), None)
        self._releases.add(task)
        task.add_done_callback(self._releases.discard)

    def _spawn(self, work: Coroutine[Any, Any, None]) -> None:
        def finished(task: asyncio.Task[None]) -> None:
            if task not in self._tasks or task.cancelled():  # a loop that closes cancels them all
                if not task.cancelled():
                    task.exception()  # of a generation that is over, so asyncio need not print it
                return
            self._tasks.remove(task)
            try:
                task.result()
            except (GenerationOver, CollectiveError, ChannelClosed, RegistryUnavailable) as error:
                if isinstance(error, ChannelClosed) and (error.refused or error.by_date):
                    self.notices.say(str(error))
                self._rules.end(str(error), time.monotonic())
            except Exception as error:
                self._fail(error)
            self._poller.now()

        self._tasks.add(task := asyncio.create_task(work))
        task.add_done_callback(finished)

    def _clear_away(self) -> None:
        while self._tasks:
            self._tasks.pop().cancel()
        if self.member:
            self._unfinished = self.member.scored.unfinished
        self.member = self.notices.status = self._committer = self._prepared = self._origin = None
        self._cleanup.close()
        self.meeting.clear()
        self._early.clear()
        self._stranded, self._offered = {}, None
        while self._links:
            self._links.popitem()[1].close("the generation is over")

    async def _campaign(self, stands: bool) -> None:
        watch, holder = self.watch, None
        with suppress(RegistryUnavailable):
            await watch.look()
            if watch.commit.final and watch.commit.ending:
                watch.publish(HEAD_FILE, watch.commit)  # the leader's disk may be slow
                watch.publish(STATUS_FILE, watch.commit.final)
            elif stands:
                if (holder := await watch.campaign()) == self.name:
                    self._rules.still_loading(await watch.loading())
            else:
                leases = await asyncio.to_thread(watch.registry.holders, LEADER_LEASE)
                holder = leases.get(LEADER_LEASE)
        self._rules.view = self._view()
        self._rules.elected(holder, time.monotonic())

    async def _renew(self, inquires: bool) -> None:
        holder = None
        with suppress(RegistryUnavailable):
            holder = await self.watch.campaign()
            self._rules.unreached_by(await self.watch.unreached_by() if inquires else ())
            if self._rules.phase == "gathering":
                self._rules.still_loading(await self.watch.loading())
        self._rules.elected(holder, time.monotonic())

    async def _time_passes(self) -> None:
        self._rules.timed(await self._engine.seconds_a_micro_batch(), time.monotonic())

    # Messages. The leader is one of its own members, and talks to itself in the same words.

    def _send(self, server: str, message: Message) -> None:
        if server in self._links:
            self._links[server].send(message)
        elif server == self.name:
            self._from_leader(server, message)

    def _to_leader(self, leader: str, message: Message) -> None:
        if isinstance(message, Report):
            self._rules.reported(message.load)
        if isinstance(message, Copied) and self.log.stranded:
            self._to_leader(leader, peers.Stranded(self.log.stranded))
        if leader == self.name:
            self._from_server(leader, message)
        else:
            self._send(leader, message)

    def _lose(self, server: str, reason: str) -> None:
        self._links.pop(server).close(reason)
        self._rules.lost(server, reason, time.monotonic())
        self._poller.now()

    def _from_server(self, server: str, message: Message) -> None:
        self._rules.heard(server, message, time.monotonic())
        if isinstance(message, f.ToFailover):
            self._poller.soon()
        elif isinstance(message, peers.Stranded):
            self._stranded[server] = message.lines
        elif self._committer:
            self._committer.from_shard(server, message)
        else:
            self._early.append((server, message))

    def _from_leader(self, leader: str, message: Message) -> None:
        match message:
            case Begin():
                if message.upgraded:
                    self.watch.server.upgraded.set()
                if message.current:
                    self.watch.server.current.set()
                self._rules.invited()
                self._spawn(self._serve_under(leader, message))
            case peers.ProbePeers():
                self._spawn(self._probe(leader, message))
            case f.LeaderHeartbeat():
                self._rules.leader_heartbeat(message, time.monotonic())
            case f.TooSlow(usual_seconds):
                self._rules.too_slow(usual_seconds, time.monotonic())
            case peers.Store():
                self._spawn(self._store(leader, message))
            case peers.Over(ending, answers) if self.member:
                for channel in self.member.release_offices():
                    channel.send(Ended(ending, answers.get(channel.peer.name)))
                    self._poller.spawn(channel.finish())
                if leader != self.name:
                    self._rules.end("", time.monotonic())
                    self._poller.soon()
            case peers.Sealed(reference, files, rounding) if self.member:
                saved = self._engine.at_barrier(self.member, Record())
                is_exact = rounding == self.member.rounding_at_barrier
                self.copies.remember(reference, saved, files, is_exact)
                self._untrained, self._sealed = None, (self.member.unsaved.origin, message)
                self.member.log_heads.sealed(files)
            case _ if self.member:
                self.member.from_leader(message)
            case _:
                self._early.append((leader, message))

    async def _probe(self, leader: str, probe: peers.ProbePeers) -> None:
        servers, newest, offer = probe.servers, probe.newest, None
        if newest and not (self.member or self.copies.remembers(newest)):
            await self._fetch([leader, *servers], newest)
        if not self.watch.roster.servers.keys() >= set(servers):
            await self.watch.look()
        addresses = {name: at for name, at in self.watch.roster.servers.items() if name in servers}
        seconds = 0 if self.member else self.copies.download_seconds
        unreached = await peers.unreachable(addresses, self.watch.server.credentials)
        if probe.unsaved_by and self._survives(probe.unsaved_by):
            base = await self._load(self.watch.job, newest, partial(self._fetch, [leader]))
            offer = await self._offer(probe.unsaved_by, base.record)
        self._to_leader(leader, f.Probed(unreached, seconds, peers.PADDING, offer))

    def _may_salvage(self, commit: Commit) -> bool:
        """Servers of release 0.4.0 can begin only from a checkpoint."""
        return commit.running and self.watch.server.upgraded.is_set()

    def _survives(self, commit: Commit) -> bool:
        """Tells whether it has a merge of that record's last generation, and frees any other."""
        if self._unsaved and not (commit.running and self._unsaved.origin == last_origin(commit)):
            self._unsaved = None
        return self._unsaved is not None or self._defect[0] == last_origin(commit)

    async def _offer(self, commit: Commit, base: Record) -> f.Offer | f.Veto | None:
        if self._defect[0] == last_origin(commit):
            return f.Veto(self._defect[1])
        assert self._unsaved
        if self._unsaved.is_doubted:
            return f.Veto()
        made = await asyncio.to_thread(make_offer, self._unsaved, commit, base, self.watch.job)
        offer, self._offered = made or (None, None)
        return offer

    def _take_up_salvage(self, begin: Begin) -> Salvaged | None:
        """Returns this server's copy of it. From now on that is the new generation's to offer."""
        last, own, self._unsaved, self._offered = self._unsaved, self._offered, None, None
        if not (last and own and begin.salvage and self.name in begin.salvage.holders):
            return None
        record, lines = own.record, last.lines()
        if lines:
            place = self.watch.folder, record.generation, record.number + 1
            self.copies.write_ahead(lambda: keep_stranded(*place, lines_up_to(record, lines), True))
        self._unsaved = Unsaved(origin_of(begin), len(begin.members), record, own.at)
        return own

    async def _store(self, leader: str, order: peers.Store) -> None:
        reference, stranded, is_salvage = order.reference, order.stranded, order.is_salvage
        number, sources = reference.number, self.sources(reference, [leader])
        lines = partial(
            keep_stranded, self.watch.folder, reference.generation, number, stranded, is_salvage
        )
        if self._disk_hangs.is_set():  # or a salvage would keep all offices waiting for this copy
            problem = HUNG
        else:
            problem = await self.copies.keep(reference, sources, lines if stranded else None)
        self.log.write("reached", reference.generation, point="store", checkpoint=number)
        self._to_leader(leader, f.Stored(number, problem, is_salvage, reference.generation))

    # Following.

    async def _follow(self, leader: str, join: f.Join) -> None:
        self._engine.require_model(self.watch.commit)
        if (address := self.watch.roster.servers.get(leader)) is None:
            raise GenerationOver(f"{leader} is not in the roster")
        try:
            async with asyncio.timeout(DIAL_SECONDS):
                credentials = self.watch.server.credentials
                channel = await dial(
                    address, credentials, silence=f.SILENCE_SECONDS, path=self._path
                )
        except (TimeoutError, ChannelClosed) as closed:
            self._poller.spawn(self.watch.note_unreached(leader))
            if isinstance(closed, TimeoutError):
                raise GenerationOver(f"{leader} does not answer") from None
            if not isinstance(closed.__cause__, ConnectionRefusedError):
                raise
            self._rules.turned_away(closed.reason, time.monotonic())
            return
        self._track(channel)
        self._links[leader], channel.limit = channel, peers.LARGEST_MESSAGE
        channel.send(join)
        while True:
            self._from_leader(leader, await channel.receive(peers.DECODER))

    async def _serve_under(self, leader: str, begin: Begin) -> None:
        self._invited_to, own = begin.generation, self._take_up_salvage(begin)
        start = await self._load(begin.job, begin.start, partial(self._fetch, begin.members))
        member = await self._take_part(leader, begin, start, own)
        while self._early:
            member.from_leader(self._early.popleft()[1])

    async def _fetch(self, members: Collection[str], reference: Reference) -> Files:
        search = await self.copies.find(reference, self.sources(reference, members))
        if search.files is None:
            raise GenerationOver(f"no good copy of checkpoint {reference.number} arrived")
        return search.files

    # Leading.

    async def _knock(self, server: str) -> None:
        address = self.watch.roster.servers.get(server)
        if not address or await peers.is_shut(address, server, self.watch.server.credentials):
            self._rules.found_shut(server)

    async def _prepare(self) -> None:
        async def fetch(reference: Reference) -> Files:
            while True:
                sources = self.sources(reference, self._links)
                if files := await newest_files(job, self.watch, self.copies, sources, self.notices):
                    return files
                followers = {name: at for name, at in sources.items() if name in self._links}
                unreached = await peers.unreachable(followers, self.watch.server.credentials)
                self._rules.could_not_fetch(unreached, time.monotonic())
                self._poller.soon()
                await asyncio.sleep(1)

        commit, job = await self.watch.take_commit(), self.watch.job
        self._engine.require_model(commit)
        if commit.ending:
            raise GenerationOver("the job has ended")
        await require_workable(job, self.watch, self._engine, lambda: self._load(job, None, fetch))
        self._prepared = job, await self._load(job, commit.start, fetch)
        base = self._prepared[1]
        await require_rank(self.watch, job, base.job)
        await require_cover(self.watch, job, base.job, self._engine.folder)
        record, offers = base.record, self._survives(commit) and self._may_salvage(commit)
        del base
        self._rules.prepared(await self._offer(commit, record) if offers else None)
        self._poller.soon()
        while self._rules.phase == "probing":
            if notice := self._rules.notice:
                self.notices.publish(regrouping_status(job, self.watch, record, notice))
            await asyncio.sleep(1)

    async def _lead(self, order: f.Open, job: Job, start: Contents) -> None:
        watch, engine, members = self.watch, self._engine, order.members
        self._invited_to = watch.own_commit.generation + 1
        gathered = (
            {} if start.record.number else await asyncio.to_thread(read_offices, watch.registry)
        )
        self._spawn(self._report_unwritten(job, start.record))
        superseded = superseded_by(order.salvage, self._sealed, watch.own_commit)
        releases = [link.release for name, link in self._links.items() if name in members]
        begin = await open_generation(
            job, start, members, watch, engine, order.salvage, order.defect, releases
        )
        own = self._take_up_salvage(begin)
        for server in members[1:]:
            self._send(server, begin)
        member = await self._take_part(self.name, begin, start, own)
        given = begin, start, member, watch, engine, self.copies, self._send, self._replicate
        committer = self._committer = Committer(*given, superseded if begin.current else ())
        committer.leader.note_gathered(gathered)
        self._spawn(self._see_through(committer))
        self._cleanup.callback(committer.poller.stop)
        self._rules.leads(committer.leader, time.monotonic(), begin.upgraded, begin.current)
        while self._early:
            committer.from_shard(*self._early.popleft())

    async def _see_through(self, committer: Committer) -> None:
        await first_of(committer.finished.wait(), committer.poller.failure(), self._report())
        commit = self.watch.own_commit
        if commit.final and commit.ending:
            self.notices.publish(commit.final)
            for server in committer.leader.servers:
                self._send(server, peers.Over(commit.ending, commit.final.answers_by_office()))
        self._rules.finished(commit.ending is not None, time.monotonic())

    def _replicate(self, checkpoint: int) -> None:
        self._rules.replicate(checkpoint, time.monotonic())
        self._poller.now()

    async def _report_unwritten(self, job: Job, record: Record) -> None:
        """Publishes why a generation's first commit waits, since it has no other status yet."""
        while not self._committer:
            if notice := self.watch.unwritten:
                self.notices.publish(regrouping_status(job, self.watch, record, notice))
            await asyncio.sleep(1)

    async def _report(self) -> None:
        while committer := self._committer:
            status = committer.status()
            status.notice = " ".join(filter(None, [self._rules.notice, status.notice]))
            self.notices.barrier_gap_seconds = committer.leader.cadence.gap_seconds
            self.notices.publish(status)
            await asyncio.sleep(committer.leader.measures.sweep_seconds)

    # Either.

    async def _load(
        self, job: Job, reference: Reference | None, fetch: Callable[[Reference], Awaitable[Files]]
    ) -> Contents:
        await asyncio.to_thread(self._engine.size_room, self.copies.room, job)
        if reference is None:
            if self._untrained is None or self._untrained.job != job:
                self._untrained = await self._engine.starting_point(job, None)
            return self._untrained
        self._untrained = None
        if (saved := self.copies.exact(reference)) is None:
            files = await fetch(reference)
            saved = await asyncio.to_thread(Contents.from_files, files)
            self.copies.remember(reference, saved, without_tensors(files), is_exact=True)
        return await self._engine.starting_point(job, saved)

    async def _earlier(self, begin: Begin, number: int) -> Contents | None:
        """Loads a kept checkpoint, or for 0 the weights before training. None if it has no copy."""
        if not number:
            with suppress(NotSupplied):
                return await self._engine.starting_point(begin.job, None, patient=False)
        for reference in (each.reference for each in self.watch.commit.checkpoints):
            if reference.number == number:
                search = await self.copies.find(reference, self.sources(reference, begin.members))
                if search.files:
                    saved = await asyncio.to_thread(Contents.from_files, search.files)
                    saved = await self._engine.starting_point(begin.job, saved)
                    return await self._engine.fitted(saved, begin.job)
        return None

    async def _take_part(
        self, leader: str, begin: Begin, start: Contents, own: Salvaged | None
    ) -> Member:
        engine, to_leader = self._engine, partial(self._to_leader, leader)
        self._origin = origin_of(begin)
        await engine.load(begin.job)
        start = await engine.fitted(start, begin.job)
        self.log.write("reached", begin.generation, point="checkpoint")
        stepped_bytes = start.server.nbytes + start.client.nbytes
        silence = f.SILENCE_SECONDS + stepped_bytes / SLOWEST_STEP_BYTES_A_SECOND
        try:
            met = await self.meeting.meet(begin.generation, begin.members, engine.device, silence)
        except CollectiveError as error:
            self._rules.could_not_meet(str(error), time.monotonic())
            self._poller.now()
            raise
        self._cleanup.enter_context(closing(met))
        earlier, room = partial(self._earlier, begin), self.copies.room
        if begin.salvage:
            own = await asyncio.to_thread(shared_out, own, begin, start, met, room)
        member = await engine.member(begin, start, own, met, self.log, to_leader, earlier, room)
        self.member, self._unsaved = member, member.unsaved
        member.scored.unfinished, self._unfinished = self._unfinished, None
        member.link_to_others(self.watch.server.credentials, self.watch.commit.job)
        self._cleanup.callback(engine.remains.add, member)
        self._cleanup.callback(member.close)
        self._spawn(member.poller.failure())
        self.other_addresses = {*begin.members.values()} - {begin.members[self.name]}
        self._rules.met()
        self.copies.download_seconds = 0
        self.announce()
        return member
