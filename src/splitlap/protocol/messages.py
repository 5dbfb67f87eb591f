"""What passes between a client and its server, in order, on one connection.

A session begins with Settings, Hello and Welcome, and ends with Regroup or the connection. Work
that no server has taken by then is abandoned, and the ledger in the next Welcome says what to send
again. A trip is Activation, Output, Gradient and Result: tensors 1 to 4. Now and then the server
sends Collect, the client answers with a Contribution, and the server with Taken or Rejected.
"""

from typing import Annotated, Literal

from msgspec import Meta, Struct
from msgspec.structs import replace

from splitlap.job import FIRST_JOB, Job, JobId, Train
from splitlap.planning.profiles import OfficeProfile
from splitlap.protocol.answers import CHECKED_BATCHES, Standing
from splitlap.protocol.ledger import EARLIER, Account, BlockId, Rereads
from splitlap.protocol.marks import OfficeMarks
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.recital import RECITED_BATCHES
from splitlap.protocol.rounds import MOST_EDGES, Offer
from splitlap.protocol.status import Activity, ClientLoad, Ending, Seconds, TooLong
from splitlap.protocol.terms import Objection

Number = Annotated[int, Meta(ge=0, le=2**56)]
Digest = Annotated[str, Meta(max_length=128)]
Loss = Annotated[float, Meta(ge=0, le=1e15)]
Answer = Annotated[bytes, Meta(max_length=2**14)]  # see learning/known_answer.py
TroubleKind = Literal["files", "model", "detector", "disk", "memory", "other"]
NOT_READY = "this server is not ready to train"  # why it hangs up on a Hello
REMOVAL_TOO_EARLY = (
    "the cluster is being upgraded, and an earlier server could still hand the models out. Nothing "
    "has changed. Ask the operator to finish the upgrade, and run this again."
)
REMOVAL_NOTED = "this office has left, and its text is to be removed."  # answers such a Leave
PROBE_BYTES = 16 * 1024
BLOCKS_KEPT = 2  # by a client: the committed checkpoint's, and that of one being written


class Message(Struct, tag=True, frozen=True, array_like=True):
    pass


class Regroup(Message, frozen=True):
    """Ends the session and keeps the connection. The client sends it back, and Settings follow."""


# From the client.


class Arrive(Message, frozen=True):
    """Answers Settings first, if the office has come to train, now or when its hours begin.

    It is sent again, with an `activity`, while the office gets ready.
    """

    hours: Ranges  # minutes from Monday 00:00
    utc_offset: Annotated[int, Meta(ge=-86400, le=86400)]
    activity: Activity | None = None

    def __post_init__(self) -> None:
        if not (self.hours.edges and self.hours.edges[-1] <= 7 * 24 * 60):
            raise ValueError("hours must lie within a week")


class Texts(Struct, frozen=True, array_like=True):
    """What an office says of the texts that it scores."""

    test_batches: Number = 0  # with any taught one
    test_digest: Digest = ""
    split: Digest = ""  # by which `evaluate` knows its folder and held-out documents
    taught_digest: Digest = ""  # of a micro-batch that it scores for want of held-out text
    chat_batches: Annotated[int, Meta(ge=0, le=CHECKED_BATCHES)] = 0  # taught ones, that it checks
    feedback_batches: Number = 0  # held out
    checks_recital: bool = False
    chats_digest: Digest = ""  # as in its `Census`


class Hello(Message, frozen=True):
    incarnation: Number  # 0 from a new process
    block: BlockId | None  # the shared block that it trains on
    kept: Annotated[tuple[BlockId, ...], Meta(max_length=BLOCKS_KEPT)]  # those of checkpoints
    digest: Digest
    per_epoch: Annotated[int, Meta(ge=0, le=2**36)]  # 0 if it has nothing new, and only scores
    held_out: Number
    model: Digest
    home: Annotated[str, Meta(max_length=512)] = ""  # the address of its last server
    known_answer: Answer = b""
    rereads: Rereads = Rereads()
    may_reread: bool = False  # if its text is not what the ledger has, it wants that account
    # The tokens that end its answers, if each has one.
    stops: Annotated[tuple[Number, ...], Meta(max_length=256)] = ()
    held_out_digest: Digest = ""
    compute_seconds: Seconds = 0  # for a trip, so that a hang can be told from a slow box
    lacks_history: bool = False  # the starting model may have learnt its held-out text
    generation: Number = 0  # the last that welcomed this process
    too_long: TooLong = TooLong()
    leaves_in_seconds: Number | None = None  # when its hours end
    texts: Texts = Texts()
    longest: Number = 0  # tokens that none of its sequences is over. 0: the job's limit
    exits: bool = False  # when the job ends
    offer: Offer = Offer()
    has_feedback: bool = False  # so some of its trips come with a reference
    has_start: bool = False  # the block that the job started from, which makes those
    chats: Ranges = Ranges()  # the indices of its first epoch's, or the earliest, for anchors
    takes_bare_results: bool = False  # in a round. Before release 0.6.0 each needed its tensor 4

    def __post_init__(self) -> None:
        if len(self.chats.edges) > MOST_EDGES:
            raise ValueError("an office's chats have too many ranges")

    def scored_batches(self, train: Train) -> int:
        """Returns the most micro-batches that it may send in one evaluation."""
        checked = self.texts.chat_batches + (
            2 * RECITED_BATCHES if self.texts.checks_recital else 0
        )
        if not train.scored_batches:
            return bool(self.texts.taught_digest) + checked
        tested = min(self.texts.test_batches, train.tested_batches)
        held_out = (
            min(x, train.scored_batches) for x in (self.held_out, self.texts.feedback_batches)
        )
        return sum(held_out) + tested + checked


