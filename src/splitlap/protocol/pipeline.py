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
        self._parked = 0
        self._turns = count()

    def add_returned(self, trip: Trip) -> None:
        insort(self._queue_of(trip), trip, key=_TURN)

    def remove(self, trip: Trip) -> None:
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
        """Gives out seats, and returns how many gradients are left standing."""
        # An expiring gradient takes a seat even in a full batch.
        forced = sum(t.gradient is not None and not (t.seated or t.replay) for t in expiring)
        standing, seats = self._standing, forced + seats
        aging = list(takewhile(lambda t: 2 * self.age(t) >= self.bound, standing[:seats]))
        del standing[: len(aging)]
        for trip in aging + _take_most_deserving(standing, seats - len(aging), now):
            trip.seated = True
            insort(self._ready, trip, key=_TURN)
        return len(standing)

    def seated(self) -> int:
        return sum(not trip.replay for trip in self._ready)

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
        self, most_forwarded: int, spare: int, running: Sequence[object], now: float, early: bool
    ) -> Pass | None:
        """Backward work first, unless `early`. Run ahead only with nothing else to do."""
        # The version waits for its longest backward pass, so those also count on lanes that a
        # shorter kind is about to leave.
        long = sum(isinstance(each, Pass) and each.kind == "backward" for each in running)
        task = self._backward(self.costs.lanes - long)
        if early or not task:
            free_lanes = self.costs.lanes - len(running)
            task = self._forward(most_forwarded, spare, free_lanes, now) or task
        for trip in task.trips if task else ():
            trip.in_pass = True
        return task

    def _queue_of(self, trip: Trip) -> list[Trip]:
        return self._ready if trip.seated or trip.replay else self._standing

    def _expired(self) -> list[Trip]:
        return list(takewhile(lambda trip: not self.is_fresh(trip), self.forwarded))

    def _share(self, available: int, free_lanes: int) -> int:
        """Evenly: a last pass of one micro-batch would cost twice as much for it."""
        return ceil(available / max(free_lanes, ceil(available / self.costs.pass_size)))

    def _backward(self, free_lanes: int) -> Pass | None:
        if self.weights_version != self.version:
            return None
        ready = [trip for trip in self._ready if not trip.in_pass]
        if not ready:
            return None
        first = ready[0]
        if first.graph is not None:
            trips = [first]
        else:
            kind = (first.replay, first.draft)
            trips = [t for t in ready if (t.replay, t.draft) == kind and t.graph is None]
        version = self.version
        if not self.on_current_weights:
            version -= self.age(first)
            trips = [trip for trip in trips if trip.computed_at == version]
        trips = trips[: self._share(len(ready), free_lanes)]
        return Pass("backward", trips, version, aged=any(t.computed_at != version for t in trips))

    def _forward(self, most_forwarded: int, spare: int, free_lanes: int, now: float) -> Pass | None:
        lag = self.version - self.weights_version
        if not self.arrived or (lag and lag >= self.bound):
            return None
        # Little's law: what is forwarded beyond K versions' worth of seats would come back stale.
        live = len(self.forwarded) - len(self._expired()) - self._parked
        room = min(most_forwarded - live, len(self.arrived)) if self.bound else len(self.arrived)
        trips = _take_most_deserving(self.arrived, self._share(max(0, room), free_lanes), now)
        if not trips:
            return None
        for trip in trips:
            trip.computed_at, trip.turn = self.weights_version, next(self._turns)
            self.forwarded[trip] = None
        return Pass("forward", trips, self.weights_version, 0 if lag else spare)


def _take_most_deserving(queue: list[Trip], most: int, now: float) -> list[Trip]:
    """Waits are in inverse proportion to an office's work left, so its rate follows its data."""
    if not most:
        return []
    taken = nlargest(most, queue, key=lambda t: (now - t.waiting_since) * t.session.remaining)
    for trip in taken:
        queue.remove(trip)
    return taken
