"""Reads the TOML files that people write, and says what is wrong with one in their own terms."""

import re
import tomllib
import unicodedata
from collections.abc import Iterator
from pathlib import Path
from typing import Any, TypeVar

import msgspec
from msgspec import inspect

from splitlap.errors import UserError
from splitlap.text import printable

T = TypeVar("T")


def read_toml(path: Path, what: str) -> dict[str, Any]:
    """`what` is such as "the job file"."""
    try:
        text = path.read_text(encoding="utf-8-sig")
        return tomllib.loads(text)
    except OSError as error:
        raise UserError(f"cannot read {what} {path}: {error.strerror}. Check it.") from error
    except UnicodeDecodeError as error:
        line = error.object.count(b"\n", 0, error.start) + 1
        raise UserError(f"{what} {path} is not UTF-8, at line {line}. Save it as UTF-8.") from error
    except (tomllib.TOMLDecodeError, RecursionError) as error:
        cure = _cure(str(error), text)
        raise UserError(f"{what} {path} is not valid TOML: {error}. {cure}") from error


def convert(table: dict[str, Any], kind: type[T], source: str, manual: str) -> T:
    try:
        return msgspec.convert(table, kind)
    except msgspec.ValidationError as error:
        problem = str(error).replace("`$.", "`")
        if key := re.fullmatch(r"Invalid enum value .* - at `(.*)`", problem, re.DOTALL):
            names = re.findall(r"[a-z_]+", key[1])
            choices = (f'"{each}"' for each in _choices(inspect.type_info(kind), names))
            problem += f". Its words are {', '.join(choices)}"
        raise UserError(f"{source}: {printable(problem)}. {manual}.") from error


def _cure(problem: str, text: str) -> str:
    """A no-break space or a curled quote, as a document or a web page gives, looks sound."""
    if "\0" in text:  # as in UTF-16
        return "It is not UTF-8, so save it as that."
    if place := re.search(r"at line (\d+), column (\d+)", problem):
        found = text.split("\n")[int(place[1]) - 1][int(place[2]) - 1 :][:1]
        if not found.isascii():
            name = unicodedata.name(found, "character").lower()
            return f"There is a {name} (U+{ord(found):04X}) there. Type that line again."
    return "Correct the file."


def _choices(kind: inspect.Type, names: list[str]) -> Iterator[object]:
    """The literal values of the key that those names lead to."""
    if isinstance(kind, inspect.LiteralType) and not names:
        yield from kind.values
    elif isinstance(kind, inspect.UnionType):
        for each in kind.types:
            yield from _choices(each, names)
    elif isinstance(kind, inspect.CollectionType):
        yield from _choices(kind.item_type, names)
    elif isinstance(kind, inspect.StructType):
        for field in kind.fields:
            if [field.encode_name] == names[:1]:
                yield from _choices(field.type, names[1:])
