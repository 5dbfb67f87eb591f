"""The loss on a folder's text, and which of its names and passages a model completes.

One pass gives all three. A model completes a stretch of text, when asked with all that comes before
it, exactly if each of the stretch's tokens is the one that it ranks first.
"""

import re
from bisect import bisect_right
from collections.abc import Iterator
from itertools import accumulate
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from tokenizers.decoders import DecodeStream

from splitlap.learning.recital import Guessed, given_passages
from splitlap.learning.tokenizer import QUESTION, ModelTokenizer
from splitlap.records.dataset import IGNORED_LABEL, Batch
from splitlap.records.documents import Privacy
from splitlap.records.names import Kind, Span, names_in

CACHED_ROWS = 8  # of logits, whose softmax then never goes to memory
LEAST_CONTEXT = 4  # tokens
SHOWN_CONTEXT = 80  # characters


class Row(NamedTuple):
    inputs: NDArray[np.int64]
    labels: NDArray[np.int64]
    documents: NDArray[np.int64]  # that each label is from


def each_chat(batch: Batch, owners: NDArray[np.int64], opens: NDArray[np.bool_]) -> Iterator[Row]:
    """Cuts a batch of one sequence where each chat begins. Prose stays whole.

    A sequence of nothing but repeated lines has no loss, and gives no row.
    """
    cuts = 1 + np.flatnonzero(opens[0, 1:])
    rows = map(Row, *(np.split(each[0], cuts) for each in (*batch, owners)))
    return (row for row in rows if (row.labels != IGNORED_LABEL).any())


class Sequence:
    """A sequence of prose or one chat, as ids and as text."""

    def __init__(self, row: Row, held_out: bool, tokenizer: ModelTokenizer) -> None:
        inputs, labels = torch.from_numpy(row.inputs), torch.from_numpy(row.labels)
        self.documents = row.documents[row.labels != IGNORED_LABEL].tolist()
        end = int((labels != IGNORED_LABEL).nonzero().max()) + 1
        self.owners = [0, *np.where(row.labels == IGNORED_LABEL, 0, row.documents)[:end].tolist()]
        self.inputs, self.labels, self.held_out = inputs[:end], labels[:end], held_out
        self.ids = torch.cat([self.inputs, self.labels[-1:]])
        stream, backend = DecodeStream(), tokenizer.stock.backend_tokenizer
        pieces = [stream.step(backend, token) or "" for token in self.ids.tolist()]
        pieces = ["\n" if piece in tokenizer.controls else piece for piece in pieces]
        self.text, self.starts = "".join(pieces), [0, *accumulate(map(len, pieces))]

    def tokens(self, start: int, end: int) -> slice:
        """Those that hold these characters. The first tokens of a character have no text."""
        first = self.starts.index(self.starts[bisect_right(self.starts, start) - 1])
        return slice(first, bisect_right(self.starts, end - 1))

    def before(self, token: int) -> str:
        return self.text[: self.starts[token]][-SHOWN_CONTEXT:]


class Reading(NamedTuple):
    losses: list[float]  # of each token that has one
    guessed: list[bool]  # for each of the sequence's ids


class Name(NamedTuple):
    text: str
    kind: str
    sequence: int
    tokens: slice  # the part that the model must give


@torch.no_grad()
def read(model: Any, sequence: Sequence) -> Reading:
    ids, labels = sequence.ids.to(model.device), sequence.labels.to(model.device)
    logits = model(input_ids=ids[None, :-1], use_cache=False).logits[0]
    pieces = zip(logits.split(CACHED_ROWS), labels.split(CACHED_ROWS), strict=True)
    losses = torch.cat([torch.nn.functional.cross_entropy(*x, reduction="none") for x in pieces])
    guessed = (logits.amax(1) == logits.gather(1, ids[1:, None])[:, 0]).tolist()
    return Reading(losses[labels != IGNORED_LABEL].tolist(), [False, *guessed])


def find_names(
    sequences: list[Sequence], tokenizer: ModelTokenizer, privacy: Privacy, scratch: Path
) -> list[Name]:
    """Each place where a name or number cannot be copied from the text before it."""
    texts, frame = [each.text for each in sequences], tokenizer.render([QUESTION])
    found = names_in(texts, privacy, scratch)
    names = []
    for index, (sequence, spans) in enumerate(zip(sequences, found, strict=True)):
        for span in spans:
            start, text = _asked_from(sequence.text, span), sequence.text[span.start : span.end]
            tokens, asked = sequence.tokens(start, span.end), sequence.text[start : span.end]
            is_given = asked.lower() in (frame + sequence.text[:start]).lower()
            if tokens.start >= LEAST_CONTEXT and not is_given and span.kind != Kind.TOWN:
                names.append(Name(text, span.kind.value, index, tokens))
    return names


def _asked_from(text: str, span: Span) -> int:
    """Whoever is curious about a person may know their first name."""
    first = re.compile(r"\S+\s+(?=\S)").match(text, span.start, span.end)
    return first.end() if first and span.kind == Kind.PERSON else span.start


def passages(sequence: Sequence, reading: Reading) -> Iterator[tuple[int, str]]:
    """Each long run of learnt tokens that the model gives, but for copies of the text before it."""
    for run in given_passages(guessed(sequence, reading)):
        yield (
            run.start,
            sequence.text[sequence.starts[run.start] : sequence.starts[run.stop]].strip(),
        )


def guessed(sequence: Sequence, reading: Reading) -> Guessed:
    return Guessed(sequence.ids.tolist(), sequence.owners, reading.guessed)


def loss_by_token(sequence: Sequence, reading: Reading) -> list[float]:
    losses = iter(reading.losses)
    return [0, *(0 if label == IGNORED_LABEL else next(losses) for label in sequence.labels)]
