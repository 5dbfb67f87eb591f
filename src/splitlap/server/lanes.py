"""Where a server's passes run: side by side, in lanes that share the model's frozen weights.

Threads that share a pass wait for each other at every operation, so the fewer the better. But lanes
that have no work leave their cores to the others. A narrow model's lanes would queue for the
interpreter, so it gets a process on each core. A GPU's would queue for it with the event loop, so
they take whole turns. Or it has one process, in which one pass runs while the next waits.
"""

import asyncio
import concurrent.futures
import math
import os
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import replace
from functools import partial
from pathlib import Path
from queue import LifoQueue
from typing import NoReturn

import psutil
from torch import Tensor

from splitlap.errors import RunError
from splitlap.job import Job, Model
from splitlap.learning.blocks import ServerBlock
from splitlap.learning.known_answer import KnownAnswer
from splitlap.learning.memory import total_bytes
from splitlap.learning.model_files import Unwritten, weight_files
from splitlap.learning.sharing import CoreShares
from splitlap.learning.threads import HeapTrimmer, executor, keep_freed_memory, use_cores
from splitlap.protocol.leader.placement import SLOW_FACTOR
from splitlap.protocol.shard.admission import Costs
from splitlap.server.gpu import GpuWorker
from splitlap.server.lane_process import Held, HeldGradient, LaneLost, LaneProcess, peak_kib
from splitlap.server.worker import Done, Sizes, Task, Worker

NARROW_VALUES = 2**17  # tokens times width, in one micro-batch

SHARE_OF_MEMORY = 0.25  # for the passes under way, or a narrow model's copies
PASS_BYTES = 0.7  # for a value, times the cube root of the model's bytes, which follows its depth
FEWEST_LANES, CORES_A_LANE = 4, 4  # in one process. Each holds one more trip, with its graph
PACE_SECONDS = 2.0
PACE_KEPT_SECONDS = 10  # with no pass
SUDDEN_PACE_SECONDS = 0.5  # after a very slow pass: every version waits until the leader knows
LONGEST_LULL_SECONDS = 0.15
TURNS_TO_SEND = 3  # of the loop: the last pass's results, and then the credit that they free
IDLE_TURN_SECONDS = 2e-4  # of the loop, which has then found nothing to do
# So that a server which fills its pipeline, or scores, does not look slow.
SHARE_OF_TRIP = {"forward": 0.25, "backward": 0.75, "held out": 0.25, "anchor": 1, "target": 0.25}
SHARE_WITH_GRAPH = 0.5  # of either pass, since only one of them goes forward
WARM_UP_KIB = 2**18
HUNG_FACTOR = 20  # times the longest that such a pass has lately taken
LONGEST_FADE = 0.9  # with each pass, or one that spanned a pause would excuse every later hang
LEAST_HUNG_SECONDS, FIRST_HUNG_SECONDS = 20.0, 900.0
LOOK_SECONDS = 1.0
LOAD, FETCH = "loading", "summing"  # as kinds of pass
QUEUED_PASSES = 2  # in a lane's own process
QUEUED_PASS_SIZE = 8  # times the usual


class PassHung(LaneLost):
    """A pass has hung, and only the end of its process can end it."""


def wants_lane_process() -> bool:
    """It gains a GPU's server over half as many trips again, as the loop has the GIL to itself.

    It is off because it has run only on a mock of CUDA. Turn it on once `benchmarks.gpu_speed` has
    passed with it: journal/quick-servers.md.
    """
    return os.environ.get("SPLITLAP_LANE_PROCESS") == "1"


