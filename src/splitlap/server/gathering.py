"""Before the first generation: waits for the offices, and resolves the job from their profiles.

The cut, rank, batch and the rest depend on each other and on the offices, and most cannot change
once a step is saved. So no server loads its layers until they are filled in. See also resizing.py.
"""

import asyncio
import time
from collections import Counter
from collections.abc import Callable, Container, Set
from contextlib import suppress
from pathlib import Path

from msgspec.structs import asdict, replace

from splitlap.job import Job
from splitlap.learning.base import Base
from splitlap.learning.layout import Learnt
from splitlap.learning.memory import total_bytes
from splitlap.learning.model_files import weight_files
from splitlap.learning.positions import longest_input
from splitlap.learning.precision import Interrupt, is_delicate
from splitlap.learning.speed import measure_server
from splitlap.learning.threads import on_cores
from splitlap.learning.tokenizer import is_assistant
from splitlap.learning.weight_size import weight_size
from splitlap.planning.cuts import choose_cut, has_choice
from splitlap.planning.pace import trip_tokens
from splitlap.planning.profiles import Facts, OfficeProfile, Speed
from splitlap.planning.recipe import resolve
from splitlap.planning.sizing import as_expected, sizing_of
from splitlap.protocol.leader.measures import COST_WITHOUT_GRAPHS
from splitlap.protocol.lifecycle.commands import End
from splitlap.protocol.outage import REGISTRY_SILENCE_SECONDS, STALE_VIEW_SECONDS
from splitlap.protocol.status import ClientLoad, ClientStatus, Ending, Sighting, Status
from splitlap.protocol.terms import awaits_consents, undecided
from splitlap.protocol.turns import LITTLE
from splitlap.server.lanes import NARROW_VALUES, count_lanes
from splitlap.server.watch import GenerationOver, Watch
from splitlap.storage import profiles
from splitlap.storage.commit import STATUS_FILE
from splitlap.storage.registry import RegistryUnavailable
from splitlap.storage.sightings import read_sightings

LOOK_SECONDS, LONGEST_SECONDS = 0.1, 1.0  # between looks at the registry
WEEK, HOURS_STEP = 7 * 24 * 60, 30  # minutes
NOBODY_JOINED = "No office joined, so nothing was trained. `splitlap resume` offers the job again."


