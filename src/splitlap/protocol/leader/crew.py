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
6. While half of the text is awaited, the others keep a reserve of their share of a limit, as they
   do of their text, unless one must still make up for a turn that it missed. Once they can go no
   further, the job's clock stands.
"""

from collections.abc import Collection, Iterable, Mapping
from enum import Enum, auto
from math import sqrt
from typing import NamedTuple

from splitlap.job import Job
from splitlap.planning.pace import trip_tokens
from splitlap.planning.recipe import BATCH_TOKENS, FEWEST_VERSIONS
from splitlap.planning.schedule import schedule
from splitlap.protocol.answers import Count
from splitlap.protocol.leader.attendance import HALF, NEARLY_DONE, Attendance
from splitlap.protocol.leader.turn_book import TurnBook
from splitlap.protocol.ledger import Record
from splitlap.protocol.round_gains import Checks
from splitlap.protocol.shard.session import PLAN_SLACK
from splitlap.protocol.tier_messages import Pace
from splitlap.protocol.turns import LITTLE

MUCH = 1 / 4  # of the crew's text. With less idle, the crew is a fair sample of the job
MOST_ANCHORED = 3  # times the weight of the trips: with more, a small office cannot teach
FAR_BEHIND = 2.2  # times the job's share of work left. The reserve keeps large offices within 2


def own_share(job: Job, trips: int, least: float) -> float:
    """Returns the share of the batch for so many trips on their own: `least` of it, or more."""
    alone = min(BATCH_TOKENS * sqrt(trips / trip_tokens(job)), trips / FEWEST_VERSIONS)
    return min(1, max(least, alone / (job.train.batch or 1)))


class OfficeState(Enum):
    """Why an office is in the crew, or is idle. Anchors may stand in for any that is idle."""

    TRAINING = auto()
    FINISHED = auto()  # it has sent all of its text
    AHEAD = auto()  # its few trips could not hold what it taught, as anchors do. It gets no credit
    BEHIND = auto()  # it has too much left to be mixed in, so it goes last. It gets no credit
    TOO_FEW = auto()  # those who could train have too little text, or share of a limit, to go on
    AT_RESERVE = auto()  # the rest of its text is kept to be mixed with that of absent offices
    AWAY = auto()  # or not yet ready


class Roll(NamedTuple):
    """What the leader knows of the offices. Work is in micro-batches: left, and in all."""

    work: Mapping[str, tuple[int, int]]  # of each office with text that is not given up
    unknown: int  # more offices, which have never come
    present: set[str]
    held: Collection[str]  # some server has their anchors
    recalled: Collection[str]  # they were asked for theirs, and there was no room
    gone: Mapping[str, tuple[int, int]]  # given up, but what they taught is held


class Work:
    """Each office's micro-batches, by its server's newest count."""

    def __init__(self, ledger: Mapping[str, tuple[int, int]], counted: Mapping[str, int]) -> None:
        self.sizes = {office: size for office, (_, size) in ledger.items()}
        self.lefts = {x: min(size, counted.get(x, left)) for x, (left, size) in ledger.items()}
        self.total, self.left = sum(self.sizes.values()), sum(self.lefts.values())

    def size_of(self, offices: Iterable[str]) -> int:
        return sum(map(self.sizes.__getitem__, offices))

    def left_of(self, offices: Iterable[str]) -> int:
        return sum(map(self.lefts.__getitem__, offices))


class Crew:
    def __init__(self, job: Job, start: Record, attendance: Attendance) -> None:
        self._job, train = job, job.train
        self._attendance, self._has_limit = attendance, train.has_limit
        self._is_sum = train.optimizer == "sgd"  # whose weights are the plain sum of the gradients
        self.has_anchors = train.has_anchors
        self.turns = TurnBook(start)
        self.is_outdated = True
        # What `follow` decides.
        self.offices: dict[OfficeState, set[str]] = {}  # each is in one
        self.progress: float | None = None  # None: the job's
        self.batch_share = 1.0
        self.pupils: frozenset[str] = frozenset()  # see `RoundCrew`
        self.anchored: dict[str, float] = {}  # each one's weight, for each trip of the crew
        self.is_much_idle = False
        self.waiting: frozenset[str] = frozenset()
        self.is_held = False  # nobody may train
        self.stops_clock = False
        self.resting: set[str] = set()  # here but idle, while others are yet to train
        # What the servers say of the offices that are here.
        self._left: dict[str, int] = {}
        self._ready: set[str] = set()
        # What one `follow` leaves for the next.
        self._members: Collection[str] = ()  # of the last crew that had any
        self._reserves: dict[str, int] = {}
        self._on_time: set[str] = set()
        self._ahead: set[str] = set()
        self._overtaken: set[str] = set()  # they had finished before the crew came
        self._was_anchored = False
        self.note_checks(start.history.checks)

    def note_checks(self, checks: Checks) -> None:
        """Names the offices whose vouched answers are held to the model's first choice."""
        last = {office: own[-1].taught for office, own in checks.items() if own}
        self.learnt = frozenset(x for x, count in last.items() if self._is_learnt(count))

    def _is_learnt(self, count: Count) -> bool:
        """A wrong answer that the whole main pass had held would be hard to mend."""
        return count.right > 0 and not count.wrong

    @property
    def keep(self) -> float:
        """The share of each office's work that gets no credit for now."""
        return 1 if self.is_held else self._attendance.keep

    @property
    def overtaken(self) -> set[str]:
        """The offices that had finished before a `resume`, or before the crew came."""
        return self._overtaken | self._attendance.sent_home

    def progress_within(self, progress: float, limit_left: float) -> float:
        """Returns that by which the rate decays, given the job's."""
        return progress if self.progress is None else max(self.progress, 1 - limit_left)

    def merge_pace(self, batch: int, progress: float) -> Pace | None:
        """Returns that of the offices' layers, given the job's, unless it is the crew's."""
        return Pace(batch, progress) if self.is_much_idle else None

    def take(self, work: Mapping[str, tuple[int, bool]]) -> None:
        """Takes a tally's news of its offices."""
        for office, (left, is_ready) in work.items():
            was = office in self._ready, self._is_able(office)
            if made := self._left.get(office, left) - left:
                self.turns.note_made(office, made)
            self._left[office] = left
            if is_ready:
                self._ready.add(office)
            else:
                self._ready.discard(office)
            if was != (is_ready, self._is_able(office)):
                self.outdate()

    def outdate(self) -> None:
        """Asks for a `follow`, since its roll has changed."""
        self.is_outdated = True

    def note_step(self) -> Collection[str]:
        """Records that the crew has trained, and returns its members."""
        self._was_anchored = self.is_much_idle
        self.turns.note_version()
        return self._members

    def follow(self, roll: Roll) -> None:
        """Gives each office its state, and then sets the crew's pace and the anchors."""
        self._take_roll(roll)
        work, keep = Work(roll.work, self._left), self._attendance.keep
        self.turns.note_totals({x: work.sizes[x] - left for x, left in work.lefts.items()})
        self._reserves = {office: int(keep * size) for office, size in work.sizes.items()}
        awaited = self._most_if_awaited(work, roll.present)
        has_had_share = self._has_had_share(awaited, work)
        self.offices = offices = self._classify(work, has_had_share)
        self.waiting = frozenset(offices[OfficeState.BEHIND] | offices[OfficeState.AHEAD])
        crew = offices[OfficeState.TRAINING]
        taught = {office for office in work.sizes.keys() - crew if self.turns.steps[office]}
        lacking = taught.difference(roll.held)
        self.resting = taught & self._ready
        about_to_train = work.size_of(offices[OfficeState.AWAY] & roll.present)
        self.stops_clock = bool(awaited) and not crew and about_to_train < LITTLE * work.total
        if has_had_share:
            self.turns.count_alone()  # the trips that were in flight
        if crew:
            self._lead(crew, work, roll, lacking)
        elif work.left:  # the pace stays, since what is still to be applied is the last crew's
            self.is_held = has_had_share or (self.has_anchors and bool(keep or lacking))
        else:
            self.is_held = False
            if not roll.unknown:
                self.resting = set()

    def _take_roll(self, roll: Roll) -> None:
        self.is_outdated = False
        self._left = {x: left for x, left in self._left.items() if x in roll.present}
        self._ready &= roll.present

    def _is_able(self, office: str) -> bool:
        return office in self._ready and self._left[office] > self._reserves.get(office, 0)

    # Who trains: rules 4 and 6.

    def _most_if_awaited(self, work: Work, present: set[str]) -> set[str]:
        """Names the awaited offices if they have half of the text, and a reserve is kept."""
        awaited = (work.sizes.keys() & self._attendance.awaited) - present
        is_most = work.size_of(awaited) >= HALF * work.total
        return awaited if is_most and self._attendance.keep else set()

    def _has_had_share(self, awaited: set[str], work: Work) -> bool:
        """Tells whether the rest are down to their reserve of the limit. Shares follow the text.

        They are first a crew by themselves, since only that puts their turn on record.
        """
        size, steps = work.size_of(awaited), work.total - work.left
        is_on_record = awaited.isdisjoint(self._members)
        if not (self._has_limit and steps and is_on_record and 0 < size < work.total):
            return False
        if any(self._is_able(x) and self.turns.is_unmended(x) for x in work.sizes):
            return False
        share, spent = size / work.total, 1 - self._attendance.limit_left
        by_awaited = spent * (size - work.left_of(awaited)) / steps
        theirs_left, ours_left = 1 - by_awaited / share, 1 - (spent - by_awaited) / (1 - share)
        return theirs_left >= NEARLY_DONE and ours_left <= theirs_left / 2

    def _classify(self, work: Work, has_had_share: bool) -> dict[OfficeState, set[str]]:
        crew = able = set(filter(self._is_able, work.sizes))
        behind: set[str] = set()
        if self.has_anchors:  # or nothing would hold the others meanwhile
            behind, self._ahead = self._far_behind(work), self._far_ahead(able, work)
            self._on_time = able - behind - self._ahead
            crew = self._on_time or (able - self._ahead) or able
            if self._attendance.keep and work.size_of(crew) < LITTLE * work.total:
                crew = set()
        if has_had_share:
            crew = set()
        idle = work.sizes.keys() - crew
        finished = {office for office in idle if not work.lefts[office]}
        waiting = idle & (behind | self._ahead)
        others = idle - finished - waiting
        return {
            OfficeState.TRAINING: crew,
            OfficeState.FINISHED: finished,
            OfficeState.AHEAD: waiting & self._ahead,
            OfficeState.BEHIND: waiting - self._ahead,
            OfficeState.TOO_FEW: others & able,
            OfficeState.AT_RESERVE: (others & self._ready) - able,
            OfficeState.AWAY: others - self._ready,
        }

    def _far_behind(self, work: Work) -> set[str]:
        if self._has_limit:  # such a job has no last turn
            return set()
        most = max(NEARLY_DONE, FAR_BEHIND * (work.left / max(1, work.total)))
        behind = {x for x, size in work.sizes.items() if work.lefts[x] > most * size}
        return behind - self._on_time  # the data plan paces those, however few steps they have

    def _far_ahead(self, able: set[str], work: Work) -> set[str]:
        """Names those who came nearly done while much was to come, until the job catches up."""
        lefts, sizes = work.lefts, work.sizes
        to_come = min(work.left / max(1, work.total), self._attendance.limit_left)
        ahead = self._ahead & able
        if FAR_BEHIND * to_come > 1:
            came = able - self._on_time
            ahead |= {x for x in came if lefts[x] + PLAN_SLACK <= NEARLY_DONE * sizes[x]}
        return {x for x in ahead if lefts[x] < to_come * sizes[x]}

    # How they train: the other rules.

    def _lead(self, crew: set[str], work: Work, roll: Roll, lacking: set[str]) -> None:
        """`lacking`: the idle offices that have taught, and of which no server has anchors."""
        text = work.size_of(crew)
        progress = 1 - work.left_of(crew) / text
        to_come = min(1 - progress, self._attendance.limit_left)
        is_new = work.left_of(crew.difference(self._members)) > NEARLY_DONE * text
        self._overtaken = self._finished() if is_new else self._finished_before(to_come, work)
        idle = self._idle([office for office in work.sizes if office not in crew], progress)
        is_minority = text <= work.size_of(idle) + roll.unknown * work.total / len(work.sizes)
        if is_minority:
            self.turns.count_alone()
        else:
            self.turns.count_mixed(work.sizes)
        self.progress = progress if idle else None
        self.batch_share = self._share_of_batch(text, idle, work)

        steps = self.turns.steps
        stakes = {x: _stake(work.sizes[x], steps[x], progress) for x in idle if steps[x]}
        in_turn = {office for office in stakes if is_minority or self._is_set_apart(office)}
        missing = self._missing(in_turn, lacking, roll)
        rate = schedule(self._job.train, 1 - to_come)
        unheld = self.turns.unheld(lacking & missing, text, rate)
        forgone = _forgone(unheld & self._finished(), to_come, text, work, stakes)
        self.turns.note_missing(missing, unheld, forgone)
        self.turns.count_back(self._members, self._ready)
        if self.has_anchors:
            gone = _stakes_of(roll.gone, progress)
            self._anchor(stakes | gone, in_turn.union(gone), text)
        self.resting &= self.anchored.keys()
        self._members, self.is_held = crew, False

    def _finished(self) -> set[str]:
        """Names those who have finished, if anchors can hold them."""
        return self.offices[OfficeState.FINISHED] if self.has_anchors else set()

    def _finished_before(self, to_come: float, work: Work) -> set[str]:
        finished = self._finished()
        overtaken = finished & self._overtaken
        if FAR_BEHIND * to_come > 1:  # a last few trips beside it change nothing
            overtaken |= {x for x in finished if NEARLY_DONE * work.sizes[x] > PLAN_SLACK}
        return overtaken

    def _idle(self, idle: list[str], progress: float) -> list[str]:
        """Leaves out the offices that chance let end just before the crew."""
        if progress <= 1 - NEARLY_DONE or self._was_anchored or self.turns.are_taken:
            return idle
        by_chance = self.offices[OfficeState.FINISHED] - self._overtaken
        return [office for office in idle if office not in by_chance]

    def _share_of_batch(self, text: int, idle: list[str], work: Work) -> float:
        """Applies rule 2. Offices that ended beside the crew do not make it a small one."""
        counted = set(idle) if self._overtaken else set(idle) - self._finished()
        if self._is_sum or text > work.size_of(counted):
            return 1
        return own_share(self._job, text, text / (text + work.size_of(idle)))

    def _is_set_apart(self, office: str) -> bool:
        """Tells whether any crew takes a turn, as far as this idle office is concerned."""
        return self.turns.is_apart(office) or office in self._overtaken or office in self._ahead

    def _missing(self, in_turn: set[str], lacking: set[str], roll: Roll) -> set[str]:
        """One that is here misses no turn, unless nothing can hold it."""
        if not (self.has_anchors or self._is_sum):
            return in_turn
        roomless = (in_turn & lacking).intersection(roll.recalled)
        return (in_turn - self._ready) | roomless

    def _anchor(self, stakes: Mapping[str, float], in_turn: set[str], text: float) -> None:
        """Applies rule 3. `stakes` has the text that each idle office's anchors stand for."""
        self.is_much_idle = sum(stakes.values()) > MUCH * text
        scale = max(text, sum(stakes.values()) / MOST_ANCHORED)
        self.anchored = {
            office: stake / scale
            for office, stake in stakes.items()
            if self.is_much_idle or office in in_turn or self._attendance.is_away(office)
        }


def _forgone(
    unheld: set[str], to_come: float, text: int, work: Work, stakes: Mapping[str, float]
) -> set[str]:
    """Returns these finished offices if the crew needs their anchors, which it trains without."""
    # One that finished early cannot teach again, so it matters however small it is.
    has_early = any(to_come * work.sizes[office] > PLAN_SLACK for office in unheld)
    is_much = sum(stakes[office] for office in unheld) > LITTLE * text
    return unheld if has_early or is_much else set()


def _stake(size: int, steps: int, progress: float) -> float:
    """One that left near its start has taught little, and must not hold the model back there."""
    return min(size, 2 * steps / max(progress, LITTLE))


def _stakes_of(work: Mapping[str, tuple[int, int]], progress: float) -> dict[str, float]:
    taught = {office: (size, size - left) for office, (left, size) in work.items()}
    return {x: _stake(size, steps, progress) for x, (size, steps) in taught.items() if steps > 0}
