"""How far the job has come, and whether it is over."""

from collections.abc import Collection, Container, Mapping
from functools import cache
from statistics import median_low
from typing import NamedTuple

from msgspec.structs import replace

from splitlap.job import Job
from splitlap.protocol.evaluation import History
from splitlap.protocol.leader.attendance import Attendance
from splitlap.protocol.leader.batching import Batching
from splitlap.protocol.leader.claims import believed_left
from splitlap.protocol.leader.crew import Crew
from splitlap.protocol.leader.round_crew import RoundCrew
from splitlap.protocol.ledger import (
    Account,
    Record,
    Rereads,
    count_unsent,
    unsent_in,
)
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.rounds import ROUNDS_FROM, RoundBook
from splitlap.protocol.status import Ending
from splitlap.protocol.tier_messages import Report
from splitlap.protocol.turns import Reach, Turns, in_doubt

OFFICES_SWEPT_A_SECOND = 1000
LONGEST_SWEEP_GAP_SECONDS = 5  # well within a brief absence
PART = 1 / 8  # of a round: any less counts for nothing, whether it is sent or left
MAIN_PASS = Ranges.below(ROUNDS_FROM)
COST_WITHOUT_GRAPHS = 1.5  # a second forward pass


class Figures(NamedTuple):
    """One account's counts of micro-batches."""

    account: Account
    work: tuple[int, int]  # unsent, and in all
    total: int
    merged: int
    in_rounds: int  # of `total`


class FiguresCache:
    """Counts an account once: few change between two of the leader's sweeps."""

    def __init__(self, epochs: int) -> None:
        self._epochs = epochs
        self._last: dict[str, Figures] = {}

    def of(self, client: str, account: Account) -> Figures:
        figures = self._last.get(client)
        if figures is None or figures.account is not account:
            work = count_unsent(account, self._epochs), max(1, account.size(self._epochs))
            total, merged = account.total(self._epochs), len(account.client_set)
            in_rounds = len((account.client_set | account.retired) - MAIN_PASS)
            figures = Figures(account, work, total, merged, in_rounds)
            self._last[client] = figures
        return figures


