"""What a shard asks of its server, besides the passes of its pipeline."""

from dataclasses import dataclass

from splitlap.protocol import messages as m
from splitlap.protocol import tier_messages as t
from splitlap.protocol.effects import Effect
from splitlap.protocol.salvage import Halves
from splitlap.protocol.session import Session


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
class Accumulate(Effect):
    """Add the gradient of the pass that has just finished to the open version."""

    tokens: int
    count: int


@dataclass(slots=True)
class Step(Effect):
    """Update the weights together with the other servers, and answer with `stepped`."""

    close: t.Close
    halves: Halves  # this server's gradients in the version


@dataclass(slots=True)
class Fold(Effect):
    """Add the contribution that has just arrived to this server's partial merge."""

    contribution: m.Contribution


@dataclass(slots=True)
class Deliver(Effect):
    """Send this to the leader, with the partial merge and the digest of the weights at the cut."""

    collected: t.Collected


@dataclass(slots=True)
class HeldOutPass(Effect):
    """Run the newest checkpoint's weights, and answer with `pass_finished`."""

    requests: list[tuple[Session, bytes]]
