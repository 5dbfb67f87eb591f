"""One client's rules.

Its weights are the shared block of the newest checkpoint plus its own unmerged updates. The shell
runs the effects strictly in order, so each decision here is final when it is emitted.
"""

from dataclasses import dataclass, field

from splitlap.job import Train
from splitlap.protocol import ledger
from splitlap.protocol import messages as m
from splitlap.protocol.effects import Core, Effect, Send
from splitlap.protocol.ranges import Ranges


@dataclass(slots=True)
class Forward(Effect):
    """Run the client block, and send the Activation."""

    seq: int


@dataclass(slots=True)
class Loss(Effect):
    """Run the head on the Output, and send the Gradient."""

    seq: int
    payload: bytes
    draft: bool


@dataclass(slots=True)
class Backward(Effect):
    """Add this micro-batch's gradient to the next Update."""

    seq: int
    payload: bytes


@dataclass(slots=True)
class Forget(Effect):
    seq: int


@dataclass(slots=True)
class Update(Effect):
    delay: int
    progress: float


@dataclass(slots=True)
class SetAside(Effect):
    """The unmerged updates so far are to be the next contribution."""

    steps_saved_if_merged: int


@dataclass(slots=True)
class Contribute(Effect):
    """Send the updates set aside, with their token count, in this message."""

    message: m.Contribution


@dataclass(slots=True)
class Settle(Effect):
    """The updates set aside are now in the shared block, or else return to the unmerged ones."""

    merged: bool


@dataclass(slots=True)
class Discard(Effect):
    """Undo every unmerged update, and return the optimizer to its state at the last merge."""

    steps_saved: int


@dataclass(slots=True)
class Adopt(Effect):
    block: bytes
    whole: bool  # or else the news since the last one


@dataclass(slots=True)
class Updates:
    seqs: Ranges = field(default_factory=Ranges)
    steps: int = 0
    base: int | None = None  # the oldest merge that one of them was computed against

    def __add__(self, other: "Updates") -> "Updates":
        bases = [base for base in (self.base, other.base) if base is not None]
        return Updates(self.seqs | other.seqs, self.steps + other.steps, min(bases, default=None))


@dataclass(slots=True, frozen=True)
class Flight:
    version: int
    merges: int


