"""The share of the rate that is left as a job goes on."""

import math

from splitlap.job import Train


def schedule(train: Train, progress: float) -> float:
    """None ends at zero, so that text which arrives after the expected end still counts."""
    progress = min(1.0, max(0.0, progress))
    if train.schedule == "linear":
        return min(1.0, max(0.02, (1 - progress) / 0.8))
    if train.schedule == "cosine":
        return 0.55 + 0.45 * math.cos(math.pi * progress)
    return 1.0
