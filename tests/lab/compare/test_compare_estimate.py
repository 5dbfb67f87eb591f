"""A checkpoint reads only as much held-out text as its distance from the target calls for."""

import numpy as np
import pytest

from splitlap.lab.compare.estimate import estimate_loss, mean_loss

DRAWS = np.random.default_rng(1)
COUNTS = DRAWS.integers(64, 129, 256)
REFERENCE = COUNTS * DRAWS.normal(4, 0.5, 256)
TARGET = mean_loss(REFERENCE, COUNTS) + 0.003


def checkpoint(above_target, seed=0):
    sums = REFERENCE + COUNTS * np.random.default_rng(seed).normal(0, 0.03, 256)
    return sums + COUNTS * (TARGET + above_target - mean_loss(sums, COUNTS))


def estimate(sums, reference=REFERENCE):
    asked = []

    def score(part):
        asked.extend(sums[part])
        return sums[part]

    return *estimate_loss(score, reference, COUNTS, TARGET), len(asked)


def test_a_checkpoint_far_from_the_target_reads_little():
    loss, error, read = estimate(checkpoint(0.1))
    assert (read, loss) == (32, pytest.approx(TARGET + 0.1, abs=4 * error))
    assert error == pytest.approx(0.03 / 32**0.5, rel=0.4)


def test_one_at_the_target_reads_everything_and_is_exact():
    assert estimate(checkpoint(1e-5)) == (pytest.approx(TARGET + 1e-5, abs=1e-9), 0, 256)


@pytest.mark.parametrize("distance", [-0.01, -0.002, 0.002, 0.01])
def test_the_estimate_is_on_the_true_side_of_the_target(distance):
    for seed in range(100):
        assert (estimate(checkpoint(distance, seed))[0] - TARGET) * distance > 0


def test_losses_that_are_not_finite():
    broken = np.full(256, np.nan)
    assert estimate(broken) == (None, 0, 32)
    assert estimate(checkpoint(0.1), broken) == (pytest.approx(TARGET + 0.1), 0, 256)
