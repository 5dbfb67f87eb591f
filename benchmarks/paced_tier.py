"""A real server of a tiny model, whose passes and steps take as long as a 1.3B assistant's.

The passes under way share their server equally, as they share its cores. Servers differ in speed
by 2x. The environment may set PACED_TRIP_SECONDS, a trip's two passes on a middling server, and
PACED_STEP_SECONDS, which is mostly the exchange of rank 64 at 1 Gbit/s. The release can run this
too, and its rank of 16 takes 0.6 s.
"""

import os
import random
import threading
import time
from typing import Any
from unittest.mock import Mock, patch

from msgspec.structs import replace
from torch import Tensor

from splitlap.cli.main import main
from splitlap.learning.sharing import CoreShares
from splitlap.server import lanes, worker
from splitlap.server.member import Member

ENTRY = "benchmarks.paced_tier:node"
TRIP_SECONDS = float(os.environ.get("PACED_TRIP_SECONDS", "1.4"))
STEP_SECONDS = float(os.environ.get("PACED_STEP_SECONDS", "2.4"))
LANES, JITTER = 4, 0.15
SLOWNESS = (2 / 3, 1, 4 / 3)  # of each server in turn
# In trips, as timed for Llama 1B. A backward pass that has no graph makes a forward pass too.
COSTS = {"forward": 0.4, "backward": 0.6, "held out": 0.35, "target": 0.35, "anchor": 1.3}
REHEARSAL_COST = 0.25


def capacity(servers: int) -> float:
    """Returns the trips a second of a tier that does nothing else, and never waits."""
    return sum(1 / SLOWNESS[number % len(SLOWNESS)] for number in range(servers)) / TRIP_SECONDS


class Processor:
    """Makes each thread wait until it has had its seconds, at an equal share with the others."""

    def __init__(self) -> None:
        self._changed = threading.Condition()
        self._users = 0
        self._served = 0.0  # seconds that a thread would have had, were it here all along
        self._counted_at = time.monotonic()

    def use(self, seconds: float) -> None:
        with self._changed:
            due = self._count(joining=1) + seconds
            while (left := due - self._count()) > 0:
                self._changed.wait(left * self._users)
            self._count(joining=-1)
            self._changed.notify_all()

    def _count(self, joining: int = 0) -> float:
        then, self._counted_at = self._counted_at, time.monotonic()
        self._served += (self._counted_at - then) / max(1, self._users)
        self._users += joining
        return self._served


def cost(task: worker.Task, done: worker.Done) -> float:
    trips = COSTS[task.kind]
    if task.kind == "backward" and task.items[0].graph is None:
        trips += COSTS["forward"]
    rehearsal = 0 if done.rehearsed is None else REHEARSAL_COST
    return trips * len(task.items) + rehearsal


def node(arguments: list[str]) -> int:
    number = int(arguments[arguments.index("--dir") + 1].split("-")[-1])
    trip_seconds, processor = TRIP_SECONDS * SLOWNESS[number % len(SLOWNESS)], Processor()
    run, step, choose = worker.Worker.run, Member._step_server, lanes.Lanes._choose

    def paced_run(self: worker.Worker, task: worker.Task, weights: Tensor) -> worker.Done:
        began, done = time.monotonic(), run(self, task, weights)
        seconds = cost(task, done) * trip_seconds * random.uniform(1 - JITTER, 1 + JITTER)
        processor.use(seconds - done.seconds)
        return replace(done, seconds=time.monotonic() - began)

    def paced_step(*given: Any) -> Tensor:
        time.sleep(STEP_SECONDS)
        return step(*given)

    def paced_choose(self: lanes.Lanes, *given: Any) -> None:
        self._cores = LANES
        self._forked = self._processes = [Mock()]  # the first is release 0.4.0's name
        with patch.multiple(lanes, count_lanes=lambda *_: LANES, NARROW_VALUES=0):
            choose(self, *given)
        self._shares = CoreShares(1)  # any pass keeps the whole server busy

    with (
        patch.object(worker.Worker, "run", paced_run),
        patch.object(Member, "_step_server", paced_step),
        patch.object(lanes.Lanes, "_choose", paced_choose),
        patch.object(lanes, "LONGEST_LULL_SECONDS", 0),
        patch.dict(worker.LARGEST_PASS, cpu=1),
    ):
        return main(arguments)
