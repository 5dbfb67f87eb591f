"""Measures, within an evaluation, whether the model recites what this office has not vouched for.

Prose and chats are counted apart, so that neither hides the other. Chats are tried once they have
had a second pass: an answer that is right after one follows from its question, as a sum does.
Each stage runs only if the counts so far could still show recital, so a sound model mostly costs
one micro-batch.
"""

from collections.abc import Callable, Generator, Iterable, Iterator
from itertools import pairwise
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from splitlap.client.lessons import Lessons
from splitlap.learning.blocks import NO_LOSS
from splitlap.learning.head import Head
from splitlap.learning.marking import Marker
from splitlap.learning.recital import Guessed, Sample
from splitlap.protocol.marks import Recital
from splitlap.protocol.recital import RECITED_BATCHES, recites
from splitlap.records.dataset import NOBODY, Indices, Scored, Snapshot, chats_of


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
        self,
        head: Head,
        snapshot: Snapshot,
        spell: Callable[[int], str | None],
        passes: int,
        lessons: Lessons,
    ) -> None:
        """The model has had so many `passes` over this office's text, at least."""
        self._head, self._snapshot, self._spell, self._passes = head, snapshot, spell, passes
        self._chat_passes, chats = passes * snapshot.recipe.chat_epochs, chats_of(snapshot)
        self._examples = chats.unvouched()
        if self._chat_passes == 1:  # but a vouching may be taken back, and 0.5.0 asked for none
            was_repeated = lessons.may_have_had(chats)
            self._examples, self._chat_passes = [x for x in self._examples if was_repeated[x]], 2
        self.chat_batches = 2 * RECITED_BATCHES if self._examples else 0  # that it may send

    def batches(self) -> Iterator[tuple[Marker, Scored]]:
        """Each marker has its outputs before the next is drawn."""
        prose = (Scored(*each) for each in self._snapshot.own_prose())
        found = [(yield from self._tried(prose, self._passes))]
        if self.chat_batches:
            found.append((yield from self._tried(self._chats(), self._chat_passes)))
        self.counts = max(filter(None, found), key=_gravity, default=None)

    def _chats(self) -> Iterator[Scored]:
        chats = chats_of(self._snapshot)
        for examples in chats.in_batches(self._examples[: RECITED_BATCHES * chats.places]):
            text = chats.packed(examples)
            is_answer = (text.batch[1] != NO_LOSS) & (text.owners != NOBODY)
            yield text._replace(owners=np.where(is_answer, chats.documents[text.owners], 0))

    def _tried(
        self, texts: Iterable[Scored], passes: int
    ) -> Generator[tuple[Marker, Scored], None, Recital | None]:
        sample = Sample(self._spell, self._snapshot.has_elsewhere, passes)
        drawn, by_base = list[Scored](), list[list[float]]()
        for text in texts:
            yield (guesses := Guesses(self._head)), text
            drawn.append(text)
            rows = map(_guessed, *text.batch, text.owners, _by_token(guesses, text))
            sample.add(
                each for row, x in zip(rows, text.opens, strict=True) for each in _cut(row, x)
            )
            if not sample.wants_more:
                break
        if recites(sample.counts()):
            for text in drawn:
                guesses = Guesses(self._head)
                guesses.of_base = True
                yield guesses, text
                for losses, opens in zip(_by_token(guesses, text), text.opens, strict=True):
                    by_base += (losses[at] for at in _examples(opens))
            sample.add_base(by_base)
        return sample.counts() if drawn else None


def _gravity(counts: Recital) -> tuple[bool, float]:
    return recites(counts), max(counts.passages.share, counts.names.share)


def _guessed(inputs: Indices, labels: Indices, owners: Indices, by_model: list[bool]) -> Guessed:
    return Guessed([*inputs.tolist(), max(0, int(labels[-1]))], [0, *owners.tolist()], by_model)


def _examples(opens: NDArray[np.bool_]) -> list[slice]:
    """Divides a sequence into its chats, since each is read without its neighbours."""
    starts = np.flatnonzero(opens).tolist() or [0]
    return [slice(start, end) for start, end in pairwise([*starts, None])]


def _cut(row: Guessed, opens: NDArray[np.bool_]) -> list[Guessed]:
    parts = ((row.ids[at], row.documents[at], row.by_model[at]) for at in _examples(opens))
    return [Guessed(*each, is_chat=bool(opens.any())) for each in parts]


def _by_token(guesses: Guesses, text: Scored) -> list[list[Any]]:
    """A trip may be shorter or longer than its sequences, and predicts no first token."""
    more = text.opens.shape[1] - guesses.found.shape[1]
    return torch.constant_pad_nd(guesses.found, (1, more)).tolist()
