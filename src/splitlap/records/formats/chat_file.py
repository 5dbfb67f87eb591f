"""What the report says of a file's rows, beside the rows that are skipped.

A field counts as read only if its text is found in the chat, or if it is a mark that was obeyed.
So a new layout cannot drop one in silence, and any other yes or no is known to be unread.
"""

import re
from collections.abc import Container, Iterator, Sequence
from contextlib import suppress
from typing import Any

from splitlap.records import layouts
from splitlap.records.document import Chat, Unusable, strings, tidy
from splitlap.records.excerpts import EXCERPTS, TEXTS, TITLES
from splitlap.records.exchanges import BadAnswers, as_bad
from splitlap.records.fields import (
    Row,
    first_of,
    has_prose,
    is_filled,
    levels,
    named,
    unpacked,
    with_inner,
)
from splitlap.records.formats.found import CHECK, Numbered
from splitlap.records.front_ends import EXPORTED
from splitlap.records.ratings import (
    FLAG_KINDS,
    ROW_WEIGHTS,
    WEIGHTS,
    Kind,
    Rating,
    is_against,
    is_ruled_on,
    is_verdict,
    kind_of,
    marks,
    may_rate_a_note,
    tick_columns,
    unclear,
    weights_in,
)

MOST_NAMED = 100
REJECTED = (
    "has a `rejected` answer that is not one other answer to the same prompt, and is left out; the "
    "chosen one is learnt as a plain answer"
)
RATED_BAD = "has an answer that is marked as bad, which is left out; its other answers are learnt"
UNREAD = "has fields that are not read:"
TOOLS = "tools", "functions"
FRAMES = {"role", "from", "type", "tool_calls", "function_call", "enable_thinking", "masked"}
WORDS = {*layouts.CONTENTS, *TEXTS, *TITLES, "doc_id", "tool_call_id"}
# A yes or no in these is about a request, a list of chats or a source, and never about an answer.
NO_RATINGS = {"stream", "stream_options", "store", "logprobs", "parallel_tool_calls", "pinned"}
NO_RATINGS |= {"archived", "usage", "response_format", layouts.SETTINGS, layouts.OUTER, *EXCERPTS}
# The names of ids, from those of one answer to those of a whole chat.
IDS = "message|msg|answer|response|reply|completion", "chat|conversation|row|question|run", ""


class ChatFile:
    def __init__(self, first_rows: Sequence[Row]) -> None:
        self._ticked = tick_columns([named(row) for row in first_rows])
        self._unread: dict[str, None] = {}
        self._rated_bad = BadAnswers()

    def note(self, row: Row, problem: Unusable) -> Unusable:
        """A log with a row for each turn repeats a bad answer in its other rows, unrated."""
        if str(problem).startswith((*layouts.NOT_TO_LEARN, RATED_BAD)):
            problem.chat = problem.chat or layouts.objected(row)
            self._rated_bad.add(problem.chat)
        return problem

    def take(self, row: Row, chat: Chat) -> Iterator[Chat | Numbered | Unusable]:
        """Yields the chat as it is to be learnt, and then what was left out of it."""
        fields, said = named(row), "\n".join(_as_written(chat))
        unread = [*_unread(fields, said)]
        verdicts = (x for x, value in unread if x in self._ticked or _has_verdict(x, value))
        is_favoured = any(
            x.taught and (x.label is not False or x.correction) for x in chat.messages
        )
        is_open = is_favoured and EXPORTED not in fields
        if is_open and (name := next(verdicts, None)) and not is_ruled_on(fields):
            (problem := unclear(name)).chat = as_bad(chat)
            raise problem
        if len(self._unread) <= MOST_NAMED:
            self._unread |= dict.fromkeys(x.removeprefix(f"{layouts.OUTER}.") for x, _ in unread)
        if ids := [x for each in (fields, *_answers(fields)) for x in _ids(each)]:
            yield Numbered(frozenset(ids))
        yield (taught := self._rated_bad.masked(chat, but=len(chat.messages) - 1))
        if layouts.has_rejected(row) and not chat.messages[-1].correction:
            yield Unusable(REJECTED)
        self._rated_bad.add(chat)
        bad = sum(each.label is False for each in chat.messages)
        if taught != chat or sum(map(layouts.is_rated_bad, _answers(fields))) > bad:
            yield self.note(row, Unusable(RATED_BAD))

    def note_prose(self, row: Row, text: str, known: Container[str]) -> None:
        """Beside a note, only a field that has prose or an answer is worth naming."""
        for name, value in named(row).items():
            if name in known or name in self._unread or name == layouts.OUTER:
                continue
            is_lost = not (isinstance(value, str) and tidy(value).strip() in text)
            if is_lost and is_filled(value) and (name in layouts.ANSWERS or has_prose(value)):
                self._unread[name] = None

    def unread_fields(self) -> Iterator[Unusable]:
        if names := [f"`{name[:60]}`" for name in self._unread]:
            more = " and more" if len(names) > MOST_NAMED else ""
            yield Unusable(f"{UNREAD} {', '.join(names[:MOST_NAMED])}{more}{CHECK}")