def count_lanes(folder: Path, values: int, cores: int) -> int:
    """Chooses how many passes a CPU server runs at once, for micro-batches of that many values."""
    size = sum(x.stat().st_size for x in weight_files(folder))
    room = SHARE_OF_MEMORY * total_bytes()
    if values <= NARROW_VALUES:  # each process has a copy in fp32
        return cores if 2 * size * cores <= room else 1
    pass_bytes = PASS_BYTES * values * size ** (1 / 3)
    return max(1, min(cores, max(FEWEST_LANES, cores // CORES_A_LANE), int(room / pass_bytes)))


class Loaded:
    """The frozen weights and the heap that the lanes of one process share."""

    def __init__(self, device: str = "cpu") -> None:
        self.device, self.heap = device, HeapTrimmer()
        self._block: ServerBlock | None = None
        self._loaded_for: tuple[Model, bool] | None = None

    @property
    def in_integers(self) -> bool:
        return bool((block := self._block) and not block.dtype.is_floating_point)

    def block(self, folder: Path, job: Job) -> ServerBlock:
        """Returns a block for one lane. It loads the model if this job needs another."""
        wanted = (job.model, job.wire.codec == "fp32")
        if self._block is None or wanted != self._loaded_for:
            self._block = None  # its memory is needed
            self._block, self._loaded_for = ServerBlock(folder, job, self.device), wanted
        return self._block.twin()


class Lane:
    """Runs one pass at a time, in this process."""

    _block: ServerBlock | None = None
    _worker: Worker | None = None

    def __init__(self, loaded: Loaded, pads: bool = False) -> None:
        self._loaded, self._pads = loaded, pads

    @property
    def peak_kib(self) -> int:
        return peak_kib()

    def unload(self) -> None:
        self._block = self._worker = None

    def load(self, folder: Path, job: Job) -> None:
        self.unload()
        self._block, device = self._loaded.block(folder, job), self._loaded.device
        kind = Worker if device == "cpu" else GpuWorker
        self._worker = kind(self._block, job, device)
        if self._pads:
            self._worker.pad_freely()
        if device == "cpu" or self._pads or self._worker.values <= NARROW_VALUES:
            keep_freed_memory()

    def run(self, task: Task, weights: Tensor) -> Done:
        assert self._worker is not None
        done = self._worker.run(task, weights)
        self._loaded.heap.after_pass()
        return done


class ForkedLane(Lane):
    """One line to a process that has the model."""

    def __init__(self, process: LaneProcess, line: int = 0) -> None:
        self.process, self._line = process, line
        self.held_size = 0  # of a gradient's end, which is summed there

    @property
    def peak_kib(self) -> int:
        return self.process.peak_kib

    def load(self, folder: Path, job: Job) -> None:
        if not self._line:
            self.process.load(self._line, folder, job)

    def run(self, task: Task, weights: Tensor) -> Done:
        return self.process.run(self._line, task, weights, self.held_size)


class OpenSum:
    """Takes the gradients that join the open version. Use `add` and `take` from one thread.

    What they return is for the replica. A sum that a process holds crosses once, at the step.
    """

    def __init__(self, lanes: "Lanes", size: int) -> None:
        self._lanes, self._size = lanes, size
        self._held: Held | None = None

    def below(self, done: Done) -> Tensor:
        """Returns the shared block's part of a pass's gradient."""
        gradient: Tensor | HeldGradient = done.gradient
        return gradient.below if isinstance(gradient, HeldGradient) else gradient[: -self._size]

    def add(self, done: Done, weight: float = 1) -> Tensor | None:
        gradient: Tensor | HeldGradient = done.gradient
        if not isinstance(gradient, HeldGradient):
            own = gradient[-self._size :]
            return own if weight == 1 else own.mul_(weight)  # a copy would be new memory
        process = self._lanes.apart
        assert process is not None
        self._held = self._held or process.new_sum()
        process.add(self._held, gradient, weight)
        return None

    def take(self) -> Tensor | None:
        held, self._held = self._held, None
        return self._lanes.fetch(held) if held else None


def _lane_with(device: str, cores: int, pads: bool = False) -> Lane:
    use_cores(cores)
    return Lane(Loaded(device), pads)


class Lanes:
    known_answer: KnownAnswer  # once they are loaded

    def __init__(self, device: str, cores: int, is_apart: bool = False) -> None:
        """Forks, so make it before any thread starts. `is_apart`: all passes run in one child."""
        self._device, self._cores = device, cores
        self._shares_core = device == "cpu" and len(os.sched_getaffinity(0)) == 1  # with the loop
        self.takes_turns = device != "cpu" and not is_apart  # with the loop
        self._processes: list[LaneProcess] = []
        self.apart: LaneProcess | None = None
        if is_apart:
            lane = partial(_lane_with, device, cores if device == "cpu" else 1, pads=True)
            self.apart = LaneProcess(lane, device, QUEUED_PASSES + 1, [])
            self._processes, self._shares_core = [self.apart], False
        elif device == "cpu" and cores > 1:
            for _ in range(cores):
                lane = partial(_lane_with, device, 1)
                self._processes.append(LaneProcess(lane, device, 1, self._processes))
        self._all: list[Lane] = []
        self._free: LifoQueue[Lane] = LifoQueue()  # the lane that last ran has the newest weights
        self._job: Job | None = None
        self._base: Unwritten | None = None
        self._loading, self._counting = threading.Lock(), threading.Lock()
        self._running_since: dict[object, float] = {}
        self._kinds: dict[object, tuple[str, float]] = {}  # of each lane's last pass, with its size
        self._longest: dict[str, float] = {}  # seconds for a micro-batch, by the kind of pass
        self._entering, self._fetching = threading.Lock(), threading.Lock()
        self._in_micro_batches: Callable[[bytes], float] = lambda activation: 1
        self._keeps_graphs = False
        self._recent_seconds = self._recent_trips = 0.0
        self.seconds_per_micro_batch = self._discounted_at = self._ran_at = 0.0

    @property
    def count(self) -> int:
        return len(self._all)

    @property
    def busy_seconds(self) -> float:
        return self._shares.busy_seconds

    @property
    def own_memory(self) -> int:
        """Bytes that the child processes use besides what they share with this one."""
        with suppress(psutil.Error):
            children = (psutil.Process(each.process.pid) for each in self._processes)
            return sum(each.memory_full_info().uss for each in children)
        return 0

    async def load(self, folder: Path, job: Job, sizes: Sizes) -> None:
        """Loads the model the first time, and takes up the job's settings each time."""
        if not self._all:
            self._base = Unwritten(folder)
            self._choose(folder, sizes)
        self._in_micro_batches = lambda x: sizes.codec.length_of(1, x) / sizes.shape[1]
        self._keeps_graphs = sizes.keeps_graphs
        if job != self._job:
            await asyncio.wrap_future(self._threads.submit(self._load, folder, job))

    def fitted(self, costs: Costs) -> Costs:
        """A pass that waits for its turn may as well fill, unless it keeps its one trip's graph."""
        if not (self.apart or self.takes_turns):
            return costs
        size = 1 if costs.pass_size == 1 else QUEUED_PASS_SIZE * costs.pass_size
        return replace(costs, pass_size=size, is_queued=True)

    def open_sum(self, size: int, job: Job) -> OpenSum:
        """Begins a generation. A correction other than the refresh needs each pass's gradient."""
        for lane in self._all:
            if self.apart and isinstance(lane, ForkedLane):
                lane.held_size = size if job.train.refreshes else 0
        return OpenSum(self, size)

    def fetch(self, total: Held) -> Tensor:
        assert self.apart is not None
        with self._fetching, self._watched(FETCH, FETCH):
            return self.apart.take(QUEUED_PASSES, total)

    async def watch_for_hangs(self) -> NoReturn:
        """Raises `PassHung` once a pass has taken far longer than usual.

        Such a server still sends heartbeats, and would keep its offices for ever. This counts polls
        and not the clock, so that a pause of the whole process is no hang.
        """
        looks: dict[tuple[object, float], int] = {}
        while True:
            await asyncio.sleep(LOOK_SECONDS)
            with self._counting:
                looks = {each: looks.get(each, -1) + 1 for each in self._running_since.items()}
                for (lane, _), count in looks.items():
                    kind, size = self._kinds[lane]
                    longest = self._longest.get(kind)
                    limit = FIRST_HUNG_SECONDS if longest is None else HUNG_FACTOR * longest * size
                    if (seconds := count * LOOK_SECONDS) > max(LEAST_HUNG_SECONDS, limit):
                        raise PassHung(f"a {kind} pass has hung for {seconds:.0f} s")

    def share_of_trip(self, kind: str, has_graph: bool = False) -> float:
        """A pass that is no trip's is measured against the trips that this server usually makes."""
        is_like_one_with_graph = self._keeps_graphs and kind in ("held out", "target")
        return SHARE_WITH_GRAPH if has_graph or is_like_one_with_graph else SHARE_OF_TRIP[kind]

    def forget_pace(self) -> None:
        with self._counting:
            self._recent_seconds = self._recent_trips = self.seconds_per_micro_batch = 0.0

    def discount_running(self) -> None:
        """Lets no pass that is under way set the pace. A regrouping can stall one for seconds."""
        self._discounted_at = time.monotonic()

    def run(self, task: Task, weights: Tensor) -> "asyncio.Future[Done]":
        if self.takes_turns:
            return asyncio.create_task(self._run_in_turn(task, weights))
        expected = self.seconds_per_micro_batch * len(task.items) * SHARE_OF_TRIP[task.kind]
        if self._shares_core and task.kind == "backward" and expected < LONGEST_LULL_SECONDS:
            return asyncio.create_task(self._run_undisturbed(task, weights))
        return asyncio.wrap_future(self.submit(task, weights))

    def submit(self, task: Task, weights: Tensor) -> "concurrent.futures.Future[Done]":
        """Starts a pass from any thread."""
        return self._threads.submit(self._run, task, weights)

    async def _run_in_turn(self, task: Task, weights: Tensor) -> Done:
        """The loop then reads all that came during the pass, so that the next is full."""
        done = await self._run_undisturbed(task, weights)
        await _catch_up()
        return done

    async def _run_undisturbed(self, task: Task, weights: Tensor) -> Done:
        """Holds the loop, which then reads in one batch what would have woken it many times.

        A processor does so only for a backward pass, before whose end no version can close.
        """
        for _ in range(TURNS_TO_SEND):
            await asyncio.sleep(0)
        running = self.submit(task, weights)
        concurrent.futures.wait([running], LONGEST_LULL_SECONDS)
        return await asyncio.wrap_future(running)

    def _choose(self, folder: Path, sizes: Sizes) -> None:
        loaded = self._loaded = Loaded(self._device)
        if self.apart:
            self._all = [ForkedLane(self.apart, line) for line in range(QUEUED_PASSES)]
            keep_freed_memory()  # for the payloads
        else:
            count = count_lanes(folder, sizes.values, self._cores) if self._processes else 1
            if count == 1 or sizes.values > NARROW_VALUES:  # so that they share their graphs
                while self._processes:
                    self._processes.pop().close()
            self._all = [*map(ForkedLane, self._processes)] or [Lane(loaded) for _ in range(count)]
        self._shares = CoreShares(1 if self.apart else self._cores, one_each=bool(self._processes))
        self._room = threading.Semaphore(self.count)
        self._threads = executor("compute", 1, self.count)
        for lane in self._all:
            self._free.put(lane)

    def _load(self, folder: Path, job: Job) -> None:
        if self._cores == 1:
            _yield_to_other_threads()
        with self._loading:
            lanes = [self._free.get() for _ in self._all]
            try:
                with self._watched(lanes[0], LOAD):  # since the whole tier waits for it
                    for lane in lanes:
                        lane.unload()
                    at_once = len(self._processes) or 1
                    with executor("loading", self._cores // at_once, at_once) as threads:
                        list(threads.map(lambda lane: lane.load(folder, job), lanes))
                    # Not beside them: two teams of threads on one core take many times as long.
                    self.known_answer = KnownAnswer(folder, job)
                was, self._job = self._job, job
                if was and (was.model, was.wire) != (job.model, job.wire):  # passes may take longer
                    self._longest = {LOAD: self._longest[LOAD]}
            except LaneLost as error:  # as it would again, most likely for lack of memory
                raise RunError(f"{error} while it loaded the model. Free some memory.") from None
            finally:
                for lane in lanes:
                    self._free.put(lane)

    @contextmanager
    def _watched(self, where: object, kind: str) -> Iterator[None]:
        """Lets `watch_for_hangs` see work that is no pass."""
        with self._counting:
            self._running_since[where], self._kinds[where] = time.monotonic(), (kind, 1)
        try:
            yield
        finally:
            with self._counting:
                took = time.monotonic() - self._running_since.pop(where)
                self._longest[kind] = max(took, self._longest.get(kind, 0))

    def _run(self, task: Task, weights: Tensor) -> Done:
        # Or a server that was slow would be found slow again before it had finished one pass.
        if not self._running_since and time.monotonic() - self._ran_at > PACE_KEPT_SECONDS:
            self.forget_pace()
        with self._room_for(task), self._shares.for_pass(self._loaded.in_integers) as used:
            lane, size = self._free.get(), sum(x.cost for x in task.items)
            peak = lane.peak_kib
            with self._counting:
                began = self._running_since[lane] = time.monotonic()
                self._kinds[lane] = task.kind, max(size, len(task.items))
            try:
                done = lane.run(task, weights)
            finally:
                with self._counting:
                    self._ran_at = time.monotonic()
                    ran = self._ran_at - self._running_since.pop(lane)
                self._free.put(lane)
        with self._counting:
            faded = LONGEST_FADE * self._longest.get(task.kind, 0)
            among_others = max(ran, used.seconds * self.count)
            self._longest[task.kind] = max(faded, among_others / size)
        if self._base:
            self._base.require()
        # New memory faults in once, and can make a healthy server's first passes four times slower.
        if lane.peak_kib - peak < WARM_UP_KIB and began > self._discounted_at:
            has_graph = task.items[0].graph or any(each.graph for each in done.outcomes)
            share = self.share_of_trip(task.kind, bool(has_graph))
            of_server = 1 if self.apart else min(1, used.seconds / (ran or 1))
            self._note_pace(done.seconds * of_server, size * share)
        return done

    @contextmanager
    def _room_for(self, task: Task) -> Iterator[None]:
        """Makes a long trip wait for the memory of as many lanes as it needs, or of all."""
        length = 1 if task.kind == "held out" else self._in_micro_batches(task.items[0].activation)
        needed = min(self.count, max(1, round(length)))
        with self._entering:
            for _ in range(needed):
                self._room.acquire()
        try:
            yield
        finally:
            self._room.release(needed)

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


async def _catch_up() -> None:
    """Lets the loop run until it is idle, or for as long as a pass may hold it."""
    until, idle_turns = time.monotonic() + LONGEST_LULL_SECONDS, 0
    while idle_turns < TURNS_TO_SEND and time.monotonic() < until:
        before = time.thread_time()
        await asyncio.sleep(0)
        idle_turns = idle_turns + 1 if time.thread_time() - before < IDLE_TURN_SECONDS else 0


def _yield_to_other_threads() -> None:
    """Makes this a batch thread, lest it take the core whenever the loop releases the GIL."""
    with suppress(OSError):  # a sandbox may forbid it
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
