"""95% intervals of means over documents. A document's items move together, so it is the unit."""

from math import sqrt
from statistics import NormalDist

from splitlap.protocol.marks import Totals

CONFIDENCE = 0.95
FEWEST_DOCUMENTS = 5
_Z = NormalDist().inv_cdf((1 + CONFIDENCE) / 2)


def mean_interval(totals: Totals) -> tuple[float, float] | None:
    """Bounds a ratio estimate by its cluster-robust variance, or is None for too few documents."""
    if (documents := _effective(totals)) < FEWEST_DOCUMENTS:
        return None
    mean = totals.mean
    residuals = max(0, totals.xx - 2 * mean * totals.xn + mean**2 * totals.nn)
    margin = student(documents - 1) * sqrt(residuals * documents / (documents - 1)) / totals.n
    return max(0, mean - margin), mean + margin


def share_interval(totals: Totals) -> tuple[float, float]:
    """Bounds a share as if each document's items were all alike."""
    return wilson(min(1, totals.mean), _effective(totals))


def wilson(share: float, trials: float) -> tuple[float, float]:
    slack = _Z**2 / trials
    centre, margin = share + slack / 2, sqrt(slack * share * (1 - share) + slack**2 / 4)
    low, high = (centre - margin) / (1 + slack), (centre + margin) / (1 + slack)
    return max(0, min(share, low)), min(1, max(share, high))


def student(freedom: float) -> float:
    """Approximates Student's two-sided quantile (Cornish-Fisher), within 2% from 4 degrees on."""
    return _Z + (_Z**3 + _Z) / 4 / freedom + (5 * _Z**5 + 16 * _Z**3 + 3 * _Z) / 96 / freedom**2


def _effective(totals: Totals) -> float:
    """Counts the documents by Kish's rule, so that a long one among short ones is few."""
    return totals.n**2 / totals.nn
