"""Tells each office, in its turn, the release of a rolling upgrade."""

import asyncio
import math
import time
from contextlib import suppress

from splitlap.storage.registry import Registry, RegistryUnavailable
from splitlap.storage.rollout import read_progress
from splitlap.storage.roster import Roster

POLL_SECONDS = 5.0


class Waves:
    def __init__(self, registry: Registry, roster: Roster) -> None:
        self._registry, self._roster = registry, roster
        self.is_open = False
        self._wave: dict[str, str] = {}
        self._read_at = -math.inf
        self._reading: asyncio.Future[None] | None = None

    def release_for(self, office: str) -> str:
        """Answers from the last reading, since news of a revocation must not wait for etcd."""
        if time.monotonic() > self._read_at + POLL_SECONDS:
            self._read_at = math.inf
            self._reading = asyncio.get_running_loop().run_in_executor(None, self._read)
        return self._wave.get(office, "")

    def _read(self) -> None:
        with suppress(RegistryUnavailable):
            progress = read_progress(self._registry, self._roster.last_read())
            self._wave = dict.fromkeys(progress.wave, progress.to) if progress else {}
            self.is_open = progress is not None
        self._read_at = time.monotonic()
