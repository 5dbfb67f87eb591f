"""A server's accepted micro-batches: which pass runs next, and which gradients join a version."""

from dataclasses import dataclass
from math import ceil
from typing import Any, Literal

from splitlap.job import Train
from splitlap.protocol import ledger
from splitlap.protocol.admission import Costs
from splitlap.protocol.effects import Effect
from splitlap.protocol.session import Trip

BRIEF_HOLD_SECONDS = 1.5


@dataclass(slots=True)
class Pass(Effect):
    """Answer with `pass_finished`. One runs on each lane, and they may end in any order."""

    kind: Literal["forward", "prepare", "backward"]
    trips: list[Trip]
    version: int  # of the weights to use
    spare_bytes: int = 0
    aged: bool = False  # backward: a trip's forward pass ran on other weights


@dataclass(slots=True)
class Outcome:
    """What a pass gives for one micro-batch. One unsound outcome voids a backward pass."""

    payload: bytes = b""
    sound: bool = True
    kept: Any = None
    kept_bytes: int = 0


class Pipeline:
    def __init__(self, train: Train, costs: Costs, version: int) -> None:
        self.bound, self.costs = train.bound, costs
        self.on_current_weights = train.correction == "refresh"
        self.version = version  # the open one, which gradients join
        self.weights_version = version  # behind it while the tier steps
        self.arrived: list[Trip] = []
        self.forwarded: dict[Trip, None] = {}  # oldest first
        self.parked = 0  # fresh trips whose client has fallen silent, which must not block the rest

    def remove(self, trip: Trip) -> None:
        if trip.computed_at is None:
            self.arrived.remove(trip)
        else:
            del self.forwarded[trip]

    def age(self, trip: Trip) -> int:
        return 0 if trip.computed_at is None else self.version - trip.computed_at

    def is_fresh(self, trip: Trip) -> bool:
        return ledger.is_fresh(self.version - self.age(trip), self.version, self.bound)

    def returned(self) -> list[Trip]:
        return [trip for trip in self.forwarded if trip.gradient is not None]

    def expiring(self, now: float) -> list[Trip]:
        """Trips that the open version should wait for, since the next would find them stale."""
        trips = []
        for trip in self.forwarded if self.bound else ():
            age = self.age(trip)
            if age < self.bound:
                break
            if age == self.bound and (trip.gradient is not None or now < _hold_until(trip)):
                if trip.expiring_since is None:
                    trip.expiring_since = now
                trips.append(trip)
        return trips

    def next_pass(
        self, returned: list[Trip], most_forwarded: int, spare: int, free_lanes: int
    ) -> Pass | None:
        """Backward work first. Run ahead, or prepare a refresh, only with nothing else to do."""
        task = (
            self._backward(returned, free_lanes)
            or self._forward(most_forwarded, spare, free_lanes)
            or self._prepare(spare)
        )
        for trip in task.trips if task else ():
            trip.in_pass = True
        return task

    def _share(self, available: int, free_lanes: int) -> int:
        return min(self.costs.pass_size, ceil(available / free_lanes))

    def _backward(self, returned: list[Trip], free_lanes: int) -> Pass | None:
        if self.weights_version != self.version:
            return None
        ready = [trip for trip in returned if (trip.seated or trip.replay) and not trip.in_pass]
        if not ready:
            return None
        first = ready[0]
        if first.kept_is_graph:
            trips = [first]
        else:
            trips = [t for t in ready if t.replay == first.replay and not t.kept_is_graph]
        version = self.version
        if not self.on_current_weights:
            version -= self.age(first)
            trips = [trip for trip in trips if trip.computed_at == version]
        trips = trips[: self._share(len(ready), free_lanes)]
        return Pass("backward", trips, version, aged=any(t.computed_at != version for t in trips))

    def _forward(self, most_forwarded: int, spare: int, free_lanes: int) -> Pass | None:
        lag = self.version - self.weights_version
        if lag and lag >= self.bound:
            return None
        # Little's law: what is forwarded beyond K versions' worth of seats would come back stale.
        live = sum(self.age(trip) <= self.bound for trip in self.forwarded) if self.arrived else 0
        room = min(most_forwarded + self.parked - live, len(self.arrived)) if self.bound else len(self.arrived)
        trips = self.arrived[: self._share(max(0, room), free_lanes)]
        if not trips:
            return None
        del self.arrived[: len(trips)]
        for trip in trips:
            trip.computed_at = self.weights_version
            self.forwarded[trip] = None
        return Pass("forward", trips, self.weights_version, 0 if lag else spare)

    def _prepare(self, spare: int) -> Pass | None:
        size = self.costs.prepared_bytes
        if not size or spare < size:
            return None
        # Small passes, since a backward pass that becomes ready has to wait for this one.
        most = min(spare // size, max(1, self.costs.pass_size // 4) if self.costs.lanes == 1 else 1)
        trips = [trip for trip in self.forwarded if trip.kept is None and not trip.in_pass][:most]
        return Pass("prepare", trips, self.weights_version, spare) if trips else None


def _hold_until(trip: Trip) -> float:
    """A brief hold at first, and a longer one for a client that keeps being dropped."""
    session = trip.session
    longest: float = BRIEF_HOLD_SECONDS * 2 ** min(session.stale_in_a_row, 10)
    return trip.output_at + max(longest, min(2 * session.turnaround, 4 * longest))
