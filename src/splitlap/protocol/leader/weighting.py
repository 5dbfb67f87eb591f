"""Under a limit, gives the kinds of text that are cut short their share of the gradient back.

The data plan then lets small offices finish by the limit, while a large one sends what its link
allows. So an office's trips count by how much more slowly it gets through its text than the median
office. Only time at work counts, so one that was away is not made to dominate.

Unequal weights make a batch noisier, and do nothing for text that is like the rest. So an office
gets its weight only as far as its trips' sketches lie apart from those of all.
"""

from collections import Counter
from collections.abc import Mapping, Sequence
from operator import add
from statistics import fmean, median_high

from splitlap.protocol.ledger import Account
from splitlap.protocol.tier_messages import Sketch, Weigh

MOST_WEIGHT = 8  # over the median office's: a faulty office gains no more by claiming much text
CHANCE_TRIPS = 8  # by which a small office may be behind for no reason


class Weighting:
    def __init__(self) -> None:
        self._trips: Counter[str] = Counter()
        self._reports: Counter[str] = Counter()  # the measure of its time at work
        self._sums: dict[str, Sketch] = {}
        self._squares: Sketch = ()  # of all offices

    def count(self, sketches: Mapping[str, Sequence[Sketch]]) -> None:
        """Counts the new trips of each office at work, from a server's report."""
        self._reports.update(sketches.keys())
        for client, trips in sketches.items():
            for sketch in trips:
                self._trips[client] += 1
                self._sums[client] = _plus(self._sums.get(client, ()), sketch)
                self._squares = _plus(self._squares, tuple(each * each for each in sketch))

    def weights(self, accounts: Mapping[str, Account]) -> Weigh:
        """Computes each office's weight.

        The mean over trips is 1, so the rate keeps its meaning.
        """
        trips = self._trips
        if trips.total() <= len(trips):
            return Weigh()
        sizes = {name: each.whole_epoch for name, each in accounts.items()}
        offered = {client: sizes[client] * self._reports[client] for client in trips}
        usual = median_high(trips[client] / offered[client] for client in trips)
        weights = {}
        for client, apart in self._apartness().items():
            shortfall = usual * offered[client] / (trips[client] + CHANCE_TRIPS)
            weights[client] = 1 + min(MOST_WEIGHT - 1, max(0, shortfall - 1)) * apart
        mean = sum(weights[client] * count for client, count in trips.items()) / trips.total()
        raised = {client: round(each / mean, 2) for client, each in weights.items() if each > 1}
        return Weigh(raised, round(1 / mean, 2))

    def _apartness(self) -> dict[str, float]:
        """Rates from 0 to 1 how unlike the others each office's trips are.

        That is the squared distance of its mean from all trips', over that of a trip from its own
        office's mean, less what chance gives.
        """
        trips, total = self._trips, self._trips.total()
        counts, channels = [trips[client] for client in self._sums], []
        for squares, sums in zip(
            self._squares, zip(*self._sums.values(), strict=True), strict=True
        ):
            within = squares - sum(each * each / n for each, n in zip(sums, counts, strict=True))
            variance, centre = max(within, 1e-9) / (total - len(trips)), sum(sums) / total
            channels.append(
                [(x / n - centre) ** 2 / variance for x, n in zip(sums, counts, strict=True)]
            )
        return {
            client: min(1, max(0, fmean(distances) - 1 / trips[client]))
            for client, distances in zip(self._sums, zip(*channels, strict=True), strict=True)
        }


def _plus(total: Sketch, sketch: Sketch) -> Sketch:
    return tuple(map(add, total, sketch)) if total else sketch
