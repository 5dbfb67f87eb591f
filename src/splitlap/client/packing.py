"""Chooses the held-out documents, and packs documents end to end into sequences.

Documents are ordered by a hash of their tokens, so neither the names nor the order of the files
change the result.
"""

import hashlib
import os
from array import array
from collections.abc import Iterable, Iterator
from typing import IO

import numpy as np
from numpy.typing import NDArray

from splitlap.client.tokenising import NO_LOSS, Tokens

Indices = NDArray[np.int64]

HELD_OUT_SHARE = 0.05
HELD_OUT_CAP = 2**17  # tokens; more would not sharpen the measurement
TOKEN_BYTES = 4
WRITE_BYTES = 2**22


class Spool:
    """Tokenised documents in a scratch file. Only a few numbers for each stay in memory."""

    def __init__(self, file: IO[bytes], documents: Iterable[Tokens]) -> None:
        hashes, lengths = bytearray(), array("q")
        for tokens in documents:
            content = tokens.astype("<u4", copy=False).tobytes()
            file.write(content)
            hashes += hashlib.sha256(content).digest()[:8]
            lengths.append(len(tokens))
        file.flush()
        self._file = file
        self.hashes = np.frombuffer(hashes, "<u8")
        self.lengths = np.frombuffer(lengths, np.int64)
        self._starts = np.cumsum(self.lengths) - self.lengths

    def read(self, document: int) -> bytes:
        size, offset = self.lengths[document] * TOKEN_BYTES, self._starts[document] * TOKEN_BYTES
        return os.pread(self._file.fileno(), size, offset)


def split_held_out(spool: Spool) -> tuple[Indices, Indices]:
    """The documents to train on and those to hold out. Copies of a document stay together."""
    _, group = np.unique(spool.hashes, return_inverse=True)
    sizes = np.bincount(group, weights=spool.lengths)
    share = HELD_OUT_SHARE * sizes.sum()
    room, shortest = min(share, HELD_OUT_CAP), sizes.min()
    held = np.zeros(len(sizes), bool)
    for candidate, size in enumerate(sizes):
        if room < shortest:
            break
        if size <= room:
            held[candidate] = True
            room -= size
    if len(sizes) > 1 and not held.any() and shortest <= max(share, HELD_OUT_CAP):
        held[sizes.argmin()] = True
    order = np.argsort(group, kind="stable")
    return order[~held[group[order]]], order[held[group[order]]]


def pack(spool: Spool, documents: Indices, length: int, end_of_text: int) -> Iterator[Tokens]:
    """Yields tables of sequences of `length` + 1 tokens: inputs are [:-1] and labels are [1:].

    Each sequence starts with the last token of the one before, so every token is predicted
    exactly once. One with nothing to predict (it lies inside a long prompt) is left out.
    """
    filler = np.array([end_of_text | NO_LOSS], "<u4").tobytes()
    stream = bytearray(filler)
    for document in documents:
        stream += spool.read(document)
        if len(stream) >= WRITE_BYTES:
            yield _take_sequences(stream, length)
    stream += filler * (-(len(stream) // TOKEN_BYTES - 1) % length)
    yield _take_sequences(stream, length)


def _take_sequences(stream: bytearray, length: int) -> Tokens:
    tokens = np.frombuffer(bytes(stream), "<u4")
    used = (len(tokens) - 1) // length * length
    del stream[: used * TOKEN_BYTES]
    labels = tokens[1 : used + 1].reshape(-1, length)
    sequences: Tokens = np.column_stack([tokens[:used:length], labels])
    return sequences[(labels < NO_LOSS).any(axis=1)]
