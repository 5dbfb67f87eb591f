"""What a job needs besides text: its base model, the adapter that it starts from, the detector.

A server gets the first two from its own disk, the hub, another server or the operator, and passes
them on. Every server keeps them for every job that has a checkpoint, since any may be the last one
left. An earlier job's take no room that the current one's checkpoints need.

An office may have the detector and its own jobs' base models, but not the adapter.
"""

import asyncio
import logging
import random
from collections import defaultdict
from collections.abc import Callable
from contextlib import closing, suppress
from functools import partial
from pathlib import Path
from typing import NoReturn, ParamSpec, TypeVar

from splitlap.errors import RunError, UserError
from splitlap.job.selection import includes
from splitlap.learning.base import Base
from splitlap.learning.catalogue import Catalogue, list_extracts
from splitlap.learning.model_files import (
    ADAPTER_FILES,
    PROCESSOR_TEMPLATE,
    base_folder,
    has_digest,
    omits_processor_template,
    require_unchanged,
    resolve_model,
    shared_files,
)
from splitlap.learning.precision import int8_spares_office
from splitlap.learning.start import job_fingerprint
from splitlap.learning.threads import executor
from splitlap.protocol.removal import among, inherited
from splitlap.records.names import find_detector
from splitlap.server import peers
from splitlap.server.watch import Watch
from splitlap.storage.commit import WANTS_LEASES
from splitlap.storage.files import copy_files
from splitlap.storage.jobs import KeptJob, supplies_of
from splitlap.storage.profiles import read_servers
from splitlap.storage.registry import RegistryUnavailable
from splitlap.wire import transfer as t
from splitlap.wire.channel import Channel, ChannelClosed
from splitlap.wire.connect import dial
from splitlap.wire.credentials import Identity

WANT_SECONDS = 10.0
ASK_GAP_SECONDS = 1.0
HUB_GAP_SECONDS = 60.0
KEEP_GAP_SECONDS = 10.0

P = ParamSpec("P")
T = TypeVar("T")

_log = logging.getLogger(__name__)


class NotSupplied(Exception):
    """This server lacks those files, and cannot get them now."""


