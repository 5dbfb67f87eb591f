"""What the cores ask their shells to do, in order."""

import hashlib
from dataclasses import dataclass
from typing import Any

from splitlap.protocol.ledger import place
from splitlap.protocol.messages import Block, Message


@dataclass(slots=True)
class Effect:
    pass


@dataclass(slots=True)
class Log(Effect):
    event: str
    fields: dict[str, Any]


@dataclass(slots=True)
class Send(Effect):
    """Send it to the peer above: from a client to its server, or from a server to the leader."""

    message: Message


class Core:
    def __init__(self) -> None:
        self._effects: list[Effect] = []

    def emit(self, effect: Effect) -> None:
        self._effects.append(effect)

    def log(self, event: str, **fields: Any) -> None:
        self._effects.append(Log(event, fields))

    def log_trip(self, event: str, client: str, per_epoch: int, seq: int, **fields: Any) -> None:
        epoch, index = place(per_epoch, seq)
        self.log(event, client=client, epoch=epoch, index=index, **fields)

    def log_block(self, event: str, block: Block) -> None:
        (made_in, merges), size = block.id, len(block.payload)
        digest = hashlib.sha256(block.payload).hexdigest()[:16]
        self.log(event, made_in=made_in, merges=merges, whole=block.whole, size=size, digest=digest)

    def take_effects(self) -> list[Effect]:
        effects, self._effects = self._effects, []
        return effects
