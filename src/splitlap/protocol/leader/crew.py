"""Trains whoever is at work, the *crew*, as they would be trained with everyone there.

1. The rate is never cut. While any text is idle, its decay follows the crew's own progress.
2. An answer is learnt by the steps that it reaches. So a crew with at most half of the text gets
   that share of the batch, but no more steps than a job of its own size: each costs an exchange.
3. Anchors stand in for the idle: the absent, the finished, and those down to their reserve.
   A merge is too rare a step for them to check in time. So while the idle have taught much, the
   offices' layers keep the job's batch and decay. Nobody waits for anchors that are lost.
4. An office that is too far behind to be mixed in goes last. So does a crew that is too small for a
   reserve of its own, while one is kept for others. An office that is far ahead waits until the
   job has caught up.
5. A crew with at most half of the text takes a turn (see `protocol/turns.py`). For an office that
   had finished before the crew came, any crew does.
"""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping
from math import sqrt

from msgspec.structs import replace

from splitlap.job import Job
from splitlap.planning.recipe import BATCH_TOKENS, FEWEST_VERSIONS, trip_tokens
from splitlap.protocol.leader.attendance import NEARLY_DONE, Attendance
from splitlap.protocol.ledger import Record
from splitlap.protocol.shard.session import PLAN_SLACK
from splitlap.protocol.tier_messages import Pace
from splitlap.protocol.turns import LITTLE, Turns

MUCH = 1 / 4  # of the crew's text. With less idle, the crew is a fair sample of the job
MOST_ANCHORED = 3  # times the weight of the trips: with more, a small office cannot teach
FAR_BEHIND = 2.2  # times the job's share of work left. The reserve keeps large offices within 2


def own_share(job: Job, trips: int, least: float) -> float:
    """Returns the share of the batch for so many trips on their own: `least` of it, or more."""
    alone = min(BATCH_TOKENS * sqrt(trips / trip_tokens(job)), trips / FEWEST_VERSIONS)
    return min(1, max(least, alone / (job.train.batch or 1)))


