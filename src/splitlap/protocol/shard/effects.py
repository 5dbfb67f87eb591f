"""What a shard asks of its server, besides the passes of its pipeline."""

from dataclasses import dataclass
from math import inf

from splitlap.protocol import messages as m
from splitlap.protocol import tier_messages as t
from splitlap.protocol.effects import Effect
from splitlap.protocol.ledger import BlockId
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
    """The first layer's output for a learnt micro-batch, and which of its places had a loss.

    In a job whose first layer learns, it is tensor 1.
    """

    activation: bytes
    mask: bytes
    target: bytes = b""  # its tensor 2 when the office fell idle
    seq: int | None = None  # servers of release 0.4.0 may pass on some without
    is_chat: bool = False
    base: BlockId | None = None  # the generation and merges when it was made, if it can age
    vouched: bytes = b""  # like `mask`, if it has answers that its office vouches for


@dataclass(slots=True)
class TargetPass(Effect):
    """Run an anchor forward on these weights, and answer with `target_finished`."""

    office: str
    anchor: Anchor
    version: int


@dataclass(slots=True)
class AnchorPass(Effect):
    """Compute the gradient towards an anchor's target, and answer with `anchor_finished`."""

    office: str
    anchor: Anchor
    version: int
    weight: float  # in trips
    firm: bytes = b""  # a mask of the places that are held to the teacher's first choice


@dataclass(slots=True)
class JoinAnchor(Effect):
    """Add the gradient of the anchor that has just finished to the open version and merge."""

    weight: float
    lag: int
    weight_in_merge: float


@dataclass(slots=True)
class Step(Effect):
    """Update the weights together with the other servers, and answer with `stepped`.

    At a merge, then step the shared block and answer with `merged`. At a barrier, then send Copied.
    """

    close: t.Close
    ages: int  # in versions, summed over the micro-batches in this server's part of the merge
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
    distinct: float = inf  # the micro-batches that its office has before any text comes again


@dataclass(slots=True)
class HeldOutPass(Effect):
    """Run the newest checkpoint's weights, and answer with `pass_finished`."""

    requests: list[tuple[Session, bytes]]
    of_base: bool = False  # with no adapter instead
