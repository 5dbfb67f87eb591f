"""Has offices teach their chats again, in *rounds*, until each passes its own check.

1. A round is a generation of its own. Its *pupils* each send a lesson of their chats, under new
   numbers, and nobody else trains. `round_crew.py` says at what pace.
2. Its pupils are the offices that are here, and whose last check wants one: see `round_gains.py`.
   Those whose answers are all right keep them *company*, with a short lesson: only together do
   offices learn to tell like questions apart, and a few anchors cannot hold hundreds of them.
   Each round counts against the office's terms and `train.rounds`, whatever it then sends.
3. Rounds follow the main pass. They come earlier for an office that has taught all of its text, if
   the job is waiting anyway or that office is leaving. They also get the last tenth of a limit.
   An office may vanish before then. So at two *marks*, those with most of their answers wrong get
   one, if it is at most a tenth of the job, or if a lag slows the learning of answers.
4. A round is over when each pupil has saved its part, or has gone. The rest is not owed, but
   one that is called again goes on with it. Near a limit there may be no next round. So one is
   cut short when another office that wants it has come, and they all go on together.
5. The ending waits, for up to half a grace, for an absent office that wants a round, or has not
   checked since the last. If most of its answers are wrong, the job is incomplete without it.

See journal/rounds.md.
"""

from bisect import bisect_right
from collections import defaultdict
from enum import Enum, auto

from msgspec.structs import replace

from splitlap.protocol.answers import Standing
from splitlap.protocol.leader.directory import Directory, Suspect
from splitlap.protocol.leader.evaluator import RETURN_SECONDS, Evaluator
from splitlap.protocol.leader.measures import Measures
from splitlap.protocol.ledger import Account, Record, count_unsent, unsent_in
from splitlap.protocol.rounds import SHORT_LESSON, Offer, RoundBook

LAST_SHARE = 0.1  # of a limit
MARKS = 1 / 4, 1 / 2  # of the job
MOST_COMPANY = 3  # trips for each of the other pupils', which doubles the round's steps
KEPT_ROUNDS = 2  # for the end, since the others may yet undo an office's answers
IDLE_SECONDS = 3  # any less may be a regrouping's


class Next(Enum):
    """What follows, once training has come to rest."""

    CHECK = auto()  # those who are here count their right answers
    ROUND = auto()
    WAIT = auto()  # for an absent office
    NOTHING = auto()


