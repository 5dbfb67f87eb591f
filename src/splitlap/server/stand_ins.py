"""Pulls the model back to what each idle office left it predicting on that office's anchors.

Few anchors run in a version, so most are drawn from the offices that the model has lately drifted
from. They have equal weights, since unbiased ones pull back too weakly. See journal/crew.md.
"""

from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future
from itertools import accumulate, takewhile, tee
from math import ceil
from random import Random

from msgspec.structs import replace
from torch import Tensor

from splitlap.protocol.shard.effects import Anchor, StandIn
from splitlap.protocol.tier_messages import Close
from splitlap.server.lanes import Lanes
from splitlap.server.roll_call import RollCall
from splitlap.server.worker import Done, Item, Task

EXPLORING = 0.1  # of the draws, shared equally
FEWEST = 3  # anchors in a version, unless they weigh less than a trip
LEAST_DRIFT = 1e-3

Named = tuple[str, Anchor]  # with its office


class StandIns:
    """Use it from the thread that steps the server block."""

    def __init__(
        self,
        lanes: Lanes,
        item: Callable[[str, bytes], Item],
        seed: int,
        sum_over_tier: Callable[[list[float]], list[float]],
        is_draining: Callable[[], bool] = lambda: False,
    ) -> None:
        """While the tier drains, as for a server that must stop, only what a step needs is run."""
        self._sum_over_tier, self._is_draining = sum_over_tier, is_draining
        self._lanes, self._item, self._random = lanes, item, Random(seed)
        self._drifts: dict[str, float] = {}  # by office: its anchors' squared gradient
        self._offices: set[str] = set()
        self._age = 0  # versions since another office fell idle
        self._roll = RollCall(list)

    def gradients(self, idle: Sequence[StandIn], weights: Tensor, close: Close) -> Iterator[Tensor]:
        """Yields the weighted gradients that join this version."""
        self._roll = RollCall(self._sum_over_tier if close.calls_roll else list)
        offices = {each.office for each in idle}
        self._age, self._offices = self._age + 1 if offices <= self._offices else 0, offices
        new = [(each.office, x) for each in idle for x in each.anchors if not x.target]
        self._fix_targets(self._until_draining(new), weights)
        self._age *= not new
        if close.probes and self._age.bit_count() == 1:  # an answer can go within four steps
            for _ in self._pull(idle, weights):
                if self._is_draining():
                    break
        total, unknown = sum(each.weight for each in idle), max(self._drifts.values(), default=1)
        odds = [x.weight * (self._drifts.get(x.office, unknown) + LEAST_DRIFT) for x in idle]
        if close.pools_anchors:  # or an office would get at most its own server's share
            self._roll.wait_for_all()
            total, all_odds, everyone = self._sum_over_tier([total, sum(odds), len(idle)])
            if idle:
                total *= (1 - EXPLORING) * sum(odds) / all_odds + EXPLORING * len(idle) / everyone
        if idle:
            count = min(ceil(FEWEST * total), max(FEWEST, close.anchors))
            for gradient in self._pull(list(self._draw(idle, odds, count)), weights):
                yield gradient * (total / count)
        self._roll.wait_for_all()

    def _until_draining(self, anchors: Iterable[Named]) -> Iterator[Named]:
        return takewhile(lambda _: not self._is_draining(), anchors)

    def _fix_targets(self, anchors: Iterable[Named], weights: Tensor) -> None:
        new, again = tee(each for each in anchors if not each[1].target)
        for done, (_, anchor) in zip(self._run(new, weights), again, strict=True):
            anchor.target = done.outcomes[0].payload

    def _draw(self, idle: Sequence[StandIn], odds: list[float], count: int) -> Iterator[StandIn]:
        scale, phase, drawn = (1 - EXPLORING) / sum(odds), self._random.random(), 0
        edges = accumulate(scale * each + EXPLORING / len(odds) for each in odds)
        for each, edge in zip(idle, edges, strict=True):
            while drawn < count and drawn + phase < edge * count:
                drawn += 1
                yield each

    def _pull(self, drawn: Sequence[StandIn], weights: Tensor) -> Iterator[Tensor]:
        """Runs one anchor for each, and notes how far the model has drifted from it."""
        anchors = [(each.office, self._random.choice(each.anchors)) for each in drawn]
        self._fix_targets(anchors, weights)
        for each, done in zip(drawn, self._run(anchors, weights), strict=True):
            if done.gradient is not None:
                drift = done.length**2
                self._drifts[each.office] = (self._drifts.get(each.office, drift) + drift) / 2
                yield done.gradient

    def _run(self, anchors: Iterable[Named], weights: Tensor) -> Iterator[Done]:
        """Has no more under way than there are lanes, since each holds a whole gradient."""
        running: list[Future[Done]] = []
        for office, anchor in anchors:
            item = self._item(office, anchor.activation)
            item = replace(item, mask=anchor.mask, output=anchor.target, weight=1)
            task = Task("anchor" if anchor.target else "target", [item])
            running.append(self._lanes.submit(task, weights))
            if len(running) >= self._lanes.count:
                yield self._roll.result(running.pop(0))
        while running:
            yield self._roll.result(running.pop(0))
