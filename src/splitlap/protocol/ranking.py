"""The table of scores, and what follows from it: the best checkpoint, the pins, and whom to ask.

1. A checkpoint is compared with the best only by offices that scored both.
2. It becomes the best if most of the best's scorers are there, and most of them find it no worse.
3. It counts as worse only if both evaluations spoke for the job, and most of those who tell agree.
4. Offices come and go, and their text changes. If the scores on record cannot compare, those that
   speak for the job score the best again. A best that a few have replaced is kept, as the rival,
   until it has been beaten so. Otherwise the rival is the best of a few that cannot compare.
5. A model forgets offices while others train. So a rise ends a job early only if those who see it
   have kept up with the rest since the best.
6. Too few to end a job can still have the best handed over, unless that gives up others' work.
7. Whatever becomes of the best, one that most chose or an ending handed over is held until most
   find a later one no worse. Losing scores frees none, and lowers no bar. Beyond three, most of its
   own scorers can free one for another that is held, the worst first. The oldest, the latest and
   the best stay.
"""

from statistics import median_high, median_low
from typing import NamedTuple, Self

from msgspec import Struct
from msgspec.structs import replace

from splitlap.protocol.scores import (
    DIVERGED_NATS,
    FINAL_NATS,
    Candidate,
    Rise,
    Sums,
    chance_between,
    most_of,
    rise_between,
    rises_between,
)

NEARLY_ALL = 0.8  # of the steps since the best
MOST_HELD = 3


class Contest(NamedTuple):
    """What a new checkpoint is set against, and how far it rose over each. None: few can tell."""

    best: Candidate
    rival: Candidate | None = None
    rise: Rise | None = None
    over_rival: Rise | None = None

    @property
    def has_unbeaten_rival(self) -> bool:
        return self.rival is not None and 0 < self.rival.number < self.best.number


