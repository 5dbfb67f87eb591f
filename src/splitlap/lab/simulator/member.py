"""One server's part in one generation: the real shard, with the server block as symbols."""

from collections.abc import Callable
from functools import partial
from itertools import count
from random import Random

from msgspec.structs import replace

from splitlap.lab.simulator.clock import Poller, Process
from splitlap.lab.simulator.connection import Connection
from splitlap.lab.simulator.referee import Referee, require
from splitlap.lab.simulator.replicas import Replicas
from splitlap.lab.simulator.symbols import Symbol, Term, read
from splitlap.protocol import messages as m
from splitlap.protocol import shard_effects as s
from splitlap.protocol import tier_messages as t
from splitlap.protocol.effects import Effect, Log, Send
from splitlap.protocol.pipeline import Outcome, Pass
from splitlap.protocol.shard import Shard
from splitlap.protocol.status import ServerLoad

Task = Pass | s.HeldOutPass


class Member:
    def __init__(
        self,
        name: str,
        generation: int,
        replicas: Replicas,
        referee: Referee,
        rng: Random,
        to_leader: Callable[[t.ToLeaderMessage], None],
    ) -> None:
        self.name, self.generation, self.replicas = name, generation, replicas
        self.referee, self.rng, self.to_leader = referee, rng, to_leader
        self.clock, self.scenario, start = referee.clock, referee.scenario, replicas.start
        self.process = Process(self.clock)
        job, costs, block = self.scenario.job, self.scenario.costs, Symbol.of(checkpoint=start)
        addresses = {server: server for server in replicas.servers}
        self.shard = Shard(job, costs, generation, start.record, block, addresses)
        self.poller = Poller(self.process, rng.choice([1e-4, 2e-3]), self._poll)
        self.slowdown = 1.0
        self.links: dict[Connection, int] = {}
        self._connections: dict[int, Connection] = {}
        self._numbers = count()
        self._open_version = self._newest_weights = start.record.version
        self._saved = self._scored = start
        self._computed_at: dict[object, int] = {}
        self._gradient: list[Term] = []
        self._merge: list[Term] = []
        self._has_cut = False
        self._collected: t.Collected | None = None
        self._accepted: set[tuple[str, int, int]] = set()
        self._unflushed: dict[int, int] = {}
        self._asked: dict[int, int] = {}  # the checkpoint whose contribution is on its way
        self._busy_seconds = 0.0
        self.process.after(1, self._report)

    def accept(self, connection: Connection) -> None:
        link = self.links[connection] = next(self._numbers)
        self._connections[link] = connection

    def receive(self, connection: Connection, message: m.Message) -> None:
        link = self.links[connection]
        if isinstance(message, m.Contribution) and self._asked.get(link) == message.checkpoint:
            del self._asked[link]
        self.shard.from_client(link, connection.spec.name, message, self.clock.now)
        self.poller.soon()

    def closed(self, connection: Connection) -> None:
        self.shard.disconnected(self._forget(connection))
        self.poller.soon()

    def from_leader(self, message: t.ToShardMessage) -> None:
        if isinstance(message, t.Committed):
            known = message.checkpoint in self.referee.committed
            require(known, "saved", "uncommitted checkpoint {} was announced", message.checkpoint)
            self._saved, self._has_cut = self.referee.committed[message.checkpoint], False
        elif isinstance(message, t.StartEvaluation):
            self._scored = self._saved
        self.shard.from_leader(message, self.clock.now)
        self.poller.soon()

    def kill(self) -> None:
        self.process.alive = False
        for connection in self.links:
            connection.sever()

    def close(self) -> None:
        """The generation is over. Everything accepted must have its ending, and no byte be held."""
        if not self.process.alive:
            return
        shard, self.process.alive = self.shard, False
        for effect in shard.shut_down():
            if isinstance(effect, Log):
                self._log(effect)
        require(not self._accepted, "accepted", "{} disappeared", self._accepted)
        for connection, link in self.links.items():
            connection.hang_up(connection.down, flush=False)
            shard.disconnected(link)
        for task in shard.running:
            work = task.trips if isinstance(task, Pass) else task.requests
            shard.pass_finished(task, [Outcome() for _ in work], self.clock.now)
        require(not shard.budget.held, "accepted", "{} bytes were never freed", shard.budget.held)

    def _poll(self) -> float | None:
        for effect in self.shard.poll(self.clock.now):
            self._carry_out(effect)
        trips = len(self._accepted) + sum(self._unflushed.values())
        costs, budget = self.scenario.costs, self.shard.budget
        held = trips * costs.trip_bytes + len(self._asked) * costs.contribution_bytes
        within = held <= budget.held <= budget.total
        require(
            within, "accepted", "{} bytes held, {} booked, of {}", held, budget.held, budget.total
        )
        return self.shard.wake_at

    def _carry_out(self, effect: Effect) -> None:
        match effect:
            case Log():
                self._log(effect)
            case s.ToClient(link, message, report_flush) if link in self._connections:
                connection = self._connections[link]
                if isinstance(message, m.Collect):
                    self._asked[link] = message.checkpoint
                self._unflushed[link] = self._unflushed.get(link, 0) + report_flush
                flushed = partial(self._flushed, link) if report_flush else None
                connection.send(connection.down, message, flushed)
            case Send(message):
                self.to_leader(message)  # type: ignore[arg-type]
            case Pass():
                self._run(effect)
            case s.Accumulate(_, trips):
                require(trips == len(self._gradient), "once", "a sum joined without its pass")
                self.replicas.accumulate(self._gradient, self._open_version)
                self._gradient = []
            case s.Step(close):
                self._open_version += 1
                stepped = partial(self._stepped, close.cut is not None)
                self.replicas.step(self._open_version, close, self.process, stepped)
            case s.HeldOutPass(requests):
                merges = {read(payload).checkpoint.merges for _, payload in requests}
                require(
                    merges == {self._scored.merges}, "saved", "two checkpoints' halves were scored"
                )
                self._compute(effect, [Outcome(Symbol.of()) for _ in requests], [])
            case s.Fold(offer):
                self._merge += read(offer.payload).terms
            case s.Deliver(collected):
                self._collected = replace(collected, partial_merge=Symbol.of(*self._merge))
                self._merge = []
                self._deliver()
            case s.HangUp(link, _, last_words) if link in self._connections:
                connection = self._connections[link]
                self._forget(connection)
                if last_words is not None:
                    connection.send(connection.down, last_words)
                connection.hang_up(connection.down, flush=last_words is not None)
                self.shard.disconnected(link)

    def _log(self, log: Log) -> None:
        self.referee.record(self.name, self.generation, log)
        if log.event in ("accept", "apply", "replay", "drop"):
            key = (log.fields["client"], log.fields["epoch"], log.fields["index"])
            paired = (key in self._accepted) != (log.event == "accept")
            require(paired, "accepted", "{} of {} out of turn", log.event, key)
            self._accepted ^= {key}

    def _run(self, task: Pass) -> None:
        train, costs = self.scenario.job.train, self.scenario.costs
        stashed = 0 if train.correction == "refresh" else train.bound
        held = task.version - self._newest_weights + stashed >= -1 and (
            task.version <= self._newest_weights
        )
        require(held, "fresh", "a pass wants weights {} that the server lacks", task.version)
        outcomes, terms = [], []
        for trip in task.trips:
            given = read(trip.gradient if task.kind == "backward" else trip.activation)
            outcome = Outcome(Symbol.of(*given.terms), given.sound)
            if task.kind == "backward":
                require(trip.draft == task.trips[0].draft, "fresh", "a pass mixes two heads")
                terms.append(Term(given.terms[0].key, self._computed_at[trip]))
            else:
                self._computed_at[trip] = task.version
                if costs.pass_size == 1 and task.spare_bytes >= 3 * costs.trip_bytes:
                    outcome.graph, outcome.graph_bytes = "graph", 3 * costs.trip_bytes
                else:
                    outcome.draft = self.scenario.drafts
            outcomes.append(outcome)
        self._compute(task, outcomes, terms)

    def _compute(self, task: Task, outcomes: list[Outcome], gradient: list[Term]) -> None:
        seconds = len(outcomes) * self._pace() * self.rng.uniform(0.5, 1.5)
        self._busy_seconds += seconds / self.scenario.costs.lanes
        self.process.after(seconds, self._pass_finished, task, outcomes, gradient)

    def _pass_finished(self, task: Task, outcomes: list[Outcome], gradient: list[Term]) -> None:
        self._gradient = gradient
        self.shard.set_pace(2 * self._pace() / self.scenario.costs.lanes)
        self.shard.pass_finished(task, outcomes, self.clock.now)
        self.poller.now()

    def _stepped(self, cut: bool) -> None:
        self._newest_weights += 1
        self._has_cut |= cut
        self.shard.stepped()
        self.poller.now()
        self._deliver()

    def _deliver(self) -> None:
        if self._has_cut and self._collected is not None:
            self.process.after(self.rng.uniform(0, 0.05), self.to_leader, self._collected)
            self._collected = None

    def _flushed(self, link: int) -> None:
        if link in self._connections:
            self._unflushed[link] -= 1
            self.shard.flushed(link)
            self.poller.soon()

    def _forget(self, connection: Connection) -> int:
        link = self.links.pop(connection)
        del self._connections[link]
        self._unflushed.pop(link, None)
        self._asked.pop(link, None)
        return link

    def _pace(self) -> float:
        return self.scenario.server_compute * self.slowdown

    def _report(self) -> None:
        busy = min(1, self._busy_seconds)
        self._busy_seconds -= busy
        load = ServerLoad(busy_share=busy, seconds_per_micro_batch=2 * self._pace())
        self.to_leader(self.shard.report(load))
        self.process.after(1, self._report)
