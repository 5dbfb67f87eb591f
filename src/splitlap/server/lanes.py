"""Where a server's passes run: side by side, in lanes that share the model's frozen weights.

Threads that share a pass wait for each other at every operation, so the fewer the better. But lanes
that have no work leave their cores to the others. A narrow model's lanes would queue for the
interpreter, so it gets a process on each core.
"""

import asyncio
import atexit
import concurrent.futures
import io
import math
import multiprocessing
import os
import resource
import signal
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from multiprocessing.connection import Connection
from pathlib import Path
from queue import LifoQueue
from typing import Any, NoReturn, cast

import msgspec
import psutil
import torch
from torch import Tensor

from splitlap.errors import RunError
from splitlap.host.linux.files import memory_file
from splitlap.job import Job, Model
from splitlap.learning.blocks import ServerBlock
from splitlap.learning.known_answer import KnownAnswer
from splitlap.learning.memory import total_bytes
from splitlap.learning.model_files import Unwritten, weight_files
from splitlap.learning.sharing import CoreShares
from splitlap.learning.threads import HeapTrimmer, executor, keep_freed_memory, use_cores
from splitlap.protocol.leader.placement import SLOW_FACTOR
from splitlap.server.gpu import GpuWorker
from splitlap.server.worker import Done, Sizes, Task, Worker

NARROW_VALUES = 2**17  # tokens times width, in one micro-batch

SHARE_OF_MEMORY = 0.25  # for the passes under way, or a narrow model's copies
PASS_BYTES = 0.7  # for a value, times the cube root of the model's bytes, which follows its depth
FEWEST_LANES, CORES_A_LANE = 4, 4  # in one process. Each holds one more trip, with its graph
PACE_SECONDS = 2.0
SUDDEN_PACE_SECONDS = 0.5  # after a very slow pass: every version waits until the leader knows
LONGEST_LULL_SECONDS = 0.15
TURNS_TO_SEND = 3  # of the loop: the last pass's results, and then the credit that they free
# So that a server which fills its pipeline, or scores, does not look slow.
SHARE_OF_TRIP = {"forward": 0.25, "backward": 0.75, "held out": 0.25, "anchor": 1, "target": 0.25}
SHARE_WITH_GRAPH = 0.5  # of either pass
WARM_UP_KIB = 2**18
HUNG_FACTOR = 20  # times the longest that such a pass has lately taken
LONGEST_FADE = 0.9  # with each pass, or one that spanned a pause would excuse every later hang
LEAST_HUNG_SECONDS, FIRST_HUNG_SECONDS = 20.0, 900.0
LOOK_SECONDS = 1.0
LOAD = "loading"  # as a kind of pass


class PassHung(RunError):
    """A pass has hung, and only the end of its process can end it."""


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

    def __init__(self, loaded: Loaded) -> None:
        self._loaded = loaded

    def unload(self) -> None:
        self._block = self._worker = None

    def load(self, folder: Path, job: Job) -> None:
        self._block, device = self._loaded.block(folder, job), self._loaded.device
        kind = Worker if device == "cpu" else GpuWorker
        self._worker = kind(self._block, job, device)
        if device == "cpu" or self._worker.values <= NARROW_VALUES:
            keep_freed_memory()

    def run(self, task: Task, weights: Tensor) -> Done:
        assert self._worker is not None
        done = self._worker.run(task, weights)
        self._loaded.heap.after_pass()
        return done


class _Load(msgspec.Struct, tag=True):
    folder: str
    job: Job


class _Run(msgspec.Struct, tag=True):
    task: Task
    weights: Any  # None if they are those of the last task


class _Line:
    """One end of a lane's pipe. A message's tensors go round it, through a file in memory."""

    def __init__(self, pipe: Connection, file: io.FileIO, kind: Any) -> None:
        self._pipe, self._file, self._at = pipe, file, 0
        self._decoder = msgspec.msgpack.Decoder(kind, ext_hook=self._take)

    def send(self, message: msgspec.Struct) -> None:
        self._at = 0
        self._pipe.send_bytes(msgspec.msgpack.encode(message, enc_hook=self._put))

    def receive(self) -> Any:
        self._at = 0
        return self._decoder.decode(self._pipe.recv_bytes())

    def close(self) -> None:
        self._pipe.close()
        self._file.close()

    def _put(self, tensor: Tensor) -> msgspec.msgpack.Ext:
        written = os.pwrite(self._file.fileno(), tensor.contiguous().numpy().data, self._at)
        if written != tensor.nbytes:
            raise MemoryError
        self._at += written
        return msgspec.msgpack.Ext(0, len(tensor).to_bytes(8))

    def _take(self, _code: int, length: memoryview) -> Tensor:
        tensor = torch.empty(int.from_bytes(length))
        self._at += os.preadv(self._file.fileno(), [tensor.numpy().data], self._at)
        return tensor