class Supplies:
    def __init__(self, watch: Watch, folder: Path, given: Path | None) -> None:
        self._watch, self._kept, self._given = watch, folder / t.FILES_FOLDER, given
        self._threads = executor("supplies", 1, threads=8)
        self._found: dict[str, Path] = {}
        self._listings: dict[str, t.Listing] = {}
        self._catalogues: dict[int, Catalogue] = {}  # of the base model, by an office's layers
        self._busy: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._patience: defaultdict[str, float] = defaultdict(lambda: t.STALL_SECONDS)  # by address
        self._has_base = asyncio.Event()
        self._problem = ""  # with the last transfer
        self.to_spare: Callable[[], int | None] = lambda: 0  # bytes of the disk, once known
        self.model = watch.commit.model
        if not self.model:  # the first server to lead will name it
            folder = base_folder(watch.job, given)
            self.model = job_fingerprint(watch.job, folder)
            self._found[self.model] = folder

    async def base(self) -> Path:
        job, given = self._watch.job, self._given
        if given and not await self._find(self.model, given) and not self._watch.other_jobs:
            raise UserError(
                f"{given} is not the base model that this job began with. "
                "Give that one with --model."
            )
        while not await self._find(self.model):
            try:
                own = await self._on_disk(base_folder, job, patient=False)
                await self._find(self.model, own)
            except (UserError, RunError) as error:
                _log.info("Asking the other servers for the base model, since %s", error)
            await self._ask_around(self.model, "base model")
        self._has_base.set()
        return self._found[self.model]

    async def start(self, patient: bool = True) -> Path | None:
        """Finds the starting adapter. Unless `patient`, raises `NotSupplied` rather than wait.

        With no room for a copy it is the user's folder, so check the digest again after reading.
        """
        model = self._watch.job.model
        if not (model.start_from and model.start_digest):
            return None
        while not await self._find(model.start_digest, own := Path(model.start_from)):
            if await self._on_disk(has_digest, model.start_digest, own):
                return own
            if not (patient or await self._ask_each(model.start_digest)):
                raise NotSupplied
            await self._ask_around(model.start_digest, "adapter that the job starts from")
        return self._found[model.start_digest]

    async def keep_all(self) -> NoReturn:
        """Gets what every job needs, once it has the base model that training waits for."""
        await self._has_base.wait()
        while True:
            for key in supplies_of(self._jobs):
                if await self._room_to_leave(key) is not None and not await self.secure(key):
                    await self._want(key, 2 * KEEP_GAP_SECONDS)
            await asyncio.sleep(KEEP_GAP_SECONDS)

    async def _room_to_leave(self, key: str) -> int | None:
        current = self.model, self._watch.job.model.start_digest
        is_earlier = key not in current and key in supplies_of(self._watch.other_jobs)
        return await self._on_disk(self.to_spare) if is_earlier else 0

    async def secure(self, key: str) -> bool:
        """Looks on this disk, then asks each other server once. Tells whether it has the files."""
        return await self._find_anywhere(key) or await self._ask_each(key)

    @property
    def _jobs(self) -> list[KeptJob]:
        return [KeptJob(self._watch.commit, self._watch.job), *self._watch.other_jobs]

    async def serve(self, channel: Channel) -> None:
        """Answers one offer of files, or request for them. With nothing to give, it hangs up."""
        role = channel.peer.role
        match await channel.receive(t.OPENING):
            case t.Offered(key, path) if role == "operator":
                if await self._find(key, Path(path)):
                    await t.decline(channel)
                else:
                    await self._receive(channel, key)
            case t.Wanted(key) | t.WantedTensors(key) if not self._may_have(channel.peer, key):
                pass
            case t.Wanted(key):
                with suppress(UserError, OSError):
                    if listing := await self._listing(key):
                        await t.send_folder(channel, self._found[key], listing, self._threads)
            case t.WantedTensors(key, layers) if key == self.model and key in self._found:
                with suppress(UserError, RunError, OSError):
                    catalogue = await self._catalogue(layers)
                    await t.send_extracts(channel, self._found[key], catalogue, self._threads)

    async def _on_disk(self, work: Callable[P, T], *arguments: P.args, **options: P.kwargs) -> T:
        """These files have threads of their own, so that no save waits for their disk."""
        return await asyncio.wrap_future(self._threads.submit(work, *arguments, **options))

    def _may_have(self, peer: Identity, key: str) -> bool:
        """Tells whether that peer may download these files.

        A base model may be a merged export of a job that this office was not in, or is withdrawn.
        """
        watch = self._watch
        jobs = [(x.job, x.commit) for x in watch.other_jobs if x.commit.model == key]
        jobs += [(watch.job, watch.commit)] if key == self.model else []
        lineages = (inherited(job, commit) for job, commit in jobs if includes(job, peer.name))
        is_own = any(not names or not among(watch.roster.removed, names) for names in lineages)
        return peer.role != "client" or key == t.DETECTOR or is_own

    async def _catalogue(self, layers: int) -> Catalogue:
        if layers not in self._catalogues:  # one that is ready does not wait for another
            async with self._busy[self.model]:
                if layers not in self._catalogues:
                    self._catalogues[layers] = await self._on_disk(self._make_catalogue, layers)
        return self._catalogues[layers]

    def _make_catalogue(self, layers: int) -> Catalogue:
        folder = self._found[self.model]
        base = Base(folder, self._watch.job)
        if layers >= len(base.layers):
            raise ChannelClosed("it asked for more layers than an office can have")
        files = list_extracts(folder, base.office_keys(layers))
        if omits_processor_template(self.model, folder):
            del files[PROCESSOR_TEMPLATE]
        catalogue = Catalogue(files, self._allows_int8(base, layers))
        require_unchanged(self.model, folder)  # so these are the digests of the job's own model
        return catalogue

    def _allows_int8(self, base: Base, layers: int) -> bool:
        """Keeps to the verdict by which the cuts were sized, though this server's might differ."""
        with suppress(RegistryUnavailable):
            reported = read_servers(self._watch.registry) if base.job.model.cut > 1 else {}
            if layers > 1 and any(each.int8 for each in reported.values()):
                return True
        return int8_spares_office(base, layers)

    async def _listing(self, key: str) -> t.Listing | None:
        if key != t.DETECTOR and not await self._find_anywhere(key):
            return None
        async with self._busy[key]:
            if key not in self._found:
                self._found[key] = await self._on_disk(find_detector, None)
            if key not in self._listings:
                files = await self._on_disk(shared_files, self._found[key])
                self._listings[key] = await self._on_disk(t.list_files, self._found[key], files)
        return self._listings[key]

    async def _find(self, key: str, *places: Path) -> bool:
        for folder in (self._kept / key, *places):
            if key not in self._found and (good := await self._on_disk(self._take, key, folder)):
                self._found[key] = good
        return key in self._found

    async def _find_anywhere(self, key: str) -> bool:
        if await self._find(key):
            return True
        return await self._find(key, *await self._on_disk(self._earlier_places, key))

    def _take(self, key: str, folder: Path) -> Path | None:
        """Returns where to read the files with that digest, if `folder` has them.

        An adapter is copied, since another export may be in the user's folder when it is read.
        """
        kept = self._kept / key
        if not has_digest(key, folder):
            return None
        if folder == kept or not (folder / ADAPTER_FILES[0]).exists():
            return folder
        with suppress(OSError):
            copy_files(ADAPTER_FILES, folder, kept)
        return kept if has_digest(key, kept) else None

    def _earlier_places(self, key: str) -> list[Path]:
        """Lists where this server had an earlier job's base model."""
        places = []
        for model in (x.job.model for x in self._watch.other_jobs if x.commit.model == key):
            with suppress(UserError):
                places.append(resolve_model(model.name, model.revision, download=False))
            places += [self._given] if self._given else []
        others = set(self._found.copy().values())  # which need not be read again to tell
        return [each for each in places if each not in others]

    async def _ask_around(self, key: str, what: str) -> None:
        """Asks the other servers for the files, for a while."""
        loop = asyncio.get_running_loop()
        until = loop.time() + HUB_GAP_SECONDS
        while key not in self._found and loop.time() < until:
            if await self._ask_each(key):
                return
            await self._want(key, WANT_SECONDS)
            await asyncio.sleep(ASK_GAP_SECONDS)
        if key not in self._found:
            _log.warning("Waiting for the %s. `splitlap status` sends it from the operator.", what)

    async def _ask_each(self, key: str) -> bool:
        watch = self._watch
        others = [at for name, at in watch.roster.servers.items() if name != watch.server.name]
        for address in random.sample(others, len(others)):
            with suppress(ChannelClosed):
                await self._download(address, key)
                return True
        return False

    async def _want(self, key: str, seconds: float) -> None:
        """Holds the lease that tells the operator's commands what to send."""
        lease = f"{WANTS_LEASES}{key}/{self._watch.server.name}"
        with suppress(RegistryUnavailable):
            await asyncio.to_thread(self._watch.registry.hold, lease, "waiting", seconds)

    async def _download(self, address: str, key: str) -> None:
        credentials, silence = self._watch.server.credentials, peers.SILENCE_SECONDS
        with closing(await dial(address, credentials, silence=silence, path=t.FILES_PATH)) as link:
            link.send(t.Wanted(key))
            try:
                await self._receive(link, key, self._patience[address])
            except t.Stalled:
                self._patience[address] *= 2  # it may have the only copy
                raise

    async def _receive(self, channel: Channel, key: str, patience: float | None = None) -> None:
        async with self._busy[key]:
            if key in self._found:
                return await t.decline(channel)
            try:
                spare = await self._room_to_leave(key) or 0
                await t.receive_folder(
                    channel, self._kept / key, partial(has_digest, key), patience, spare
                )
            except UserError as error:  # it stays up, for its copies of earlier jobs
                self._note(str(error))
                raise ChannelClosed(str(error)) from error
            self._note("")
            self._found[key] = self._kept / key

    def _note(self, problem: str) -> None:
        if problem != self._problem:
            self._problem, server = problem, self._watch.server
            server.sightings.note(
                server.name, event="failed" if problem else "came", reason=problem
            )
            if problem:
                _log.warning("Waiting, since it %s", problem)
