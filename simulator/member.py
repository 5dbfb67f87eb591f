"""One server's part in one generation: the real shard, with the server block as symbols."""

from collections import defaultdict, deque
from collections.abc import Callable, Mapping
from dataclasses import replace
from functools import partial
from itertools import count
from math import inf
from random import Random
from typing import Any

from simulator.connection import Connection
from simulator.links import Network
from simulator.loans import Loans
from simulator.referee import (
    Checkpoint,
    Key,
    Referee,
    Shared,
    Symbol,
    Term,
    read,
    require,
)
from splitlap.lab.plan.clock import Poller, Process
from splitlap.protocol import messages as m
from splitlap.protocol import tier_messages as t
from splitlap.protocol.effects import Effect, Log, Send
from splitlap.protocol.failover_messages import SILENCE_SECONDS
from splitlap.protocol.ledger import BlockId, Record, is_round
from splitlap.protocol.loans import Settlement
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.salvage import Gatherings, Keeping, Unsaved
from splitlap.protocol.shard import effects as s
from splitlap.protocol.shard.borrowing import ToLender
from splitlap.protocol.shard.conduct import OVERFLOW
from splitlap.protocol.shard.core import Shard
from splitlap.protocol.shard.kept import Kept
from splitlap.protocol.shard.lending import GuestPass, ToHome
from splitlap.protocol.shard.pipeline import Outcome, Pass
from splitlap.protocol.status import ServerLoad
from splitlap.protocol.tier_messages import Close

Task = Pass | s.HeldOutPass
AtMerge = Callable[[Record], Checkpoint]  # joins a record with both blocks
NEWS_A_BLOCK = 4


def fixed(salvage: Checkpoint) -> AtMerge:
    return lambda record: replace(salvage, record=record)


class Replicas:
    """Both blocks of one generation as symbols, and the step that its servers take together."""

    def __init__(self, servers: list[str], start: Checkpoint, referee: Referee, network: Network):
        self.servers, self.start, self.referee, self.network = servers, start, referee, network
        self.members: dict[str, Member] = {}
        self.settlements: dict[tuple[int, str], dict[str, Settlement]] = {}  # by step and home
        self.on_failure: dict[Process, Callable[[], None]] = {}  # for each member
        self.shared = {start.merges: Shared(start.client, start.merges)}
        self.at_barrier = start.server, self.shared[start.merges]
        self._folded: defaultdict[int, list[Term]] = defaultdict(list)  # by merge
        self._weights = list(start.server)
        self._lengths: dict[int, int] = {}  # of that list, by merge
        self._taken = set(start.server)  # with the sums that wait for a step
        self.lent: dict[Key, int] = {}  # whose lenders add them, as that version is settled
        self._sums: defaultdict[int, list[Key]] = defaultdict(list)
        self._arrived: defaultdict[int, list[tuple[Process, Callable[[], None]]]] = defaultdict(
            list
        )
        self.must_be_saved = False  # the start, since it follows a failure
        self._done_at = 0.0
        self._gathered_at = start.record.version
        self._missed: dict[int, int] = {}  # by the moments that were last gathered, for each merge

    def accumulate(self, gradient: list[Term], version: int) -> None:
        for term in gradient:
            self.referee.applies("server", term, version, term.key in self._taken)
            self._taken.add(term.key)
            self._sums[version].append(term.key)

    def at_merge(self, merge: int, record: Record) -> Checkpoint:
        """Joins a record with both blocks as they were after that merge."""
        server = frozenset(self._weights[: self._lengths[merge]])
        return Checkpoint(record, server, self.shared[merge].keys, merge, self._missed[merge])

    def fold(self, terms: tuple[Term, ...], merge: int) -> None:
        repeats = [term.key for term in terms if is_round(term.key[1])]
        require(not repeats, "private", "a round's {} joined the shared block", repeats)
        self._folded[merge] += terms

    def waive(self, keys: list[Key], merge: int) -> None:
        """The shared block owes a round's trips nothing, so it has them with their server half."""
        are_excused = all(is_round(x[1]) and (x in self._taken or x in self.lent) for x in keys)
        require(are_excused, "complete", "the client halves of {} were waived", keys)
        self._folded[merge] += [Term(key, 0, merge - 1) for key in keys]

    def step(
        self,
        version: int,
        close: Close,
        keeping: Keeping | None,
        process: Process,
        then: Callable[[], None],
    ) -> None:
        self._arrived[version].append((process, then))
        if len(self._arrived[version]) < len(self.servers):
            return
        cut = self.network.seconds_cut(self.servers)
        is_unsettled = close.settles and not all(x.process.alive for x in self.members.values())
        if cut > SILENCE_SECONDS or self._done_at == inf or is_unsettled:
            self._done_at = inf
            for each, fail in self.on_failure.items():
                each.after(SILENCE_SECONDS, fail)
            return
        gathers = bool(keeping and keeping.gathers)
        named = {home: self.settlements.pop((version, home)) for home in self.servers}
        for name, member in self.members.items() if close.settles else ():
            member.loans.settle({home: named[home][name] for home in named}, version - 1)
        self.lent = {key: joined for key, joined in self.lent.items() if joined >= version}
        keys = self._sums.pop(version - 1, [])
        self.referee.steps(len(keys), close.batch)
        self._weights += keys
        if close.merge:
            base = self.shared[next(reversed(self.shared))]
            merged = self.referee.merges(base, self._folded.pop(base.merges + 1, []))
            self.shared[merged.merges], self._lengths[merged.merges] = merged, len(self._weights)
            behind = 0 if keeping and keeping.awaits_moments else version - self._gathered_at
            self._missed[merged.merges] = self.start.missed + behind
            self._gathered_at = version if gathers else self._gathered_at
            if close.barrier is not None:
                require(gathers, "saved", "a cut lacks the optimizers' state")
                self.at_barrier = frozenset(self._weights), merged
        # Gradients and changes cross in 16 bits, and both moments, if they are gathered, in 32.
        scenario, others = self.referee.scenario, 1 - 1 / len(self.servers)
        sent = scenario.block_bytes * others * (3 if gathers else 1)
        began = max(self._done_at, process.clock.now + cut) + sent / scenario.tier_rate
        began += scenario.step_compute * max(each.slowdown for each in self.members.values())
        for each, action in self._arrived.pop(version):
            done_at = began + scenario.tier_delay * self.network.rng.uniform(2, 10)
            self._done_at = max(self._done_at, done_at)
            each.at(done_at, action)


