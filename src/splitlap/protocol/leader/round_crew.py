"""The crew of a round: its pupils teach their chats, and anchors hold all the rest.

1. An answer is learnt by the steps that it reaches. So the round has the batch of a job that is
   only as large as its chats, but with room for every pupil, and a decay of its own.
2. Anchors stand for every other office's text, and for the pupils' own prose.
3. A step is as long for one wrong answer as for all, and would undo other offices'. So the rate is
   lower where most of the pupils' answers are right.
"""

from collections import Counter
from collections.abc import Collection, Mapping
from math import sqrt

from splitlap.job import Job
from splitlap.protocol.leader.attendance import Attendance
from splitlap.protocol.leader.crew import Crew
from splitlap.protocol.ledger import Record
from splitlap.recipe import BATCH_TOKENS, FEWEST_VERSIONS, trip_tokens

LEAST_RATE = 1 / 5  # of the job's


class RoundCrew(Crew):
    def __init__(self, job: Job, start: Record, attendance: Attendance) -> None:
        super().__init__(job, start, attendance)
        book = start.history.rounds
        self._sizes = {office: len(book.chats_of(office)) for office in book.pupils}
        self.pupils, self._share_left = frozenset(book.pupils), 1.0
        self._passes = job.train.most_passes
        self._trip_tokens, self._whole_batch = trip_tokens(job), job.train.batch or 1
        self._limit_left_at_start, self._apart = 0.0, set(start.apart)
        standings = start.history.standings(start.weights_from)
        wrong = [own.wrong / (own.right or 1) for x, own in standings.items() if x in self.pupils]
        self._rate = min(1, max([LEAST_RATE, *wrong]))

    def follow(
        self,
        work: Mapping[str, tuple[int, int]],
        unknown: int,
        present: set[str],
        held: Collection[str],
        recalled: Collection[str],
        gone: Mapping[str, tuple[int, int]],
    ) -> None:
        self.is_outdated = False
        self._left = {office: left for office, left in self._left.items() if office in present}
        self._ready &= present
        # Offices in shifts still take turns, however many steps they make in rounds.
        self._unmixed = Counter({x: made for x, made in self._unmixed.items() if x in self._apart})
        self._count_alone(is_minority=True, sizes={})
        stakes: dict[str, float] = {
            x: size - left for x, (left, size) in {**work, **gone}.items() if left < size
        }
        here = self._sizes.keys() & self._ready
        self._members = {office for office in here if self._left[office]}
        self.resting = self._ready & stakes.keys()
        if not self._members:
            return
        size = max(1, sum(self._sizes[office] for office in here))
        self._share_left = sum(self._left[office] for office in here) / size
        self.batch_share = min(1, max(len(here), self._batch(size)) / self._whole_batch)
        self.pupils = frozenset(here)  # anchors hold the chats of one that has gone
        for office in here & stakes.keys():
            stakes[office] *= 1 - self._sizes[office] * self._passes / work[office][1]
        stakes = {office: stake for office, stake in stakes.items() if stake > 0}
        self._anchor(stakes, set(stakes), size)

    @property
    def keep(self) -> float:
        return 0

    def progress_within(self, progress: float, limit_left: float) -> float:
        """The decay is over with the round, or with what the limit had left for it.

        A lower rate is a later place in it.
        """
        self._limit_left_at_start = self._limit_left_at_start or limit_left
        of_limit = limit_left / self._limit_left_at_start if limit_left else 0
        return 1 - self._rate * min(self._share_left, of_limit)

    def merge_pace(self, batch: int, progress: float) -> None:
        """The offices' layers keep the round's own pace, since a deep cut has few others."""

    def _batch(self, trips: int) -> float:
        return min(BATCH_TOKENS * sqrt(trips / self._trip_tokens), trips / FEWEST_VERSIONS)
