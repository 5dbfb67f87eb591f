"""Logs why a server waits: each reason at once, and again for as long as it holds."""

import logging
import time

from splitlap.text import printable

REPEAT_SECONDS = 60.0

_log = logging.getLogger(__name__)


class Reasons:
    def __init__(self) -> None:
        self._said_at: dict[str, float] = {}

    def say(self, reason: str) -> None:
        """Logs why the server waits, unless it has lately. An empty reason ends the wait."""
        now = time.monotonic()
        recent = {x: at for x, at in self._said_at.items() if now < at + REPEAT_SECONDS}
        self._said_at = recent if reason else {}
        if reason and reason not in recent:
            self._said_at[reason] = now
            _log.warning("%s", printable(reason))
