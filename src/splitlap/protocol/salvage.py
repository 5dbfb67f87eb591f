"""How a generation goes on from the last one's last whole merge.

1. At a merge, both blocks hold exactly what the ledger shows, as at a barrier. So the leader
   tells every server each merge's changes to the ledger, and each keeps the last merge for which
   it has both those and the stepped weights.
2. Before the next generation, each survivor offers that merge. It does so only if no generation or
   recovery has come since, and the newest checkpoint lacks some of its work.
3. The new leader takes the newest merge on which two survivors agree: the *salvage*. It takes none
   if two differ on one merge, or if any has seen the weights blow up or differ.
4. The members of the next generation meet, and one that lacks the salvage gets it from another.
   After a crash everyone must resume from a saved step. So they commit it as their first
   checkpoint, and only then let any office in. If its copies take longer than its work did, the
   generation ends, and the next starts from the last checkpoint instead.
5. The optimizers' moments are sharded, so a salvage has those that were last gathered. Over the
   whole job, they may miss only one version in `VERSIONS_FOR_EACH_MISSED`. A merge gathers them if
   it could not be salvaged otherwise, which in a long job is hardly ever.
6. A large job regroups in the same way to take a server in, or to leave a slow one out. It drains
   into a *last* merge, and ends the generation once every member has that whole. If none of them
   has failed since, the salvage is *planned*: training goes on at once, and a checkpoint follows.

See journal/server-loss.md and journal/regrouping-from-memory.md.
"""

from collections import Counter, deque
from collections.abc import Mapping, Sequence, Set
from typing import Generic, NamedTuple, TypeVar

from splitlap.job import Train
from splitlap.protocol import failover_messages as f
from splitlap.protocol.ledger import Record
from splitlap.protocol.tier_messages import Close, Merged, Ready

WITNESSES = 2
MOST_LINE_BYTES = 2**24  # compressed: about 200,000 trips since the last commit
VERSIONS_FOR_EACH_MISSED = 8
MOMENTUM_VERSIONS, SOAP_MOMENTUM_VERSIONS = 9, 2  # of steps that go with a lost momentum
ADVANCE = 0.25  # the share of the versions to come that count already, since they are a forecast
EVER = 2**62  # a checkpoint's number

T = TypeVar("T")
Origin = tuple[int, ...]  # a generation's number, and whatever tells it from others of that number


class Keeping(NamedTuple):
    """How the servers keep one merge."""

    gathers: bool  # the optimizers' whole state
    may_exchange: bool  # the sums that wait for a step
    missed_versions: int | None  # by the moments, in the whole job, if it is salvaged. Or too many
    awaits_moments: bool = False  # or it is kept at once, with those of an earlier gathering


class Gatherings:
    """Decides, alike on every server, at which merges they gather the optimizers' state.

    A barrier always does. Other merges do as rule 5 demands, before the checkpoint `pays_until`.
    A large job's gathering takes long. With `beside`, a merge waits for one only if it must.
    """

    def __init__(
        self, train: Train, start: Record, servers: int, pays_until: int = EVER, beside: bool = True
    ) -> None:
        self._version = self._gathered_at = start.version
        self._missed, self._checkpoint = start.missed_versions, start.number
        self._momentum = SOAP_MOMENTUM_VERSIONS if train.optimizer == "soap" else MOMENTUM_VERSIONS
        self._may_survive, self._pays_until = servers > WITNESSES, pays_until
        self._beside = beside

    def close(self, close: Close) -> Keeping | None:
        """Counts a version. Returns how to keep it, if it is a merge."""
        self._version += 1
        if not close.merge:
            return None
        self._checkpoint = close.barrier or self._checkpoint
        may_exchange = self._may_survive and self._checkpoint < self._pays_until
        missed = self._missed + self._version - self._gathered_at + self._momentum
        is_borne = _may_miss(missed, self._version + ADVANCE * close.versions_to_come)
        if close.barrier is None and (is_borne or not may_exchange):
            return Keeping(False, may_exchange, missed if is_borne else None)
        self._gathered_at = self._version
        if is_borne and may_exchange and self._beside:
            return Keeping(True, may_exchange, missed)
        return Keeping(True, may_exchange, self._missed, awaits_moments=True)


