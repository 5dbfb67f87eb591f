"""Turns shares into whole numbers of draws, for the leader and the shards alike."""

from collections.abc import Iterator, Mapping
from itertools import accumulate


def spread(rates: Mapping[str, float], offset: float) -> Iterator[str]:
    """Yields each name as often as its rate, rounded up or down, and so are all of them together.

    Over offsets that are even from 0 to 1, the mean is the rate.
    """
    for name, edge in zip(rates, accumulate(rates.values()), strict=True):
        while offset < edge:
            offset += 1
            yield name
