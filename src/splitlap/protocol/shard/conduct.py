"""What a server makes of the checks on one session's tensors (learning/screening.py).

1. A declined trip is sent again, after the office's other work, and retired at its third refusal.
2. Each micro-batch that is declined raises doubt, and each accepted one lowers it half as much. So
   a few bad micro-batches never pause an office, and a bad box is paused before any is retired.
   Those that earlier sessions passed over come in a row, so as many as may be retired raise none.
3. More than a twentieth of an office's micro-batches are not the text's fault, and pause it too.
   Nor is a misfit, of which a bad box has few once the model is sure. So those are not forgiven.
4. The dear check is for a session's first trip, one in 32 after it, and all while there is doubt.
"""

from collections import Counter
from dataclasses import dataclass, field

from splitlap.protocol.ranges import Ranges

MISFIT = "its gradient was not that of the loss for any label"
OVERFLOW = "its numbers overflowed"
WRONG_ANSWER = "its layers gave a wrong answer to a known input"

MOST_TRIES = 3
MOST_DOUBT = 8
MOST_MISFITS = 3  # in a session. No more than MOST_TRIES, so that none is retired
MOST_BAD_CONTRIBUTIONS = 3  # in a row
RETIRED_SHARE = 0.05
EXAMINE_EVERY = 32


@dataclass(slots=True)
class Conduct:
    may_retire: int
    passed_over: Ranges = field(default_factory=Ranges)
    fault: str = ""  # why the office is to be paused
    doubt: float = 0
    misfits: int = 0
    bad_contributions: int = 0
    trips: int = 0
    tries: Counter[int] = field(default_factory=Counter)

    @classmethod
    def of(cls, micro_batches: int, retired: int, passed_over: Ranges | None = None) -> "Conduct":
        return cls(1 + int(RETIRED_SHARE * micro_batches) - retired, passed_over or Ranges())

    def examines_next(self) -> bool:
        self.trips += 1
        return self.doubt > 0 or self.trips % EXAMINE_EVERY == 1

    def accept(self) -> None:
        self.doubt = max(0, self.doubt - 0.5)

    def decline(self, seq: int, reason: str) -> bool:
        """Returns whether the micro-batch is to be retired."""
        self.tries[seq] += 1
        is_expected = seq in self.passed_over and len(self.tries) <= self.may_retire
        self.doubt += self.tries[seq] == 1 and not is_expected
        spent = self.tries[seq] >= MOST_TRIES
        self.misfits += reason == MISFIT
        is_bad = self.doubt >= MOST_DOUBT or self.misfits >= MOST_MISFITS
        if is_bad or (spent and self.may_retire <= 0):
            self.fault = reason
        retires = spent and not self.fault
        self.may_retire -= retires
        return retires

    def note_contribution(self, refusal: str) -> None:
        self.bad_contributions = self.bad_contributions + 1 if refusal else 0
        if self.bad_contributions >= MOST_BAD_CONTRIBUTIONS or refusal == WRONG_ANSWER:
            self.fault = refusal
