"""Measures, within an evaluation, whether the model recites this office's prose.

Chats are left out, since their answers are taught on purpose. Each stage runs only if the counts
so far could still show recital, so a sound model mostly costs one micro-batch.
"""

from collections.abc import Callable, Iterator
from itertools import islice
from typing import Any

import numpy as np
import torch
from torch import Tensor

from splitlap.learning.blocks import NO_LOSS
from splitlap.learning.head import Head
from splitlap.learning.marking import Marker
from splitlap.learning.recital import Counter, Guessed
from splitlap.protocol.marks import Recital
from splitlap.protocol.recital import RECITED_BATCHES, recites
from splitlap.records.dataset import Scored, Snapshot, held_out_batch

Asked = Iterator[tuple[Marker, Scored]]  # each marker has its outputs before the next is drawn


class Guesses(Marker):
    """Notes for each label of one micro-batch whether it is ranked first, or the base's loss."""

    @torch.no_grad()
    def add(self, output: Tensor, labels: Tensor, opens: Tensor, owners: Tensor) -> None:
        labelled = labels != NO_LOSS
        asked = output[labelled], labels[labelled]
        found = self._head.loss(*asked)[0] if self.of_base else self._head.ranks_first(*asked)
        self.found = found.new_zeros(labels.shape).index_put_((labelled,), found)


class RecitalCheck:
    counts: Recital | None = None

    def __init__(
        self, head: Head, snapshot: Snapshot, spell: Callable[[int], str | None], passes: int
    ) -> None:
        """The model has had so many `passes` over this office's text, at least."""
        self._head, self._snapshot, self._passes = head, snapshot, passes
        self._counter = Counter(spell, snapshot.prose_ids, is_taught_once=passes == 1)

    def batches(self) -> Asked:
        snapshot, taught, unseen = self._snapshot, _Sample(self._head), _Sample(self._head)

        def counts() -> Recital:
            return self._counter.count(taught.rows, unseen.rows)

        for done, (batch, opens) in enumerate(islice(snapshot.prose(), RECITED_BATCHES), 1):
            yield from taught.add(Scored(batch, opens, np.zeros_like(opens, int)))
            so_far = counts()
            if done >= self._passes and not (so_far.passages.given or recites(so_far)):
                break
        if recites(counts()):
            yield from taught.ask_base()
        if recites(counts()):
            held_out = (held_out_batch(snapshot, at) for at in range(snapshot.held_out))
            for each in islice((x for x in held_out if not x.opens.any(1).all()), RECITED_BATCHES):
                yield from unseen.add(each)
            yield from unseen.ask_base()
        self.counts = counts() if taught.rows else None


class _Sample:
    def __init__(self, head: Head) -> None:
        self._head, self._batches = head, list[Scored]()
        self.rows: list[Guessed] = []

    def add(self, text: Scored) -> Asked:
        yield (guesses := Guesses(self._head)), text
        self._batches.append(text)
        for inputs, labels, opens, own in zip(
            *text.batch, text.opens, _by_token(guesses, text), strict=True
        ):
            is_learnt = [False, *((labels != NO_LOSS) & ~opens.any()).tolist()]
            self.rows.append(Guessed([*inputs.tolist(), max(0, int(labels[-1]))], is_learnt, own))

    def ask_base(self) -> Asked:
        by_base = []
        for text in self._batches:
            guesses = Guesses(self._head)
            guesses.of_base = True
            yield guesses, text
            by_base += _by_token(guesses, text)
        self.rows = [x._replace(base_losses=own) for x, own in zip(self.rows, by_base, strict=True)]


def _by_token(guesses: Guesses, text: Scored) -> list[list[Any]]:
    """A trip may be shorter or longer than its sequences, and predicts no first token."""
    more = text.opens.shape[1] - guesses.found.shape[1]
    return torch.constant_pad_nd(guesses.found, (1, more)).tolist()
