"""Pulls the model back to what each idle office left it predicting on that office's anchors.

An anchor's pass is like a trip's: it takes its turn on a lane, its version waits for it, and its
gradient joins only through `finish`, within the job's lag and K, and with a line in the log.

Few anchors run in a version, so most are drawn from the offices that the model has lately drifted
from. They have equal weights, since unbiased ones pull back too weakly. The rest look at each
office in turn, since an answer can go within four steps. In a round, most of those looks are at
idle offices' vouched chats, which its like questions undo first.
See journal/crew.md and anchors.md.

An anchor's target is made once, from the weights that its office left: its *teacher*. A crowd may
leave at once, so a target is made only when it is drawn, for each anchor that ran, or on a server
that has nothing else to do.

An answer may be right at odds of a third, and would be lost if it were held to those. So where an
office has found its vouched answers right, they are held to the teacher's first choice.
"""

from collections import defaultdict, deque
from collections.abc import Collection
from heapq import nlargest
from itertools import count, zip_longest
from random import Random
from typing import NamedTuple

from splitlap.protocol import ledger
from splitlap.protocol import tier_messages as t
from splitlap.protocol.drawing import spread
from splitlap.protocol.effects import Core
from splitlap.protocol.shard.anchors import Anchors
from splitlap.protocol.shard.collection import Collection as Merges
from splitlap.protocol.shard.effects import Anchor, AnchorPass, JoinAnchor, TargetPass
from splitlap.protocol.shard.pipeline import Pipeline
from splitlap.protocol.shard.session import Session

MOST_TEACHERS = 2  # each is a copy of the weights
LOOKS_AT_ANSWERS = 8  # for each look at another office


class Draw(NamedTuple):
    office: str
    anchor: Anchor
    weight: float  # in trips
    version: int  # that it was drawn for


