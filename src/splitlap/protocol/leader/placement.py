"""Spreads the clients' work over the servers by their speed, and takes clients from a slow one."""

from collections.abc import Callable, Collection
from math import inf
from statistics import median_low

from splitlap.protocol.status import ClientLoad, ServerLoad
from splitlap.protocol.tier_messages import Report

BUSY_SHARE = 0.6
FADE = 0.2  # for each report
REPORTS_AVERAGED = 120  # for a move, which drops trips in flight and must pay for minutes
SLOW_FACTOR = 3
SLOW_REPORTS_IN_A_ROW = 2
LAGGARD_FACTOR = 5  # a server that only shares its core is quick at its steps once it has no passes
FIRST_COOL_OFF_SECONDS, COOL_OFF_SECONDS = 15, 60  # from a server's last slow report
MOVE_SECONDS = 10
MISSED_SECONDS = 600  # for which a client is kept from a server that it did not reach
TOLERANCE, LARGE_SHARE = 0.1, 0.25  # of a server's mean load


def can_be_judged(load: ServerLoad) -> bool:
    """An idle server's passes are small, and so look slow."""
    return load.busy_share > BUSY_SHARE and load.seconds_per_micro_batch > 0


class Placement:
    def __init__(self, servers: list[str]) -> None:
        self.servers = servers
        self.reports: dict[str, Report] = {}
        self.loads: dict[str, ClientLoad] = {}  # the last that each client measured
        self.paces = dict.fromkeys(servers, 1.0)  # the time for a micro-batch, over the median
        self.lasting_paces = dict(self.paces)  # over some seconds
        self._mean_paces = dict(self.paces)  # over minutes
        self._scatters = dict.fromkeys(servers, 0.0)  # how far paces lie from that, as a share
        self._counts = dict.fromkeys(servers, 0)
        self._slow_reports = dict.fromkeys(servers, 0)
        self._slow_until = dict.fromkeys(servers, float("-inf"))
        self._cool_offs: dict[str, float] = {}  # the length of each one's last
        self._moved: dict[str, tuple[float, str]] = {}
        self._expected_by: dict[str, float] = {}
        self._missed_at: dict[tuple[str, str], float] = {}  # by client and server

    @property
    def suspects(self) -> set[str]:
        """The servers whose last report was slow.

        Not waiting for one costs little, even if that was chance.
        """
        return {server for server, count in self._slow_reports.items() if count}

    @property
    def calmest(self) -> float:
        return min((report.calmest for report in self.reports.values()), default=inf)

    @property
    def leaving(self) -> Collection[str]:
        return self._expected_by

    def is_moving(self, now: float) -> bool:
        """Tells whether a client with work left is on its way between two servers."""
        return any(now < deadline for deadline in self._expected_by.values())

    def arrived(self, client: str) -> None:
        self._expected_by.pop(client, None)

    def is_leaving(self, client: str) -> bool:
        return client in self._expected_by

    def is_slow(self, server: str, now: float) -> bool:
        return now < self._slow_until[server]

    def laggards(self, owners: dict[str, str], now: float) -> list[str]:
        """Lists servers that have lost all their clients, and were very slow when last busy."""
        slow = [s for s in self.servers if self.is_slow(s, now) and self.paces[s] > LAGGARD_FACTOR]
        return [server for server in slow if server not in owners.values()]

    def take_report(self, server: str, report: Report, now: float) -> None:
        self.reports[server] = report
        self.loads |= {name: each for name, each in report.clients.items() if each.compute_seconds}
        load = report.load
        paces = [r.load.seconds_per_micro_batch for r in self.reports.values()]
        usual = median_low([pace for pace in paces if pace] or [0])
        busy = can_be_judged(load)
        if busy:
            self.paces[server] = load.seconds_per_micro_batch / usual
        elif not self.is_slow(server, now):
            self.paces[server] += FADE * (1 - self.paces[server])
        self.lasting_paces[server] += FADE * (self.paces[server] - self.lasting_paces[server])
        if self.paces[server] <= SLOW_FACTOR:  # or it would be shunned long after it has recovered
            self._average(server)
        slow = busy and self.paces[server] > SLOW_FACTOR
        self._slow_reports[server] = self._slow_reports[server] + 1 if slow else 0
        if self._slow_reports[server] >= SLOW_REPORTS_IN_A_ROW:
            self._cool_off(server, now)

    def _cool_off(self, server: str, now: float) -> None:
        """Only work shows that a server has recovered. So it is tried again soon, and then later.

        See journal/slow-for-a-while.md.
        """
        if now > self._slow_until[server] + COOL_OFF_SECONDS:
            self._cool_offs[server] = FIRST_COOL_OFF_SECONDS
        elif not self.is_slow(server, now):
            self._cool_offs[server] = min(2 * self._cool_offs[server], COOL_OFF_SECONDS)
        self._slow_until[server] = now + self._cool_offs[server]

    def _average(self, server: str) -> None:
        count = self._counts[server] = min(self._counts[server] + 1, REPORTS_AVERAGED)
        pace, mean = self.paces[server], self._mean_paces[server]
        self._mean_paces[server] += (pace - mean) / count
        self._scatters[server] += (abs(pace / mean - 1) - self._scatters[server]) / count

    def moves(
        self, owners: dict[str, str], weigh: Callable[[str], float], now: float
    ) -> list[tuple[str, str]]:
        """Clients to move, each with its new server. `weigh` gives a client's share of the work."""
        self._review_moves(owners, now)
        quick = [server for server in self.servers if not self.is_slow(server, now)]
        if not quick:
            return []
        under_way = self._under_way(owners, quick, now)
        settled = {
            client: server
            for server, report in self.reports.items()
            for client in report.clients
            if owners.get(client) == server and client not in under_way
        }
        loads = dict.fromkeys(quick, 0.0)
        for client, server in (settled | under_way).items():
            if server in loads:
                loads[server] += weigh(client) * self._mean_paces[server]
        moves, mean = [], sum(loads.values()) / len(loads)
        tolerance = (TOLERANCE + median_low(self._scatters.values())) * mean
        is_even = max(loads.values()) - min(loads.values()) <= tolerance
        if is_even and len(loads) == len(self.servers):
            return []
        for client in _in_order_of_moving(settled, weigh, LARGE_SHARE * mean):
            server, weight = settled[client], weigh(client)
            if to := self._better_server(client, server, weight, loads, tolerance):
                if server in loads:
                    loads[server] -= weight * self._mean_paces[server]
                loads[to] += weight * self._mean_paces[to]
                self._moved[client], self._expected_by[client] = (now, to), now + MOVE_SECONDS
                moves.append((client, to))
        return moves

    def _under_way(self, owners: dict[str, str], quick: list[str], now: float) -> dict[str, str]:
        """One that has just come to a slow server, or come back to it, leaves it like the rest."""
        recent = {x: to for x, (at, to) in self._moved.items() if now - at < MOVE_SECONDS}
        return {x: to for x, to in recent.items() if self.is_leaving(x) or owners.get(x) in quick}

    def _better_server(
        self, client: str, server: str, weight: float, loads: dict[str, float], tolerance: float
    ) -> str | None:
        """`loads` has the quick servers. Any of those is better than a slow one."""
        if server in loads and loads[server] - min(loads.values()) <= tolerance:
            return None
        has_missed, _, emptiest = min(
            ((client, to) in self._missed_at, load + weight * self._mean_paces[to], to)
            for to, load in loads.items()
        )
        if server not in loads:
            return emptiest
        gap, added = loads[server] - loads[emptiest], weight * self._mean_paces[emptiest]
        if has_missed or client in self._moved or gap <= max(1.5 * added, tolerance):
            return None
        return emptiest

    def _review_moves(self, owners: dict[str, str], now: float) -> None:
        for client, (at, to) in self._moved.items():
            if not self.is_leaving(client) and owners.get(client, to) != to:
                self._missed_at[client, to] = at
        self._missed_at = {k: at for k, at in self._missed_at.items() if now - at < MISSED_SECONDS}
        self._moved = {
            c: move for c, move in self._moved.items() if now - move[0] < COOL_OFF_SECONDS
        }


def _in_order_of_moving(
    clients: Collection[str], weigh: Callable[[str], float], large: float
) -> list[str]:
    """The job's end waits for the large ones, and a move costs each some ten round trips."""
    first = sorted((x for x in clients if weigh(x) <= large), key=weigh, reverse=True)
    return first + sorted((x for x in clients if weigh(x) > large), key=weigh)
