"""Pulls the model back to what each idle office left it predicting on that office's anchors.

An anchor's pass is like a trip's: it takes its turn on a lane, its version waits for it, and its
gradient joins only through `finish`, within the job's lag and K, and with a line in the log.

Few anchors run in a version, so most are drawn from the offices that the model has lately drifted
from. They have equal weights, since unbiased ones pull back too weakly. The rest look at each
office in turn, since an answer can go within four steps. See journal/crew.md and anchors.md.
"""

from collections import deque
from collections.abc import Collection, Iterator
from heapq import nsmallest
from itertools import accumulate, count, zip_longest
from math import ceil
from random import Random
from typing import NamedTuple

from splitlap.protocol import ledger
from splitlap.protocol import tier_messages as t
from splitlap.protocol.effects import Core
from splitlap.protocol.shard.anchors import Anchors
from splitlap.protocol.shard.collection import Collection as Merges
from splitlap.protocol.shard.effects import Anchor, AnchorPass, JoinAnchor, TargetPass
from splitlap.protocol.shard.pipeline import Pipeline
from splitlap.protocol.shard.session import Session

LOOKING = 1 / 3  # of the passes, which have `t.EXPLORING` of the weight


class Draw(NamedTuple):
    office: str
    anchor: Anchor
    weight: float  # in trips
    version: int  # that it was drawn for


