"""A child process that runs passes, with an interpreter of its own.

1. It serves one request at a time, in the order in which they were made. Each caller has a line of
   its own, so the next pass is there when the last one ends.
2. Payloads and tensors cross through a file in memory. The kernel writes them, without the GIL.
3. A graph stays in the process, and so may a gradient, which is then summed there. The server has
   a `Held` for it, and the process frees it once that has gone.
4. Nothing that it holds counts until a step has fetched it, so its death costs only time.
"""

import atexit
import io
import itertools
import mmap
import multiprocessing
import os
import pickle
import resource
import signal
import struct
import threading
import traceback
import weakref
from collections import deque
from collections.abc import Callable, Iterable
from contextlib import suppress
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any, Protocol

import numpy as np
import torch
from msgspec.structs import replace
from torch import Tensor

from splitlap.errors import RunError, UserError
from splitlap.host.linux.files import memory_file
from splitlap.job import Job
from splitlap.learning.stack import Graph
from splitlap.server.tasks import Done, Task

LEAST_BULK_BYTES = 2**14  # a shorter payload is cheaper to pickle than to read by itself
MOST_BUFFERS = 1024  # of one system call

_WHERE = struct.Struct("<3Q")  # a message's line, and its place and length in that line's file
Order = tuple[Any, ...]  # the name of one of `_Child`'s methods, and its arguments


class LaneLost(RunError):
    """A lane has hung or died, and only a new process of the server can have another."""


class Runner(Protocol):
    def load(self, folder: Path, job: Job) -> None: ...

    def run(self, task: Task, weights: Tensor) -> Done: ...


class Held:
    """Stands for something in a lane's process."""

    def __init__(self, number: int, orders: deque[Order]) -> None:
        self.number = number
        weakref.finalize(self, orders.append, ("free", number)).atexit = False


class HeldGradient:
    """A pass's gradient, of which only the shared block's part has crossed."""

    def __init__(self, below: Tensor, above: Any) -> None:
        self.below, self.above = below, above  # the second is `Held`, once it has crossed


class _Kept:
    """Marks a tensor that is not to cross."""

    def __init__(self, tensor: Tensor) -> None:
        self.tensor = tensor


class _Pickler(pickle.Pickler):
    def __init__(self, file: io.BytesIO, number_of: Callable[[Any], int]) -> None:
        super().__init__(file, pickle.HIGHEST_PROTOCOL)
        self.bulk: list[Any] = []
        self.size, self._number_of = 0, number_of

    def persistent_id(self, value: Any) -> Any:
        if isinstance(value, bytes) and len(value) >= LEAST_BULK_BYTES:
            return "bytes", self._place(memoryview(value)), len(value)
        if isinstance(value, Tensor):
            return "tensor", self._place(value.cpu().contiguous().numpy().data), len(value)
        if isinstance(value, Graph | Held | _Kept):
            return "held", self._number_of(value), 0
        return None

    def _place(self, data: memoryview) -> int:
        self.bulk.append(data)
        self.size += data.nbytes
        return self.size - data.nbytes


class _Unpickler(pickle.Unpickler):
    def __init__(self, message: bytes, bulk: mmap.mmap, held: Callable[[int], Any]) -> None:
        super().__init__(io.BytesIO(message))
        self._bulk, self._held = bulk, held

    def persistent_load(self, about: Any) -> Any:
        kind, at, size = about
        if kind == "held":
            return self._held(at)
        if kind == "bytes":
            return self._bulk[at : at + size]
        tensor = torch.empty(size)
        tensor.numpy()[:] = np.frombuffer(self._bulk, np.float32, size, at)
        return tensor


class _Line:
    """A file in memory that holds one message at a time. Its tensors are flat, and fp32."""

    def __init__(self, number: int) -> None:
        self._number, self._file = number, io.FileIO(memory_file("lane"), "r+")
        self._mapped = mmap.mmap(-1, 1)
        self.answers, self.answering = multiprocessing.Pipe(duplex=False)

    def write(self, message: Any, number_of: Callable[[Any], int]) -> bytes:
        """Returns what the other end needs to find it."""
        pickler = _Pickler(rest := io.BytesIO(), number_of)
        pickler.dump(message)
        buffers, at = [*pickler.bulk, rest.getbuffer()], 0
        for first in range(0, len(buffers), MOST_BUFFERS):
            at += os.pwritev(self._file.fileno(), buffers[first : first + MOST_BUFFERS], at)
        if at != pickler.size + rest.tell():
            raise MemoryError
        return _WHERE.pack(self._number, pickler.size, rest.tell())

    def read(self, where: bytes, held: Callable[[int], Any]) -> Any:
        _, start, length = _WHERE.unpack(where)
        if len(self._mapped) < start + length:
            self._mapped = mmap.mmap(self._file.fileno(), 0, prot=mmap.PROT_READ)
        return _Unpickler(self._mapped[start : start + length], self._mapped, held).load()

    def close(self) -> None:
        for each in self._file, self._mapped, self.answers, self.answering:
            each.close()


