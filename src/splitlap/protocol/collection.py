"""A server's part in a checkpoint: the contributions of the clients that it had at the cut.

Every client is told of the cut at once. Each is asked for its contribution when the budget has room
for it, and its deadline runs from then.
"""

from collections.abc import Iterable
from operator import itemgetter
from typing import Literal

from splitlap.job import Job
from splitlap.protocol import ledger
from splitlap.protocol import messages as m
from splitlap.protocol.admission import Budget, Costs
from splitlap.protocol.effects import Core
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.session import Session
from splitlap.protocol.shard_effects import Deliver, Fold, ToClient
from splitlap.protocol.tier_messages import Collected, Merged

LEAST_SECONDS = 3
BUDGET_SHARE = 0.5  # the rest stays with training

Verdict = Literal["merge", "empty", "stale", "already merged", "no server half", "wrong counts"]


class Collection:
    def __init__(self, core: Core, budget: Budget, costs: Costs, job: Job) -> None:
        self.core, self.budget, self.costs, self.train = core, budget, costs, job.train
        self._most_at_once = max(1, int(BUDGET_SHARE * budget.total) // costs.contribution_bytes)
        self._checkpoint: int | None = None
        self._server_sets: dict[Session, Ranges] = {}  # at the cut
        self._due: dict[Session, None] = {}  # these wait for room in the budget
        self._deadlines: dict[Session, float] = {}  # earliest first
        self._asked_at: dict[Session, float] = {}
        self._size = max(1, costs.contribution_bytes / costs.gradient_bytes)  # in gradients
        self._merged: dict[str, Merged] = {}
        self._missed = self._too_old = False

    @property
    def needs_room(self) -> bool:
        return bool(self._due) and len(self._deadlines) < self._most_at_once

    def start(self, checkpoint: int, sessions: Iterable[Session], now: float) -> None:
        self._checkpoint, self._merged = checkpoint, {}
        self._missed = self._too_old = False
        self._server_sets = {session: session.server_set for session in sessions}
        for session in self._server_sets:
            self.core.emit(ToClient(session.link, m.Cut(checkpoint)))
            if session.owes_contribution:  # still, so this one would be late too
                self._missed = True
            else:
                self._due[session] = None
        self._ask(checkpoint, now)

    def advance(self, now: float) -> None:
        """Nobody waits past a deadline."""
        if self._checkpoint is None:
            return
        while self._deadlines and now > next(iter(self._deadlines.values())):
            session = next(iter(self._deadlines))
            del self._deadlines[session]
            session.missed_cuts += 1
            self._missed = True
        if self.needs_room:
            self._ask(self._checkpoint, now)
        if not self._due and not self._deadlines:
            self._checkpoint, self._server_sets, self._asked_at = None, {}, {}
            self.core.emit(Deliver(Collected(self._merged, self._missed, self._too_old)))

    def hurry(self, stalled: Session, now: float) -> None:
        """An upload can look like a stall, but not while an earlier tensor is still to come."""
        if stalled in self._deadlines and stalled.owes_tensor_since_collect(
            self._asked_at[stalled]
        ):
            brief = self._asked_at[stalled] + _allowance(stalled, self._size, now)
            self._deadlines[stalled] = min(brief, self._deadlines[stalled])
            self._sort_deadlines()

    def take(self, session: Session, offer: m.Contribution, merges: int) -> None:
        session.owes_contribution = 0  # `heard_at` stays: this excuses no unused credit
        self.budget.release(self.costs.contribution_bytes)
        if self._deadlines.pop(session, None) is None:
            return  # too late: the client keeps these updates for the next cut
        session.missed_cuts = max(0, session.missed_cuts - 1)
        verdict = self._judge(session, offer, merges)
        self._too_old |= verdict == "stale"
        if verdict == "merge":
            self._merged[session.client] = Merged(offer.seqs, offer.tokens)
            self.core.emit(Fold(offer))
        elif verdict != "empty":
            self.core.log("reject", client=session.client, reason=verdict, seqs=offer.seqs.edges)
            self.core.emit(ToClient(session.link, m.Rejected(verdict)))

    def stop(self, session: Session) -> None:
        self._due.pop(session, None)
        self._deadlines.pop(session, None)
        if session.owes_contribution:
            self.budget.release(self.costs.contribution_bytes)

    def involves(self, session: Session) -> bool:
        return session in self._due or session in self._deadlines

    def _ask(self, checkpoint: int, now: float) -> None:
        size = self.costs.contribution_bytes
        while self.needs_room and self.budget.reserve(size):
            session = next(iter(self._due))
            del self._due[session]
            self._asked_at[session] = now
            self._deadlines[session] = now + _allowance(session, self._size, now)
            session.expect(now)
            session.owes_contribution, session.granted_at_collect = checkpoint, session.granted
            self.core.emit(ToClient(session.link, m.Collect(checkpoint)))
        self._sort_deadlines()

    def _sort_deadlines(self) -> None:
        self._deadlines = dict(sorted(self._deadlines.items(), key=itemgetter(1)))

    def _judge(self, session: Session, offer: m.Contribution, merges: int) -> Verdict:
        train = self.train
        if not offer.seqs.edges:
            return "empty"
        if not ledger.is_fresh(offer.base, merges, train.bound):
            return "stale"
        if not ledger.is_new(session.account.client_set, offer.seqs):
            return "already merged"
        if not ledger.has_server_half(self._server_sets[session], offer.seqs):
            return "no server half"
        most_tokens = len(offer.seqs) * train.micro_batch * train.sequence_length
        if not 0 < offer.steps <= len(offer.seqs) or offer.tokens > most_tokens:
            return "wrong counts"
        return "merge"


def _allowance(session: Session, size: float, now: float) -> float:
    """Seconds for a contribution `size` times a gradient. Each miss doubles them."""
    brief: float = LEAST_SECONDS * 2 ** min(session.missed_cuts, 20)
    upload = 4 * size * session.turnaround
    usual: float = (LEAST_SECONDS + upload) * 2 ** min(session.missed_cuts, 4)
    return min(brief, usual) if session.is_stalled(now) else usual
