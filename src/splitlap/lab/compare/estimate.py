"""A checkpoint's held-out loss, from no more text than it takes to compare it with the target."""

import math
from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

Sums = NDArray[np.float64]  # each sequence's loss
Counts = NDArray[np.int64]  # each sequence's labelled tokens

SEQUENCES_A_ROUND = 32
CERTAIN = 4  # standard errors


def mean_loss(sums: Sums, counts: Counts) -> float | None:
    """None if it is not finite."""
    loss = float(sums.sum() / counts.sum())
    return loss if math.isfinite(loss) else None


def estimate_loss(
    score: Callable[[slice], Sums], reference: Sums, counts: Counts, target: float | None
) -> tuple[float | None, float]:
    """The loss on all the sequences, which are in a random order, and its standard error.

    Hard text is hard for every checkpoint, so the difference from `reference`, another checkpoint's
    losses, varies far less than the loss does.
    """
    known, sums = mean_loss(reference, counts), np.empty(0)
    while True:
        sums = np.append(sums, score(slice(len(sums), len(sums) + SEQUENCES_A_ROUND)))
        read = len(sums)
        if read == len(counts) or not np.isfinite(sums).all():
            return mean_loss(sums, counts), 0
        if known is None:
            continue
        differences, tokens = sums - reference[:read], counts[:read]
        difference = differences.sum() / tokens.sum()
        spread = (differences - difference * tokens).std(ddof=1) / tokens.mean()
        error = float(spread * math.sqrt(1 / read - 1 / len(counts)))
        if target is None or abs(known + difference - target) > CERTAIN * error:
            return float(known + difference), error