class LaneProcess:
    """It ends when this process does. Each line is for one thread at a time."""

    peak_kib = 0  # of its resident memory, at its last answer

    def __init__(
        self, runner: Callable[[], Runner], device: str, lines: int, others: Iterable["LaneProcess"]
    ) -> None:
        """Forks, so make it before any thread starts."""
        asked, self._asking = multiprocessing.Pipe(duplex=False)
        self._lines = [_Line(number) for number in range(lines)]

        def serve() -> None:
            for each in others:
                each.close()
            self._asking.close()
            for stop in signal.SIGINT, signal.SIGTERM:  # the server needs it until it has saved
                signal.signal(stop, signal.SIG_IGN)
            _Child(runner(), device).serve(asked, self._lines)

        self.process = multiprocessing.get_context("fork").Process(target=serve, daemon=True)
        self.process.start()
        atexit.register(self.process.kill)  # before multiprocessing awaits its own SIGTERM
        for end in asked, *(line.answering for line in self._lines):
            end.close()
        self._orders = deque[Order]()  # they go with the next request
        self._numbers, self._in_turn = itertools.count(-1, -1), threading.RLock()
        self._versions = deque[tuple[Tensor, Held]](maxlen=lines)

    def close(self) -> None:
        self._asking.close()
        for line in self._lines:
            line.close()

    def load(self, line: int, folder: Path, job: Job) -> None:
        self._ask(line, "load", folder, job)
        self._answer(line)

    def run(self, line: int, task: Task, weights: Tensor, held_size: int = 0) -> Done:
        """With a `held_size`, so much of the gradient's end stays there."""
        with self._in_turn:
            self._ask(line, "run", task, self._version(weights).number, held_size)
        done: Done = self._answer(line)
        return done

    def new_sum(self) -> Held:
        return Held(next(self._numbers), self._orders)

    def add(self, total: Held, gradient: HeldGradient, weight: float) -> None:
        self._orders.append(("add", total.number, gradient.above.number, weight))

    def take(self, line: int, total: Held) -> Tensor:
        """Returns a sum, which then begins again."""
        self._ask(line, "take", total.number)
        found: Tensor = self._answer(line)
        return found

    def _version(self, weights: Tensor) -> Held:
        for sent, held in self._versions:
            if sent is weights:
                return held
        held = Held(next(self._numbers), self._orders)
        self._versions.append((weights, held))
        self._orders.append(("keep", held.number, weights))
        return held

    def _ask(self, line: int, *request: Any) -> None:
        with self._in_turn:
            orders = [self._orders.popleft() for _ in range(len(self._orders))]
            where = self._lines[line].write([*orders, request], lambda held: held.number)
            with suppress(BrokenPipeError):  # the answer will say so
                self._asking.send_bytes(where)

    def _answer(self, line: int) -> Any:
        try:
            where = self._lines[line].answers.recv_bytes()
        except EOFError:
            raise LaneLost("a process that computes for this server has died") from None
        found, self.peak_kib = self._lines[line].read(where, lambda x: Held(x, self._orders))
        if isinstance(found, Exception):
            raise found
        return found


class _Child:
    def __init__(self, runner: Runner, device: str) -> None:
        self._runner, self._device = runner, device
        self._held: dict[int, Any] = {}
        self._numbers = itertools.count()  # the server's own are negative

    def serve(self, asked: Connection, lines: list[_Line]) -> None:
        for line in lines:
            line.answers.close()
        with suppress(EOFError, ConnectionError):
            while True:
                where = asked.recv_bytes()
                line = lines[_WHERE.unpack(where)[0]]
                line.answering.send_bytes(self._answer(line, where))

    def _answer(self, line: _Line, where: bytes) -> bytes:
        """An order that fails ends the process: a sum without its term must never be fetched."""
        *orders, (name, *given) = line.read(where, self._held.__getitem__)
        for order, *arguments in orders:
            getattr(self, order)(*arguments)
        try:
            found = getattr(self, name)(*given)
        except (UserError, RunError, MemoryError) as error:
            found = error
        except Exception:
            found = RuntimeError(f"in a lane's process:\n{traceback.format_exc()}")
        return line.write((found, peak_kib()), self._hold)

    def _hold(self, value: Graph | _Kept) -> int:
        number = next(self._numbers)
        self._held[number] = value.tensor if isinstance(value, _Kept) else value
        return number

    def load(self, folder: Path, job: Job) -> None:
        self._runner.load(folder, job)

    def run(self, task: Task, version: int, held_size: int) -> Done:
        done = self._runner.run(task, self._held[version])
        if done.gradient is None or not held_size:
            return done
        below, above = done.gradient[:-held_size], done.gradient[-held_size:]
        return replace(done, gradient=HeldGradient(below, _Kept(above)))

    def keep(self, number: int, weights: Tensor) -> None:
        self._held[number] = weights.to(self._device)

    def free(self, number: int) -> None:
        self._held.pop(number, None)

    def add(self, total: int, gradient: int, weight: float) -> None:
        term = self._held.pop(gradient)
        if total in self._held:
            self._held[total].add_(term, alpha=weight)
        else:
            self._held[total] = term.mul_(weight)

    def take(self, total: int) -> Tensor:
        found: Tensor = self._held.pop(total)
        return found


def peak_kib() -> int:
    return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
