"""One office's process: the real client core, in a shell that can be made to misbehave."""

from collections.abc import Callable
from random import Random

from msgspec.structs import replace

from simulator.answers import count_right
from simulator.connection import SILENCE_SECONDS, Connection
from simulator.generation import MODEL
from simulator.referee import Key, Referee, Shared, Symbol, Term, read, require
from simulator.scenario import TOKENS, OfficeSpec
from simulator.tier import Tier
from splitlap.lab.plan.clock import Process
from splitlap.protocol import client as c
from splitlap.protocol import messages as m
from splitlap.protocol.effects import Effect, Log, Send
from splitlap.protocol.ledger import Account, BlockId, all_numbers
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.rounds import Offer

MASK = bytes([2**TOKENS - 1])

PAUSE_SECONDS = 10
LOST = "other"  # the digest of what an office makes when it has lost its snapshot and a file


class Learner:
    """Does with each effect what the real learner does with tensors."""

    def __init__(self, spec: OfficeSpec, referee: Referee) -> None:
        self.spec, self.referee = spec, referee
        self.shared = self._scoring = Shared()
        self._kept: dict[BlockId, Shared] = {}
        self._version = self._scored = self._evaluation = 0  # the first counts every change
        self._order: m.Evaluate | None = None  # the last
        self._has_undone = False  # steps that a merge covers go in the same change as it comes
        self._tapes: dict[int, Term] = {}
        self._gradient: list[Term] = []
        self._unmerged: dict[int, dict[Key, Term]] = {}  # by contribution

    def carry_out(self, work: Effect | m.Message) -> m.Message | None:
        self._version += isinstance(work, c.Adopt | c.GoBack) or self._has_undone
        self._has_undone = isinstance(work, c.Undo)
        match work:
            case c.Forward(seq):
                self._tapes[seq] = Term((self.spec.name, seq), self._version, self.shared.merges)
                return m.Activation(seq, Symbol.of(self._tapes[seq], shared=self.shared))
            case c.Recall(seq):
                passage = Term((self.spec.name, seq), 0)
                return m.Recalled(seq, MASK, Symbol.of(passage, shared=self.shared))
            case c.Loss(seq, payload):
                weights = (0.5,) if self.spec.has_feedback and seq % 3 else ()
                return m.Gradient(seq, MASK, Symbol.of(self._answered(seq, payload)), weights)
            case c.Backward(seq, payload):
                self._gradient.append(self._answered(seq, payload))
                del self._tapes[seq]
            case c.Update(number, _, steps):
                self._update(number)
                self._version += steps
            case c.Forget(seq):
                del self._tapes[seq]
            case c.Contribute(message):
                return replace(message, payload=Symbol.of(*self._unmerged[message.number].values()))
            case c.Undo(numbers):
                for number in numbers:
                    del self._unmerged[number]
            case c.Adopt(block, kept):
                self._adopt(block, kept)
            case c.GoBack(block):
                self.shared = self._kept[block]
            case m.Evaluate():
                if not (self._order and work.goes_on_from(self._order)):
                    self._scored = 0
                    self._scoring = (
                        read(work.payload).shared if work.payload else self._kept[work.block]
                    )
                self._order, self._evaluation = work, work.number
                return self._score_next()
            case m.HeldOutOutput():
                self._scored += 1
                return self._score_next()
        return None

    def _score_next(self) -> m.Message:
        if self._scored < self.spec.held_out:
            payload = Symbol.of(shared=self._scoring)
            return m.HeldOutActivation(payload, self._evaluation, index=self._scored)
        return self._score()

    def _score(self) -> m.Score:
        spec, weights = self.spec, self._scoring
        score = m.Score(1 / (1 + weights.merges), TOKENS if spec.held_out else 0, self._evaluation)
        if not spec.chats:
            return score
        taught = [seq for office, seq in weights.keys if office == spec.name]
        marks = count_right(spec.answers, taught, spec.chats, len(taught) >= spec.per_epoch)
        return replace(score, marks=marks)

    def _adopt(self, block: m.Block, kept: tuple[BlockId, ...]) -> None:
        given = read(block.payload)
        follows = block.whole or given.before == self.shared
        require(follows, "saved", "{} added news to another block", self.spec.name)
        self.shared = self._kept[block.id] = given.shared
        self._kept = {each: self._kept[each] for each in (*kept, block.id)}
        twice = [key for own in self._unmerged.values() for key in own if key in self.shared.keys]
        require(not twice, "once", "{} is both in the shared block and on top of it", twice)

    def _answered(self, seq: int, payload: bytes) -> Term:
        term = self._tapes[seq]
        mine = self.referee.sees(self.spec.name, payload).terms == (term,)
        require(mine, "once", "{} got the answer to another attempt", term)
        return term

    def _update(self, number: int) -> None:
        for term in self._gradient:
            key = term.key
            repeat = key in self.shared.keys or any(key in own for own in self._unmerged.values())
            self.referee.applies("client", term, self._version, repeat)
            self._unmerged.setdefault(number, {})[key] = term
        self._gradient = []


