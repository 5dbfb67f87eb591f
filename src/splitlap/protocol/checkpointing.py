"""When the leader cuts a checkpoint, and how the servers' parts become its record."""

from dataclasses import dataclass, field

from msgspec.structs import replace

from splitlap.job import Checkpoint
from splitlap.protocol.evaluation import History
from splitlap.protocol.ledger import Account, Record
from splitlap.protocol.measures import Measures
from splitlap.protocol.tier_messages import Collected

USUAL_CHECKPOINT_SECONDS = 30


def interval(settings: Checkpoint, took_seconds: float) -> float:
    """Seconds between cuts, if a checkpoint takes this long."""
    return settings.every_seconds or max(USUAL_CHECKPOINT_SECONDS, 10 * took_seconds)


@dataclass(slots=True)
class OpenCheckpoint:
    number: int
    version: int
    cut_at: float
    accounts: dict[str, Account]
    barrier: bool  # nothing was in flight at the cut, and nothing starts before the commit
    result_tokens: int = 0
    parts: dict[str, Collected] = field(default_factory=dict)
    record: Record | None = None

    def assemble(self, generation: int, measures: Measures, history: History) -> Record:
        parts = [part for _, part in sorted(self.parts.items())]
        merged = {client: each for part in parts for client, each in part.contributions.items()}
        for client, each in merged.items():
            account = self.accounts[client]
            self.accounts[client] = replace(account, client_set=account.client_set | each.seqs)
        last = measures.record
        self.record = Record(
            number=self.number,
            generation=generation,
            version=self.version,
            merges=last.merges + bool(merged),
            tokens_saved=last.tokens_saved + sum(each.tokens for each in merged.values()),
            seconds=measures.seconds,
            accounts=self.accounts,
            merged={client: each.seqs for client, each in merged.items()},
            absent_seconds=dict(measures.absent_seconds),
            history=history,
        )
        return self.record


@dataclass(slots=True)
class Cadence:
    settings: Checkpoint
    cut_at: float
    cut_version: int
    closed_at: float  # of the last version
    took_seconds: float = 0  # from the last cut to its commit

    def is_due(self, version: int, has_work: bool, now: float) -> bool:
        versions = self.settings.every_versions
        by_versions = versions is not None and version - self.cut_version >= versions
        if self._by_versions_only:
            return by_versions
        return has_work and (by_versions or now - self.cut_at >= self._interval)

    def is_overdue(self, now: float) -> bool:
        """It has waited too long for a version to fill."""
        if self._by_versions_only:
            return False
        return now - self.cut_at >= 2 * self._interval and now - self.closed_at > self._interval

    @property
    def _by_versions_only(self) -> bool:
        return bool(self.settings.every_versions and not self.settings.every_seconds)

    @property
    def _interval(self) -> float:
        return interval(self.settings, self.took_seconds)
