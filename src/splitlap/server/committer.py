"""Carries out what the leader's rules decide, and makes every change to the commit record."""

import asyncio
import secrets
import time
from collections import deque
from collections.abc import Awaitable, Callable, Iterable, Mapping
from pathlib import Path
from typing import NoReturn, cast

from msgspec.structs import replace

from splitlap.errors import UserError
from splitlap.job import Job
from splitlap.protocol import tier_messages as t
from splitlap.protocol.effects import Log
from splitlap.protocol.evaluation import History
from splitlap.protocol.failover_messages import Salvage
from splitlap.protocol.leader.at_rest import saved_figures
from splitlap.protocol.leader.core import Leader
from splitlap.protocol.leader.effects import Finish, Halt, HandOn, KeepScores, Persist, ToShard
from splitlap.protocol.leader.overview import overview
from splitlap.protocol.leader.round_crew import haste_of_round
from splitlap.protocol.ledger import Record
from splitlap.protocol.lifecycle import endings
from splitlap.protocol.lifecycle.commands import Arrive, Close, End, Open, Save, Score
from splitlap.protocol.lifecycle.retention import may_give_up, may_take_back, pinned_by_salvage
from splitlap.protocol.messages import Message
from splitlap.protocol.removal import in_ledger
from splitlap.protocol.rollout import can_fill_sums
from splitlap.protocol.status import Ending, LateScoring, Status
from splitlap.server.copies import Copies, Files, without_tensors
from splitlap.server.engine import Engine
from splitlap.server.member import Member
from splitlap.server.peers import CENSUS_SECONDS, READING_SECONDS, Begin, Sealed
from splitlap.server.poller import Poller
from splitlap.server.shared_block import holds_sum
from splitlap.server.upkeep import find_again, find_lost, is_lost, prune_everywhere
from splitlap.server.watch import GenerationOver, Notices, Watch
from splitlap.server.worker import require_room
from splitlap.storage.checkpoints import Reference
from splitlap.storage.commit import Commit, Kept, restore_mark
from splitlap.storage.contents import Contents
from splitlap.storage.ownership import awaited_notice

RATE_SECONDS = 20
LOSS_GAP_SECONDS = 10


def waiting_status(job: Job, commit: Commit, notice: str) -> Status:
    """Builds the status of a job in which no generation can begin."""
    return replace(
        commit.at_rest(job),
        notice=notice,
        generation=commit.generation,
        rollbacks=commit.rollbacks,
        salvages=commit.salvages,
    )


def regrouping_status(job: Job, watch: Watch, record: Record, notice: str) -> Status:
    """Builds the status between two generations, with the figures of the next one's start."""
    commit = watch.own_commit
    figures = saved_figures(job, commit.generation, commit.updated(record), watch.offices)
    figures = replace(figures, rollbacks=commit.rollbacks, salvages=commit.salvages)
    return replace(figures, notice=notice, began_at=commit.began_at)


async def newest_files(
    job: Job, watch: Watch, copies: Copies, sources: Mapping[str, str], notices: Notices
) -> Files | None:
    """Gets the checkpoint to start from. Without it, says what the job waits for, or ends it."""
    commit = watch.own_commit
    reference = commit.start
    assert reference is not None
    search = await copies.find(reference, sources)
    if search.files:
        return search.files
    silent, stops = sorted(sources.keys() - search.lacking), watch.stop_requested
    ending, notice = endings.without_start(commit, silent, False, stops)
    if (if_lost := endings.without_start(commit, silent, True, stops)) != (ending, notice):
        unheld = Kept(reference, ())  # with no holders named, a missing folder counts as empty
        if await is_lost(watch, copies, unheld, READING_SECONDS):  # slow, so only if it matters
            ending, notice = if_lost
    status = waiting_status(job, commit, notice)
    if ending:
        await watch.apply(End(replace(status, ending=ending), job))
        raise GenerationOver(notice or "the job was stopped")
    status.notice = f"{notice} {awaited_notice([commit])}".strip()
    notices.publish(status)
    return None


