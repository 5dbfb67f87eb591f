"""How the survivors of a generation that has failed save its last whole merge.

1. At a merge, both blocks hold exactly what the ledger shows, as at a barrier. So the leader
   tells every server each merge's changes to the ledger, and each keeps the last merge for which
   it has both those and the stepped weights.
2. Before the next generation, each survivor offers that merge as a checkpoint. It does so only if
   no generation or recovery has come since, and the newest checkpoint lacks some of its work.
3. The new leader takes the newest merge on which two survivors agree: the *salvage*. It takes none
   if two differ on one merge, or if any has seen the weights blow up or differ.
4. A salvage needs the copies of any checkpoint, and the swap that opens the generation commits it.
   If those take longer than its work did, the generation starts from the last checkpoint instead.
5. The optimizers' moments are sharded, so a salvage has those that were last gathered. Over the
   whole job, they may miss only one version in `VERSIONS_FOR_EACH_MISSED`. A merge gathers them if
   it could not be salvaged otherwise, which in a long job is hardly ever.

See journal/server-loss.md.
"""

from collections import Counter, deque
from collections.abc import Iterable
from typing import Generic, NamedTuple, TypeVar

from msgspec.structs import replace

from splitlap.job import Train
from splitlap.protocol import failover_messages as f
from splitlap.protocol.leader.checkpointing import newly_merged
from splitlap.protocol.ledger import Account, Record
from splitlap.protocol.tier_messages import Close, Merged
from splitlap.protocol.turns import Turns, in_doubt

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


class Gatherings:
    """Decides, alike on every server, at which merges they gather the optimizers' state.

    A barrier always does. Other merges do as rule 5 demands, before the checkpoint `pays_until`.
    """

    def __init__(self, train: Train, start: Record, servers: int, pays_until: int = EVER) -> None:
        self._version = self._gathered_at = start.version
        self._missed, self._checkpoint = start.missed_versions, start.number
        self._momentum = SOAP_MOMENTUM_VERSIONS if train.optimizer == "soap" else MOMENTUM_VERSIONS
        self._may_survive, self._pays_until = servers > WITNESSES, pays_until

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
        return Keeping(True, may_exchange, self._missed)


class Unsaved(Generic[T]):
    """One server's last whole merge in one generation. `T` is the shell's tensors."""

    def __init__(self, origin: Origin, servers: int) -> None:
        self.origin, self.servers = origin, servers
        self.merged: Merged | None = None
        self.tensors: T | None = None
        self.is_doubted = False
        self._missed_versions: int | None = 0
        self._accounts: dict[str, Account] = {}  # those that this generation has changed
        self._turns: dict[str, Turns] = {}  # likewise
        self._told: deque[Merged] = deque()
        self._stepped: deque[tuple[T | None, int | None]] = deque()
        self._lines: list[dict[str, bytes] | None] = []  # by merge. None: there were too many
        self._line_bytes = self._lines_at_barrier = 0

    def told(self, merged: Merged) -> None:
        self._told.append(merged)
        self._pair()

    def stepped(self, tensors: T | None, missed_versions: int | None = 0) -> None:
        self._stepped.append((tensors, missed_versions))
        self._pair()

    def committed(self) -> None:
        """Drops the log lines up to the barrier, since their servers have synced them."""
        del self._lines[: self._lines_at_barrier]
        self._line_bytes, self._lines_at_barrier = sum(map(_size, filter(None, self._lines))), 0

    def lines(self) -> dict[str, list[bytes]]:
        """Returns each server's log lines, in pieces, from the last commit's barrier to here."""
        servers = self.merged.lines if self.merged else ()
        return {server: [each[server] for each in self._lines if each] for server in servers}

    def record(self, origin: Origin, base: Record, number: int) -> Record | None:
        """Makes this merge's record, as the checkpoint after `base`, if rule 2 allows.

        `origin` is that of the registry's last generation.
        """
        merged, accounts = self.merged, base.accounts | self._accounts
        if not (merged and merged.may_save and origin == self.origin) or None in self._lines:
            return None
        if self._missed_versions is None:
            return None
        new, turns = newly_merged(base.accounts, accounts), base.turns | self._turns
        steps = {client: len(each.saved) for client, each in accounts.items()}
        sizes = {client: each.whole_epoch for client, each in accounts.items()}
        record = Record(
            number=number,
            generation=origin[0],
            version=merged.version,
            merges=merged.merges,
            tokens_saved=merged.tokens,
            seconds=max(base.seconds, merged.seconds),
            accounts=accounts,
            merged=new,
            absent_seconds={x: away for x, away in base.absent_seconds.items() if x not in new},
            history=replace(base.history, unbalanced=in_doubt(turns, steps, sizes)),
            turns=turns,
            missed_versions=self._missed_versions,
        )
        return record if record.version > base.version and record.work != base.work else None

    def _pair(self) -> None:
        if not (self._told and self._stepped):
            return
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


def choose(answers: Iterable[f.Offer | f.Veto | None]) -> f.Offer | None:
    """Applies rule 3. Of equal offers, it returns the first."""
    given = list(filter(None, answers))
    offers = [each for each in given if isinstance(each, f.Offer)]
    votes = Counter((each.version, each.digest) for each in offers)
    if len(offers) < len(given) or len({version for version, _ in votes}) < len(votes):
        return None
    agreed = [x for x in offers if votes[x.version, x.digest] >= min(WITNESSES, x.servers)]
    return max(agreed, key=lambda each: each.version, default=None)


def _may_miss(missed: int, versions: float) -> bool:
    return VERSIONS_FOR_EACH_MISSED * missed <= versions


def _size(lines: dict[str, bytes]) -> int:
    return sum(map(len, lines.values()))
