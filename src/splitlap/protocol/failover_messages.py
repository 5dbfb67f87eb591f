"""What the rules in `generation.py` hear from the registry and other servers, and ask for."""

from collections.abc import Collection, Mapping
from dataclasses import dataclass, field
from math import inf

import msgspec

from splitlap.job import Job
from splitlap.protocol.effects import Effect
from splitlap.protocol.messages import Message
from splitlap.protocol.tier_messages import Retired

SILENCE_SECONDS = 6.0  # after which a link between servers is broken
HEARTBEAT_SECONDS = 0.5


@dataclass(slots=True)
class View:
    """The registry, as this server last saw it."""

    servers: Collection[str]
    clients: frozenset[str]
    dismissed: frozenset[str]
    alive: Collection[str]  # servers that hold a lease, and so reach the registry
    generation: int
    leader: str  # of that generation
    job: Job
    stop_requested: bool
    ended: bool
    seen_at: float
    obstacle: str = ""  # why the look after that failed
    unwritten_since: float | None = None  # a commit has been failing, though reads may work
    sites: Mapping[str, str] = field(default_factory=dict)  # by server
    is_full: bool = False  # so that commit fails, as would any other server's
    is_unsaved: bool = False  # that generation may have work that no checkpoint has
    upgraded: bool = True  # see `Rollout.is_upgraded`
    current: bool = True  # see `Rollout.is_current`
    resume: int = 0  # the serial of the operator's last one


class Health(msgspec.Struct, frozen=True, omit_defaults=True):
    """What the tier remembers of one server's failures. `probation.py` has the rules."""

    revision: int = 0
    process: float | None = None  # the one that last joined, unless its end is accounted for
    struck_at: float = -inf
    waited: float = 0  # seconds that the others have lost, as of `waited_at`
    waited_at: float = -inf
    out_until: float = -inf
    doublings: int = 0
    why: str = ""


# From a follower.


class Join(Message, frozen=True):
    model: str
    was_member: bool  # of an earlier generation, so the other servers are probably up too
    too_slow: bool = False
    could_not_meet: str = ""  # why not: a probe may pass where TLS does not
    process: float = 0  # tells a restart from a new connection
    health: dict[str, Health] = msgspec.field(default_factory=dict)
    is_leaving: bool = False  # and has stayed only for the unsaved work that it may hold


class Heartbeat(Message, frozen=True):
    has_registry: bool
    is_cut_off: bool  # from the registry, for so long that the others must regroup without it


class Offer(Message, frozen=True):
    """A survivor's last whole merge."""

    version: int
    digest: str  # of the ledger and the weights
    reference: Retired
    servers: int  # in its generation
    score_in_seconds: Retired = 0.0
    lines: Retired = None
    rounding: str = ""  # a digest of the block that offices hold, in which processors may differ
    unsaved_seconds: float = 0  # that its work took, and would take again
    last_of: tuple[str, ...] = ()  # the members of its generation, if that was to end there


class Salvage(msgspec.Struct, frozen=True):
    """The merge that a generation begins from."""

    offer: Offer
    holders: tuple[str, ...]  # the members that have it
    is_planned: bool  # or else something has failed, and it must be committed before any work


class Veto(Message, frozen=True):
    """In place of an offer: nothing that the last generation has not saved may be kept."""

    defect: str = ""  # the exception that this server's rules raised in it, if that is why


class Probed(Message, frozen=True):
    unreached: tuple[str, ...]
    fetch_seconds: float = 0  # of its last download since it was a member
    padding: bytes = b""  # a link that loses only large packets must not pass for a good one
    offer: Offer | Veto | None = None


class Leaving(Message, frozen=True):
    """It is about to stop, and waits for the others to commit and regroup without it."""


class Stored(Message, frozen=True):
    checkpoint: int
    problem: str = ""
    is_salvage: bool = False  # as the `Store` was
    generation: int = 0  # of that checkpoint, whose number a later one may take. 0.5.0 omits it


ToFailover = Heartbeat | Probed | Leaving | Stored  # the leader's other rules never see these


# From the leader.


class LeaderHeartbeat(Message, frozen=True):
    rides_outage: bool
    is_leaving: bool
    health: dict[str, Health]
    needs_spares: bool = False  # the members alone are too few for the copies
    has_yet_to_begin: bool = False  # its generation, so it may still ask for unsaved work


class TooSlow(Message, frozen=True):
    usual_seconds: float  # for a micro-batch, at the other servers


# Effects. `End` cancels whatever the earlier ones started, but for a `Release` or a download.


@dataclass(slots=True)
class Campaign(Effect):
    """Look at the registry. Unless the job has ended, say with `elected` who has the lease."""

    stands: bool  # take the lease if it is free


@dataclass(slots=True)
class Renew(Effect):
    """The leader's lease. Answer with `elected`."""

    inquires: bool = False  # say first, with `unreached_by`, who has failed to dial this server


@dataclass(slots=True)
class Release(Effect):
    holder: str  # of the leader's lease


@dataclass(slots=True)
class Follow(Effect):
    """Dial it and send `join`. When it begins a generation, say `invited` and take part.

    If it cannot be dialled, leave word of that in the registry.
    """

    leader: str
    join: Join


@dataclass(slots=True)
class Knock(Effect):
    """Dial it. If nothing listens there, say `found_shut`."""

    server: str


@dataclass(slots=True)
class Prepare(Effect):
    """Read the commit record, and load its newest checkpoint. Answer with `prepared`."""


@dataclass(slots=True)
class Open(Effect):
    """Claim the next generation by compare-and-swap, take its members' lease, and begin it.

    Answer with `leads`.
    """

    members: list[str]  # in rank order, this server first
    salvage: Salvage | None = None
    defect: str = ""  # that ended the last generation, as in a `Veto`


@dataclass(slots=True)
class Tell(Effect):
    server: str
    message: Message


@dataclass(slots=True)
class AskToProbe(Effect):
    """That server dials the others, and gets the newest checkpoint. The answer is a `Probed`."""

    server: str
    others: tuple[str, ...]


@dataclass(slots=True)
class AskToStore(Effect):
    """The open checkpoint, of this server too. The answer is a `Stored`."""

    server: str


@dataclass(slots=True)
class Replicated(Effect):
    holders: tuple[str, ...]


@dataclass(slots=True)
class TimePasses(Effect):
    """Time some made-up passes, and answer with `timed`."""


@dataclass(slots=True)
class End(Effect):
    """Leave the generation, if any, and free its members' lease. Close all links to servers."""

    reason: str  # none if it ended in good order
    was_member: bool


@dataclass(slots=True)
class Left(Effect):
    """The answer to `leave`: this server may stop now."""
