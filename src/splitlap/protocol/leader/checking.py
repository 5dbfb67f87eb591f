"""Whom the leader asks to count their right answers, besides those who score by its clock.

An office with short hours may miss every evaluation. So one that has missed the last is asked when
it comes, which shows what it lost while it was away. Any is asked before it goes, which shows what
it has learnt.
"""

from collections import Counter

from splitlap.protocol.answers import Standing
from splitlap.protocol.leader.directory import Directory
from splitlap.protocol.ledger import Record

MOST_TRIES = 3  # for one office and checkpoint


class Checking:
    def __init__(self, directory: Directory) -> None:
        self._directory = directory
        self.arrived: set[str] = set()  # after they had missed a scoring, and not asked since
        self._asked_at: dict[str, int] = {}  # each one's own steps, when it was last asked
        self._tries: Counter[str] = Counter()
        self._tried_on = 0

    def owing(self, standings: dict[str, Standing], newest: Record) -> set[str]:
        """Names those who are here, have taught, and may yet check those weights."""
        if self._tried_on != newest.weights_from:
            self._tried_on, self._tries = newest.weights_from, Counter()
        here, steps = self._directory.owners, newest.candidate.steps
        unchecked = (x for x, own in standings.items() if own.state == "unchecked")
        return {x for x in unchecked if x in here and steps.get(x) and self._tries[x] < MOST_TRIES}

    def on_the_move(self, newest: Record, now: float) -> set[str]:
        """Names those who have just come, or are about to go with steps that are unchecked."""
        steps = newest.candidate.steps
        leaving = (x for x in self._directory.owners if self._directory.is_closing(x, now))
        arrived, self.arrived = self.arrived, set()
        return arrived | {x for x in leaving if self._asked_at.get(x) != steps.get(x)}

    def note_asked(self, offices: set[str], newest: Record) -> None:
        self._tries.update(offices)
        self._asked_at |= {x: newest.candidate.steps[x] for x in offices}
