"""The weights on which held-out passes run. That copy exists only while a scoring needs it."""

import asyncio
from collections.abc import Callable
from concurrent.futures import Future
from typing import NamedTuple

from torch import Tensor

from splitlap.job import Job
from splitlap.learning.threads import executor

Blocks = Callable[[], tuple[Tensor, Tensor]]  # the shared one and the server's. It may wait


class Unfinished(NamedTuple):
    """A checkpoint that is being scored. The next generation need not download it to go on."""

    checkpoint: tuple[Job, int, int]  # with the last recovery's mark and its number
    whole_block: bytes
    blocks: Blocks


class ScoredWeights:
    """Use it from the event loop."""

    unfinished: Unfinished | None = None

    def __init__(
        self, client: Tensor, server: Tensor, join: Callable[[Tensor, Tensor], Tensor]
    ) -> None:
        """Takes the newest checkpoint's blocks, and what makes a pass's weights of such two."""
        self._join, self._thread = join, executor("score", 1)
        self._joined: Future[Tensor] | None = None
        self.note_commit(client, server)
        self.end()

    def note_barrier(self, client: Future[Tensor], server: Future[Tensor]) -> None:
        self._open: Blocks = lambda: (client.result(), server.result())

    def note_commit(self, client: Tensor, server: Tensor) -> None:
        self._saved = self._open = lambda: (client, server)

    def begin(self, is_ahead: bool) -> None:
        """Picks the newest checkpoint, or the one that is being saved."""
        self._blocks: Blocks | None = self._open if is_ahead else self._saved

    def keep_until_end(self, checkpoint: tuple[Job, int, int], whole_block: bytes) -> None:
        self.unfinished = Unfinished(checkpoint, whole_block, self._saved)

    def begin_earlier(self, earlier: Unfinished) -> None:
        self._blocks, self.unfinished = earlier.blocks, earlier

    def weights(self) -> asyncio.Future[Tensor]:
        if (blocks := self._blocks) is not None:
            self._blocks, self._joined = None, self._thread.submit(lambda: self._join(*blocks()))
        assert self._joined is not None
        return asyncio.wrap_future(self._joined)

    def end(self) -> None:
        self._blocks = self._joined = self.unfinished = None

    def close(self) -> None:
        self._thread.shutdown(wait=False, cancel_futures=True)
