"""Looks after every kept checkpoint of every job, whether that runs, is stopped or has ended.

It goes by what the roster's servers have now, and not by who stored a checkpoint first.

- While a job runs, a checkpoint is on three servers that answer, at two sites if two do. Those
  that lack a short one take turns, so that one with a full disk holds nobody up.
- Every member of a large job writes the newest out from its memory, once that is committed. Or
  after a power cut they would all fetch it through the links of three.
- Once it has ended or is stopped, every server has them all, so any one may be the last left up.
  Nothing is pruned then, so a folder can be copied, unless a kept checkpoint finds no room.
"""

import asyncio
import itertools
import random
import time
from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Mapping
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

from splitlap.errors import UserError
from splitlap.protocol.generation import is_large
from splitlap.protocol.ledger import Record
from splitlap.protocol.lifecycle import state
from splitlap.protocol.lifecycle.retention import must_hold
from splitlap.protocol.replication import next_holders
from splitlap.server import peers
from splitlap.server.copies import Copies
from splitlap.server.poller import first_of
from splitlap.server.watch import Watch
from splitlap.server.witness import JobChanged
from splitlap.storage.checkpoints import RECORD_FILE, Reference, copy_name
from splitlap.storage.commit import Commit, Kept
from splitlap.storage.migration import read_record
from splitlap.storage.ownership import store_of
from splitlap.storage.registry import RegistryUnavailable

TICK_SECONDS = 1.0
LEAST_ROUND_SECONDS = 5.0  # and a second for each server, since every one asks all the others
LONGEST_RETRY_SECONDS = 600.0
LEAST_SCRUB_GAP_SECONDS = 10.0
SCRUB_BYTES_A_SECOND = 10e6


class Upkeep:
    def __init__(self, watch: Watch, copies: Copies, folder: Path) -> None:
        """Covers the current job's `copies`, and the earlier jobs' in the server's `folder`."""
        self._watch, self._current = watch, copies
        self._copies = {watch.commit.job: copies} | {
            each.commit.job: copies.of_earlier_job(store_of(folder, each.commit.job))
            for each in watch.other_jobs
        }
        self._rounds_short: Counter[Reference] = Counter()
        self._retries: dict[Reference, tuple[float, float]] = {}  # when, and after how long

    def copies_of(self, reference: Reference) -> Copies:
        jobs = (commit.job for commit, kept in self._kept() if kept.reference == reference)
        return self._copies[next(jobs, self._watch.commit.job)]

    async def run(self) -> None:
        await first_of(self._keep_pruning(), self._keep_repairing(), self._keep_scrubbing())

    async def answer(self, request: peers.AskCopies) -> peers.TellCopies:
        """Lists this server's copies. Raises `TimeoutError` if the disk hangs."""
        if request.secure:
            await self._secure(request.secure, _others(self._watch))
        missed = request.missed
        lacks = missed is not None and await self.copies_of(missed.reference).surely_lacks(missed)
        async with asyncio.timeout(peers.CENSUS_SECONDS):
            if request.prune:
                await prune(self._watch, self._current)
            return peers.TellCopies(await self._held(), await self._watch.strays(), lacks)

    async def repair(self) -> None:
        """Fetches the copies that it is this server's turn to hold, in one round."""
        held, others = await self._held(), _others(self._watch)
        was_over = self._watch.commit.final is not None
        lacking = [each for each in self._kept() if copy_name(each[1].reference) not in held]
        census = await peers.census(others, self._watch.server.credentials) if lacking else {}
        rounds, retries = self._rounds_short, self._retries
        self._rounds_short, self._retries = Counter(), {}
        for commit, kept in lacking:
            if was_over and self._watch.commit.final is None:  # the links are needed for training
                return
            reference = kept.reference
            having = state.having(census, reference)
            random.shuffle(having)  # or at an ending all would fetch through one holder's link
            copies, sites = self._copies[commit.job], self._watch.roster.sites
            without, turn = {*census, copies.name} - {*having}, rounds[reference] + 1
            if takers := next_holders(reference.digest, having, without, sites, turn):
                self._rounds_short[reference] = turn
            if not (having or copies.remembers(reference)):
                continue
            due_at, gap = retries.get(reference, (0.0, LEAST_ROUND_SECONDS))
            if time.monotonic() < due_at:
                self._retries[reference] = due_at, gap
            elif (
                must_hold(commit, kept, copies.name)
                or copies.is_damaged(reference)
                or copies.name in takers
                or reference == self._own_newest()
            ) and not await self._secure(reference, {name: others[name] for name in having}):
                await self._make_room(census)
                # A full disk would download it again and again.
                gap = min(2 * gap, LONGEST_RETRY_SECONDS)
                self._retries[reference] = time.monotonic() + gap, gap

    async def scrub(self) -> None:
        """Reads every copy once, at a pace that leaves the disk to the job."""
        kept = [(commit.job, each.reference) for commit, each in self._kept()]
        # The operator may have put a good copy of a lost one back.
        lost = [(self._watch.commit.job, each) for each in self._watch.commit.lost]
        for job, reference in kept + lost:
            size = await self._copies[job].check(reference)
            await asyncio.sleep(size / SCRUB_BYTES_A_SECOND)

    def _own_newest(self) -> Reference | None:
        """Returns a large job's newest checkpoint, if this server has it in memory."""
        copies, newest = self._current, self._watch.commit.newest
        is_in_memory = newest is not None and copies.remembers(newest)
        return newest if is_in_memory and is_large(copies.room.checkpoint_bytes) else None

    async def _keep_pruning(self) -> NoReturn:
        while True:
            await asyncio.sleep(TICK_SECONDS)
            if not self._watch.obstacle:  # a recovery may need what the operator has copied in
                await self._current.prune(await self._watch.settled_record())
                await self.note_strays()

    async def note_strays(self) -> None:
        """Leaves word of them in the registry, for a `revoke` while this server is down."""
        names, server = tuple(map(copy_name, await self._watch.strays())), self._watch.server
        if self._watch.record and names != server.sightings.own.get("strays"):
            server.sightings.own["strays"] = names
            server.sightings.note(server.name, strays=names)

    async def _keep_repairing(self) -> NoReturn:
        watch, seen, due_at = self._watch, None, 0.0
        while True:
            await asyncio.sleep(TICK_SECONDS)
            state = (
                watch.commit.final is None,
                watch.roster.servers,
                watch.alive,
                self._own_newest(),
            )
            if state != seen or time.monotonic() > due_at:
                seen = state
                await self.repair()
                due_at = time.monotonic() + max(LEAST_ROUND_SECONDS, len(watch.roster.servers))

    async def _keep_scrubbing(self) -> NoReturn:
        while True:
            await asyncio.gather(self.scrub(), asyncio.sleep(LEAST_SCRUB_GAP_SECONDS))

    async def _make_room(self, census: Mapping[str, frozenset[str]]) -> None:
        """Removes outdated copies, which a server that was away at a job's end still has."""
        if record := self._watch.record:
            for commit in (job.commit for job in record.jobs):
                if commit.newest and state.having(census, commit.newest):
                    await self._copies[commit.job].make_room(commit, record.strays)

    async def _secure(self, reference: Reference, sources: Mapping[str, str]) -> bool:
        with suppress(UserError):  # of a newer format
            return await self.copies_of(reference).secure(reference, sources)
        return False

    async def _held(self) -> frozenset[str]:
        held = [await each.held() for each in self._copies.values()]
        return frozenset(itertools.chain(*held))

    def _kept(self) -> Iterator[tuple[Commit, Kept]]:
        """Yields every job's kept checkpoints, the newest first."""
        for commit in self._watch.commit, *(x.commit for x in reversed(self._watch.other_jobs)):
            yield from ((commit, kept) for kept in reversed(commit.checkpoints))