class Member:
    def __init__(
        self,
        name: str,
        generation: int,
        replicas: Replicas,
        referee: Referee,
        rng: Random,
        to_leader: Callable[[t.ToLeaderMessage], None],
        anchors: Kept,
        saved: Checkpoint,
        news: Mapping[BlockId, m.Block],
    ) -> None:
        self.name, self.generation, self.replicas = name, generation, replicas
        self.referee, self.rng, self.to_leader = referee, rng, to_leader
        self.clock, self.scenario, start = referee.clock, referee.scenario, replicas.start
        self.process = Process(self.clock)
        job = self.scenario.job
        costs = replace(self.scenario.costs, checkpoint_bytes=self.scenario.checkpoint_bytes)
        block = Symbol.of(shared=replicas.shared[start.merges], size=NEWS_A_BLOCK)
        addresses = {server: server for server in replicas.servers}
        self.shard = Shard(job, costs, generation, start.record, block, addresses, anchors)
        self.poller = Poller(self.process, rng.choice([1e-4, 2e-3]), self._poll)
        self.slowdown = 1.0
        salvage = None if start is saved else fixed(start)
        self.unsaved = Unsaved((generation,), len(replicas.servers), start.record, salvage)
        if salvage:
            block = Symbol.of(shared=Shared(saved.client, saved.merges), size=NEWS_A_BLOCK)
            self.shard.feed.go_on(m.Block(saved.record.block, block, True, keep=True), news)
        self._gatherings = Gatherings(job.train, start.record, len(replicas.servers))
        self._keepings: deque[Keeping] = deque()  # of the merges under way
        self.links: dict[Connection, int] = {}
        self._connections: dict[int, Connection] = {}
        self._numbers = count()
        self._open_version = self._newest_weights = start.record.version
        self._saved = saved
        self._scored = self._merges_at_barrier = self._merges_closed = start.merges
        self._computed_at: dict[object, int] = {}
        self._closes = 0  # as they are read, which may be a poll before they are carried out
        self._output_in: dict[Key, int] = {}
        self._at_office: dict[Key, int] = {}  # versions from the last Output to its Gradient
        self.last_pass: tuple[list[Term], int] = [], 0  # its gradient, and the version it is on
        self._last_anchor: s.AnchorPass | None = None
        self.loans, replicas.members[name] = Loans(self), self
        self._open_merge, self._newest_merge = start.merges + 1, start.merges
        self._accepted: set[tuple[str, int, int]] = set()
        self._unflushed: dict[int, int] = {}
        self._asked: dict[int, int] = {}  # the contribution that is on its way
        self._busy_seconds = 0.0
        self.process.after(1, self._report)

    def accept(self, connection: Connection) -> None:
        link = self.links[connection] = next(self._numbers)
        self._connections[link] = connection

    def receive(self, connection: Connection, message: m.Message) -> None:
        link = self.links[connection]
        if isinstance(message, m.Contribution) and self._asked.get(link) == message.number:
            del self._asked[link]
        key = (connection.spec.name, message.seq) if isinstance(message, m.Gradient) else None
        if key in self._output_in:
            self._at_office[key] = self._closes - self._output_in.pop(key)
        if isinstance(message, m.Activation) and (used := read(message.payload).shared).merges:
            ours = self.replicas.shared.get(used.merges) == used
            require(ours, "saved", "{} trains on another shared block", connection.spec.name)
        self.shard.from_client(link, connection.spec.name, message, self.clock.now)
        self.poller.soon()

    def closed(self, connection: Connection) -> None:
        self.shard.disconnected(self._forget(connection))
        self.poller.soon()

    def let_offices_go(self) -> None:
        for connection in list(self.links):
            connection.hang_up(connection.down, flush=False)
            self.closed(connection)

    def from_leader(self, message: t.ToShardMessage) -> None:
        if isinstance(message, t.Merged):
            self._confirm(self.unsaved.told(message))
            return
        if isinstance(message, t.Committed):
            self.unsaved.committed()
            known = message.checkpoint in self.referee.committed
            require(known, "saved", "uncommitted checkpoint {} was announced", message.checkpoint)
            self._saved = self.referee.committed[message.checkpoint]
        elif isinstance(message, t.StartEvaluation) and message.latecomers:
            first = self.referee.committed[message.kept]
            self._scored = first.merges
            self.shard.start_scoring(message, Symbol.of(shared=Shared(first.client, first.merges)))
            self.poller.soon()
            return
        elif isinstance(message, t.StartEvaluation):
            self._scored = self._merges_at_barrier if message.is_ahead else self._saved.merges
        elif isinstance(message, t.Close):
            self._closes += 1
            self._merges_closed += message.merge
            if message.barrier is not None:
                self._merges_at_barrier = self._merges_closed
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
        for link in self.links.values():
            shard.disconnected(link)
        shard.borrowing.follow(t.Borrow())
        shard.lending.settled(dict.fromkeys(shard.addresses, Settlement({}, frozenset(), 2**63)))
        for task in shard.running:
            if isinstance(task, GuestPass):
                shard.guest_finished(task, [], None)
                continue
            if isinstance(task, s.AnchorPass | s.TargetPass):
                continue
            work = task.trips if isinstance(task, Pass) else task.requests
            shard.pass_finished(task, [Outcome() for _ in work], self.clock.now)
        unfreed = shard.budget.held - shard.anchors.held_bytes
        require(not unfreed, "accepted", "{} bytes were never freed", unfreed)

    def _poll(self) -> float | None:
        for effect in self.shard.poll(self.clock.now):
            self._carry_out(effect)
        anchors = len(self.shard.anchors.kept)
        trips = len(self._accepted) + sum(self._unflushed.values()) + anchors
        costs, budget = self.scenario.costs, self.shard.budget
        used = trips * costs.trip_bytes + len(self._asked) * costs.contribution_bytes
        within = used <= budget.held <= budget.total
        require(
            within, "accepted", "{} bytes held, {} reserved, of {}", used, budget.held, budget.total
        )
        return self.shard.wake_at

    def _carry_out(self, effect: Effect) -> None:
        match effect:
            case Log():
                self._log(effect)
            case s.ToClient(link, message, report_flush) if link in self._connections:
                connection = self._connections[link]
                if isinstance(message, m.Welcome) and self.replicas.must_be_saved:
                    saved = self.referee.committed[message.checkpoint].record.version
                    is_saved = saved >= self.replicas.start.record.version
                    require(is_saved, "saved", "an office resumed from unsaved work after a crash")
                elif isinstance(message, m.Collect):
                    self._asked[link] = message.number
                elif isinstance(message, m.Output):
                    self._output_in[connection.spec.name, message.seq] = self._closes
                elif isinstance(message, m.Drop):
                    away = self._at_office[connection.spec.name, message.seq]
                    late = away > self.scenario.job.train.bound
                    require(late, "accepted", "{} aged in the server's own hands", message)
                self._unflushed[link] = self._unflushed.get(link, 0) + report_flush
                flushed = partial(self._flushed, link) if report_flush else None
                connection.send(connection.down, message, flushed)
            case Send(message):
                self.to_leader(message)  # type: ignore[arg-type]
            case Pass():
                self._compute(effect, *self._results_of(effect))
            case ToLender(_, _, work):
                self.loans.send(effect, *self._results_of(replace(work, spare_bytes=0)))
            case GuestPass():
                self.loans.run(effect)
            case ToHome():
                self.loans.answer(effect)
            case s.Accumulate(_, trips):
                (gradient, version), self.last_pass = self.last_pass, ([], 0)
                require(trips == len(gradient), "once", "a sum joined without its pass")
                lag, train = self._open_version - version, self.scenario.job.train
                within = lag <= train.lag_bound or not train.refreshes
                require(within, "fresh", "{} joined with a lag of {}", gradient, lag)
                if effect.is_lent:
                    self.replicas.lent |= {term.key: self._open_version for term in gradient}
                else:
                    self.replicas.accumulate(gradient, self._open_version)
            case s.TargetPass(_, _, version):
                is_kept = version in self.shard.versions_in_use()
                require(is_kept, "fresh", "a target wants weights {} that are gone", version)
                self.occupy(1, self._target_finished, effect)
            case s.AnchorPass(_, _, version):
                require(version <= self._newest_weights, "fresh", "an anchor ran before a step")
                self.occupy(2, self._anchor_finished, effect)
            case s.JoinAnchor():
                self._check_anchor()
            case s.Step(close):
                self._open_version += 1
                self._open_merge += close.merge
                if keeping := self._gatherings.close(close):
                    self._keepings.append(keeping)
                stepped = partial(self._stepped, close)
                self.replicas.settlements[self._open_version, self.name] = effect.settlements
                self.replicas.step(self._open_version, close, keeping, self.process, stepped)
            case s.HeldOutPass(requests):
                merges = {read(payload).shared.merges for _, payload in requests}
                require(merges == {self._scored}, "saved", "two checkpoints' halves were scored")
                self._compute(effect, [Outcome(Symbol.of()) for _ in requests], [])
            case s.Fold(_, offer):
                self.replicas.fold(read(offer.payload).terms, self._open_merge)
            case s.HangUp(link, _, last_words) if link in self._connections:
                connection = self._connections[link]
                self._forget(connection)
                if last_words is not None:
                    connection.send(connection.down, last_words)
                connection.hang_up(connection.down, flush=last_words is not None)
                self.shard.disconnected(link)

    def _log(self, log: Log) -> None:
        self.referee.record(self.name, self.generation, log)
        if log.event == "waive":
            keys = [(log.fields["client"], seq) for seq in Ranges(log.fields["seqs"])]
            self.replicas.waive(keys, self._open_merge)
        if log.event in ("accept", "apply", "replay", "drop"):
            key = (log.fields["client"], log.fields["epoch"], log.fields["index"])
            paired = (key in self._accepted) != (log.event == "accept")
            require(paired, "accepted", "{} of {} out of turn", log.event, key)
            self._accepted ^= {key}

    def _results_of(self, task: Pass) -> tuple[list[Outcome], list[Term]]:
        train = self.scenario.job.train
        stashed = train.lag_bound if train.refreshes else train.bound
        held = task.version - self._newest_weights + stashed >= -1 and (
            task.version <= self._newest_weights
        )
        require(held, "fresh", "a pass wants weights {} that the server lacks", task.version)
        beside_step = self._newest_weights < self._open_version
        require(train.bound or not beside_step, "fresh", "with K = 0, a pass ran beside a step")
        outcomes, terms = [], []
        for trip in task.trips:
            given = read(trip.gradient if task.kind == "backward" else trip.activation)
            outcome = Outcome(Symbol.of(*given.terms), "" if given.sound else OVERFLOW)
            if task.kind == "backward":
                require(trip.draft == task.trips[0].draft, "fresh", "a pass mixes two heads")
                own = task.lender or trip.graph in (None, ("graph", task.version))
                require(
                    own, "fresh", "{} was taken for one of version {}", trip.graph, task.version
                )
                if train.has_limit:  # the first office's text is of its own kind
                    outcome.sketch = (10 * (trip.session.client == "client-0") + trip.seq % 2,)
                # A refresh is a forward pass too. It may count only if the office was in time.
                key = given.terms[0].key
                # It does not mend what the office of feedback has worked out from its Output.
                redone = trip.redone and task.aged and train.refreshes and not trip.weights
                in_time = self._at_office[key] <= train.bound
                version = task.version if redone and in_time else self._computed_at[trip]
                terms += [Term(key, version)] if given.sound else []
            else:
                self._computed_at[trip] = task.version
                if size := self.graph_bytes(task.spare_bytes):
                    outcome.graph, outcome.graph_bytes = ("graph", task.version), size
                else:
                    outcome.draft = self.scenario.drafts
            outcomes.append(outcome)
        return outcomes, terms

    def graph_bytes(self, spare: int) -> int:
        """Returns the size of a forward pass's graph, or 0 if it keeps none."""
        costs = self.scenario.costs
        return 3 * costs.trip_bytes if costs.pass_size == 1 and spare >= 3 * costs.trip_bytes else 0

    def occupy(self, trips: int, then: Callable[..., None], *arguments: Any) -> None:
        """Keeps a lane busy for a pass of that many trips."""
        seconds = trips * self._pace() * self.rng.uniform(0.5, 1.5)
        self._busy_seconds += seconds / self.scenario.costs.lanes
        self.process.after(seconds, then, *arguments)

    def note_pace(self) -> None:
        self.shard.set_pace(2 * self._pace() / self.scenario.costs.lanes)

    def _compute(self, task: Task, outcomes: list[Outcome], gradient: list[Term]) -> None:
        self.occupy(len(outcomes), self._pass_finished, task, outcomes, gradient)

    def _pass_finished(self, task: Task, outcomes: list[Outcome], gradient: list[Term]) -> None:
        self.last_pass = gradient, task.version if isinstance(task, Pass) else 0
        self.note_pace()
        self.shard.pass_finished(task, outcomes, self.clock.now)
        self.poller.now()

    def _target_finished(self, task: s.TargetPass) -> None:
        self.shard.target_finished(task, Symbol.of())
        self.poller.now()

    def _anchor_finished(self, task: s.AnchorPass) -> None:
        self._last_anchor = task
        self.shard.anchor_finished(task, 1)
        self.poller.now()

    def _check_anchor(self) -> None:
        """Goes by the weights that it came through, and not by what the shard says of them."""
        task, self._last_anchor, job = self._last_anchor, None, self.scenario.job
        assert task is not None
        lag = self._open_version - task.version
        require(lag <= job.train.lag_bound, "fresh", "an anchor joined with a lag of {}", lag)
        age = self._open_merge - 1 - read(task.anchor.activation).shared.merges
        is_fresh = job.model.frozen_layers or 0 <= age <= job.train.bound
        require(is_fresh, "fresh", "an anchor joined at an age of {} merges", age)
        self.referee.counts["anchor joined"] += 1

    def _stepped(self, close: t.Close) -> None:
        self._newest_weights += 1
        self.shard.stepped()
        self.loans.stepped()
        self.poller.now()
        self.loans.forget_weights()
        if close.merge:
            self.process.after(self.scenario.tier_delay * self.rng.uniform(0, 10), self._merged)
        if close.barrier is not None:
            seconds = 10 * self.scenario.tier_delay + self.rng.uniform(0, 0.05)
            self.process.after(seconds + self.scenario.copy_seconds, self.to_leader, t.Copied(""))

    def _merged(self) -> None:
        before = self.replicas.shared[self._newest_merge]
        self._newest_merge += 1
        keeping = self._keepings.popleft()
        is_whole = keeping.may_exchange or keeping.awaits_moments  # some sum always waits
        tensors = partial(self.replicas.at_merge, self._newest_merge) if is_whole else None
        self._confirm(self.unsaved.stepped(tensors, keeping.missed_versions))
        shared = self.replicas.shared[self._newest_merge]
        news = Symbol.of(shared=shared)
        news.before = before
        self.shard.merged(Symbol.of(shared=shared, size=NEWS_A_BLOCK), news)
        self.poller.now()

    def _confirm(self, ready: t.Ready | None) -> None:
        if ready:
            self.to_leader(ready)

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
        for connection, link in self.links.items():
            self.shard.carried(link, connection.bytes_a_second(self.clock.now), self.clock.now)
        self.to_leader(self.shard.report(load))
        self.process.after(1, self._report)
