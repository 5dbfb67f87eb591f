"""What a server knows of one connected client, and of each micro-batch that it has accepted."""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from enum import Enum, auto
from typing import Any, NamedTuple

from msgspec.structs import replace

from splitlap.protocol.ledger import LONGEST_DELAY_SECONDS, Account, BlockId, unsent, unsent_in
from splitlap.protocol.messages import BLOCKS_KEPT, Gradient
from splitlap.protocol.outcomes import Outcome
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.shard.conduct import Conduct
from splitlap.protocol.status import ClientLoad
from splitlap.protocol.tier_messages import Plan

LEAST_STALL_SECONDS = 1.5
LEAST_HOLD_SECONDS, USUAL_HOLDS = 0.75, 8
SHORT_PATIENCE_SECONDS = 10.0
POOR_WINDOW = 2  # a tensor each way
PLAN_LEAD = 0.1  # of its work left: a small office that pauses can catch up, and the largest cannot
PLAN_SLACK = 2  # micro-batches beyond its window by which a client may lead the data plan
LARGE_SHARE = 0.5  # of the largest client's work: from here a client has that whole lead


class Base(NamedTuple):
    """The shared client block on which a micro-batch sets out."""

    merges: int
    version: int  # of the server block, when it was merged


class Unmerged(NamedTuple):
    """A micro-batch whose gradient a client holds."""

    base: Base
    tokens: int
    padding: float
    is_prose: bool = False


