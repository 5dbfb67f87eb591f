"""Chooses what an office teaches in a round: its *lesson*.

1. It has only chats that the office has vouched for: see `records/vouching.py`. Each trip and each
   check shows their *doubt*: the odds that the model fails to give their answers. A chat that has
   not been seen is in doubt.
2. A chat's chance to be in the lesson is `COMPANY` times its doubt. So wherever labels are noisy,
   the right ones still outnumber the wrong.
3. Any doubt may be out of date. So none is below the share of its kind that the check found wrong.
4. An answer is learnt by the steps that have it. So the worst kinds repeat their answers
   until they fill `SHORT_LESSON` micro-batches. Nothing else holds the other kinds, so those share
   as much room, and equally: a few facts would be lost among many labels.
5. A kind that is mostly wrong is taught `FACT_PASSES` times, however large it is, or it would be
   left to a round of its own. A number may take dozens of passes. So each lesson repeats the worst
   kinds twice as often as the last, while most of one is wrong or the loss falls quickly.
6. A second wording in one step adds little, and takes another office's place there. So an answer's
   chats are spread evenly, and beyond `FACT_PASSES` it has no more than the lesson has steps.
7. An office with nothing wrong only keeps others company. An answer is held by far fewer steps
   than teach it, so that lesson is a `REMINDER` as long. But it lacks no answer.

`passes.py` may allow fewer. The record holds digests of chats, and no text. See journal/lessons.md
and journal/steps-of-a-round.md.
"""

from collections import Counter
from collections.abc import Mapping, Sequence
from contextlib import suppress
from itertools import chain
from pathlib import Path

import numpy as np
from msgspec import Struct, field
from msgspec.structs import replace
from numpy.typing import NDArray

from splitlap.client.passes import Passes
from splitlap.client.policy import passes_in
from splitlap.protocol.answers import Count
from splitlap.protocol.marks import Marks
from splitlap.protocol.rounds import FACT_PASSES, SHORT_LESSON
from splitlap.records.dataset import ChatTable, Indices, Scored
from splitlap.storage.files import encode_sealed, read_sealed, write_file

LESSONS = "lessons.json"  # in a job's folder
COMPANY = 4
REMINDER = 1 / 4
LEAST_DOUBT = 1e-3
QUICK_FALL = 0.9  # of the loss, in one round
FILLED = 3 / 4  # of a short lesson's micro-batches, since whole chats leave gaps

Shares = NDArray[np.float64]


class Lesson(Struct):
    batches: list[list[int]] = []  # the keys of each one's chats
    repeats: int = 0  # by rule 5
    loss: float = 0  # in the check before it

    @property
    def passes(self) -> int:
        """The most copies that it has of one chat."""
        return max(Counter(chain(*self.batches)).values(), default=0)


class Record(Struct):
    snapshot: str = ""  # its digest
    doubts: dict[int, float] = {}  # by key
    planned: Lesson | None = None  # at the last check
    round: int = 0  # the last that it began
    lesson: Lesson = field(default_factory=Lesson)  # of that round. A number keeps its meaning
    repeated: set[int] = set()  # the keys of all that its lessons have had
    rounds: set[int] = set()  # of those lessons


