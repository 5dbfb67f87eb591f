"""What a shard asks of its server, besides the passes of its pipeline."""

from dataclasses import dataclass
from typing import NamedTuple

from splitlap.protocol import messages as m
from splitlap.protocol import tier_messages as t
from splitlap.protocol.effects import Effect
from splitlap.protocol.loans import Settlement
from splitlap.protocol.outcomes import Accumulate as Accumulate
from splitlap.protocol.shard.session import Session


@dataclass(slots=True)
class ToClient(Effect):
    link: int
    message: m.Message
    report_flush: bool = False  # call `flushed` once it has left the process


@dataclass(slots=True)
class HangUp(Effect):
    link: int
    reason: str
    last_words: m.Message | None = None


@dataclass(slots=True)
class Anchor:
    """Tensor 1 of an earlier trip, and which of its places had a loss."""

    activation: bytes
    mask: bytes
    target: bytes = b""  # its tensor 2 when the office fell idle. The shell fills that in
    seq: int | None = None  # if it was recalled, and its office has not taught since


class StandIn(NamedTuple):
    office: str
    weight: float  # in trips
    anchors: tuple[Anchor, ...]


@dataclass(slots=True)
class Step(Effect):
    """Update the weights together with the other servers, and answer with `stepped`.

    At a merge, then step the shared block and answer with `merged`. At a cut, then send Copied.
    """

    close: t.Close
    ages: int  # in versions, summed over the micro-batches in this server's part of the merge
    idle: list[StandIn]  # some of whose anchors join the step
    settlements: dict[str, Settlement]  # for each server, if the close settles loans


@dataclass(slots=True)
class Fold(Effect):
    """Add the contribution that has just arrived to the open merge."""

    client: str
    contribution: m.Contribution
    tokens: int
    padding: float  # in micro-batches
    prose_padding: float = 0
    age: int = 0  # in merges, of its oldest micro-batch


@dataclass(slots=True)
class HeldOutPass(Effect):
    """Run the newest checkpoint's weights, and answer with `pass_finished`."""

    requests: list[tuple[Session, bytes]]
    of_base: bool = False  # with no adapter instead