def rating_by_id(row: Row, is_note: bool = False) -> Iterator[Numbered]:
    """Takes a row that has no answer of its own. Beside a note, only known names count."""
    if ids := _ids(fields := named(row)):
        fields = {x: own for x, own in fields.items() if not is_note or kind_of(x) in FLAG_KINDS}
        with suppress(Unusable):
            if not is_against({name: x for name, x in fields.items() if may_rate_a_note(name, x)}):
                return
        yield Numbered(frozenset(ids[:1]), is_rating=True)


def _ids(fields: Row) -> list[str]:
    own = [x for each in with_inner(fields, layouts.CONTENTS) for x in each.items()]
    own = [(name, x) for name, x in own if name.endswith("id") and is_filled(x)]
    return [
        str(x) for whose in IDS for name, x in own if re.fullmatch(f"({whose})[ _.-]?(uu)?id", name)
    ]


def _has_verdict(path: str, value: Any) -> bool:
    if not NO_RATINGS.isdisjoint(names := path.split(".")) or names[-1] in WORDS:
        return False
    if kind_of(names[-1]) is Kind.CORRECTION:
        return False
    if isinstance(value, dict):
        return any(_has_verdict(*each) for each in named(value).items())
    if isinstance(value, list):
        return any(_has_verdict("", each) for each in value)
    return is_verdict(value)


def _as_written(chat: Chat) -> Iterator[str]:
    yield from (text for _, text in strings(chat))
    for each in (*chat.messages, *(x.correction for x in chat.messages if x.correction)):
        yield from (each.content, each.reasoning_content, *(x.text for x in each.documents))


def _answers(fields: Row) -> Iterator[Row]:
    for name in (*layouts.CHATS, "completion", "chosen"):
        turns = unpacked(fields.get(name))
        for turn in turns if isinstance(turns, list) else ():
            if isinstance(turn, dict) and layouts.is_answer(named(turn)):
                yield named(turn)


def _unread(fields: Row, said: str, path: str = "") -> Iterator[tuple[str, Any]]:
    """Names a row's fields, and as `messages.id` those of the objects in the ones that are read."""
    for name, written in fields.items():
        value = unpacked(written)
        if not is_filled(value) or name == EXPORTED or _is_obeyed(name, value, is_row=not path):
            continue
        if name == layouts.OUTER and isinstance(value, dict):
            yield from ((f"{name}.{x}", own) for x, own in _unread(value, said=""))
        elif name not in WORDS and name != layouts.SETTINGS and not _holds_source(name, value):
            yield path + name, value
        elif isinstance(written, str) and tidy(written).strip() in said:
            continue
        elif objects := [x for x in _listed(value) if isinstance(x, dict)]:
            for each in objects:
                yield from _unread(named(each), said, f"{path}{name}.")
        elif not all(_is_in(leaf, said) for level in levels(value) for leaf in level):
            yield path + name, value


def _holds_source(name: str, value: Any) -> bool:
    inner = with_inner({name: value}, layouts.CONTENTS)
    return any(first_of(each, (*EXCERPTS, "passage", *layouts.SOURCES)) for each in inner)


def _is_obeyed(name: str, value: Any, is_row: bool = True) -> bool:
    """Marks, and what every message has. Its text may be missing, if no answer follows it."""
    if name in (ROW_WEIGHTS if is_row else WEIGHTS):
        return None not in weights_in({name: value}, (name,))
    if is_row and name in (*TOOLS, *layouts.REJECTIONS, "enable_thinking"):
        return True
    if not is_row and name in (*FRAMES, "content", "value", "text"):
        return not isinstance(value, list) or name in FRAMES
    found = [] if name in layouts.CONTENTS else [*marks({name: value})]
    return any(field == name and rating is not Rating.UNCLEAR for field, rating in found)


def _listed(value: Any) -> list[Any]:
    return value if isinstance(value, list) else [value]


def _is_in(leaf: Any, said: str) -> bool:
    return isinstance(leaf, dict | list | None) or tidy(str(leaf)).strip() in said
