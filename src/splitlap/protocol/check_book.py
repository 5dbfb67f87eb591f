"""What each office has said of the checkpoints by its own counts, and which have said nothing."""

from collections.abc import Iterable, Mapping
from typing import Self

from msgspec import field
from msgspec.structs import replace

from splitlap.protocol import round_gains
from splitlap.protocol.answers import Check, Count, Standing, has_gained, standing, with_check
from splitlap.protocol.marks import MarkBook, OfficeMarks
from splitlap.protocol.ranking import Ranking
from splitlap.protocol.scores import Candidate


class CheckBook(Ranking, frozen=True):
    batches: int | None = None  # in each office's score
    marks: MarkBook = field(default_factory=dict)  # of the base, the best and the latest
    non_scorers: tuple[str, ...] = ()  # they hold nothing out
    checkers: tuple[str, ...] = ()  # they score taught text, for want of held-out scores
    departed: tuple[str, ...] = ()  # they have left the job, so cannot score
    checks: dict[str, tuple[Check, ...]] = field(default_factory=dict)  # by each teacher of chats
    without_rounds: tuple[str, ...] = ()  # those of them that cannot teach their chats again
    ancestors: tuple[str, ...] = ()  # the offices that taught the job's starting model
    lowest: int = 0  # the checkpoint that rounds must beat, if any: see `round_gains.py`

    @property
    def to_keep(self) -> set[int]:
        return super().to_keep | ({self.lowest} if self.lowest else set())

    @property
    def _lowest_weights(self) -> int:
        return self.row(self.lowest).same_as or self.lowest

    def before_round(self, newest: Candidate, pupils: Iterable[str]) -> Self:
        """Settles the lowest. A pupil that has not checked it could show no gain over it."""
        lowest, weights = self._lowest_weights, newest.same_as or newest.number
        can_compare = all(round_gains.check_of(self.checks.get(x, ()), lowest) for x in pupils)
        if self.lowest and can_compare and not round_gains.gains(self.checks, lowest, weights):
            return self
        return replace(self.with_row(self.table.get(newest.number, newest)), lowest=newest.number)

    def lower_than(self, weights_from: int) -> int | None:
        """Returns the lowest, if the rounds since have undone answers and gained nothing."""
        is_worse = round_gains.is_worse(self.checks, self._lowest_weights, weights_from)
        return self.lowest if self.lowest and is_worse else None

    def standings(self, weights_from: int) -> dict[str, Standing]:
        """Tells how far those weights have learnt the answers of each office that teaches chats."""
        lowest, checks = self._lowest_weights, self.checks
        in_vain = round_gains.taught_in_vain(checks, lowest) if lowest else set()
        return {x: standing(own, weights_from, x in in_vain) for x, own in checks.items()}

    def with_more_to_ask(self, weights_from: int) -> set[str]:
        """Names those whose check of those weights has a further piece."""
        checks = {x: round_gains.check_of(own, weights_from) for x, own in self.checks.items()}
        return {x for x, own in checks.items() if own and own.census and own.census.has_more}

    def mendable(self, weights_from: int) -> tuple[str, ...]:
        """Names those with most of their vouched answers wrong, if more teaching may mend that."""
        barred, standings = {*self.without_rounds, *self.departed}, self.standings(weights_from)
        wanting = (x for x, own in standings.items() if own.is_clearly_unlearnt and own.wants_round)
        return tuple(sorted(x for x in wanting if x not in barred))

    def gaining_answers(self, weights_from: int) -> set[str]:
        """Names those for which these weights have clearly more right answers than the best."""
        best = self._best.same_as or self.best_checkpoint
        return {x for x, own in self.checks.items() if has_gained(own, best, weights_from)}

    def judged_by_answers(self, checkpoint: int) -> set[str]:
        """Names those whose held-out text is mostly chats, and who vouch for some answers.

        Their loss misleads. It rises as the model grows sure of what they taught, if they hold out
        other facts, and as it learns the answers of other offices to questions like theirs.
        """
        standings, marks = self.standings(checkpoint), self.marks.get(checkpoint, {})
        vouching = (x for x, own in standings.items() if own.has_vouched)
        held_out = {x: marks[x].held_out for x in vouching if x in marks}
        return {x for x, own in held_out.items() if own and own.is_mostly_chats}

    def counted(self, checkpoint: int) -> set[str]:
        """Names those who have counted their vouched answers on that checkpoint."""
        standings = self.standings(self.row(checkpoint).same_as or checkpoint).items()
        return {x for x, own in standings if own.state != "unchecked" and own.has_vouched}

    def teachers(self, model: Candidate) -> set[str]:
        """A job may undo what its starting model knew, so that model's teachers count too."""
        return {x for x, steps in model.steps.items() if steps}.union(self.ancestors)

    def unchecked(self, model: Candidate) -> set[str]:
        """Names each office that taught those weights and has not checked them, though it can."""
        same = {model.number, model.same_as or model.number}
        standings = self.standings(model.same_as or model.number)
        heard = {x for n in same for x in (*self.row(n).scores, *self.marks.get(n, {}))}
        heard = {x for x in heard if x not in standings}
        heard |= {x for x, own in standings.items() if own.state != "unchecked"}
        taught = self.teachers(model)
        able = {*self.checkers, *standings, *(taught - model.steps.keys())}
        if self.batches:
            able |= taught.difference(self.non_scorers)
        return (taught & able) - heard

    def with_checks(
        self, weights_from: int, passes: Mapping[str, int], marks: Mapping[str, OfficeMarks]
    ) -> Self:
        pinned, checks = {self.row(x).same_as or x for x in self.to_keep}, dict(self.checks)
        for name, own in marks.items():
            if (taught := Count.of(own.answers)).answers or own.census:
                tested = Count.of(own.test)
                unseen = tested if tested.answers else Count.of(own.held_out)
                check = Check(weights_from, passes.get(name, 0), taught, unseen, own.census)
                checks[name] = with_check(checks.get(name, ()), check, pinned)
        return replace(self, checks=checks)

    def _excusing_gains(self, scored: Candidate) -> Candidate:
        """An office that is judged by its answers, and has gained some, finds it no worse."""
        excused = self.gaining_answers(scored.same_as or scored.number)
        excused &= self.judged_by_answers(scored.number) & scored.worse_for(self._best, 0)
        return scored.joined_by({name: self._best.scores[name] for name in excused})
