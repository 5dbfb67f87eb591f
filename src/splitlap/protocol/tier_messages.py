"""What passes between the leader and each server of a generation, itself included.

These links are ordered and lose nothing: if one breaks, the generation ends.
"""

from math import inf
from typing import Any, Literal

from msgspec import Struct, field

from splitlap.protocol.evaluation import Scores
from splitlap.protocol.ledger import Account, BlockId
from splitlap.protocol.marks import OfficeMarks
from splitlap.protocol.messages import Hello, Message
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.status import ClientLoad, ServerLoad
from splitlap.protocol.turns import Turns
from splitlap.protocol.waits import Waits

Sketch = tuple[float, ...]  # a few channels of a trip's mean output, if the job has a limit
Retired = Any  # a field that only keeps its place, for older servers in the same tier
# Anchors' weight goes where the model has drifted, but for this share. The drift has a floor.
EXPLORING, LEAST_DRIFT = 0.1, 1e-3

# From a server.


class Claim(Message, frozen=True):
    client: str
    link: int
    hello: Hello
    fault: str = ""  # what was wrong with its known answer


class Confirm(Message, frozen=True):
    """The client has answered its Welcome, so its incarnation is alive and fences older ones."""

    client: str
    incarnation: int


class Release(Message, frozen=True):
    client: str
    account: Account
    offence: str = ""
    fault: str = ""  # why it was paused
    lead: float = 0  # over the data plan's clock, as a share of it
    silent_seconds: float = 0  # for which it had owed an answer


class Tally(Message, frozen=True):
    """A server's part in the open version. A slot is a place in a version's batch."""

    slots_received: int = 0  # in this generation
    done: int = 0  # slots whose gradient has joined the open version
    done_before: int = 0  # and this generation's earlier ones
    scheduled: int = 0  # slots taken by unfinished work
    due: int = 0  # trips whose slot, pass or graph would be lost if the version closed now
    stepping: bool = False  # the last version's step is not over
    slots_wanted: int = 0
    merging: bool = False  # nor is the last merge. Told only in lockstep, or with a lag
    expiring: int = 0  # micro-batches and anchors that closing this version would make stale
    insisting: int = 0  # of those, the ones to wait for even at a slow server
    open_trips: int = 0
    waiting_clients: int = 0  # those that will get credit when the plan or the budget allows
    active_clients: int = 0
    admitting: bool = False
    results: int = 0  # in this generation
    result_tokens: int = 0
    most_left: float | None = None  # of the client furthest behind in the data plan
    most_work: int = 0  # micro-batches that the largest client has left
    # The open merge. Clients that have fallen silent are not counted.
    oldest: int = -1  # the age in merges of the oldest micro-batch that has yet to join one
    contributors: int = 0
    could_contribute: int = 0  # other clients with micro-batches under way
    uncollected: int = 0  # clients with gradients that they have not handed in
    uncollected_trips: int = 0
    uncollected_tokens: int = 0
    folded: int = 0  # micro-batches in this generation's contributions, or retired
    folded_tokens: int = 0
    lent: dict[str, int] = field(default_factory=dict)  # trips with a pass or graph, by lender
    can_hold: Retired = True
    # Each office's micro-batches left, and whether it keeps up, if either has changed.
    work: dict[str, tuple[int, bool]] = field(default_factory=dict)
    outlasting: int = 0  # trips on poor links, which only a checkpoint may make any older
    unheard: tuple[str, ...] = ()  # at the limit, offices still getting their first step through
    few_contributors: frozenset[str] = frozenset()  # by name, while under `FEWEST_CONTRIBUTORS`
    drift: float = 0  # the mean squared gradient of its idle offices' anchors


class Closed(Message, frozen=True):
    tally: Tally
    accounts: dict[str, Account]  # only at a barrier
    changed: dict[str, Account] = field(default_factory=dict)  # at a merge, since the last
    lines: bytes = b""  # likewise, of its event log. The shell adds them
    is_merge: bool = False


