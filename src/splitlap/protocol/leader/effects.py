"""What the leader's rules ask of the server that leads."""

from dataclasses import dataclass
from typing import Literal

from splitlap.protocol.effects import Effect
from splitlap.protocol.evaluation import History
from splitlap.protocol.ledger import Record
from splitlap.protocol.messages import Message
from splitlap.protocol.status import Ending, LateScoring


@dataclass(slots=True)
class ToShard(Effect):
    server: str
    message: Message


@dataclass(slots=True)
class Persist(Effect):
    """Store the copies, commit, and only then answer with `committed`."""

    record: Record
    digests: set[str]  # of the servers' weights, which must all be one
    keep: set[int]  # older checkpoints that a job which diverges may go back to
    is_salvage: bool = False


@dataclass(slots=True)
class KeepScores(Effect):
    """Put the scores and the time waited in the commit record, since no checkpoint is coming."""


@dataclass(slots=True)
class HandOn(Effect):
    """Keep the scores, and end this generation. Every member has its last merge, for the next."""


@dataclass(slots=True)
class Halt(Effect):
    """Call the job stopped, and withhold its model. The generation goes on until it has scores."""

    scoring: LateScoring


@dataclass(slots=True)
class Finish(Effect):
    """End the job, or with "regroup" only this generation. Everything that can be saved is."""

    ending: Ending | Literal["regroup"]
    history: History  # a checkpoint never holds its own score
    start: int  # the checkpoint to go on from
    preferred: int  # and the one to hand over
    is_doubted: bool = False  # `preferred` waits for the operator
    is_unscored: bool = False
