"""One office's process: the real client core, in a shell that can be made to misbehave."""

from collections.abc import Callable
from random import Random

from msgspec.structs import replace

from splitlap.lab.simulator.clock import Process
from splitlap.lab.simulator.connection import SILENCE_SECONDS, Connection
from splitlap.lab.simulator.generation import MODEL
from splitlap.lab.simulator.learner import Learner
from splitlap.lab.simulator.referee import Referee
from splitlap.lab.simulator.scenario import OfficeSpec
from splitlap.lab.simulator.symbols import Symbol, Term, read
from splitlap.lab.simulator.tier import Tier
from splitlap.protocol import client as c
from splitlap.protocol import messages as m
from splitlap.protocol.effects import Effect, Log, Send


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
        train = tier.scenario.job.train
        self.core = c.Client(spec.name, train, "digest", spec.per_epoch, spec.held_out, MODEL)
        self.learner = Learner(spec, referee)
        self.connection: Connection | None = None
        self.vice, self.vice_until = "", 0.0
        self._address = tier.servers[int(spec.name.rpartition("-")[2]) % len(tier.servers)]
        self._hello = self.core.hello()
        self._computed_at = 0.0
        self._stricken: Connection | None = None
        self.process.after(rng.uniform(0, 0.5), self._dial)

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
            case m.Refused(reason):
                self.kill()
                self._refused(self, reason)
            case _:
                self._carry_out(self.core.receive(message), connection)
        if isinstance(message, m.Welcome | m.Saved) and connection is self.connection:
            self.referee.is_told(
                self.spec.name, message.checkpoint, message.account, self.learner.shared
            )
            self.learner.check_weights()

    def closed(self, connection: Connection) -> None:
        if connection is self.connection:
            self.connection = None
            self._carry_out(self.core.disconnected(), connection)
            self.process.after(self.rng.uniform(0, 0.5), self._dial)

    def _hang_up(self, connection: Connection) -> None:
        connection.hang_up(connection.up, flush=False)
        self.closed(connection)

    def _dial(self) -> None:
        self.connection = self._connect(self._address)
        if self.connection is None:
            self._address = self.rng.choice(self.tier.servers)
            self.process.after(self.rng.uniform(0.2, 1), self._dial)
            return
        hello = self.core.hello()
        self.connection.send(self.connection.up, hello)
        if self.rng.random() < 0.5:
            self._hello = hello

    def _connect(self, address: str) -> Connection | None:
        server = self.tier.answering(address)
        if server is None:
            return None
        connection = Connection(self.spec, self.tier.scenario.costs, self.rng, self, server)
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
        message = self.learner.carry_out(work)
        if message is not None or isinstance(work, c.Backward):
            self._computed_at = max(self._computed_at, self.tier.clock.now) + self.spec.compute
        if message is not None:
            self.process.at(self._computed_at, self._send, connection, message)

    def _send(self, connection: Connection, message: m.Message) -> None:
        if self._has_vice("hoard"):
            self._stricken = connection
        if connection is not self.connection or connection is self._stricken:
            return
        if self._has_vice("skip_scoring") and isinstance(message, m.HeldOutActivation):
            return
        if self._has_vice("skip_contribution") and isinstance(message, m.Contribution):
            return
        if self._has_vice("poison") and isinstance(message, m.Activation | m.Gradient):
            message = replace(message, payload=Symbol.of(*read(message.payload).terms, sound=False))
        if self._has_vice("forge") and isinstance(message, m.Contribution) and message.steps:
            message = self._forged(message)
        connection.send(connection.up, message)
        if self._has_vice("repeat") and self.rng.random() < 0.2:
            self._repeat(connection, message)

    def _repeat(self, connection: Connection, message: m.Message) -> None:
        connection.send(connection.up, message)
        if isinstance(message, m.Contribution):
            self.process.after(self.rng.uniform(0, 10), connection.send, connection.up, message)

    def _forged(self, offer: m.Contribution) -> m.Contribution:
        """Claims a micro-batch that was merged before, or one that no server has seen."""
        seq = next(iter(self.core.account.saved), self.referee.work[self.spec.name])
        extra = Term((self.spec.name, seq), 0, self.learner.shared.merges)
        payload = Symbol.of(*read(offer.payload).terms, extra)
        return replace(offer, seqs=offer.seqs.plus(seq), payload=payload)

    def _has_vice(self, vice: str) -> bool:
        return self.vice == vice and self.tier.clock.now < self.vice_until
