"""Keeps the leader informed of a server's part in the open version, but not too often."""

from collections.abc import Callable, Collection
from math import ceil
from typing import NamedTuple

from msgspec.structs import replace

from splitlap.protocol import tier_messages as t
from splitlap.protocol.effects import Core, Send
from splitlap.protocol.ledger import Account
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.shard.idle import Idle
from splitlap.protocol.shard.session import LEAST_STALL_SECONDS, Session
from splitlap.protocol.shard.trips import Trips

GAP_SECONDS = 0.001  # for each server, so that the leader's load does not grow with the tier
SESSIONS, COUNT_SECONDS = 40, 0.005  # for each so many at work: twenty times what a count takes
PASSES_SCHEDULED, SECONDS_SCHEDULED = 1.5, 0.05


class Offices(NamedTuple):
    """Sums over a server's sessions. All but the first and the last leave out the stalled."""

    all_open: int
    open_trips: int
    unconfirmed: int
    active: int
    most_work: int
    most_left: float | None
    news: dict[str, tuple[int, bool]]


class Tallying:
    def __init__(
        self,
        core: Core,
        trips: Trips,
        idle: Idle,
        servers: int,
        lent: Callable[[], dict[str, int]],
    ):
        self.core, self.trips, self.idle, self.servers = core, trips, idle, servers
        self.last, self._lent = t.Tally(), lent
        self._slots_received = 0
        self._closed: dict[str, Account] | None = None  # the ledgers that answer a Close
        self._changed: dict[str, Account] | None = None  # and a merge's
        self._told: dict[Session, tuple[Account, Ranges, Ranges]] = {}
        self._sent_at = self._counted_at = float("-inf")

    def note_slots(self, count: int) -> None:
        self._slots_received += count

    def note_close(self, close: t.Close, sessions: Collection[Session]) -> None:
        """Its answer carries all ledgers at a barrier, and at a merge those that have changed."""
        self._closed = {} if close.barrier is None else {x.client: x.ledger for x in sessions}
        if close.merge:
            before = self._told
            self._told = {x: (x.account, x.server_set, x.client_set) for x in sessions}
            changed = (x for x, now in self._told.items() if now != before.get(x))
            self._changed = {x.client: x.ledger for x in changed}

    def next_at(self, expiring: int, busy: bool) -> float:
        last = self.last
        if self._closed is not None or self.trips.done != last.done or expiring > last.expiring:
            return float("-inf")
        for_leader = self._sent_at + GAP_SECONDS * self.servers * (2 if busy else 1)
        return max(
            for_leader, self._counted_at + COUNT_SECONDS * (len(self.idle.awake) // SESSIONS)
        )

    def send(
        self,
        slots_wanted: int,
        expiring: int,
        waiting: int,
        now: float,
        drift: float = 0,
        is_merging: bool = False,
    ) -> None:
        trips, pipeline, self._counted_at = self.trips, self.trips.pipeline, now
        offices = self._count_offices(now)
        scheduled = pipeline.scheduled() if pipeline.bound else offices.all_open
        if pipeline.bound:
            slots_wanted = max(0, min(slots_wanted, self._most_scheduled() - scheduled))
        tally = t.Tally(
            slots_received=self._slots_received,
            done=trips.done,
            done_before=trips.ages.total() - trips.done,
            scheduled=scheduled,
            due=pipeline.due() if pipeline.max_lag else scheduled,
            stepping=bool(pipeline.max_lag) and pipeline.weights_version < pipeline.version,
            slots_wanted=slots_wanted,
            merging=is_merging,
            expiring=expiring,
            insisting=pipeline.insisting(now) if expiring else 0,
            open_trips=offices.open_trips,
            waiting_clients=waiting + offices.unconfirmed,
            active_clients=offices.active,
            admitting=trips.desk.plan.admitting,
            results=trips.results,
            result_tokens=trips.result_tokens,
            most_left=offices.most_left,
            most_work=offices.most_work,
            lent=self._lent(),
            work=offices.news,
            unheard=self._unheard(now) if trips.desk.plan.is_at_limit else (),
            outlasting=pipeline.outlasting(now),
            drift=drift,
            **trips.collection.tally(now),
        )
        if self._closed is not None:
            changed, self._changed = self._changed, None
            self.core.emit(
                Send(t.Closed(tally, self._closed, changed or {}, is_merge=changed is not None))
            )
        elif tally != self.last:
            self.core.emit(Send(tally))
        else:
            return
        self.last, self._sent_at, self._closed = replace(tally, work={}), now, None

    def _count_offices(self, now: float) -> Offices:
        all_open = open_trips = unconfirmed = 0
        active, most_work, most_left = self.idle.sums()
        changes = {}
        for session in self.idle.awake:
            # `Session.open_trips` and `remaining`, written out because this loop is hot.
            in_flight = session.granted - session.used + len(session.trips)
            all_open += in_flight
            remaining = session.wanted - session.granted + in_flight
            is_stalled = now - session.heard_at > LEAST_STALL_SECONDS and session.is_stalled(now)
            news = remaining + session.deferred, not is_stalled
            if news != session.tallied and session.confirmed:
                changes[session.client] = session.tallied = news
            if is_stalled:
                continue
            unconfirmed += not session.confirmed
            if in_flight or remaining > session.reserve:
                active += 1
                open_trips += in_flight
                remaining += session.deferred
                if remaining > most_work:
                    most_work = remaining
                clock, work = session.joined_at, session.joined_with
                left = clock * remaining / work if work else 0
                if (most_left is None or left > most_left) and session.resting_until <= now:
                    most_left = left
        return Offices(all_open, open_trips, unconfirmed, active, most_work, most_left, changes)

    def _unheard(self, now: float) -> tuple[str, ...]:
        """Names those that are still getting their first step through."""
        in_vain = (each for each in self.idle.awake if each.has_tried_in_vain)
        trying = (each for each in in_vain if each.open_trips or each.is_owed_a_trip)
        return tuple(x.client for x in trying if not x.is_stalled(now) or x.is_flowing(now))

    def _most_scheduled(self) -> int:
        """Returns how many slots last until more come.

        With more, all would wait if this server slowed.
        """
        costs, pace = self.trips.costs, self.trips.desk.workload.pace
        in_passes = PASSES_SCHEDULED * costs.pass_size * self.trips.desk.workload.lanes
        reserved = self.trips.pipeline.most_reserved
        lasting = ceil(max(in_passes, reserved, SECONDS_SCHEDULED / pace if pace else 0))
        return min(lasting, self.trips.pipeline.ration or lasting)