class Lessons:
    def __init__(self, digest: str = "", job_folder: Path | None = None) -> None:
        self._path, self._record = job_folder and job_folder / LESSONS, Record(digest)
        self.passes = passes_in(job_folder) if job_folder else Passes()
        with suppress(OSError, ValueError):
            if self._path and (kept := read_sealed(self._path, Record)).snapshot == digest:
                self._record = kept

    def note(self, chats: ChatTable, doubts: Mapping[int, float]) -> None:
        """Applies rule 1, for these examples."""
        for example, doubt in doubts.items():
            if chats.is_vouched[example]:
                self._record.doubts[int(chats.keys[example])] = round(doubt, 3)

    def suspects(self, chats: ChatTable, but: Sequence[int], with_right: bool = False) -> list[int]:
        """Lists the vouched examples that were wrong when they were last seen.

        `with_right`, the other vouched ones follow, and those that are most in doubt first.
        """
        doubts = self._doubts(chats)
        is_wrong = doubts == 1
        is_listed = chats.is_vouched & (is_wrong | with_right)
        is_listed[list(but)] = False
        order = np.lexsort([-doubts, ~is_wrong])
        return [*order[is_listed[order]].tolist()]

    def plan(self, chats: ChatTable, checked: Mapping[int, float], marks: Marks) -> Marks:
        """Makes the next lesson after a check that found these doubts, and adds it to the marks."""
        self.note(chats, checked)
        last, loss = self._record.lesson, Count.of(marks).loss
        wrong = _wrong_share_of_kinds(chats.kinds, checked)
        lacks_a_kind = bool(wrong.max(initial=0) >= 1 / 2)
        is_worth_more = lacks_a_kind or loss < QUICK_FALL * last.loss
        fewest = FACT_PASSES if lacks_a_kind else 1
        repeats = max(fewest, 2 * last.repeats if is_worth_more else last.repeats)
        most = self.passes.for_lesson(self.passes.next_round)
        lesson = Lesson(self._choose(chats, wrong, repeats, most), repeats, loss)
        self._record.planned = lesson
        self._keep()
        return replace(marks, lesson=len(lesson.batches), lacks_a_kind=lacks_a_kind)

    def begin(self, chats: ChatTable, round_: int, has_sent_some: bool) -> None:
        record = self._record
        if record.round == round_:
            return
        most = self.passes.for_lesson(round_)
        # One that has sent some has lost its record of which chats those were.
        if has_sent_some or round_ > self.passes.last_round:
            record.lesson = Lesson()
        elif record.planned and 0 < record.planned.passes <= most:  # its terms may have changed
            record.lesson = record.planned
        else:
            record.lesson = Lesson(self._choose(chats, np.zeros(len(chats)), 1, most))
        if not has_sent_some:
            record.rounds.add(round_)
            record.repeated.update(*record.lesson.batches)
        self.passes.note_lesson(round_, record.lesson.passes)
        record.round, record.planned = round_, None
        self._keep()

    def may_have_had(self, chats: ChatTable) -> NDArray[np.bool_]:
        """Marks the examples that a round has repeated, or all if one is not on its record."""
        if self.passes.rounds - self._record.rounds:
            return np.ones(len(chats), bool)
        return np.isin(chats.keys, np.array([*self._record.repeated], np.int64))

    def batch(self, chats: ChatTable, index: int) -> Scored:
        """One that the lesson lacks is empty."""
        lesson = self._record.lesson.batches
        return chats.packed(chats.find(lesson[index]) if index < len(lesson) else [])

    def _choose(self, chats: ChatTable, wrong: Shares, repeats: int, most: int) -> list[list[int]]:
        doubts, kinds = self._doubts(chats), chats.kinds
        least = np.maximum(wrong, LEAST_DOUBT)
        chances = np.where(chats.is_vouched, np.minimum(1, COMPANY * np.maximum(doubts, least)), 0)
        is_lacking, sizes = wrong >= 1 / 2, chances * chats.lengths
        is_seen = chats.is_vouched & (np.isfinite(doubts) | is_lacking)
        is_worst = is_seen & (2 * wrong > wrong.max(initial=0))
        tokens = chats.micro_batch * chats.width
        room = FILLED * SHORT_LESSON * tokens
        chances[is_worst] *= max(repeats, room / max(1e-9, sizes[is_worst].sum()))
        others = is_seen & ~is_worst
        of_kinds = np.bincount(kinds[others], sizes[others])
        each = room / max(1, np.count_nonzero(of_kinds))
        chances[others] *= np.maximum(1, each / of_kinds[kinds[others]])
        steps = max(SHORT_LESSON, FACT_PASSES * sizes[is_lacking].sum() / tokens)
        chances = np.minimum(chances, np.maximum(FACT_PASSES, steps / chats.sharing))
        fewest = SHORT_LESSON
        if (doubts[chats.is_vouched] < 1).all():
            whole = np.minimum(FACT_PASSES, SHORT_LESSON / chats.sharing)
            chances = REMINDER * np.maximum(chances, np.where(chats.is_vouched, whole, 0))
            fewest = int(REMINDER * SHORT_LESSON)
        chances = np.minimum(chances, most)

        draws = np.random.default_rng(self._record.round)
        copies = (chances + draws.random(len(chats))).astype(int)
        examples = np.repeat(np.arange(len(chats)), copies)
        examples = examples[_spread(examples, draws)]
        order = examples[_spread(chats.answers[examples], draws)].tolist()
        batches = chats.in_batches(order)
        if len(batches) < FILLED * fewest:
            batches = chats.in_batches(order, fewest)
        return [chats.keys[each].tolist() for each in batches]

    def _doubts(self, chats: ChatTable) -> Shares:
        return np.array([self._record.doubts.get(key, np.inf) for key in chats.keys.tolist()])

    def _keep(self) -> None:
        with suppress(OSError):  # without it, the next lesson is only longer
            if self._path:
                write_file(self._path, encode_sealed(self._record))


def _spread(groups: Indices, draws: np.random.Generator) -> Indices:
    """Returns an order in which each group's members stand at equal gaps, and keep their own."""
    sizes, together = np.bincount(groups), np.argsort(groups, kind="stable")
    own = groups[together]
    nth = np.arange(len(groups)) - (sizes.cumsum() - sizes)[own]
    return together[np.argsort((nth + draws.random(len(sizes))[own]) / sizes[own])]


def _wrong_share_of_kinds(kinds: Indices, checked: Mapping[int, float]) -> Shares:
    """Returns rule 3's share, for each example."""
    seen, count = kinds[list(checked)], kinds.max(initial=0) + 1
    wrong = np.bincount(seen, [each == 1 for each in checked.values()], count)
    return np.divide(wrong, np.maximum(1, np.bincount(seen, minlength=count)))[kinds]
