"""A server's accepted micro-batches: which pass runs next, and which gradients join a version."""

from bisect import bisect_left, insort
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from heapq import nlargest
from itertools import count, takewhile
from math import ceil
from operator import attrgetter
from typing import Any, Literal

from splitlap.job import Train
from splitlap.protocol import ledger
from splitlap.protocol.admission import Costs
from splitlap.protocol.effects import Effect
from splitlap.protocol.session import Session, Trip

_TURN = attrgetter("turn")


@dataclass(slots=True)
class Pass(Effect):
    """Answer with `pass_finished`. One runs on each lane, and they may end in any order."""

    kind: Literal["forward", "backward"]
    trips: list[Trip]
    version: int  # of the weights to use
    spare_bytes: int = 0
    aged: bool = False  # backward: a trip's forward pass ran on other weights


@dataclass(slots=True)
class Outcome:
    """What a pass gives for one micro-batch. One unsound outcome voids a backward pass."""

    payload: bytes = b""
    sound: bool = True
    draft: bool = False
    graph: Any = None
    graph_bytes: int = 0


class Pipeline:
    def __init__(self, train: Train, costs: Costs, version: int) -> None:
        self.bound, self.costs = train.bound, costs
        self.on_current_weights = train.correction == "refresh"
        self.ends_with_data = not train.has_limit
        self.version = version  # the open one, which gradients join
        self.weights_version = version  # behind it while the tier steps
        self.arrived: list[Trip] = []
        self.forwarded: dict[Trip, None] = {}  # oldest first
        # Those of them whose gradient is back, oldest first: without a seat, and ready to run.
        self._standing: list[Trip] = []
        self._ready: list[Trip] = []
        self._booked: list[Trip] = []  # seated before their gradient is back
        self.most_booked = 0
        self._parked = 0
        self._turns = count()

    def add_returned(self, trip: Trip) -> None:
        if trip in self._booked:
            self._booked.remove(trip)
        insort(self._queue_of(trip), trip, key=_TURN)

    def unbook(self, trip: Trip) -> None:
        if trip in self._booked:
            self._booked.remove(trip)
            trip.seated = False

    def remove(self, trip: Trip) -> None:
        self.unbook(trip)
        if trip.computed_at is None:
            self.arrived.remove(trip)
        else:
            del self.forwarded[trip]
        if trip.gradient is not None:
            queue = self._queue_of(trip)
            del queue[bisect_left(queue, trip.turn, key=_TURN)]

    def age(self, trip: Trip) -> int:
        return 0 if trip.computed_at is None else self.version - trip.computed_at

    def is_fresh(self, trip: Trip) -> bool:
        return ledger.is_fresh(self.version - self.age(trip), self.version, self.bound)

    def stale(self) -> list[Trip]:
        """Trips whose gradient is back too late."""
        return [t for t in self._expired() if t.gradient is not None and not t.in_pass]

    def seat(self, seats: int, expiring: list[Trip], now: float) -> int:
        """Gives out seats, and returns how many more it could use."""
        # An expiring gradient takes a seat even in a full batch.
        forced = sum(t.gradient is not None and not (t.seated or t.replay) for t in expiring)
        standing, seats = self._standing, forced + seats
        aging = list(takewhile(lambda t: 2 * self.age(t) >= self.bound, standing[:seats]))
        del standing[: len(aging)]
        taken = aging + _take_most_deserving(standing, seats - len(aging), now)
        for trip in taken:
            trip.seated = True
            insort(self._ready, trip, key=_TURN)
        return len(standing) + self._book(seats - len(taken), now)

    def seated(self) -> int:
        return len(self._booked) + sum(not trip.replay for trip in self._ready)

    def park(self, silent: Iterable[Session]) -> None:
        """Trips that wait for a silent client must not keep the others from their forward pass."""
        self._parked = sum(
            bool(trip.output) and trip.gradient is None and self.is_fresh(trip)
            for session in silent
            for trip in session.trips.values()
        )

    def expiring(self, now: float) -> list[Trip]:
        """Trips that the open version should wait for, since the next would find them stale."""
        trips = []
        for trip in self.forwarded if self.bound else ():
            age = self.age(trip)
            if age < self.bound:
                break
            if age == self.bound and (trip.gradient is not None or now < trip.held_until):
                if trip.expiring_since is None:
                    trip.expiring_since = now
                trips.append(trip)
        return trips

    def next_pass(
        self, most_forwarded: int, spare: int, running: Sequence[object], now: float
    ) -> Pass | None:
        """Backward work first. Run ahead only with nothing else to do."""
        return self._start(
            self._backward(running) or self._run_ahead(most_forwarded, spare, running, now)
        )

    def next_pass_with_graphs(
        self, spare: int, running: Sequence[object], now: float
    ) -> Pass | None:
        """Seated trips leave as soon as there are `spare` bytes, so that we wait less for them."""
        due = [trip for trip in self.arrived if trip.seated or trip.replay]
        if not (due and spare and self.weights_version == self.version):
            return self._start(self._backward(running))
        (trip,) = _take_most_deserving(due, 1, now)
        self.arrived.remove(trip)
        return self._start(self._forward([trip], spare))

    def _start(self, task: Pass | None) -> Pass | None:
        for trip in task.trips if task else ():
            trip.in_pass = True
        return task

    def _book(self, seats: int, now: float) -> int:
        if not self.most_booked:
            while self._booked:
                self.unbook(self._booked[-1])
            return 0
        waiting = [trip for trip in self.arrived if not (trip.seated or trip.replay)]
        room = max(0, min(len(waiting), self.most_booked - self.seated() - len(self._standing)))
        for trip in _take_most_deserving(waiting, min(room, seats), now):
            trip.seated = True
            self._booked.append(trip)
        return max(0, room - seats)

    def _queue_of(self, trip: Trip) -> list[Trip]:
        return self._ready if trip.seated or trip.replay else self._standing

    def _expired(self) -> list[Trip]:
        return list(takewhile(lambda trip: not self.is_fresh(trip), self.forwarded))

    def _share(self, available: int, free_lanes: int) -> int:
        """Evenly: a last pass of one micro-batch would cost twice as much for it."""
        return ceil(available / max(free_lanes, ceil(available / self.costs.pass_size)))

    def _backward(self, running: Sequence[object]) -> Pass | None:
        if self.weights_version != self.version:
            return None
        ready = [trip for trip in self._ready if not trip.in_pass]
        if not ready:
            return None
        first = ready[0]
        if first.graph is not None:
            trips = [first]
        else:
            kind = (first.replay, first.draft)  # a pass has one head
            trips = [t for t in ready if (t.replay, t.draft) == kind and t.graph is None]
        version = self.version
        if not self.on_current_weights:
            version -= self.age(first)
            trips = [trip for trip in trips if trip.computed_at == version]
        # The version waits for its longest backward pass, so those also count on lanes that a
        # shorter kind is about to leave.
        long = sum(isinstance(each, Pass) and each.kind == "backward" for each in running)
        trips = trips[: self._share(len(ready), self.costs.lanes - long)]
        return Pass("backward", trips, version, aged=any(t.computed_at != version for t in trips))

    def _run_ahead(
        self, most_forwarded: int, spare: int, running: Sequence[object], now: float
    ) -> Pass | None:
        lag, free_lanes = self.version - self.weights_version, self.costs.lanes - len(running)
        if not self.arrived or (lag and lag >= self.bound):
            return None
        # Little's law: what is forwarded beyond K versions' worth of seats would come back stale.
        live = len(self.forwarded) - len(self._expired()) - self._parked
        room = min(most_forwarded - live, len(self.arrived)) if self.bound else len(self.arrived)
        trips = _take_most_deserving(self.arrived, self._share(max(0, room), free_lanes), now)
        return self._forward(trips, 0 if lag else spare) if trips else None

    def _forward(self, trips: list[Trip], spare: int) -> Pass:
        for trip in trips:
            trip.computed_at, trip.turn = self.weights_version, next(self._turns)
            self.forwarded[trip] = None
        return Pass("forward", trips, self.weights_version, spare)


def _take_most_deserving(queue: list[Trip], most: int, now: float) -> list[Trip]:
    """Waits are in inverse proportion to an office's work left, so its rate follows its data."""
    if not most:
        return []
    taken = nlargest(most, queue, key=lambda t: (now - t.waiting_since) * t.session.remaining)
    for trip in taken:
        queue.remove(trip)
    return taken
