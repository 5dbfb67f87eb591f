"""One server's copies of checkpoints: in its memory, on its disk, or fetched from another server.

- Every member has a checkpoint's tensors from the barrier. It builds the files itself, so neither a
  save nor a rollback sends them over the network. It fetches only a file whose digest is wrong,
  as when another kind of processor has rounded a last bit differently.
- A search for a checkpoint belongs to the server and not to a generation, and gives up no source.
  When one is quiet, another is tried beside it, and so again is any that could not be reached.
- The disk has threads of its own, so a disk that hangs holds up nothing but its own copy.
- All the tensor files are in one `Room`, and a copy that is only checked is read piece by piece.
"""

import asyncio
import threading
import time
from collections import deque
from collections.abc import Callable, Collection, Coroutine, Mapping
from concurrent.futures import Executor, Future, ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field, replace
from functools import partial
from typing import Any, TypeVar
from weakref import WeakValueDictionary

import msgspec

from splitlap.errors import UserError
from splitlap.protocol.lifecycle.retention import Holding
from splitlap.server import peers
from splitlap.storage.checkpoints import (
    MANIFEST,
    RECORD_FILE,
    TENSORS,
    BadCopy,
    CheckpointStore,
    Manifest,
    Reference,
    copy_name,
    listings_of,
    verify,
)
from splitlap.storage.commit import Commit, Kept
from splitlap.storage.contents import Contents
from splitlap.storage.migration import read_record
from splitlap.storage.registry_copy import RegistryCopy
from splitlap.storage.room import Room
from splitlap.wire.channel import Channel, ChannelClosed
from splitlap.wire.credentials import Credentials

PATIENCE_SECONDS = 5.0  # with a source that sends nothing
HUNG_SECONDS = 20.0  # for a read that somebody waits for, beyond the time for its bytes
SLOWEST_BYTES_A_SECOND = 2e6
REMEMBERED = 2  # the committed checkpoint and the open one

T = TypeVar("T")


class Files(dict[str, bytes]):
    """A checkpoint's files by name, all verified. Unlike a dict, it can be referred to weakly."""


@dataclass
class Search:
    files: Files | None = None
    lacking: set[str] = field(default_factory=set)  # servers that said that they have no good copy
    had: dict[str, bytes] = field(default_factory=dict)  # files that need no download
    heard_at: float = 0
    unreached: deque[str] = field(default_factory=deque)


def without_tensors(files: Mapping[str, bytes]) -> dict[str, bytes]:
    return {name: data for name, data in files.items() if not name.endswith(TENSORS)}


