"""The one view of a chat's answers: each with its question, whatever feedback has made of it."""

import re
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from splitlap.records.document import Chat, Document, Message, strings

KEY = re.compile(r'"([^"\n]+)"\s*:\s*\Z')  # of JSON, just before its value


class Exchange(NamedTuple):
    """A pair is two of these, at one place."""

    at: int  # among the chat's messages
    before: tuple[Message, ...]
    answer: Message  # as a plain one
    label: bool | None

    @property
    def question(self) -> str:
        return next((x.content for x in reversed(self.before) if x.role == "user"), "")

    @property
    def alone(self) -> Chat:
        """The chat that would teach this as a plain answer."""
        return Chat((*self.before, replace(self.answer, weight=1)))


class Phrase(NamedTuple):
    """One of a document's `strings`, as the search for identifiers reads it."""

    text: str  # a tool's argument comes after its name
    start: int  # of its own words
    previous: str  # what it answers


def phrases(document: Document) -> list[Phrase]:
    asked = defaultdict[str, list[str]](list)
    for each in exchanges(document) if isinstance(document, Chat) else ():
        for text in each.answer.content, each.answer.reasoning_content:
            asked[text].append(each.question)
    found, label, previous = [], "", ""
    for kind, text in strings(document):
        lead = f"{label.replace('_', ' ')}: " if label and kind == "turn" else ""
        if text in asked and previous not in asked[text]:
            previous = asked[text][0]
        found.append(Phrase(lead + text, len(lead), previous))
        key = KEY.search(text[-200:])
        label, previous = text if kind == "label" else key[1] if key else "", lead + text
    return found


def exchanges(chat: Chat) -> Iterator[Exchange]:
    for at, message in enumerate(chat.messages):
        if message.role == "assistant":
            plain = replace(message, label=None, correction=None)
            yield Exchange(at, chat.messages[:at], plain, message.label)
            if message.correction:
                yield Exchange(at, chat.messages[:at], message.correction, True)


def as_bad(chat: Chat) -> Chat:
    return Chat(tuple(replace(x, label=False) if x.learnt else x for x in chat.messages))


class BadAnswers:
    """Those that are rated bad somewhere, and so are learnt as right ones nowhere.

    The same words may be right after another system prompt or other facts. A copy that only has
    more of those, or less, is the same answer.
    """

    def __init__(self) -> None:
        self._settings = defaultdict[int, set[frozenset[int]]](set)

    def __bool__(self) -> bool:
        return bool(self._settings)

    def add(self, chat: Chat) -> None:
        for each in exchanges(chat):
            if each.label is False:
                self._settings[_words(each)].add(_setting(each))

    def masked(self, chat: Chat, but: int | None = None) -> Chat:
        """Returns it with those as answers that are read but not learnt."""
        bad = self.plain_in(chat) - {but}
        said = (replace(x, weight=0) if at in bad else x for at, x in enumerate(chat.messages))
        return replace(chat, messages=tuple(said))

    def plain_in(self, chat: Chat) -> set[int]:
        """The places at which it gives one of them as a plain answer."""
        return {
            each.at
            for each in (exchanges(chat) if self._settings else ())
            if chat.messages[each.at].learnt and (rated := self._settings.get(_words(each)))
            if any(other <= (own := _setting(each)) or own <= other for other in rated)
        }


def _words(exchange: Exchange) -> int:
    calls = [each.function for each in exchange.answer.tool_calls]
    asked = next((x for x in reversed(exchange.before) if x.role == "user"), None)
    question = asked and (asked.content, asked.documents)
    return hash(msgspec.json.encode([question, exchange.answer.content, calls]))


def _setting(exchange: Exchange) -> frozenset[int]:
    return frozenset(hash(x) for each in exchange.before for x in (each.content, *each.documents))
