"""One client's rules.

1. Its weights are a shared block plus its own steps, one for each trip. Those are provisional:
   it hands in the sum of the gradients, and undoes the steps when it gets a block that has them.
2. What no server has taken when a session ends is undone and sent again. So a server knows every
   gradient that a client holds, and the client needs nothing on disk.
3. Every change of those weights is a version: a step, a new shared block, or steps taken back. A
   gradient more than K versions or K merges old is dropped, reported and sent again. So that
   few are, it leaves out a step for which a trip in flight has no versions to spare.
4. A micro-batch that a server declines waits until the rest are done, unless it is retired.
5. A round's trip ends with a Result that has no tensor, and leaves the office's weights alone.

The shell runs the effects strictly in order, so each decision here is final when it is emitted.
"""

from bisect import bisect_left
from collections import deque
from dataclasses import dataclass, field

from splitlap.job import Train
from splitlap.protocol import ledger
from splitlap.protocol import messages as m
from splitlap.protocol.effects import Core, Effect, Send
from splitlap.protocol.ledger import BlockId
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.rounds import Offer

FIRST_TEXT = Ranges.below(ledger.ADDED_FROM)


@dataclass(slots=True)
class Forward(Effect):
    """Run the client block, and send the Activation."""

    seq: int


@dataclass(slots=True)
class Recall(Effect):
    """Run the client block, keep nothing, and send Recalled."""

    seq: int


@dataclass(slots=True)
class Loss(Effect):
    """Run the head on the Output, and send the Gradient."""

    seq: int
    payload: bytes
    draft: bool
    fine: bytes = b""
    reference: bytes = b""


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
    """Add the gradient to the contribution of this number. With `steps`, step the own copy too."""

    number: int
    progress: float
    steps: bool = True


@dataclass(slots=True)
class Contribute(Effect):
    """Send the summed gradient in this message."""

    message: m.Contribution


@dataclass(slots=True)
class Undo(Effect):
    """Take back the own steps of these contributions."""

    numbers: list[int]


@dataclass(slots=True)
class Adopt(Effect):
    """Move to this shared block. Of those before, only `kept` may be needed again."""

    block: m.Block
    kept: tuple[BlockId, ...]


@dataclass(slots=True)
class GoBack(Effect):
    """Go back to a shared block that was kept."""

    block: BlockId


@dataclass(slots=True)
class Updates:
    """The micro-batches of one contribution."""

    base: int  # the oldest merge that one of them was computed against
    seqs: Ranges = field(default_factory=Ranges)
    merge: int | None = None  # that it joins, once a server has taken it


@dataclass(slots=True, frozen=True)
class Flight:
    version: int
    merges: int


