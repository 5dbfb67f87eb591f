"""What a server's lanes lose their time to, and when that is a job's bottleneck.

`status` and `plan` both judge by these rules. journal/bottlenecks.md has the cases.
"""

from collections import defaultdict
from collections.abc import Sequence
from math import exp
from statistics import fmean
from typing import Literal

from splitlap.protocol.status import Stage

# "offices": the server has no work for the lane. "repeats": its forward pass finds no room for a
# graph, and so will be run again.
Wait = Literal["versions", "room for graphs", "exchange between servers", "offices", "repeats"]
Waits = dict[Wait, float]  # shares of the lanes' time

MEMORY_SECONDS = 30  # several versions of a large job
BUSY_SERVERS = 0.85
IDLE_OFFICE = 0.5  # the share of its time in its longest stage
COSTLY_REPEATS = 0.1


class LaneClock:
    """Adds up the lanes' recent time by what they wait for."""

    def __init__(self) -> None:
        self._current: Waits = {}
        self._seconds: defaultdict[Wait, float] = defaultdict(float)
        self._noted_at: float | None = None
        self._total = self._unread = 0.0

    def note(self, waits: Waits, now: float) -> None:
        """Takes the waits that hold from now on."""
        passed = 0 if self._noted_at is None else now - self._noted_at
        for wait, share in self._current.items():
            self._seconds[wait] += share * passed
        self._unread += passed
        self._current, self._noted_at = waits, now

    def recent(self) -> Waits:
        total, fade = self._total + self._unread, exp(-self._unread / MEMORY_SECONDS)
        shares = {wait: seconds / total for wait, seconds in self._seconds.items() if total > 0}
        for wait in self._seconds:
            self._seconds[wait] *= fade
        self._total, self._unread = fade * total, 0
        return shares


def tier_bottleneck(is_busy: bool, servers: Sequence[Waits]) -> Stage | None:
    """Returns what holds the servers up, or None if they mostly lack work."""

    def share(wait: Wait) -> float:
        return fmean(each.get(wait, 0) for each in servers)

    if is_busy:
        return "room for graphs" if share("repeats") > COSTLY_REPEATS else "servers"
    with_work: dict[Stage, float] = {
        "versions": share("versions"),
        "room for graphs": share("room for graphs"),
        "exchange between servers": share("exchange between servers"),
    }
    is_held_up = sum(with_work.values()) > share("offices")
    return max(with_work, key=with_work.__getitem__) if is_held_up else None