class ForkedLane(Lane):
    """One model, in a child process that ends when this one does."""

    def __init__(self, siblings: "list[ForkedLane]") -> None:
        (near, far), file = multiprocessing.Pipe(), io.FileIO(memory_file("lane"), "r+")
        self.line, theirs = _Line(near, file, Done), _Line(far, file, _Load | _Run)
        ours = [near, *(lane.line for lane in siblings)]
        context = multiprocessing.get_context("fork")
        self.process = context.Process(target=_serve, args=(theirs, ours), daemon=True)
        self.process.start()
        atexit.register(self.process.kill)  # before multiprocessing awaits its own SIGTERM
        far.close()
        self._weights: Tensor | None = None

    def load(self, folder: Path, job: Job) -> None:
        self._call(_Load(str(folder), job))

    def run(self, task: Task, weights: Tensor) -> Done:
        changed, self._weights = weights is not self._weights, weights
        return self._call(_Run(task, weights if changed else None))

    def _call(self, request: _Load | _Run) -> Done:
        try:
            self.line.send(request)
            return cast(Done, self.line.receive())
        except (EOFError, OSError) as error:
            raise RuntimeError("a process that computes for this server has died") from error


def _serve(line: _Line, inherited: list[Connection | _Line]) -> None:
    for other in inherited:
        other.close()
    for stop in signal.SIGINT, signal.SIGTERM:  # the server needs its lanes until it has saved
        signal.signal(stop, signal.SIG_IGN)
    use_cores(1)
    lane, weights = Lane(Loaded()), torch.empty(0)
    with suppress(EOFError, ConnectionError):
        while True:
            request = line.receive()
            if isinstance(request, _Load):
                lane.load(Path(request.folder), request.job)
                done = Done([])
            else:
                weights = weights if request.weights is None else request.weights
                done = lane.run(request.task, weights)
            line.send(done)


