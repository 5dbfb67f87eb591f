"""The three kinds of document, and how the fields of a row or a JSON line become one."""

from collections.abc import Iterator, Mapping
from typing import Any, TextIO

import msgspec

LONGEST_DOCUMENT = 1_000_000  # characters; bounds the tokenizer's memory
MOST_MESSAGES = 1000
FIELDS = "`text`, `prompt` and `completion`, or `messages`"


class Unusable(Exception):
    """A file or a part of one cannot be trained on. The reason never quotes its text."""


class Text(msgspec.Struct, frozen=True):
    text: str


class Pair(msgspec.Struct, frozen=True):
    prompt: str
    completion: str


class Message(msgspec.Struct, frozen=True):
    role: str
    content: str


class Chat(msgspec.Struct, frozen=True):
    messages: tuple[Message, ...]


# Encoded as JSON, each is a line that reads back as itself.
Document = Text | Pair | Chat


def field_name(written: str) -> str:
    return written.strip().lower()


def names_a_document(names: set[str]) -> bool:
    return "text" in names or "messages" in names or {"prompt", "completion"} <= names


def from_fields(fields: Mapping[str, Any]) -> Document | None:
    """The document in one row or line, or None if it is blank."""
    fields = _by_name(fields)
    if not names_a_document(set(fields)):
        raise Unusable(f"has no {FIELDS}; rename the field that holds the text")
    prompt, completion = fields.get("prompt"), fields.get("completion")
    if fields.get("messages"):
        return _chat(fields["messages"])
    if isinstance(prompt, list) and isinstance(completion, list):
        return _chat(prompt + completion)
    if answer := _plain(_string(completion, "completion")).rstrip():
        pair = Pair(_plain(_string(prompt, "prompt")), answer)
        _require_short(len(pair.prompt) + len(pair.completion))
        return pair
    if text := tidy(_string(fields.get("text"), "text")):
        return Text(text)
    if _string(prompt, "prompt").strip():
        raise Unusable("has a prompt but no completion; add the answer")
    return None


def tidy(text: str) -> str:
    """Drops blank lines at both ends, and keeps the first line's indentation."""
    return _plain(text).lstrip("\n").rstrip()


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


def _by_name(fields: Mapping[str, Any]) -> dict[str, Any]:
    return {field_name(key): value for key, value in fields.items()}


def _plain(text: str) -> str:
    """Removes differences that a reader cannot see but a tokenizer can."""
    text = text.replace("\r\n", "\n").replace("\r", "\n")
    text = text.replace("\xa0", " ").replace("\0", "").replace("\ufeff", "")
    *lines, last = text.split("\n")
    return "\n".join([*(line.rstrip(" \t") for line in lines), last])


def _string(value: Any, name: str) -> str:
    if not isinstance(value, str | None):
        raise Unusable(f"`{name}` is not a string; put it in quotes")
    return value or ""


def _require_short(characters: int) -> None:
    if characters > LONGEST_DOCUMENT:
        raise Unusable(f"is longer than {LONGEST_DOCUMENT:,} characters; split it")


def _chat(turns: Any) -> Chat:
    if not isinstance(turns, list) or not all(isinstance(turn, dict) for turn in turns):
        raise Unusable("`messages` is not a list of objects with `role` and `content`")
    if len(turns) > MOST_MESSAGES:
        raise Unusable(f"has more than {MOST_MESSAGES:,} messages; split it")
    messages = tuple(_message(_by_name(turn)) for turn in turns)
    if not any(message.role == "assistant" and message.content for message in messages):
        raise Unusable("has no answer; add a message whose role is `assistant`")
    _require_short(sum(len(message.content) for message in messages))
    return Chat(messages)


def _message(turn: dict[str, Any]) -> Message:
    if not turn.get("role") or "content" not in turn:
        raise Unusable("has a message without `role` or `content`; give each message both")
    role = field_name(_string(turn["role"], "role"))
    return Message(role, tidy(_string(turn["content"], "content")))
