"""Parquet tables, read a few rows at a time."""

from collections.abc import Iterator, Sequence
from typing import IO, Any

import msgspec
from pyarrow.parquet import ParquetFile

from splitlap.records import layouts
from splitlap.records.formats import rows
from splitlap.records.formats.found import Found, require_small

ROWS_AT_ONCE = 256


def read(file: IO[bytes], columns: Sequence[str]) -> Iterator[Found]:
    return rows.documents(_rows(file), columns)


def batches(file: IO[bytes]) -> Iterator[Any]:
    """Their size shows only once they are decoded, so a confined worker must try that first."""
    for batch in ParquetFile(file).iter_batches(ROWS_AT_ONCE, use_threads=False):
        require_small(batch.nbytes)
        yield batch


def _unpadded(value: Any) -> Any:
    """Arrow gives all of a column's objects the same keys, and a null for each that one lacked."""
    if isinstance(value, dict):
        return {key: _unpadded(each) for key, each in value.items() if each is not None}
    return list(map(_unpadded, value)) if isinstance(value, list) else value


def _rows(file: IO[bytes]) -> Iterator[rows.Placed]:
    number = 0
    for batch in batches(file):
        # As JSON, so that a date or a decimal is read as it would be from any other table.
        cells = msgspec.to_builtins([each.to_pylist() for each in batch.columns], str_keys=True)
        for row in zip(*_unpadded(cells), strict=True):
            number += 1
            yield f"row {number}", layouts.by_name(zip(batch.schema.names, row, strict=True))
