"""The fields of a table's row or a JSON object: their names, and values as a cell writes them."""

from collections.abc import Container, Iterable, Iterator, Mapping
from contextlib import suppress
from typing import Any

import msgspec

from splitlap.records.document import Unusable, field_name, tidy

Row = Mapping[str, Any]

DEEPEST = 4  # objects within objects, such as `metadata.feedback.rating`
PROSE_WORDS = 4  # in the average filled cell
PLAIN_SHARE = 0.35  # of those words, that are neither numbers nor capitalised


class _Twice(str):
    """What two columns of one name hold, where they differ. It matters only if it is to be read."""


def by_name(cells: Iterable[tuple[str, Any]]) -> dict[str, Any]:
    fields: dict[str, Any] = {}
    for written, cell in cells:
        name = field_name(written)
        if not is_filled(fields.get(name)):
            fields[name] = cell
        elif is_filled(cell) and cell != fields[name]:
            fields[name] = _Twice(f"{fields[name]} {cell}")
    return fields


def named(fields: Row) -> dict[str, Any]:
    return by_name(fields.items())


def is_filled(value: Any) -> bool:
    """A zero counts as filled."""
    return (value.strip() if isinstance(value, str) else value) not in (None, "", [], {})


def first_of(fields: Row, names: Iterable[str]) -> Any:
    """The first of these fields that is filled in."""
    return next(filter(is_filled, map(fields.get, names)), None)


def string(value: Any, name: str) -> str:
    if isinstance(value, _Twice):
        raise Unusable(f"has different text in two columns that are both `{name}`; rename one")
    if not isinstance(value, str | None):
        raise Unusable(f"`{name}` is not a string; put it in quotes")
    return value or ""


def text_of(value: Any, name: str) -> str:
    return tidy(string(value, name))


def decoded(value: Any, name: str) -> Any:
    """A table's cell holds JSON as a string, and so do some fields of JSON files."""
    try:
        return msgspec.json.decode(value) if isinstance(value, str) else value
    except (msgspec.DecodeError, RecursionError, UnicodeError) as error:
        raise Unusable(f"`{name}` is not valid JSON; correct it") from error


def unpacked(value: Any) -> Any:
    """The list or object that a cell holds as JSON, or else the cell."""
    if isinstance(value, str) and value.lstrip().startswith(("[", "{")):
        with suppress(Unusable):
            return decoded(value, "")
    return value


def with_inner(fields: Row, contents: Container[str], depth: int = 0) -> Iterator[Row]:
    """The row, and each object such as `metadata` that it holds outside its `contents`."""
    yield fields
    for name, cell in fields.items():
        if name in contents or depth == DEEPEST:
            continue
        value = unpacked(cell)
        for each in value if isinstance(value, list) else [value]:
            if isinstance(each, dict):
                yield from with_inner(named(each), contents, depth + 1)


def levels(value: Any) -> Iterable[list[Any]]:
    level = [value]
    while level:
        yield level
        inner = (item.values() if isinstance(item, dict) else item for item in level)
        level = [each for items in inner if not is_leaf(items) for each in items]


def is_leaf(value: Any) -> bool:
    return isinstance(value, str | int | float | None)


def is_prose(cells: list[Any]) -> bool:
    """Names, addresses and dates may be long too, but nearly all their words have capitals."""
    texts = [cell for cell in cells if isinstance(cell, str) and cell.strip()]
    words = [word for text in texts for word in text.split()]
    plain = sum(word[0].isalpha() and not word.istitle() for word in words)
    return len(words) >= PROSE_WORDS * len(texts) > 0 and plain >= PLAIN_SHARE * len(words)


def has_prose(value: Any) -> bool:
    return any(is_prose([leaf]) for level in levels(value) for leaf in level)
