"""The graphs that a server keeps from forward passes, so as not to run those again.

A graph serves its own version and `max_lag` more. The last of those waits for its gradient, unless
that is late. With no lag, a server that relies on graphs reserves a trip's slot before its forward
pass.
"""

from math import ceil

from splitlap.protocol.shard.admission import Budget, Workload
from splitlap.protocol.shard.pipeline import Outcome, Pipeline
from splitlap.protocol.shard.session import Stage, Trip

TURNAROUNDS_AWAITED = 2
FEW_SLOTS = 2  # of a server in a version: neither trip's passes could fill the other's round trip


class Graphs:
    def __init__(self, pipeline: Pipeline, budget: Budget, workload: Workload) -> None:
        self.pipeline, self.budget, self.workload = pipeline, budget, workload
        self.bytes_each = self.held_bytes = 0
        self.offered_bytes = 0  # of the last graph, even if it found no room
        self._closed_at = float("-inf")
        self._version_seconds = float("inf")

    def keep(self, trip: Trip, outcome: Outcome, version: int) -> None:
        self.offered_bytes = outcome.graph_bytes or self.offered_bytes
        is_usable = outcome.graph is not None and self.pipeline.can_use(version)
        if is_usable and self.budget.reserve(outcome.graph_bytes):
            trip.weights_at = version
            trip.graph, trip.graph_bytes = outcome.graph, outcome.graph_bytes
            self.bytes_each = trip.graph_bytes or self.bytes_each  # a lender's takes none here
            self.held_bytes += trip.graph_bytes

    def let_go(self, trip: Trip) -> None:
        self.budget.release(trip.graph_bytes)
        self.held_bytes -= trip.graph_bytes
        trip.graph, trip.graph_bytes, trip.weights_at = None, 0, None

    def close_version(self, now: float) -> None:
        self._version_seconds, self._closed_at = now - self._closed_at, now
        for trip in self.pipeline.forwarded:
            is_waiting = trip.graph is not None and not trip.in_pass
            if is_waiting and not self.pipeline.can_use(trip.weights_at or 0):
                self.let_go(trip)

    def last(self) -> bool:
        """Tells whether a gradient is likely to return before its version's end takes its graph."""
        pipeline, workload = self.pipeline, self.workload
        ages = pipeline.bound and pipeline.on_current_weights
        if ages and self._works_ahead:
            return False
        return not ages or workload.turnaround < max(self._version_seconds, workload.pace)

    def most_at_once(self, spare: int, slots: float) -> int:
        """Returns how many trips to reserve slots for.

        That is 0 if so few could not cover the wait for an office: drafts are then quicker.
        """
        if self._works_ahead or not (self.bytes_each and self.pipeline.on_current_weights):
            return 0
        turnaround, pace = self.workload.turnaround, self.workload.pace
        fitting = (spare + self.held_bytes - 1) // self.bytes_each
        if self.pipeline.max_lag:  # a trip whose graph does not fit is refreshed
            fitting = ceil(slots)
        if turnaround >= min(fitting, ceil(slots)) * pace:
            return 0
        # With more, the version would wait longer for this server if it slowed.
        needed = self.workload.lanes + ceil(TURNAROUNDS_AWAITED * turnaround / pace)
        return min(fitting, ceil(slots), needed)

    @property
    def _works_ahead(self) -> bool:
        """Whether trips go to their offices in earlier versions, and are then refreshed.

        A round leaves lanes idle, and its version would wait for a graph's whole round trip.
        """
        return self.workload.is_in_round and self.workload.slots <= FEW_SLOTS

    def give_up_late(self, now: float) -> None:
        """Gives such a trip's slot to another. It is refreshed, if it outlasts its graph."""
        since = now - TURNAROUNDS_AWAITED * self.workload.turnaround - self.workload.pace
        for trip in self.pipeline.forwarded:
            if trip.stage in (Stage.AT_OFFICE, Stage.AWAITS_SLOT) and trip.output_at < since:
                self.pipeline.unreserve(trip)
                if not self.pipeline.max_lag:
                    self.let_go(trip)
