"""Groups documents into families, which are held out or trained on whole.

Repeats are learnt once. So documents are one family if what they share, counted once, is an eighth
of what they have to themselves: without it, the rest would be no sample of them. A letterhead is
not. Many documents must share a third, or all the letters from one template would be a family. The
records of a log that has one for each turn of a chat are a family too.

A family's lot orders it. It comes from the longest line of its longest paragraph, or from a chat's
opening, and so outlasts most edits.
"""

import hashlib
import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from functools import cached_property

import msgspec

from splitlap.records.document import Chat, Document, Message, Text, bare
from splitlap.records.edited_chats import SHORTEST_CLUE, answers
from splitlap.records.exchanges import exchanges
from splitlap.records.grids import Asked, cells
from splitlap.records.lines import KEY_BYTES, LINE, PASSAGE, Line, digest, sentences

OWN_A_SHARED = 8  # characters
MANY, OWN_A_SHARED_BY_MANY = 20, 3  # so many can give one of themselves as their held-out share
LONGEST_FACT = 300  # characters, of a question and its answer; see journal/bugs/lone-answers.md

Ticket = tuple[int, int, bytes]  # a rank, and the lot that the highest gives its family


def digest_of(document: Document) -> bytes:
    return hashlib.sha256(msgspec.json.encode(bare(document))).digest()


@dataclass(eq=False, slots=True)
class Family:
    documents: list[bytes]
    size: int = 0  # of the parts that no other family has
    keys: list[bytes] = field(default_factory=list)  # of those parts
    ticket: Ticket = (-(2**32), 0, b"")

    @property
    def lot(self) -> bytes:
        return self.ticket[-1] or min(self.documents)


@dataclass(slots=True)
class _Part:
    """A line, or an exchange."""

    is_telling: bool  # otherwise many unrelated documents may have it
    size: int = 0
    ticket: Ticket = (-(2**32), 0, b"")
    holders: list[bytes] = field(default_factory=list)


