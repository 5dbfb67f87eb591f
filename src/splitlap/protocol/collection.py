"""A server's part in a checkpoint: the contributions of the clients that it had at the cut."""

from collections.abc import Iterable
from typing import Literal

from splitlap.job import Job
from splitlap.protocol import ledger
from splitlap.protocol.admission import Costs
from splitlap.protocol.messages import Contribution
from splitlap.protocol.session import Session
from splitlap.protocol.tier_messages import Collected, Merged

LEAST_SECONDS = 3

Verdict = Literal["merge", "empty", "stale", "already merged", "no server half", "wrong counts"]


class Collection:
    def __init__(
        self, checkpoint: int, sessions: Iterable[Session], job: Job, costs: Costs, now: float
    ) -> None:
        self.checkpoint, self.bound = checkpoint, job.train.bound
        self.server_sets = {session: session.server_set for session in sessions}
        size = max(1, costs.contribution_bytes / costs.gradient_bytes)
        deadlines = [(each, now + _allowance(each, size, now)) for each in self.server_sets]
        self.deadlines = dict(sorted(deadlines, key=lambda pair: pair[1]))  # earliest first
        self.merged: dict[str, Merged] = {}
        self.missed = self.too_old = False

    def awaits(self, session: Session, offer: Contribution) -> bool:
        return offer.checkpoint == self.checkpoint and session in self.deadlines

    def judge(
        self, session: Session, offer: Contribution, merges: int, most_tokens: int
    ) -> Verdict:
        del self.deadlines[session]
        session.missed_cuts = max(0, session.missed_cuts - 1)
        if not offer.seqs.edges:
            return "empty"
        if not ledger.is_fresh(offer.base, merges, self.bound):
            self.too_old = True
            return "stale"
        if not ledger.is_new(session.account.client_set, offer.seqs):
            return "already merged"
        if not ledger.has_server_half(self.server_sets[session], offer.seqs):
            return "no server half"
        if not 0 < offer.steps <= len(offer.seqs) or offer.tokens > most_tokens:
            return "wrong counts"
        self.merged[session.client] = Merged(offer.seqs, offer.tokens)
        return "merge"

    def forget(self, session: Session) -> None:
        self.deadlines.pop(session, None)

    def outcome(self, now: float) -> Collected | None:
        """None while it still waits. Nobody waits past a deadline."""
        while self.deadlines and now > next(iter(self.deadlines.values())):
            session = next(iter(self.deadlines))
            del self.deadlines[session]
            session.missed_cuts += 1
            self.missed = True
        return None if self.deadlines else Collected(self.merged, self.missed, self.too_old)


def _allowance(session: Session, size: float, now: float) -> float:
    """Seconds for a contribution `size` times a gradient. Each miss doubles them."""
    brief: float = LEAST_SECONDS * 2 ** min(session.missed_cuts, 20)
    upload = 4 * size * session.turnaround
    usual: float = (LEAST_SECONDS + upload) * 2 ** min(session.missed_cuts, 4)
    return min(brief, usual) if session.is_stalled(now) else usual
