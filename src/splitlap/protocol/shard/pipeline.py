"""A server's accepted micro-batches: which pass runs next, and which gradients join a version.

A trip's *age* counts versions from its first forward pass, and K bounds it. Its *lag* counts from
the weights that its gradient is computed on: those of its kept graph, or of its refresh. With a
`max_lag` of 0 every gradient is exact, and no backward pass runs beside a step. With more, passes
go on while versions close and are stepped, and a gradient joins whichever is open when it is done.

Feedback's gradient has a factor that its office works out from the first forward pass, and that no
refresh mends. So such a trip is as old as that pass, and one that ages goes to its office again.

A GPU's pass costs its host the same whatever its size. So where passes queue for one, the kinds
take turns, and a pass that is not full waits for the last of its kind to end. Each fills meanwhile.
"""

from bisect import bisect_left, insort
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from functools import partial
from heapq import nlargest
from itertools import count, takewhile
from math import ceil
from operator import attrgetter
from typing import Literal

from splitlap.job import Train
from splitlap.protocol import ledger
from splitlap.protocol.effects import Effect
from splitlap.protocol.outcomes import Accumulate
from splitlap.protocol.outcomes import Outcome as Outcome
from splitlap.protocol.shard.admission import Costs
from splitlap.protocol.shard.effects import AnchorPass
from splitlap.protocol.shard.session import Session, Stage, Trip
from splitlap.protocol.tier_messages import Borrow, Plan

_PLACE = attrgetter("place")
LONGEST_PASSED_OVER_SECONDS = 10  # or an office's last trip waits for most of the others' work
RATION_SECONDS = 1  # of a slow server's work, for which a version may have to wait


@dataclass(slots=True)
class Pass(Effect):
    """Run these trips on a lane, and answer with `pass_finished`. Passes may end in any order."""

    kind: Literal["forward", "backward"]
    trips: list[Trip]
    version: int  # of the weights to use
    spare_bytes: int = 0
    aged: bool = False  # backward: a trip's forward pass ran on other weights
    lender: str = ""  # the server that runs it, if that is another
    joined: Accumulate | None = None  # once its gradient has


