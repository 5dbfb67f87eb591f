"""The interval of a gain, on documents whose true gain is known."""

import numpy as np
import pytest

from splitlap.operator.evaluate.gain import interval

TRUE_GAIN = 0.3


def sample(draws, sizes):
    documents = np.repeat(np.arange(len(sizes)), sizes)
    own = draws.normal(TRUE_GAIN, 0.4, len(sizes))
    return own[documents] + draws.normal(0, 1, len(documents)), documents


@pytest.mark.parametrize("documents", [10, 40, 200])
def test_the_interval_holds_the_true_gain_as_often_as_it_says(documents):
    draws = np.random.default_rng(documents)
    sizes = (1 + draws.lognormal(5, 0.8, documents).astype(int) for _ in range(500))
    found = [*filter(None, (interval(*sample(draws, each)) for each in sizes))]
    assert len(found) > 300
    assert 0.92 <= np.mean([low <= TRUE_GAIN <= high for low, high in found]) <= 0.99


@pytest.mark.parametrize("sizes", [[11] * 32, [5000] * 4, [20_000] + [50] * 30])
def test_few_tokens_or_few_documents_give_no_interval(sizes):
    assert interval(*sample(np.random.default_rng(0), sizes)) is None
