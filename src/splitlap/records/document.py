"""The two kinds of document, prose and chats, and the one way to reach every string in them."""

import json
import re
import unicodedata
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from typing import Any, Literal, TextIO

import msgspec
from msgspec.structs import replace

LONGEST_DOCUMENT = 1_000_000  # characters; bounds the tokenizer's memory
LONGEST_VALUE = 100  # characters of a field that is not prose
UNSEEN = re.compile("[\0\xad\u200b\u2060\ufeff]")  # soft hyphens, and spaces of no width
QUOTED = re.compile(r'"(?:[^"\\\n]|\\["\\/bfnrt]|\\u[0-9a-fA-F]{4})*+"')  # a string of JSON
CUT = "\v"  # in a cell, after a word that filled its line and so may go on in the next
TABLES = "splitlap_tables"  # their field in JSON, as a local run deals a document
DEALT = "splitlap_dealt"  # marks such a chat, which is read back as it was written


class Unusable(Exception):
    """A file or a part of one cannot be trained on. The reason never quotes its text."""

    cells: Any = None  # of skipped rows, as JSON nests them: a reread must not erase their text
    chat: "Chat | None" = None  # with each answer that its row speaks against as a bad one
    passages: tuple[str, ...] = ()  # that a doubt is about, unless it is the whole document


class Table(msgspec.Struct, frozen=True, order=True, array_like=True):
    """Cells as a reader saw them. An empty one keeps its place.

    Within a cell a line break parts two paragraphs, and `CUT` marks where a word may be cut.
    """

    rows: tuple[tuple[str, ...], ...]
    label: str = ""  # of a field, which is one cell whose heading is not in the text


class Text(msgspec.Struct, frozen=True, omit_defaults=True):
    """Only `text` is learnt, and only that tells two documents apart.

    `tables` repeat parts of it, for the search for identifiers. They hold words and no positions,
    so they stay true when other parts of the text are dropped or wrapped anew.
    """

    text: str
    tables: tuple[Table, ...] = msgspec.field(default=(), name=TABLES)


class Function(msgspec.Struct, frozen=True):
    name: str
    arguments: dict[str, Any]


class ToolCall(msgspec.Struct, frozen=True):
    function: Function
    id: str = ""
    type: str = "function"


class Excerpt(msgspec.Struct, frozen=True, omit_defaults=True):
    """A text that an answer rests on, as templates take each of their `documents`."""

    text: str
    title: str = ""
    doc_id: str = ""


class Message(msgspec.Struct, frozen=True, omit_defaults=True):
    """The fields are those that chat templates read."""

    role: str  # system, user, assistant or tool
    content: str
    reasoning_content: str = ""
    tool_calls: tuple[ToolCall, ...] = ()
    tool_call_id: str = ""
    name: str = ""  # of the tool that replies
    weight: int = 1  # an answer with 0 is read but not learnt
    documents: tuple[Excerpt, ...] = ()  # that come with a question
    enable_thinking: bool | None = None  # from this question on
    label: bool | None = None  # feedback: whether this answer is a good one
    correction: "Message | None" = None  # what is preferred to a bad one, which makes a pair

    @property
    def taught(self) -> bool:
        """Whether it is learnt, or learnt from as feedback."""
        return self.role == "assistant" and self.weight > 0

    @property
    def learnt(self) -> bool:
        """Whether the model is to give this very answer."""
        return self.taught and self.label is None


class Chat(msgspec.Struct, frozen=True, omit_defaults=True):
    """A question with its answer is a chat of two messages."""

    messages: tuple[Message, ...]
    tools: tuple[dict[str, Any], ...] = ()


Document = Text | Chat

# An instruction is a system prompt or a tool's definition, which many chats rightly repeat.
# A label is a tool's name, a call's id or an argument's name. A turn is all else in a chat.
Kind = Literal["prose", "instruction", "turn", "label"]
Change = Callable[[Kind, str], str]


def strings(document: Document) -> list[tuple[Kind, str]]:
    """Every string that came from the office and is not empty, in a fixed order.

    Where a chat quotes a string with JSON's escapes, that comes by itself, decoded.
    """
    found: list[tuple[Kind, str]] = []

    def note(kind: Kind, text: str) -> str:
        found.append((kind, text))
        return text

    _changed(document, note)
    return found


def with_strings(document: Document, texts: Iterable[str]) -> Document:
    """The same document with these in place of its `strings`, one for one."""
    new = iter([text for _, text in zip(strings(document), texts, strict=True)])
    return _changed(document, lambda *_: next(new))


