"""Where a server's passes run: on all its cores together, or on one core each, side by side.

A narrow model's operations are too small to share between threads, and Python threads would queue
for the interpreter, so such a model gets a process on each core.
"""

import asyncio
import concurrent.futures
import math
import os
import resource
import threading
import time
from contextlib import suppress
from pathlib import Path
from queue import LifoQueue

import psutil
from torch import Tensor

from splitlap.job import Job
from splitlap.learning.model_files import weight_files
from splitlap.learning.threads import executor
from splitlap.protocol.placement import SLOW_FACTOR
from splitlap.server.lane import NARROW_VALUES, ForkedLane, Lane
from splitlap.server.worker import Done, Sizes, Task

SHARE_OF_MEMORY = 0.25  # for the lanes' copies of the model
PACE_SECONDS = 2.0
SUDDEN_PACE_SECONDS = 0.5  # after a very slow pass: every version waits until the leader knows
LONGEST_LULL_SECONDS = 0.15
TURNS_TO_SEND = 3  # of the loop: the last pass's results, and then the credit that they free
# So that a server which fills its pipeline, or scores, does not look slow.
SHARE_OF_TRIP = {"forward": 0.25, "backward": 0.75, "held out": 0.25}
SHARE_WITH_GRAPH = 0.5  # of either pass
WARM_UP_KIB = 2**18


class Lanes:
    def __init__(self, device: str, cores: int) -> None:
        """Forks, so make it before any thread starts."""
        self._device, self._cores = device, cores
        self._shares_core = device == "cpu" and len(os.sched_getaffinity(0)) == 1  # with the loop
        self._forked: list[ForkedLane] = []
        for _ in range(cores if device == "cpu" and cores > 1 else 0):
            self._forked.append(ForkedLane(self._forked))
        self._all: list[Lane] = []
        self._free: LifoQueue[Lane] = LifoQueue()  # the lane that last ran has the newest weights
        self._job: Job | None = None
        self._loading, self._counting = threading.Lock(), threading.Lock()
        self._running_since: dict[Lane, float] = {}
        self._finished_seconds = self._recent_seconds = self._recent_trips = 0.0
        self.seconds_per_micro_batch = 0.0

    @property
    def count(self) -> int:
        return len(self._all)

    @property
    def busy_seconds(self) -> float:
        """With the passes under way, or a slow server would look idle between their ends."""
        with self._counting:
            running = sum(time.monotonic() - began for began in self._running_since.values())
            return self._finished_seconds + running / max(1, self.count)

    @property
    def own_memory(self) -> int:
        """Bytes that the child processes use besides what they share with this one."""
        with suppress(psutil.Error):
            return sum(psutil.Process(x.process.pid).memory_full_info().uss for x in self._forked)
        return 0

    async def load(self, folder: Path, job: Job, sizes: Sizes) -> None:
        """Loads the model the first time, and takes up the job's settings each time."""
        if not self._all:
            self._choose(folder, sizes)
        if job != self._job:
            await asyncio.wrap_future(self._threads.submit(self._load, folder, job))

    def forget_pace(self) -> None:
        with self._counting:
            self._recent_seconds = self._recent_trips = self.seconds_per_micro_batch = 0.0

    def run(self, task: Task, weights: Tensor) -> "asyncio.Future[Done]":
        expected = self.seconds_per_micro_batch * len(task.items) * SHARE_OF_TRIP[task.kind]
        if self._shares_core and task.kind == "backward" and expected < LONGEST_LULL_SECONDS:
            return asyncio.create_task(self._run_undisturbed(task, weights))
        return asyncio.wrap_future(self._threads.submit(self._run, task, weights))

    async def _run_undisturbed(self, task: Task, weights: Tensor) -> Done:
        """Holds the loop, which then reads in one batch what would have woken it many times.

        Only for a backward pass: the version cannot close before it ends, so nothing is urgent.
        """
        for _ in range(TURNS_TO_SEND):
            await asyncio.sleep(0)
        running = self._threads.submit(self._run, task, weights)
        concurrent.futures.wait([running], LONGEST_LULL_SECONDS)
        return await asyncio.wrap_future(running)

    def _choose(self, folder: Path, sizes: Sizes) -> None:
        in_fp32 = 2 * sum(path.stat().st_size for path in weight_files(folder))
        fits = in_fp32 * len(self._forked) <= SHARE_OF_MEMORY * psutil.virtual_memory().total
        if not (fits and sizes.values <= NARROW_VALUES):
            while self._forked:
                self._forked.pop().pipe.close()
        self._all = [*self._forked] or [Lane(self._device)]
        self._cores_a_lane = self._cores // self.count
        self._threads = executor("compute", self._cores_a_lane, self.count)
        for lane in self._all:
            self._free.put(lane)

    def _load(self, folder: Path, job: Job) -> None:
        if self._cores == 1:
            _yield_to_other_threads()
        with self._loading:
            lanes = [self._free.get() for _ in self._all]
            try:
                with executor("loading", self._cores_a_lane, len(lanes)) as threads:
                    list(threads.map(lambda lane: lane.load(folder, job), lanes))
                self._job = job
            finally:
                for lane in lanes:
                    self._free.put(lane)

    def _run(self, task: Task, weights: Tensor) -> Done:
        lane, peak = self._free.get(), _peak_kib()
        with self._counting:
            self._running_since[lane] = time.monotonic()
        try:
            done = lane.run(task, weights)
        finally:
            with self._counting:
                ran = time.monotonic() - self._running_since.pop(lane)
                self._finished_seconds += ran / self.count
            self._free.put(lane)
        # New memory faults in once, and can make a healthy server's first passes four times slower.
        if _peak_kib() - peak < WARM_UP_KIB:
            has_graph = task.items[0].graph or any(each.graph for each in done.outcomes)
            share = SHARE_WITH_GRAPH if has_graph else SHARE_OF_TRIP[task.kind]
            self._note_pace(done.seconds / self.count, len(task.items) * share)
        return done

    def _note_pace(self, seconds: float, trips: float) -> None:
        # Over two trips at least, or the pace would swing with the kind of the last pass.
        pace = self.seconds_per_micro_batch
        memory = SUDDEN_PACE_SECONDS if seconds > SLOW_FACTOR * pace * trips else PACE_SECONDS
        fade = math.exp(-seconds / max(memory, 2 * pace))
        with self._counting:
            self._recent_seconds = fade * self._recent_seconds + seconds
            self._recent_trips = fade * self._recent_trips + trips
            if trips:
                self.seconds_per_micro_batch = self._recent_seconds / self._recent_trips


def _peak_kib() -> int:
    return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss


def _yield_to_other_threads() -> None:
    """Else this thread takes the core each time that the loop lets go of the interpreter."""
    with suppress(OSError):  # a sandbox may forbid it
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
