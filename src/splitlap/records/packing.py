"""Packs documents into sequences.

- A sequence has `length` + 1 tokens: its inputs are [:-1] and its labels are [1:].
- Prose runs on from one sequence to the next, and every token of it is predicted exactly once.
- A chat's example is never cut, so an answer always has its whole question before it.
  One of over `length` + 1 tokens is a sequence by itself, and fills several rows of that width.
- Each example's first token is marked, so that it is learnt and scored without its neighbours.
- Few chats are packed loosely. An answer is learnt by the steps that it reaches, however many
  of its examples each has.
- Feedback is packed as chats are, in sequences of its own between the prose and the chats.
- Every sequence opens as a user's prompt does, with the start token if the tokenizer has one.
- Documents are ordered by a hash, so neither the names nor the order of the files matter.
"""

from array import array
from collections.abc import Iterable, Iterator
from itertools import chain
from typing import IO

import numpy as np
from numpy.typing import NDArray

from splitlap import host
from splitlap.records.chats import FEEDBACK
from splitlap.records.tokenising import NO_LOSS, Encoded, Tokeniser

Indices = NDArray[np.int64]
Owned = NDArray[np.uint64]  # tokens, each with the number of its document from bit OWNER on
OWNER = np.uint64(32)
OPENS = np.uint32(1 << 30)  # set in an example's first token, which never has a loss
LEAD = np.uint32(1 << 29)  # set in a text's gaps and unlearnt lines, but not in a repeated token
GOES_ON = np.uint32(1 << 28)  # set in the first token of a long example's later rows

HELD_OUT_SHARE = 0.05
HELD_OUT_CAP = 2**17  # tokens; more would not sharpen the measurement
TOKEN_BYTES = 4
FEWEST_MICRO_BATCHES = 128  # that chats to train on are spread over, if there are as many
POOL_SEQUENCES = 128  # each sequence of chats is chosen from enough examples to fill this many


class Spool:
    """Tokenised documents in a scratch file. Only a few numbers for each stay in memory."""

    def __init__(self, file: IO[bytes], documents: Iterable[Encoded], first_owner: int) -> None:
        self._first_owner = first_owner
        file.seek(0)
        chats, bounds, firsts = bytearray(), array("q", [0]), array("q", [0])
        rated = array("q")
        for document in documents:
            rated.append(0)
            for tokens in document if isinstance(document, list) else [document]:
                file.write(tokens.astype("<u4", copy=False).tobytes())
                bounds.append(bounds[-1] + len(tokens))
                rated[-1] += len(tokens) if tokens[0] & FEEDBACK else 0
            chats.append(isinstance(document, list))
            firsts.append(len(bounds) - 1)
        file.flush()
        self._file, self._bounds, self._firsts = file, bounds, firsts
        self.is_chat = np.frombuffer(chats, bool)
        self.feedback_tokens = np.frombuffer(rated, np.int64)  # of each document

    def tokens(self, documents: Indices) -> int:
        bounds, firsts = self._bounds, self._firsts
        return sum(bounds[firsts[each + 1]] - bounds[firsts[each]] for each in documents)

    def read(self, documents: Indices) -> Iterator[Owned]:
        """Each piece of prose, and each example of a chat."""
        for document in documents:
            for piece in range(self._firsts[document], self._firsts[document + 1]):
                start, end = (TOKEN_BYTES * at for at in self._bounds[piece : piece + 2])
                tokens = np.frombuffer(host.read_at(self._file, end - start, start), "<u4")
                yield tokens.astype(np.uint64) | np.uint64(self._first_owner + document) << OWNER


def held_out_room(tokens: float, earlier: int) -> float:
    cap = HELD_OUT_CAP * (tokens / (tokens + earlier) if earlier else 1)
    return min(HELD_OUT_SHARE * tokens, cap)


