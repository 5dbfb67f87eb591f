"""What passes between the leader and each server of a generation, itself included.

These links are ordered and lose nothing: if one breaks, the generation ends.
"""

from msgspec import Struct

from splitlap.protocol.evaluation import Scores
from splitlap.protocol.ledger import Account
from splitlap.protocol.messages import Hello, Message
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.status import ClientLoad, ServerLoad

# From a server.


class Claim(Message, frozen=True):
    client: str
    link: int
    hello: Hello


class Confirm(Message, frozen=True):
    """The client has answered its Welcome, so its incarnation is alive and fences older ones."""

    client: str
    incarnation: int


class Release(Message, frozen=True):
    client: str
    server_set: Ranges
    offence: str = ""
    unsound: bool = False  # the offence was a bad tensor, which may be the model's fault
    lead: float = 0  # over the data plan's clock, as a share of it


class Tally(Message, frozen=True):
    """A server's part in the open version. A seat is a place in a version's batch."""

    seats_received: int = 0  # in this generation
    done: int = 0  # seats whose gradient has joined the open version
    seated: int = 0  # seats taken by unfinished work
    seats_wanted: int = 0
    expiring: int = 0  # accepted micro-batches that closing this version would make stale
    open_trips: int = 0
    waiting_clients: int = 0  # those that will get credit when the plan or the budget allows
    active_clients: int = 0
    admitting: bool = False
    results: int = 0  # in this generation
    result_tokens: int = 0
    most_left: float | None = None  # of the client furthest behind in the data plan


class Closed(Message, frozen=True):
    tally: Tally
    server_sets: dict[str, Ranges]  # only at a cut


class Merged(Struct, frozen=True, array_like=True):
    seqs: Ranges
    tokens: int


class Collected(Message, frozen=True):
    contributions: dict[str, Merged]
    missed: bool  # a connected client's work is still unsaved
    too_old: bool
    partial_merge: bytes = b""
    weights_digest: str = ""


class Scored(Message, frozen=True):
    scores: Scores
    sampled: bool = False


class Report(Message, frozen=True):
    load: ServerLoad
    clients: dict[str, ClientLoad]  # those with work left


# From the leader.


class Admit(Message, frozen=True):
    client: str
    link: int
    incarnation: int
    account: Account
    lead: float = 0  # from its last Release


class Deny(Message, frozen=True):
    link: int
    reason: str
    for_good: bool


class Evict(Message, frozen=True):
    client: str


class Move(Message, frozen=True):
    client: str
    server: str
    urgent: bool = False  # it is not to wait for its turn at scoring


class Plan(Message, frozen=True):
    admitting: bool = False
    left: float = 1  # the data plan's clock, which runs down to 0
    progress: float = 0
    batch: int = 1
    active_clients: int = 0
    most_credit: int | None = None  # for each server until the next plan, near `max_tokens`


class Seats(Message, frozen=True):
    count: int


class Close(Message, frozen=True):
    batch: int
    progress: float
    cut: int | None


class Committed(Message, frozen=True):
    checkpoint: int
    merges: int
    accounts: dict[str, Account]  # of this server's clients
    block: bytes | None  # whole, for clients that join later; None if nothing was merged
    news: bytes | None  # for those that hold the one before


class StartEvaluation(Message, frozen=True):
    enough: int | None = None  # clients, if the budget cannot hold all at once; None: every one
    last: bool = False  # training is over, so it may have the whole budget


ToLeaderMessage = Claim | Confirm | Release | Tally | Closed | Collected | Scored | Report
ToShardMessage = Admit | Deny | Evict | Move | Plan | Seats | Close | Committed | StartEvaluation
