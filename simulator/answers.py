"""How many of its answers a simulated office finds right, by what the weights have taken in."""

from typing import Literal

from splitlap.protocol.ledger import is_round
from splitlap.protocol.marks import Census, Marks, OfficeMarks, Totals

ANSWERS = 40

Answers = Literal[
    "quick",  # learnt in the main pass
    "slow",  # learnt in the second round
    "free-form",
    "noisy",  # a fifth stay wrong
    "contradicted",  # most stay wrong
    "claimed",  # it always reports that most are wrong, and that each round helps
]


def count_right(kind: Answers, taught: list[int], chats: int, is_taught: bool) -> OfficeMarks:
    """`taught` has the office's numbers in the weights, and `is_taught` is for its main pass."""
    rounds = sum(map(is_round, taught)) / chats
    right = {
        "quick": ANSWERS if is_taught else 0,
        "slow": min(ANSWERS, int(8 * is_taught + 16 * rounds)),
        "free-form": 0,
        "noisy": 32 * is_taught,
        "contradicted": 4,
        "claimed": int(2 * rounds),
    }[kind]
    census = Census(right, ANSWERS - right)
    if kind == "free-form":  # it vouches for none
        return OfficeMarks(census=census)
    exact = Totals(right, ANSWERS, right, right, ANSWERS)
    nats = Totals(ANSWERS * (0.9**rounds if kind == "claimed" else 1), ANSWERS, 1, 1, 1)
    answers = Marks(chats=nats, exact=exact, missed=census.wrong, lesson=chats)
    return OfficeMarks(answers=answers, census=census)
