"""Parquet tables, read a few rows at a time."""

from collections.abc import Iterator, Sequence
from contextlib import suppress
from itertools import repeat
from typing import IO, Any

import msgspec
from pyarrow import JsonType, MapType, StructType
from pyarrow.parquet import ParquetFile

from splitlap.records import layouts
from splitlap.records.document import field_name
from splitlap.records.formats import rows
from splitlap.records.formats.found import Found, require_small
from splitlap.records.plain_values import as_json

ROWS_AT_ONCE = 256
TOOLS = ("tools", "functions")

Required = dict[str, list[Any]]  # the arguments that each tool must be given


def read(file: IO[bytes], columns: Sequence[str]) -> Iterator[Found]:
    return rows.documents(_rows(file), columns)


def batches(file: IO[bytes]) -> Iterator[Any]:
    """Their size shows only once they are decoded, so a confined worker must try that first."""
    for batch in ParquetFile(file).iter_batches(ROWS_AT_ONCE, use_threads=False):
        require_small(batch.nbytes)
        yield batch


def _as_written(value: Any, kind: Any, required: Required, is_outermost: bool = True) -> Any:
    """Turns a value of that Arrow type into the JSON that it was made from.

    Arrow gives all of a column's objects the same keys, and a null for each that one lacked. Those
    are dropped, except from a message, where a null is not learnt and may be its content. A
    call cannot have lacked an argument that its tool requires, so that null was meant.
    """
    if isinstance(kind, JsonType) and value:
        with suppress(msgspec.DecodeError, RecursionError):
            return msgspec.json.decode(value)
    if isinstance(value, dict) and isinstance(kind, StructType):
        is_message = is_outermost and _is_message(value)
        read = {
            key: _as_written(each, kind[key].type, required, False)
            for key, each in value.items()
            if each is not None or is_message
        }
        if isinstance(stored := value.get("arguments"), dict):
            given, meant = read["arguments"], required.get(str(value.get("name")), [])
            read["arguments"] = {x: given.get(x) for x in stored if x in given or x in meant}
        return read
    if not isinstance(value, list):
        return value
    if isinstance(kind, MapType):
        return {str(key): _as_written(each, kind.item_type, required, False) for key, each in value}
    return [_as_written(each, kind.value_type, required, is_outermost) for each in value]


def _is_message(value: Any) -> bool:
    return isinstance(value, dict) and not {"role", "from"}.isdisjoint(map(field_name, value))


def _required(tools: Any) -> Required:
    """From a row's tools, which may be stored as JSON text."""
    if isinstance(tools, str):
        with suppress(msgspec.DecodeError, RecursionError):
            return _required(msgspec.json.decode(tools))
    match tools:
        case [*several]:
            return {name: keys for each in several for name, keys in _required(each).items()}
        case {"name": str(name), "parameters": {"required": [*keys]}}:
            return {name: keys}
        case {"function": function}:
            return _required(function)
    return {}


def _cell(name: str, value: Any, kind: Any, required: Required) -> Any:
    """A question or an answer that is JSON, and holds no message, is itself the text to learn."""
    read = _as_written(value, kind, required)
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
            tools = [x for name, x in zip(names, row, strict=True) if field_name(name) in TOOLS]
            written = map(_cell, names, row, kinds, repeat(_required(tools)))
            yield f"row {number}", layouts.by_name(zip(names, written, strict=True))
