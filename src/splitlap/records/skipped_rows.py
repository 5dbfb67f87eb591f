"""Finds the taught text that a file still has in rows that are skipped, as for a renamed field.

A reread erases text only on proof that it is gone, or is marked not to be learnt.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import suppress
from typing import Any

import msgspec

from splitlap.records.contents import Contents
from splitlap.records.document import Message, Unusable, tidy
from splitlap.records.layouts import NOT_TO_LEARN
from splitlap.records.lines import digest, digests_of, lines_of, sentences


class SkippedRows:
    def __init__(self, earlier: Contents, unwrap: Callable[[str], str]) -> None:
        self._earlier, self._unwrap = earlier, unwrap
        self._found: dict[str, set[bytes]] = defaultdict(set)

    def add(self, file: str, row: Unusable) -> None:
        if file in self._earlier.held and not str(row).startswith(NOT_TO_LEARN):
            for text in map(tidy, _strings(row.cells)):
                said = digest(msgspec.json.encode(Message("assistant", text)))
                lines = lines_of(self._unwrap(text))
                self._found[file].update(digests_of(lines), sentences(text), [said])

    def still_held(self) -> dict[str, set[bytes]]:
        """By file, the lines that those rows have, and the chats of which they have every word."""
        anywhere = set[bytes]().union(*self._found.values())
        chats = {
            piece.digest
            for source in (self._earlier.sources if anywhere else ())
            if source.is_chat and (source.marks or {x.said for x in source.answers}) <= anywhere
            for piece in source.pieces
        }
        held = self._earlier.held
        return {file: held[file] & own | held[file] & chats for file, own in self._found.items()}


def _strings(cells: Any) -> Iterator[str]:
    waiting = [cells]
    while waiting:
        match waiting.pop():
            case dict(fields):
                waiting += [cell for name, cell in fields.items() if name != "rejected"]
            case [*items]:
                waiting += items
            case str() | int() | float() as cell:
                yield (text := str(cell))
                if text.lstrip().startswith(("[", "{")):  # a table's cell holds a list as JSON
                    with suppress(msgspec.DecodeError, RecursionError):
                        waiting.append(msgspec.json.decode(text))
