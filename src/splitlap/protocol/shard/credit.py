"""Who gets credit, and who is told that the server is busy."""

from collections.abc import Collection
from itertools import islice
from math import ceil
from statistics import median

from splitlap.job import Train
from splitlap.protocol import messages as m
from splitlap.protocol.effects import Core
from splitlap.protocol.shard.admission import Budget, Costs, Workload
from splitlap.protocol.shard.effects import ToClient
from splitlap.protocol.shard.feed import Feed
from splitlap.protocol.shard.line import Line
from splitlap.protocol.shard.session import Session
from splitlap.protocol.tier_messages import Plan

PLACES_SAMPLED = 64


class CreditDesk:
    """Runs for every message, so it looks again only at sessions that it is told to `review`."""

    def __init__(
        self,
        core: Core,
        budget: Budget,
        costs: Costs,
        sessions: Collection[Session],
        awake: Collection[Session],
        train: Train,
        feed: Feed,
    ) -> None:
        self.feed, self._awake = feed, awake
        self.core, self.budget, self._trip_bytes = core, budget, costs.trip_bytes
        self.largest_trip = costs.trip_bytes  # of the offices that have come with work
        self.sessions, self.train, self.workload = sessions, train, Workload(costs.lanes)
        self.plan = Plan()
        self._allowance: int | None = None
        self.refusals = 0
        self.held_back: set[Session] = set()  # by the data plan
        self._room: dict[Session, int] = {}  # the credit that each could use now
        self._all_room = 0
        self._line: Line[Session] = Line()  # those with room
        self._paced: set[Session] = set()  # those whose room the data plan limits
        self._untold: set[Session] = set()  # those with room that have not been told `Busy`
        self._resting: set[Session] = set()
        self._changed: set[Session] = set()

    def bytes_of(self, session: Session) -> int:
        """Credit comes before a trip's length is known, so it reserves the office's longest."""
        return session.scale * self._trip_bytes

    def review(self, session: Session) -> None:
        session.wake(session)
        self._changed.add(session)

    def join_plan(self, session: Session) -> None:
        """Gives a client that has come with work its place in the data plan, and in the line."""
        left, session.reserve = self.plan.left, self._reserve_of(session)
        if session.round is None:
            session.deferred = session.account.deferred(self.train.epochs)
        # Without its lead, each client that moved would be the last, and stop the clock.
        session.join_plan(left * (1 - session.lead))
        # A limit runs the clock down faster than any client, so a newcomer would seem far ahead.
        sample = islice(self.sessions, 0, None, 1 + len(self.sessions) // PLACES_SAMPLED)
        places = [x.place_in_line(0) for x in sample if x is not session and x.remaining]
        session.boost = max(1, median(places) / left) if places and left else 1

    def follow(self, plan: Plan) -> None:
        if plan.left != self.plan.left:
            self._changed.update(self._paced)
        if plan.most_work > self.plan.most_work:  # which shortens every smaller office's lead
            self._changed.update(self._room)
        old, self.plan, self._allowance = self.plan, plan, plan.most_credit
        self.workload.is_in_round = plan.is_exact
        is_same = (plan.keep, plan.waiting) == (old.keep, old.waiting)
        for session in () if is_same else self.sessions:
            waited, session.reserve = session.is_down_to_reserve, self._reserve_of(session)
            if waited and not session.is_down_to_reserve:  # the clock has run on without it
                session.lead = 0
                self.join_plan(session)
            self.review(session)

    def _reserve_of(self, session: Session) -> int:
        account, epochs = session.account, self.train.epochs
        keep = 1 if session.client in self.plan.waiting else self.plan.keep
        if session.round is not None:
            return int(keep * len(session.round))
        return max(0, int(keep * account.size(epochs)) - account.deferred(epochs))

    def grant(self, slots: int | None, paused: bool, version: int, now: float) -> tuple[int, int]:
        """Returns the credit that lacked only a slot, and the number of clients that still wait.

        `slots` is None where credit needs no slot. `paused` keeps the budget for other work.
        """
        if not self.plan.admitting:
            if self.plan.is_at_limit and slots is None:
                self._grant_last_trips(version, now)
            return 0, 0
        self._update_rooms(now)
        if not self._room:
            return 0, len(self.held_back)
        fitting = 0 if paused else self._fitting(now)
        if slots != 0 and fitting:
            fitting -= self._hand_out(
                fitting if slots is None else min(slots, fitting), version, now
            )
        if not fitting and (self.workload.pace or self.budget.free < self.largest_trip):
            for session in sorted(self._untold, key=lambda each: each.link):
                self.refuse(session)
                self.core.emit(ToClient(session.link, m.Busy()))
        return min(fitting, self._all_room), len(self.held_back) + len(self._room)

    def refuse(self, session: Session) -> None:
        session.told_busy = True
        self._untold.discard(session)
        self.refusals += 1
        self.core.log("refuse", client=session.client, held_bytes=self.budget.held)

    def _hand_out(self, most: int, version: int, now: float) -> int:
        """Gives one credit at a time to the client furthest behind, counting what it has."""
        most = min(most, self._all_room)
        if self._allowance is not None:
            most = min(most, self._allowance)
            self._allowance -= most
        credited: dict[Session, None] = {}
        for _ in range(most):
            session = self._line.pop()
            if not self.budget.reserve(self.bytes_of(session)):
                self._set_room(session, self._room[session])
                break
            session.expect(now)
            session.grant(self.feed.base, now)
            session.told_busy = False
            credited[session] = None
            self._set_room(session, self._room[session] - 1)
        self._changed.update(credited)
        for session in credited:
            self._tell(session, version)
        return most

    def _grant_last_trips(self, version: int, now: float) -> None:
        """Lets an office that has lost all its trips send one that nobody can make too old."""
        for session in self._awake:
            if session.is_owed_a_trip and self.budget.reserve(self.bytes_of(session)):
                session.has_had_last_trip = True
                session.expect(now)
                session.grant(self.feed.base, now)
                self.review(session)
                self._tell(session, version)

    def _tell(self, session: Session, version: int) -> None:
        self.feed.catch_up(session)
        credit = m.Credit(session.granted, version, self.plan.progress)
        self.core.emit(ToClient(session.link, credit))

    def _fitting(self, now: float) -> int:
        """Counts by the largest trip, or small ones would take its room for ever."""
        by_bytes, most_open = self.budget.free // self.largest_trip, self.workload.most_open
        if most_open > len(self.sessions) * self.train.most_in_flight:
            return by_bytes
        open_trips = sum(each.open_trips for each in self._awake) - self._written_off(now)
        return min(by_bytes, max(0, most_open - open_trips))

    def _written_off(self, now: float) -> int:
        """Counts the stalled offices' trips whose room goes to others.

        They may yet come, and all at once. So it is no more than the lanes could have run since
        they were overdue, and none of an office that is late because it scores.
        """
        stalled = [x for x in self._awake if x.is_stalled(now) and x.open_trips]
        stalled = [x for x in stalled if not x.is_scoring]
        trips = sum(each.open_trips for each in stalled)
        if not (trips and self.workload.pace):
            return trips
        overdue = max(now - each.heard_at - each.stall_seconds for each in stalled)
        return min(trips, ceil(overdue / self.workload.pace))

    def _update_rooms(self, now: float) -> None:
        if self._resting:
            self._changed.update(each for each in self._resting if now >= each.resting_until)
        while self._changed:
            session = self._changed.pop()
            self.held_back.discard(session)
            self._resting.discard(session)
            self._paced.discard(session)
            room = session.room
            if room and now < session.resting_until:
                self._resting.add(session)
                room = 0
            elif room and (allowed := self._allowed(session)) < room:
                self._paced.add(session)
                if not (room := allowed):
                    self.held_back.add(session)
            self._set_room(session, room)

    def _allowed(self, session: Session) -> int:
        """A window of its own was sized to its share, so the data plan leaves it all of that."""
        has_own = session.window < self.train.most_in_flight
        return session.allowed_by_plan(self.plan, 1 + session.window if has_own else 1)

    def _set_room(self, session: Session, room: int) -> None:
        self._untold.discard(session)
        self._all_room += room - self._room.pop(session, 0)
        if not room:
            self._line.discard(session)
            return
        self._room[session] = room
        self.largest_trip = max(self.largest_trip, self.bytes_of(session))
        self._line.put(session, session.place_in_line(0), session.link)
        if not session.told_busy:
            self._untold.add(session)
