"""A server's view of the registry, and the only place where it writes the commit record."""

import asyncio
import time
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import suppress
from pathlib import Path

import msgspec

from splitlap.server.enrol import ServerIdentity
from splitlap.storage import head as keys
from splitlap.storage.files import write_file
from splitlap.storage.head import Head, read_head, read_job, swap_head
from splitlap.storage.registry import RegistryUnavailable

# The lease only keeps servers from competing, so it can be short. The commit record fences.
LEASE_SECONDS = 3.0
ALIVE_SECONDS = 6.0
RETRY_SECONDS = 0.5


class GenerationOver(Exception):
    """This generation cannot go on. The next starts from the newest committed checkpoint."""


class Watch:
    def __init__(self, server: ServerIdentity, folder: Path) -> None:
        """Blocks, and raises `RegistryUnavailable`."""
        self.server, self.registry, self.folder = server, server.registry, folder
        self.obstacle = ""
        self.own_head, self._own_revision = Head(), 0  # as this server last read it to change it
        self._threads = ThreadPoolExecutor(3, "registry")
        self._hold: Future[str] | None = None
        self._look()

    async def look(self) -> None:
        await asyncio.wrap_future(self._threads.submit(self._look))

    async def campaign(self) -> str:
        """Takes or renews the leader's lease if it is to be had, and returns who has it."""
        self._hold = self._threads.submit(
            self.registry.hold, keys.LEADER_LEASE, self.server.name, LEASE_SECONDS
        )
        return await asyncio.wrap_future(self._hold)

    async def resign(self) -> None:
        if self._hold:  # or a renewal that is under way would take the lease again
            await asyncio.to_thread(wait, [self._hold])
        with suppress(RegistryUnavailable):
            await asyncio.to_thread(self.registry.release, keys.LEADER_LEASE, self.server.name)

    async def take_head(self) -> Head:
        """Reads the record afresh, as the base of the next `swap`."""
        self.own_head, self._own_revision = await asyncio.to_thread(read_head, self.registry)
        return self.own_head

    async def swap(self, head: Head) -> None:
        """The commit. It fails if anyone else has written since this server last did."""
        while True:
            try:
                swapping = self._threads.submit(swap_head, self.registry, self._own_revision, head)
                revision = await asyncio.wrap_future(swapping)
                break
            except RegistryUnavailable:
                await asyncio.sleep(RETRY_SECONDS)
        if revision is None:
            raise GenerationOver("another server has become the leader")
        self.own_head = self.head = head
        self._own_revision = revision
        self.publish(keys.HEAD_FILE, head)

    def publish(self, name: str, value: msgspec.Struct) -> None:
        with suppress(OSError):  # only a convenience, and the disk may be full
            write_file(self.folder / name, msgspec.json.encode(value), sync=False)

    def _look(self) -> None:
        try:
            self.registry.hold(keys.ALIVE_LEASES + self.server.name, "alive", ALIVE_SECONDS)
            self.head = read_head(self.registry)[0]
            self.roster = self.server.roster.read()
            self.job = read_job(self.registry)
            self.stop_requested = self.registry.get(keys.STOP_KEY) is not None
            self.alive = len(self.registry.holders(keys.ALIVE_LEASES))
        except RegistryUnavailable as error:
            self.obstacle = f"Nothing is being saved: the registry does not answer ({error})."
            raise
        self.obstacle, self.seen_at = "", time.monotonic()
