"""Turns a program's values into those of JSON, so that its rows are read as a file's are."""

from contextlib import suppress
from typing import Any

import msgspec

BINARY = bytes, bytearray, memoryview


def as_json(value: Any) -> Any:
    """Bytes are the UTF-8 text that they hold. Others become an object, which is no text."""
    plain = msgspec.to_builtins(
        value, builtin_types=BINARY, str_keys=True, enc_hook=lambda array: array.tolist()
    )
    return _decoded(plain)


def _decoded(value: Any) -> Any:
    if isinstance(value, dict):
        return {_decoded(key): _decoded(each) for key, each in value.items()}
    if isinstance(value, list | tuple):
        return [*map(_decoded, value)]
    if not isinstance(value, BINARY):
        return value
    with suppress(UnicodeError):
        if "\0" not in (text := str(value, "utf-8-sig")):
            return text
    return {"type": "binary"}
