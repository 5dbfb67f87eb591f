"""Decides which servers may borrow other servers' lanes, and tells them where there is room.

A server borrows if it is slow, or if it is busy with offices that have more than its share of the
work, and are too large for a move to mend that. In a drain, which all wait for, it borrows if it
would end well after the others. A round's step waits for one pass of each server, so there it
borrows if a usual server could run that after its own, and still end first.

Offices with cuts of their own have little room to catch up, and servers' speeds drift sooner than
moves can follow. So in such a job, if it has a lag, any server with more than its share borrows.
See journal/shares.md.
"""

from collections import Counter
from statistics import fmean, median_low

from splitlap.protocol.leader.batching import Batching
from splitlap.protocol.leader.measures import Measures
from splitlap.protocol.leader.placement import LARGE_SHARE, TOLERANCE, Placement
from splitlap.protocol.leader.spreading import LEAST_SAVED_SECONDS
from splitlap.protocol.tier_messages import Borrow, Lender

LEAST_BUSY = 0.4  # a server that limits its offices may still wait half the time for versions
EVEN_TOLERANCE = 0.05
LONG_PASS_SECONDS = 0.1  # shorter trips share passes, so their time shows how full those were
LEAST_SPARE = 0.005  # so that a borrower has lenders even if none is ahead
LINGER_SECONDS = 30  # after its last need, so that a server's loans end before they are taken back


class Broker:
    def __init__(self, placement: Placement, batching: Batching, measures: Measures) -> None:
        self._placement, self._batching, self._measures = placement, batching, measures
        self.reach: dict[str, float] = {}  # each borrower's work, over what it can do alone
        self._needed_at: dict[str, float] = {}
        self._slow: set[str] = set()
        self._usual_seconds = 0.0
        self._is_unsettled = False
        self._evens_out = bool(measures.job.model.cuts and measures.job.train.lag_bound)
        self._spare: dict[str, float] = {}

    @property
    def paces(self) -> dict[str, float]:
        """Each server's time for a micro-batch with the lanes that it borrows, over the median."""
        paces = self._own_paces
        return paces | {server: paces[server] / reach for server, reach in self.reach.items()}

    @property
    def _own_paces(self) -> dict[str, float]:
        return self._placement.paces | self._paces_in_round

    @property
    def _paces_in_round(self) -> dict[str, float]:
        """No server is then busy enough for `Placement`, but all run one pass at a time."""
        if not (self._batching.is_round and self._usual_seconds > LONG_PASS_SECONDS):
            return {}
        loads = ((x, it.load.seconds_per_micro_batch) for x, it in self._placement.reports.items())
        return {server: own / self._usual_seconds for server, own in loads if own}

    def review(self, now: float, is_draining: bool = False) -> list[str]:
        """Works out who needs lanes. Returns the servers that are to be sent their `terms`."""
        placement, before = self._placement, self.reach
        paces = (report.load.seconds_per_micro_batch for report in placement.reports.values())
        self._usual_seconds = median_low([pace for pace in paces if pace] or [0])
        self._slow = {server for server in placement.servers if placement.is_slow(server, now)}
        self._slow |= {server for server, pace in self._paces_in_round.items() if pace > 2}
        own = self._own_paces
        needs = self._overloads() | (self._backlogs() if is_draining else {})
        needs |= {x: max(needs.get(x, 1), own[x]) for x in sorted(self._slow)}
        self._needed_at |= dict.fromkeys(needs, now)
        recent = (server for server, at in self._needed_at.items() if now - at < LINGER_SECONDS)
        self.reach = {server: needs.get(server, 1) for server in recent}
        self._is_unsettled |= bool(self.reach)
        return list(before | self.reach)

    def terms(self, home: str, grants: dict[str, int]) -> Borrow:
        """Returns what that server may borrow. `grants` are slots that no tally has yet."""
        if home not in self.reach:
            return Borrow()
        tallies, paces, lenders = self._batching.tallies, self._own_paces, {}
        unfit = {home, *self._slow, *self._placement.suspects}
        guests = Counter[str]()
        for other in self.reach.keys() - {home}:
            guests.update(tallies[other].lent)
        for server, tally in tallies.items():
            # A lender that is left out has its loans taken back, which wastes their passes.
            may_lend = self._evens_out or self.reach.get(server, 1) == 1 or home in self._slow
            if may_lend and server not in unfit:
                own = tally.scheduled + grants.get(server, 0) - sum(tally.lent.values())
                seconds = self._usual_seconds * paces[server]
                trips = max(0, own) + guests[server]
                lenders[server] = Lender(trips, seconds, self._spare.get(server, 1))
        return Borrow(self.reach[home] if lenders else 1, lenders, home in self._slow)

    def close_version(self) -> bool:
        """Returns whether a loan can have been open in it, so that its step must settle them."""
        settles, self._is_unsettled = self._is_unsettled, bool(self.reach)
        return settles

    def _backlogs(self) -> dict[str, float]:
        paces, tallies = self._placement.paces, self._batching.tallies
        left = {
            x: tally.open_trips * paces[x] * self._usual_seconds for x, tally in tallies.items()
        }
        even = fmean(left.values())
        return {x: own / even for x, own in left.items() if own > even + LEAST_SAVED_SECONDS}

    def _overloads(self) -> dict[str, float]:
        placement, weigh, known = self._placement, self._measures.load_of, self._measures.accounts
        reports = {x: report for x, report in placement.reports.items() if x not in self._slow}
        loads = {x: [weigh(c) for c in it.clients if c in known] for x, it in reports.items()}
        speeds = {server: 1 / placement.lasting_paces[server] for server in reports}
        work, speed = sum(map(sum, loads.values())), sum(speeds.values())
        overloads = {}
        for server, report in reports.items():
            fair = work * speeds[server] / speed
            large = sum(load for load in loads[server] if load > LARGE_SHARE * fair)
            has_too_much = large > (1 + TOLERANCE) * fair
            if self._evens_out and fair:
                self._spare[server] = max(LEAST_SPARE, 1 - sum(loads[server]) / fair)
                has_too_much = sum(loads[server]) > (1 + EVEN_TOLERANCE) * fair
            if has_too_much and report.load.busy_share > LEAST_BUSY:
                overloads[server] = sum(loads[server]) / fair
        return overloads
