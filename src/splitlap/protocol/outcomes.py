"""The results of a pass, whether it ran at home or on a lender's lane."""

from dataclasses import dataclass
from typing import Any

from splitlap.protocol.effects import Effect


@dataclass(slots=True)
class Outcome:
    """What a pass gives for one micro-batch. The summed gradient leaves out a refused one."""

    payload: bytes = b""
    refusal: str = ""
    draft: bool = False
    graph: Any = None
    graph_bytes: int = 0
    sketch: tuple[float, ...] = ()
    padding: float = 0  # the share of a whole micro-batch that it leaves empty
    is_prose: bool = False  # so it is short only by chance, which does not shorten the step
    fine: bytes = b""  # this and the next are as in an Output
    reference: bytes = b""


@dataclass(slots=True)
class Accumulate(Effect):
    """Add the gradient of the pass that has just finished to the open version."""

    tokens: int
    count: int
    trips: list[tuple[str, int]]  # each one's office and tokens
    padding: float  # in micro-batches
    is_lent: bool = False  # then note only its checksum, since the lender adds it
    lag: int = 0
    spare: int = 0  # the places with no loss, were its trips of feedback whole micro-batches
    is_round: bool = False  # so no part of it joins a merge