class Copied(Message, frozen=True):
    """The server has stepped both blocks to the barrier, and its event log is on disk."""

    weights_digest: str


class Ready(Message, frozen=True):
    """The server has the generation's last merge whole."""

    can_offer: bool  # or the next generation needs a checkpoint after all


class BlownUp(Message, frozen=True):
    """A merge took the shared block beyond what can be sent. It precedes that barrier's Copied."""


class Scored(Message, frozen=True):
    """An office's score. With none, this server's part of the evaluation is over."""

    scores: Scores = field(default_factory=dict)
    marks: dict[str, OfficeMarks] = field(default_factory=dict)  # alone, if it holds nothing out


class Anchored(Message, frozen=True):
    """The offices for which a server's anchors stand: at its start, and after each change."""

    offices: frozenset[str]
    recalled: str = ""  # the office whose Recall has just ended
    inherited: frozenset[str] = frozenset()  # from a server that stopped, so any others are newer
    spares: frozenset[str] = frozenset()  # which stand only where no server's anchors do


class Report(Message, frozen=True):
    load: ServerLoad
    clients: dict[str, ClientLoad]  # those with work left
    sketches: dict[str, list[Sketch]] = field(default_factory=dict)  # of their trips since the last
    waits: Waits = field(default_factory=dict)
    calmest: float = inf  # the least surprise of its recent trips: see `screening.Calmest`


# From the leader.


class Admit(Message, frozen=True):
    client: str
    link: int
    incarnation: int
    account: Account
    lead: float = 0  # from its last Release
    round: Ranges | None = None  # as in a Welcome


class Deny(Message, frozen=True):
    link: int
    reason: str
    for_good: bool
    paused: bool = False
    account: Account | None = None  # for an office that may reread its folder


class Evict(Message, frozen=True):
    client: str


class Move(Message, frozen=True):
    client: str
    server: str
    urgent: bool = False  # it is not to wait for its turn at scoring


class Plan(Message, frozen=True):
    admitting: bool = False
    collecting: bool = False  # the open version waits for every contribution
    left: float = 1  # the data plan's clock, which runs down to 0
    progress: float = 0
    batch: int = 1
    active_clients: int = 0
    keep: float = 0  # the share of each client's work that is held back for absent ones
    servers_limit: bool = True  # the offices could send more than the tier can take
    most_credit: int | None = None  # for each server until the next plan, near `max_tokens`
    most_work: int = 0  # as in a Tally, of the whole tier
    draining: bool = False  # training has stopped, so scoring may have the whole budget
    waiting: frozenset[str] = frozenset()  # clients that get no credit for now: see `Crew`
    is_at_limit: bool = False  # so only an office that has tried in vain gets a trip
    is_exact: bool = False  # no gradient may lag, as in a short round
    calmest: float = inf  # of any server's `Report`
    is_overdue: bool = False  # the drain, so the trips that are still open are abandoned


class Weigh(Message, frozen=True):
    """What each client's gradients are multiplied by, once they are refreshed and screened."""

    raised: dict[str, float] = field(default_factory=dict)
    others: float = 1
    late: Retired = ()


class Recall(Message, frozen=True):
    """Get that office's anchors: from a spare, and what that lacks from the office."""

    client: str
    shift: Retired = 0
    share: Retired = 0.0


class Lender(Message, frozen=True):
    trips: int  # that it has in hand, but for this borrower's
    seconds: float  # that it takes for each
    spare: float = 1  # the share of its time that its own offices do not need to keep up


class Borrow(Message, frozen=True):
    """Where a server may run passes besides its own lanes. It takes back loans to any other."""

    reach: float = 1  # the work that it is to take on, over what it could do alone
    lenders: dict[str, Lender] = field(default_factory=dict)
    is_slow: bool = False  # so it prefers the lenders' lanes to its own


class Slots(Message, frozen=True):
    count: int


# "idle": no text is on its way for now, as at a stop. "last": the job has had all of its text.
FEWEST_CONTRIBUTORS = 4  # offices in a merge

