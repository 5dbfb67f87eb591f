"""Runs a server's passes on other servers' lanes, when its own cannot keep up with its offices.

1. The leader says whether it may borrow, and from whom. A pass goes to the lender that would
   finish it first, but a backward pass goes where its graph is.
2. An answer is judged as an own lane's is, so the ledger and the offices see no difference.
3. The gradient stays with the lender. It joins a version only if this server's settlement of that
   version names it, and tensor 4 leaves only for gradients that will be named.
4. A loan that is late, refused or lost is taken back, and its trips wait for another lane. Its
   answer is then ignored, so its gradient is never named.
"""

from collections import Counter, defaultdict
from dataclasses import dataclass
from math import ceil, inf
from typing import NamedTuple

from splitlap.protocol.effects import Core, Effect
from splitlap.protocol.loans import Answer, Loan, Settlement
from splitlap.protocol.shard.effects import Accumulate
from splitlap.protocol.shard.pipeline import Pass
from splitlap.protocol.shard.session import Trip
from splitlap.protocol.shard.trips import Trips
from splitlap.protocol.tier_messages import Borrow

LOANS_A_LANE = 2  # one runs, and one waits for the lender's own pass to end
LATE_FACTOR, LEAST_PATIENCE_SECONDS = 4, 2.0  # the first is times a whole trip on the lender's lane
SHUNNED_IF_LATE, SHUNNED_IF_REFUSED = 10, 0.25  # times that patience


@dataclass(slots=True)
class ToLender(Effect):
    """Send the loan with this pass's tensors. Call `answered` if an answer comes."""

    lender: str
    loan: Loan
    work: Pass
    late_at: float


class LentGraph(NamedTuple):
    lender: str
    number: int


