"""An office's check of its chats on one checkpoint. A large office's takes several evaluations.

1. It asks a sample of the vouched chats, then the other vouched ones, and then the rest.
2. Beyond `SAMPLED_BATCHES` it asks only what could change its state or its lesson.
3. An evaluation has room for one *piece*. The census says whether more is worth asking, and the
   leader may then order another on the same weights: see `leader/checking.py`.
4. An office that still has text to teach keeps its first piece short, since the weights move on.
   That goes beyond the sample only for vouched chats that were wrong when they were last seen.
"""

from collections.abc import Iterator
from itertools import chain

from msgspec.structs import replace

from splitlap.client.lessons import Lessons
from splitlap.learning.head import Head
from splitlap.learning.marking import Marker, doubts_of
from splitlap.protocol import messages as m
from splitlap.protocol.ledger import EARLIER
from splitlap.protocol.marks import Census, Marks
from splitlap.records.dataset import Scored, Snapshot, chats_of

SAMPLED_BATCHES = 12


class AnswerCheck:
    def __init__(self, order: m.Evaluate, snapshot: Snapshot, head: Head, lessons: Lessons) -> None:
        self._block, self._snapshot, self._head = order.block, snapshot, head
        self._lessons, self._chats = lessons, chats_of(snapshot)
        self._sample, self._sampled = self._chats.sample(SAMPLED_BATCHES), Marker(head)
        self._doubts: dict[int, float] = {}  # of those beyond the sample
        self._asked = 0  # micro-batches
        self._has_reported = False

    def serves(self, order: m.Evaluate, snapshot: Snapshot) -> bool:
        return order.block == self._block != EARLIER and snapshot is self._snapshot

    def piece(self, room: int, has_taught_all: bool) -> Iterator[tuple[Marker, Scored]]:
        """Each marker has its outputs before the next is drawn."""
        chats, end = self._chats, self._asked + room
        for examples in self._sample[self._asked :]:
            yield self._sampled, chats.packed(examples)
            self._asked += 1
        is_thorough = has_taught_all or self._has_reported
        rest = self._unasked(is_thorough)[: room * chats.places]
        for examples in chats.in_batches(rest)[: end - self._asked]:
            is_due = self._could_matter(examples[0]) if is_thorough else self._recurs(examples[0])
            if self._asked >= SAMPLED_BATCHES and not is_due:
                return
            yield (marker := Marker(self._head)), chats.packed(examples)
            self._doubts |= doubts_of(marker.answers)
            self._asked += 1

    def _unasked(self, is_thorough: bool) -> list[int]:
        vouched = self._lessons.suspects(self._chats, [*chain(*self._sample)], is_thorough)
        return [x for x in (*vouched, *self._chats.others_to_judge()) if x not in self._doubts]

    def _could_matter(self, example: int) -> bool:
        """Applies rule 2. Where most of the sample is wrong, a lesson has every chat anyway."""
        if self._chats.is_vouched[example]:
            return 2 * self._missed < len(self._sampled.answers)
        return not self._missed and 1 not in self._doubts.values()

    def _recurs(self, example: int) -> bool:
        """Applies rule 4."""
        return bool(self._chats.is_vouched[example]) and not self._missed

    @property
    def _missed(self) -> int:
        return sum(not answer.is_right for answer in self._sampled.answers)

    def report(self) -> tuple[Marks | None, Census | None]:
        """Returns the sample's marks, with the lesson that follows from them, and the census."""
        self._has_reported = True
        return self._with_lesson(self._sampled.marks()), self._census()

    def _with_lesson(self, marks: Marks | None) -> Marks | None:
        if not marks or self._block == EARLIER:
            return marks
        chats, sample = self._chats, self._sampled.answers
        self._lessons.note(chats, self._doubts)
        others = self._lessons.suspects(chats, [each.owner for each in sample])  # asked or not
        marks = replace(marks, near_misses=0, missed=self._missed, others_missed=len(others))
        return self._lessons.plan(chats, doubts_of(sample), marks)

    def _census(self) -> Census | None:
        chats, doubts = self._chats, doubts_of(self._sampled.answers) | self._doubts
        if not (chats.roll or len(chats)):
            return None
        unasked = self._unasked(is_thorough=True)
        has_more = bool(unasked) and self._could_matter(unasked[0])
        return chats.census({example: doubt < 1 for example, doubt in doubts.items()}, has_more)