def _changed(document: Document, change: Change) -> Document:
    def visit(kind: Kind, value: Any) -> Any:
        if isinstance(value, dict):
            keys: Kind = "label" if kind == "turn" else kind
            return {visit(keys, key): visit(kind, item) for key, item in value.items()}
        if isinstance(value, list | tuple):
            return type(value)(visit(kind, item) for item in value)
        if type(value) is int:  # an account number need not be in quotes
            text = change(kind, str(value))
            return value if text == str(value) else int(text) if text.isdecimal() else text
        if not (value and isinstance(value, str)):
            return value
        text, done = "", 0
        for start, end, inner in _escaped(value) if kind in ("turn", "instruction") else ():
            text += change(kind, value[done:start]) if start > done else ""
            new, own, done = visit(kind, inner), value[start:end], end
            text += own if new == inner else json.dumps(new, ensure_ascii=own.isascii())
        return text + change(kind, value[done:]) if value[done:] else text

    def call(old: ToolCall) -> ToolCall:
        name, arguments = visit("label", old.function.name), visit("turn", old.function.arguments)
        return ToolCall(Function(name, arguments), visit("label", old.id))

    def excerpt(old: Excerpt) -> Excerpt:
        title, text = visit("turn", old.title), visit("turn", old.text)
        return Excerpt(text, title, visit("label", old.doc_id))

    def message(old: Message) -> Message:
        return replace(
            old,
            documents=tuple(map(excerpt, old.documents)),
            reasoning_content=visit("turn", old.reasoning_content),
            content=visit("instruction" if old.role == "system" else "turn", old.content),
            tool_calls=tuple(map(call, old.tool_calls)),
            tool_call_id=visit("label", old.tool_call_id),
            name=visit("label", old.name),
            correction=old.correction and message(old.correction),
        )

    if isinstance(document, Text):
        return Text(visit("prose", document.text))
    return Chat(tuple(map(message, document.messages)), visit("instruction", document.tools))


def _escaped(text: str) -> Iterator[tuple[int, int, str]]:
    for found in QUOTED.finditer(text) if "\\" in text else ():
        if "\\" in found[0]:
            with suppress(msgspec.DecodeError):  # half of a surrogate pair, or a bare tab
                yield *found.span(), msgspec.json.decode(found[0])


def dealt_line(document: Document) -> bytes:
    mark = {DEALT: True} if isinstance(document, Chat) else {}
    return msgspec.json.encode(msgspec.to_builtins(document) | mark) + b"\n"


def bare(document: Document) -> Document:
    """Without its tables."""
    return Text(document.text) if isinstance(document, Text) else document


def field_name(written: str) -> str:
    return written.strip().lower()


def tidy(text: str) -> str:
    """Drops blank lines at both ends, and keeps the first line's indentation."""
    return _plain(text).lstrip("\n").rstrip()


def table_of(rows: Iterable[Iterable[str]]) -> Table:
    return Table(tuple(tuple(_plain(cell).strip() for cell in row) for row in rows))


def labelled(fields: list[tuple[str, str]]) -> Text:
    """The values as paragraphs. Those that may be a number or a date keep their labels."""
    short = ((name, x) for name, x in fields if len(x) <= LONGEST_VALUE)
    tables = (Table(((x,),), name) for name, x in short if any(map(str.isdigit, x)))
    return Text("\n\n".join(x for _, x in fields if x), tuple(tables))


def cut_text(stream: TextIO) -> Iterator[Text]:
    """A text as one document, or as several, cut between lines or words, if it is very long."""
    text = stream.read(LONGEST_DOCUMENT + 1)
    while text:
        end = len(text)
        if end > LONGEST_DOCUMENT:
            gaps = (text.rfind(gap, end // 2) for gap in ("\n\n", "\n", " "))
            end = next((at for at in gaps if at > 0), LONGEST_DOCUMENT)
        if part := tidy(text[:end]):
            yield Text(part)
        text = text[end:] + stream.read(end)


def _plain(text: str) -> str:
    """Removes differences that a reader cannot see but a tokenizer can."""
    text = unicodedata.normalize("NFC", UNSEEN.sub("", text))
    text = text.replace("\r\n", "\n").replace("\r", "\n").replace("\xa0", " ")
    *lines, last = text.split("\n")
    return "\n".join([*(line.rstrip(" \t") for line in lines), last])