class Client(Core):
    def __init__(
        self, name: str, train: Train, text: ledger.Account, held_out: int, model: str
    ) -> None:
        """Starts from `text`, an account of its snapshot with nothing in either block."""
        super().__init__()
        self.name, self.train, self.held_out, self.model = name, train, held_out, model
        self.account, self._rereads = text, text.rereads
        self.offer = Offer()  # the shell sets it before each Hello
        self._added_share = 0.0  # of the work left, when the session began
        self.generation = self.incarnation = self.version = 0
        self.session = 0  # what is computed for one may be sent in no other
        self.block: BlockId | None = None
        self.flights: dict[int, Flight] = {}
        self._kept: deque[BlockId] = deque(maxlen=m.BLOCKS_KEPT)
        self._gathered: dict[int, Flight] = {}  # gradients that wait for the next update
        self._unmerged: dict[int, Updates] = {}
        self._collects = 0
        self._todo = self._declined = self._retired = self._round = Ranges()
        self._credit = m.Credit(0, 0, 0)
        self._sent = 0
        self._wanted: int | None = None

    @property
    def merges(self) -> int:
        return self.block[1] if self.block else 0

    def take_up(self, text: ledger.Account, held_out: int) -> None:
        """Moves to a snapshot with more parts, between two sessions."""
        self._rereads, self.held_out = text.rereads, held_out

    def hello(self) -> m.Hello:
        return m.Hello(
            self.incarnation,
            self.block,
            tuple(self._kept),
            self.account.digest,
            self.account.per_epoch,
            self.held_out,
            self.model,
            rereads=self._rereads,
            generation=self.generation,
            offer=self.offer,
            takes_bare_results=True,
        )

    def receive(self, message: m.Message) -> list[Effect]:
        match message:
            case m.Output(seq, payload, draft) if seq in self.flights:
                self.emit(Loss(seq, payload, draft, message.fine, message.reference))
            case m.Result(seq, payload, merges) if seq in self.flights:
                self._take_result(seq, payload, merges)
            case m.Credit():
                self._take_credit(message)
            case m.Drop(seq, age) if seq in self.flights:
                self._send_again(seq, "server", "stale", age)
            case m.Declined():
                self._take_declined(message)
            case m.Collect(number):
                self._update()
                self._collects, held = number, self._unmerged.get(number)
                offer = m.Contribution(number, held.seqs if held else Ranges())
                self.emit(Contribute(offer) if held else Send(offer))
            case m.SendAgain(seq):
                can_send = self._has(seq) and seq not in self.flights
                self.emit(Recall(seq) if can_send else Send(m.Recalled(seq)))
            case m.Taken(number, merge) if held := self._unmerged.get(number):
                held.merge = merge
                self.log("contribute", merge=merge, seqs=held.seqs.edges, base=held.base)
            case m.Rejected(number, reason):
                self._update()
                self._discard([number], reason)
            case m.Block():
                self._adopt(message)
            case m.Welcome():
                self._begin_session(message)
        wanted = self._sent + len(self._todo)
        if wanted != self._wanted:
            self._wanted = wanted
            self.emit(Send(m.Want(wanted)))
        return self.take_effects()

    def disconnected(self) -> list[Effect]:
        """Ends the session, whether or not its connection is kept."""
        self.session += 1
        for seq in list(self.flights):
            self._send_again(seq, "client", "abandoned", 0)
        self._update()
        self._discard([n for n, held in self._unmerged.items() if not held.merge], "abandoned")
        self._undo(list(self._unmerged))
        return self.take_effects()

    def _begin_session(self, welcome: m.Welcome) -> None:
        self.generation, self.incarnation = welcome.generation, welcome.incarnation
        self._credit, self._sent, self._wanted, self._collects = m.Credit(0, 0, 0), 0, None, 0
        if welcome.block in self._kept and welcome.block is not None:
            self.block = welcome.block
            self.emit(GoBack(welcome.block))
        self.account = welcome.account
        self._round = self.offer.numbers & (welcome.round or Ranges())  # its own terms decide
        if welcome.round is None:
            self._todo = ledger.unsent(self.account, self.train.epochs)
        else:
            self._todo = ledger.unsent_in(self.account, self._round)
        self._added_share = len(self._todo - FIRST_TEXT) / max(1, len(self._todo))
        self._declined, self._retired = Ranges(), self.account.retired
        self.log("resume", checkpoint=welcome.checkpoint, merges=self.merges)
        if self._rereads.digests:
            self.log("withdraw", client=self.name, seqs=self._rereads.withdrawn.edges)

    def _has(self, seq: int) -> bool:
        if ledger.is_round(seq):
            return seq in self._round
        return self.account.has(seq, self.train.epochs) and seq not in self._rereads.withdrawn

    def _take_credit(self, credit: m.Credit) -> None:
        if credit.version != self._credit.version:
            self._update()
        self._credit = credit
        while self._sent < credit.total and self._todo.edges:
            seq = self._next()
            self._todo = self._todo.minus(seq)
            self._sent += 1
            self.flights[seq] = Flight(self.version, self.merges)
            self.emit(Forward(seq))

    def _next(self) -> int:
        """Picks the next micro-batch to send.

        Added text is mixed in evenly, since a model forgets what it has not seen lately.
        """
        edges = (self._todo - self._declined).edges or self._todo.edges
        added = edges[bisect_left(edges, ledger.ADDED_FROM) :]
        is_turn = added and len(Ranges(added)) >= self._added_share * len(self._todo)
        return added[0] if is_turn else edges[0]

    def _take_result(self, seq: int, payload: bytes, merges: int) -> None:
        flight, bound = self.flights[seq], self.train.bound
        if ledger.is_round(seq) and not payload:
            del self.flights[seq]
            self.emit(Forget(seq))
        elif not ledger.is_fresh(flight.version, self.version, bound):
            self._send_again(seq, "client", "stale", self.version - flight.version)
        elif not ledger.is_fresh(flight.merges, merges, bound):
            self._send_again(seq, "client", "stale", merges - flight.merges)
        else:
            self._gathered[seq] = self.flights.pop(seq)
            self.emit(Backward(seq, payload))
            # With K = 0 all gradients of one server version share an update, so that none ages.
            if bound:
                self._update()

    def _take_declined(self, declined: m.Declined) -> None:
        seq = declined.seq
        self._declined = self._declined.plus(seq)
        if seq in self.flights:
            self._send_again(seq, "server", "invalid", 0)
        if declined.retired:
            self._retired, self._todo = self._retired.plus(seq), self._todo.minus(seq)

    def _update(self) -> None:
        if not self._gathered:
            return
        flights, self._gathered, number = self._gathered, {}, self._collects + 1
        for seq, flight in flights.items():
            self._log("apply", seq, "client", computed_at=flight.version, applied_at=self.version)
        steps = self._has_version_to_spare()
        self.emit(Update(number, self._credit.progress, steps))
        self.version += steps
        base = min(flight.merges for flight in flights.values())
        held = self._unmerged.setdefault(number, Updates(base))
        held.base, held.seqs = min(held.base, base), held.seqs | Ranges.of(flights)

    def _has_version_to_spare(self) -> bool:
        """Tells whether one more step leaves the trips in flight enough versions for merges."""
        spare = self.train.bound - ledger.oldest_before_merge(self.train.bound)
        return all(self.version - flight.version < spare for flight in self.flights.values())

    def _send_again(self, seq: int, side: str, reason: str, age: int) -> None:
        del self.flights[seq]
        self._todo = self._todo.plus(seq)
        self.emit(Forget(seq))
        self._log("drop" if side == "client" else "resend", seq, side, reason=reason, age=age)

    def _adopt(self, block: m.Block) -> None:
        self._update()
        self.block, self.version = block.id, self.version + 1
        if block.keep:
            self._kept.append(block.id)
        merges = self.merges
        self._undo([n for n, held in self._unmerged.items() if held.merge and held.merge <= merges])
        self.emit(Adopt(block, tuple(self._kept)))
        self.log_block("adopt", block)

    def _discard(self, numbers: list[int], reason: str) -> None:
        for number in numbers:
            if held := self._unmerged.get(number):
                self.log("discard", reason=reason, seqs=held.seqs.edges)
                self._todo |= held.seqs - self._retired
                self._undo([number])
                self.version += 1

    def _undo(self, numbers: list[int]) -> None:
        for number in numbers:
            del self._unmerged[number]
        if numbers:
            self.emit(Undo(numbers))

    def _log(self, event: str, seq: int, side: str, **fields: object) -> None:
        self.log_trip(event, self.name, self.account.per_epoch, seq, side=side, **fields)
