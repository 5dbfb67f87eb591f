"""A fixed sample of the chats that an office teaches, on which it counts its right answers.

Held-out chats cannot stand in: a small office has few or none, and where each fact has its own
question, they ask for what nobody taught. Few chats are taught loosely packed, so the sample is
packed anew, to make few trips.
"""

from collections import Counter
from collections.abc import Iterator
from itertools import islice, pairwise

import numpy as np

from splitlap.records.batches import ID_BITS, IGNORED_LABEL, Snapshot
from splitlap.records.fixed_text import Scored
from splitlap.records.packing import OPENS
from splitlap.records.snapshot_file import shuffled
from splitlap.records.tokenising import NO_LOSS, Tokens

MOST_EXAMPLES, MOST_COMPARED = 128, 8192


def chat_sample(snapshot: Snapshot, most_batches: int) -> list[Scored]:
    size, width = snapshot.recipe.micro_batch, snapshot.recipe.sequence_length + 1
    rows: list[Tokens] = []
    for example in islice(_examples(snapshot), MOST_EXAMPLES):
        fitting = [at for at, row in enumerate(rows) if len(row) + len(example) <= width]
        if fitting:
            rows[fitting[0]] = np.append(rows[fitting[0]], example)
        elif len(rows) < most_batches * size:
            rows.append(example)
    return [_scored(rows[at : at + size], size) for at in range(0, len(rows), size)]


def repeated_answers(snapshot: Snapshot) -> set[tuple[int, ...]]:
    """Finds the answers that it teaches more than once, which therefore are not free-form."""
    counts = Counter[tuple[int, ...]]()
    for example in islice(_examples(snapshot), MOST_COMPARED):
        turns = np.split(example, np.flatnonzero(np.diff(example < NO_LOSS)) + 1)
        counts.update(tuple((each & ID_BITS).tolist()) for each in turns if each[0] < NO_LOSS)
    return {answer for answer, count in counts.items() if count > 1}


def answers_in(scored: Scored) -> Iterator[tuple[int, ...]]:
    for labels in scored.batch[1]:
        runs = np.split(labels, np.flatnonzero(np.diff(labels == IGNORED_LABEL)) + 1)
        yield from (tuple(each.tolist()) for each in runs if each[0] != IGNORED_LABEL)


def _examples(snapshot: Snapshot) -> Iterator[Tokens]:
    """Gives each example that still has an answer, in an order that no job's seed changes."""
    bounds: list[tuple[int, int]] = []
    for part in snapshot.manifest.training, *snapshot.manifest.later:
        edges = [*part.firsts.tolist(), part.start + part.sequences][-part.chats - 1 :]
        bounds += pairwise(edges)
    for at in shuffled(0, len(bounds), 0, 0):
        tokens = snapshot.rows[slice(*bounds[at])].reshape(-1)
        for example in np.split(tokens, np.flatnonzero(tokens & OPENS))[1:]:
            labelled = np.flatnonzero(example < NO_LOSS)
            if len(labelled):
                yield example[: labelled[-1] + 1]


def _scored(rows: list[Tokens], size: int) -> Scored:
    tokens = np.full((size, max(map(len, rows))), NO_LOSS)
    for padded, row in zip(tokens, rows, strict=False):
        padded[: len(row)] = row
    ids, opens = (tokens & ID_BITS).astype(np.int64), (tokens[:, :-1] & OPENS).astype(bool)
    labels = np.where(tokens[:, 1:] < NO_LOSS, ids[:, 1:], IGNORED_LABEL)
    return Scored((ids[:, :-1], labels), opens, opens.cumsum().reshape(opens.shape))
