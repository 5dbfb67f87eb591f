"""Which servers are too unreliable to be members, and for how long they sit out.

- A crash is a strike, and so is a silence that ends a generation. Two strikes within ten minutes
  put a server out. A crash is known by the new process that joins, since any member's link may be
  the first to break.
- Shorter silences add up, less the server's share of the time that passes. So it is put out only
  once the others have waited longer for it than its work has saved them.
- Each term out is twice the last, and begins again if the server fails meanwhile. For ten minutes
  after a term, one strike is enough.
- Every server keeps a copy of the records, so they outlive any leader.
"""

from collections.abc import Collection
from math import inf
from typing import Any

from msgspec.structs import replace

from splitlap.protocol.failover_messages import HEARTBEAT_SECONDS, SILENCE_SECONDS, Health

FIRST_TERM_SECONDS = 60.0
MOST_DOUBLINGS = 5
REMEMBERED_SECONDS = 600.0
STALL_SECONDS = 3 * HEARTBEAT_SECONDS  # a shorter silence is not counted
MOST_WAITED_SECONDS = 8.0  # more than one silence can add
LEAST_SHARE = 0.05  # of the time that a server may stall, however large the tier

CRASHING = "it keeps crashing"
SILENT = "it keeps falling silent"


class Probation:
    def __init__(self) -> None:
        self._records: dict[str, Health] = {}

    def out(self, now: float) -> dict[str, str]:
        """Returns why each server is out, the longest term first."""
        records = sorted(self._records.items(), key=lambda each: -each[1].out_until)
        return {server: record.why for server, record in records if now < record.out_until}

    def lately_out(self, now: float) -> set[str]:
        return set(self.out(now - REMEMBERED_SECONDS))

    def note_process(self, server: str, process: float, now: float) -> None:
        known = self._of(server).process
        if known not in (None, process):
            self.strike(server, CRASHING, now)
        if known != process:
            self._change(server, process=process)

    def strike(self, server: str, why: str, now: float) -> None:
        record = self._of(server)
        if now - max(record.struck_at, record.out_until) < REMEMBERED_SECONDS:
            self._put_out(server, why, now)
        # A power cut shows first as a silence and then as a new process, and counts once.
        self._change(server, struck_at=now, process=None)

    def waited(self, server: str, seconds: float, servers: int, now: float) -> None:
        """Counts a silence of one among that many servers."""
        record = self._of(server)
        earned = (now - record.waited_at) * max(LEAST_SHARE, 1 / servers)
        waited = max(0, record.waited - earned) + min(seconds, SILENCE_SECONDS)
        if waited > MOST_WAITED_SECONDS or now < record.out_until:
            self._put_out(server, SILENT, now)
            waited = 0
        self._change(server, waited=waited, waited_at=now)

    def excuse(self, server: str, now: float) -> None:
        """Ends its term, and takes its next process for no crash."""
        self._change(server, process=None, out_until=min(now, self._of(server).out_until))

    def forget_processes(self) -> None:
        """Takes no next process for a crash. With its link closed, none can say that it stops."""
        for server in [name for name, each in self._records.items() if each.process is not None]:
            self._change(server, process=None)

    def keep_only(self, servers: Collection[str]) -> None:
        self._records = {name: each for name, each in self._records.items() if name in servers}

    def records(self, now: float) -> dict[str, Health]:
        """Returns them with times that count from now, since each server has its own clock."""
        return {server: _shifted(record, -now) for server, record in self._records.items()}

    def merge(self, records: dict[str, Health], now: float) -> None:
        for server, record in records.items():
            if record.revision >= self._of(server).revision:
                self._records[server] = _shifted(record, now)

    def _put_out(self, server: str, why: str, now: float) -> None:
        record = self._of(server)
        is_relapse = now - record.out_until < REMEMBERED_SECONDS
        doublings = record.doublings + (now >= record.out_until) if is_relapse else 0
        seconds = FIRST_TERM_SECONDS * 2 ** min(doublings, MOST_DOUBLINGS)
        self._change(server, why=why, doublings=doublings, out_until=now + seconds)

    def _of(self, server: str) -> Health:
        return self._records.get(server, Health())

    def _change(self, server: str, **fields: Any) -> None:
        record = self._of(server)
        self._records[server] = replace(record, revision=record.revision + 1, **fields)


def _shifted(record: Health, seconds: float) -> Health:
    return replace(
        record,
        struck_at=record.struck_at + seconds,
        waited_at=record.waited_at + seconds,
        out_until=record.out_until + seconds,
    )


class Stalls:
    """Times the silences that a leader sees. If most servers are silent, the fault is its own."""

    def __init__(self, leader: str, now: float) -> None:
        self._leader, self._polled_at, self._deaf_at = leader, now, -inf
        self._heard_at: dict[str, float] = {}
        self._silent_since: dict[str, float] = {}

    def heard(self, server: str, now: float) -> None:
        self._heard_at[server] = now

    def forget(self, server: str) -> None:
        self._heard_at.pop(server, None)

    def ended(self, now: float) -> dict[str, float]:
        """Returns the seconds of each silence that is over since the last call."""
        leader, before = self._leader, self._silent_since
        self._heard_at[leader], self._polled_at = self._polled_at, now
        silent = {server: at for server, at in self._heard_at.items() if now - at > STALL_SECONDS}
        if leader in silent or 2 * len(silent) > len(self._heard_at):
            silent, self._deaf_at = {leader: before.get(leader, max(silent.values()))}, now
        self._silent_since = silent
        return {
            server: now - since
            for server, since in before.items()
            if server not in silent and (server == leader or since >= self._deaf_at)
        }
