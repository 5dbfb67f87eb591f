"""What a lane is asked to do, and what it answers."""

import math
from typing import Any, Literal

from msgspec import Struct
from msgspec.structs import replace
from torch import Tensor

from splitlap.protocol.shard.conduct import OVERFLOW
from splitlap.protocol.shard.pipeline import Outcome
from splitlap.protocol.tier_messages import Retired


class Item(Struct, array_like=True):
    """As much of one micro-batch as a pass needs."""

    activation: bytes
    output: bytes = b""
    gradient: bytes = b""
    mask: bytes = b""
    graph: Any = None
    examine: bool = False  # whether its gradient must be shown to fit, however harmless it looks
    cut: int | None = None  # its office's, if offices have their own
    cost: float = 1
    weight: float = 1  # of its gradient, and so of tensor 4 and the office's half too
    stops: tuple[int, ...] = ()  # the tokens that end its office's answers
    is_late: Retired = False  # a loan crosses to and from servers of release 0.4.0
    reference: bytes = b""  # forward or held out: as in an Activation
    weights: tuple[float | None, ...] = ()  # backward: as in a Gradient
    starting_output: bytes = b""  # backward: what its forward pass made of the reference
    wants_draft: bool = False  # forward: its office has no time for the whole head
    firm: bytes = b""  # anchor: as in an AnchorPass


class Task(Struct, array_like=True):
    kind: Literal["forward", "backward", "held out", "anchor", "target"]
    items: list[Item]
    spare_bytes: int = 0
    replay: bool = False
    aged: bool = False  # the weights have changed since a forward pass
    draft: bool = False
    screened: bool = True  # all but the made-up tensors of a timing
    calmest: float = math.inf  # the tier's: see `screening.Calmest`
    ranks: int = 0  # if any, its gradient has only so many of the server block's first ranks


class Done(Struct, array_like=True):
    outcomes: list[Outcome]
    gradient: Any = None
    seconds: float = 0
    length: float = 0  # of the gradient
    rehearsed: Any = None  # a rehearsal's gradient for the client block
    checksum: Any = None  # of what the gradient should be, from where its parts were made
    calmest: float = math.inf  # the lane's

    def with_gradient(self, gradient: Tensor | None) -> "Done":
        """Attaches the pass's gradient, or refuses its trips if that has overflowed."""
        if gradient is self.gradient:
            return self
        length = 0 if gradient is None else float(gradient.norm())
        if math.isfinite(length) and (self.rehearsed is None or self.rehearsed.norm().isfinite()):
            return replace(self, gradient=gradient, length=length)
        return Done([Outcome(refusal=OVERFLOW) for _ in self.outcomes], seconds=self.seconds)
