"""What passes between a client and its server, in order, on one connection.

A session begins with Settings, Hello and Welcome, and ends with the connection. Work in flight then
is abandoned, and the ledger in the next Welcome says what to send again. A trip is Activation,
Output, Gradient and Result: tensors 1 to 4.
"""

from typing import Annotated

from msgspec import Meta, Struct

from splitlap.job import Job
from splitlap.protocol.ledger import Account
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.status import ClientLoad, Ending

Number = Annotated[int, Meta(ge=0, le=2**56)]
Digest = Annotated[str, Meta(max_length=128)]


class Message(Struct, tag=True, frozen=True, array_like=True):
    pass


# From the client.


class Hello(Message, frozen=True):
    incarnation: Number  # 0 from a new process
    generation: Number
    checkpoint: Number  # with `generation`, names the shared block that it holds
    has_unsaved_work: bool
    digest: Digest
    per_epoch: Annotated[int, Meta(ge=1, le=2**36)]
    held_out: Number
    model: Digest
    home: Annotated[str, Meta(max_length=512)] = ""  # the address of its last server


class Want(Message, frozen=True):
    total: Number  # credits that it can use in this session, counting those already used


class Activation(Message, frozen=True):
    seq: Number
    payload: bytes


class Gradient(Message, frozen=True):
    seq: Number
    mask: bytes  # one bit for each position that has a loss
    payload: bytes

    @property
    def tokens(self) -> int:
        return int.from_bytes(self.mask).bit_count()


class Contribution(Message, frozen=True):
    checkpoint: Number
    seqs: Ranges
    steps: Number
    tokens: Number
    base: Number  # the oldest merge that any of these updates was computed against
    payload: bytes = b""


class HeldOutActivation(Message, frozen=True):
    payload: bytes


class Score(Message, frozen=True):
    loss: Annotated[float, Meta(ge=0, le=1e15)]
    tokens: Number


class Load(Message, frozen=True):
    load: ClientLoad


class Fetch(Message, frozen=True):
    pass


class Leave(Message, frozen=True):
    pass


# From the server.


class Settings(Message, frozen=True):
    job: Job
    model: str
    servers: list[str]
    resumed_at: float = 0  # when this changes, the office forgets what it was told before


class Block(Message, frozen=True):
    """The shared block of the Welcome or Saved that follows, unless the client has it already."""

    payload: bytes
    whole: bool  # or else the news since the last one


class Welcome(Message, frozen=True):
    generation: int
    incarnation: int
    checkpoint: int
    merges: int
    account: Account


class Credit(Message, frozen=True):
    total: int  # micro-batches that it may send in this session, counting those already sent
    version: int
    progress: float


class Busy(Message, frozen=True):
    """The budget is full, or the server has work enough. Credit follows when there is room."""


class Output(Message, frozen=True):
    seq: int
    payload: bytes
    draft: bool = False  # the server will refresh the Gradient, so both may be rough


class Result(Message, frozen=True):
    seq: int
    payload: bytes


class Drop(Message, frozen=True):
    """The micro-batch became too old, and is to be sent again."""

    seq: int
    age: int


class Cut(Message, frozen=True):
    checkpoint: int


class Collect(Message, frozen=True):
    """Credit for the Contribution to the last Cut."""

    checkpoint: int


class Rejected(Message, frozen=True):
    reason: str


class Saved(Message, frozen=True):
    checkpoint: int
    merges: int
    account: Account


class Evaluate(Message, frozen=True):
    """Credit for one held-out micro-batch at a time, on the newest checkpoint."""


class HeldOutOutput(Message, frozen=True):
    payload: bytes


class Redirect(Message, frozen=True):
    address: str


class Refused(Message, frozen=True):
    """For good: the client exits with the reason."""

    reason: str


class Ended(Message, frozen=True):
    ending: Ending


class Weights(Message, frozen=True):
    checkpoint: int
    payload: bytes


FromClient = (
    Hello
    | Want
    | Activation
    | Gradient
    | Contribution
    | HeldOutActivation
    | Score
    | Load
    | Fetch
    | Leave
)
FromServer = (
    Settings
    | Block
    | Welcome
    | Credit
    | Busy
    | Output
    | Result
    | Drop
    | Cut
    | Collect
    | Rejected
    | Saved
    | Evaluate
    | HeldOutOutput
    | Redirect
    | Refused
    | Ended
    | Weights
)
