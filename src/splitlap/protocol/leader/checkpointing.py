"""When the leader begins a checkpoint, and how the servers' parts become its record."""

from dataclasses import dataclass, field
from math import inf

from msgspec.structs import replace

from splitlap.job import MOST_KEPT, Checkpoint
from splitlap.protocol.evaluation import History
from splitlap.protocol.leader.measures import Measures
from splitlap.protocol.ledger import LONGEST_DELAY_SECONDS, Account, Record
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.tier_messages import Tally
from splitlap.protocol.turns import Turns

USUAL_CHECKPOINT_SECONDS = 30
SHORTEST_CURVE_SECONDS, CURVE_STEP = 1, 0.1  # the second is a share of the time so far


def interval(settings: Checkpoint, took_seconds: float) -> float:
    """Returns the seconds between barriers, if a checkpoint takes this long."""
    return settings.every_seconds or max(USUAL_CHECKPOINT_SECONDS, 10 * took_seconds)


def newly_merged(before: dict[str, Account], after: dict[str, Account]) -> dict[str, Ranges]:
    """Returns what the client block has taken in between two ledgers."""
    merged = {
        client: account.client_set - (before[client].client_set if client in before else Ranges())
        for client, account in after.items()
    }
    return {client: seqs for client, seqs in merged.items() if seqs.edges}


def commit_fields(record: Record) -> dict[str, object]:
    """Returns the fields of a checkpoint's `commit` event."""
    return dict(
        checkpoint=record.number,
        version=record.version,
        tokens_saved=record.tokens_saved,
        saved=record.saved,
        merges=record.merges,
        merged={client: seqs.edges for client, seqs in record.merged.items()},
    )


@dataclass(slots=True)
class OpenCheckpoint:
    number: int
    version: int
    merges: int
    barrier_at: float
    accounts: dict[str, Account]
    tokens: int  # grows as the servers answer the barrier
    turns: dict[str, Turns] = field(default_factory=dict)
    digests: dict[str, str] = field(default_factory=dict)
    record: Record | None = None
    is_salvage: bool = False  # so it is the generation's start, and has had no barrier
    is_last: bool = False  # its merge waits for no more text
    steps_held_sum: bool = False  # so its weights are new, even with no new work
    may_score_ahead: bool = False  # training had come to rest at its barrier

    def note_closed(self, tally: Tally) -> None:
        self.tokens += tally.folded_tokens

    def note_accounts(self, accounts: dict[str, Account]) -> None:
        self.accounts.update(accounts)

    def note_copied(self, server: str, digest: str) -> None:
        self.digests[server] = digest

    def outline(self) -> Record:
        """Returns what a scoring needs of its record, once every server has closed the version."""
        return Record(number=self.number, accounts=self.accounts)

    def assemble(self, generation: int, measures: Measures, history: History) -> Record:
        merged = newly_merged(measures.record.accounts, self.accounts)
        self.record = Record(
            number=self.number,
            generation=generation,
            version=self.version,
            merges=self.merges,
            tokens_saved=self.tokens,
            seconds=measures.seconds,
            accounts=self.accounts,
            merged=merged,
            absent_seconds=measures.attendance.save(merged),
            history=history,
            turns=self.turns,
            missed_versions=measures.missed_versions,
        )
        if self.record.work == measures.record.work and not self.steps_held_sum:
            self.record = replace(self.record, same_as=measures.record.weights_from)
        return self.record


@dataclass(slots=True)
class Cadence:
    settings: Checkpoint
    barrier_at: float
    barrier_version: int
    closed_at: float  # of the last version
    began_at: float
    took_seconds: float = 0  # from the last barrier to its commit
    least_seconds: float = 0  # that one is taken to need for its size, before and after any has
    _usual_seconds: float = 0

    def expect(self, seconds: float) -> None:
        self.least_seconds = seconds

    def note_close(self, now: float) -> None:
        self.closed_at = now

    def count_from(self, version: int, now: float) -> None:
        self.barrier_version, self.barrier_at = version, now

    def note_commit(self, seconds: float) -> None:
        """Records how long a commit took.

        One slow checkpoint may be chance, and must not put off the next tenfold.
        """
        self._usual_seconds, self.took_seconds = min(self.took_seconds, seconds), seconds

    def is_due(self, version: int, has_work: bool, now: float, for_a_score: bool) -> bool:
        versions = self.settings.every_versions
        by_versions = versions is not None and version - self.barrier_version >= versions
        if self._by_versions_only:
            return by_versions
        by_time = now - self.barrier_at >= min(self.gap_seconds, self._curve_interval)
        return has_work and (by_versions or for_a_score or by_time)

    def falls_at(self, version: int) -> bool:
        """Tells whether `every_versions` would put a barrier there, if no commit were ever late."""
        versions = self.settings.every_versions
        return versions is not None and (version - self.barrier_version) % versions == 0

    def is_overdue(self, now: float) -> bool:
        """Tells whether a barrier has waited too long for a version to fill."""
        if self._by_versions_only:
            return False
        return (
            now - self.barrier_at >= 2 * self.gap_seconds
            and now - self.closed_at > self.gap_seconds
        )

    def can_wait(self, now: float) -> bool:
        return now - self.barrier_at < self.gap_seconds + LONGEST_DELAY_SECONDS

    @property
    def _by_versions_only(self) -> bool:
        return bool(self.settings.every_versions and not self.settings.every_seconds)

    @property
    def _curve_interval(self) -> float:
        """A job that keeps them all is scored afterwards, and a short one needs points too."""
        if self.settings.keep < MOST_KEPT or self.settings.every_seconds:
            return inf
        step = CURVE_STEP * (self.barrier_at - self.began_at)
        return max(SHORTEST_CURVE_SECONDS, step, 10 * self._usual_seconds)

    @property
    def gap_seconds(self) -> float:
        return interval(self.settings, max(self._usual_seconds, self.least_seconds))
