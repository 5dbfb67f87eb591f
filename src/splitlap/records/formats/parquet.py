"""Parquet tables, read a few rows at a time."""

from collections.abc import Iterator, Sequence
from typing import IO

import msgspec
from pyarrow.parquet import ParquetFile

from splitlap.records.formats import rows
from splitlap.records.formats.found import Found, require_small

ROWS_AT_ONCE = 256


def read(file: IO[bytes], columns: Sequence[str]) -> Iterator[Found]:
    return rows.documents(_rows(ParquetFile(file)), columns)


def _rows(table: ParquetFile) -> Iterator[rows.Placed]:
    number = 0
    for batch in table.iter_batches(ROWS_AT_ONCE, use_threads=False):
        require_small(batch.nbytes)
        # As JSON, so that a date or a decimal is read as it would be from any other table.
        for row in msgspec.to_builtins(batch.to_pylist(), str_keys=True):
            number += 1
            yield f"row {number}", row
