"""Spreads clients evenly over the servers, and takes them from a slow one."""

from statistics import median_low

from splitlap.protocol.tier_messages import Report

SLOW_FACTOR = 3
SLOW_REPORTS_IN_A_ROW = 2
COOL_OFF_SECONDS = 60
MOVE_SECONDS = 10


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

    def moves(self, owners: dict[str, str], now: float) -> list[tuple[str, str]]:
        """Clients to move, each with its new server."""
        self._moved = {
            c: move for c, move in self._moved.items() if now - move[0] < COOL_OFF_SECONDS
        }
        counts = {server: 0 for server in self.servers if not self.is_slow(server, now)}
        movable: dict[str, list[str]] = {server: [] for server in self.servers}
        under_way = {c: to for c, (at, to) in self._moved.items() if now - at < MOVE_SECONDS}
        for server, report in self.reports.items():
            for client in report.clients:
                if owners.get(client) == server and client not in under_way:
                    if server in counts:
                        counts[server] += 1
                    if client not in self._moved or server not in counts:
                        movable[server].append(client)
        for server in under_way.values():
            if server in counts:
                counts[server] += 1
        moves = []
        tolerance = max(1, sum(counts.values()) // (10 * len(counts))) if counts else 0
        for server in self.servers if counts else ():
            for client in movable[server]:
                emptiest = min(counts, key=counts.__getitem__)
                if server in counts:
                    if counts[server] - counts[emptiest] <= tolerance:
                        break
                    counts[server] -= 1
                counts[emptiest] += 1
                self._moved[client] = (now, emptiest)
                self._expected_by[client] = now + MOVE_SECONDS
                moves.append((client, emptiest))
        return moves