Holding = Literal["usual", "unmixed", "idle", "last"]


class Pace(Struct, frozen=True, array_like=True):
    """The job's batch and progress, where a version has its crew's."""

    batch: int
    progress: float


class Close(Message, frozen=True):
    batch: int
    progress: float
    merge: bool  # step the shared client block too
    barrier: int | None  # and write both blocks as the checkpoint of this number
    share: Retired = 1.0
    shift: Retired = None
    blend: Retired = None
    absent: Retired = None
    withdrawn: tuple[str, ...] = ()  # offices that took text back or left, whose anchors must go
    trips: int = 0  # in this version, as far as the leader has heard
    settles: bool = False  # the servers first tell each other which lent gradients they took
    beside_merge: bool = False  # some server has yet to finish the last merge
    holding: Holding | None = None  # of a merge: whether it may have to wait for more
    anchored: Retired = field(default_factory=dict)
    anchors: int = 0  # that this server is to run in the next version
    probes: Retired = False
    merge_pace: Pace | None = None  # while anchors stand for much of the text
    # Only a leader of release 0.4.0 sets these three: see `server/older_leader.py`.
    pools_anchors: bool = False
    guards_offices: bool = False
    calls_roll: bool = False
    held: dict[str, float] = field(default_factory=dict)  # idle offices, each with its stake
    pull: float = 0  # the weight of this server's anchors together, in trips
    pupils: frozenset[str] = frozenset()  # of a round, so anchors hold only their prose
    versions_to_come: int = 0  # in the job, as far as the leader can tell
    looks: int = 0  # of `anchors`, those that go to each office in turn
    steps_all: bool = False  # a barrier's merge leaves no sum to wait for more text
    learnt: frozenset[str] = frozenset()  # of `held`: the model gave their vouched answers


class Merged(Message, frozen=True):
    """What a checkpoint of this merge would record, so that any survivors can go on from it."""

    version: int
    merges: int
    tokens: int
    seconds: float
    is_barrier: bool
    may_save: bool  # no verdict or score forbade a barrier here
    score_in_seconds: Retired = 0.0
    shifts: Retired = None
    accounts: dict[str, Account] = field(default_factory=dict)  # those that have changed
    lines: dict[str, bytes] = field(default_factory=dict)  # by server
    turns: dict[str, Turns] = field(default_factory=dict)  # those that have changed
    last_of: tuple[str, ...] = ()  # the members, if they are to hand it on. Each answers `Ready`


class Committed(Message, frozen=True):
    checkpoint: int
    accounts: dict[str, Account]  # of this server's clients, as it has them


class StartEvaluation(Message, frozen=True):
    last: bool = False  # training is over, so it may have the whole budget
    before: dict[str, float] = field(default_factory=dict)  # each client's loss, for its own log
    is_untrained: bool = False  # the weights to score are those that the job started with
    latecomers: tuple[str, ...] = ()  # if any, only they score, and the weights before training
    kept: int = 0  # or those of this kept checkpoint
    done: frozenset[str] = frozenset()  # clients whose scores an earlier generation has kept
    blend: Retired = None
    spares_saves: Retired = True
    is_check: bool = False  # of right answers, which a job with scoring off makes too
    is_ahead: bool = False  # of the open checkpoint's commit, and on its weights
    overtaken: BlockId | None = None  # the block of `kept`, if an earlier generation began on it
    asks_all: bool = False  # even offices that have stalled, as the last does


class EndEvaluation(Message, frozen=True):
    """Calls off the round, if it is still under way. Only with `Begin.current`."""


ToLeaderMessage = (
    Claim | Confirm | Release | Tally | Closed | Copied | Ready | BlownUp | Scored | Anchored
    | Report
)  # fmt: skip
ToShardMessage = (
    Admit
    | Deny
    | Evict
    | Move
    | Plan
    | Weigh
    | Recall
    | Borrow
    | Slots
    | Close
    | Merged
    | Committed
    | StartEvaluation
    | EndEvaluation
)