class Want(Message, frozen=True):
    total: Number  # credits that it can use in this session, counting those already used


class Activation(Message, frozen=True):
    seq: Number
    payload: bytes
    reference: bytes = b""  # for feedback: the same through the starting model, coded as held out


class Gradient(Message, frozen=True):
    seq: Number
    mask: bytes  # one bit for each position that has a loss
    payload: bytes
    # For feedback: what multiplies each chat's part of it. See learning/preference.py
    weights: Annotated[tuple[float | None, ...], Meta(max_length=2**16)] = ()

    @property
    def tokens(self) -> int:
        return int.from_bytes(self.mask).bit_count()


class Contribution(Message, frozen=True):
    """The sum of the client block's gradients, for the Results that came before the Collect."""

    number: Number  # of that Collect
    seqs: Ranges
    payload: bytes = b""
    overflowed: Ranges = Ranges()  # those whose gradient was not finite, which voids the sum
    known_answer: Answer = b""  # now and then


class HeldOutActivation(Message, frozen=True):
    payload: bytes
    number: Number = 0  # of its Evaluate
    reference: bytes = b""  # as in an Activation
    of_base: bool = False  # this one is for the base model
    index: Number = 0  # of those before it in this score, some perhaps in earlier sessions


class Recalled(Message, frozen=True):
    """Answers SendAgain. It is empty if that text has been withdrawn, or is on a trip now."""

    seq: Number
    mask: bytes = b""
    payload: bytes = b""
    vouched: bytes = b""  # like `mask`, for the answers that its office vouches for


class Score(Message, frozen=True):
    loss: Loss
    tokens: Number  # held out
    number: Number = 0  # of its Evaluate
    marks: OfficeMarks = OfficeMarks()


class Probe(Message, frozen=True):
    """Times the link, before any other answer to Settings. Each has an Echo."""

    payload: Annotated[bytes, Meta(max_length=PROBE_BYTES)]
    wanted: Annotated[int, Meta(ge=0, le=PROBE_BYTES)]


class Introduce(Message, frozen=True):
    """Answers Settings that are not resolved yet. Resolved ones follow, when all have gathered."""

    profile: OfficeProfile


class Load(Message, frozen=True):
    load: ClientLoad


class Fetch(Message, frozen=True):
    job: JobId = FIRST_JOB


class Leave(Message, frozen=True):
    removes_text: bool = False  # it asks that no model which it has taught be used


class Trouble(Message, frozen=True):
    """The office has stopped by itself. One word of a fixed few cannot hold its text."""

    kind: TroubleKind
    objection: Objection | None = None  # it declines the job. Refused says that this is on record
    too_long: TooLong = TooLong()  # if that left it no text


class AskAccount(Message, frozen=True):
    pass


# From the server.


class Settings(Message, frozen=True):
    job: Job
    model: Annotated[str, Meta(pattern=r"\A\w{0,128}\Z")]  # it names a folder
    servers: list[str]
    resumed_at: float = 0  # when this changes, the office forgets what it was told before
    resolved: bool = True
    id: JobId = FIRST_JOB  # all that follows on this connection belongs to that job
    ending: Ending | None = None
    is_current: bool = True  # not from a server that is cut off, and may have missed a new job
    is_included: bool = True  # or else `clients.only` leaves this office out
    is_withdrawn: bool = False  # its model, by a removal
    marks_feedback: bool = True  # or the office may go back to 0.4.0, which takes marks for ids


class TellAccount(Message, frozen=True):
    account: Account | None  # the office's, in the newest checkpoint of a job that is not over


