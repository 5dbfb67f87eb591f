"""What the cores ask their shells to do, in order."""

import hashlib
from dataclasses import dataclass
from typing import Any

from splitlap.protocol.messages import Message


@dataclass(slots=True)
class Effect:
    pass


@dataclass(slots=True)
class Log(Effect):
    event: str
    fields: dict[str, Any]


@dataclass(slots=True)
class Send(Effect):
    """To the one peer above: from a client to its server, or from a server to the leader."""

    message: Message


class Core:
    def __init__(self) -> None:
        self._effects: list[Effect] = []

    def emit(self, effect: Effect) -> None:
        self._effects.append(effect)

    def log(self, event: str, **fields: Any) -> None:
        self._effects.append(Log(event, fields))

    def log_trip(self, event: str, client: str, per_epoch: int, seq: int, **fields: Any) -> None:
        epoch, index = divmod(seq, per_epoch)
        self.log(event, client=client, epoch=epoch, index=index, **fields)

    def log_block(self, event: str, block: bytes, **fields: Any) -> None:
        self.log(event, size=len(block), digest=hashlib.sha256(block).hexdigest()[:16], **fields)

    def take_effects(self) -> list[Effect]:
        effects, self._effects = self._effects, []
        return effects