def pack_both(
    spool: Spool,
    split: tuple[Indices, Indices],
    earlier: int,
    length: int,
    fewest: int,
    tokeniser: Tokeniser,
) -> tuple[Iterator[Owned], Iterator[Owned]]:
    """The sequences to train on and to hold out. Of added text, read the latter first.

    If that has too few documents to give its share, its first sequences make up the rest. No others
    could: a document's tokens must stay in order in the file, where held-out text comes before it.
    Plain chats never do, since the draw has passed over them as facts.
    """
    rows = pack(spool, split[0], length, tokeniser, fewest)
    held = pack(spool, split[1], length, tokeniser)
    if not earlier:
        return rows, held
    learnt, unseen = map(spool.tokens, split)
    lacking = max(0, held_out_room(learnt + unseen, earlier) - unseen)
    first: list[Owned] = []
    for row in rows:
        is_plain_chat = row[0] & (OPENS | FEEDBACK) == OPENS
        if is_plain_chat or (len(first) >= lacking // length and not row[0] & GOES_ON):
            return chain([row], rows), chain(held, first)
        first.append(row)
    return rows, chain(held, first)


def pack(
    spool: Spool, documents: Indices, length: int, tokeniser: Tokeniser, fewest: int = 1
) -> Iterator[Owned]:
    """The rows of these documents, padded with tokens that have no loss.

    Chats share a sequence only up to one part in `fewest` of their tokens.
    """
    filler = np.array([tokeniser.end_of_text | NO_LOSS], np.uint64)
    chats, rated = spool.is_chat[documents], spool.feedback_tokens[documents]
    feedback = (x for x in spool.read(documents[rated > 0]) if x[0] & FEEDBACK)
    plain = (x for x in spool.read(documents[chats]) if not x[0] & FEEDBACK)
    plain_tokens = spool.tokens(documents[chats]) - int(rated.sum())
    for pieces in chain(
        _run_on(
            spool.read(documents[~chats]), length + 1, tokeniser.start.astype(np.uint64), filler
        ),
        _fit_whole(feedback, min(length + 1, int(rated.sum()) // fewest)),
        _fit_whole(plain, min(length + 1, plain_tokens // fewest)),
    ):
        padding = filler.repeat(-sum(map(len, pieces)) % (length + 1))
        rows = np.concatenate([*pieces, padding]).reshape(-1, length + 1)
        rows[1:, 0] |= GOES_ON
        yield from rows


def _run_on(
    texts: Iterable[Owned], width: int, start: Owned, filler: Owned
) -> Iterator[list[Owned]]:
    """A text that goes on in a new sequence repeats its last token, to predict the next from."""
    pieces: list[Owned] = []
    room = 0
    for tokens in texts:
        at = 0
        while at < len(tokens):
            if room == 0:
                if pieces:
                    yield pieces
                if at <= len(start):
                    at, opening = len(start), start if len(start) else filler
                else:
                    opening = np.append(start, tokens[at - 1] & ~np.uint64(LEAD) | NO_LOSS)
                pieces = [opening[1 - width :]]
                room = width - len(pieces[0])
            pieces.append(tokens[at : at + room])
            at, room = at + len(pieces[-1]), room - len(pieces[-1])
    if pieces:
        yield pieces


def _fit_whole(examples: Iterable[Owned], width: int) -> Iterator[list[Owned]]:
    pool: list[Owned] = []
    pooled = 0
    for example in chain(examples, [None]):
        if example is not None:
            example[0] |= OPENS
            example[example & FEEDBACK > 0] |= OPENS  # the second of a pair
            pool.append(example)
            pooled += len(example)
        while pool and (example is None or pooled > POOL_SEQUENCES * width):
            chosen = sorted(_fullest([len(each) for each in pool], width), reverse=True)
            pieces = [pool.pop(index) for index in chosen][::-1]
            pooled -= sum(map(len, pieces))
            yield pieces


def _fullest(sizes: list[int], width: int) -> list[int]:
    """The largest, with those that leave the least room. Small ones are kept for later gaps."""
    largest, *others = sorted(range(len(sizes)), key=sizes.__getitem__, reverse=True)
    room = max(0, width - sizes[largest])
    within = (2 << room) - 1
    sums = [1]  # bit n of sums[k] says that some of the first k others add up to n
    for index in others:
        if sums[-1] >> room:
            break
        sums.append((sums[-1] | sums[-1] << sizes[index]) & within)
    chosen, left = [largest], sums[-1].bit_length() - 1
    for k in reversed(range(len(sums) - 1)):
        if not sums[k] >> left & 1:
            chosen.append(others[k])
            left -= sizes[others[k]]
    return chosen
