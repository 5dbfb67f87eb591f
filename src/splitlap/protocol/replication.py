"""Which servers store a checkpoint, at its commit and when copies have been lost since.

- A commit needs three servers, at two sites if two can store it. Servers with no site count as one.
  A server that has no link just now, but is still waited for (`muster.py`), counts as one that can.
- The three are far apart in the order of sites and names, and move on with each checkpoint.
- One that is slow is not given up, but a spare is asked beside it, and those that answer first are
  the holders. A server that was slow or failed is asked last the next time.
"""

import hashlib
from collections.abc import Collection, Iterable, Mapping
from math import inf

COPIES = 3
LEAST_PATIENCE_SECONDS = 2.0
RETRY_SECONDS = 1.0
LATE_SECONDS = 15.0
SECOND_SITE_SECONDS = 60.0  # then a site whose disks all hang counts as out of reach


def sites_of(servers: Iterable[str], sites: Mapping[str, str]) -> set[str]:
    return {sites.get(server, "") for server in servers}


def elsewhere(servers: Iterable[str], having: Iterable[str], sites: Mapping[str, str]) -> list[str]:
    """Returns those that would add a second site to `having`, if it has exactly one."""
    covered = sites_of(having, sites)
    return [each for each in servers if len(covered) == 1 and sites.get(each, "") not in covered]


def site_name(site: str) -> str:
    return f"site {site!r}" if site else "the unnamed site"


def spread(servers: Iterable[str], sites: Mapping[str, str], checkpoint: int) -> list[str]:
    """Orders them so that the first three are evenly spaced, since neighbours share a rack."""
    ring = sorted(servers, key=lambda server: (sites.get(server, ""), server))
    places = [*(copy * len(ring) // COPIES for copy in range(COPIES)), *range(len(ring))]
    return [ring[(checkpoint + place) % len(ring)] for place in dict.fromkeys(places)]


def next_holders(
    digest: str,
    having: Collection[str],
    lacking: Iterable[str],
    sites: Mapping[str, str],
    rounds: int,
) -> list[str]:
    """Returns who is to fetch a committed checkpoint that has lacked copies for that many rounds.

    Each server works this out alike. More take a turn in each round, in case a disk is full.
    """
    order = sorted(lacking, key=lambda x: hashlib.sha256(f"{digest}{x}".encode()).digest())
    far, short = elsewhere(order, having, sites)[:rounds], max(0, COPIES - len(having)) * rounds
    return far + [each for each in order if each not in far][: max(0, short - len(far))]


class Replication:
    def __init__(self) -> None:
        self.checkpoint: int | None = None
        self.holders: list[str] = []
        self.stuck_since = inf  # with no way to get enough copies
        self._needed = COPIES
        self.awaits_link = False  # of a server that could be the second site
        self._awaits_site = False
        self._last_holders: list[str] = []
        self._began_at = self._polled_at = 0.0
        self._patience = LEAST_PATIENCE_SECONDS
        self._asked_at: dict[str, float] = {}  # of those that have yet to answer
        self._problems: dict[str, tuple[float, str]] = {}
        self._unreliable: set[str] = set()

    def begin(self, checkpoint: int, now: float) -> None:
        self.checkpoint, self._began_at = checkpoint, now

    def end(self) -> None:
        self._last_holders = self.holders if self.is_done else []
        self._unreliable |= self._asked_at.keys() | self._problems.keys()
        self.checkpoint, self.holders, self.stuck_since = None, [], inf
        self._asked_at, self._problems, self.awaits_link = {}, {}, False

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
        return len(self.holders) >= self._needed and not self._awaits_site

    def is_late(self, now: float, usual_seconds: float = 0) -> bool:
        return self.checkpoint is not None and now - self._began_at > LATE_SECONDS + usual_seconds

    def whom_to_ask(
        self,
        servers: list[str],
        coming: Collection[str],
        shut: Collection[str],
        roster_size: int,
        sites: Mapping[str, str],
        now: float,
    ) -> list[str]:
        """Picks who is to store a copy now, of all linked `servers`, the best first.

        Those that are `coming` have no link yet. Of them, the `shut` count only for their sites.
        """
        self._needed = min(COPIES, roster_size)
        if (paused := now - self._polled_at) > RETRY_SECONDS:  # which is no disk's fault
            self._asked_at = {server: at + paused for server, at in self._asked_at.items()}
        self._polled_at = now
        others = [server for server in servers if server not in self.holders]
        hopeful = [server for server in others if server not in self._problems]
        unlinked = {*coming}.difference(self.holders)
        is_stuck = len(self.holders) + len(hopeful) + len(unlinked.difference(shut)) < self._needed
        self.stuck_since = min(self.stuck_since, now) if is_stuck else inf
        is_early = now - self._began_at < SECOND_SITE_SECONDS
        self.awaits_link = is_early and bool(elsewhere(unlinked, self.holders, sites))
        self._awaits_site = is_early and bool(elsewhere([*hopeful, *unlinked], self.holders, sites))
        awaited = [server for server, at in self._asked_at.items() if now - at < self._patience]
        free = [
            server
            for server in others
            if server not in self._asked_at
            and now - self._problems.get(server, (-inf, ""))[0] >= RETRY_SECONDS
        ]
        free.sort(key=lambda server: (server in self._problems, server in self._unreliable))
        chosen: list[str] = []
        while True:
            counted = [*self.holders, *awaited, *chosen]
            far = elsewhere((x for x in free if x not in self._problems), counted, sites)
            if not (far or (free and len(counted) < self._needed)):
                break
            chosen.append((far or free)[0])
            free.remove(chosen[-1])
        self._asked_at |= dict.fromkeys(chosen, now)
        return chosen

    def site_notice(self, sites: Mapping[str, str], reachable: Iterable[str]) -> str:
        """Says so if the roster has several sites, and copies go to only one."""
        for storing in sites_of(reachable, sites), sites_of(self._last_holders, sites):
            if len(storing) == 1 < len(set(sites.values())):
                return (
                    f"Only {site_name(*storing)} can store checkpoints, so they would not survive "
                    "its loss. They spread again when another site is back."
                )
        return ""

    def notice(self, now: float, usual_seconds: float = 0) -> str:
        """Blames a server only for its own time, beyond what a checkpoint of this size takes."""
        count = f"checkpoint {self.checkpoint} has {len(self.holders)} of {self._needed} copies"
        if len(self.holders) >= self._needed:
            count = f"checkpoint {self.checkpoint} is at only one site"
        if self.stuck_since <= now:
            causes = "; ".join(f"{server}: {why}" for server, (_, why) in self._problems.items())
            return f"Nothing is being saved: {count} ({causes or 'too few servers are up'})."
        since = self._polled_at - LATE_SECONDS - usual_seconds
        if late := sorted(server for server, at in self._asked_at.items() if at < since):
            seconds, names = now - self._began_at, ", ".join(late)
            return f"Saving is late: {count} after {seconds:.0f} s. Check the disks of {names}."
        return ""