class Copies:
    def __init__(
        self, credentials: Credentials, store: CheckpointStore, log: Callable[..., None]
    ) -> None:
        self.name, self.store = credentials.identity.name, store
        self.room = Room(store.folder.parent)
        store.allocate = self.room.allocate
        self._credentials, self._log = credentials, log
        self._remembered: dict[Reference, Callable[[], Mapping[str, bytes]]] = {}
        self._exact: dict[Reference, tuple[Contents, bytes]] = {}  # of those, if none needs a check
        self._in_use: WeakValueDictionary[Reference, Files] = WeakValueDictionary()
        self._loads: dict[Reference, asyncio.Task[Files | None]] = {}
        self._searches: dict[Reference, asyncio.Task[Search]] = {}
        self._readers, self._writer = ThreadPoolExecutor(2, "disk"), ThreadPoolExecutor(1, "disk")
        self._lenders = ThreadPoolExecutor(8, "disk")  # so that no queue passes for a hang
        self._keeping = asyncio.Lock()
        self._to_keep: Reference | None = None
        self._damaged: set[str] = set()
        self._most_remembered = REMEMBERED
        self._read_seconds = 0.0  # of the last good read, even if nobody waited for it
        self.download_seconds = 0.0  # of the last one
        self.has_failed_to_write = False

    def of_earlier_job(self, store: CheckpointStore) -> "Copies":
        copies = Copies(self._credentials, store, lambda *_, **__: None)  # its log is closed
        copies._most_remembered, copies.room, store.allocate = 0, self.room, self.room.allocate
        return copies

    def is_damaged(self, reference: Reference) -> bool:
        return copy_name(reference) in self._damaged

    def remembers(self, reference: Reference) -> bool:
        return reference in self._remembered

    def remember(
        self,
        reference: Reference,
        tensors: Contents,
        rest: dict[str, bytes],
        is_exact: bool = False,
    ) -> None:
        """Keeps a checkpoint in memory.

        `rest` are its files `without_tensors`. Any newer checkpoint is one that was undone.
        """
        self._remember(reference, lambda: tensors.to_files(self.room.allocate) | rest)
        if is_exact:
            self._exact[reference] = tensors, rest[RECORD_FILE]

    def exact(self, reference: Reference) -> Contents | None:
        """Returns that checkpoint at once, if its tensors here are known to be the very ones."""
        if reference not in self._exact:
            return None
        tensors, record = self._exact[reference]
        return replace(tensors, record=read_record(record))

    def share(self, reference: Reference, files: Mapping[str, bytes]) -> Files:
        """Returns the one copy of these files that all use, for as long as any refers to it."""
        return self._in_use.setdefault(reference, Files(files))

    async def lend(self, reference: Reference) -> Files | None:
        """Gets a checkpoint for another node, from this server's memory or disk.

        Raises `ChannelClosed` if the disk hangs, so that whoever asks goes on to another server.
        """

        async def load() -> Files | None:
            if files := (await self._recall(reference)).files:
                return files
            patience = HUNG_SECONDS + 2 * self._read_seconds  # a slow disk may have the only copy
            with suppress(TimeoutError):
                async with asyncio.timeout(patience):
                    size = await asyncio.wrap_future(
                        self._lenders.submit(self.store.size, reference)
                    )
                return await self._read_unless_hung(
                    reference, patience + size / SLOWEST_BYTES_A_SECOND
                )
            raise ChannelClosed("this server's disk does not answer")

        return await _joined(self._loads, reference, load)

    async def serve(self, channel: Channel, request: peers.Get) -> None:
        files = None
        with suppress(UserError):  # of a newer format, which this server cannot vouch for
            files = await self.lend(request.reference)
        wanted = {name: data for name, data in (files or {}).items() if name not in request.but}
        await peers.send_files(channel, wanted)

    async def find(self, reference: Reference, sources: Mapping[str, str]) -> Search:
        """Gets a checkpoint from this server, or else from `sources`.

        Those are names with addresses, the best first. Safe to cancel.
        """
        return await _joined(self._searches, reference, partial(self._search, reference, sources))

    async def keep(
        self,
        reference: Reference,
        sources: Mapping[str, str],
        first: Callable[[], None] | None = None,
    ) -> str:
        """Returns once it is on the disk, after whatever `first` writes, or with the problem."""
        self._to_keep = reference
        async with self._keeping:  # so that checkpoints do not pile up behind a slow disk
            if reference != self._to_keep:
                return "a newer checkpoint has come"
            files = (await self.find(reference, sources)).files
            if files is None:
                return "no good copy reached it"
            writing = self._writer.submit(self._write, reference, files, first)
            return await asyncio.wrap_future(writing)

    def write_ahead(self, write: Callable[[], None]) -> None:
        """Has the disk do that before it takes the next copy. Nobody waits for it."""
        self._writer.submit(write)

    async def held(self) -> set[str]:
        """Names the copies on the disk that are not known to be damaged."""
        return await asyncio.wrap_future(self._readers.submit(self.store.names)) - self._damaged

    async def check(self, reference: Reference) -> int:
        """Reads the copy on the disk, and returns its size if it is good."""
        with suppress(UserError):  # of a newer format
            return await self._checked_size(reference)
        return 0

    async def surely_lacks(self, kept: Kept) -> bool:
        """Tells whether the disk is known to have no good copy.

        That is not known if it cannot be read, or the folder that had the copy is not mounted.
        """

        def read() -> bool:
            try:
                self.store.read(kept.reference, None, False)
            except BadCopy as error:
                if isinstance(error.__cause__, FileNotFoundError):
                    return self.store.folder.is_dir() or self.name not in kept.holders
                return not isinstance(error.__cause__, OSError)
            except UserError:  # of a newer format
                pass
            return False

        if (await self._recall(kept.reference)).files:
            return False
        return await asyncio.wrap_future(self._readers.submit(read))

    async def secure(self, reference: Reference, sources: Mapping[str, str]) -> bool:
        """Gets a good copy onto the disk if need be, and tells whether one is there now."""
        if await self._checked_size(reference):
            return True
        if files := (await self._recall(reference)).files:
            return not await asyncio.wrap_future(self._repair(reference, files, self.name))
        if not (await self.find(reference, sources)).files:
            return False
        return await asyncio.wrap_future(self._writer.submit(self.store.has, reference))

    async def prune(self, record: RegistryCopy | None) -> None:
        """Removes, from memory and disk, the copies that the record lets go."""
        if record is None:
            return
        newest = record.commit.newest
        least = newest.number if newest else 0
        self._remembered = {k: v for k, v in self._remembered.items() if k.number >= least}
        self._exact = {k: v for k, v in self._exact.items() if k in self._remembered}

        def remove(has_newer: bool) -> None:
            has_newest = has_newer or bool(newest and copy_name(newest) in self.store.names())
            self.store.prune(Holding(record.commit, record.strays, has_newest))

        await asyncio.wrap_future(self._writer.submit(remove, bool(self._remembered)))

    async def make_room(self, commit: Commit, strays: Collection[Reference]) -> None:
        """Prunes even after an ending. The newest checkpoint must be safe elsewhere."""
        holding = Holding(commit, strays, needs_room=True)
        await asyncio.wrap_future(self._writer.submit(self.store.prune, holding))

    def _remember(self, reference: Reference, build: Callable[[], Mapping[str, bytes]]) -> None:
        older = [each for each in self._remembered.items() if each[0].number < reference.number]
        self._remembered = dict(deque([*older, (reference, build)], self._most_remembered))
        self._exact = {k: v for k, v in self._exact.items() if k in self._remembered}

    async def _recall(self, reference: Reference) -> Search:
        def rebuild(build: Callable[[], Mapping[str, bytes]]) -> tuple[dict[str, bytes], bool]:
            files = build()
            listed = msgspec.json.decode(files[MANIFEST], type=Manifest).files
            right = {x: files[x] for x, own in listings_of(files).items() if own == listed.get(x)}
            return right | {MANIFEST: files[MANIFEST]}, len(right) == len(listed)

        if files := self._in_use.get(reference):
            return Search(files)
        if reference not in self._remembered:
            return Search()
        had, whole = await asyncio.to_thread(rebuild, self._remembered[reference])
        return Search(self.share(reference, had)) if whole else Search(had=had)

    async def _read_unless_hung(self, reference: Reference, seconds: float) -> Files | None:
        """Reads a copy. Raises `TimeoutError` only if the disk gives nothing for that long."""
        moved = threading.Event()
        reading = asyncio.create_task(self._read(reference, self._lenders, moved.set))
        while not (await asyncio.wait([reading], timeout=seconds))[0]:
            if not moved.is_set():
                reading.cancel()
                raise TimeoutError
            moved.clear()
        return reading.result()

    async def _read(
        self,
        reference: Reference,
        threads: Executor | None = None,
        on_piece: Callable[[], object] | None = None,
    ) -> Files | None:
        reading = (threads or self._readers).submit(self._from_disk, reference, on_piece, True)
        files = await asyncio.wrap_future(reading)
        return self.share(reference, files) if files else None

    async def _checked_size(self, reference: Reference) -> int:
        def check() -> int:
            return self.store.size(reference) if self._from_disk(reference, None, False) else 0

        return await asyncio.wrap_future(self._readers.submit(check))

    def _from_disk(
        self, reference: Reference, on_piece: Callable[[], object] | None, keep: bool
    ) -> dict[str, bytes] | None:
        name, began = copy_name(reference), time.monotonic()
        is_there = name in self.store.names()
        try:
            files = self.store.read(reference, on_piece, keep)
        except BadCopy:
            if is_there:
                self._damaged.add(name)
            return None
        self._damaged.discard(name)
        self._read_seconds = time.monotonic() - began
        return files

    async def _search(self, reference: Reference, sources: Mapping[str, str]) -> Search:
        search = await self._recall(reference)
        untried: deque[Callable[[], Coroutine[Any, Any, Files | None]]] = deque()
        untried.append(partial(self._read, reference))
        download = partial(self._download, reference, search)
        untried += (partial(download, *each) for each in sources.items())
        trying: set[asyncio.Task[Files | None]] = set()
        last_hopes = None  # first tries only, or retries could keep each other going for ever
        try:
            while search.files is None and (untried or trying):
                quiet = time.monotonic() - search.heard_at > PATIENCE_SECONDS
                if last_hopes is None and not untried:
                    last_hopes = set(trying)
                if quiet and search.unreached and last_hopes and last_hopes & trying:
                    again = search.unreached.popleft()
                    untried.append(partial(download, again, sources[again]))
                if untried and (quiet or not trying):
                    search.heard_at = time.monotonic()
                    trying.add(asyncio.create_task(untried.popleft()()))
                done, trying = await asyncio.wait(
                    trying, timeout=PATIENCE_SECONDS / 10, return_when=asyncio.FIRST_COMPLETED
                )
                search.files = next(filter(None, (task.result() for task in done)), None)
        finally:
            for task in trying:
                task.cancel()
        files = search.files
        if files and all(each.number < reference.number for each in self._remembered):
            self._remember(reference, lambda: files)  # whoever asked may have gone, for now
        return Search(search.files, search.lacking)

    async def _download(
        self, reference: Reference, search: Search, source: str, address: str
    ) -> Files | None:
        def on_piece() -> None:
            search.heard_at = time.monotonic()

        try:
            but, began = tuple(search.had), time.monotonic()
            answer = await peers.download(
                address, self._credentials, reference, but, on_piece, source, self.room.allocate
            )
            await asyncio.to_thread(verify, reference, whole := search.had | answer.files)
        except ChannelClosed:
            search.unreached.append(source)
            return None
        except BadCopy:
            search.lacking.add(source)
            return None
        files = self.share(reference, whole)
        self.download_seconds = time.monotonic() - began
        self._repair(reference, files, source)
        return files

    def _repair(self, reference: Reference, files: Files, source: str) -> Future[str]:
        def write() -> str:
            problem = self._write(reference, files)
            self._log("repair", checkpoint=reference.number, source=source, problem=problem)
            return problem

        return self._writer.submit(write)

    def _write(
        self, reference: Reference, files: Files, first: Callable[[], None] | None = None
    ) -> str:
        try:
            if first:
                first()
            self.store.write_verified(reference, files)
        except (OSError, BadCopy, UserError) as error:
            self.has_failed_to_write = True
            return getattr(error, "strerror", None) or str(error)
        self._damaged.discard(copy_name(reference))
        return ""


async def _joined(
    under_way: dict[Reference, asyncio.Task[T]],
    reference: Reference,
    start: Callable[[], Coroutine[Any, Any, T]],
) -> T:
    """Awaits the one task that all callers share, which goes on if they stop waiting."""
    if reference not in under_way:
        under_way[reference] = asyncio.create_task(start())
        under_way[reference].add_done_callback(lambda _: under_way.pop(reference))
    return await asyncio.shield(under_way[reference])
