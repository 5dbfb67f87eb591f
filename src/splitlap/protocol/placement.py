"""Spreads the clients' work evenly over the servers, and takes clients from a slow one."""

from collections.abc import Callable
from statistics import median_low

from splitlap.protocol.tier_messages import Report

SLOW_FACTOR = 3
SLOW_REPORTS_IN_A_ROW = 2
COOL_OFF_SECONDS = 60
MOVE_SECONDS = 10
TOLERANCE = 0.1  # of a server's mean load


class Placement:
    def __init__(self, servers: list[str]) -> None:
        self.servers = servers
        self.reports: dict[str, Report] = {}
        self._slow_reports = dict.fromkeys(servers, 0)
        self._slow_until = dict.fromkeys(servers, float("-inf"))
        self._times_slow = dict.fromkeys(servers, 0)
        self._moved: dict[str, tuple[float, str]] = {}
        self._expected_by: dict[str, float] = {}

    def is_moving(self, now: float) -> bool:
        """Whether a client with work left is on its way between two servers."""
        return any(now < deadline for deadline in self._expected_by.values())

    def arrived(self, client: str) -> None:
        self._expected_by.pop(client, None)

    def is_slow(self, server: str, now: float) -> bool:
        return now < self._slow_until[server]

    def take_report(self, server: str, report: Report, now: float) -> None:
        self.reports[server] = report
        load = report.load
        paces = [r.load.seconds_per_micro_batch for r in self.reports.values()]
        usual = median_low([pace for pace in paces if pace] or [0])
        # An idle server's passes are small and so look slow: only a busy one can be judged.
        slow = load.busy_share > 0.6 and load.seconds_per_micro_batch > SLOW_FACTOR * usual > 0
        self._slow_reports[server] = self._slow_reports[server] + 1 if slow else 0
        if self._slow_reports[server] >= SLOW_REPORTS_IN_A_ROW and not self.is_slow(server, now):
            self._slow_until[server] = now + COOL_OFF_SECONDS * 2 ** min(
                self._times_slow[server], 6
            )
            self._times_slow[server] += 1

    def moves(
        self, owners: dict[str, str], weigh: Callable[[str], float], now: float
    ) -> list[tuple[str, str]]:
        """Clients to move, each with its new server. `weigh` gives a client's share of the work."""
        self._moved = {
            c: move for c, move in self._moved.items() if now - move[0] < COOL_OFF_SECONDS
        }
        loads = {server: 0.0 for server in self.servers if not self.is_slow(server, now)}
        if not loads:
            return []
        under_way = {c: to for c, (at, to) in self._moved.items() if now - at < MOVE_SECONDS}
        settled = {
            client: server
            for server, report in self.reports.items()
            for client in report.clients
            if owners.get(client) == server and client not in under_way
        }
        for client, server in (settled | under_way).items():
            if server in loads:
                loads[server] += weigh(client)
        moves, tolerance = [], TOLERANCE * sum(loads.values()) / len(loads)
        for client in sorted(settled, key=weigh, reverse=True):
            server, weight = settled[client], weigh(client)
            emptiest = min(loads, key=loads.__getitem__)
            if server in loads:
                gap = loads[server] - loads[emptiest]
                if client in self._moved or gap <= max(1.5 * weight, tolerance):
                    continue
                loads[server] -= weight
            loads[emptiest] += weight
            self._moved[client] = (now, emptiest)
            self._expected_by[client] = now + MOVE_SECONDS
            moves.append((client, emptiest))
        return moves