class Gathering:
    def __init__(self, watch: Watch, log: Callable[..., None] = lambda *_, **__: None) -> None:
        self.watch, self.registry, self._log = watch, watch.registry, log
        self.over = asyncio.Event()
        if watch.commit.has_begun:
            self.over.set()
        self._news: object = None
        self._news_at = self._looked_at = self._counted_at = time.monotonic()
        self._is_deserted = False  # offices have declined, none has joined, and the wait is over
        self._asked: set[str] = set()  # for consent: those that gave it count until they are ready
        # What this server has stored, in case the registry loses it.
        self._offices: dict[str, OfficeProfile] = {}
        self._speed: Speed | None = None
        self._is_delicate: bool | None = None  # found while the offices are awaited

    async def introduce(self, name: str, profile: OfficeProfile) -> None:
        """Returns once the job is resolved. Raises `RegistryUnavailable`."""
        await asyncio.to_thread(profiles.note_office, self.registry, name, profile)
        self._offices = {**self._offices, name: profile}
        self._log("reached", point="introduction", client=name)
        while not self.over.is_set():
            try:
                await asyncio.wait_for(self.over.wait(), LONGEST_SECONDS)
            except TimeoutError:
                await self._look_for_start()

    async def _look_for_start(self) -> None:
        """The others may begin the job while this server lacks the registry or the model."""
        if (now := time.monotonic()) > self.watch.seen_at + REGISTRY_SILENCE_SECONDS:
            raise RegistryUnavailable("this server cannot tell whether the job has begun")
        if now > self._looked_at + LONGEST_SECONDS:  # once for all the offices that wait
            self._looked_at = now
            with suppress(RegistryUnavailable):
                await self._end_if_resolved()

    async def _end_if_resolved(self) -> bool:
        if await asyncio.to_thread(profiles.is_resolved, self.registry):
            await self.watch.look()
            self.over.set()
        return self.over.is_set()

    async def run(self, folder: Path, cores: int, device: str) -> None:
        base = await asyncio.to_thread(Base, folder, self.watch.job)
        while not self.over.is_set():
            began = time.monotonic()
            with suppress(RegistryUnavailable, GenerationOver):
                if await self._end_if_resolved():
                    return
                if self.watch.stop_requested or self.watch.commit.final:
                    await self._end("stopped")
                elif self.watch.job != base.job:
                    base, self._speed = await asyncio.to_thread(Base, folder, self.watch.job), None
                elif self._speed is None:
                    await self._note_speed(base, cores, device)
                    continue
                elif await asyncio.to_thread(self._resolve_if_gathered, base):
                    continue
                elif self._is_deserted:
                    await self._end("incomplete")
            if not self.over.is_set():  # a look at hundreds of profiles takes a while
                await asyncio.sleep(
                    min(LONGEST_SECONDS, LOOK_SECONDS + 3 * (time.monotonic() - began))
                )

    async def _note_speed(self, base: Base, cores: int, device: str) -> None:
        """Measures this server's speed, and stores it in the registry.

        A GPU counts as taking no time, which leaves the offices one layer.
        """
        speed, job = Speed(), self.watch.job
        if device == "cpu" and has_choice(job, base.width, len(base.layers)):
            speed = await on_cores(cores, server_speed, base, cores, self._require_unresolved)
        await asyncio.to_thread(profiles.note_server, self.registry, self.watch.server.name, speed)
        self._log("reached", point="timing")
        self._is_delicate = await on_cores(
            cores, _needs_fine_bits, base, job, self._require_unresolved
        )
        self._speed = speed
        self._log("reached", point="probe")

    def _require_unresolved(self) -> None:
        """Ends a probe that can change nothing, or a slow server would miss the job's start."""
        with suppress(RegistryUnavailable):
            if not self.watch.obstacle and profiles.is_resolved(self.registry):
                raise GenerationOver("another server has resolved the job")

    async def _end(self, ending: Ending) -> None:
        job, offices = self.watch.job, self.watch.offices
        commit = await self.watch.take_commit()
        if not (commit.final or commit.has_begun):
            final = Status(mode=job.train.mode, ending=ending)
            if ending == "incomplete":
                final.clients = [
                    ClientStatus(x, "departed", None, 0, 0, ClientLoad()) for x in sorted(offices)
                ]
                final.notice = NOBODY_JOINED
            await self.watch.apply(End(final, job, offices))
        if ended := self.watch.own_commit.final:
            self.watch.publish(STATUS_FILE, ended)

    def _resolve_if_gathered(self, base: Base) -> bool:
        job, roster, self._is_deserted = base.job, self.watch.roster, False
        offices, servers = (
            profiles.read_offices(self.registry),
            profiles.read_servers(self.registry),
        )
        if self.watch.obstacle or self._store_again(offices, servers):
            return False
        known = [
            each.scaled_to(trip_tokens(job))
            for name, each in offices.items()
            if name in self.watch.offices
        ]
        awaited = self.watch.offices - offices.keys() - self.watch.not_awaited
        declines = {x: why for x, why in self.watch.declines.items() if x in self.watch.offices}
        # No office could join while this server or the registry was away.
        last, self._counted_at = self._counted_at, time.monotonic()
        self._news_at += max(0, self._counted_at - last - STALE_VIEW_SECONDS)
        if (news := len(known) or (declines, self.watch.commit.orders.resume)) != self._news:
            self._news, self._news_at = news, time.monotonic()
        self._asked |= undecided(declines)
        patience = _patience(job, len(known), awaited, self._asked)
        if not (known or declines) or time.monotonic() < self._news_at + patience:
            return False
        if not known:
            self._is_deserted = True
            return False
        speeds = list(servers.values())
        invited = len(known) + len(awaited)
        facts = gathered_facts(
            base, job, known, invited, speeds, len(roster.servers), self._is_delicate
        )
        seen = read_sightings(self.registry)
        in_shifts = work_in_shifts(known, seen, len(awaited))
        facts = replace(facts, in_shifts=in_shifts, upgraded=self.watch.server.upgraded.is_set())
        resolved = resolve(asked := choose_cut(job, facts), facts)
        # Another server may have stored its choices a moment ago, which then seem to be set.
        sizing = None if job == resolved else sizing_of(asked, resolved, facts)
        if profiles.store_resolved(self.registry, job, resolved, sizing):
            self._log_profiles(resolved, known, servers)
        return True

    def _log_profiles(
        self, job: Job, offices: list[OfficeProfile], servers: dict[str, Speed]
    ) -> None:
        """Logs what the job was resolved from, and the cut that each office got."""
        for name, speed in servers.items():
            self._log("profile", source=name, lanes=speed.lanes, **_figures(speed))
        for office in offices:
            cut = job.cut_of(office.name)
            self._log(
                "profile",
                client=office.name,
                per_epoch=office.per_epoch,
                upload_bytes_a_second=office.upload_bytes_a_second,
                rtt_seconds=office.rtt_seconds,
                **_figures(office.speed),
                layers=cut.layers,
                window=cut.window,
                cost=cut.cost,
            )

    def _store_again(self, offices: Container[str], servers: Container[str]) -> bool:
        """Stores the profiles that the registry has lost, and tells whether there were any."""
        name, lost = self.watch.server.name, [x for x in self._offices if x not in offices]
        for office in lost:
            profiles.note_office(self.registry, office, self._offices[office])
        if self._speed and name not in servers:
            profiles.note_server(self.registry, name, self._speed)
            return True
        return bool(lost)