class Pipeline:
    def __init__(self, train: Train, costs: Costs, version: int, old_weights: int = 0) -> None:
        self.bound, self.costs = train.bound, costs
        self.on_current_weights = train.refreshes
        self.ends_with_data = not train.has_limit
        self.version = version  # the open one, which gradients join
        self.weights_version = version  # behind it while the tier steps
        self.max_lag = self.anchors_lag = train.lag_bound
        self.trip_tokens = train.micro_batch * train.length
        self.most_old_weights = old_weights or self.bound  # copies that the budget has room for
        self.arrived: list[Trip] = []
        self.forwarded: dict[Trip, None] = {}  # oldest first
        # Those of them whose gradient is back, oldest first: without a slot, and ready to run.
        self._standing: list[Trip] = []
        self._ready: list[Trip] = []
        self._reserved: list[Trip] = []  # scheduled before their gradient is back
        self.most_reserved = 0
        self.is_slow = False  # so versions wait only for the few slots that it is given
        self.ration = 0  # if it is slow, the most micro-batches in a pass, and the most slots
        self.slowest_seconds = 0.0  # that any office has taken to answer
        self._parked = 0
        self._is_in_round, self.loans = False, Borrow()
        self._places = count()
        self._last_kind = "forward"

    def follow(self, plan: Plan) -> None:
        self.is_slow = plan.most_credit == 0
        if plan.is_exact:
            self.max_lag, self._is_in_round = 0, True
            self.anchors_lag = min(self.anchors_lag, 1)  # so a long one holds up no step

    def close_version(self) -> None:
        self.version += 1

    def stepped(self) -> None:
        self.weights_version += 1

    def fit(self, graphs: int, pace: float) -> None:
        """Takes the number of graphs that it is to rely on, and its seconds for a trip."""
        self.most_reserved = graphs + 1 if graphs and self.bound else 0  # one slot is then in hand
        if self.is_slow:
            self.ration = max(1, int(RATION_SECONDS / pace)) if pace else 1
        else:
            self.ration = 0

    def note_answer(self, seconds: float) -> None:
        self.slowest_seconds = max(self.slowest_seconds, seconds)

    def add_returned(self, trip: Trip) -> None:
        if trip in self._reserved:
            self._reserved.remove(trip)
        insort(self._queue_of(trip), trip, key=_PLACE)

    def unreserve(self, trip: Trip) -> None:
        if trip in self._reserved:
            self._reserved.remove(trip)
            trip.lose_slot()

    def lose_slots(self) -> None:
        """Takes back the slots of trips that wait for a lane.

        Their version has closed without them, and the next may not wait either.
        """
        for trip in [x for x in self._ready if x.stage is Stage.AWAITS_LANE and not x.replay]:
            self._ready.remove(trip)
            trip.lose_slot()
            self.add_returned(trip)

    def remove(self, trip: Trip) -> None:
        self.unreserve(trip)
        if trip.computed_at is None:
            self.arrived.remove(trip)
        else:
            del self.forwarded[trip]
        if trip.has_gradient:
            queue = self._queue_of(trip)
            del queue[bisect_left(queue, trip.place, key=_PLACE)]

    def redo(self, trip: Trip) -> None:
        """Enforces *accepted*: a trip that aged here has its forward pass again, and no drop."""
        trip.redone, trip.expiring_since = True, None
        if self._refresh_renews(trip):
            self._stamp(trip)
            return
        self.remove(trip)
        trip.start_over()
        trip.computed_at = None
        self.arrived.append(trip)

    def put_back(self, trip: Trip) -> None:
        """Returns a trip to the queue when its forward pass has come to nothing."""
        del self.forwarded[trip]
        trip.computed_at = None
        self.arrived.append(trip)

    def old_weights(self) -> set[int]:
        """Returns the earlier versions that a pass with no graph can run on."""
        if self.on_current_weights:
            return set()
        used = {self.version - self.age(trip) for trip in self.forwarded}
        return {each for each in used if 0 < self.weights_version - each <= self.bound}

    def age(self, trip: Trip) -> int:
        return 0 if trip.computed_at is None else self.version - trip.computed_at

    def is_fresh(self, trip: Trip) -> bool:
        return ledger.is_fresh(self.version - self.age(trip), self.version, self.bound)

    def can_use(self, version: int) -> bool:
        """Tells whether a gradient on these weights is within `max_lag`.

        With no refresh, only K binds it, so any version will do here.
        """
        return self.version - version <= self.max_lag or not self.on_current_weights

    def is_due(self, trip: Trip) -> bool:
        """Tells whether the open version is the last that its graph or its pass can serve."""
        return trip.has_slot and trip.weights_at == self.version - self.max_lag

    def due(self) -> int:
        return sum(map(self.is_due, self.forwarded))

    def stale(self) -> list[Trip]:
        """Lists the trips whose gradient is back, but too old to run."""
        return [t for t in self._expired() if t.has_gradient and not t.in_pass]

    def slot(self, slots: int, expiring: list[Trip], now: float) -> int:
        """Gives out slots, and returns how many more it could use."""
        # An expiring gradient takes a slot even in a full batch. All of a slow server's expire at
        # once, so it has them again instead, unless that would go on for ever.
        if self.is_slow:
            expiring = [t for t in expiring if t.redone and not self._refresh_renews(t)]
        slots += sum(t.stage is Stage.AWAITS_SLOT for t in expiring)
        standing = self._standing
        aging = list(takewhile(lambda t: 2 * self.age(t) >= self.bound, standing[:slots]))
        del standing[: len(aging)]
        taken = aging + _take_most_deserving(standing, slots - len(aging), now)
        for trip in taken:
            trip.take_slot()
            insort(self._ready, trip, key=_PLACE)
        return len(standing) + self._reserve(slots - len(taken), now)

    def scheduled(self) -> int:
        return len(self._reserved) + sum(not trip.replay for trip in self._ready)

    def park(self, silent: Iterable[Session]) -> None:
        """Discounts trips that wait for a silent client, lest they hold up forward passes."""
        self._parked = sum(
            trip.stage is Stage.AT_OFFICE and self.is_fresh(trip)
            for session in silent
            for trip in session.trips.values()
        )

    def expiring(self, now: float) -> list[Trip]:
        """Lists the trips that the open version waits for, since the next would find them stale."""
        trips = []
        for trip in self.forwarded if self.bound else ():
            age = self.age(trip)
            if age < self.bound:
                break
            is_ours = trip.has_gradient or (trip.redone and trip.stage is Stage.FORWARD)
            if age == self.bound and (is_ours or trip.is_held(now)):
                trip.hold_version(now)
                trips.append(trip)
        return trips

    def outlasting(self, now: float) -> int:
        """Counts the trips at offices that have no versions left but those kept for checkpoints."""
        most_barriers = 2 * self.slowest_seconds // ledger.LONGEST_DELAY_SECONDS
        old = takewhile(lambda trip: self.bound - self.age(trip) <= most_barriers, self.forwarded)
        away = (trip for trip in old if trip.is_awaited(now)) if self.bound else ()
        trips = [x for x in away if 0 <= self.bound - self.age(x) <= x.barriers_to_come(now)]
        for trip in trips:
            trip.hold_version(now)
        return len(trips)

    def insisting(self, now: float) -> int:
        """Counts expiring trips on a second try, which a slow server would repeat for ever."""
        redone = [trip for trip in self.expiring(now) if trip.redone]
        return sum(trip.in_pass or not self._refresh_renews(trip) for trip in redone)

    @property
    def spares_cores(self) -> bool:
        """Whether work for later versions is to wait while the open one has passes here.

        In a round each server is idle for a part of every version, and wide passes share its cores.
        """
        return self._is_in_round and self.costs.pass_size == 1

    def _is_awaited(self, running: Sequence[object]) -> bool:
        is_due = bool(self._ready) and self.version == self.weights_version
        return is_due or any(map(_makes_a_gradient, running))

    def next_pass(
        self,
        most_forwarded: int,
        spare: int,
        running: Sequence[object],
        now: float,
        may_run: Callable[[Trip], bool] | None = None,
    ) -> Pass | None:
        """Starts a backward pass, or with none to do a forward one. Queued passes alternate."""
        backward = partial(self._backward, running, may_run)
        forward = partial(self._run_ahead, most_forwarded, spare, running, now)
        if self.costs.is_queued and self._last_kind == "backward":
            task = forward() or backward()
        else:
            task = backward() or forward()
        self._last_kind = task.kind if task else self._last_kind
        return task

    def next_pass_with_graphs(
        self,
        spare: int,
        running: Sequence[object],
        now: float,
        may_run: Callable[[Trip], bool] | None = None,
    ) -> Pass | None:
        """Starts a pass, on a server that keeps graphs.

        With no lag, scheduled trips leave once there are `spare` bytes, so that we wait less. With
        a lag they leave when a lane would idle, so that they lag less, even with no graph.
        """
        due = [trip for trip in self.arrived if not trip.needs_slot]
        may_leave = due and (spare or self.max_lag) and self.can_use(self.weights_version)
        backward = self._backward(running, may_run) if self.max_lag or not may_leave else None
        if backward or not may_leave:
            return backward
        (trip,) = _take_most_deserving(due, 1, now)
        self.arrived.remove(trip)
        return self._forward([trip], spare)

    def next_backward(self, may_run: Callable[[Trip], bool]) -> Pass | None:
        """Returns a backward pass of such trips, for a lane that is not this server's."""
        return self._backward((), may_run)

    def _refresh_renews(self, trip: Trip) -> bool:
        """Tells whether its refresh is a whole new pass, which needs nothing from the office."""
        return self.on_current_weights and not trip.weights

    def _reserve(self, slots: int, now: float) -> int:
        if not self.most_reserved:
            while self._reserved:
                self.unreserve(self._reserved[-1])
            return 0
        waiting = [trip for trip in self.arrived if trip.needs_slot]
        room = max(
            0, min(len(waiting), self.most_reserved - self.scheduled() - len(self._standing))
        )
        for trip in _take_most_deserving(waiting, min(room, slots), now):
            trip.take_slot()
            self._reserved.append(trip)
        return max(0, room - slots)

    def _queue_of(self, trip: Trip) -> list[Trip]:
        return self._standing if trip.stage is Stage.AWAITS_SLOT else self._ready

    def _expired(self) -> list[Trip]:
        return list(takewhile(lambda trip: not self.is_fresh(trip), self.forwarded))

    def _share(self, available: int, free_lanes: int) -> int:
        """Divides trips evenly among passes: a last pass of one would cost twice as much for it."""
        most = min(self.costs.pass_size, self.ration or self.costs.pass_size)
        passes = max(1 if self.costs.is_queued else free_lanes, ceil(available / most))
        return ceil(available / passes)

    def _waits_to_fill(self, kind: str, available: int, running: Sequence[object]) -> bool:
        if not self.costs.is_queued or available >= self.costs.pass_size:
            return False
        return any(isinstance(each, Pass) and each.kind == kind for each in running)

    def _backward(
        self, running: Sequence[object], may_run: Callable[[Trip], bool] | None
    ) -> Pass | None:
        if self.version - self.weights_version > self.max_lag:
            return None
        ready = [trip for trip in filter(may_run, self._ready) if trip.stage is Stage.AWAITS_LANE]
        if not ready or self._waits_to_fill("backward", len(ready), running):
            return None
        trips, version = self._sharing_a_pass(ready)
        # The version waits for its longest backward pass, so those also count on lanes that a
        # shorter kind is about to leave.
        long = sum(isinstance(each, Pass) and each.kind == "backward" for each in running)
        if long and self.spares_cores and self.loans.reach > 1:  # a lender has cores of its own
            return None
        trips = trips[: self._share(len(ready), self.costs.lanes - long)]
        aged = any(trip.redone or trip.computed_at != version for trip in trips)
        for trip in trips:
            trip.begin_backward(version)
            if self._refresh_renews(trip) and trip.graph is None and (trip.redone or self.is_slow):
                self.redo(trip)  # so that the pass has K versions in which to end
        return Pass("backward", trips, version, aged=aged)

    def _sharing_a_pass(self, ready: list[Trip]) -> tuple[list[Trip], int]:
        """Returns the trips that can go back with the first, and the version of their weights."""
        first = ready[0]
        own_version = self.version - self.age(first)
        if first.graph is not None:
            return [first], own_version
        kind = (first.replay, first.draft)  # a pass has one head
        alike = [t for t in ready if (t.replay, t.draft) == kind and t.graph is None]
        if self.on_current_weights:
            return alike, self.weights_version
        return [trip for trip in alike if trip.computed_at == own_version], own_version

    def _run_ahead(
        self, most_forwarded: int, spare: int, running: Sequence[object], now: float
    ) -> Pass | None:
        lag, free_lanes = self.version - self.weights_version, self.costs.lanes - len(running)
        if not self.arrived or (lag and lag >= self.bound):
            return None
        if self.bound and self.spares_cores and self._is_awaited(running):
            return None
        if self.most_old_weights < self.bound and len(self.old_weights()) >= self.most_old_weights:
            return None  # since the next step would make these weights one more
        # Little's law: what is forwarded beyond K versions' worth of slots would come back stale.
        live = len(self.forwarded) - len(self._expired()) - self._parked
        room = min(most_forwarded - live, len(self.arrived)) if self.bound else len(self.arrived)
        if self._waits_to_fill("forward", room, running):
            return None
        trips = _take_most_deserving(self.arrived, self._share(max(0, room), free_lanes), now)
        return self._forward(trips, 0 if lag > self.max_lag else spare) if trips else None

    def _forward(self, trips: list[Trip], spare: int) -> Pass:
        for trip in trips:
            trip.begin_forward(next(self._places), self.weights_version if spare else None)
            self._stamp(trip)
        return Pass("forward", trips, self.weights_version, spare)

    def _stamp(self, trip: Trip) -> None:
        trip.computed_at = self.weights_version
        self.forwarded.pop(trip, None)
        self.forwarded[trip] = None


def _makes_a_gradient(task: object) -> bool:
    return isinstance(task, AnchorPass) or (isinstance(task, Pass) and task.kind == "backward")


def _take_most_deserving(queue: list[Trip], most: int, now: float) -> list[Trip]:
    """An office waits in proportion to its window over its work, so its rate follows its data."""
    if not most:
        return []

    def claim(trip: Trip) -> tuple[bool, float]:
        waited, session = now - trip.waiting_since, trip.session
        return waited > LONGEST_PASSED_OVER_SECONDS, waited * session.remaining / session.window

    taken = nlargest(most, queue, key=claim)
    for trip in taken:
        queue.remove(trip)
    return taken
