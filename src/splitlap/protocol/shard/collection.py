"""A server's part in a merge: it collects its clients' summed gradients for the shared block.

1. A contribution joins whichever merge is open when it arrives. Neither a version nor a checkpoint
   waits for it, unless K is 0, so a poor link costs only its own office.
2. A client is asked once for each merge, as late as will still be in time, since a late gradient
   earns a shorter step.
3. The leader puts a merge off while it would make a micro-batch too old, unless that client has
   fallen silent. The silence that is borne doubles each time that a client loses work to it.
4. A slow client that has lost work puts off every merge, so that all K are left for checkpoints.
5. A round trains only the servers' layers, since text that repeats itself hides nothing. So its
   client halves are *waived*: the ledger has them, and no merge has their gradients.
"""

from collections import Counter
from collections.abc import Collection as Sessions
from typing import Any, Literal

from msgspec.structs import replace

from splitlap.job import Train
from splitlap.protocol import ledger
from splitlap.protocol import messages as m
from splitlap.protocol.effects import Core
from splitlap.protocol.ledger import Record
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.shard.admission import Budget, Costs
from splitlap.protocol.shard.conduct import OVERFLOW
from splitlap.protocol.shard.effects import Fold, ToClient
from splitlap.protocol.shard.session import Session, Trip, Unmerged
from splitlap.protocol.tier_messages import FEWEST_CONTRIBUTORS, Plan

BUDGET_SHARE = 0.5  # the rest stays with training
MOST_DOUBLINGS = 8

Verdict = Literal["merge", "stale", "already merged", "no server half"]


