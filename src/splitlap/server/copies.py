"""Keeps checkpoint copies on several servers: stores them, finds them and repairs them."""

import asyncio
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from weakref import WeakValueDictionary

from splitlap.errors import UserError
from splitlap.server.peers import Answer, Get, Peer, Store
from splitlap.storage.checkpoints import BadCopy, CheckpointStore, Reference, verify
from splitlap.storage.head import Kept

COPIES = 3
SCRUBBED = 3  # the newest checkpoints, besides the oldest, which may be kept as the best
LEAST_SCRUB_GAP_SECONDS = 10


class _Files(dict[str, bytes]):
    """Unlike a plain dict, it can be referred to weakly."""


class Copies:
    def __init__(self, name: str, store: CheckpointStore, log: Callable[..., None]) -> None:
        self.name, self.store, self._log = name, store, log
        self._scrub_after = 0.0
        self._lent: WeakValueDictionary[Reference, _Files] = WeakValueDictionary()
        self._lending = asyncio.Lock()

    async def serve(self, request: Get | Store, others: Sequence[Peer] = ()) -> Answer:
        if isinstance(request, Store):
            return Answer(
                request.request, problem=await self._write(request.reference, request.files)
            )
        try:
            files = await self.lend(request.reference, others)
        except UserError as error:  # a newer format
            return Answer(request.request, problem=str(error))
        return Answer(request.request, files or {}, "" if files else "it has no good copy")

    async def lend(self, reference: Reference, peers: Sequence[Peer]) -> dict[str, bytes] | None:
        """Like `obtain`, but all who download it at the same time share one copy in memory."""
        async with self._lending:
            lent = self._lent.get(reference)
            if lent is None and (files := await self.obtain(reference, peers)):
                lent = self._lent[reference] = _Files(files)
            return lent

    async def obtain(self, reference: Reference, peers: Sequence[Peer]) -> dict[str, bytes] | None:
        """This server's copy if it is good. Otherwise a peer's, which then replaces it."""
        with suppress(BadCopy):
            return await asyncio.to_thread(self.store.read, reference)
        for peer in peers:
            files = (await peer.get(reference)).files
            with suppress(BadCopy):
                await asyncio.to_thread(verify, reference, files)
                problem = await self._write(reference, files)
                self._log("repair", checkpoint=reference.number, source=peer.name, problem=problem)
                return files
        return None

    async def spread(
        self, reference: Reference, files: dict[str, bytes], peers: Sequence[Peer], needed: int
    ) -> dict[str, str]:
        """Tries servers until `needed` more have fsynced it. Returns each one's problem, or ""."""

        async def store(peer: Peer | None) -> tuple[str, str]:
            if peer is None:
                return self.name, await self._write(reference, files)
            return peer.name, (await peer.store(reference, files)).problem

        untried: list[Peer | None] = [None, *peers]
        problems: dict[str, str] = {}
        while untried and (lacking := needed - list(problems.values()).count("")) > 0:
            batch, untried = untried[:lacking], untried[lacking:]
            problems.update(await asyncio.gather(*map(store, batch)))
        return problems

    async def tend(self, kept: Sequence[Kept], peers: Sequence[Peer]) -> None:
        """Prunes, and now and then checks the copies that this server answers for."""
        await asyncio.to_thread(self.store.prune, [each.reference for each in kept])
        if (began := time.monotonic()) < self._scrub_after:
            return
        for each in dict.fromkeys([*kept[-SCRUBBED:], *kept[:1]]):
            if self.name in each.holders:
                await self.obtain(each.reference, peers)
        now = time.monotonic()
        self._scrub_after = now + max(LEAST_SCRUB_GAP_SECONDS, 100 * (now - began))

    async def _write(self, reference: Reference, files: dict[str, bytes]) -> str:
        try:
            await asyncio.to_thread(self.store.write, reference, files)
        except (OSError, BadCopy, UserError) as error:
            return getattr(error, "strerror", None) or str(error)
        return ""