class Lanes:
    known_answer: KnownAnswer  # once they are loaded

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
        self._base: Unwritten | None = None
        self._loading, self._counting = threading.Lock(), threading.Lock()
        self._running_since: dict[Lane, float] = {}
        self._kinds: dict[Lane, tuple[str, float]] = {}  # of each lane's last pass, with its size
        self._longest: dict[str, float] = {}  # seconds for a micro-batch, by the kind of pass
        self._entering = threading.Lock()
        self._in_micro_batches: Callable[[bytes], float] = lambda activation: 1
        self._recent_seconds = self._recent_trips = 0.0
        self.seconds_per_micro_batch = 0.0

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
            return sum(psutil.Process(x.process.pid).memory_full_info().uss for x in self._forked)
        return 0

    async def load(self, folder: Path, job: Job, sizes: Sizes) -> None:
        """Loads the model the first time, and takes up the job's settings each time."""
        if not self._all:
            self._base = Unwritten(folder)
            self._choose(folder, sizes)
        self._in_micro_batches = lambda x: sizes.codec.length_of(1, x) / sizes.shape[1]
        if job != self._job:
            await asyncio.wrap_future(self._threads.submit(self._load, folder, job))

    async def watch_for_hangs(self) -> NoReturn:
        """Raises `PassHung` once a pass has taken far longer than usual.

        Such a server still sends heartbeats, and would keep its offices for ever. This counts polls
        and not the clock, so that a pause of the whole process is no hang.
        """
        looks: dict[tuple[Lane, float], int] = {}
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

    def forget_pace(self) -> None:
        with self._counting:
            self._recent_seconds = self._recent_trips = self.seconds_per_micro_batch = 0.0

    def run(self, task: Task, weights: Tensor) -> "asyncio.Future[Done]":
        expected = self.seconds_per_micro_batch * len(task.items) * SHARE_OF_TRIP[task.kind]
        if self._shares_core and task.kind == "backward" and expected < LONGEST_LULL_SECONDS:
            return asyncio.create_task(self._run_undisturbed(task, weights))
        return asyncio.wrap_future(self.submit(task, weights))

    def submit(self, task: Task, weights: Tensor) -> "concurrent.futures.Future[Done]":
        """Starts a pass from any thread."""
        return self._threads.submit(self._run, task, weights)

    async def _run_undisturbed(self, task: Task, weights: Tensor) -> Done:
        """Holds the loop, which then reads in one batch what would have woken it many times.

        Only for a backward pass: the version cannot close before it ends, so nothing is urgent.
        """
        for _ in range(TURNS_TO_SEND):
            await asyncio.sleep(0)
        running = self.submit(task, weights)
        concurrent.futures.wait([running], LONGEST_LULL_SECONDS)
        return await asyncio.wrap_future(running)

    def _choose(self, folder: Path, sizes: Sizes) -> None:
        count = count_lanes(folder, sizes.values, self._cores) if self._forked else 1
        if count == 1 or sizes.values > NARROW_VALUES:  # a graph cannot leave its process
            while self._forked:
                self._forked.pop().line.close()
        loaded = self._loaded = Loaded(self._device)
        self._all = [*self._forked] or [Lane(loaded) for _ in range(count)]
        self._shares = CoreShares(self._cores, one_each=bool(self._forked))
        self._room = threading.Semaphore(self.count)
        self._threads = executor("compute", 1, self.count)
        for lane in self._all:
            self._free.put(lane)

    def _load(self, folder: Path, job: Job) -> None:
        if self._cores == 1:
            _yield_to_other_threads()
        with self._loading:
            lanes = [self._free.get() for _ in self._all]
            with self._counting:  # it is watched like a pass, since the whole tier waits for it
                self._running_since[lanes[0]], self._kinds[lanes[0]] = time.monotonic(), (LOAD, 1)
            try:
                for lane in lanes:
                    lane.unload()
                at_once = len(self._forked) or 1
                with executor("loading", self._cores // at_once, at_once) as threads:
                    list(threads.map(lambda lane: lane.load(folder, job), lanes))
                # Not beside them: two teams of threads on the same cores take many times as long.
                self.known_answer = KnownAnswer(folder, job)
                was, self._job = self._job, job
                if was and (was.model, was.wire) != (job.model, job.wire):  # passes may take longer
                    self._longest = {LOAD: self._longest[LOAD]}
            finally:
                with self._counting:
                    took = time.monotonic() - self._running_since.pop(lanes[0])
                    self._longest[LOAD] = max(took, self._longest.get(LOAD, 0))
                for lane in lanes:
                    self._free.put(lane)

    def _run(self, task: Task, weights: Tensor) -> Done:
        with self._room_for(task), self._shares.for_pass(self._loaded.in_integers) as used:
            lane, peak, size = self._free.get(), _peak_kib(), sum(x.cost for x in task.items)
            with self._counting:
                self._running_since[lane] = time.monotonic()
                self._kinds[lane] = task.kind, max(size, len(task.items))
            try:
                done = lane.run(task, weights)
            finally:
                with self._counting:
                    ran = time.monotonic() - self._running_since.pop(lane)
                self._free.put(lane)
        with self._counting:
            faded = LONGEST_FADE * self._longest.get(task.kind, 0)
            among_others = max(ran, used.seconds * self.count)
            self._longest[task.kind] = max(faded, among_others / size)
        if self._base:
            self._base.require()
        # New memory faults in once, and can make a healthy server's first passes four times slower.
        if _peak_kib() - peak < WARM_UP_KIB:
            has_graph = task.items[0].graph or any(each.graph for each in done.outcomes)
            share = SHARE_WITH_GRAPH if has_graph else SHARE_OF_TRIP[task.kind]
            self._note_pace(done.seconds * min(1, used.seconds / (ran or 1)), size * share)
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


def _peak_kib() -> int:
    return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss


def _yield_to_other_threads() -> None:
    """Makes this a batch thread, lest it take the core whenever the loop releases the GIL."""
    with suppress(OSError):  # a sandbox may forbid it
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