class Client(Core):
    def __init__(
        self, name: str, train: Train, digest: str, per_epoch: int, held_out: int, model: str
    ) -> None:
        super().__init__()
        self.name, self.train, self.held_out, self.model = name, train, held_out, model
        self.account = ledger.Account(digest, per_epoch)
        self.generation = self.incarnation = self.checkpoint = self.merges = self.version = 0
        self.unmerged = Updates()
        self.offered: Updates | None = None  # the contribution whose fate is not known yet
        self.flights: dict[int, Flight] = {}
        self._gathered: dict[int, Flight] = {}  # gradients that wait for the next update
        self._todo = Ranges()
        self._credit = m.Credit(0, 0, 0)
        self._sent = 0
        self._wanted: int | None = None
        self._block: m.Block | None = None

    @property
    def has_unsaved_work(self) -> bool:
        return bool(self.flights or self._gathered or self._held().seqs.edges)

    def hello(self) -> m.Hello:
        return m.Hello(
            self.incarnation,
            self.generation,
            self.checkpoint,
            self.has_unsaved_work,
            self.account.digest,
            self.account.per_epoch,
            self.held_out,
            self.model,
        )

    def receive(self, message: m.Message) -> list[Effect]:
        match message:
            case m.Output(seq, payload, draft) if seq in self.flights:
                self.emit(Loss(seq, payload, draft))
            case m.Result(seq, payload) if seq in self.flights:
                self._take_result(seq, payload)
            case m.Credit():
                self._take_credit(message)
            case m.Drop(seq, age) if seq in self.flights:
                self._send_again(seq, "server", "stale", age)
            case m.Cut(checkpoint):
                self._cut(checkpoint)
            case m.Collect(checkpoint):
                offer = self.offered or Updates()
                message = m.Contribution(checkpoint, offer.seqs, offer.steps, 0, offer.base or 0)
                self.emit(Contribute(message) if offer.steps else Send(message))
            case m.Rejected(reason):
                self._discard(reason)
            case m.Block():
                self._block = message
                return []
            case m.Saved(checkpoint, merges, account):
                self._move_to(checkpoint, merges, account)
            case m.Welcome():
                self._begin_session(message)
        wanted = self._sent + len(self._todo)
        if wanted != self._wanted:
            self._wanted = wanted
            self.emit(Send(m.Want(wanted)))
        return self.take_effects()

    def disconnected(self) -> list[Effect]:
        self._block = None
        for seq in list(self.flights):
            self._send_again(seq, "client", "abandoned", 0)
        self._update()
        return self.take_effects()

    def _begin_session(self, welcome: m.Welcome) -> None:
        rolled_back = welcome.generation != self.generation
        self.generation, self.incarnation = welcome.generation, welcome.incarnation
        self._credit, self._sent, self._wanted = m.Credit(0, 0, 0), 0, None
        if rolled_back:
            self.account, self.checkpoint = welcome.account, welcome.checkpoint
            self._discard("new generation")
        self._move_to(welcome.checkpoint, welcome.merges, welcome.account)

    def _take_credit(self, credit: m.Credit) -> None:
        if credit.version != self._credit.version:
            self._update()
        self._credit = credit
        while self._sent < credit.total and self._todo.edges:
            seq = self._todo.edges[0]
            self._todo = self._todo.minus(seq)
            self._sent += 1
            self.flights[seq] = Flight(self.version, self.merges)
            self.emit(Forward(seq))

    def _take_result(self, seq: int, payload: bytes) -> None:
        flight, bound = self.flights[seq], self.train.bound
        if not ledger.is_fresh(flight.version, self.version, bound):
            self._send_again(seq, "client", "stale", self.version - flight.version)
        elif not ledger.is_fresh(flight.merges, self.merges, bound):
            self._send_again(seq, "client", "stale", self.merges - flight.merges)
        else:
            self._gathered[seq] = self.flights.pop(seq)
            self.emit(Backward(seq, payload))
            # With K = 0 all gradients of one server version share an update, so that none ages.
            if bound:
                self._update()

    def _update(self) -> None:
        if not self._gathered:
            return
        flights, self._gathered = self._gathered, {}
        for seq, flight in flights.items():
            self._log("apply", seq, "client", computed_at=flight.version, applied_at=self.version)
        delay = self.version - min(flight.version for flight in flights.values())
        self.emit(Update(delay, self._credit.progress))
        self.version += 1
        self.unmerged += Updates(Ranges.of(flights), 1, min(f.merges for f in flights.values()))

    def _send_again(self, seq: int, side: str, reason: str, age: int) -> None:
        del self.flights[seq]
        self._todo = self._todo.plus(seq)
        self.emit(Forget(seq))
        self._log("drop" if side == "client" else "resend", seq, side, reason=reason, age=age)

    def _cut(self, checkpoint: int) -> None:
        self._update()
        offer = self.unmerged
        if not offer.steps:
            return
        self.offered, self.unmerged = offer, Updates()
        self.emit(SetAside(len(self.account.client_set) + len(offer.seqs)))
        seqs = offer.seqs.edges
        self.log("contribute", checkpoint=checkpoint, seqs=seqs, steps=offer.steps, base=offer.base)

    def _move_to(self, checkpoint: int, merges: int, account: ledger.Account) -> None:
        """Every checkpoint that this client was cut for has been decided by now."""
        self.checkpoint, self.merges, self.account = checkpoint, merges, account
        if self.offered is not None:
            merged = not (self.offered.seqs - account.client_set).edges
            if not merged:
                self.unmerged += self.offered
            self.offered = None
            self.emit(Settle(merged))
        if self._block is not None:
            block, whole, self._block = self._block.payload, self._block.whole, None
            self.emit(Adopt(block, whole))
            self.log_block("adopt", block, checkpoint=checkpoint, merges=merges, whole=whole)
        base = self.unmerged.base
        if not ledger.is_new(account.client_set, self.unmerged.seqs):
            self._discard("already merged")
        elif base is not None and not ledger.is_fresh(base, merges, self.train.bound):
            self._discard("stale")
        self._plan()

    def _discard(self, reason: str) -> None:
        self._update()
        undone = self._held().seqs - self.account.client_set
        if undone.edges:
            self.log("discard", reason=reason, seqs=undone.edges, checkpoint=self.checkpoint)
        self.log("resume", checkpoint=self.checkpoint, reason=reason)
        self.unmerged, self.offered = Updates(), None
        self.emit(Discard(len(self.account.client_set)))
        self._plan()

    def _held(self) -> Updates:
        return self.unmerged + (self.offered or Updates())

    def _plan(self) -> None:
        held = self._held().seqs | Ranges.of([*self.flights, *self._gathered])
        self._todo = ledger.unsent(self.account, self.train.epochs, held)

    def _log(self, event: str, seq: int, side: str, **fields: object) -> None:
        self.log_trip(event, self.name, self.account.per_epoch, seq, side=side, **fields)
