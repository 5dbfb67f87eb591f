"""How sure a gain is that was measured on a sample of documents."""

import math
from collections.abc import Sequence
from statistics import NormalDist

import numpy as np

CONFIDENCE = 0.95
FEWEST_TOKENS, FEWEST_DOCUMENTS = 1000, 5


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
    margin = _student(effective - 1) * math.sqrt((len(sizes) - 1) * without_each.var())
    mean = float(np.mean(gains))
    return mean - margin, mean + margin


def _student(freedom: float) -> float:
    """Student's two-sided quantile by its Cornish-Fisher series: within 2% from 4 degrees on."""
    z = NormalDist().inv_cdf((1 + CONFIDENCE) / 2)
    return float(z + (z**3 + z) / 4 / freedom + (5 * z**5 + 16 * z**3 + 3 * z) / 96 / freedom**2)