class StandIns:
    def __init__(self, core: Core, anchors: Anchors, pipeline: Pipeline, merges: Merges) -> None:
        self.core, self.anchors, self.pipeline, self.merges = core, anchors, pipeline, merges
        self.held: dict[str, float] = {}  # as in the last Close
        self._pupils: frozenset[str] = frozenset()  # likewise
        self._learnt: frozenset[str] = frozenset()  # likewise
        self._teachers: dict[str, int] = {}  # the version of each one's
        self._targets_earned = 0  # in this version, by anchors that already had theirs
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
        # A pupil that was right before the round may be wrong in the middle of it.
        newly_idle |= close.held.keys() & self._pupils - close.pupils - close.learnt
        self.anchors.have_taught.clear()
        self.held, self._pupils, self._targets_earned = close.held, close.pupils, 0
        self._learnt = close.learnt
        self._drifts = {x: d for x, d in self._drifts.items() if x not in newly_idle}
        usable = {x: self._usable(x, x in close.pupils) for x in close.held}
        usable = {office: anchors for office, anchors in usable.items() if anchors}
        self._plan_targets(usable, newly_idle)
        self._draws = [x for x in self._draws if x.office in usable and self._is_in_time(x.version)]
        chosen = self._choose(usable, close)
        is_behind = any(isinstance(each, AnchorPass) for each in self._running)
        if is_behind and pipeline.spares_cores and pipeline.loans.is_slow:
            return  # that one joins this version, which would wait for a second beside it
        for office, anchors, weight in chosen:
            anchor = self._pick(anchors)
            self._draws.append(Draw(office, anchor, weight, pipeline.version))
            self._targets_earned += bool(anchor.target)

    def _plan_targets(self, usable: dict[str, list[Anchor]], newly_idle: set[str]) -> None:
        """Gives the newly idle their teacher, and queues the targets that are lacking.

        With too many teachers, the last one's offices get the new one. The first is never replaced,
        and its targets come first. Chats come before prose, which is lost more slowly.
        """
        teachers = {x: version for x, version in self._teachers.items() if x in self.held}
        teachers |= dict.fromkeys(newly_idle, self.pipeline.weights_version)
        lacking = {x: [a for a in own if not a.target] for x, own in usable.items()}
        versions = sorted({teachers[office] for office, own in lacking.items() if own})
        earlier, newest = versions[: MOST_TEACHERS - 1], max(teachers.values(), default=0)
        self._teachers = {x: own if own in earlier else newest for x, own in teachers.items()}
        rows = zip_longest(*([(office, a) for a in own] for office, own in lacking.items()))
        queue = [each for row in rows for each in row if each]
        queue.sort(key=lambda each: (self._teachers[each[0]], not each[1].is_chat))
        self._untargeted = deque(queue)

    def due(self) -> int:
        """Counts the passes that would be lost if the version closed now."""
        running = (each.version for each in self._running if isinstance(each, AnchorPass))
        last = self.pipeline.version - self.pipeline.anchors_lag
        return [*running, *(each.version for each in self._draws)].count(last)

    def versions_in_use(self) -> set[int]:
        return set(self._teachers.values())

    def next_pass(
        self, is_training: bool, has_time: bool = False
    ) -> AnchorPass | TargetPass | None:
        """Starts a pass that a version needs, or else a target that a later version may."""
        task = self._next_drawn()
        may_add = is_training and (has_time or self._targets_earned > 0)
        if self.pipeline.spares_cores and (
            self.pipeline.scheduled() or self._draws or self._running
        ):
            may_add = False
        while task is None and may_add and self._untargeted:
            if task := self._target_pass(*self._untargeted.popleft()):
                self._targets_earned -= 1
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
        self.core.emit(JoinAnchor(task.weight, version - task.version, self._in_merge(task)))
        self.core.log(
            "anchor",
            client=office,
            computed_at=task.version,
            applied_at=version,
            merge=self.merges.merges + 1,
            base=None if anchor.base is None else anchor.base[1],
            weight=round(task.weight, 4),
        )

    def _in_merge(self, task: AnchorPass) -> float:
        """Returns its weight in the shared block, which a round leaves as it is."""
        if self._pupils:
            return 0
        # A learnt answer's target is nearly its label, so a heavy one could be read from a merge.
        return min(1, task.weight) if task.anchor.is_chat else task.weight

    def _is_in_time(self, version: int, lag: int | None = None) -> bool:
        """A round's anchor begins within the trips' `lag`, and may end a version later."""
        pipeline = self.pipeline
        return ledger.is_fresh(
            version, pipeline.version, pipeline.anchors_lag if lag is None else lag
        )

    def _is_kept(self, office: str, anchor: Anchor) -> bool:
        sample = self.anchors.kept.samples.get(office)
        return sample is not None and any(each is anchor for each in sample.anchors)

    def _usable(self, office: str, is_pupil: bool) -> list[Anchor]:
        """A pupil is teaching its chats, so only its prose is held."""
        sample, merges = self.anchors.kept.samples.get(office), self.merges.merges
        fresh = (x for x in sample.anchors if self.anchors.is_fresh(x, merges)) if sample else ()
        return [each for each in fresh if not (is_pupil and each.is_chat)]

    def _choose(
        self, usable: dict[str, list[Anchor]], close: t.Close
    ) -> list[tuple[str, list[Anchor], float]]:
        """Returns an office, the anchors to pick from and a weight, for each of the passes."""
        shares = {office: close.held[office] for office in usable}
        unknown, total = max(self._drifts.values(), default=1), sum(shares.values())
        drifts = {office: self._drifts.get(office, unknown) for office in shares}
        self.drift = sum(shares[x] * drifts[x] for x in shares) / total if total else 0
        if not (total and close.anchors):
            return []
        pull = close.pull * min(1, total / sum(close.held.values()))
        looks = min(len(shares), close.looks)
        looked = self._look_at(looks, usable).items()
        if looks == close.anchors:
            return [(*each, pull / looks) for each in looked]
        odds = {office: shares[office] * (drifts[office] + t.LEAST_DRIFT) for office in shares}
        draws, all_odds = close.anchors - looks, sum(odds.values())
        rates = {office: draws * own / all_odds for office, own in odds.items()}
        of_looks = t.EXPLORING * pull if looks else 0
        drawn = spread(rates, self._random.random())
        return [
            *((office, usable[office], (pull - of_looks) / draws) for office in drawn),
            *((*each, of_looks / looks) for each in looked),
        ]

    def _look_at(self, count: int, usable: dict[str, list[Anchor]]) -> dict[str, list[Anchor]]:
        """Returns the offices whose turn it is."""
        in_round = usable if self._pupils else {}
        answers = {office: [x for x in own if x.vouched] for office, own in in_round.items()}
        now = next(self._looks)

        def urgency(office: str) -> int:
            waited = now - self._looked_at.get(office, 0)
            return LOOKS_AT_ANSWERS * waited if answers.get(office) else waited

        looked = nlargest(count, usable, key=urgency)
        self._looked_at |= {office: next(self._looks) for office in looked}
        return {office: answers.get(office) or usable[office] for office in looked}

    def _pick(self, anchors: list[Anchor]) -> Anchor:
        """An office's prose, chats, vouched chats and lessons get equal odds, however many."""
        kinds = defaultdict(list)
        for each in anchors:
            kinds[each.is_chat, bool(each.vouched), ledger.is_round(each.seq or 0)].append(each)
        return self._random.choice(self._random.choice([*kinds.values()]))

    def _next_drawn(self) -> AnchorPass | TargetPass | None:
        pipeline = self.pipeline
        version = pipeline.weights_version
        for at, draw in enumerate(self._draws):
            if task := self._target_pass(draw.office, draw.anchor):
                return task
            if draw.anchor.target and self._is_in_time(version, pipeline.max_lag):
                del self._draws[at]
                firm = draw.anchor.vouched if draw.office in self._learnt else b""
                return AnchorPass(draw.office, draw.anchor, version, draw.weight, firm)
        return None

    def _target_pass(self, office: str, anchor: Anchor) -> TargetPass | None:
        if anchor.target or any(each.anchor is anchor for each in self._running):
            return None
        return TargetPass(office, anchor, self._teachers[office])
