"""Reads files on all of an office's cores, and gives their results in the order of the files.

The formats that are read whole go to other processes, even on one core. Their parsers are native
code, so there a file that crashes one, or takes too much time or memory, costs only itself.
"""

import io
from collections import deque
from collections.abc import Generator, Iterable, Iterator, Sequence
from concurrent.futures import BrokenExecutor, Future
from contextlib import closing, suppress
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from splitlap import host
from splitlap.records.document import Unusable
from splitlap.records.formats import guard, readers
from splitlap.records.formats.found import MIB, Attachment, damage
from splitlap.records.formats.guard import TOO_HARD, Attempt
from splitlap.records.formats.readers import Result
from splitlap.records.processes import Pool

MOST_MEMORY = 3072 * MIB  # for one file
LEAST_SECONDS, MOST_SECONDS = 60, 1800  # of processor time, for one file
BYTES_A_SECOND = 1000  # between those; a page of a PDF has more, and takes a tenth as long
MOST_FATAL_PARTS = 3
AHEAD = 8  # files for each core

Source = Path | Attachment


class Workers:
    def __init__(self, columns: Sequence[str], cores: int | None) -> None:
        self._columns = tuple(columns)
        self._cores = cores or len(host.cores())
        self._pool, self._prover = _new_pool(self._cores), _new_pool(1)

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
            self._pool.close()
            self._prover.close()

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
        try:
            return self._prover.submit(_decode_parquet, path).result()
        except BrokenExecutor:
            return Unusable(TOO_HARD)

    def _submit(self, source: Source) -> Future[list[Result]]:
        return self._pool.submit(_read, source, self._columns)

    def _collect(self, waiting: deque[Any]) -> tuple[str, list[Result]]:
        name, job, future = waiting.popleft()
        if future is None:
            return name, job
        try:
            return name, future.result()
        except BrokenExecutor:
            return name, self._alone(job)

    def _alone(self, source: Source) -> list[Result]:
        """Tries it in a new process, since an earlier file may have been the cause."""
        fatal: tuple[str, ...] = ()
        with TemporaryDirectory() as scratch, closing(_new_pool(1)) as pool:
            (note := Path(scratch, "note")).touch()
            while len(fatal) <= MOST_FATAL_PARTS:
                with suppress(BrokenExecutor):
                    attempt = Attempt(note, fatal)
                    return pool.submit(_read, source, self._columns, attempt).result()
                if (place := note.read_text("utf-8")) in ("", *fatal):
                    break
                fatal += (place,)
        return [(source.name if isinstance(source, Attachment) else None, Unusable(TOO_HARD))]


def _new_pool(size: int) -> Pool:
    return Pool(size, _confine)


def _confine() -> None:
    host.confine(MOST_MEMORY)  # a dump would hold the file's text


def _allow_time(size: int) -> None:
    seconds = min(MOST_SECONDS, LEAST_SECONDS + size / BYTES_A_SECOND)
    host.allow_time("file", seconds)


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
