"""Parquet tables, read a few rows at a time."""

from collections.abc import Iterator, Sequence
from contextlib import suppress
from typing import IO, Any

import msgspec
from pyarrow import JsonType, MapType, StructType
from pyarrow.parquet import ParquetFile

from splitlap.records import layouts
from splitlap.records.documents import field_name
from splitlap.records.formats import rows
from splitlap.records.formats.found import Found, require_small
from splitlap.records.plain_values import as_json

ROWS_AT_ONCE = 256


def read(file: IO[bytes], columns: Sequence[str]) -> Iterator[Found]:
    return rows.documents(_rows(file), columns)


def batches(file: IO[bytes]) -> Iterator[Any]:
    """Their size shows only once they are decoded, so a confined worker must try that first."""
    for batch in ParquetFile(file).iter_batches(ROWS_AT_ONCE, use_threads=False):
        require_small(batch.nbytes)
        yield batch


def _as_written(value: Any, kind: Any, is_outermost: bool = True) -> Any:
    """Turns a value of that Arrow type into the JSON that it was made from.

    Arrow gives all of a column's objects the same keys, and a null for each that one lacked. Those
    are dropped, except from a message, where a null is not learnt and may be its content.
    """
    if isinstance(kind, JsonType) and value:
        with suppress(msgspec.DecodeError, RecursionError):
            return msgspec.json.decode(value)
    if isinstance(value, dict) and isinstance(kind, StructType):
        is_message = is_outermost and _is_message(value)
        return {
            key: _as_written(each, kind[key].type, False)
            for key, each in value.items()
            if each is not None or is_message
        }
    if not isinstance(value, list):
        return value
    if isinstance(kind, MapType):
        return {str(key): _as_written(each, kind.item_type, False) for key, each in value}
    return [_as_written(each, kind.value_type, is_outermost) for each in value]


def _is_message(value: Any) -> bool:
    return isinstance(value, dict) and not {"role", "from"}.isdisjoint(map(field_name, value))


def _cell(name: str, value: Any, kind: Any) -> Any:
    """A question or an answer that is JSON, and holds no message, is itself the text to learn."""
    read = _as_written(value, kind)
    is_text = isinstance(value, str) and field_name(name) in layouts.QUESTIONS + layouts.ANSWERS
    if is_text and not isinstance(read, str | None):
        return read if any(map(_is_message, read if isinstance(read, list) else [read])) else value
    return read


def _rows(file: IO[bytes]) -> Iterator[rows.Placed]:
    number = 0
    for batch in batches(file):
        # As JSON, so that a date or a decimal is read as it would be from any other table.
        cells = as_json([each.to_pylist() for each in batch.columns])
        names, kinds = batch.schema.names, batch.schema.types
        for row in zip(*cells, strict=True):
            number += 1
            written = map(_cell, names, row, kinds)
            yield f"row {number}", layouts.by_name(zip(names, written, strict=True))
