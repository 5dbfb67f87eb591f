"""Finds the unchanged answers of an edited chat, so that a reread does not teach them again.

An answer's piece stands for all that leads to it, and so changes with any earlier message. A chat
is taken for an edit of one that is gone if they share an exchange, or a long answer, that the
office had nowhere else. A label or a stock reply is common, and so proves nothing.
"""

import hashlib
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from splitlap.records.documents import Chat

SHORTEST_CLUE = 40  # characters
DIGEST_BYTES = 12


class Answer(NamedTuple):
    piece: bytes
    alone: bytes  # a second "Yes" in a chat differs from the first
    clues: tuple[bytes, ...]


def answers(chat: Chat) -> Iterator[tuple[int, Answer]]:
    """Those that are learnt, each after its place among the messages."""
    so_far, exchange = hashlib.sha256(msgspec.json.encode(chat.tools)), b""
    earlier: Counter[bytes] = Counter()
    for at, message in enumerate(chat.messages):
        so_far.update(msgspec.json.encode(message))
        said = msgspec.json.encode(replace(message, weight=1))
        exchange += said * (message.role != "system")
        if message.role != "assistant":
            continue
        earlier[said] += 1
        alone = _digest(b"%d" % earlier[said] + said)
        clues = _digest(exchange), *[alone] * (len(message.content) >= SHORTEST_CLUE)
        exchange = b""
        if message.learnt:
            yield at, Answer(so_far.digest()[:DIGEST_BYTES], alone, clues)


class EditedChats:
    def __init__(self, taught: Iterable[tuple[Sequence[Answer], bool]] = ()) -> None:
        """Takes the answers that each earlier chat taught, and whether it is gone."""
        pieces: dict[bytes, set[bytes]] = defaultdict(set)
        gone: dict[bytes, list[set[bytes]]] = defaultdict(list)
        for own, is_gone in taught:
            alone = {answer.alone for answer in own}
            for answer in own:
                for clue in answer.clues:
                    pieces[clue].add(answer.piece)
                    gone[clue] += [alone] * is_gone
        self._gone = {clue: chats for clue, chats in gone.items() if len(pieces[clue]) == 1}

    def unchanged(self, own: Iterable[Answer]) -> set[bytes]:
        """What the chat's earlier versions taught, as `Answer.alone`."""
        chats = (
            chat for answer in own for clue in answer.clues for chat in self._gone.get(clue, ())
        )
        return set().union(*chats)


def _digest(content: bytes) -> bytes:
    return hashlib.sha256(content).digest()[:DIGEST_BYTES]