class Office:
    def __init__(
        self,
        spec: OfficeSpec,
        node: str,
        tier: Tier,
        referee: Referee,
        rng: Random,
        refused: Callable[["Office", str], None],
    ) -> None:
        self.spec, self.node, self.tier, self.referee, self.rng = spec, node, tier, referee, rng
        self.process, self._refused = Process(tier.clock), refused
        self._take_up(referee.texts[spec.name])
        self.connection: Connection | None = None
        self.vice, self.vice_until = "", 0.0
        self._address = tier.servers[int(spec.name.rpartition("-")[2]) % len(tier.servers)]
        self._hello = self.core.hello()
        self._computed_at = 0.0
        self._stricken: Connection | None = None
        self.process.after(rng.uniform(0, 0.5), self._dial)

    def _take_up(self, text: Account) -> None:
        spec = self.spec
        self.core = c.Client(spec.name, self.referee.train, text, spec.held_out, MODEL)
        self.core.offer = Offer(spec.chats, spec.most_rounds)
        self.learner, self._text = Learner(spec, self.referee), text

    # Faults.

    def kill(self) -> None:
        self.process.alive = False
        if self.connection is not None:
            self.connection.sever()

    def pause(self, seconds: float) -> None:
        self.process.pause(seconds)
        if self.connection is not None and seconds > SILENCE_SECONDS:
            self.tier.process.after(SILENCE_SECONDS, self.connection.sever, 0)

    def dial_again_late(self) -> None:
        """An attempt that the office gave up long ago reaches a server now."""
        if ghost := self._connect(self.rng.choice(self.tier.servers)):
            ghost.send(ghost.up, self._hello)
            self.tier.process.after(self.rng.uniform(0, 2), ghost.sever)

    # The connection.

    def receive(self, connection: Connection, message: m.Message) -> None:
        if connection is not self.connection:
            return
        connection.unread |= self._has_vice("never_read")
        match message:
            case m.Evaluate() | m.HeldOutOutput():
                self._compute(message, connection)
            case m.Welcome(generation) if generation < self.core.generation:
                self._hang_up(connection)
            case m.Redirect(address):
                self._address = address
                self._hang_up(connection)
            case m.Regroup():
                self._carry_out(self.core.disconnected(), connection)
                connection.send(connection.up, message)
                self._say_hello(connection)
                self.referee.counts["kept connection"] += 1
            case m.Paused():
                self._hang_up(connection, PAUSE_SECONDS)
            case m.OtherText(account):
                self._hang_up(connection)
                epochs, old = self.referee.train.epochs, account.rereads
                every = all_numbers(account.per_epoch, old.added, epochs)
                self._take_up(self.referee.rereads(self.spec.name, account, every, self.rng))
            case m.Refused(reason):
                self.kill()
                self._refused(self, reason)
            case _:
                self._carry_out(self.core.receive(message), connection)
        if isinstance(message, m.Saved):
            self.referee.is_told(self.spec.name, message.checkpoint, message.account)
        elif isinstance(message, m.Welcome) and connection is self.connection:
            self.referee.is_welcomed(
                self.spec.name, message.generation, message.checkpoint, message.account
            )

    def closed(self, connection: Connection, pause: float = 0) -> None:
        if connection is self.connection:
            self.connection = None
            self._carry_out(self.core.disconnected(), connection)
            self.process.after(pause + self.rng.uniform(0, 0.5), self._dial)

    def _hang_up(self, connection: Connection, pause: float = 0) -> None:
        connection.hang_up(connection.up, flush=False)
        self.closed(connection, pause)

    def _dial(self) -> None:
        self.connection = self._connect(self._address)
        if self.connection is None:
            self._address = self.rng.choice(self.tier.servers)
            self.process.after(self.rng.uniform(0.2, 1), self._dial)
        else:
            self._say_hello(self.connection)

    def _say_hello(self, connection: Connection) -> None:
        self._stricken = None
        is_lost, seconds = self._text.digest == LOST, 3 * self.spec.compute
        hello = replace(self.core.hello(), may_reread=is_lost, compute_seconds=seconds)
        hello = replace(hello, texts=m.Texts(chat_batches=min(1, self.spec.chats)))
        hello = replace(
            hello, has_feedback=self.spec.has_feedback, chats=Ranges.below(self.spec.chats)
        )
        connection.send(connection.up, hello)
        if self.rng.random() < 0.5:
            self._hello = hello

    def _connect(self, address: str) -> Connection | None:
        server = self.tier.answering(address)
        if server is None:
            return None
        connection = Connection(
            self.spec,
            self.tier.scenario.costs,
            self.rng,
            self,
            server,
            self.tier.processes[address].process,
        )
        server.accept(connection)
        return connection

    # Effects.

    def _carry_out(self, effects: list[Effect], connection: Connection) -> None:
        for effect in effects:
            if isinstance(effect, Log):
                self.referee.record(self.node, self.core.generation, effect)
            elif isinstance(effect, Send):
                self._send(connection, effect.message)
            else:
                self._compute(effect, connection)

    def _compute(self, work: Effect | m.Message, connection: Connection) -> None:
        if isinstance(work, c.Forward):
            gone = work.seq in self._text.rereads.withdrawn
            require(not gone, "complete", "{} sent {}, which it withdrew", self.spec.name, work.seq)
        message = self.learner.carry_out(work)
        if message is not None or isinstance(work, c.Backward):
            self._computed_at = max(self._computed_at, self.tier.clock.now) + self.spec.compute
        if message is not None:
            self.process.at(
                self._computed_at, self._send_in, self.core.session, connection, message
            )

    def _send_in(self, session: int, connection: Connection, message: m.Message) -> None:
        if session == self.core.session:
            self._send(connection, message)

    def _send(self, connection: Connection, message: m.Message) -> None:
        if self._has_vice("hoard"):
            self._stricken = connection
        if connection is not self.connection or connection is self._stricken:
            return
        if self._has_vice("skip_scoring") and isinstance(message, m.HeldOutActivation):
            return
        if self._has_vice("skip_contribution") and isinstance(message, m.Contribution):
            return
        if isinstance(message, m.Activation | m.Gradient) and (
            self._has_vice("poison")
            or self.spec.overflows.get(message.seq) == type(message).__name__
        ):
            self.referee.spoilt.add((self.spec.name, message.seq))
            message = replace(message, payload=Symbol.of(*read(message.payload).terms, sound=False))
        if isinstance(message, m.Contribution):
            bad = [seq for seq in message.seqs if self.spec.overflows.get(seq) == "Contribution"]
            self.referee.spoilt.update((self.spec.name, seq) for seq in bad)
            message = replace(message, overflowed=Ranges.of(bad))
        if self._has_vice("forge") and isinstance(message, m.Contribution) and message.payload:
            message = self._forged(message)
        connection.send(connection.up, message)
        if self._has_vice("repeat") and self.rng.random() < 0.2:
            self._repeat(connection, message)

    def _repeat(self, connection: Connection, message: m.Message) -> None:
        connection.send(connection.up, message)
        if isinstance(message, m.Contribution):
            session = self.core.session

            def unless_over() -> None:
                if session == self.core.session:
                    connection.send(connection.up, message)

            self.process.after(self.rng.uniform(0, 10), unless_over)

    def _forged(self, offer: m.Contribution) -> m.Contribution:
        """Claims a micro-batch that was merged before, or one that no server has seen."""
        seq = next(iter(self.core.account.saved), self.spec.per_epoch * self.referee.train.epochs)
        extra = Term((self.spec.name, seq), 0, self.learner.shared.merges)
        payload = Symbol.of(*read(offer.payload).terms, extra)
        return replace(offer, seqs=offer.seqs.plus(seq), payload=payload)

    def _has_vice(self, vice: str) -> bool:
        return self.vice == vice and self.tier.clock.now < self.vice_until