class Collection:
    def __init__(
        self,
        core: Core,
        budget: Budget,
        costs: Costs,
        train: Train,
        sessions: Sessions[Session],
        start: Record,
    ) -> None:
        self.core, self.budget, self.costs, self.train = core, budget, costs, train
        self.sessions = sessions
        self.merges = start.merges
        self.ages: Counter[int] = Counter()  # in merges, of the micro-batches taken
        self.needs_room = False
        self._version = self._merged_at = start.version
        self._most_at_once = max(1, int(BUDGET_SHARE * budget.total) // costs.contribution_bytes)
        self._size = max(1, costs.contribution_bytes / costs.gradient_bytes)  # in gradients
        self._holders: dict[Session, None] = {}  # of gradients not yet asked for, longest first
        self._asked: set[Session] = set()
        self._passed_over: set[Session] = set()  # by the last checkpoint
        self._contributors: set[str] = set()
        self._base_versions = self._in_open_merge = self._folded = self._folded_tokens = 0

    def note_result(self, trip: Trip, padding: float, is_prose: bool) -> None:
        session = trip.session
        if earlier := session.uncollected.pop(trip.seq, None):  # which the client has dropped
            session.release(earlier.base)
        if self._is_fresh(trip.base.merges):
            session.uncollected[trip.seq] = Unmerged(trip.base, trip.tokens, padding, is_prose)
            self._holders[session] = None
        else:
            session.release(trip.base)

    def waive(self, trip: Trip) -> None:
        """Applies rule 5 to a trip whose office is sent no tensor 4."""
        trip.session.release(trip.base)
        self._count(trip.session, Ranges.of([trip.seq]), trip.tokens)
        self._log_waiver(trip.session, Ranges.of([trip.seq]))

    def close_version(self, merge: bool, barrier: bool, is_unmixed: bool = False) -> int:
        """Returns the summed ages, in versions, of the micro-batches in the merge."""
        ages = self._in_open_merge * self._version - self._base_versions
        self._version += 1
        if not merge:
            return 0
        expired = self.merges - self.train.bound
        self.merges, self._merged_at = self.merges + 1, self._version
        self._base_versions = self._in_open_merge = 0
        if not is_unmixed:  # or its sum waits for the next
            self._contributors = set()
        for session in self.sessions:
            if expired in session.bases and expired >= session.missed_at:
                session.misses, session.missed_at = session.misses + 1, self.merges
                session.has_had_last_trip = False  # since another office's step was saved first
        if barrier:  # or with rare merges they would miss the next checkpoint too
            self._passed_over = set(self._holders)
        return ages

    def advance(self, plan: Plan, now: float) -> None:
        self.needs_room = False
        due = [each for each in self._holders if self._is_due(each, plan)]
        room = self._most_at_once - sum(self._awaits(each, now) for each in self._asked if due)
        for session in due[: max(0, room)]:
            if not self.budget.reserve(self.costs.contribution_bytes):
                self.needs_room = True
                return
            self._ask(session, now)

    def take(self, session: Session, offer: m.Contribution, refusal: str) -> None:
        """Merges or rejects a contribution. `heard_at` stays: this excuses no unused credit."""
        asked, session.asked = session.asked, {}
        self._asked.remove(session)
        self.budget.release(self.costs.contribution_bytes)
        session.collect_versions = 1 + self._version - session.asked_at_version
        for each in asked.values():
            session.release(each.base)
        if not offer.seqs.edges:
            return
        taken = [each for seq, each in asked.items() if seq in offer.seqs]
        session.conduct.note_contribution(refusal)
        overflowed = [seq for seq in asked if seq in offer.overflowed]
        for seq in overflowed:  # first, or the client would ask for credit to send a retired one
            self.decline(session, seq, OVERFLOW)
        refusal = OVERFLOW if overflowed else refusal
        verdict = refusal or self._judge(session, offer, Ranges.of(asked), taken)
        if verdict == "merge":
            self._fold(session, offer, taken)
        else:
            self.core.log("reject", client=session.client, reason=verdict, seqs=offer.seqs.edges)
            self.core.emit(ToClient(session.link, m.Rejected(offer.number, verdict)))

    def decline(self, session: Session, seq: int, reason: str) -> None:
        retired = session.conduct.decline(seq, reason) and seq not in session.client_set
        if retired:
            session.account = replace(session.account, retired=session.account.retired.plus(seq))
            self._folded += 1
        event = "retire" if retired else "decline"
        self.core.log_trip(event, session.client, session.account.per_epoch, seq, reason=reason)
        self.core.emit(ToClient(session.link, m.Declined(seq, reason, retired)))

    def stop(self, session: Session) -> None:
        self._holders.pop(session, None)
        self._passed_over.discard(session)
        if session in self._asked:
            self._asked.remove(session)
            self.budget.release(self.costs.contribution_bytes)

    def tally(self, now: float) -> dict[str, Any]:
        """Computes the fields of a Tally that concern the open merge."""
        oldest, others, uncollected, trips, tokens = -1, 0, 0, 0, 0
        for session in self.sessions:
            if session.bases and self._awaits(session, now):
                oldest = max(oldest, self._oldest(session))
                others += session.client not in self._contributors
                for held in (session.uncollected, session.asked):
                    uncollected += bool(held)
                    trips += len(held)
                    tokens += sum(each.tokens for each in held.values())
        are_few = len(self._contributors) < FEWEST_CONTRIBUTORS
        return {
            "oldest": oldest,
            "contributors": len(self._contributors),
            "few_contributors": frozenset(self._contributors if are_few else ()),
            "could_contribute": others,
            "uncollected": uncollected,
            "uncollected_trips": trips,
            "uncollected_tokens": tokens,
            "folded": self._folded,
            "folded_tokens": self._folded_tokens,
        }

    def _is_fresh(self, base: int) -> bool:
        return ledger.is_fresh(base, self.merges, self.train.bound)

    def _oldest(self, session: Session) -> int:
        age = next((self.merges - base for base in session.bases if self._is_fresh(base)), -1)
        if age >= 0 and session.misses and not session.is_prompt:  # rule 4
            return max(age, min(self.train.bound - 1, ledger.oldest_before_merge(self.train.bound)))
        return age

    def _awaits(self, session: Session, now: float) -> bool:
        """Tells whether a merge still waits for this client.

        An upload looks like a silence, but not while an earlier tensor is still to come.
        """
        if session.silence(now) <= session.stall_seconds:
            return True
        uploads = session.asked and not session.owes_tensor_since_collect()
        usual = session.stall_seconds + (self._size * session.turnaround if uploads else 0)
        borne: float = usual * 2 ** min(session.misses, MOST_DOUBLINGS)
        return session.silence(now) <= borne or not session.owes

    def _is_due(self, session: Session, plan: Plan) -> bool:
        if session.asked:
            return False
        if (plan.collecting or not plan.admitting or session.moving_to) and not session.open_trips:
            return True
        if not self.train.bound:
            return False
        if session in self._passed_over or (
            session.asked_in != self.merges and self._is_last_call(session)
        ):
            return True
        old = self.merges - ledger.oldest_before_merge(self.train.bound)
        may_have_old = any(base <= old for base in session.bases)  # which are far fewer
        return may_have_old and any(x.base.merges <= old for x in session.uncollected.values())

    def _is_last_call(self, session: Session) -> bool:
        period = self.train.merge_every or 1
        return self._version + session.collect_versions >= self._merged_at + period

    def _ask(self, session: Session, now: float) -> None:
        del self._holders[session]
        self._passed_over.discard(session)
        self._asked.add(session)
        session.expect(now)
        if self._is_last_call(session):
            session.asked_in = self.merges
        session.asked, session.uncollected = session.uncollected, {}
        session.collects += 1
        session.asked_at, session.asked_at_version = now, self._version
        session.granted_at_collect = session.granted
        self.core.emit(ToClient(session.link, m.Collect(session.collects)))

    def _judge(
        self, session: Session, offer: m.Contribution, answered: Ranges, taken: list[Unmerged]
    ) -> Verdict:
        if not ledger.is_new(session.client_set | session.account.retired, offer.seqs):
            return "already merged"
        if not ledger.has_server_half(answered, offer.seqs):
            return "no server half"
        if not all(self._is_fresh(each.base.merges) for each in taken):
            return "stale"
        return "merge"

    def _fold(self, session: Session, offer: m.Contribution, taken: list[Unmerged]) -> None:
        tokens, merge = sum(each.tokens for each in taken), self.merges + 1
        self._count(session, offer.seqs, tokens)
        if ledger.is_round(offer.seqs.edges[0]):  # from an office that takes no bare Result
            self._log_waiver(session, offer.seqs)
        else:
            self._add_to_merge(session, offer, taken, tokens)
        self.core.emit(ToClient(session.link, m.Taken(offer.number, merge)))

    def _count(self, session: Session, seqs: Ranges, tokens: int) -> None:
        session.client_set |= seqs
        session.misses = max(0, session.misses - session.is_prompt)
        self._contributors.add(session.client)
        self._folded += len(seqs)
        self._folded_tokens += tokens

    def _log_waiver(self, session: Session, seqs: Ranges) -> None:
        self.core.log("waive", client=session.client, seqs=seqs.edges, merge=self.merges + 1)

    def _add_to_merge(
        self, session: Session, offer: m.Contribution, taken: list[Unmerged], tokens: int
    ) -> None:
        self._in_open_merge += len(taken)
        self._base_versions += sum(each.base.version for each in taken)
        self.ages.update(self.merges - each.base.merges for each in taken)
        base, merge = min((each.base.merges for each in taken), default=0), self.merges + 1
        self.core.log("fold", client=session.client, seqs=offer.seqs.edges, merge=merge, base=base)
        chats, prose = (sum(x.padding for x in taken if x.is_prose == y) for y in (False, True))
        distinct = session.account.whole_epoch / self.train.chat_epochs
        age = self.merges - base
        self.core.emit(Fold(session.client, offer, tokens, chats, prose, age, distinct))