class Ranking(Struct, frozen=True):
    """Which checkpoints are best, by the table of scores.

    Only the table has scores. All else names a checkpoint by number, and 0 is the base.
    """

    table: dict[int, Candidate] = {}
    best_checkpoint: int = 0
    rival: int | None = None
    held: tuple[int, ...] = ()
    judged: int = -1  # the last checkpoint that enough offices could compare with the best
    rise: float = 0
    chance: float = 0
    is_early: bool = False  # those who saw that rise had yet to catch up
    doubt: float = 0  # the latest rise, if too few could
    heeds_doubt: bool = False
    is_unchecked: bool = False  # too few could compare the latest with the best, or a held one

    def row(self, number: int) -> Candidate:
        return self.table.get(number, Candidate(number))

    def with_row(self, row: Candidate) -> Self:
        return replace(self, table=self.table | {row.number: row})

    @property
    def to_keep(self) -> set[int]:
        """The checkpoints that are pinned, since a verdict may yet hand them over."""
        return {self.best_checkpoint, *self.held} | (set() if self.rival is None else {self.rival})

    def ranked(self, scored: Candidate, voters: int) -> Self:
        """Derives the best and the pins, once `scored` is in the table."""
        ranking = self._undoubted()._against_base()._holding_best(voters)
        others = ranking.best_checkpoint, *ranking.held
        beaten = {each for each in others if scored.beats(self.row(each), voters)}
        ranking = ranking._best_of_held(scored, voters)._judged(scored, voters)
        ranking = replace(ranking, held=tuple(x for x in ranking.held if x not in beaten))
        ranking = ranking._holding(scored.number) if beaten else ranking._holding_best(voters)
        earlier = (x for x in (ranking.best_checkpoint, *ranking.held) if 0 < x < scored.number)
        is_checked = all(rise_between(self.row(each), scored, voters) for each in earlier)
        return replace(ranking, is_unchecked=not is_checked)

    def owed(self, scored: Candidate, voters: int, has_base: bool) -> dict[int, set[str]]:
        """Derives whom to ask: by pinned checkpoint, who must score it to judge this one."""
        ranking, is_most = self._against_base(), scored.speaks_for(voters)
        best = ranking._best
        base = self.row(0) if self.judged < self.best_checkpoint else None  # it may not beat that
        wanted = [
            each
            for each in filter(None, [base, best, ranking._earlier_best])
            if (each.number or has_base) and rise_between(each, scored, voters) is None
        ]
        held = [*map(self.row, self.held)]
        if is_most:
            pinned = (each for each in (best, *held) if each.number)
            wanted += [x for x in pinned if not scored.compared_with(x).speaks_for(voters)]
        owed = _unscored(wanted, scored)
        if is_most:
            return owed
        # Groups that never meet must not make one group's best look like the whole job's.
        offices = owed.get(best.number, set())
        is_unknown = best.speaks_for(voters) and 2 * len(offices) > len(scored.scores)
        # Even a few can say which of too many may go.
        owed = _unscored(held if len(held) >= MOST_HELD else [], scored)
        return owed | {best.number: offices if is_unknown else offices & set(best.lacks)}

    @property
    def _best(self) -> Candidate:
        return self.row(self.best_checkpoint)

    @property
    def _earlier_best(self) -> Candidate | None:
        return self.row(self.rival) if self.rival and self.rival < self.best_checkpoint else None

    def _placed(self, best: Candidate, rival: Candidate | None) -> Self:
        return replace(self, best_checkpoint=best.number, rival=rival.number if rival else None)

    def _undoubted(self) -> Self:
        return replace(self, doubt=0, heeds_doubt=False)

    def _holding(self, number: int) -> Self:
        held = [*(each for each in self.held if each != number), number]
        while len(held) > MOST_HELD:
            inner = (
                self.row(x) for x in held if x not in (number, self.best_checkpoint, min(held))
            )
            defeats = {x.number: sum(x.gives_way_to(self.row(n)) for n in held) for x in inner}
            if not any(defeats.values()):
                break
            held.remove(max(defeats, key=defeats.__getitem__))
        return replace(self, held=tuple(held)) if number else self

    def _holding_best(self, voters: int) -> Self:
        """Holds a best that most have scored, if it had none to beat or its release held none."""
        best = self._best
        is_chosen = best.joined_by(dict.fromkeys(best.lacks, Sums(0, 1))).speaks_for(voters)
        return self._holding(best.number) if is_chosen and not self.held else self

    def _against_base(self) -> Self:
        """Goes back to the base, which offices may have scored only after the best was chosen."""
        rise = rise_between(self.row(0), self._best, len(self._best.scores))  # by its own scorers
        return replace(self, best_checkpoint=0) if rise and rise.nats > rise.chance else self

    def _best_of_held(self, scored: Candidate, voters: int) -> Self:
        """Makes a held checkpoint the best again, if this one falls further short of it."""
        best, most = self.best_checkpoint, rise_between(self._best, scored, voters)
        if most is None:
            return self
        for each in (x for x in self.held if x < scored.number and x != self.best_checkpoint):
            rise = rise_between(self.row(each), scored, voters)
            if rise and rise.nats > max(0, most.nats):
                best, most = each, rise
        return replace(self, best_checkpoint=best, rival=None if self.rival == best else self.rival)

    def _judged(self, scored: Candidate, voters: int) -> Self:
        """Sets it against the best and the rival."""
        best, new, earlier = self._best, self.row(scored.number), self._earlier_best
        if new.number == best.number and earlier and rise_between(earlier, scored, voters):
            return self._placed(earlier, None)._judged(scored, voters)  # most check a few's choice
        if new.number == best.number or not (best.number or best.scores):
            return replace(self, best_checkpoint=new.number, rise=0)

        contest = self._contest(scored, voters)
        best, rise = contest.best, contest.rise
        # Offices that came after the best can still compare with no training at all.
        if rise is None and (over_base := rise_between(self.row(0), scored, voters)):
            if over_base.nats > 0:
                rise = over_base
            elif not best.number:
                return replace(self._placed(new, best), judged=new.number, rise=0)
        if _is_no_worse(best, scored, voters) and (rise is None or rise.nats <= 0):
            return self._with_new_best(contest, new, voters)
        if rise is None:
            return self._with_doubt(contest, scored, voters)
        ranking = replace(self._placed(best, contest.rival), judged=new.number)
        return replace(ranking, rise=rise.nats, chance=rise.chance, is_early=rise.is_early)

    def _contest(self, scored: Candidate, voters: int) -> Contest:
        """The rival takes the best's place if this one falls further short of it."""
        best, rise = self._best, rise_between(self._best, scored, voters)
        if self.rival is None:
            return Contest(best, rise=rise)
        rival = self.row(self.rival)
        over_rival = rise_between(rival, scored, voters) if rival.number < scored.number else None
        if over_rival is None or (rise and over_rival <= rise):
            return Contest(best, rival, rise, over_rival)
        # Uncompared, only a few's choice gives way, and only to one that beats this one.
        is_ruin = over_rival.nats > max(DIVERGED_NATS, 2 * over_rival.chance)
        goes_back = is_ruin or (rival.number < best.number and over_rival.nats > 0)
        if rise or not best.number or (goes_back and best.number not in self.held):
            return Contest(best=rival, rival=best, rise=over_rival, over_rival=rise)
        return Contest(best, rival, over_rival if is_ruin else None, over_rival)

    def _with_new_best(self, contest: Contest, new: Candidate, voters: int) -> Self:
        best, rival = contest.best, contest.rival
        if not new.speaks_for(voters):
            return replace(self._placed(new, best if best.speaks_for(voters) else rival), rise=0)
        is_strong = rival and (rival.speaks_for(voters) or contest.has_unbeaten_rival)
        stays = is_strong and not contest.over_rival
        return replace(self._placed(new, rival if stays else None), judged=new.number, rise=0)

    def _with_doubt(self, contest: Contest, scored: Candidate, voters: int) -> Self:
        """Too few can compare it with the best, so it may only become the rival."""
        best, rival, new = contest.best, contest.rival, self.row(scored.number)
        beats_rival = contest.over_rival is not None and contest.over_rival.nats <= 0
        has_more_scores = rival is not None and len(new.scores) > len(rival.scores)
        if rival is None or beats_rival or (has_more_scores and not contest.has_unbeaten_rival):
            rival = new
        doubt = median_low(rises_between(best.scores, scored.scores) or [0])
        is_clear = doubt > FINAL_NATS and doubt > chance_between(best, scored)
        heeds = is_clear and _may_go_back(best, scored, voters)
        return replace(self._placed(best, rival), doubt=doubt, heeds_doubt=heeds)


def _is_no_worse(best: Candidate, scored: Candidate, voters: int) -> bool:
    """Applies rule 2."""
    rises = rises_between(best.scores, scored.scores)
    scorers = len(best.scores) + (len(best.lacks) if best.number else 0)
    return len(rises) >= most_of(min(scorers, voters)) and median_high(rises) <= 0


def _unscored(rows: list[Candidate], scored: Candidate) -> dict[int, set[str]]:
    earlier = (each for each in rows if each.number < scored.number)
    return {each.number: scored.scores.keys() - each.scores.keys() for each in earlier}


def _may_go_back(best: Candidate, after: Candidate, voters: int) -> bool:
    """Tells whether a few offices' scores are enough to go back to the best.

    Their own best may only be from before the others' turn.
    """
    few = after.worse_for(best, FINAL_NATS)
    if best.speaks_for(voters):
        return after.has_kept_up(best, few)
    return after.steps_since(best, few) >= NEARLY_ALL * after.steps_since(best, after.steps)
