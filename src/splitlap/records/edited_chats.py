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
    said: bytes
    clues: tuple[bytes, ...]
    asked: bytes = b""  # the messages since the answer before it


def answers(chat: Chat) -> Iterator[tuple[int, Answer]]:
    """Those that are learnt, each after its place among the messages."""
    so_far, asked = hashlib.sha256(msgspec.json.encode(chat.tools)), b""
    for at, message in enumerate(chat.messages):
        so_far.update(msgspec.json.encode(message))
        said = msgspec.json.encode(replace(message, weight=1))
        if message.role != "assistant":
            asked += said * (message.role != "system")
            continue
        alone = _digest(said)
        clues = _digest(asked + said), *[alone] * (len(message.content) >= SHORTEST_CLUE)
        if message.learnt:
            yield at, Answer(so_far.digest()[:DIGEST_BYTES], alone, clues, _digest(asked))
        asked = b""


class EditedChats:
    def __init__(self, taught: Iterable[tuple[Sequence[Answer], bool]] = ()) -> None:
        """Takes the answers that each earlier chat taught, and whether it is gone."""
        pieces: dict[bytes, set[bytes]] = defaultdict(set)
        gone: dict[bytes, list[Sequence[Answer]]] = defaultdict(list)
        for own, is_gone in taught:
            for answer in own:
                for clue in answer.clues:
                    pieces[clue].add(answer.piece)
                    gone[clue] += [own] * is_gone
        self._gone = {clue: chats for clue, chats in gone.items() if len(pieces[clue]) == 1}

    def unchanged(self, own: Sequence[Answer]) -> set[Answer]:
        """Those that the chat's earlier versions taught, to the same question or a reworded one."""
        chats = (
            chat for answer in own for clue in answer.clues for chat in self._gone.get(clue, ())
        )
        old = set[Answer]().union(*chats)
        exchanges = Counter((each.asked, each.said) for each in old)
        then, now = ({each.asked for each in chat} for chat in (old, own))
        exchanges.update((b"", each.said) for each in old if each.asked not in now)
        found = set()
        for answer in own:
            exchange = answer.asked * (answer.asked in then), answer.said
            if exchanges[exchange]:
                exchanges[exchange] -= 1
                found.add(answer)
        return found


def _digest(content: bytes) -> bytes:
    return hashlib.sha256(content).digest()[:DIGEST_BYTES]