@dataclass(slots=True, eq=False)
class Session:
    client: str
    link: int
    incarnation: int
    account: Account  # when it began, but for what has been retired since
    server_set: Ranges  # live
    client_set: Ranges
    held_out: int
    window: int
    heard_at: float  # when it last did something that we were waiting for
    conduct: Conduct
    lead: float = 0  # over the data plan's clock, as a share of it, when its last session ended
    round: Ranges | None = None  # as in its Welcome
    chats: Ranges = field(default_factory=Ranges)  # as in its Hello
    scale: int = 1  # trips of prose whose bytes each of its own reserves
    bulk: int = 1  # the factor in `scale` that is for feedback's tensors, and not for length
    stops: tuple[int, ...] = ()  # the tokens that end its answers
    announced_seconds: float = 0  # of its own computing for a trip, until it reports its load
    takes_bare_results: bool = False
    may_be_known: bool = False  # its text to the starting model, so it scores the base model first
    lacks_history: bool = False  # it cannot tell what it taught that model itself
    wake: Callable[["Session"], None] = lambda _: None  # see idle.py
    # Its connection.
    confirmed: bool = False
    ended: bool = False
    moving_to: str | None = None
    load: ClientLoad = field(default_factory=ClientLoad)
    flowed_at: float = float("-inf")  # when its link was last seen to carry tensors
    tallied: tuple[int, bool] | None = None  # see `Tally.work`
    block: BlockId | None = None
    kept: deque[BlockId] = field(default_factory=lambda: deque(maxlen=BLOCKS_KEPT))
    # Its credit, and its place in the data plan: credit.py.
    starting: bool = False  # until its first Result: after a regrouping, each gets one trip first
    wanted: int = 0
    granted: int = 0
    used: int = 0
    credits: deque[Base] = field(default_factory=deque)  # one for each that is unused
    credited_at: deque[float] = field(default_factory=deque)  # likewise
    told_busy: bool = False
    has_had_last_trip: bool = False  # the one that it gets after the job's limit
    reserve: int = 0  # micro-batches that it keeps, to be mixed with those of absent clients
    joined_at: float = 1  # the data plan, by its clock
    joined_with: int = 0  # the work that it then had left
    deferred: int = 0  # work that it is still preparing, which the plan counts as left
    boost: float = 1  # how far the other clients were behind that clock
    # Its trips, and how quickly it answers: trips.py.
    trips: dict[int, "Trip"] = field(default_factory=dict)
    bases: dict[int, int] = field(default_factory=dict)  # micro-batches under way, by merge
    awaited_gradients: int = 0
    unflushed: int = 0
    turnaround: float = 1.0  # seconds from an Output to its Gradient
    fresh_turnaround: float = 1.0  # the same without the stale, so one outage does not raise it
    last_answer: float = 0  # seconds from a credit to its Activation
    last_turnaround: float = 0
    stale_rounds: int = 0  # in a row; trips that were in flight together count once
    is_prompt: bool = False  # its last gradient came within its hold
    has_poor_link: bool = False  # it began late or was dropped twice, and was not prompt since
    dropped_at: float = float("-inf")
    resting_until: float = 0
    # Its half of the gradients: collection.py.
    uncollected: dict[int, Unmerged] = field(default_factory=dict)
    asked: dict[int, Unmerged] = field(default_factory=dict)  # the contribution that it owes
    collects: int = 0
    asked_at: float = 0
    asked_at_version: int = 0
    asked_in: int = -1  # the merges when it last had its turn
    granted_at_collect: int = 0  # its credit when it was last asked for one
    collect_versions: int = 1  # from a Collect to the close after its answer
    misses: int = 0  # merges that made its work too old; work that was under way counts once
    missed_at: int = 0
    # Its scores and anchors: scoring.py and anchors.py.
    is_scoring: bool = False  # or waiting for its turn to
    owes_held_out: bool = False
    granted_at_held_out: int = 0  # its credit when it was last asked for one
    reference: bytes = b""  # that came with the held-out micro-batch which is in the queue
    asks_base: bool = False  # with that micro-batch
    scores_base: bool = False  # now
    base_loss: float | None = None  # in this evaluation
    evaluated: int = 0
    evaluations_missed: int = 0
    silent_rounds: int = 0  # of scoring, in a row, with not even a late answer
    recalls: set[int] = field(default_factory=set)  # the anchors that it owes

    @property
    def ledger(self) -> Account:
        return replace(self.account, server_set=self.server_set, client_set=self.client_set)

    def may_send(self, seq: int, epochs: int) -> bool:
        return self.account.has(seq, epochs) if self.round is None else seq in self.round

    def unsent(self, epochs: int) -> Ranges:
        if self.round is None:
            return unsent(self.ledger, epochs)
        return unsent_in(self.ledger, self.round)

    @property
    def open_trips(self) -> int:
        return self.granted - self.used + len(self.trips)

    @property
    def remaining(self) -> int:
        return self.wanted - self.granted + self.open_trips

    @property
    def is_down_to_reserve(self) -> bool:
        return self.wanted - self.granted <= self.reserve and not self.open_trips

    @property
    def room(self) -> int:
        """The credit that it could use, if the data plan and the budget allow."""
        is_leaving = self.moving_to is not None and not self.is_scoring
        if self.ended or is_leaving or self.unflushed > self.window:
            return 0
        window = 1 if self.starting else self.window
        if self.has_poor_link and self.resting_until:  # versions would wait for its whole queue
            window = min(window, POOR_WINDOW)
        # A client answers in order, so it has used none of the credit that followed a request.
        # One that trained on instead would never look stuck, and could hold up every checkpoint.
        in_use = max(
            self.open_trips,
            self.granted - self.granted_at_collect if self.asked else 0,
            self.granted - self.granted_at_held_out if self.owes_held_out else 0,
        )
        return max(0, min(window - in_use, self.wanted - self.granted - self.reserve))

    @property
    def owes(self) -> bool:
        return self.owes_work or bool(self.recalls)

    @property
    def owes_work(self) -> bool:
        """Leaves out anchors, which can be made again."""
        return bool(
            self.granted > self.used
            or self.awaited_gradients
            or self.unflushed
            or self.asked
            or self.owes_held_out
            or not self.confirmed
        )

    @property
    def hold_seconds(self) -> float:
        """How long a version waits for a trip, from its Output.

        Every office waits meanwhile, so that grows only if drops go on.
        """
        least: float = LEAST_HOLD_SECONDS * 2 ** min(self.stale_rounds, 11)
        return max(least, min(2 * self.fresh_turnaround, USUAL_HOLDS * least))

    @property
    def stall_seconds(self) -> float:
        return LEAST_STALL_SECONDS + 3 * self.turnaround

    @property
    def computing_seconds(self) -> float:
        return self.load.compute_seconds or self.scale * self.announced_seconds

    def needs_longer(self, now: float) -> bool:
        """Tells whether a version waits for its trip past the hold.

        An office that cannot be that quick would gain nothing by trying again. So it is waited for
        while its link carries bytes.
        """
        return self.has_poor_link and self.is_flowing(now)

    def is_flowing(self, now: float) -> bool:
        """The slowest link shows that it carries bytes only every few seconds."""
        gap = min(self.stall_seconds + self.computing_seconds, SHORT_PATIENCE_SECONDS)
        return now - self.flowed_at < gap

    @property
    def has_tried_in_vain(self) -> bool:
        return bool(self.granted) and not self.client_set.edges

    @property
    def is_owed_a_trip(self) -> bool:
        """At the job's limit, since nothing that it has sent can still be saved."""
        is_lost = self.has_tried_in_vain and not self.bases
        return is_lost and self.room > 0 and not self.has_had_last_trip

    def short_patience(self, allowed: float) -> float:
        """Returns how long it may be silent while all others may be waiting for it."""
        usual = self.stall_seconds + self.window * self.computing_seconds
        return min(allowed, max(SHORT_PATIENCE_SECONDS, allowed / 3, 2 * usual))

    def grant(self, base: Base, now: float) -> None:
        self.granted += 1
        self.credited_at.append(now)
        self.credits.append(base)
        self.bases[base.merges] = self.bases.get(base.merges, 0) + 1

    def use_credit(self, now: float) -> Base:
        """Takes an Activation, and returns the block that it set out on."""
        self.used += 1
        self.heard_at, self.last_answer = now, now - self.credited_at.popleft()
        if self.used == 1:  # a gradient takes two tensors
            self.has_poor_link = 2 * self.last_answer > self.hold_seconds
        return self.credits.popleft()

    def note_output(self, now: float) -> None:
        self.expect(now)
        self.awaited_gradients += 1

    def note_gradient(self, trip: "Trip", is_fresh: bool, now: float) -> None:
        self.awaited_gradients -= 1
        self.heard_at, self.is_prompt = now, now < trip.held_until
        if self.is_prompt:
            self.has_poor_link = False
        took = self.last_turnaround = now - trip.output_at
        self.turnaround += 0.25 * (took - self.turnaround)
        if is_fresh:
            self.fresh_turnaround += 0.25 * (took - self.fresh_turnaround)

    def note_applied(self, seq: int) -> None:
        self.server_set = self.server_set.plus(seq)

    def note_result(self, now: float) -> None:
        self.expect(now)
        self.stale_rounds, self.starting = 0, False
        self.unflushed += 1

    def note_stale(self, trip: "Trip", now: float) -> None:
        if trip.output_at >= self.dropped_at:
            self.stale_rounds, self.dropped_at = self.stale_rounds + 1, now
            if self.stale_rounds > 1:  # once is an outage
                self.has_poor_link = True

    def rest(self, until: float) -> None:
        self.resting_until = until

    def release(self, base: Base) -> None:
        """Stops counting a micro-batch that has joined a merge, or will not."""
        self.bases[base.merges] -= 1
        if not self.bases[base.merges]:
            del self.bases[base.merges]

    def owes_tensor_since_collect(self) -> bool:
        awaited = (trip for trip in self.trips.values() if trip.stage is Stage.AT_OFFICE)
        earlier = any(trip.output_at < self.asked_at for trip in awaited)
        return earlier or self.used < self.granted_at_collect

    def expect(self, now: float) -> None:
        """Starts timing its silence. Call it before asking the office for something."""
        self.wake(self)
        if not self.owes:
            self.heard_at = now

    def silence(self, now: float) -> float:
        return now - max(self.heard_at, self.flowed_at)

    def is_stalled(self, now: float) -> bool:
        return now - self.heard_at > self.stall_seconds and self.owes

    def join_plan(self, clock: float) -> None:
        self.joined_at, self.joined_with = clock, self.remaining + self.deferred

    def left_to_grant(self, more: int) -> float:
        """Returns where the plan's clock would stand at this client's credit, and `more`."""
        clock, work = self.joined_at, self.joined_with
        return clock * (self.wanted + self.deferred - self.granted - more) / work if work else 0

    def place_in_line(self, more: int) -> float:
        """Returns its priority. The highest gets scarce credit first."""
        return self.boost * self.left_to_grant(more)

    def lead_over(self, left: float) -> float:
        if not (self.joined_with and left):
            return self.lead
        return max(0, 1 - self.left_to_grant(-self.open_trips) / left)

    def is_last_in_plan(self, left: float) -> bool:
        clock, work = self.joined_at, self.joined_with
        return work * left <= clock * (self.remaining + self.deferred + PLAN_SLACK)

    def allowed_by_plan(self, plan: Plan, least_lead: int = 1) -> int:
        """Enforces the data plan: no client runs dry before the job's expected end.

        A small client's lead is small too. Else hundreds of them would fill their windows at once,
        and much of a short job would join one merge. Unless the servers are the limit, the job ends
        when a large client does. So the rest then earn their leads as the clock runs: all at once,
        they would crowd that client out at whatever binds next. See journal/quick-tier.md.
        """
        clock, work = self.joined_at, self.joined_with
        on_time = work * plan.left / clock if clock > 0 else 0
        left = self.remaining + self.deferred
        size = min(1, left / (LARGE_SHARE * plan.most_work)) if plan.most_work else 1
        earned = on_time if size == 1 or plan.servers_limit else min(on_time, work - on_time)
        lead = max(least_lead, size * (PLAN_LEAD * earned + self.window + PLAN_SLACK))
        must_keep = int(on_time - lead)
        return max(0, self.wanted - self.granted - max(0, must_keep - self.deferred))


