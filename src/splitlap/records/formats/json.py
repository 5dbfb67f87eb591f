"""JSON files: one object a line, an array of objects, or a single object, indented or not."""

import io
import json
import re
from collections.abc import Iterator, Sequence
from typing import IO, Any

import msgspec

from splitlap.records import front_ends, layouts
from splitlap.records.document import TABLES, Table, Text, Unusable, field_name
from splitlap.records.formats import plain, rows
from splitlap.records.formats.found import CHECK, LARGEST_FILE, Found, damage, require_small

INVALID = "is not valid JSON; write one whole object on each line, or one array of them"
NOT_OBJECT = "is not a JSON object; write one whole object on each line, or one array of them"
NOT_UNICODE = "is not UTF-8 or UTF-16, as JSON must be; save it again as UTF-8"
TWICE = "has a key twice, with different text; rename or remove one"
NO_CHAT = f"has roles, but no `user` or `assistant`, so each item is read by itself{CHECK}"
BETWEEN = re.compile(r"[\s,\ufeff]*")


def read(file: IO[bytes], columns: Sequence[str]) -> Iterator[Found]:
    tables: dict[str | None, tuple[Table, ...]] = {}

    def without_tables() -> Iterator[rows.Placed]:
        for place, row in _objects(file):
            if isinstance(row, dict) and TABLES in row:
                tables[place] = msgspec.convert(row.pop(TABLES), tuple[Table, ...])
            for each in front_ends.with_rated_branches(row) if isinstance(row, dict) else [row]:
                yield place, each

    for place, found in rows.documents(without_tables(), columns):
        if isinstance(found, Text):
            found = Text(found.text, tables.pop(place, found.tables))
        yield place, found


def _objects(file: IO[bytes]) -> Iterator[rows.Placed]:
    # JSON is Unicode, and `json` tells which kind. Bad bytes then cost only their own line.
    name = json.detect_encoding(file.read(4))
    file.seek(0)
    stream = io.TextIOWrapper(file, name, "surrogateescape")
    lines = (pair for pair in enumerate(plain.lines(stream), 1) if pair[1].strip())
    start = stream.read(4096)
    stream.seek(0)
    if re.match(r"\s*(\[|\{[ \t]*\n|\{.*[\[{,][ \t]*\n\s+\S)", start):
        text = stream.read(LARGEST_FILE + 1)
        require_small(len(text))
        yield from _values(text)
        return
    for number, line in lines:
        yield from _rows(f"line {number}", _decoded(line.strip("\ufeff \t\n").removesuffix(",")))


def _values(text: str) -> Iterator[rows.Placed]:
    """One value, or several after one another, as `jq` prints them."""
    decoder, at, line = json.JSONDecoder(object_pairs_hook=_object), 0, 1
    while (start := BETWEEN.match(text, at).end()) < len(text):  # type: ignore[union-attr]
        line += text.count("\n", at, start)
        try:
            value, at = decoder.raw_decode(text, start)
        except json.JSONDecodeError as error:
            yield f"line {error.lineno} (nothing from line {line} on is read)", Unusable(INVALID)
            return
        yield from _rows(f"line {line}", value, is_line=False)
        line += text.count("\n", start, at)


def _rows(place: str, value: Any, is_line: bool = True) -> Iterator[rows.Placed]:
    value = front_ends.as_row(value)
    if isinstance(value, dict) and not layouts.names_a_document(value):
        # An export often wraps its rows, as in {"version": 1, "data": [...]}.
        lists = [item for item in value.values() if isinstance(item, list) and item]
        # Questions under `turns`, and axolotl's `segments`, are the pieces of one chat.
        if (
            len(lists) == 1
            and "segments" not in value
            and all(isinstance(item, dict) and layouts.names_a_document(item) for item in lists[0])
            and (value.get("turns") is not lists[0] or all("text" in item for item in lists[0]))
        ):
            shared = layouts.shared_by_rows(value)
            value = [layouts.with_shared(item, shared) for item in lists[0]]
    if isinstance(value, list) and value and all(_is_message(item) for item in value):
        roles = {field_name(str(item.get("role") or item.get("from"))) for item in value}
        if roles & layouts.ROLES.keys():
            value = {"messages": value}
        else:
            yield place, Unusable(NO_CHAT)
    if isinstance(value, list) and not is_line:
        for number, item in enumerate(value, 1):
            item = {"messages": item} if isinstance(item, list) else item
            yield f"item {number}", _row(item)
    elif isinstance(value, list) and value and all(isinstance(item, dict) for item in value):
        yield from ((place, _row(item)) for item in value)
    else:
        yield place, _row(value)


def _is_message(item: Any) -> bool:
    return isinstance(item, dict) and ("role" in item or {"from", "value"} <= item.keys())


def _object(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
    """A key that would lose text gets a value that is not JSON, which costs only its own row."""
    found = dict(pairs)
    for key, value in pairs if len(found) < len(pairs) else []:
        if value and isinstance(value, str | list | dict) and value != found[key]:
            found[key] = Unusable(TWICE)
    return found


def _row(value: Any) -> layouts.Row | Unusable:
    if not isinstance(value, dict):
        return value if isinstance(value, Unusable) else Unusable(NOT_OBJECT)
    try:
        msgspec.json.encode(value)
    except UnicodeError:
        return Unusable(NOT_UNICODE)
    except TypeError:
        return Unusable(TWICE)
    except RecursionError as error:
        return damage(error)
    row: layouts.Row | Unusable = front_ends.as_row(value)
    return row


def _decoded(line: str) -> Any:
    try:
        msgspec.json.decode(line)  # which is stricter, but cannot tell of a repeated key
        return json.loads(line, object_pairs_hook=_object)
    except UnicodeError:
        return Unusable(NOT_UNICODE)
    except RecursionError as error:
        return damage(error)
    except msgspec.DecodeError:
        return Unusable(INVALID)
