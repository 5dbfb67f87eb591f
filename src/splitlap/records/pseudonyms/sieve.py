"""Chooses the words that the detector reads to the end, after its first layers have seen them all.

Most words of edited prose are plainly no names by then, and the others have taken in their context.
Notes in shorthand have few such words, and are read whole. See journal/sieve.md.
"""

from collections.abc import Sequence
from functools import cache
from itertools import compress
from pathlib import Path

import numpy as np
from numpy.typing import NDArray
from torch import Tensor

from splitlap.records.pseudonyms import words

# benchmarks/pseudonyms/sieve.py fits this to the states after so many layers.
SIEVE, SIEVED_AFTER = Path(__file__).with_name("sieve.npy"), 2
LEAST_LOG_ODDS = -0.85  # that the whole model would give the word any tag
LEAST_USE, MOST_ENTITY = 0.35, 0.5
MOST_SHARE = 1 / 2  # to leave out fewer words would save little
ONLY_BESIDE_NAMES = words.NEVER | words.PUBLIC_BODIES  # the rules hardly heed their tags elsewhere


def worth_reading(
    text: str, starts: Sequence[int], states: NDArray[np.float64]
) -> NDArray[np.bool_]:
    """Tells for each word, with its start and its states, if it or a neighbour may be a name."""
    is_likely = states @ _weights()[:-1] + _weights()[-1] > LEAST_LOG_ODDS
    found = zip((words.WORD.match(text, start) for start in starts), is_likely, strict=True)
    may_be = np.array([word is not None and _may_be_name(word[0], own) for word, own in found])
    is_near: NDArray[np.bool_] = np.convolve(may_be, [True] * 3)[1:-1]
    return is_near if is_near.mean() <= MOST_SHARE else np.ones_like(is_near)


def is_unsettled(text: str, starts: Sequence[int], entity: Tensor, used_as_name: Tensor) -> bool:
    """Whether only the probe takes an ordinary word for a name. That needs all of its context."""
    is_disputed = ((used_as_name > LEAST_USE) & (entity < MOST_ENTITY)).tolist()
    disputed = (words.WORD.match(text, start) for start in compress(starts, is_disputed))
    keys = (words.fold(word[0]) for word in disputed if word and word[0].istitle())
    return any(words.is_common(key) and _may_be_name(key, is_likely=True) for key in keys)


def _may_be_name(word: str, is_likely: bool) -> bool:
    if len(key := words.fold(word)) == 1 or key in ONLY_BESIDE_NAMES:
        return False
    return is_likely or word[0].isupper() or not words.is_common(key)


@cache
def _weights() -> NDArray[np.float64]:
    weights: NDArray[np.float64] = np.load(SIEVE).astype(np.float64)
    return weights