class Borrowing:
    def __init__(self, core: Core, trips: Trips) -> None:
        self.core, self.trips, self.pipeline, self.costs = core, trips, trips.pipeline, trips.costs
        self.terms = Borrow()
        self._open: dict[int, ToLender] = {}
        self._taken: defaultdict[str, dict[int, Accumulate]] = defaultdict(dict)  # by lender
        self._shunned_until: dict[str, float] = {}
        self._next_number = 0
        self._last_loan: dict[str, int] = {}  # for which each lender was chosen
        self._next_place = 0.0  # among this server's forward passes, at which it may lend another

    @property
    def spares_own_lanes(self) -> bool:
        """Whether lenders get the first pick. Never just after a failure, so that all trips end."""
        return self.terms.is_slow and not self._shunned_until

    @property
    def servers_worth(self) -> float:
        """How many servers' work it takes on. A slow one borrows only to do one's."""
        return 1 if self.terms.is_slow else self.terms.reach

    def follow(self, terms: Borrow) -> None:
        gone, self.terms = self.terms.lenders.keys() - terms.lenders.keys(), terms
        self.pipeline.loans = terms
        lanes = ceil(self.costs.lanes * self.servers_worth)
        self.trips.desk.workload.note_loans(terms.reach, lanes)
        for lender in sorted(gone):
            self._take_back_from(lender)

    def advance(self, now: float) -> None:
        """Takes back what is late, and sends each ready trip whose graph is at a lender."""
        if not self.terms.lenders:
            return
        for lender in sorted({each.lender for each in self._open.values() if now > each.late_at}):
            self.lose(lender, now)
        self._shunned_until = {x: until for x, until in self._shunned_until.items() if now < until}
        while work := self.pipeline.next_backward(lambda trip: isinstance(trip.graph, LentGraph)):
            self.send(work.trips[0].graph.lender, work, now)

    def next_lender(self) -> str | None:
        """Returns where another pass would finish first, unless all borrowed lanes are in use."""
        most = LOANS_A_LANE * self.costs.lanes * (self.terms.reach - 1)
        if (len(self._open) >= most or self._has_had_its_share()) and not self.spares_own_lanes:
            return None
        ours, lenders = self.trips_at(), self.terms.lenders
        able = (name for name in lenders if name not in self._shunned_until)
        if self._is_rationed:  # in turn, or the quickest lenders' own offices would bear it all
            idle = {x: self._next_number - self._last_loan.get(x, -1) for x in able}
            claims = {x: idle[x] * lenders[x].spare / (lenders[x].seconds or 1) for x in idle}
            return max(claims, key=claims.__getitem__, default=None)
        ends = {x: (lenders[x].trips + ours.get(x, 0) + 1) * lenders[x].seconds for x in able}
        return min(ends, key=ends.__getitem__, default=None)

    def send(self, lender: str, work: Pass, now: float) -> None:
        graph = work.trips[0].graph
        size = sum(trip.session.scale for trip in work.trips) * self.costs.trip_bytes
        number, work.lender, keeps_graph = self._next_number, lender, work.spare_bytes > 0
        loan = Loan(number, work.kind, work.version, size, keeps_graph, graph and graph.number)
        self._next_number += 1
        if graph is None:
            self._last_loan[lender] = number
        if work.kind == "forward" and (reach := self.servers_worth) > 1:
            place = max(self._next_place, work.trips[0].place - self.costs.lanes * reach)
            self._next_place = place + len(work.trips) * reach / (reach - 1)
        self._open[number] = ToLender(lender, loan, work, now + self._patience(lender))
        self.core.emit(self._open[number])

    def take(self, answer: Answer, now: float) -> ToLender | None:
        """Returns the loan that has finished, unless it was refused or taken back."""
        if (sent := self._open.get(answer.number)) is None:
            return None
        if not answer.outcomes:
            self._shun(sent.lender, SHUNNED_IF_REFUSED, now)
            self._take_back(sent)
            return None
        if answer.has_graph:
            answer.outcomes[0].graph = LentGraph(sent.lender, answer.number)
        return self._open.pop(answer.number)

    def note_joined(self, sent: ToLender, joined: Accumulate) -> None:
        self._taken[sent.lender][sent.loan.number] = joined

    def lose(self, lender: str, now: float) -> None:
        if lender in self.terms.lenders:
            self._shun(lender, SHUNNED_IF_LATE, now)
            self._take_back_from(lender)

    def settle(self, lender: str) -> Settlement:
        """Enforces *once* for lent passes: each gradient that joined is named for one version."""
        loans = [each.loan for each in self._open.values() if each.lender == lender]
        numbers = {loan.number for loan in loans}
        numbers.update(loan.graph for loan in loans if loan.graph is not None)
        numbers.update(x.graph.number for x in self._with_graphs() if x.graph.lender == lender)
        return Settlement(self._taken.pop(lender, {}), frozenset(numbers), self._next_number)

    def trips_at(self) -> dict[str, int]:
        """Counts this server's trips that have a pass or a graph at each lender."""
        places = {trip: trip.graph.lender for trip in self._with_graphs()}
        places |= {trip: each.lender for each in self._open.values() for trip in each.work.trips}
        return dict(Counter(places.values()))

    def _has_had_its_share(self) -> bool:
        """Tells whether it has lent as many of its forward passes as its reach calls for.

        Lenders run a loan before their own passes, so more would hold their offices back.
        With no lag they have time to spare, since they wait for each version.
        """
        place = max((trip.place for trip in self.pipeline.forwarded), default=inf)
        return self._is_rationed and place + self.costs.lanes < self._next_place

    @property
    def _is_rationed(self) -> bool:
        return self.pipeline.max_lag > 0 and not self.terms.is_slow

    def _with_graphs(self) -> list[Trip]:
        trips = self.pipeline.forwarded if self._next_number else ()
        return [trip for trip in trips if isinstance(trip.graph, LentGraph)]

    def _patience(self, lender: str) -> float:
        trip = self.terms.lenders[lender].seconds * self.costs.lanes * self.costs.pass_size
        return max(LEAST_PATIENCE_SECONDS, LATE_FACTOR * trip)

    def _shun(self, lender: str, factor: float, now: float) -> None:
        until = now + factor * self._patience(lender)
        self._shunned_until[lender] = max(until, self._shunned_until.get(lender, -inf))

    def _take_back_from(self, lender: str) -> None:
        for sent in [each for each in self._open.values() if each.lender == lender]:
            self._take_back(sent)
        for trip in self._with_graphs():
            if trip.graph.lender == lender:
                self.trips.graphs.let_go(trip)

    def _take_back(self, sent: ToLender) -> None:
        del self._open[sent.loan.number]
        self.trips.leave_pass(sent.work)
        for trip in sent.work.trips:
            self.trips.graphs.let_go(trip)
            if trip.alive and sent.work.kind == "forward":
                self.pipeline.put_back(trip)
