"""How far the job has come, and whether it is over."""

from collections.abc import Container

from splitlap.job import Job
from splitlap.protocol.ledger import Account, Record, unsent
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.seating import Seating
from splitlap.protocol.status import Ending


class Measures:
    def __init__(
        self, job: Job, record: Record, seating: Seating, accounts: dict[str, Account], now: float
    ) -> None:
        """`seating` and `accounts` are live. The leader keeps `now` and `record` up to date."""
        self.job, self.record, self.seating, self.accounts = job, record, seating, accounts
        self.now = now
        self.roster: frozenset[str] = frozenset()
        self.started_at: float | None = None
        self.first_result_at: float | None = None  # the job's seconds count from here
        self.absent_seconds = dict(record.absent_seconds)
        self.result_tokens_at_cut = 0  # of the newest committed checkpoint
        self._seconds_before = record.seconds
        self.limit_left_at_start = self.limit_left(record.tokens_saved)
        self.count_work()

    @property
    def seconds(self) -> float:
        running = 0 if self.first_result_at is None else self.now - self.first_result_at
        return self._seconds_before + running

    @property
    def tokens(self) -> int:
        """Saved, or trained and about to be saved."""
        unsaved = self.seating.total("result_tokens") - self.result_tokens_at_cut
        return self.record.tokens_saved + unsaved

    @property
    def tokens_a_trip(self) -> float:
        tokens, results = self.seating.total("result_tokens"), self.seating.total("results")
        train = self.job.train
        return tokens / results if tokens else train.micro_batch * train.sequence_length

    @property
    def progress(self) -> float:
        trained = self.saved + (self.tokens - self.record.tokens_saved) / self.tokens_a_trip
        by_data = trained / self.micro_batches if self.micro_batches else 0
        return min(1, max(by_data, 1 - self.limit_left(self.tokens)))

    def limit_left(self, tokens: float) -> float:
        """The share that remains of `max_tokens` or `max_seconds`, whichever is less."""
        train = self.job.train
        by_tokens = tokens / train.max_tokens if train.max_tokens else 0
        by_time = self.seconds / train.max_seconds if train.max_seconds else 0
        return max(0, 1 - max(by_tokens, by_time))

    def reaches_limit(self) -> bool:
        """Counting what is in flight, so that the job does not overshoot."""
        if not self.job.train.max_tokens:
            return self.limit_left(0) == 0
        in_flight = self.seating.total("open_trips") * self.tokens_a_trip
        return self.limit_left(self.tokens + in_flight) == 0

    def ending(self) -> Ending | None:
        if self.roster and not self.unfinished:
            return "complete"
        if self.limit_left(self.record.tokens_saved) == 0:
            return "limit"
        if self.roster and all(map(self.is_departed, self.unfinished)):
            return "incomplete"
        return None

    def share_of(self, client: str) -> float:
        """The data plan ties a client's rate to its data, unless a limit ends the job sooner."""
        train, account = self.job.train, self.accounts[client]
        if train.has_limit:
            return 1
        return account.per_epoch * train.epochs - len(account.client_set)

    def is_departed(self, client: str) -> bool:
        return self.absent_seconds.get(client, 0) > self.job.clients.grace_seconds

    def count_absence(self, present: Container[str], seconds: float) -> None:
        self.absent_seconds = {
            client: self.absent_seconds.get(client, 0) + seconds
            for client in self.unfinished
            if client not in present
        }

    def count_work(self) -> None:
        epochs, saved = self.job.train.epochs, self.record.accounts
        self.saved = self.record.saved
        self.unfinished = {
            client
            for client in self.roster
            if client not in saved or unsent(saved[client], epochs, Ranges()).edges
        }
        # A client that has left counts only with what it saved.
        self.micro_batches = sum(
            account.per_epoch * epochs if client in self.roster else len(account.client_set)
            for client, account in self.accounts.items()
        )