class Crew:
    def __init__(self, job: Job, start: Record, attendance: Attendance) -> None:
        self._job, train = job, job.train
        self._attendance, self._has_limit = attendance, train.has_limit
        self._is_sum = train.optimizer == "sgd"  # whose weights are the plain sum of the gradients
        self.has_anchors = train.has_anchors
        self._steps = start.steps
        self.turns = dict(start.turns) or _from_shifts(start)
        self.is_outdated = True
        # What `follow` decides.
        self.progress: float | None = None  # None: the job's
        self.batch_share = 1.0
        self.pupils: frozenset[str] = frozenset()  # see `RoundCrew`
        self.anchored: dict[str, float] = {}  # each one's weight, for each trip of the crew
        self.is_much_idle = False
        self.waiting: frozenset[str] = frozenset()
        self.is_held = False  # nobody may train
        self.resting: set[str] = set()  # here but idle, while others are yet to train
        # What the servers say of the offices that are here.
        self._left: dict[str, int] = {}
        self._ready: set[str] = set()
        self._on_time: set[str] = set()
        self._ahead: set[str] = set()
        self._unmixed: Counter[str] = Counter()  # steps since most of the text last made any
        self._versions = 0
        self._last_made_at: Counter[str] = Counter()  # each one's last step, in those versions
        self._reserves: dict[str, int] = {}
        self._members: Collection[str] = ()
        self._was_anchored = False
        self._missing_turn: dict[str, bool] = {}  # and whether anchors hold each
        self._lacking_since: dict[str, int] = {}  # all offices' steps, when each one's lack began
        self._overtaken: set[str] = set()  # they had finished before the crew came
        self._forgone: set[str] = set()  # finished, and the crew trains without their anchors

    @property
    def takes_turns(self) -> bool:
        return any(map(self._is_apart, self.turns))

    def has_missed_a_turn(self, office: str) -> bool:
        return self._turns_of(office).last_mended_at > 0

    def take(self, work: Mapping[str, tuple[int, bool]]) -> None:
        """Takes a tally's news of its offices."""
        for office, (left, is_ready) in work.items():
            was = office in self._ready, self._is_able(office)
            if made := self._left.get(office, left) - left:
                self._unmixed[office] += made
                self._last_made_at[office] = self._versions
            self._left[office] = left
            (self._ready.add if is_ready else self._ready.discard)(office)
            self.is_outdated |= was != (is_ready, self._is_able(office))

    @property
    def keep(self) -> float:
        """The share of each office's work that gets no credit for now."""
        return 1 if self.is_held else self._attendance.keep

    def progress_within(self, progress: float, limit_left: float) -> float:
        """Returns that by which the rate decays, given the job's."""
        return progress if self.progress is None else max(self.progress, 1 - limit_left)

    def merge_pace(self, batch: int, progress: float) -> Pace | None:
        """Returns that of the offices' layers, given the job's, unless it is the crew's."""
        return Pace(batch, progress) if self.is_much_idle else None

    def note_step(self) -> Collection[str]:
        """Records that the crew has trained, and returns its members."""
        self._was_anchored = self.is_much_idle
        self._versions += 1
        self._note_missing(self._missing_turn)
        return self._members

    def _note_missing(self, offices: Iterable[str]) -> None:
        for office in offices:
            steps, is_held = self._steps[office], self._missing_turn[office]
            own = self._turns_of(office)
            self.turns[office] = own.missing_one(steps, is_held, office in self._forgone)

    def follow(
        self,
        work: Mapping[str, tuple[int, int]],
        unknown: int,
        present: set[str],
        held: Collection[str],
        recalled: Collection[str],
        gone: Mapping[str, tuple[int, int]],
    ) -> None:
        """Applies the rules.

        `work` has the micro-batches, left and in all, of each office with text that is not given
        up. `unknown` more have never come. Those `held` have anchors. Those `recalled` were asked
        for theirs, and there was no room. Those `gone` are given up, but what they taught is held.
        """
        self.is_outdated, keep = False, self._attendance.keep
        self._left = {office: left for office, left in self._left.items() if office in present}
        self._ready &= present
        sizes = {office: size for office, (_, size) in work.items()}
        lefts = {x: min(size, self._left.get(x, left)) for x, (left, size) in work.items()}
        self._steps |= {office: sizes[office] - left for office, left in lefts.items()}
        self._reserves = {office: int(keep * size) for office, size in sizes.items()}
        crew = self._choose(lefts, sizes)
        self.resting = {x for x in self._ready & sizes.keys() - crew if self._steps[x]}
        lacking = {x for x in sizes if self._steps[x] and x not in held and x not in crew}
        if not crew:  # what is still to be applied is from those who were
            self.is_held = self.has_anchors and bool(keep or lacking) and any(lefts.values())
            self.resting = self.resting if any(lefts.values()) or unknown else set()
            return
        text, total = sum(sizes[office] for office in crew), sum(sizes.values())
        progress = 1 - sum(lefts[office] for office in crew) / text
        idle = [office for office in sizes if office not in crew]
        is_new = sum(lefts[x] for x in crew.difference(self._members)) > NEARLY_DONE * text
        finished = {office for office in idle if not lefts[office] and self.has_anchors}
        self._overtaken = finished if is_new else finished & self._overtaken
        to_come = min(1 - progress, self._attendance.limit_left)
        if FAR_BEHIND * to_come > 1:  # a last few trips beside the crew change nothing
            self._overtaken |= {x for x in finished if NEARLY_DONE * sizes[x] > PLAN_SLACK}
        if progress > 1 - NEARLY_DONE and not (self._was_anchored or self.takes_turns):
            idle = [x for x in idle if lefts[x] or x in self._overtaken]  # else chance ended it
        rest = sum(sizes[office] for office in idle)
        former = self._members
        self._members, is_minority = crew, text <= rest + unknown * total / len(sizes)
        self._count_alone(is_minority, sizes)
        self.progress = progress if idle else None
        by_chance = sum(sizes[x] for x in finished.intersection(idle) - self._overtaken)
        is_whole = self._is_sum or text > rest - by_chance * (not self._overtaken)
        self.batch_share = 1 if is_whole else own_share(self._job, text, text / (text + rest))

        # One that left near its start has taught little, and must not hold the model back there.
        def stake(size: int, steps: int) -> float:
            return min(size, 2 * steps / max(progress, LITTLE))

        stakes = {x: stake(sizes[x], self._steps[x]) for x in idle if self._steps[x]}
        of_gone = {x: stake(size, size - left) for x, (left, size) in gone.items() if left < size}
        in_turn = {office for office in stakes if is_minority or self._is_apart(office)}
        in_turn |= (self._overtaken | self._ahead) & stakes.keys()
        missing = in_turn - self._ready if self.has_anchors or self._is_sum else in_turn
        roomless = (in_turn & lacking).intersection(recalled)
        missing = missing | roomless
        unheld = self._unheld(lacking & missing, text)
        self._missing_turn = {office: office not in unheld for office in sorted(missing)}
        self._anchor(stakes | of_gone if self.has_anchors else {}, in_turn | of_gone.keys(), text)
        self.resting &= self.anchored.keys()
        self.is_held = False
        # One that finished early cannot teach again, so it matters however small it is.
        unheld &= finished
        has_early = any(to_come * sizes[office] > PLAN_SLACK for office in unheld)
        matters = has_early or sum(stakes[office] for office in unheld) > LITTLE * text
        self._forgone = unheld if matters else set()
        # A box that is switched off seems to stay a moment longer, so the turn may have begun.
        latest = max((self._last_made_at[x] for x in self._ready if self._is_apart(x)), default=0)
        self._note_missing(x for x in missing if x in former and self._last_made_at[x] < latest)

    def _choose(self, lefts: dict[str, int], sizes: dict[str, int]) -> set[str]:
        """Applies rule 4, and returns the crew."""
        able, total = set(filter(self._is_able, sizes)), max(1, sum(sizes.values()))
        if not self.has_anchors:  # so nothing would hold the others meanwhile
            return able
        job_left = 1 if self._has_limit else sum(lefts.values()) / total  # a limit has no last turn
        most = max(NEARLY_DONE, FAR_BEHIND * job_left)
        behind = {office for office, size in sizes.items() if lefts[office] > most * size}
        behind -= self._on_time  # the data plan paces those, however few steps they have
        to_come = min(sum(lefts.values()) / total, self._attendance.limit_left)
        came = able - self._on_time if FAR_BEHIND * to_come > 1 else ()
        self._ahead |= {x for x in came if lefts[x] + PLAN_SLACK <= NEARLY_DONE * sizes[x]}
        self._ahead = {x for x in self._ahead & able if lefts[x] < to_come * sizes[x]}
        behind |= self._ahead  # their few trips could not hold what they taught, as anchors do
        self._on_time = able - behind
        crew = able - behind or able - self._ahead or able
        if self._attendance.keep and sum(sizes[office] for office in crew) < LITTLE * total:
            crew = set()
        self.waiting = frozenset(behind - crew)
        return crew

    def _unheld(self, lacking: set[str], text: int) -> set[str]:
        """Leaves out those that the crew has hardly trained without, as when all reconnect."""
        steps = sum(self._steps.values())
        self._lacking_since = {x: self._lacking_since.get(x, steps) for x in lacking}
        return {x for x, since in self._lacking_since.items() if steps - since > LITTLE * text}

    def _count_alone(self, is_minority: bool, sizes: Mapping[str, int]) -> None:
        """Counts back, since a box that is switched off seems to stay a moment longer."""
        for office, made in self._unmixed.items() if is_minority else ():
            own = self._turns_of(office)
            self.turns[office] = replace(own, alone=max(0, own.alone + made))
        if is_minority or 2 * sum(sizes.get(x, 0) for x in self._unmixed) > sum(sizes.values()):
            self._unmixed.clear()

    def _anchor(self, stakes: Mapping[str, float], in_turn: set[str], text: int) -> None:
        """Applies rule 3. `stakes` has the text that each idle office's anchors stand for."""
        self.is_much_idle = sum(stakes.values()) > MUCH * text
        scale = max(text, sum(stakes.values()) / MOST_ANCHORED)
        self.anchored = {
            office: stake / scale
            for office, stake in stakes.items()
            if self.is_much_idle or office in in_turn or self._attendance.is_away(office)
        }

    @property
    def overtaken(self) -> set[str]:
        """The offices that had finished before a `resume`, or before the crew came."""
        return self._overtaken | self._attendance.sent_home

    def _is_able(self, office: str) -> bool:
        return office in self._ready and self._left[office] > self._reserves.get(office, 0)

    def _is_apart(self, office: str) -> bool:
        return office in self.turns and self.turns[office].is_apart(self._steps.get(office, 0))

    def _turns_of(self, office: str) -> Turns:
        return self.turns.get(office, Turns())


def _from_shifts(start: Record) -> dict[str, Turns]:
    """Carries on the doubt of a checkpoint of release 0.3.0, which recorded only the groups."""
    steps = start.steps
    doubted = (office for group in start.history.unbalanced for office in group if office in steps)
    return {office: Turns(steps[office]).missing_one(steps[office], False) for office in doubted}
