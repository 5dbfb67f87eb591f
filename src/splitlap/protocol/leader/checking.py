"""Whom the leader asks to count their right answers, besides those who score by its clock.

An office with short hours may miss every evaluation. So one that has missed the last is asked when
it comes, which shows what it lost while it was away. Any is asked before it goes, which shows what
it has learnt.

A large office checks in pieces, and is asked again while it has more: see `client/answer_check.py`.
Whatever it claims, that ends after twice the micro-batches that it has taught, or after a small
share of the job's time limit. Where its sample calls for a round, it ends after twice that lesson.
"""

from collections import Counter
from math import inf

from splitlap.protocol.answers import CHECKED_BATCHES
from splitlap.protocol.check_book import CheckBook
from splitlap.protocol.leader.directory import Directory
from splitlap.protocol.ledger import Record

MOST_TRIES = 3  # for one office and checkpoint
SHARE_OF_LIMIT = 0.02  # for the pieces of one checkpoint


class Checking:
    def __init__(self, directory: Directory, max_seconds: float | None) -> None:
        self._directory, self._patience = directory, SHARE_OF_LIMIT * (max_seconds or inf)
        self.arrived: set[str] = set()  # after they had missed a scoring, and not asked since
        self._asked_at: dict[str, int] = {}  # each one's own steps, when it was last asked
        self._tries: Counter[str] = Counter()
        self._tried_on = 0
        self._pieces_until: float | None = None

    def owing(self, book: CheckBook, newest: Record) -> set[str]:
        """Names those who are here, have taught, and may yet check those weights."""
        self._turn_to(newest)
        here, steps = self._directory.owners, newest.candidate.steps
        standings = book.standings(newest.weights_from)
        unchecked = (x for x, own in standings.items() if own.state == "unchecked")
        return {x for x in unchecked if x in here and steps.get(x) and self._tries[x] < MOST_TRIES}

    def owing_pieces(self, book: CheckBook, newest: Record, now: float, is_last: bool) -> set[str]:
        """Names those who are here, and may go on with their check of those weights."""
        self._turn_to(newest)
        steps = newest.candidate.steps
        offices = book.with_more_to_ask(newest.weights_from) & self._directory.owners.keys()
        if offices and self._pieces_until is None:
            self._pieces_until = now + self._patience
        if self._pieces_until is not None and now > self._pieces_until:
            return set()
        sizes = {x: steps[x] for x in offices if steps.get(x)}
        standings = book.standings(newest.weights_from)
        for office in sizes:
            sample = book.checks[office][-1].taught
            if standings[office].wants_round and sample.right < sample.answers and not is_last:
                sizes[office] = min(sizes[office], sample.lesson)
        most = {x: MOST_TRIES + 2 * size // CHECKED_BATCHES for x, size in sizes.items()}
        return {office for office in most if self._tries[office] < most[office]}

    def _turn_to(self, newest: Record) -> None:
        if self._tried_on != newest.weights_from:
            self._tried_on, self._tries, self._pieces_until = newest.weights_from, Counter(), None

    def on_the_move(self, newest: Record, now: float) -> set[str]:
        """Names those who have just come, or are about to go with steps that are unchecked."""
        steps = newest.candidate.steps
        leaving = (x for x in self._directory.owners if self._directory.is_closing(x, now))
        arrived, self.arrived = self.arrived, set()
        return arrived | {x for x in leaving if self._asked_at.get(x) != steps.get(x)}

    def note_asked(self, offices: set[str], newest: Record) -> None:
        self._tries.update(offices)
        self._asked_at |= {x: newest.candidate.steps[x] for x in offices}
