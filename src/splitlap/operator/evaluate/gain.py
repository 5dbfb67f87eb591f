"""How sure a gain is that was measured on a sample of documents."""

import math
from collections.abc import Sequence

import numpy as np

from splitlap.protocol.intervals import FEWEST_DOCUMENTS, student

FEWEST_TOKENS = 1000


def interval(gains: Sequence[float], families: Sequence[int]) -> tuple[float, float] | None:
    """Bounds the mean gain of a token in other such documents, or is None for too few.

    Each token has a gain and a family of documents. A family's tokens move together, so families
    are the units: this is the jackknife over them. A long one among short ones counts as few.
    """
    _, owners, sizes = np.unique(families, return_inverse=True, return_counts=True)
    effective = len(gains) ** 2 / np.square(sizes).sum()
    if len(gains) < FEWEST_TOKENS or effective < FEWEST_DOCUMENTS:
        return None
    sums = np.bincount(owners, gains)
    without_each = (sums.sum() - sums) / (len(gains) - sizes)
    margin = student(float(effective) - 1) * math.sqrt((len(sizes) - 1) * without_each.var())
    mean = float(np.mean(gains))
    return mean - margin, mean + margin