class Measures:
    def __init__(
        self,
        job: Job,
        record: Record,
        batching: Batching,
        accounts: dict[str, Account],
        now: float,
        was_over: bool = False,
        start: Record | None = None,
        is_current: bool = True,
    ) -> None:
        """Follows the live `batching` and `accounts`. The `start` may be later than `record`."""
        start = start or record
        self.job, self.record, self.batching, self.accounts = job, record, batching, accounts
        self.now, self._cut_of = now, cache(job.cut_of)
        self._live, self._kept = FiguresCache(job.train.epochs), FiguresCache(job.train.epochs)
        self.roster: frozenset[str] = frozenset()
        self.started_at: float | None = None
        self.attendance = Attendance(job, record, was_over)
        self.rounds = record.history.rounds
        # An office of release 0.5.0 fills its lessons with chats that it has not vouched for.
        self.most_rounds = job.train.most_rounds if is_current else 0
        self._is_round = bool(self.rounds.pupils)  # this generation, which then has no other trips
        self.is_in_round = self._is_round  # until its work is saved
        self.owing_rounds: set[str] = set()  # absent offices for which the ending waits
        self.crew = (RoundCrew if self.is_in_round else Crew)(job, start, self.attendance)
        self.owing_scores: set[str] = set()  # absent offices for which the ending waits
        self._running_since: float | None = None
        self.tokens_before = start.tokens_saved
        done = ((each.saved | each.retired) & MAIN_PASS for each in start.accounts.values())
        self._saved_before = sum(map(len, done))
        self._seconds_before, self.missed_versions = start.seconds, start.missed_versions
        self.limit_left_at_start = self.limit_left(start.tokens_saved)
        self.count_work()

    def note_time(self, now: float) -> None:
        self.now = now

    def note_start(self) -> None:
        self.started_at = self.now

    def note_commit(self, record: Record) -> None:
        self.record = record
        self.crew.note_checks(record.history.checks)
        self.count_work()

    def set_roster(self, clients: frozenset[str]) -> None:
        self.roster = clients
        self.count_work()

    def note_rounds(self, book: RoundBook) -> None:
        self.rounds = book

    def end_round(self) -> None:
        self.is_in_round = False

    def await_rounds(self, offices: set[str]) -> None:
        self.owing_rounds = offices

    def await_scores(self, offices: set[str]) -> None:
        self.owing_scores = offices

    @property
    def sweep_seconds(self) -> float:
        """Returns the time between two passes over all the offices."""
        return min(max(1, len(self.roster) / OFFICES_SWEPT_A_SECOND), LONGEST_SWEEP_GAP_SECONDS)

    @property
    def seconds(self) -> float:
        """The time trained: from the first update, while enough offices are here and may train."""
        running = 0 if self._running_since is None else self.now - self._running_since
        return self._seconds_before + running

    @property
    def tokens(self) -> int:
        """The tokens saved, or trained and about to be saved."""
        total = self.batching.total
        return self.tokens_before + total("folded_tokens") + total("uncollected_tokens")

    @property
    def tokens_a_trip(self) -> float:
        tokens, results = self.batching.total("result_tokens"), self.batching.total("results")
        train = self.job.train
        return tokens / results if tokens else train.micro_batch * train.length

    @property
    def trained(self) -> int:
        """Counts the main pass's micro-batches. A round spends only a limit."""
        if self._is_round:
            return self._saved_before
        total = self.batching.total
        return self._saved_before + total("folded") + total("uncollected_trips")

    @property
    def epochs_trained(self) -> float:
        return self.job.train.epochs * self.trained / self._expected if self._expected else 0

    @property
    def believed_left(self) -> float:
        """The most that the data plan's clock may show. It begins each generation at 1."""
        at_start = believed_left(*self._claims, self._saved_before)
        return believed_left(*self._claims, self.trained) / at_start if at_start else 1

    @property
    def progress(self) -> float:
        by_data = self.epochs_trained / self.job.train.epochs
        return min(1, max(by_data, 1 - self.limit_left(self.tokens)))

    def limit_left(self, tokens: float) -> float:
        """Returns the share that remains of `max_tokens` or `max_seconds`, whichever is less."""
        train = self.job.train
        by_tokens = tokens / train.max_tokens if train.max_tokens else 0
        by_time = self.seconds / train.max_seconds if train.max_seconds else 0
        return max(0, 1 - max(by_tokens, by_time))

    def reaches_limit(self) -> bool:
        """Tells whether the work done and in flight reaches the limit."""
        if not self.job.train.max_tokens:
            return self.limit_left(0) == 0
        in_flight = self.batching.total("open_trips") * self.tokens_a_trip
        return self.limit_left(self.tokens + in_flight) == 0

    @property
    def _is_spent(self) -> bool:
        return self.limit_left(self.record.tokens_saved) == 0

    def ending(self) -> Ending | None:
        if self.is_in_round and not self._is_spent:
            return None
        if self.roster and not self.unfinished:
            return "complete"
        if self._is_spent:
            return "limit"
        if self.roster and all(map(self.attendance.has_departed, self.unfinished)):
            return "incomplete"
        return None

    def remaining(self, seen: Container[str]) -> set[str]:
        """The job's offices, but for those that it has given up without having `seen` them."""
        return {x for x in self.roster if x in seen or not self.attendance.has_departed(x)}

    def share_of(self, client: str) -> float:
        """Returns a client's relative rate.

        The data plan ties a client's rate to its data, unless a limit ends the job sooner.
        """
        if self._is_round:
            return self.rounds.sizes[client] if client in self.crew.pupils else 0
        return 1 if self.job.train.has_limit else self.work_left(client)

    def work_left(self, client: str) -> int:
        figures = self._live.of(client, self.accounts[client])
        return figures.total - figures.merged

    def load_of(self, client: str) -> float:
        """Returns its relative load on a server, which is more with fewer layers of its own."""
        return self.share_of(client) * self._cut_of(client).cost

    def are_enough(self, present: Collection[str]) -> bool:
        """Tells whether time counts. It does not while all wait for most of the text."""
        return bool(present) and not self.crew.stops_clock

    def run_clock(self, has_offices: bool, paused: float) -> None:
        if self._running_since is not None:
            self._running_since += paused
        is_training = has_offices and self.started_at is not None
        running = is_training and (self.record.number or self.batching.total("results"))
        self._seconds_before, self._running_since = self.seconds, self.now if running else None

    def count_absence(self, present: set[str], seconds: float) -> None:
        absent = (self.unfinished | self.owing_scores | self.owing_rounds) - present
        self.attendance.count(absent, seconds)

    def work_in_hand(self) -> tuple[dict[str, tuple[int, int]], int]:
        """Returns the work of the offices with text, and how many more may yet come."""
        remaining = self.remaining(())
        known = (self._live.of(x, each) for x, each in self.accounts.items())
        work = {
            client: each.work
            for client, each in zip(self.accounts, known, strict=True)
            if each.total and client in remaining
        }
        return work, len(remaining - self.accounts.keys())

    def work_given_up(self) -> dict[str, tuple[int, int]]:
        """Returns that of the enrolled offices that are no longer awaited, unless faulty."""
        gone = self.roster.intersection(self.accounts) - self.remaining(self.attendance.given_up)
        return {client: self._live.of(client, self.accounts[client]).work for client in gone}

    def passes(self, record: Record) -> dict[str, int]:
        """Counts each office's main pass and whole lessons that this checkpoint has."""
        epochs, passes = self.job.train.epochs, {}
        for office, own in record.accounts.items():
            done = (1 - len(unsent_in(own, x)) / len(x) for x in self.rounds.numbers(office))
            rounds = int(sum(done) + PART)
            passes[office] = rounds if count_unsent(own, epochs) else 1 + rounds
        return passes

    def may_repeat(self, office: str) -> bool:
        """Tells whether it may yet teach its chats again."""
        is_in_job = office in self.roster and not self.attendance.has_departed(office)
        left = self.rounds.rounds_left(office, self.most_rounds)
        return is_in_job and not self._is_spent and bool(left or self.rest_of_round(office))

    def rest_of_round(self, office: str) -> int:
        """Counts what is left of its last round, if it is to go on with that.

        It must have sent a part since it was called, or it could be called for ever.
        """
        book, account = self.rounds, self.record.accounts.get(office)
        if account is None or not book.calls(office):
            return 0
        lesson = book.numbers(office)[-1]
        rest, part = len(unsent_in(account, lesson)), PART * len(lesson)
        return rest if part < rest <= book.sizes.get(office, 0) - part else 0

    def with_doubt(
        self, history: History, accounts: Mapping[str, Account], scored: int = -1
    ) -> History:
        """Records whether a checkpoint with these accounts may have forgotten some offices.

        `scored` is its number in the history, once it has been scored.
        """
        own = {client: each for client, each in accounts.items() if client in self.roster}
        is_complete = not any(count_unsent(each, self.job.train.epochs) for each in own.values())
        steps = {client: len(each.saved) for client, each in own.items()}
        early: Reach = "cut off" if self.limit_left(self.tokens) else "limit"
        sizes = {client: each.whole_epoch for client, each in own.items()}
        reach: Reach = "complete" if is_complete else early
        history = history.with_forgotten(scored, steps)
        turns = self.crew.turns.by_office
        forgotten = history.forgotten_at.keys() | self.owing_scores
        checked, has_no_anchors = history.counted(scored), not self.job.train.has_anchors
        for office in history.row(scored).scores.keys() & turns.keys() if is_complete else ():
            # It needs a score to compare with, from after its last step and before any harm.
            has_own = history.scored_at.get(office) == steps.get(office)
            has_taught = turns[office].has_taught_since_unheld(steps.get(office, 0))
            if has_own or has_taught or has_no_anchors:
                checked.add(office)
        turns = turns | {office: Turns(turns[office].alone) for office in checked & turns.keys()}
        doubted = in_doubt(turns, steps, sizes, reach, forgotten, self.crew.overtaken)
        # Or an office could withhold everyone's model by claiming wrong answers, and leaving.
        awaited = filter(self.attendance.can_wait_for_idle, history.checks)
        barred = tuple(sorted(history.checks.keys() - filter(self.may_repeat, awaited)))
        if not self._is_round and sum(len(x.saved) for x in accounts.values()) > self.record.saved:
            history = replace(history, lowest=0)  # it lacks text that the main pass has added
        return replace(history, unbalanced=doubted, without_rounds=barred)

    def count_work(self) -> None:
        saved = self.record.accounts
        live = {client: self._live.of(client, each) for client, each in self.accounts.items()}
        self.saved = self.record.saved
        self.reread = {  # since the last checkpoint, so that another is needed
            client
            for client, account in self.accounts.items()
            if account.rereads != (saved[client].rereads if client in saved else Rereads())
            or not (account.per_epoch or client in saved)  # it has nothing new
        }
        self.unfinished = {
            client
            for client in self.roster
            if client not in saved
            or self._kept.of(client, saved[client]).work[0]
            or client in self.reread
        }
        # A client that has left counts only with what it saved.
        self.micro_batches = sum(
            each.total if client in self.roster else each.merged for client, each in live.items()
        )
        work = {client: live[client].work if client in live else None for client in self.roster}
        sizes = [each[1] for each in work.values() if each] or [0]
        unseen = (len(work) - len(sizes)) * median_low(sizes)
        self._claims = sum(sizes) + unseen, max(sizes)
        self.attendance.weigh(work, self.limit_left(self.tokens))
        self.crew.outdate()
        given_up = (each[0] for c, each in work.items() if each and self.attendance.has_departed(c))
        in_rounds = sum(each.in_rounds for each in live.values())
        self._expected = self.micro_batches - in_rounds - sum(given_up)


def servers_limit(reports: Collection[Report], measures: Measures, did: bool) -> bool:
    """Tells whether the servers set the pace.

    Being busy cannot show that, since one with kept graphs waits idle.
    """
    paces = [report.load.seconds_per_micro_batch for report in reports]
    rates = {
        client: 1 / load.slowest_stage_seconds
        for report in reports
        for client, load in report.clients.items()
        if load.compute_seconds
    }
    if not (rates and all(paces)):
        return did
    offered, shares = sum(rates.values()), {c: max(1, measures.share_of(c)) for c in rates}
    if not measures.job.train.has_limit:  # the data plan holds all to the pace of the slowest
        offered = sum(shares.values()) * min(rates[client] / shares[client] for client in rates)
    return sum(1 / pace for pace in paces) < offered * (COST_WITHOUT_GRAPHS if did else 1)
