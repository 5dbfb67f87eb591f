"""Whom the leader asks to store a checkpoint, until enough of them have.

Any three servers will do. One that is slow is not given up, but a spare is asked beside it, and the
first three to answer are the holders. A server that was slow or failed is asked last the next time.
"""

from math import inf

COPIES = 3
LEAST_PATIENCE_SECONDS = 2.0
RETRY_SECONDS = 1.0
LATE_SECONDS = 15.0


class Replication:
    def __init__(self) -> None:
        self.checkpoint: int | None = None
        self.holders: list[str] = []
        self.stuck_since = inf  # with no way to get enough copies
        self._needed = COPIES
        self._began_at = 0.0
        self._patience = LEAST_PATIENCE_SECONDS
        self._asked_at: dict[str, float] = {}  # of those that have yet to answer
        self._problems: dict[str, tuple[float, str]] = {}
        self._unreliable: set[str] = set()

    def begin(self, checkpoint: int, now: float) -> None:
        self.checkpoint, self._began_at = checkpoint, now

    def end(self) -> None:
        self._unreliable |= self._asked_at.keys() | self._problems.keys()
        self.checkpoint, self.holders, self.stuck_since = None, [], inf
        self._asked_at, self._problems = {}, {}

    def stored(self, server: str, checkpoint: int, problem: str, now: float) -> None:
        if checkpoint != self.checkpoint or server not in self._asked_at:
            return
        seconds = now - self._asked_at.pop(server)
        if problem:
            self._problems[server] = (now, problem)
            return
        if not self.holders:  # the quickest shows what a checkpoint of this size takes
            self._patience = max(LEAST_PATIENCE_SECONDS, 2 * seconds)
        self.holders.append(server)
        self._problems.pop(server, None)
        self._unreliable.discard(server)

    def lost(self, server: str) -> None:
        self._asked_at.pop(server, None)
        self._problems.pop(server, None)

    @property
    def is_done(self) -> bool:
        return len(self.holders) >= self._needed

    def whom_to_ask(self, servers: list[str], roster_size: int, now: float) -> list[str]:
        """`servers` are all that are within reach, the best first."""
        self._needed = min(COPIES, roster_size)
        others = [server for server in servers if server not in self.holders]
        hopeful = len(self.holders) + sum(server not in self._problems for server in others)
        self.stuck_since = min(self.stuck_since, now) if hopeful < self._needed else inf
        awaited = sum(now - at < self._patience for at in self._asked_at.values())
        free = [
            server
            for server in others
            if server not in self._asked_at
            and now - self._problems.get(server, (-inf, ""))[0] >= RETRY_SECONDS
        ]
        free.sort(key=lambda server: (server in self._problems, server in self._unreliable))
        chosen = free[: max(0, self._needed - len(self.holders) - awaited)]
        self._asked_at |= dict.fromkeys(chosen, now)
        return chosen

    def notice(self, now: float) -> str:
        count = f"checkpoint {self.checkpoint} has {len(self.holders)} of {self._needed} copies"
        if self.stuck_since <= now:
            causes = "; ".join(f"{server}: {why}" for server, (_, why) in self._problems.items())
            return f"Nothing is being saved: {count} ({causes or 'too few servers are up'})."
        if self.checkpoint is not None and (seconds := now - self._began_at) > LATE_SECONDS:
            awaited = ", ".join(sorted(self._asked_at))
            return f"Saving is late: {count} after {seconds:.0f} s. Check the disks of {awaited}."
        return ""
