"""Counts the passes over one chat that an office's lessons have made in a job.

1. A lesson costs as many passes as it has copies of any one chat.
2. A round that the servers have taken in, and of which the office has no record, costs the most
   that it could have had.
3. A lesson may have half of what the office's terms have left, since the others may undo it and it
   would need another. The job's last round may have it all.
4. An office that has lost a snapshot may have added text that it had taught. Each of its rereads
   then costs the passes that it has begun.

See journal/bugs/rounds-were-counted-as-passes.md.
"""

from contextlib import suppress
from math import ceil
from pathlib import Path

from msgspec import Struct
from msgspec.structs import replace

from splitlap.job import MOST_ROUNDS
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.rounds import MOST_IN_ROUND, SHORT_LESSON, round_numbers
from splitlap.storage.files import encode_sealed, read_sealed, write_file

PASSES = "passes.json"  # in a job's folder
UNBOUNDED = MOST_ROUNDS * SHORT_LESSON  # passes: no job's lessons can make more


class Spent(Struct, frozen=True):
    by_round: dict[int, int] = {}
    in_rereads: int = 0


class Passes:
    spare = UNBOUNDED  # that the office's terms allow beyond the job's epochs
    last_round = MOST_ROUNDS  # the job's
    are_bounded = False  # by a policy or a consent

    def __init__(self, job_folder: Path | None = None, unrecorded: int = SHORT_LESSON) -> None:
        """`unrecorded` is the cost under rule 2."""
        self._path, self._unrecorded = job_folder and job_folder / PASSES, unrecorded
        self._record = Spent()
        with suppress(OSError, ValueError):
            if self._path:
                self._record = read_sealed(self._path, Spent)

    @property
    def _by_round(self) -> dict[int, int]:
        return self._record.by_round

    @property
    def in_rereads(self) -> int:
        return self._record.in_rereads

    @property
    def spent(self) -> int:
        return sum(self._by_round.values())

    @property
    def rounds(self) -> set[int]:
        return set(self._by_round)

    @property
    def next_round(self) -> int:
        return max(self._by_round, default=0) + 1

    @property
    def most_rounds(self) -> int:
        """The last round for which it is sure to have a pass left, whatever the job allows."""
        if self.spent > self.spare:  # its terms have been lowered, so it finishes no lesson either
            return 0
        halvings = (self.spare - self.spent).bit_length()
        return min(MOST_ROUNDS, self.next_round - 1 + halvings)

    def for_lesson(self, round_: int) -> int:
        """Applies rule 3. Any later rounds on record have been rolled back."""
        earlier = sum(passes for each, passes in self._by_round.items() if each < round_)
        left = max(0, self.spare - earlier)
        return min(SHORT_LESSON, left if round_ >= self.last_round else ceil(left / 2))

    def note_ledger(self, taken_in: Ranges) -> None:
        """Applies rule 2."""
        rounds = range(1, 1 + MOST_ROUNDS)
        begun = (each for each in rounds if (taken_in & round_numbers(each, MOST_IN_ROUND)).edges)
        self._keep(by_round=dict.fromkeys(begun, self._unrecorded) | self._by_round)

    def note_rereads(self, rereads: int, begun: int) -> None:
        """Applies rule 4."""
        self._keep(in_rereads=rereads * begun)

    def note_lesson(self, round_: int, passes: int) -> None:
        """Call it before any of that lesson is sent."""
        if passes > self._by_round.get(round_, 0):
            self._keep(by_round=self._by_round | {round_: passes})

    def _keep(self, **changes: object) -> None:
        if (record := replace(self._record, **changes)) != self._record:
            self._record = record
            with suppress(OSError):  # rule 2 then counts them
                if self._path:
                    write_file(self._path, encode_sealed(record))
