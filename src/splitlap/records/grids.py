"""Finds the chats that are cells of a table, such as which work an office takes in which court.

Their answers recur, as labels do, and so does each word of their questions. But no other chat
teaches one: its answer turns on two parts of the question together. So a question is a *cell* if
it can be cut in two so that each part, with another rest, has another answer. A label follows from
one part, or from words that no other question has.

Where a table has several wordings, only some cells have such neighbours. So a chat is one too if
those have its answer, and most of its words. See journal/bugs/cells-were-held-out.md.
"""

import re
from collections.abc import Iterable, Sequence
from itertools import accumulate
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitlap.records.packing import Indices


class Asked(NamedTuple):
    document: bytes
    context: int  # a hash of the messages before the question
    question: str
    said: bytes


def cells(answers: Sequence[Asked]) -> set[bytes]:
    """Returns their documents."""
    numbers = {said: at for at, said in enumerate({each.said for each in answers})}
    rows = ((at, numbers[x.said], *cut) for at, x in enumerate(answers) for cut in _cuts(x))
    owners, said, *parts = np.fromiter(rows, np.dtype((np.int64, 4))).T
    is_cell = _has_other_answers(parts[0], said) & _has_other_answers(parts[1], said)
    found = [answers[at] for at in np.unique(owners[is_cell])]
    words, given = {word for x in found for word in _words(x)}, {x.said for x in found}
    alike = ((x.document, {*_words(x)}) for x in answers if x.said in given)
    return {document for document, own in alike if 2 * len(own & words) > len(own)}


def _words(asked: Asked) -> list[int]:
    return [asked.context, *map(hash, re.findall(r"\w+", asked.question.lower()))]


def _has_other_answers(parts: Indices, said: Indices) -> NDArray[np.bool_]:
    _, firsts, kinds = np.unique(parts, return_index=True, return_inverse=True)
    return np.isin(kinds, kinds[said != said[firsts][kinds]])


def _cuts(asked: Asked) -> Iterable[tuple[int, int]]:
    """Hashes the two parts, at each gap between words."""
    words = _words(asked)
    beginnings, endings = _running(words[:-1], 1), _running(reversed(words[1:]), 2)
    return zip(beginnings, reversed(endings), strict=True)


def _running(words: Iterable[int], seed: int) -> list[int]:
    return [*accumulate(words, lambda *both: hash(both), initial=seed)][1:]
