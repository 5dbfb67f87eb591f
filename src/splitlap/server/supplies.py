"""What a job needs besides text: its base model, the adapter that it starts from, the detector.

A server gets the first two from its own disk, the hub, another server or the operator, and passes
them on. An office may have the detector and its own jobs' base models, but not the adapter.
"""

import asyncio
import logging
import random
from collections import defaultdict
from collections.abc import Callable
from contextlib import closing, suppress
from functools import partial
from pathlib import Path
from typing import ParamSpec, TypeVar

from splitlap.errors import RunError, UserError
from splitlap.learning.base import Base
from splitlap.learning.catalogue import Catalogue, list_extracts
from splitlap.learning.model_files import (
    ADAPTER_FILES,
    base_folder,
    fingerprint,
    has_digest,
    require_unchanged,
    resolve_model,
    shared_files,
)
from splitlap.learning.precision import int8_spares_office
from splitlap.learning.threads import executor
from splitlap.records.pseudonyms.detector import find_detector
from splitlap.selection import includes
from splitlap.server import peers
from splitlap.server.watch import Watch
from splitlap.storage.commit import WANTS_LEASES
from splitlap.storage.files import copy_files
from splitlap.storage.profiles import read_servers
from splitlap.storage.registry import RegistryUnavailable
from splitlap.wire import transfer as t
from splitlap.wire.channel import Channel, ChannelClosed
from splitlap.wire.connect import dial
from splitlap.wire.credentials import Identity

WANT_SECONDS = 10.0
ASK_GAP_SECONDS = 1.0
HUB_GAP_SECONDS = 60.0

P = ParamSpec("P")
T = TypeVar("T")

_log = logging.getLogger(__name__)


class Supplies:
    def __init__(self, watch: Watch, folder: Path, given: Path | None) -> None:
        self._watch, self._kept, self._given = watch, folder / t.FILES_FOLDER, given
        self._threads = executor("supplies", 1, threads=8)
        self._found: dict[str, Path] = {}
        self._listings: dict[str, t.Listing] = {}
        self._catalogues: dict[int, Catalogue] = {}  # of the base model, by an office's layers
        self._busy: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._patience: defaultdict[str, float] = defaultdict(lambda: t.STALL_SECONDS)  # by address
        self._problem = ""  # with the last transfer
        self.model = watch.commit.model
        if not self.model:  # the first server to lead will name it
            folder = base_folder(watch.job, given)
            self.model = fingerprint(folder)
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
        return self._found[self.model]

    async def start(self) -> Path | None:
        model = self._watch.job.model
        if not (model.start_from and model.start_digest):
            return None
        while not await self._find(model.start_digest, Path(model.start_from)):
            await self._ask_around(model.start_digest, "adapter that the job starts from")
        return self._found[model.start_digest]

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

        A base model may be a merged export of a job that this office was not in.
        """
        jobs = [each.job for each in self._watch.other_jobs if each.commit.model == key]
        jobs += [self._watch.job] * (key == self.model)
        is_own = any(includes(job, peer.name) for job in jobs)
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
        if key != t.DETECTOR and not await self._find(key):
            places = await self._on_disk(self._earlier_places, key)
            if not await self._find(key, *places):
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
        return places

    async def _ask_around(self, key: str, what: str) -> None:
        """Asks the other servers for the files, for a while.

        A lease tells the operator's commands what to send.
        """
        watch, loop = self._watch, asyncio.get_running_loop()
        until, lease = loop.time() + HUB_GAP_SECONDS, f"{WANTS_LEASES}{key}/{watch.server.name}"
        while key not in self._found and loop.time() < until:
            others = [at for name, at in watch.roster.servers.items() if name != watch.server.name]
            for address in random.sample(others, len(others)):
                with suppress(ChannelClosed):
                    return await self._download(address, key)
            with suppress(RegistryUnavailable):
                await asyncio.to_thread(watch.registry.hold, lease, "waiting", WANT_SECONDS)
            await asyncio.sleep(ASK_GAP_SECONDS)
        if key not in self._found:
            _log.warning("Waiting for the %s. `splitlap status` sends it from the operator.", what)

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
                await t.receive_folder(
                    channel, self._kept / key, partial(has_digest, key), patience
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
