"""Chooses what an office teaches in a round: its *lesson*.

1. Each trip and each check shows the *doubt* of its chats: the odds that the model fails to give
   their fixed answers. A chat that has not been seen is in doubt.
2. A chat's chance to be in the lesson is `COMPANY` times its doubt. So wherever labels are noisy,
   the right ones still outnumber the wrong.
3. Any doubt may be out of date. So none is below the share of its kind that the check found wrong.
4. An answer is learnt by the steps that have it. So a lesson that is too small for `SHORT_LESSON`
   micro-batches repeats its fixed answers until it fills them. The worst kinds may fill as many by
   themselves, so that a few facts are not lost among many labels.
5. A number may take dozens of passes. So each lesson repeats those kinds twice as often as the
   last, while most of one is wrong or the loss falls quickly, up to `SHORT_LESSON` times.

The record holds places in the snapshot, and no text. See journal/lessons.md.
"""

from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

import numpy as np
from msgspec import Struct, field
from msgspec.structs import replace
from numpy.typing import NDArray

from splitlap.learning.marking import FREE_FORM
from splitlap.protocol.answers import QUICK_FALL, Count
from splitlap.protocol.marks import Marks
from splitlap.protocol.rounds import SHORT_LESSON
from splitlap.records.dataset import ChatTable, Scored
from splitlap.storage.files import encode_sealed, read_sealed, write_file

LESSONS = "lessons.json"  # in a job's folder
COMPANY = 4
LEAST_DOUBT = 1e-3
FILLED = 3 / 4  # of a short lesson's micro-batches, since whole chats leave gaps

Shares = NDArray[np.float64]


class Lesson(Struct):
    batches: list[list[int]] = []  # the keys of each one's chats
    repeats: int = 0  # by rule 5
    loss: float = 0  # in the check before it


class Record(Struct):
    snapshot: str = ""  # its digest
    doubts: dict[int, float] = {}  # by key
    planned: Lesson | None = None  # at the last check
    round: int = 0  # the last that it began
    lesson: Lesson = field(default_factory=Lesson)  # of that round. A number keeps its meaning


class Lessons:
    most_passes: int | None = None  # over one chat in a lesson, if the office's terms count them

    def __init__(self, digest: str = "", job_folder: Path | None = None) -> None:
        self._path, self._record = job_folder and job_folder / LESSONS, Record(digest)
        with suppress(OSError, ValueError):
            if self._path and (kept := read_sealed(self._path, Record)).snapshot == digest:
                self._record = kept

    def note(self, chats: ChatTable, doubts: Mapping[int, float]) -> None:
        """Applies rule 1, for these examples."""
        self._record.doubts.update((int(chats.keys[x]), round(own, 3)) for x, own in doubts.items())

    def plan(self, chats: ChatTable, checked: Mapping[int, float], marks: Marks) -> Marks:
        """Makes the next lesson after a check with these doubts, and adds it to the marks."""
        self.note(chats, checked)
        last, loss = self._record.lesson, Count.of(marks).loss
        wrong = _wrong_share_of_kinds(chats, checked)
        lacks_a_kind = bool(wrong.max(initial=0) >= 1 / 2)
        is_worth_more = lacks_a_kind or loss < QUICK_FALL * last.loss
        repeats = max(1, 2 * last.repeats if is_worth_more else last.repeats)
        self._record.planned = lesson = Lesson(self._choose(chats, wrong, repeats), repeats, loss)
        self._keep()
        return replace(marks, lesson=len(lesson.batches), lacks_a_kind=lacks_a_kind)

    def begin(self, chats: ChatTable, round_: int, has_sent_some: bool) -> None:
        record = self._record
        if record.round == round_:
            return
        if has_sent_some and self.most_passes:  # it has lost its record of which chats those were
            record.lesson = Lesson()
        else:
            record.lesson = record.planned or Lesson(self._choose(chats, np.zeros(len(chats)), 1))
        record.round, record.planned = round_, None
        self._keep()

    def batch(self, chats: ChatTable, index: int) -> Scored:
        """One that the lesson lacks is empty."""
        lesson = self._record.lesson.batches
        return chats.packed(chats.find(lesson[index]) if index < len(lesson) else [])

    def _choose(self, chats: ChatTable, wrong: Shares, repeats: int) -> list[list[int]]:
        doubts = np.array([self._record.doubts.get(key, np.inf) for key in chats.keys.tolist()])
        least = np.maximum(wrong, LEAST_DOUBT * (doubts >= 0))
        chances = np.minimum(1, COMPANY * np.maximum(doubts, least))
        is_fixed, sizes = np.isfinite(doubts) & (doubts != FREE_FORM), chances * chats.lengths
        is_worst = is_fixed & (2 * wrong > wrong.max(initial=0))
        room = FILLED * SHORT_LESSON * chats.micro_batch * chats.width
        of_all = (room - sizes[~is_fixed].sum()) / max(1e-9, sizes[is_fixed].sum())
        of_worst = room / max(1e-9, sizes[is_worst].sum())
        chances[is_worst] *= max(repeats, of_worst)
        chances[is_fixed & ~is_worst] *= max(1, of_all)
        chances = np.minimum(chances, min(SHORT_LESSON, self.most_passes or SHORT_LESSON))

        draws = np.random.default_rng(self._record.round)
        copies = (chances + draws.random(len(chats))).astype(int)
        examples = np.repeat(np.arange(len(chats)), copies)
        nth = np.arange(len(examples)) - (copies.cumsum() - copies)[examples]
        times = (nth + draws.random(len(chats))[examples]) / copies[examples]
        batches = chats.in_batches(examples[np.argsort(times)].tolist(), SHORT_LESSON)
        return [chats.keys[each].tolist() for each in batches]

    def _keep(self) -> None:
        with suppress(OSError):  # without it, the next lesson is only longer
            if self._path:
                write_file(self._path, encode_sealed(self._record), sync=bool(self.most_passes))


def _wrong_share_of_kinds(chats: ChatTable, checked: Mapping[int, float]) -> Shares:
    """Returns rule 3's share, for each example."""
    kinds, count = chats.kinds[list(checked)], chats.kinds.max(initial=0) + 1
    wrong = np.bincount(kinds, [each == 1 for each in checked.values()], count)
    return np.divide(wrong, np.maximum(1, np.bincount(kinds, minlength=count)))[chats.kinds]
