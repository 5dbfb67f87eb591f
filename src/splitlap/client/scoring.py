"""One evaluation at an office: its held-out micro-batches, and then those of its test text."""

from collections.abc import Iterator

from torch import Tensor

from splitlap.job import Train
from splitlap.learning.head import Head
from splitlap.learning.marking import Marker
from splitlap.protocol import messages as m
from splitlap.protocol.marks import OfficeMarks
from splitlap.records.fixed_text import FixedText, Scored, held_out_batch
from splitlap.records.snapshot import Snapshot

WORST_LOSS = 1e15


class Scoring:
    def __init__(
        self,
        order: m.Evaluate,
        shared: Tensor,
        head: Head,
        train: Train,
        snapshot: Snapshot,
        test: FixedText,
    ) -> None:
        self.order = order
        self.shared = shared  # stays, though newer checkpoints may come meanwhile
        self._held_out, self._test = Marker(head), Marker(head, test.digest)
        self._knows_kinds = bool(snapshot.manifest.spans)  # release 0.1.0 marked no chat
        self.batches = self._batches(train, snapshot, test)

    def _batches(
        self, train: Train, snapshot: Snapshot, test: FixedText
    ) -> Iterator[tuple[Marker, Scored]]:
        for index in range(min(snapshot.held_out, train.scored_batches)):
            yield self._held_out, held_out_batch(snapshot, index)
        for index in range(min(test.batches, train.tested_batches) * self.order.with_test):
            yield self._test, test.batch(index)

    def score(self) -> m.Score:
        held_out = self._held_out
        loss = min(WORST_LOSS, held_out.loss)  # in this order, for a NaN
        loss = max(0.0, loss)  # that of certain answers can round below 0, which servers refuse
        marks = OfficeMarks(held_out.marks() if self._knows_kinds else None, self._test.marks())
        return m.Score(loss, held_out.tokens, self.order.number, marks)

    def overflowed(self, marker: Marker) -> m.Score:
        marker.loss, marker.tokens = WORST_LOSS, max(1, marker.tokens)
        return self.score()
