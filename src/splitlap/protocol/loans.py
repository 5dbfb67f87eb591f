"""What passes between a server that borrows lanes, its offices' *home*, and one that lends them.

A *loan* is one pass. Loans and answers have a connection of their own, and may be late or lost.
Settlements travel with the step's exchange, so a version is stepped with all of them or not at all.
"""

from typing import Literal

from splitlap.protocol.messages import Message
from splitlap.protocol.outcomes import Accumulate, Outcome


class Loan(Message, frozen=True):
    number: int  # counts up at each home, for one generation
    kind: Literal["forward", "backward"]
    version: int  # of the weights to use
    size: int  # in bytes, with its answer
    keeps_graph: bool = False  # if the lender has room
    graph: int | None = None  # the number of the forward pass whose graph it uses up
    task: bytes = b""  # the tensors, which only the shells read


class Answer(Message, frozen=True):
    number: int
    outcomes: tuple[Outcome, ...] = ()  # none if the loan is refused
    has_graph: bool = False
    receipt: bytes = b""  # the gradient's checksum and length, which only the shells read


class Settlement(Message, frozen=True):
    """Tells a lender which of its gradients a home took for the version that has just closed."""

    taken: dict[int, Accumulate]  # the loans whose gradients joined it
    open: frozenset[int]  # those that are unanswered, or whose graph is still wanted
    next_number: int

    def ends(self, number: int) -> bool:
        return number < self.next_number and number not in self.open