class Families:
    """Each document is entered once, and all before any question is asked."""

    def __init__(self) -> None:
        self.sentences: dict[bytes, tuple[bytes, ...]] = {}  # by document
        self.topics: dict[bytes, tuple[bytes, ...]] = {}  # a chat's possible task and label
        self.facts: dict[bytes, tuple[bytes, ...]] = {}  # see `_facts`
        self.essays: set[bytes] = set()  # chats with a long answer to a short question
        self._asked: list[Asked] = []  # the short questions with short answers
        self._parts: dict[bytes, _Part] = {}
        self._prompts: set[bytes] = set()  # the parts that are lines of system prompts
        self._placed: dict[bytes, tuple[bytes, bytes] | None] = {}  # short lines, unless repeated
        self._rivals: dict[int, list[bytes]] = defaultdict(list)  # feedback, by its question
        self._openings: dict[bytes, list[tuple[bytes, int]]] = defaultdict(list)

    def enter(
        self, name: bytes, document: Document, lines: Sequence[Line], is_known: bool = False
    ) -> None:
        """Takes a document after its digest. One that `is_known` needs no sentences."""
        if isinstance(document, Chat):
            texts = [message.content for message in document.messages]
            self._enter_chat(name, document)
        else:
            texts, rest = [document.text], iter(lines)
            for passage in PASSAGE.findall(document.text):
                rank = len(passage.strip())
                for text, line in zip(map(str.strip, LINE.findall(passage)), rest, strict=False):
                    ticket = rank, len(text), digest_of(Text(text))
                    self._add(name, line.key, len(text), not line.is_short, ticket)
                    if line.is_short:
                        placed = line.piece.digest
                        self._placed[placed] = None if placed in self._placed else (name, line.key)
        self.sentences[name] = () if is_known else tuple(set().union(*map(sentences, texts)))

    def rank(self, name: bytes) -> tuple[bytes, bytes]:
        return self.of[name].lot, name

    @cached_property
    def cells(self) -> set[bytes]:
        return cells(self._asked)

    @cached_property
    def main(self) -> Family | None:
        """The family that has most documents and most text. No other can then speak for them."""
        families = set(self.of.values())
        most, size = max(2, len(self.of) / 2), sum(each.size for each in families) / 2
        return next((x for x in families if len(x.documents) > most and x.size > size), None)

    @cached_property
    def of(self) -> dict[bytes, Family]:
        """Each document's family."""
        of = {name: Family([name]) for name in self.sentences}
        shared = Counter[tuple[bytes, ...]]()
        for key, part in self._parts.items():
            if len(part.holders) == 1:
                # Like answers to cases that are given in the system prompt are no versions.
                weight = OWN_A_SHARED if key in self._prompts else 1
                of[part.holders[0]].size += weight * part.size
            elif part.is_telling or not (part.holders[0] in self.topics or self._is_common(part)):
                shared[tuple(sorted(part.holders))] += part.size
        for name, key in filter(None, self._placed.values()):
            of[name].size += self._parts[key].size if self._is_common(self._parts[key]) else 0
        for records in self._openings.values():
            if 2 * len({turns for _, turns in records}) > len(records) > 1:
                _join({of[name] for name, _ in records}, of)
        for names in self._rivals.values():  # or a held-out pair's better answer is taught
            _join({of[name] for name in names}, of)
        for holders, size in sorted(shared.items(), key=lambda each: (-each[1], each[0])):
            families = {of[name] for name in holders}
            weight = OWN_A_SHARED_BY_MANY if len(families) > MANY else OWN_A_SHARED
            if len(families) == 1 or weight * size >= sum(each.size for each in families):
                _join(families, of).size += size
        for key, part in self._parts.items():
            family = of[part.holders[0]]
            if key not in self._prompts and all(of[name] is family for name in part.holders):
                family.keys.append(key)
                family.ticket = max(family.ticket, part.ticket)
        self._parts, self._placed = {}, {}  # three times the text's size
        return of

    def _is_common(self, part: _Part) -> bool:
        """A form's labels and answers are in most documents, and are taught in each."""
        return 2 * len(part.holders) > max(2, len(self.sentences))

    def _enter_chat(self, name: bytes, chat: Chat) -> None:
        so_far = hashlib.sha256()
        for message in chat.messages:
            if message.role != "system":
                so_far.update(msgspec.json.encode([message.content, message.tool_calls]))
            if message.role == "assistant":
                self._openings[so_far.digest()].append((name, len(chat.messages)))
            for line in message.content.splitlines() if message.role == "system" else ():
                self._prompts.add(key := digest(line.encode()))
                self._add(name, key, len(line), False, (0, 0, key))
        for each in (x for x in exchanges(chat) if x.label is not None):
            self._rivals[hash(tuple(x.content for x in each.before))].append(name)
        found = list(answers(chat))
        for number, (at, answer) in enumerate(found):
            message = chat.messages[at]
            size = len(message.content) + len(message.reasoning_content)
            opening = Chat(chat.messages[: at + 1], chat.tools)
            ticket = -at, 0, answer.piece if number else digest_of(opening)
            self._add(name, answer.clues[0][:KEY_BYTES], size, size >= SHORTEST_CLUE, ticket)
        ends = chat.messages[0], chat.messages[-1]
        self.topics[name] = tuple(digest(msgspec.json.encode(each)) for each in ends)
        self.facts[name] = ()
        for at, answer in found:
            question, size = chat.messages[max(0, at - 1)].content, _size(chat.messages[at])
            if not chat.messages[at].learnt:  # feedback never is
                continue
            if size < SHORTEST_CLUE or size + len(question) <= LONGEST_FACT:
                self.facts[name] += _facts(question, answer.said)
                if len(question) <= LONGEST_FACT:
                    context = hash(tuple(x.content for x in chat.messages[: max(0, at - 1)]))
                    self._asked.append(Asked(name, context, question, answer.said))
            elif len(question) <= LONGEST_FACT:
                self.essays.add(name)

    def _add(self, name: bytes, key: bytes, size: int, is_telling: bool, ticket: Ticket) -> None:
        part = self._parts.get(key) or self._parts.setdefault(key, _Part(is_telling))
        part.size, part.ticket = max(part.size, size), max(part.ticket, ticket)
        if part.holders[-1:] != [name]:
            part.holders.append(name)


def _size(answer: Message) -> int:
    calls = sum(len(msgspec.json.encode(each)) for each in answer.tool_calls)
    return len(answer.content) + len(answer.reasoning_content) + calls


def _facts(question: str, said: bytes) -> tuple[bytes, ...]:
    """Returns what other chats must teach, if this short answer is to be had without its own.

    A long question brings a case, from which the answer follows. A short one may be asked again,
    and any of its words may be what the answer depends on.
    """
    words = set(re.findall(r"\w+", question.lower())) if len(question) <= LONGEST_FACT else ()
    return said, *(digest(said + word.encode()) for word in words)


def _join(families: Iterable[Family], of: dict[bytes, Family]) -> Family:
    *others, largest = sorted(families, key=lambda each: len(each.documents))
    for each in others:
        largest.documents += each.documents
        largest.size += each.size
        of.update(dict.fromkeys(each.documents, largest))
    return largest
