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

from splitlap.records.document import Chat
from splitlap.records.lines import DIGEST_BYTES, digest

SHORTEST_CLUE = 40  # characters


class Answer(NamedTuple):
    piece: bytes
    said: bytes
    clues: tuple[bytes, ...]
    asked: bytes = b""  # the messages since the answer before it
    turn: tuple[int, int] = (0, 0)  # among the chat's answers to those, and how many it has

    @property
    def exchange(self) -> bytes:
        """Digests it with its question, whatever comes before that."""
        return self.clues[0]

    @property
    def is_short(self) -> bool:
        return len(self.clues) == 1


def answers(chat: Chat) -> Iterator[tuple[int, Answer]]:
    """Those that are taught, each after its place among the messages."""
    found = list(_answers(chat))
    times, so_far = Counter(answer.asked for _, answer in found), Counter[bytes]()
    for at, answer in found:
        so_far[answer.asked] += 1
        yield at, answer._replace(turn=(so_far[answer.asked], times[answer.asked]))


def _answers(chat: Chat) -> Iterator[tuple[int, Answer]]:
    so_far, asked = hashlib.sha256(msgspec.json.encode(chat.tools)), b""
    for at, message in enumerate(chat.messages):
        so_far.update(msgspec.json.encode(message))
        said = msgspec.json.encode(replace(message, weight=1))
        if message.role != "assistant":
            asked += said if message.role != "system" else b""
            continue
        alone = digest(said)
        clues = digest(asked + said), *([alone] if len(message.content) >= SHORTEST_CLUE else [])
        if message.taught:
            yield at, Answer(so_far.digest()[:DIGEST_BYTES], alone, clues, digest(asked))
        asked = b""


def taught_over(chats: Iterable[Sequence[Answer]]) -> set[bytes]:
    """Finds the pieces whose question has had another answer since. The oldest chat comes first."""
    every = [answer for own in chats for answer in own]
    last = {answer.asked: answer.said for answer in every}
    return {answer.piece for answer in every if last[answer.asked] != answer.said}


class EditedChats:
    def __init__(self, taught: Iterable[tuple[Sequence[Answer], bool]] = ()) -> None:
        """Takes the answers that each earlier chat taught, and whether it is gone."""
        pieces: dict[bytes, set[bytes]] = defaultdict(set)
        gone: dict[bytes, list[Sequence[Answer]]] = defaultdict(list)
        for own, is_gone in taught:
            for answer in own:
                for clue in answer.clues:
                    pieces[clue].add(answer.piece)
                    if is_gone:
                        gone[clue].append(own)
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
        # A question that recurs has each answer in its turn, unless turns have come or gone.
        in_turn = {(each.asked, each.said, each.turn[0]) for each in old}
        found = {each for each in own if (each.asked, each.said, each.turn[0]) in in_turn}
        exchanges.subtract((each.asked, each.said) for each in found)
        filled = {(each.asked, each.turn) for each in old}
        for answer in own:
            exchange = answer.asked if answer.asked in then else b"", answer.said
            is_settled = answer in found or (answer.asked, answer.turn) in filled
            if not is_settled and exchanges[exchange] > 0:
                exchanges[exchange] -= 1
                found.add(answer)
        return found