class Unsaved(Generic[T]):
    """One server's last whole merge in one generation. `T` is the shell's tensors."""

    def __init__(
        self, origin: Origin, servers: int, start: Record, tensors: T | None = None
    ) -> None:
        """Takes the generation's start, with its `tensors` if that is a salvage."""
        self.origin, self.servers, self._start, self.tensors = origin, servers, start, tensors
        self.merged: Merged | None = None
        self.is_doubted = False
        self._missed_versions: int | None = 0
        self._accounts, self._turns = dict(start.accounts), dict(start.turns)
        self._told: deque[Merged] = deque()
        self._stepped: deque[tuple[T | None, int | None]] = deque()
        self._lines: list[dict[str, bytes] | None] = []  # by merge. None: there were too many
        self._line_bytes = self._lines_at_barrier = 0

    def told(self, merged: Merged) -> Ready | None:
        """Returns the answer for the leader, if that makes a last merge whole."""
        self._told.append(merged)
        return self._pair()

    def stepped(self, tensors: T | None, missed_versions: int | None = 0) -> Ready | None:
        """Likewise."""
        self._stepped.append((tensors, missed_versions))
        return self._pair()

    def committed(self) -> None:
        """Drops the log lines up to the barrier, since their servers have synced them."""
        del self._lines[: self._lines_at_barrier]
        self._line_bytes, self._lines_at_barrier = sum(map(_size, filter(None, self._lines))), 0

    def lines(self) -> dict[str, list[bytes]]:
        """Returns each server's log lines, in pieces, from the last commit's barrier to here."""
        servers = self.merged.lines if self.merged else ()
        return {server: [each[server] for each in self._lines if each] for server in servers}

    def record(self, origin: Origin, base: Record) -> Record | None:
        """Describes this merge, which goes on from the checkpoint `base`, if rule 2 allows.

        `origin` is that of the registry's last generation.
        """
        if origin != self.origin or not self._may_go_on:
            return None
        record = self._start
        if merged := self.merged:
            record = Record(
                number=base.number,
                generation=origin[0],
                version=merged.version,
                merges=merged.merges,
                tokens_saved=merged.tokens,
                seconds=max(base.seconds, merged.seconds),
                accounts=self._accounts,
                turns=self._turns,
                missed_versions=self._missed_versions or 0,
            )
        return record if record.version > base.version and record.work != base.work else None

    def offer(self, record: Record, base: Record, digest: str, rounding: str = "") -> f.Offer:
        return f.Offer(
            record.version,
            digest,
            reference=None,
            servers=self.servers,
            rounding=rounding,
            unsaved_seconds=record.seconds - base.seconds,
            last_of=self.merged.last_of if self.merged else (),
        )

    @property
    def _may_go_on(self) -> bool:
        if self.tensors is None or self.merged is None:
            return self.tensors is not None
        return self.merged.may_save and None not in (self._missed_versions, *self._lines)

    def _pair(self) -> Ready | None:
        if not (self._told and self._stepped):
            return None
        merged = self.merged = self._told.popleft()
        self.tensors, self._missed_versions = self._stepped.popleft()
        self._turns.update(merged.turns)
        self._accounts.update(merged.accounts)
        self._lines.append(merged.lines)
        self._line_bytes += _size(merged.lines)
        if self._line_bytes > MOST_LINE_BYTES:
            self._lines, self._line_bytes, self._lines_at_barrier = [None], 0, 0
        if merged.is_barrier:
            self._lines_at_barrier = len(self._lines)
        return Ready(self._may_go_on and not self.is_doubted) if merged.last_of else None


def choose(
    answers: Mapping[str, f.Offer | f.Veto | None], members: Sequence[str], unbroken: Set[str]
) -> f.Salvage | None:
    """Applies rule 3 to each server's answer. One of the next `members` must have the merge.

    The `unbroken` servers are here, and have not restarted since they were members.
    """
    if any(isinstance(each, f.Veto) for each in answers.values()):
        return None
    offers = {server: each for server, each in answers.items() if isinstance(each, f.Offer)}
    votes = Counter((each.version, each.digest) for each in offers.values())
    if len({version for version, _ in votes}) < len(votes):
        return None
    own = {server: offers[server] for server in members if server in offers}
    agreed = [x for x in own.values() if votes[x.version, x.digest] >= min(WITNESSES, x.servers)]
    if not agreed:
        return None
    best = max(agreed, key=lambda each: each.version)
    same = (x for x in own if (own[x].version, own[x].rounding) == (best.version, best.rounding))
    return f.Salvage(best, tuple(same), bool(best.last_of) and unbroken >= set(best.last_of))


def salvage_fields(start: Record, salvage: f.Salvage) -> dict[str, int]:
    """Returns what a `resume` event says of the merge that its generation goes on from."""
    return {
        "salvaged_from": start.generation,
        "salvaged_version": start.version,
        "salvaged_merges": start.merges,
        "planned": salvage.is_planned,
    }


def _may_miss(missed: int, versions: float) -> bool:
    return VERSIONS_FOR_EACH_MISSED * missed <= versions


def _size(lines: dict[str, bytes]) -> int:
    return sum(map(len, lines.values()))
