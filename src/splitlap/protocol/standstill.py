"""Says that training or saving has stood still. It goes by the counts alone, whatever the cause."""

from math import inf

from splitlap.job import Checkpoint
from splitlap.protocol.status import Status
from splitlap.text import duration

STILL_SECONDS = 60.0


class Standstill:
    def __init__(self) -> None:
        self._version = self._checkpoint = self._saved_version = -1
        self._learnt_at = self._unsaved_since = inf

    def notice(self, status: Status, due: Checkpoint, now: float, gap: float = 0) -> str:
        """Takes each status that this server makes, and its `gap` between barriers."""
        if status.ending:
            self._version = self._checkpoint = -1
            return ""
        if status.version != self._version:
            self._version, self._learnt_at = status.version, now
        if status.checkpoint != self._checkpoint:
            self._checkpoint, self._saved_version = status.checkpoint, status.version
        by_count_alone = due.every_versions if not due.every_seconds else None
        is_owed = status.version - self._saved_version >= (by_count_alone or 1)
        self._unsaved_since = min(self._unsaved_since, now) if is_owed else inf
        said = []
        if (seconds := now - self._learnt_at) > STILL_SECONDS:
            said.append(f"Nothing has been learnt for {duration(seconds)}.")
        patience = max(STILL_SECONDS + (due.every_seconds or 0), 1.5 * gap)
        if (seconds := now - self._unsaved_since) > patience:
            said.append(f"Nothing has been saved for {duration(seconds)}.")
        return " ".join(said)
