"""One evaluation at an office: its held-out text, its test text, and its chats.

One that scores no held-out text scores a micro-batch that it teaches, which can only show a ruin.
Rated answers have no loss to go by, so one that teaches nothing else scores some public prose.
"""

import hashlib
from collections.abc import Callable, Container, Iterator
from functools import cache
from pathlib import Path

import numpy as np
from msgspec.structs import replace
from torch import Tensor

from splitlap.client.answer_check import AnswerCheck
from splitlap.client.recital_check import RecitalCheck
from splitlap.job import Train
from splitlap.learning.blocks import NO_LOSS
from splitlap.learning.head import Head
from splitlap.learning.marking import Marker, figure_tokens
from splitlap.learning.rehearsal import as_prose
from splitlap.learning.tokenizer import ModelTokenizer
from splitlap.protocol import messages as m
from splitlap.protocol.answers import CHECKED_BATCHES
from splitlap.protocol.ledger import place
from splitlap.protocol.marks import OfficeMarks, Preferences, TaughtScore
from splitlap.records.dataset import (
    FixedText,
    Scored,
    Snapshot,
    chats_of,
    held_out_batch,
    held_out_feedback,
    other_batch,
)

WORST_LOSS = 1e15


def texts_to_score(
    train: Train, snapshot: Snapshot, test: FixedText, split: str, public: Scored | None = None
) -> m.Texts:
    taught = _digest(_taught_batch(train, snapshot, test, public))
    return m.Texts(test.batches + bool(taught), test.digest, split, taught, checks_recital=True)


def public_prose(train: Train, model_folder: Path) -> Scored:
    """Makes one micro-batch of everyday English, which no office teaches."""
    ids = as_prose(model_folder, slice(None))
    rows = np.resize(ids, (train.micro_batch, min(len(ids), train.length + 1))).astype(np.int64)
    inputs, labels = rows[:, :-1], rows[:, 1:]
    return Scored((inputs, labels), np.zeros(labels.shape, bool), np.zeros_like(labels))


def figures_of(model_folder: Path) -> frozenset[int]:
    return figure_tokens(ModelTokenizer(model_folder).stock.get_vocab())


def speller_of(model_folder: Path) -> Callable[[int], str | None]:
    """Loads the tokenizer only when it is first asked."""
    tokenizer = cache(lambda: ModelTokenizer(model_folder).backend)
    return lambda token: tokenizer().id_to_token(token)


def with_chats(texts: m.Texts, snapshot: Snapshot) -> m.Texts:
    """A large folder's chats and feedback may come with any of its parts."""
    chats, feedback = chats_of(snapshot), snapshot.held_out_feedback
    batches, digest = (CHECKED_BATCHES, chats.digest) if chats.roll or len(chats) else (0, "")
    return replace(texts, chat_batches=batches, chats_digest=digest, feedback_batches=feedback)


def _taught_batch(
    train: Train, snapshot: Snapshot, test: FixedText, public: Scored | None
) -> Scored | None:
    """Finds the first micro-batch that still has text, unless other text takes its place."""
    has_other = train.scored_batches and (snapshot.held_out or test.batches >= train.tested_batches)
    if has_other or not snapshot.manifest.spans:
        return None
    account = snapshot.account(1)
    batches = (other_batch(snapshot, place(account.per_epoch, x)[1]) for x in account.due(1))
    plain = (each._replace(feedback=None) for each in batches if (each.batch[1] != NO_LOSS).any())
    return next(plain, public)


def _digest(scored: Scored | None) -> str:
    """Tells two texts apart. It is too short to single out a guess at the text."""
    return hashlib.sha256(repr(scored.batch[1].tolist()).encode()).hexdigest()[:4] if scored else ""


class Scoring:
    rates = False  # whether feedback is scored too
    has_taught_all = False  # of its text
    check: AnswerCheck | None = None
    feedback = Preferences()
    recital: RecitalCheck | None = None
    sent: m.HeldOutActivation | None = None  # the last. A like order begins with that again
    result: m.Score | None = None  # in case its server no longer waited for it

    def __init__(
        self,
        order: m.Evaluate,
        shared: Tensor,
        head: Head,
        train: Train,
        snapshot: Snapshot,
        test: FixedText,
        texts: m.Texts,
        figures: Container[int],
        public: Scored | None = None,
    ) -> None:
        self.order = order
        self.shared = shared  # stays, though newer checkpoints may come meanwhile
        self._held_out = Marker(head, "", figures)
        self._test = Marker(head, test.digest, figures)
        is_due = texts.taught_digest and order.with_test
        self._sample = _taught_batch(train, snapshot, test, public) if is_due else None
        self._snapshot, self._texts = snapshot, texts
        self._taught = Marker(head)
        self._knows_kinds = bool(snapshot.manifest.spans)  # release 0.1.0 marked no chat
        every = self._batches(train, snapshot, test)
        self.batches = (x for x in every if not order.is_check or x[1].opens.any())

    def goes_on(self, order: m.Evaluate, snapshot: Snapshot, texts: m.Texts, rates: bool) -> bool:
        census = self.result and self.result.marks.census
        if order.is_check and census and census.has_more:  # a like order is for its next piece
            return False
        is_same_text = snapshot is self._snapshot and texts == self._texts
        return order.goes_on_from(self.order) and is_same_text and rates == self.rates

    def _batches(
        self, train: Train, snapshot: Snapshot, test: FixedText
    ) -> Iterator[tuple[Marker, Scored]]:
        for index in range(min(snapshot.held_out, train.scored_batches)):
            yield self._held_out, held_out_batch(snapshot, index)
        for index in range(
            min(snapshot.held_out_feedback, train.scored_batches) if self.rates else 0
        ):
            yield self._held_out, held_out_feedback(snapshot, index)
        if self._sample:
            yield self._taught, self._sample
        for index in range(min(test.batches, train.tested_batches) if self.order.with_test else 0):
            yield self._test, test.batch(index)
        if self.check:
            room = CHECKED_BATCHES - (self.recital.chat_batches if self.recital else 0)
            yield from self.check.piece(room, self.has_taught_all)
        if self.recital:
            yield from self.recital.batches()

    def score(self) -> m.Score:
        held_out, tokens = self._held_out, self._taught.tokens
        answers, census = self.check.report() if self.check else (None, None)
        marks = OfficeMarks(
            held_out.marks() if self._knows_kinds else None,
            self._test.marks(),
            TaughtScore(_loss(self._taught), tokens, _digest(self._sample)) if tokens else None,
            answers,
            self.feedback if self.feedback.kinds() else None,
            self.recital.counts if self.recital else None,
            census,
        )
        if self.order.is_check:  # the loss of a part of the text could be compared with nothing
            return m.Score(0, 0, self.order.number, replace(marks, taught=None, feedback=None))
        return m.Score(_loss(held_out), held_out.tokens, self.order.number, marks)

    def overflowed(self, marker: Marker) -> m.Score:
        marker.loss, marker.tokens = WORST_LOSS, max(1, marker.tokens)
        return self.score()


def _loss(marker: Marker) -> float:
    loss = min(WORST_LOSS, marker.loss)  # in this order, for a NaN
    return max(0.0, loss)  # that of certain answers can round below 0, which servers refuse
