"""Measures, within an evaluation, whether the model recites this office's prose.

Chats are left out, since their answers are taught on purpose. Each stage runs only if the counts
so far could still show recital, so a sound model mostly costs one micro-batch.
"""

from collections.abc import Callable, Iterator
from typing import Any

import torch
from torch import Tensor

from splitlap.learning.blocks import NO_LOSS
from splitlap.learning.head import Head
from splitlap.learning.marking import Marker
from splitlap.learning.recital import Guessed, Sample
from splitlap.protocol.marks import Recital
from splitlap.protocol.recital import recites
from splitlap.records.dataset import Indices, Scored, Snapshot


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
        self._head, self._snapshot = head, snapshot
        self._sample = Sample(spell, snapshot.has_elsewhere, passes)

    def batches(self) -> Iterator[tuple[Marker, Scored]]:
        """Each marker has its outputs before the next is drawn."""
        sample, drawn, by_base = self._sample, list[Scored](), []
        for text in (Scored(*each) for each in self._snapshot.own_prose()):
            yield (guesses := Guesses(self._head)), text
            drawn.append(text)
            sample.add(map(_guessed, *text.batch, text.owners, _by_token(guesses, text)))
            if not sample.wants_more:
                break
        if recites(sample.counts()):
            for text in drawn:
                guesses = Guesses(self._head)
                guesses.of_base = True
                yield guesses, text
                by_base += _by_token(guesses, text)
            sample.add_base(by_base)
        self.counts = sample.counts() if drawn else None


def _guessed(inputs: Indices, labels: Indices, owners: Indices, by_model: list[bool]) -> Guessed:
    return Guessed([*inputs.tolist(), max(0, int(labels[-1]))], [0, *owners.tolist()], by_model)


def _by_token(guesses: Guesses, text: Scored) -> list[list[Any]]:
    """A trip may be shorter or longer than its sequences, and predicts no first token."""
    more = text.opens.shape[1] - guesses.found.shape[1]
    return torch.constant_pad_nd(guesses.found, (1, more)).tolist()