async def prune(watch: Watch, copies: Copies) -> None:
    """Prunes this server's copies by the commit as it is now."""
    with suppress(RegistryUnavailable, JobChanged):
        await watch.look()
    await copies.prune(await watch.settled_record())


async def prune_everywhere(watch: Watch, copies: Copies) -> None:
    """Makes every server prune before an ending is committed, so that none prunes after it."""

    async def here() -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(peers.CENSUS_SECONDS):
                await prune(watch, copies)

    servers = watch.roster.servers
    others = {name: servers[name] for name in servers.keys() & watch.alive_names - {copies.name}}
    await asyncio.gather(here(), peers.census(others, watch.server.credentials, prune=True))


async def is_lost(watch: Watch, copies: Copies, kept: Kept, seconds: float) -> bool:
    """Asks every server in the roster, and tells whether all are sure to have no good copy."""
    with suppress(TimeoutError):
        async with asyncio.timeout(seconds):
            others, credentials = _others(watch), watch.server.credentials
            lacks = await copies.surely_lacks(kept)
            return lacks and await peers.all_lack(others, credentials, kept, seconds)
    return False


async def find_lost(watch: Watch, copies: Copies, among: Iterable[Kept]) -> list[Reference]:
    """Reads only those that no server is thought to have."""
    held = await copies.held()
    lacking = [each for each in among if copy_name(each.reference) not in held]
    census = await peers.census(_others(watch), watch.server.credentials) if lacking else {}
    if census.keys() != _others(watch).keys():
        return []
    missed = (each for each in lacking if not state.having(census, each.reference))
    return [x.reference for x in missed if await is_lost(watch, copies, x, peers.READING_SECONDS)]


async def find_again(
    watch: Watch, copies: Copies, lost: Collection[Reference], seconds: float
) -> dict[Reference, Record]:
    """Reads the record of each that some server has a good copy of after all."""
    found, others = dict[Reference, Record](), _others(watch)
    if not lost:
        return found
    with suppress(TimeoutError):
        async with asyncio.timeout(seconds):
            census = await peers.census(others, watch.server.credentials)
            held = await copies.held()
            for each in lost:
                sources = {name: others[name] for name in state.having(census, each)}
                is_there = sources or copy_name(each) in held
                if is_there and (files := (await copies.find(each, sources)).files):
                    found[each] = read_record(files[RECORD_FILE])
    return found


def _others(watch: Watch) -> dict[str, str]:
    return {name: at for name, at in watch.roster.servers.items() if name != watch.server.name}
