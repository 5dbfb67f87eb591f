"""Servers that sit out for a time, because only taking part can show that they have mended."""

import logging
import time
from collections import Counter

MOST_DOUBLINGS = 5

_log = logging.getLogger(__name__)


class Bench:
    def __init__(self) -> None:
        self._terms: dict[str, tuple[float, str]] = {}  # until when, and why
        self._times: Counter[str] = Counter()

    def add(self, name: str, why: str, first_seconds: float) -> None:
        """Each term is twice the last, since each return costs the tier a regrouping."""
        if not self.seconds_left(name):
            seconds = first_seconds * 2 ** min(self._times[name], MOST_DOUBLINGS)
            self._terms[name] = (time.monotonic() + seconds, why)
            self._times[name] += 1
            _log.warning("%s sits out for %.0f s: %s.", name, seconds, why)

    def seconds_left(self, name: str) -> float:
        return max(0, self._terms[name][0] - time.monotonic()) if name in self._terms else 0

    def reasons(self) -> dict[str, str]:
        return {name: why for name, (_, why) in self._terms.items() if self.seconds_left(name)}
