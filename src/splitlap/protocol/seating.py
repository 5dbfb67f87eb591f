"""Fills each version's batch from all the servers, and says when it may close.

In asynchronous mode a micro-batch takes its seat just before its backward pass, so batches are
exact and the pass runs on the version that it joins. In synchronous mode it takes its seat with its
credit.
"""

from collections.abc import Collection

from splitlap.protocol.tier_messages import Tally


class Seating:
    def __init__(self, servers: list[str]) -> None:
        self.tallies = {server: Tally() for server in servers}
        self.closing: set[str] = set()  # servers that have not yet answered the last Close
        self._granted = dict.fromkeys(servers, 0)

    def total(self, count: str) -> int:
        return sum(getattr(tally, count) for tally in self.tallies.values())

    def grant(self, batch: int, slow: Collection[str]) -> dict[str, int]:
        """Free seats, in proportion to what each server asks for."""
        free = batch - self.total("done") - self._unfinished(slow)
        asks = {s: tally.seats_wanted - self._in_transit(s) for s, tally in self.tallies.items()}
        asks = {server: ask for server, ask in asks.items() if ask > 0}
        asked, grants = sum(asks.values()), {}
        # The server that has had fewest seats is last, and so gets what rounding leaves over.
        for server in sorted(asks, key=self._granted.__getitem__, reverse=True):
            count = min(asks[server], max(0, free) * asks[server] // asked)
            free, asked = free - count, asked - asks[server]
            if count:
                grants[server] = count
                self._granted[server] += count
        return grants

    def is_full(self, batch: int, slow: Collection[str]) -> bool:
        holding = any(tally.expiring for s, tally in self.tallies.items() if s not in slow)
        return self.total("done") >= batch and not holding and not self._unfinished(slow)

    def is_idle(self, admitting: bool) -> bool:
        """No more work can reach the open version."""
        return not self._unfinished(()) and not any(
            tally.open_trips
            or tally.admitting != admitting
            or (admitting and (tally.waiting_clients or tally.seats_wanted))
            for tally in self.tallies.values()
        )

    def _in_transit(self, server: str) -> int:
        return self._granted[server] - self.tallies[server].seats_received

    def _unfinished(self, slow: Collection[str]) -> int:
        """Nobody waits for a slow server: its passes join whichever version is open by then."""
        return sum(
            tally.seated + self._in_transit(server)
            for server, tally in self.tallies.items()
            if server not in slow
        )
