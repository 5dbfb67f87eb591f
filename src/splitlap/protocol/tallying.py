"""Keeps the leader informed of a server's part in the open version, but not too often."""

from collections.abc import Collection
from math import ceil

from splitlap.protocol import tier_messages as t
from splitlap.protocol.effects import Core, Send
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.session import LEAST_STALL_SECONDS, Session
from splitlap.protocol.trips import Trips

GAP_SECONDS = 0.001  # for each server, so that the leader's load does not grow with the tier
PASSES_SEATED, SECONDS_SEATED = 1.5, 0.05


class Tallying:
    def __init__(self, core: Core, trips: Trips, sessions: Collection[Session], servers: int):
        self.core, self.trips, self.sessions, self.servers = core, trips, sessions, servers
        self.last = t.Tally()
        self.seats_received = 0
        self.closed: dict[str, Ranges] | None = None  # the ledgers that answer a Close
        self._counted_at = float("-inf")

    def next_at(self, expiring: int, busy: bool) -> float:
        last = self.last
        if self.closed is not None or self.trips.done != last.done or expiring > last.expiring:
            return float("-inf")
        return self._counted_at + GAP_SECONDS * self.servers * (2 if busy else 1)

    def send(self, seats_wanted: int, expiring: int, waiting: int, now: float) -> None:
        trips, pipeline = self.trips, self.trips.pipeline
        all_open = open_trips = active = 0
        most_left: float | None = None
        for session in self.sessions:
            # `Session.open_trips` and `remaining`, written out because this loop is hot.
            in_flight = session.granted - session.used + len(session.trips)
            all_open += in_flight
            if now - session.heard_at > LEAST_STALL_SECONDS and session.is_stalled(now):
                continue
            waiting += not session.confirmed
            if remaining := session.wanted - session.granted + in_flight:
                active += 1
                open_trips += in_flight
                clock, work = session.anchor
                left = clock * remaining / work if work else 0
                if (most_left is None or left > most_left) and session.resting_until <= now:
                    most_left = left
        seated = pipeline.seated() if pipeline.bound else all_open
        if pipeline.bound:
            seats_wanted = max(0, min(seats_wanted, self._most_seated() - seated))
        tally = t.Tally(
            seats_received=self.seats_received,
            done=trips.done,
            seated=seated,
            seats_wanted=seats_wanted,
            expiring=expiring,
            open_trips=open_trips,
            waiting_clients=waiting,
            active_clients=active,
            admitting=trips.desk.plan.admitting,
            results=trips.results,
            result_tokens=trips.result_tokens,
            most_left=most_left,
        )
        if self.closed is not None:
            self.core.emit(Send(t.Closed(tally, self.closed)))
        elif tally != self.last:
            self.core.emit(Send(tally))
        else:
            return
        self.last, self._counted_at, self.closed = tally, now, None

    def _most_seated(self) -> int:
        """Enough to last until more seats come. With more, all would wait if this server slowed."""
        costs, pace = self.trips.costs, self.trips.desk.workload.pace
        in_passes = PASSES_SEATED * costs.pass_size * costs.lanes
        booked = self.trips.pipeline.most_booked
        return ceil(max(in_passes, booked, SECONDS_SEATED / pace if pace else 0))