async def require_workable(
    job: Job, watch: Watch, engine: Engine, first_weights: Callable[[], Awaitable[object]]
) -> None:
    """Settings that no server can honour end the job, and leave the servers up for better ones."""
    try:
        await asyncio.to_thread(require_room, job, engine.shape.width, engine.shape.client.size)
        if not watch.own_commit.start:
            await first_weights()
    except UserError as error:
        await _fail(job, watch, f"It cannot go on, since {error}")


async def _fail(job: Job, watch: Watch, notice: str) -> NoReturn:
    status = waiting_status(job, watch.own_commit, notice)
    await watch.apply(End(replace(status, ending="failed"), job))
    raise GenerationOver(notice)


async def open_generation(
    job: Job,
    start: Contents,
    members: list[str],
    watch: Watch,
    engine: Engine,
    salvage: Salvage | None = None,
    defect: str = "",
    releases: Iterable[str] = (),
) -> Begin:
    """Claims the next generation, after which no earlier leader can commit.

    `releases` are those of the other members.
    """
    if notice := endings.after_defect(watch.own_commit, defect):
        await _fail(job, watch, notice)
    servers, shape = watch.roster.servers, (engine.shape.width, engine.shape.client.size)
    if not servers.keys() >= set(members):
        raise GenerationOver("a server has been revoked")
    mark = secrets.randbits(48)
    offer = salvage.offer if salvage else None
    rollback = watch.own_commit.running and not salvage
    step = Open(tuple(members), engine.fingerprint, shape, mark, time.time(), offer)
    await watch.apply(replace(step, follows_defect=bool(defect)))
    commit, addresses = watch.own_commit, {name: servers[name] for name in members}
    restore = restore_mark(commit.restores, commit.generation)
    past = rollback, commit.marks, restore
    upgraded = watch.server.upgraded.is_set()
    begin = Begin(commit.generation, job, addresses, commit.start, *past, upgraded=upgraded)
    history = commit.updated(start.record).history
    begin = replace(begin, is_round=bool(history.rounds.pupils), haste=haste_of_round(job, history))
    begin = replace(begin, current=watch.server.current.is_set())
    begin = replace(begin, fills_sums=all(map(can_fill_sums, releases)))
    return replace(begin, salvage=salvage, next_checkpoint=commit.next_checkpoint)


def _save(kept: Kept, job: Job, record: Record, history: History, pinned: Iterable[int]) -> Save:
    return Save(
        kept,
        job.checkpoint.keep,
        frozenset(pinned),
        history.best_checkpoint,
        frozenset(record.history.to_keep | history.to_keep),
        has_work=bool(record.merged),
        model=record.handover(history),
        teachers=frozenset(in_ledger(record)),
        recitals=history.recital_counts,
        size=(record.saved, record.tokens_saved),
    )


