"""Where a server's passes run: on all its cores together, or on one core each, side by side.

A narrow model's operations are too small to share between threads, and Python threads would queue
for the interpreter, so such a model gets a process on each core.
"""

import asyncio
import concurrent.futures
import math
import multiprocessing
import os
import signal
import threading
import time
from contextlib import suppress
from multiprocessing.connection import Connection
from pathlib import Path
from queue import LifoQueue
from typing import Any

import msgspec
import psutil
import torch
from torch import Tensor

from splitlap.job import Job
from splitlap.learning.blocks import ServerBlock
from splitlap.learning.model_files import weight_files
from splitlap.learning.threads import executor, keep_freed_memory, use_cores
from splitlap.server.worker import Done, Sizes, Task, Worker

NARROW_VALUES = 2**17  # tokens times width, in one micro-batch
SHARE_OF_MEMORY = 0.25  # for the lanes' copies of the model
PACE_SECONDS = 2.0
LONGEST_LULL_SECONDS = 0.15
TURNS_TO_SEND = 3  # of the loop: the last pass's results, and then the credit that they free
# So that a server which fills its pipeline, or scores, does not look slow.
SHARE_OF_TRIP = {"forward": 0.25, "prepare": 0, "backward": 0.75, "held out": 0.25}


class Lane:
    """One model, in this process."""

    def __init__(self, device: str = "cpu") -> None:
        self._device = device
        self._block: ServerBlock | None = None
        self._worker: Worker | None = None
        self._precision = ("", False)

    def load(self, folder: Path, job: Job) -> None:
        precision = (job.model.precision, job.wire.codec == "fp32")
        if self._block is None or precision != self._precision:
            self._block = self._worker = None  # their memory is needed
            self._block, self._precision = ServerBlock(folder, job, self._device), precision
        self._worker = Worker(self._block, job, self._device)
        if self._worker.values <= NARROW_VALUES:
            keep_freed_memory()

    def run(self, task: Task, weights: Tensor) -> Done:
        assert self._worker is not None
        return self._worker.run(task, weights)


class _Load(msgspec.Struct, tag=True):
    folder: str
    job: Job


class _Run(msgspec.Struct, tag=True):
    task: Task
    weights: Any  # None if they are those of the last task


class ForkedLane(Lane):
    """One model, in a child process that ends when this one does."""

    def __init__(self, siblings: "list[ForkedLane]") -> None:
        self.pipe, theirs = multiprocessing.Pipe()
        ours = [self.pipe, *(lane.pipe for lane in siblings)]
        context = multiprocessing.get_context("fork")
        self.process = context.Process(target=_serve, args=(theirs, ours), daemon=True)
        self.process.start()
        theirs.close()
        self._weights: Tensor | None = None

    def load(self, folder: Path, job: Job) -> None:
        self._call(_Load(str(folder), job))

    def run(self, task: Task, weights: Tensor) -> Done:
        changed, self._weights = weights is not self._weights, weights
        return self._call(_Run(task, weights if changed else None))

    def _call(self, request: _Load | _Run) -> Done:
        try:
            self.pipe.send_bytes(_encode(request))
            return msgspec.msgpack.decode(self.pipe.recv_bytes(), type=Done, ext_hook=_to_tensor)
        except (EOFError, OSError) as error:
            raise RuntimeError("a process that computes for this server has died") from error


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
        lane = self._free.get()
        with self._counting:
            self._running_since[lane] = time.monotonic()
        try:
            done = lane.run(task, weights)
        finally:
            with self._counting:
                ran = time.monotonic() - self._running_since.pop(lane)
                self._finished_seconds += ran / self.count
            self._free.put(lane)
        self._note_pace(done.seconds / self.count, len(task.items) * SHARE_OF_TRIP[task.kind])
        return done

    def _note_pace(self, seconds: float, trips: float) -> None:
        # Over two trips at least, or the pace would swing with the kind of the last pass.
        fade = math.exp(-seconds / max(PACE_SECONDS, 2 * self.seconds_per_micro_batch))
        with self._counting:
            self._recent_seconds = fade * self._recent_seconds + seconds
            self._recent_trips = fade * self._recent_trips + trips
            if trips:
                self.seconds_per_micro_batch = self._recent_seconds / self._recent_trips


def _yield_to_other_threads() -> None:
    """Else this thread takes the core each time that the loop lets go of the interpreter."""
    with suppress(OSError):  # a sandbox may forbid it
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))


def _serve(pipe: Connection, inherited: list[Connection]) -> None:
    for other in inherited:
        other.close()
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    use_cores(1)
    lane, weights = Lane(), torch.empty(0)
    decoder = msgspec.msgpack.Decoder(_Load | _Run, ext_hook=_to_tensor)
    with suppress(EOFError, ConnectionError):
        while True:
            request = decoder.decode(pipe.recv_bytes())
            if isinstance(request, _Load):
                lane.load(Path(request.folder), request.job)
                done = Done([])
            else:
                weights = weights if request.weights is None else request.weights
                done = lane.run(request.task, weights)
            pipe.send_bytes(_encode(done))


def _encode(message: msgspec.Struct) -> bytes:
    return msgspec.msgpack.encode(
        message, enc_hook=lambda tensor: msgspec.msgpack.Ext(0, tensor.contiguous().numpy().data)
    )


def _to_tensor(_code: int, data: memoryview) -> Tensor:
    return torch.frombuffer(bytearray(data), dtype=torch.float32)