class Rounds:
    def __init__(self, directory: Directory, measures: Measures, evaluator: Evaluator) -> None:
        self._directory, self._measures, self._evaluator = directory, measures, evaluator
        self.pupils = self._book.pupils
        self.wants_rest = False  # so that this round can end, or one can begin
        self._away_seconds = defaultdict[str, float](float)  # in this round
        self._idle_seconds, self._began_from = 0.0, measures.record.weights_from
        self._occasion = self._book.marks, False  # of the last check in the main pass
        self._marks_reached = 0
        self._called: set[str] = set()
        self._interrupted: set[str] = set()  # pupils that make way for a latecomer
        for office, (reason, seconds, merged) in self._book.suspects.items():
            directory.suspects[office] = Suspect(reason, measures.now + seconds, merged)

    @property
    def _book(self) -> RoundBook:
        return self._measures.rounds

    def note_arrival(self, office: str) -> None:
        self._keep(self._book.with_offer(office, self._directory.offers.get(office, Offer())))

    def review(self, elapsed: float = 0, is_idle: bool = False) -> None:
        """Call it now and then, and after each commit. `is_idle`: all that could train is saved."""
        if self.pupils:
            self._review_round(elapsed)
        elif self._book.offers and self._measures.started_at is not None:
            self._idle_seconds = self._idle_seconds + elapsed if is_idle else 0
            self._review_main_pass()

    def _review_round(self, elapsed: float) -> None:
        """Applies rule 4."""
        measures, here = self._measures, self._directory.owners
        for office in measures.roster - here.keys():
            self._away_seconds[office] += elapsed
        # Those who have gone may be back at once, unless others have come in their place.
        has_new_shift = any(self._away_seconds[x] > IDLE_SECONDS for x in here.keys() - self.pupils)
        patience = IDLE_SECONDS if has_new_shift else RETURN_SECONDS
        awaited = (x for x in self.pupils if x in here or self._away_seconds[x] < patience)
        at_work = set(filter(self._has_work, measures.roster.intersection(awaited)))
        if self._is_near_limit() and self._ready().difference(self.pupils):
            self._interrupted = at_work
        if self._interrupted or not at_work:
            measures.end_round()
            self.wants_rest = True
            if measures.record.weights_from != self._began_from:
                self._keep(replace(self._book, ended_at=measures.record.weights_from))

    def _review_main_pass(self) -> None:
        """Applies rule 3, by a check that is made while training goes on."""
        measures, is_waiting = self._measures, self._idle_seconds >= IDLE_SECONDS
        if self._evaluator.scoring or self.wants_rest:
            return
        occasion = self._marks(), self._is_near_limit()
        is_new, self._occasion = occasion != self._occasion, occasion
        if (is_waiting or is_new) and self._evaluator.check(measures.record, measures.now):
            return
        if is_waiting or self._is_near_limit():
            self.wants_rest = bool(self._ready())
        else:
            self.wants_rest = bool(self._at_risk()) or any(map(self._is_leaving, self._ready()))
        if not self.wants_rest:
            self._pass_marks()

    def next(self, is_ending: bool) -> Next:
        """Decides at rest. `is_ending`: the job has nothing else to do."""
        measures = self._measures
        measures.await_rounds(set())
        self._called = set()
        if measures.is_in_round or not any(map(measures.may_repeat, self._book.offers)):
            return Next.NOTHING
        if not self._cut_short() and self._evaluator.check(measures.record, measures.now):
            return Next.CHECK
        self._called = self._ready() | self._cut_short()
        if self._called:
            self._called |= self._company()
            return Next.ROUND
        owing = self.wanting() | self._unchecked() if is_ending else set()
        away = owing - self._evaluator.listed
        measures.await_rounds(set(filter(measures.attendance.can_wait_for_idle, away)))
        return Next.WAIT if measures.owing_rounds else Next.NOTHING

    @property
    def may_follow(self) -> bool:
        """Whether any office could be called once the work in hand is saved."""
        measures = self._measures
        has_time = measures.limit_left(measures.tokens) > 0
        return has_time and any(map(self._rounds_left, self._book.offers))

    def lacks_work(self, record: Record) -> bool:
        """Tells whether that checkpoint leaves any pupil a part of this round."""
        lessons = ((record.accounts[x], self._directory.round_of(x)) for x in self.pupils)
        return any(unsent_in(*each).edges for each in lessons)

    @property
    def lacks_a_pupil(self) -> bool:
        """Whether an office with most of its answers wrong wants a round."""
        standings = self._evaluator.standings()
        return any(standings[office].is_clearly_unlearnt for office in self.wanting())

    def came_after(self, checkpoint: int) -> bool:
        """Tells whether that one lacks only rounds. If they did harm, the job is none the worse."""
        return bool(self.pupils) and checkpoint >= self._book.began_at

    def finish(self, has_diverged: bool) -> None:
        """Writes what the next generation is for. A round that is cut short goes on then."""
        self._called |= self._cut_short()
        is_for_rounds = bool(self.pupils or self._called) and not has_diverged
        if has_diverged:
            self._keep(self._book.calling({}, {}))
        elif not self._measures.is_in_round:
            rests = {x: rest for x in self._called if (rest := self._rest(x))}
            checks = self._evaluator.history.checks
            lessons = {x: checks[x][-1].taught.lesson for x in self._called - rests.keys()}
            self._keep(self._book.calling(lessons, rests))
        if self._called or self.wants_rest:  # even if it called nobody, or it would come again
            self._pass_marks()
        if self._called:
            self._evaluator.note_round(self._measures.record, self._called)
        if self._called and not self.pupils:
            self._keep(replace(self._book, began_at=self._measures.record.weights_from))
        self._keep(replace(self._book, suspects=self._suspects() if is_for_rounds else {}))

    def _cut_short(self) -> set[str]:
        return set(filter(self._has_work, self._interrupted))

    def _rest(self, office: str) -> int:
        if office in self._interrupted and self._has_work(office):
            return len(unsent_in(self._saved(office), self._book.numbers(office)[-1]))
        return self._measures.rest_of_round(office)

    def _suspects(self) -> dict[str, tuple[str, float, int]]:
        suspects, now = self._directory.suspects.items(), self._measures.now
        return {x: (own.reason, own.awaited_until - now, own.merged) for x, own in suspects}

    def _keep(self, book: RoundBook) -> None:
        self._measures.note_rounds(book)
        self._evaluator.note_rounds(book)

    def wanting(self) -> set[str]:
        standings = self._evaluator.standings().items()
        return {x for x, own in standings if own.wants_round and self._measures.may_repeat(x)}

    def hoping(self) -> set[str]:
        """Names those for whom the job has a round. Their offers may be old, and allow none."""
        measures, standings = self._measures, self._evaluator.standings().items()
        wanting = (x for x, own in standings if own.wants_round and x in measures.roster)
        return {office for office in wanting if self._book.calls(office) < measures.most_rounds}

    def _unchecked(self) -> set[str]:
        """Names those who had right answers before the last round, and could mend a loss."""
        standings = self._evaluator.standings().items()
        ended_at = min(self._book.ended_at, self._measures.record.weights_from)
        stale = (x for x, own in standings if own.vouched_right and own.checkpoint < ended_at)
        return set(filter(self._measures.may_repeat, stale))

    def _ready(self) -> set[str]:
        """Names those who would be called to a round now."""
        if self._is_near_limit() or self._measures.ending():
            return self.wanting() & self._directory.owners.keys()
        epochs = self._directory.epochs
        here = self.wanting() & self._directory.owners.keys()
        finished = (x for x in here if not count_unsent(self._saved(x), epochs))
        standings = self._evaluator.standings()
        return {x for x in finished if self._can_spare_a_round(x, standings[x])} | self._at_risk()

    def _company(self) -> set[str]:
        """Applies rule 2, as far as there is room. The last round's hardest pupils go first."""
        measures, standings = self._measures, self._evaluator.standings()
        others = (self._directory.owners.keys() & standings.keys()) - self._called
        checked = (x for x in others if standings[x].state != "unchecked")
        right = (
            x for x in checked if standings[x].vouched_right and not standings[x].vouched_wrong
        )
        able = [x for x in filter(measures.may_repeat, right) if self._rounds_left(x) > KEPT_ROUNDS]
        able.sort(key=lambda x: (x not in self.pupils, -self._book.sizes.get(x, 0), x))
        company, room = set(), MOST_COMPANY * sum(map(self._lesson, self._called))
        for office in able:
            if (trips := self._lesson(office)) <= room:
                company.add(office)
                room -= trips
        return company

    def _can_spare_a_round(self, office: str, standing: Standing) -> bool:
        kept = min(1 if standing.is_mostly_wrong else KEPT_ROUNDS, 1 + self._book.calls(office))
        return self._rounds_left(office) > kept

    def _at_risk(self) -> set[str]:
        """Names, at a mark, those who would leave most of their answers wrong if they vanished.

        Any other whose lesson is short joins them. Each keeps most of its rounds for the end.
        """
        if self._marks() <= self._book.marks:
            return set()
        standings = self._evaluator.standings()
        here = self.wanting() & self._directory.owners.keys()
        able = {x for x in here if self._rounds_left(x) > 1 + self._book.calls(x)}
        if not (unlearnt := {office for office in able if standings[office].is_clearly_unlearnt}):
            return set()
        checks = self._evaluator.history.checks
        pupils = unlearnt | {x for x in able if not checks[x][-1].taught.has_long_lesson}
        return pupils if self._can_afford(sum(map(self._lesson, pupils))) else set()

    def _lesson(self, office: str) -> int:
        if rest := self._rest(office):  # it has no check if it has just taken text back
            return rest
        planned = self._evaluator.history.checks[office][-1].taught.lesson
        return planned or self._book.offers[office].chats

    def _rounds_left(self, office: str) -> int:
        return self._book.rounds_left(office, self._measures.most_rounds)

    def _marks(self) -> int:
        """Progress falls back when steps are rejected, but a mark stays reached."""
        if self._can_afford(SHORT_LESSON * len(self._book.offers)):
            reached = bisect_right(MARKS, self._measures.progress)
            self._marks_reached = max(self._marks_reached, reached)
        return self._marks_reached

    def _can_afford(self, trips: int) -> bool:
        """Applies rule 3 to an early round of that size."""
        measures = self._measures
        is_brief = 0 < trips * measures.progress <= LAST_SHARE * measures.trained
        return is_brief or bool(measures.job.train.lag_bound)

    def _pass_marks(self) -> None:
        if self._marks() > self._book.marks:
            self._keep(replace(self._book, marks=self._marks()))

    def _is_leaving(self, office: str) -> bool:
        is_dismissed = office in self._measures.attendance.dismissed
        return is_dismissed or self._directory.is_closing(office, self._measures.now)

    def _is_near_limit(self) -> bool:
        return self._measures.limit_left(self._measures.tokens) <= LAST_SHARE

    def _has_work(self, office: str) -> bool:
        return bool(unsent_in(self._saved(office), self._directory.round_of(office)).edges)

    def _saved(self, office: str) -> Account:
        return self._measures.record.accounts.get(office) or self._directory.accounts[office]
