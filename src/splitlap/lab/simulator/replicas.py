"""The server block of one generation as symbols, and the step that its servers take together."""

from collections import defaultdict
from collections.abc import Callable
from random import Random
from typing import NamedTuple

from splitlap.lab.simulator.clock import Process
from splitlap.lab.simulator.referee import Referee
from splitlap.lab.simulator.symbols import Checkpoint, Key, Term
from splitlap.protocol.salvage import Halves, with_halves
from splitlap.protocol.tier_messages import Close


class Whole(NamedTuple):
    version: int
    stepped: int  # how many of the generation's gradients it has
    halves: Halves


class Replicas:
    def __init__(self, servers: list[str], start: Checkpoint, referee: Referee, rng: Random):
        self.servers, self.start, self.referee, self.rng = servers, start, referee, rng
        self.broken = False
        self.at_cut = start.server
        self._weights = set(start.server)
        self._taken = set(start.server)  # with the sums that wait for a step
        self._sums: defaultdict[int, list[Key]] = defaultdict(list)
        self._arrived: defaultdict[int, list[tuple[Process, Callable[[], None]]]] = defaultdict(
            list
        )
        self._done_at = 0.0
        self.whole: dict[Process, Whole] = {}
        self.stepped: list[Key] = []
        self._parts: defaultdict[int, list[Halves]] = defaultdict(list)
        self._halves: Halves = {}

    def accumulate(self, gradient: list[Term], version: int) -> None:
        for term in gradient:
            self.referee.applies("server", term, version, term.key in self._taken)
            self._taken.add(term.key)
            self._sums[version].append(term.key)

    def step(
        self, version: int, close: Close, own: Halves, process: Process, then: Callable[[], None]
    ) -> None:
        self._parts[version].append(own)
        self._arrived[version].append((process, then))
        if self.broken or len(self._arrived[version]) < len(self.servers):
            return
        keys = self._sums.pop(version - 1, [])
        self.referee.steps(len(keys), close.batch)
        self._weights.update(keys)
        self.stepped += keys
        self._halves = with_halves(self._halves, self._parts.pop(version))
        whole = Whole(version, len(self.stepped), self._halves)
        if close.cut is not None:
            self.at_cut = frozenset(self._weights)
        began = max(self._done_at, process.clock.now)
        for each, action in self._arrived.pop(version):
            done_at = began + self.referee.scenario.tier_delay * self.rng.uniform(2, 10)
            each.at(done_at, action)
            # Gathering the moments and the ledger takes as long again, beside the next passes.
            whole_at = 2 * done_at - began
            self._done_at = max(self._done_at, whole_at)
            each.at(whole_at, self._gathered, each, whole)

    def _gathered(self, process: Process, whole: Whole) -> None:
        if not self.broken or self.rng.random() < 0.5:
            self.whole[process] = whole