class Stage(Enum):
    """Where an accepted micro-batch is. It goes through these in order.

    It goes back only if its pass comes to nothing, or if it ages or loses its slot while it waits.
    """

    ARRIVED = auto()  # its Activation waits for a lane
    FORWARD = auto()  # on a lane
    AT_OFFICE = auto()  # its Output has left, and the office is computing the loss
    AWAITS_SLOT = auto()  # its Gradient is back, and no version has room for it yet
    AWAITS_LANE = auto()  # it has a slot, or is a replay and needs none
    BACKWARD = auto()  # on a lane. Then it joins the open version, and its Result leaves


@dataclass(slots=True, eq=False)
class Trip:
    session: Session
    seq: int
    base: Base
    activation: bytes
    replay: bool  # the server's half exists, so only the client is to get a gradient
    has_slot: bool  # it may get one as early as its credit
    waiting_since: float  # for its forward pass, and later for a slot
    stage: Stage = Stage.ARRIVED
    computed_at: int | None = None
    weights_at: int | None = None  # the version that its graph or its backward pass is on
    place: int = 0  # in the order of forward passes
    output: bytes = b""
    draft: bool = False
    output_at: float = 0
    held_until: float = 0  # a version that would make it stale waits for its gradient until then
    output_in: int = 0  # the open version at that time
    output_of: int | None = None  # the version of the weights that made it
    late: bool = False  # more than K versions passed before the office answered
    redone: bool = False  # its forward pass runs again, since it aged in this server's own hands
    examine: bool = False
    gradient: bytes = b""
    mask: bytes = b""
    reference: bytes = b""  # this and the next are for feedback, as its office sent them
    weights: tuple[float | None, ...] = ()
    starting_output: bytes = b""  # for that reference
    tokens: int = 0
    expiring_since: float | None = None
    graph: Any = None  # the shell may keep it, while the budget has room to spare
    graph_bytes: int = 0

    @property
    def alive(self) -> bool:
        return self.session.trips.get(self.seq) is self

    @property
    def in_pass(self) -> bool:
        return self.stage in (Stage.FORWARD, Stage.BACKWARD)

    @property
    def has_gradient(self) -> bool:
        return self.stage in (Stage.AWAITS_SLOT, Stage.AWAITS_LANE, Stage.BACKWARD)

    @property
    def needs_slot(self) -> bool:
        return not (self.has_slot or self.replay)

    # Its steps from stage to stage.

    def begin_forward(self, place: int, weights_at: int | None) -> None:
        self.stage, self.place, self.weights_at = Stage.FORWARD, place, weights_at

    def take_output(self, outcome: Outcome, version: int, now: float) -> None:
        self.stage, self.output_in, self.output_at = Stage.AT_OFFICE, version, now
        self.output, self.draft = outcome.payload, outcome.draft
        self.starting_output, self.output_of = outcome.reference, self.computed_at
        self.held_until = now + self.session.hold_seconds

    def take_gradient(self, message: Gradient, is_late: bool, now: float) -> None:
        self.stage = Stage.AWAITS_SLOT if self.needs_slot else Stage.AWAITS_LANE
        self.gradient, self.mask, self.tokens = message.payload, message.mask, message.tokens
        self.weights, self.late, self.waiting_since = message.weights, is_late, now

    def take_slot(self) -> None:
        self.has_slot = True
        if self.stage is Stage.AWAITS_SLOT:
            self.stage = Stage.AWAITS_LANE

    def begin_backward(self, weights_at: int) -> None:
        self.stage, self.weights_at = Stage.BACKWARD, weights_at
        self.examine = self.session.conduct.examines_next()

    # And back.

    def leave_pass(self) -> None:
        """It is where it was before the pass, unless the pass's outcome takes it further."""
        self.stage = Stage.ARRIVED if self.stage is Stage.FORWARD else Stage.AWAITS_LANE
        self.weights_at = None

    def lose_slot(self) -> None:
        self.has_slot = False
        if self.stage is Stage.AWAITS_LANE:
            self.stage = Stage.AWAITS_SLOT

    def start_over(self) -> None:
        self.stage, self.output, self.gradient, self.has_slot = Stage.ARRIVED, b"", b"", False

    # How long a version waits for it.

    def hold_version(self, now: float) -> None:
        if self.expiring_since is None:
            self.expiring_since = now

    def is_held(self, now: float) -> bool:
        """Tells whether even a checkpoint waits for its gradient, as that wait is brief."""
        return now < min(self.held_until, self.output_at + USUAL_HOLDS * LEAST_HOLD_SECONDS)

    def is_awaited(self, now: float) -> bool:
        is_away = self.stage is Stage.AT_OFFICE
        return is_away and (now < self.held_until or self.session.needs_longer(now))

    def barriers_to_come(self, now: float) -> int:
        """Estimates, generously, the checkpoints that cannot wait for its gradient."""
        longest = 2 * max(self.session.last_answer, self.session.last_turnaround)
        return int(max(0, self.output_at + longest - now) / LONGEST_DELAY_SECONDS)