def _patience(job: Job, ready: int, awaited: Set[str], asked: Set[str]) -> float:
    """Returns how long the gathering lasts after its last news."""
    if awaits_consents(ready, len(awaited & asked)) or (awaited and not ready):
        return max(job.clients.grace_seconds, job.clients.gather_seconds)
    return job.clients.gather_seconds if awaited or not ready else 0


def server_speed(base: Base, cores: int, interrupt: Interrupt = None) -> Speed:
    """Times this machine as a server with that many cores."""
    values = trip_tokens(base.job) * base.width
    lanes, is_wide = count_lanes(base.folder, values, cores), values > NARROW_VALUES
    speed = measure_server(
        base.folder, base.job, cores, lanes, at_once=is_wide, interrupt=interrupt
    )
    passes = 1 if is_wide else COST_WITHOUT_GRAPHS
    return replace(speed, layer_seconds=passes * speed.layer_seconds)


def _figures(speed: Speed) -> dict[str, float]:
    """Flattens a machine's timings, since the audit allows an event no nested field."""
    figures = {name: x for name, x in asdict(speed).items() if name.endswith(("seconds", "bytes"))}
    if speed.int8:
        figures |= {f"int8_{name}": each for name, each in asdict(speed.int8).items()}
    if box := speed.box:
        figures |= {"cores": len(box.cores), "cores_used": box.cores_used}
    return figures


def work_in_shifts(offices: list[OfficeProfile], seen: dict[str, Sighting], awaited: int) -> bool:
    """Tells whether, all through the week, enough text is out of hours to need anchors.

    Where any office keeps hours, those still `awaited` are taken to keep others.
    """
    absent, total = dict.fromkeys(range(0, WEEK, HOURS_STEP), 0), sum(x.per_epoch for x in offices)
    for office in offices:
        if (sighting := seen.get(office.name)) and sighting.hours:
            for minute in absent:
                if (minute + sighting.utc_offset // 60) % WEEK not in sighting.hours:
                    absent[minute] += office.per_epoch
    least = min(absent.values())
    unknown = awaited * total / len(offices) if any(absent.values()) else 0
    return least + unknown >= LITTLE * (total - least)


def _needs_fine_bits(base: Base, job: Job, interrupt: Interrupt = None) -> bool:
    return job.wire.codec == "compact" and is_delicate(base.folder, job, interrupt)


def _room(base: Base, job: Job, speeds: list[Speed]) -> float:
    """Takes the others to be like this machine. Servers that were timed on one box share it."""
    sharing = max(Counter(each.box.name for each in speeds if each.box).values(), default=1)
    model = sum(file.stat().st_size for file in weight_files(base.folder))
    return total_bytes() / sharing - model - job.server.memory_mib * 2**20


def facts_of_shape(base: Base, job: Job) -> Facts:
    """Those that need no office, and no weight."""
    learnt = Learnt(base.layouts()[0], job).layout.size // job.model.learning_layers
    are_alike = len({base.layer_layout(index).shapes for index in range(len(base.layers))}) == 1
    return Facts(base.width, len(base.layers), learnt // job.model.rank, (), (), are_alike)


def gathered_facts(
    base: Base,
    job: Job,
    offices: list[OfficeProfile],
    invited: int,
    speeds: list[Speed],
    servers: int,
    delicate: bool | None = None,
) -> Facts:
    """Builds the facts from which a job's unset keys are derived.

    Offices that have not come yet are taken to be like an even sample of those that have.
    """
    by_size, missing = sorted(offices, key=lambda each: each.per_epoch), invited - len(offices)
    likes = (by_size[(2 * each + 1) * len(offices) // (2 * missing)] for each in range(missing))
    facts = replace(
        facts_of_shape(base, job),
        offices=(*offices, *likes),
        servers=tuple(speeds[index % len(speeds)] for index in range(servers)),
        assistant=is_assistant(base.folder),
        delicate=_needs_fine_bits(base, job) if delicate is None else delicate,
        longest_input=longest_input(base.folder),
        weight_size=weight_size(base),
        server_room=_room(base, job, speeds),
    )
    return as_expected(job, facts)
