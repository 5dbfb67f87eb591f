"""Reads files on all of an office's cores, and gives their results in the order of the files.

The formats that are read whole go to other processes, even on one core. Their parsers are native
code, so there a file that crashes one, or takes too much time or memory, costs only itself.
"""

import ctypes
import io
import os
import resource
import signal
from collections import deque
from collections.abc import Generator, Iterable, Iterator, Sequence
from concurrent.futures import BrokenExecutor, Future
from pathlib import Path
from tempfile import NamedTemporaryFile
from typing import Any

from splitlap.records.documents import Unusable
from splitlap.records.formats import guard, readers
from splitlap.records.formats.found import MIB, Attachment, damage
from splitlap.records.formats.guard import TOO_HARD, Attempt
from splitlap.records.formats.readers import Result

MOST_MEMORY = 3072 * MIB  # for one file
LEAST_SECONDS, MOST_SECONDS = 60, 1800  # of processor time, for one file
BYTES_A_SECOND = 1000  # between those; a page of a PDF has more, and takes a tenth as long
MOST_FATAL_PARTS = 3
AHEAD = 8  # files for each core
IDLE_SECONDS = 20  # after which a worker gives its memory back
PR_SET_PDEATHSIG = 1

Source = Path | Attachment


class Workers:
    def __init__(self, columns: Sequence[str], cores: int | None) -> None:
        self._columns = tuple(columns)
        self._cores = cores or len(os.sched_getaffinity(0))
        self._pool: Any = None
        self._prover: Any = None

    def read(
        self, files: Iterable[tuple[str, Path]]
    ) -> Generator[tuple[str, list[Result]], None, None]:
        """Yields each file's name with its results, or with each part of them in turn."""
        waiting: deque[tuple[str, Source | list[Result], Future[list[Result]] | None]] = deque()
        try:
            for name, job in self._jobs(files):
                waiting.append((name, job, None if isinstance(job, list) else self._submit(job)))
                while waiting and (waiting[0][2] is None or len(waiting) > AHEAD * self._cores):
                    yield self._collect(waiting)
            while waiting:
                yield self._collect(waiting)
        finally:
            self._stop()
            if self._prover:
                self._prover.shutdown(kill_workers=True)

    def _jobs(
        self, files: Iterable[tuple[str, Path]]
    ) -> Iterator[tuple[str, Source | list[Result]]]:
        for name, path in files:
            yield name, []
            if not path.is_file():
                yield name, [(None, Unusable("is a broken link or not an ordinary file"))]
            elif readers.reader(path.name) not in (*readers.STREAMED, None):
                yield name, path
            elif problem := self._prove(path):
                yield name, [(None, problem)]
            else:
                try:
                    with path.open("rb") as file:
                        for place, found in readers.parts(path.name, file, self._columns):
                            yield name, found if isinstance(found, Attachment) else [(place, found)]
                except OSError as error:
                    yield name, [(None, damage(error))]

    def _prove(self, path: Path) -> Unusable | None:
        """Parquet is streamed, but by native code. So a worker of its own decodes it first."""
        if readers.reader(path.name) != "parquet:read":
            return None
        self._prover = self._prover or _new_pool(1)
        try:
            problem: Unusable | None = self._prover.submit(_decode_parquet, path).result()
        except BrokenExecutor:
            self._prover, problem = None, Unusable(TOO_HARD)
        return problem

    def _submit(self, source: Source, *attempt: Attempt) -> Future[list[Result]]:
        self._pool = self._pool or _new_pool(self._cores)
        future: Future[list[Result]] = Future()
        try:
            future = self._pool.submit(_read, source, self._columns, *attempt)
        except BrokenExecutor as error:
            future.set_exception(error)
        return future

    def _collect(self, waiting: deque[Any]) -> tuple[str, list[Result]]:
        name, job, future = waiting.popleft()
        if future is None:
            return name, job
        try:
            return name, future.result()
        except BrokenExecutor:
            self._stop()
        # Any of the files in hand may have been the cause, so this one is tried alone.
        results = self._alone(job)
        for at, (other, source, lost) in enumerate(list(waiting)):
            if lost and (not lost.done() or lost.exception()):
                waiting[at] = other, source, self._submit(source)
        return name, results

    def _alone(self, source: Source) -> list[Result]:
        fatal: tuple[str, ...] = ()
        with NamedTemporaryFile("r") as note:
            while len(fatal) <= MOST_FATAL_PARTS:
                try:
                    return self._submit(source, Attempt(Path(note.name), fatal)).result()
                except BrokenExecutor:
                    self._stop()
                if (place := Path(note.name).read_text()) in ("", *fatal):
                    break
                fatal += (place,)
        return [(source.name if isinstance(source, Attachment) else None, Unusable(TOO_HARD))]

    def _stop(self) -> None:
        if self._pool:
            self._pool.shutdown(kill_workers=True)
        self._pool = None


def _new_pool(size: int) -> Any:
    # Unlike `multiprocessing`, it neither forks threads nor runs the caller's script again.
    import loky

    one_thread = {"OPENBLAS_NUM_THREADS": "1", "OMP_NUM_THREADS": "1"}
    return loky.ProcessPoolExecutor(
        size, timeout=IDLE_SECONDS, initializer=_confine, initargs=(os.getpid(),), env=one_thread
    )


def _confine(office: int) -> None:
    ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() != office:  # it ended while this worker started
        os._exit(1)
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # the office stops its workers
    os.dup2(os.open(os.devnull, os.O_WRONLY), 1)  # openpyxl prints, which spoilt `preview --json`
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))  # a dump would hold the file's text
    limits = resource.getrlimit(resource.RLIMIT_DATA)
    most = min([MOST_MEMORY, *(n for n in limits if n != resource.RLIM_INFINITY)])
    resource.setrlimit(resource.RLIMIT_DATA, (most, most))


def _allow_time(size: int) -> None:
    seconds = min(MOST_SECONDS, LEAST_SECONDS + size / BYTES_A_SECOND)
    signal.setitimer(signal.ITIMER_PROF, seconds)  # its signal ends the process


def _decode_parquet(path: Path) -> Unusable | None:
    try:
        _allow_time(path.stat().st_size)
        from splitlap.records.formats import parquet

        with path.open("rb") as file:
            deque(parquet.batches(file), maxlen=0)
    except Exception as error:
        return damage(error)
    return None


def _read(source: Source, columns: Sequence[str], attempt: Attempt | None = None) -> list[Result]:
    guard.attempt = attempt or Attempt()
    if isinstance(source, Attachment):
        _allow_time(len(source.content))
        results = readers.read(source.name, io.BytesIO(source.content), columns)
        return readers.within(source.name, results)
    try:
        _allow_time(source.stat().st_size)
        with source.open("rb") as file:
            return readers.read(source.name, file, columns)
    except OSError as error:
        return [(None, damage(error))]