class Committer:
    reference: Reference  # of the open checkpoint
    _holders: asyncio.Future[tuple[str, ...]]

    def __init__(
        self,
        begin: Begin,
        start: Contents,
        member: Member,
        watch: Watch,
        engine: Engine,
        copies: Copies,
        send: Callable[[str, Message], None],
        replicate: Callable[[int], None],
        supersedes: tuple[Reference, ...] = (),
    ) -> None:
        """Starts the leader's rules for one generation.

        `replicate` asks for a checkpoint's copies, and is answered with `replicated`.
        `supersedes` is as in `Save`, for its first commit.
        """
        self.job, self.member, self.watch, self.copies = begin.job, member, watch, copies
        self._engine, self._send, self._replicate = engine, send, replicate
        self._supersedes = supersedes
        record = watch.own_commit.updated(start.record)
        kept = (each.reference.number for each in watch.own_commit.checkpoints)
        self.leader = Leader(
            begin.job,
            begin.generation,
            replace(record, history=record.history.among(kept, record.candidate)),
            watch.own_commit.next_checkpoint,
            list(begin.members),
            watch.own_commit.model,
            time.monotonic(),
            begin.job != start.job or watch.own_commit.is_unjudged,
            begin.rollback,
            watch.own_commit.gathers,
            watch.own_commit.gathered_seconds,
            watch.own_commit.was_over,
            begin.upgraded,
            holds_sum(start),
            member.salvage,
            bool(begin.salvage and begin.salvage.is_planned),
            current=begin.current,
            fills_sums=begin.fills_sums,
        )
        self.leader.set_roster(watch.offices, watch.not_awaited)
        self.leader.note_resume(watch.own_commit.orders.resume)
        if scoring := watch.own_commit.late_scoring:
            self.leader.note_stopped(scoring)
        self.poller = Poller(self._poll)
        self.finished = asyncio.Event()
        self._swapping = asyncio.Lock()
        self._samples: deque[tuple[float, int, float]] = deque(maxlen=RATE_SECONDS)
        self._lost: list[Reference] = []
        self._found: dict[Reference, Record] = {}
        self.poller.spawn(self._watch_for_losses())

    def from_shard(self, server: str, message: Message) -> None:
        self.leader.from_shard(server, cast(t.ToLeaderMessage, message), time.monotonic())
        self.poller.soon()

    def replicated(self, holders: tuple[str, ...]) -> None:
        self._holders.set_result(holders)

    def status(self) -> Status:
        if (final := self.watch.commit.final) and final.scoring:  # which a `resume` clears
            return replace(final)
        status = self._figures()
        notice = f"{status.notice} {awaited_notice([self.watch.own_commit])}".strip()
        status.notice = self.watch.obstacle or self.watch.unwritten or notice
        return status

    def _figures(self) -> Status:
        leader = self.leader
        now = (leader.seconds, leader.tokens, leader.progress)
        self._samples.append(now)
        seconds, tokens, progress = (a - b for a, b in zip(now, self._samples[0], strict=True))
        status = overview(leader, tokens / (seconds or 1), progress / (seconds or 1))
        status.time, status.rollbacks = time.time(), self.watch.own_commit.rollbacks
        status.salvages = self.watch.own_commit.salvages
        status.began_at = self.watch.own_commit.began_at
        status.data = Path(self.job.local.data or "").name
        status.notice = f"{status.notice} {_losses(self.watch.own_commit)}".strip()
        return status

    def _fallbacks(self) -> list[Kept]:
        """Lists the checkpoints that a verdict may hand over, but the job can do without."""
        numbers = self.leader.history.to_keep - {self.leader.measures.record.number}
        return may_give_up(self.watch.own_commit, numbers)

    async def _note_arrivals(self) -> None:
        """Stops awaiting each checkpoint of which this server now has, or can get, a good copy."""
        for each in self.watch.own_commit.awaited:
            others = {x: at for x, at in self.watch.roster.servers.items() if x != self.copies.name}
            if await self.copies.secure(each, others):
                async with self._swapping:
                    await self.watch.apply(Arrive(each))

    async def _watch_for_losses(self) -> None:
        while not (self._lost or self._found):
            await self._note_arrivals()
            await asyncio.sleep(LOSS_GAP_SECONDS)
            self._lost = await find_lost(self.watch, self.copies, self._fallbacks())
            self._found = await self._find_again(READING_SECONDS)
        self.leader.request("regroup")
        self.poller.soon()

    async def _find_again(self, seconds: float) -> dict[Reference, Record]:
        lost = may_take_back(self.watch.own_commit)
        return await find_again(self.watch, self.copies, lost, seconds)

    async def _is_lost(self, kept: Kept, effect: Finish) -> bool:
        if kept.reference in self._lost:
            return True
        is_handed_over = effect.ending != "regroup" and kept.reference.number == effect.preferred
        return is_handed_over and await is_lost(self.watch, self.copies, kept, CENSUS_SECONDS)

    def _poll(self, now: float) -> None:
        for effect in self.leader.poll(now):
            match effect:
                case ToShard(server, message):
                    self._send(server, message)
                case Log(event, fields):
                    self.member.log.write(event, self.leader.generation, **fields)
                    self.member.log.flush()
                case Persist():
                    self.poller.spawn(self._persist(effect))
                case KeepScores() if not self._swapping.locked():
                    self.poller.spawn(self._keep_scores())
                case HandOn():
                    self.poller.spawn(self._hand_on())
                case Halt(scoring):
                    self.poller.spawn(self._halt(scoring))
                case Finish():
                    self.poller.spawn(self._finish(effect, self.leader.measures.roster))

    async def _persist(self, effect: Persist) -> None:
        if len(effect.digests) != 1:
            self.member.unsaved.is_doubted = True
            raise GenerationOver("the servers' copies of the weights differ")
        saved = self._engine.at_barrier(self.member, effect.record)
        timeline, is_holding = self.watch.own_commit.timeline, holds_sum(saved)
        reference, files = await asyncio.to_thread(saved.sealed, timeline, self.copies.room)
        files = self.copies.share(reference, files)
        sealed = Sealed(reference, without_tensors(files), self.member.rounding_at_barrier)
        for server in self.leader.servers:
            self._send(server, sealed)
        self.reference, self._holders = reference, asyncio.Future()
        with self.watch.committing(reference):
            self._replicate(reference.number)
            holders = await self._holders
            async with self._swapping:
                await self._commit(reference, holders, effect)
                self.leader.committed(time.monotonic(), is_holding)
        self.poller.now()

    async def _commit(
        self, reference: Reference, holders: tuple[str, ...], effect: Persist
    ) -> None:
        kept, history = Kept(reference, holders), self.leader.history
        judged = pinned_by_salvage(self.watch.own_commit) if effect.is_salvage else set()
        save = _save(kept, self.job, effect.record, history, effect.keep | judged)
        if effect.is_salvage:
            save = replace(save, is_salvage=True, supersedes=self._supersedes)
        await self.watch.apply(save)

    async def _keep_scores(self) -> None:
        async with self._swapping:
            leader = self.leader
            waits = self._absences(), leader.gathered_seconds
            number = leader.measures.record.number
            await self.watch.apply(Score(leader.history, number, *waits, leader.handover))

    async def _halt(self, scoring: LateScoring) -> None:
        async with self._swapping:
            history, last = self.leader.history, self.leader.measures.record
            final = replace(self._final("stopped"), scoring=scoring)
            await self.watch.apply(endings.halting(history, last, final, self.job))

    async def _hand_on(self) -> None:
        await self._keep_scores()
        self.finished.set()

    def _absences(self) -> dict[str, float]:
        return dict(self.leader.measures.attendance.away_seconds)

    async def _finish(self, effect: Finish, offices: frozenset[str]) -> None:
        await self._swapping.acquire()  # for good
        leader, commit = self.leader, self.watch.own_commit
        if lost := [x.reference for x in self._fallbacks() if await self._is_lost(x, effect)]:
            close = endings.after_losing(commit, lost, leader.history, leader.measures.record)
        elif found := self._found or await self._find_again(2 * CENSUS_SECONDS):
            close = endings.after_finding(found, leader.history, leader.measures.record)
        else:
            close = Close(effect.history, effect.start, effect.preferred)
            close = replace(close, is_doubted=effect.is_doubted, is_unscored=effect.is_unscored)
            if effect.ending != "regroup":
                await prune_everywhere(self.watch, self.copies)
                close = replace(close, end=End(self._final(effect.ending), self.job, offices))
        await self.watch.apply(replace(close, absent_seconds=self._absences()))
        self.finished.set()

    def _final(self, ending: Ending) -> Status:
        tokens = self.leader.measures.record.tokens_saved
        return endings.final_status(self._figures(), ending, tokens)


def _losses(commit: Commit) -> str:
    listed = [each.reference for each in commit.checkpoints]
    numbers = " or ".join(str(each.number) for each in commit.lost if each not in listed)
    return numbers and (
        f"No server had a good copy of checkpoint {numbers}, which may have been the best, so the "
        "job went on without it."
    )
