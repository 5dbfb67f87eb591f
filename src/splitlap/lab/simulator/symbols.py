"""Stand-ins for tensors. A block's weights are the micro-batches that have gone into them."""

from dataclasses import dataclass, field
from typing import NamedTuple, Self, cast

from splitlap.protocol.ledger import Record

Key = tuple[str, int]  # client and seq


class Violation(AssertionError):
    def __init__(self, promise: str, evidence: str) -> None:
        super().__init__(f"{promise}: {evidence}")
        self.promise = promise


class Term(NamedTuple):
    """One micro-batch's gradient, and the weights that its first forward pass used."""

    key: Key
    version: int
    merges: int = 0


@dataclass(frozen=True)
class Checkpoint:
    record: Record = field(default_factory=Record)
    server: frozenset[Key] = frozenset()
    client: frozenset[Key] = frozenset()
    merges: int = 0


class Symbol(bytes):
    """A payload. The cores pass it on as bytes, and the shells here read what it stands for."""

    terms: tuple[Term, ...] = ()
    checkpoint = Checkpoint()
    sound = True

    @classmethod
    def of(cls, *terms: Term, checkpoint: Checkpoint = checkpoint, sound: bool = True) -> Self:
        symbol = cls(b"tensor")
        symbol.terms, symbol.checkpoint, symbol.sound = terms, checkpoint, sound
        return symbol


def read(payload: bytes | None) -> Symbol:
    return cast(Symbol, payload)
