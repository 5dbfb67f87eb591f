"""Which chats an office has vouched for. Rounds repeat only those.

A lone fee and a lone confidence have the same shape, so neither their words nor a model can tell
them apart. The office says which is which, in one of three ways:

1. The file's name, or a folder's, has `.vouched`, as in `fees.vouched.csv`.
2. One file has the chat in two rows.
3. Each of its answers ends two of one file's rows. Earlier turns do not count, since a log may have
   a row for each turn, with all that came before it.

By the first two it *insists* on that very chat, which is then never held out or left unreplayed.
An answer with a replaced word is never vouched for. See journal/vouching.md.
"""

import re
from collections import Counter, defaultdict
from collections.abc import Container, Iterable, Sequence
from itertools import chain
from typing import Literal, NamedTuple

from splitlap.records.document import Chat, strings
from splitlap.records.edited_chats import Answer, answers

VOUCHED_NAME = re.compile(r"\.vouched(?:[./]|\Z)", re.IGNORECASE)
LONGEST_SHORT = 300  # characters. It only decides which lone answers the office is told of

# Where pseudonyms have changed a chat. Up to release 0.5.0 that was not recorded.
Replaced = Literal["nowhere", "prompt", "answer", "unknown"]


class Row(NamedTuple):
    """One of a file's chats, however often the file has it."""

    digest: bytes
    pieces: tuple[bytes, ...]  # of its plain answers
    is_vouched: bool
    is_insisted: bool


def rows_in(file: str, chats: Sequence[tuple[bytes, Sequence[Answer]]]) -> list[Row]:
    """Takes all of a file's chats, each as its digest and its plain answers."""
    copies, distinct = Counter(digest for digest, _ in chats), dict(chats)
    endings = {(own[-1].said, own[-1].piece) for own in distinct.values() if own}
    twice = {said for said, count in Counter(said for said, _ in endings).items() if count > 1}
    rows, is_whole = [], bool(VOUCHED_NAME.search(file))
    for digest, own in distinct.items():
        is_insisted = is_whole or copies[digest] > 1
        is_vouched = is_insisted or all(answer.said in twice for answer in own)
        rows.append(Row(digest, tuple(answer.piece for answer in own), is_vouched, is_insisted))
    return rows


class Rows:
    """Gathers the chats of one reading, before any repeat is dropped."""

    def __init__(self) -> None:
        self._chats: dict[str, list[tuple[bytes, list[Answer]]]] = defaultdict(list)
        self._places: dict[tuple[str, bytes], str | None] = {}  # of each file's chats
        self.short: set[bytes] = set()  # the chats whose plain answers all are

    def add(self, file: str, digest: bytes, chat: Chat, place: str | None = None) -> None:
        self._places.setdefault((file, digest), place)
        plain = {at: answer for at, answer in answers(chat) if chat.messages[at].learnt}
        self._chats[file].append((digest, [*plain.values()]))
        if all(len(chat.messages[at].content) <= LONGEST_SHORT for at in plain):
            self.short.add(digest)

    def by_file(self, unwanted: Container[bytes] = ()) -> dict[str, list[Row]]:
        """Leaves out the answers that the office itself keeps from being learnt as right."""

        def wanted(own: Iterable[Answer]) -> list[Answer]:
            return [x for x in own if x.piece not in unwanted and x.exchange not in unwanted]

        return {
            file: rows_in(file, [(digest, own) for digest, x in chats if (own := wanted(x))])
            for file, chats in self._chats.items()
        }

    def places_of_shared(self, file: str, rows: Iterable[Row]) -> list[str | None]:
        """Finds where each answer first stands that vouches for these rows by rule 3 alone."""
        said, places = dict(self._chats[file]), dict[bytes, str | None]()
        for row in rows:
            if row.is_vouched and not row.is_insisted:
                places.setdefault(said[row.digest][-1].said, self._places[file, row.digest])
        return [*places.values()]

    def to_give_twice(self, shares: Iterable[Iterable[bytes]]) -> set[bytes]:
        """Finds the chats that these shares of a corpus must repeat, to vouch as the corpus did."""
        said, twice = dict(chain(*self._chats.values())), set[bytes]()
        whole = [*chain(*self.by_file().values())]
        for share in shares:
            rows = rows_in("", [(digest, said[digest]) for digest in share if digest in said])
            twice.update(row.digest for row in rows if not row.is_vouched)
        return {x.digest for x in whole if x.is_insisted or (x.is_vouched and x.digest in twice)}


def where_replaced(written: Chat, taught: Chat) -> Replaced:
    def said(chat: Chat) -> object:
        return strings(Chat(tuple(message for message in chat.messages if message.learnt)))

    if written == taught:
        return "nowhere"
    return "prompt" if said(written) == said(taught) else "answer"
