"""Has offices teach their chats again, in *rounds*, until each passes its own check.

1. A round is a generation of its own. Its *pupils* send all of their chats once, under new numbers,
   with no lag, and nobody else trains. `round_crew.py` says at what pace.
2. Its pupils are the offices that are here, and whose last check wants one: see `answers.py`.
   Each call counts against the office's terms and `train.rounds`, whatever it then sends.
3. Rounds follow the main pass. They come earlier for an office that has taught all of its text, if
   the job is waiting anyway or that office is leaving. They also get the last tenth of a limit.
4. A round is over when each pupil has saved its part, or has gone. What is left of it is not owed.
5. The ending waits, for up to half a grace, for an absent office that wants a round.

See journal/rounds.md.
"""

from enum import Enum, auto

from msgspec.structs import replace

from splitlap.protocol.leader.directory import Directory
from splitlap.protocol.leader.evaluator import RETURN_SECONDS, Evaluator
from splitlap.protocol.leader.measures import Measures
from splitlap.protocol.ledger import Account, count_unsent, unsent_in
from splitlap.protocol.rounds import RoundBook
from splitlap.protocol.status import Ending

LAST_SHARE = 0.1  # of a limit


class Next(Enum):
    """What follows, once training has come to rest."""

    WAIT = auto()  # for a check, or for an absent office
    ROUND = auto()
    NO_ROUND = auto()


class Rounds:
    def __init__(self, directory: Directory, measures: Measures, evaluator: Evaluator) -> None:
        self._directory, self._measures, self._evaluator = directory, measures, evaluator
        self.pupils = self._book.pupils
        self.wants_rest = False  # so that this round can end, or one can begin
        self._away_seconds = dict.fromkeys(self.pupils, 0.0)
        self._next: set[str] = set()

    @property
    def _book(self) -> RoundBook:
        return self._measures.rounds

    def note_arrival(self, office: str) -> None:
        self._keep(self._book.with_offer(office, self._directory.offers[office]))

    def review(self, elapsed: float, is_idle: bool) -> None:
        """Call it now and then, and after each commit. `is_idle`: the job can get no further."""
        measures, here = self._measures, self._directory.owners
        if not self.pupils:
            self.wants_rest |= any(self._is_early_pupil(x, is_idle) for x in self._wanting_here())
            return
        for office in self._away_seconds.keys() - here.keys():
            self._away_seconds[office] += elapsed
        awaited = (x for x in self.pupils if x in here or self._away_seconds[x] < RETURN_SECONDS)
        measures.is_in_round &= any(map(self._has_work, measures.roster.intersection(awaited)))
        self.wants_rest = not measures.is_in_round

    def next(self, ending: Ending | None, now: float) -> Next:
        """Decides at rest. `ending` is the job's, but for rounds, or None if it has text left."""
        measures = self._measures
        measures.owing_rounds, self._next = set(), set()
        if ending == "limit" or not any(map(measures.may_repeat, self._book.offers)):
            return Next.NO_ROUND
        if self._evaluator.check(measures.record, now):
            return Next.WAIT
        self._next = set(filter(self._is_ready, self._wanting_here()))
        if self._next:
            return Next.ROUND
        if ending:
            measures.owing_rounds = set(filter(measures.attendance.can_wait_for_idle, self._wanting()))
        return Next.WAIT if measures.owing_rounds else Next.NO_ROUND

    def finish(self, ending: Ending | None) -> None:
        """Writes what the next generation is for. A round that is cut short goes on then."""
        if self._next or ending == "diverged" or not self._measures.is_in_round:
            self._keep(self._book.calling(self._next))

    def _keep(self, book: RoundBook) -> None:
        self._measures.rounds = book
        self._evaluator.history = replace(self._evaluator.history, rounds=book)

    def _wanting(self) -> set[str]:
        standings = self._evaluator.standings().items()
        return {x for x, own in standings if own.wants_round and self._measures.may_repeat(x)}

    def _wanting_here(self) -> set[str]:
        return self._wanting() & self._directory.owners.keys()

    def _is_ready(self, office: str) -> bool:
        return self._is_near_limit() or not count_unsent(
            self._saved(office), self._measures.job.train.epochs
        )

    def _is_early_pupil(self, office: str, is_idle: bool) -> bool:
        """Applies rule 3."""
        is_leaving = office in self._measures.attendance.dismissed or self._directory.is_closing(
            office, self._measures.now
        )
        return self._is_ready(office) and (is_idle or is_leaving or self._is_near_limit())

    def _is_near_limit(self) -> bool:
        return self._measures.limit_left(self._measures.tokens) <= LAST_SHARE

    def _has_work(self, office: str) -> bool:
        return bool(unsent_in(self._saved(office), self._directory.round_of(office)).edges)

    def _saved(self, office: str) -> Account:
        return self._measures.record.accounts.get(office) or self._directory.accounts[office]
