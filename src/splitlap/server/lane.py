"""One copy of the server block that runs one pass at a time, here or in a child process."""

import multiprocessing
import signal
from contextlib import suppress
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

import msgspec
import torch
from torch import Tensor

from splitlap.job import Job
from splitlap.learning.blocks import ServerBlock
from splitlap.learning.threads import keep_freed_memory, use_cores
from splitlap.server.worker import Done, Task, Worker

NARROW_VALUES = 2**17  # tokens times width, in one micro-batch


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
        if self._device == "cpu" or self._worker.values <= NARROW_VALUES:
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
