"""Sorts what grows with a job's length on disk, so that an audit holds a checkpoint at a time."""

import heapq
import sqlite3
import zlib
from collections import defaultdict
from collections.abc import Iterator
from itertools import count, groupby
from operator import itemgetter
from typing import Any

import msgspec

Row = tuple[Any, ...]  # its first item is the number by which it is sorted
BATCH_ROWS = 512


class Spool:
    """Takes rows in any order, for tables that are named by a kind and a generation."""

    def __init__(self) -> None:
        self._disk = sqlite3.connect("")  # a temporary file, which goes when it is closed
        self._disk.execute("CREATE TABLE batches (kind, generation, first, rows)")
        self._disk.execute("CREATE INDEX in_order ON batches (kind, generation, first)")
        self._disk.execute(
            "CREATE TABLE single (kind, generation, number, value, "
            "UNIQUE (kind, generation, number))"
        )
        self._unwritten: dict[tuple[str, int], list[Row]] = defaultdict(list)
        self._count = 0

    def close(self) -> None:
        self._disk.close()

    def put(self, kind: str, generation: int, number: int, value: object) -> None:
        """Keeps one value, for `get`."""
        row = kind, generation, number, _packed(value)
        self._disk.execute("REPLACE INTO single VALUES (?, ?, ?, ?)", row)

    def get(self, kind: str, generation: int, number: int) -> Any:
        query = "SELECT value FROM single WHERE kind = ? AND generation = ? AND number = ?"
        found = self._disk.execute(query, (kind, generation, number)).fetchone()
        return found and msgspec.msgpack.decode(zlib.decompress(found[0]))

    def add(self, kind: str, generation: int, number: int, *values: object) -> None:
        self._unwritten[kind, generation].append((int(number), *values))
        self._count += 1
        if self._count >= BATCH_ROWS:
            self.flush()

    def flush(self) -> None:
        for table, rows in self._unwritten.items():
            batch = *table, min(map(itemgetter(0), rows)), _packed(rows)
            self._disk.execute("INSERT INTO batches VALUES (?, ?, ?, ?)", batch)
        self._unwritten.clear()
        self._count = 0

    def generations(self, kind: str) -> list[int]:
        query = "SELECT DISTINCT generation FROM batches WHERE kind = ? ORDER BY generation"
        return [generation for (generation,) in self._disk.execute(query, (kind,))]

    def groups(self, kind: str, generation: int) -> Iterator[tuple[int, list[Row]]]:
        """Yields each number in rising order, with the values that were added under it."""
        for number, rows in groupby(self._sorted(kind, generation), itemgetter(0)):
            yield number, [row[1:] for _, _, row in rows]

    def _sorted(self, kind: str, generation: int) -> Iterator[tuple[int, int, Row]]:
        """A log is nearly in order, so this holds about one batch of each."""
        query = "SELECT first, rows FROM batches WHERE kind = ? AND generation = ? ORDER BY first"
        held: list[tuple[int, int, Row]] = []
        turns = count()
        for first, packed in self._disk.execute(query, (kind, generation)):
            while held and held[0][0] <= first:
                yield heapq.heappop(held)
            for row in msgspec.msgpack.decode(zlib.decompress(packed), type=list[Row]):
                heapq.heappush(held, (row[0], next(turns), row))
        yield from sorted(held)


def _packed(value: object) -> bytes:
    return zlib.compress(msgspec.msgpack.encode(value), 1)


class Cursor:
    """Reads one table in order, a stretch at a time."""

    def __init__(self, spool: Spool, kind: str, generation: int) -> None:
        self._groups = spool.groups(kind, generation)
        self._next = next(self._groups, None)
        self.is_empty = self._next is None

    def below(self, limit: float) -> Iterator[tuple[int, Row]]:
        """Yields the unread rows whose numbers are under `limit`."""
        while self._next and self._next[0] < limit:
            (number, rows), self._next = self._next, next(self._groups, None)
            yield from ((number, row) for row in rows)
