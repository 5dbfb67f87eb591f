"""The crew of a round: its pupils teach their chats, and anchors hold all the rest.

1. An answer is learnt by the steps that it reaches, and each step costs an exchange. So a round has
   a decay of its own, and its steps grow with the root of its trips, from one for each trip of a
   short lesson. It has more if the job's batch is too small. See journal/steps-of-a-round.md.
2. Anchors stand for every other office's text, and for the pupils' own prose. A lesson repeats
   itself, so they weigh at least as much as it, however little text they stand for. An office with
   most answers right weighs one pupil more, or its like questions would get the pupils' answers.
3. A step is as long for one wrong answer as for all, and would undo other offices'. So the rate is
   lower where most of each kind of the pupils' answers are right.
4. While most of all answers are wrong there is little to undo, and a round has *haste*: the root of
   its batch, by which `step_size.py` lengthens its steps. The noise of a few heavy anchors would
   keep many facts at chance, so they are light. They weigh more late, to bring the prose back.
5. A round has no lag, which would cost most of its answers.
"""

from math import sqrt

from splitlap.job import Job
from splitlap.protocol.answers import Count
from splitlap.protocol.evaluation import History
from splitlap.protocol.leader.attendance import Attendance
from splitlap.protocol.leader.crew import MOST_ANCHORED, Crew, Roll
from splitlap.protocol.ledger import Record
from splitlap.protocol.rounds import SHORT_LESSON, Offer

LEAST_RATE = 1 / 5  # of the job's
LIGHTEST = 1 / 8  # of their weight. With no anchors, long steps can ruin a model
LIGHT_UNTIL, HEAVIER_FROM = 0.5, 0.8  # of the round


def haste_of_round(job: Job, history: History) -> float:
    """Applies rule 4 to the open round, if there is one."""
    book, counts = history.rounds, [own[-1].taught for own in history.checks.values() if own]
    if sum(each.wrong for each in counts) <= sum(each.right for each in counts):
        return 1
    return sqrt(batch_of_round(job, sum(book.lessons[office][-1] for office in book.pupils)))


def lightness(haste: float, done: float) -> float:
    """Applies rule 4: the share of their weight that anchors have, after that share of a round."""
    to_go = min(1, max(0, (HEAVIER_FROM - done) / (HEAVIER_FROM - LIGHT_UNTIL)))
    return float(max(LIGHTEST, haste**-2) ** ((1 + to_go) / 2))


def batch_of_round(job: Job, trips: int) -> float:
    return min(job.train.batch or 1, max(1, trips / _steps_for(trips)))


def _steps_for(trips: int) -> float:
    return sqrt(SHORT_LESSON * max(1, trips))


class RoundCrew(Crew):
    def __init__(self, job: Job, start: Record, attendance: Attendance) -> None:
        super().__init__(job, start, attendance)
        book = start.history.rounds
        self._sizes = {office: book.lessons[office][-1] for office in book.pupils}
        self._chats = {x: book.offers.get(x, Offer()).chats for x in book.pupils}
        self.pupils, self._share_left = frozenset(book.pupils), 1.0
        self._limit_left_at_start, self._apart = 0.0, set(start.apart)
        self._of_limit, self._haste = 1.0, haste_of_round(job, start.history)
        checks = start.history.checks
        counts = [checks[office][-1].taught for office in book.pupils if checks.get(office)]
        odds = (1 if x.has_far_to_go else x.wrong / (x.right or 1) for x in counts)
        self._rate = max([LEAST_RATE, *odds])

    def follow(self, roll: Roll) -> None:
        self._take_roll(roll)
        # Offices in shifts still take turns, however many steps they make in rounds.
        self.turns.count_alone(only=self._apart)
        work = {**roll.work, **roll.gone}  # one that was given up may have come back just now
        stakes: dict[str, float] = {
            x: size - left for x, (left, size) in work.items() if left < size
        }
        here = self._sizes.keys() & self._ready
        self._members = {office for office in here if self._left[office]}
        self.resting = self._ready & stakes.keys()
        if not here:
            return
        size = max(1, sum(self._sizes[office] for office in here))
        batch = batch_of_round(self._job, size)
        # As the open version began, or a round of three steps would waste its last.
        self._share_left = min(1, (sum(self._left[office] for office in here) + batch) / size)
        if not self._members:
            return
        self.batch_share = batch / (self._job.train.batch or 1)
        self.pupils = frozenset(here)  # anchors hold the chats of one that has gone
        for office in here & stakes.keys():
            chats = self._chats[office] * self._job.train.most_passes
            stakes[office] *= 1 - chats / work[office][1]
        stakes = {office: stake for office, stake in stakes.items() if stake > 0}
        self._anchor(stakes, set(stakes), min(size, sum(stakes.values())))
        light = lightness(self._haste, 1 - min(self._share_left, self._of_limit))
        held = self.learnt.intersection(stakes) - here
        for office in self.anchored.keys() - held:
            self.anchored[office] *= light
        for office in held:
            self.anchored[office] += 1 / len(here)
        excess = max(1, sum(self.anchored.values()) / MOST_ANCHORED)
        self.anchored = {office: weight / excess for office, weight in self.anchored.items()}

    def _is_learnt(self, count: Count) -> bool:
        return count.right > count.wrong

    @property
    def keep(self) -> float:
        return 0

    def progress_within(self, progress: float, limit_left: float) -> float:
        """The decay is over with the round, or with what the limit had left for it.

        A lower rate is a later place in it.
        """
        self._limit_left_at_start = self._limit_left_at_start or limit_left
        self._of_limit = limit_left / self._limit_left_at_start if limit_left else 0
        return 1 - self._rate * min(self._share_left, self._of_limit)