class StandIns:
    def __init__(self, core: Core, anchors: Anchors, pipeline: Pipeline, merges: Merges) -> None:
        self.core, self.anchors, self.pipeline, self.merges = core, anchors, pipeline, merges
        self.held: dict[str, float] = {}  # as in the last Close
        self._teacher = pipeline.version  # the weights that give targets
        self._draws: list[Draw] = []
        self._untargeted: deque[tuple[str, Anchor]] = deque()
        self._running: list[AnchorPass | TargetPass] = []
        self._drifts: dict[str, float] = {}  # by office: its anchors' squared gradient
        self._looked_at: dict[str, int] = {}
        self._looks, self._random = count(1), Random(pipeline.version)
        self.drift = 0.0  # their mean, for the leader

    def follow(self, close: t.Close, here: Collection[Session]) -> None:
        """Draws the anchors of the version that has just opened."""
        kept, pipeline = self.anchors.kept, self.pipeline
        kept.withdraw(close.withdrawn)
        kept.call_up(close.held)
        self.anchors.drop_stale(close.held, here, self.merges.merges)
        newly_idle = close.held.keys() - (self.held.keys() - self.anchors.have_taught)
        self.anchors.have_taught.clear()
        if newly_idle:
            self._teacher = pipeline.weights_version
        self._drifts = {x: d for x, d in self._drifts.items() if x not in newly_idle}
        usable = {x: self._usable(x, x in close.pupils) for x in close.held}
        usable = {office: anchors for office, anchors in usable.items() if anchors}
        self.held = close.held
        lacking = ([(x, a) for a in own if not a.target] for x, own in usable.items())
        self._untargeted = deque(each for row in zip_longest(*lacking) for each in row if each)
        self._draws = [x for x in self._draws if x.office in usable and self._is_in_time(x.version)]
        for office, weight in self._choose({x: close.held[x] for x in usable}, close):
            anchor = self._pick(usable[office])
            self._draws.append(Draw(office, anchor, weight, pipeline.version))

    def due(self) -> int:
        """Counts the passes that would be lost if the version closed now."""
        running = (each.version for each in self._running if isinstance(each, AnchorPass))
        last = self.pipeline.version - self.pipeline.max_lag
        return [*running, *(each.version for each in self._draws)].count(last)

    def versions_in_use(self) -> set[int]:
        return {self._teacher} if self.held else set()

    def next_pass(self, is_training: bool) -> AnchorPass | TargetPass | None:
        """Starts a pass that a version needs, or else one that a later version may."""
        task = self._next_drawn()
        while task is None and is_training and self._untargeted:
            office, anchor = self._untargeted.popleft()
            task = self._target_pass(office, anchor)
        if task:
            self._running.append(task)
        return task

    def finish_target(self, task: TargetPass, target: bytes) -> None:
        self._running = [each for each in self._running if each is not task]
        task.anchor.target = target
        if sample := self.anchors.kept.samples.get(task.office):
            sample.was_used, sample.version = True, max(sample.version, task.version)

    def finish(self, task: AnchorPass, length: float | None) -> None:
        """Enforces *fresh* for an anchor. `length` is its gradient's, or None if it overflowed."""
        self._running = [each for each in self._running if each is not task]
        office, anchor, version = task.office, task.anchor, self.pipeline.version
        if not self._is_kept(office, anchor):  # its office has taught again, or taken text back
            return
        is_fresh = self._is_in_time(task.version)
        if length is None or not (is_fresh and self.anchors.is_fresh(anchor, self.merges.merges)):
            reason = "invalid" if length is None else "stale"
            self.core.log("drop_anchors", client=office, anchors=1, reason=reason)
            return
        self._drifts[office] = (self._drifts.get(office, length**2) + length**2) / 2
        self.core.emit(JoinAnchor(task.weight, version - task.version))
        self.core.log(
            "anchor",
            client=office,
            computed_at=task.version,
            applied_at=version,
            merge=self.merges.merges + 1,
            base=None if anchor.base is None else anchor.base[1],
            weight=round(task.weight, 4),
        )

    def _is_in_time(self, version: int) -> bool:
        return ledger.is_fresh(version, self.pipeline.version, self.pipeline.max_lag)

    def _is_kept(self, office: str, anchor: Anchor) -> bool:
        sample = self.anchors.kept.samples.get(office)
        return sample is not None and any(each is anchor for each in sample.anchors)

    def _usable(self, office: str, is_pupil: bool) -> list[Anchor]:
        """A pupil is teaching its chats, so only its prose is held."""
        sample, merges = self.anchors.kept.samples.get(office), self.merges.merges
        fresh = (x for x in sample.anchors if self.anchors.is_fresh(x, merges)) if sample else ()
        return [each for each in fresh if not (is_pupil and each.is_chat)]

    def _choose(self, shares: dict[str, float], close: t.Close) -> list[tuple[str, float]]:
        """Returns an office and a weight for each of the version's passes."""
        unknown, total = max(self._drifts.values(), default=1), sum(shares.values())
        drifts = {office: self._drifts.get(office, unknown) for office in shares}
        self.drift = sum(shares[x] * drifts[x] for x in shares) / total if total else 0
        if not (total and close.anchors):
            return []
        pull = close.pull * min(1, total / sum(close.held.values()))
        looks = min(len(shares), ceil(LOOKING * close.anchors))
        looked = nsmallest(looks, shares, key=lambda office: self._looked_at.get(office, 0))
        self._looked_at |= {office: next(self._looks) for office in looked}
        if looks == close.anchors:
            return [(office, pull / looks) for office in looked]
        odds = {office: shares[office] * (drifts[office] + t.LEAST_DRIFT) for office in shares}
        drawn = list(self._spread(odds, close.anchors - looks))
        return [
            *((office, (1 - t.EXPLORING) * pull / len(drawn)) for office in drawn),
            *((office, t.EXPLORING * pull / looks) for office in looked),
        ]

    def _spread(self, odds: dict[str, float], draws: int) -> Iterator[str]:
        """Yields each office as nearly in proportion to its odds as so many draws allow."""
        scale, due = draws / sum(odds.values()), self._random.random()
        for office, edge in zip(odds, accumulate(odds.values()), strict=True):
            while due < scale * edge:
                due += 1
                yield office

    def _pick(self, anchors: list[Anchor]) -> Anchor:
        """An office's chats and its prose get even odds, however many it has of each."""
        is_chat = self._random.choice(sorted({each.is_chat for each in anchors}))
        return self._random.choice([each for each in anchors if each.is_chat == is_chat])

    def _next_drawn(self) -> AnchorPass | TargetPass | None:
        version = self.pipeline.weights_version
        for at, draw in enumerate(self._draws):
            if task := self._target_pass(draw.office, draw.anchor):
                return task
            if draw.anchor.target and self._is_in_time(version):
                del self._draws[at]
                return AnchorPass(draw.office, draw.anchor, version, draw.weight)
        return None

    def _target_pass(self, office: str, anchor: Anchor) -> TargetPass | None:
        if anchor.target or any(each.anchor is anchor for each in self._running):
            return None
        return TargetPass(office, anchor, self._teacher)