class Echo(Message, frozen=True):
    payload: bytes
    at: float  # when the Probe arrived, by a clock of the server's


class Block(Message, frozen=True):
    """A version of the shared client block."""

    id: BlockId
    payload: bytes
    whole: bool  # or else the news since the merge before
    keep: bool  # it is in a checkpoint, so a rollback or an evaluation may need it


class Welcome(Message, frozen=True):
    generation: int
    incarnation: int
    checkpoint: int
    block: BlockId | None  # which of those in the Hello to go on from
    account: Account  # with work that is not saved yet
    marks: tuple[int, ...] = ()  # of the generations that led to this one, and last its own
    round: Ranges | None = None  # in a round, the only numbers to send. None in the main pass
    takes_feedback: bool = False
    start: bytes = b""  # the block that the job started from, if the office needs it for that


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
    fine: bytes = b""  # for feedback: the payload again, coded as held out
    reference: bytes = b""  # and the starting model's output


class Result(Message, frozen=True):
    seq: int
    payload: bytes  # tensor 4. A round's trip has none, since it trains only the servers' layers
    merges: int  # so far, which the client may not have heard of


class Drop(Message, frozen=True):
    """The micro-batch became too old, and is to be sent again."""

    seq: int
    age: int


class Declined(Message, frozen=True):
    """The micro-batch failed a check. Unless it is retired, it is to be sent again."""

    seq: int
    reason: str
    retired: bool


class Paused(Message, frozen=True):
    """The client seems faulty. It may try again after a while."""

    reason: str


class Collect(Message, frozen=True):
    """Credit for one Contribution."""

    number: int  # counted from 1 in each session


class SendAgain(Message, frozen=True):
    """Credit for tensor 1 of a micro-batch that has been learnt, to be kept as an anchor."""

    seq: Number


class Taken(Message, frozen=True):
    number: int
    merge: int  # the one that it joins


class Rejected(Message, frozen=True):
    number: int
    reason: str


class Saved(Message, frozen=True):
    checkpoint: int
    account: Account


class Evaluate(Message, frozen=True):
    """Credit for one held-out micro-batch at a time, on a checkpoint."""

    block: BlockId
    payload: bytes = b""  # that block whole, if the client has not kept it
    number: int = 0  # rises when the server has given up waiting for an answer
    before: float | None = None  # its own loss before training
    of_base: bool = False  # both sides leave out the starting adapter
    with_test: bool = False  # the office's test text too
    with_answers: bool = False  # and its sample of taught chats
    passes: int = 0  # that the model has had over its prose, if it is to measure recital
    is_check: bool = False  # only answers are counted, so micro-batches with no chat are left out
    may_go_on: bool = False  # from where a like order was cut short

    def goes_on_from(self, cut_short: "Evaluate") -> bool:
        """Tells whether it asks the same of the same weights. `EARLIER` stands for any."""
        same = replace(cut_short, payload=self.payload, number=self.number, before=self.before)
        return self.may_go_on and self.block != EARLIER and self == same


class HeldOutOutput(Message, frozen=True):
    payload: bytes
    reference: bytes = b""  # as in an Output


class Redirect(Message, frozen=True):
    address: str


class Refused(Message, frozen=True):
    """For good: the client exits with the reason."""

    reason: str


class OtherText(Message, frozen=True):
    """The office may withdraw all that this account has left, add its own text, and come again."""

    account: Account


class Ended(Message, frozen=True):
    ending: Ending
    answers: Standing | None = None  # the office's on the job's model, which may not be the last


class Weights(Message, frozen=True):
    checkpoint: int
    payload: bytes
    steps: dict[str, int] = {}  # with the last piece. Other offices are numbered, not named
    older_split: bool = False  # as in `Record`
    unlearnt: dict[str, Standing] = {}  # for the model's card, and named as in `steps`
    earlier: tuple[str, ...] = ()  # likewise: those who taught the job's starting model
    recited: int = 0  # as in `Provenance`


FromClient = (
    Probe
    | Arrive
    | Introduce
    | Hello
    | Want
    | Activation
    | Gradient
    | Contribution
    | HeldOutActivation
    | Recalled
    | Score
    | Load
    | Fetch
    | Leave
    | Trouble
    | AskAccount
    | Regroup
)
FromServer = (
    Settings
    | TellAccount
    | Block
    | Welcome
    | Credit
    | Busy
    | Output
    | Result
    | Drop
    | Declined
    | Paused
    | Collect
    | SendAgain
    | Taken
    | Rejected
    | Saved
    | Evaluate
    | HeldOutOutput
    | Redirect
    | Refused
    | OtherText
    | Ended
    | Weights
    | Regroup
)
