"""A job on a virtual clock: the protocol's own rules, with measured times in place of tensors.

It has no faults, checkpoints or held-out scoring.
"""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cache
from itertools import count
from statistics import fmean

from msgspec.structs import replace

from splitlap.job import Checkpoint, Clients, Job
from splitlap.lab.network.links import Line, LinkSettings
from splitlap.lab.plan.clock import Clock, Poller, Process
from splitlap.protocol import client as c
from splitlap.protocol import messages as m
from splitlap.protocol import tier_messages as t
from splitlap.protocol.effects import Send
from splitlap.protocol.leader.core import Leader
from splitlap.protocol.leader.effects import ToShard
from splitlap.protocol.ledger import Account, Record
from splitlap.protocol.loans import Answer, Loan
from splitlap.protocol.shard import effects as s
from splitlap.protocol.shard.admission import Costs
from splitlap.protocol.shard.borrowing import ToLender
from splitlap.protocol.shard.core import Shard
from splitlap.protocol.shard.lending import GuestPass, ToHome
from splitlap.protocol.shard.pipeline import Outcome, Pass
from splitlap.protocol.status import ClientLoad, ServerLoad
from splitlap.protocol.waits import Wait
from splitlap.server.poller import TICK_SECONDS

NEVER = 10**9
PAYLOAD = b"tensor"
SMALL_BYTES = 50
TURN_SECONDS = 5e-4  # for a server's event loop to wake and act
LOAD_SECONDS = 2  # between an office's reports
ROUND_TRIPS_A_MOVE = 4  # before its Hello
PACE_TRIPS = 12  # over which a server averages its pace
CROWDED = 3.5  # `Machines.crowded`, where lanes are threads. See journal/plan.md
TENSORS = (m.Activation, m.Output, m.Gradient, m.Result)


@dataclass(frozen=True)
class PassTime:
    """One pass on one lane."""

    fixed: float
    each: float

    def of(self, count: int) -> float:
        return self.fixed + self.each * count if count else 0


@dataclass(frozen=True)
class Machines:
    """What one mode costs. Times are in seconds."""

    sizes: tuple[int, ...]  # bytes of tensors 1 to 4
    costs: Costs
    client: tuple[float, ...]  # forward, loss, backward
    forward: PassTime
    backward: PassTime
    graph_bytes: int = 0  # 0 where none is kept
    graph_trip: tuple[float, float] = (0, 0)  # forward and backward, if it is
    step: float = 0  # to close a version
    step_work: float = 0  # what that takes from each lane
    tier_delay: float = 0  # one way
    merge: float = 0  # what a merge adds to a version's close
    news_a_block: int = 8  # the whole client block is as long as this many merges' news
    news_share: float = 1  # of a contribution's bytes. A is in every one, but in few merges' news
    predicted_sizes: tuple[int, ...] = ()  # for the offices of `wire.predicted`
    coding: tuple[float, ...] = (0, 0, 0)  # what that adds to `client`
    alone: float = 1  # how many times as quick a pass is while the other lanes are idle
    crowded: float = 1  # how many times as long a step and a merge take beside full lanes
    merging: float = 0  # that a server's passes lose for each byte of contributions and news
    office_merging: float = 0  # and an office
    slowness: tuple[float, ...] = ()  # of each server's passes, if they differ

    @property
    def pace(self) -> float:
        """A server's seconds for a trip."""
        return (self.forward.each + self.backward.each) / self.costs.lanes


@dataclass(frozen=True)
class Depth:
    """What an office's own cut and text cost, in units of the trip that was timed."""

    client: float = 1
    server: float = 1
    block: float = 1
    more_bytes: tuple[int, ...] = (0, 0, 0, 0)  # with tensors 1 to 4


@dataclass(frozen=True)
class Share:
    """One office's part in the job."""

    name: str
    trips: int
    link: LinkSettings
    depth: Depth
    home: str = ""  # its first server. By default the loads begin even


class Model(Process):
    def __init__(self, job: Job, machines: Machines, offices: Sequence[Share]) -> None:
        super().__init__(Clock())
        patient = Clients(gather_seconds=NEVER, patience_seconds=NEVER)
        self.job = job = replace(job, clients=patient, checkpoint=Checkpoint(every_versions=NEVER))
        self.machines, self.done = machines, 0
        self.lane_seconds = 0.0  # as long as the passes take while every lane is busy
        self.waits: defaultdict[Wait, float] = defaultdict(float)  # seconds of the whole tier
        names = [f"server-{number}" for number in range(job.local.servers)]
        self.leader = Leader(job, 1, Record(), 1, names, "", 0)
        self.poller = Poller(self, TURN_SECONDS, self._poll)
        self.links, self.cut_of = count(), cache(job.cut_of)
        self.slowness = defaultdict(lambda: 1.0, zip(names, machines.slowness, strict=False))
        self.servers = {name: Server(self, name, names) for name in names}
        loads, homes = dict.fromkeys(names, 0.0), {}
        for each in sorted(offices, key=lambda each: -each.trips * each.depth.server):
            homes[each.name] = home = each.home or min(loads, key=loads.__getitem__)
            trips = 1 if job.train.has_limit else each.trips
            cost = self.cut_of(each.name).cost if job.model.cuts else each.depth.server
            loads[home] += self.slowness[home] * cost * trips
        self.offices = [
            Office(self, number, each, self.servers[homes[each.name]])
            for number, each in enumerate(offices)
        ]
        self.depths = {each.name: each.depth for each in offices}
        self.leader.set_roster(frozenset(office.core.name for office in self.offices))
        self._stepping: dict[str, s.Step] = {}
        self._merged_at = 0.0
        # A miniature begins even and stays so, since a move's seconds would be scaled up with it.
        self._moves = any(each.home for each in offices)

    @property
    def seconds(self) -> float:
        """Since the first update."""
        return self.leader.seconds

    @property
    def next_tick(self) -> float:
        """Rarer where trips are slow, or the ticks would outnumber everything else."""
        trip = len(self.servers) * self.clock.now / (self.done + 1)
        return self.clock.now + max(TICK_SECONDS, trip / 4)

    def run(self) -> None:
        """Until the cut of the job's last checkpoint."""
        while self.leader.open is None:
            self.clock.step()

    def from_shard(self, server: str, message: t.ToLeaderMessage) -> None:
        self.leader.from_shard(server, message, self.clock.now)
        self.poller.soon()

    def step(self, server: "Server", step: s.Step) -> None:
        self._stepping[server.name], merge = step, step.close.merge
        if len(self._stepping) == len(self.servers):
            steps, self._stepping = self._stepping, {}
            crowding = fmean(server.crowding for server in self.servers.values())
            stepped = self.clock.now + crowding * self.machines.step
            if merge:
                self._merged_at = (
                    max(self._merged_at, self.clock.now) + crowding * self.machines.merge
                )
                if self.job.model.learning_layers > 1 and not self.job.train.lag_bound:
                    stepped = max(stepped, self._merged_at)
            for name, server in self.servers.items():
                if step.close.settles:
                    server.shard.lending.settled({x: steps[x].settlements[name] for x in steps})
                if merge:
                    self.at(self._merged_at, server.merged)
                self.at(stepped, server.stepped)

    def _poll(self) -> float:
        for effect in self.leader.poll(self.clock.now):
            if isinstance(effect, ToShard):
                if isinstance(effect.message, t.Move) and not (
                    self._moves or effect.message.urgent
                ):
                    continue
                server = self.servers[effect.server]
                self.after(server.delay, server.from_leader, effect.message)
        return self.next_tick


class Server:
    def __init__(self, model: Model, name: str, names: list[str]) -> None:
        self.model, self.name, self.machines = model, name, model.machines
        self.delay = 0 if name == names[0] else self.machines.tier_delay
        addresses = {each: each for each in names}
        self._whole = PAYLOAD * self.machines.news_a_block
        self.shard = Shard(model.job, self.machines.costs, 1, Record(), self._whole, addresses)
        self.shard.anchors.is_used = False  # they do not grow with the job, as a miniature's would
        self.slowness = model.slowness[name]
        self._pace = self.slowness * self.machines.pace  # for the mean trip
        self._unpaced = 0.0  # lane seconds that it does not count yet
        self.shard.set_pace(self._pace)
        self._offices: dict[int, Office] = {}  # by link
        self.poller = Poller(model, TURN_SECONDS, self._poll)
        self._ends: dict[int, float] = {}  # of the passes under way
        self._passes: dict[int, tuple[Pass | GuestPass, list[Outcome]]] = {}
        self._graph_bytes = 0  # of the last, by which a worker judges whether the next has room
        self._speed = 1.0  # of each, with the idle lanes' cores
        self.lent: dict[int, Pass] = {}  # by the loan's number
        self._other_work = 0.0, 0.0, 1.0  # seconds left, since when, and the lanes' idle share
        self._sending_until = 0.0  # to the other servers
        self._lane_seconds = 0.0  # that it has yet to report
        model.after(1, self._report, 1)

    @property
    def crowding(self) -> float:
        return 1 + (self.machines.crowded - 1) * len(self._ends) / self.machines.costs.lanes

    def from_client(self, office: "Office", link: int, message: m.Message) -> None:
        self._offices[link] = office
        self._lose(self.machines.merging * office.merge_bytes(message))
        self.shard.from_client(link, office.core.name, message, self.model.clock.now)
        self.poller.soon()

    def from_leader(self, message: t.ToShardMessage) -> None:
        self.shard.from_leader(message, self.model.clock.now)
        self.poller.soon()

    def take_loan(self, home: str, loan: Loan) -> None:
        self.shard.lending.take(home, loan)
        self.poller.soon()

    def answered(self, answer: Answer) -> None:
        self.shard.answered(answer, self.model.clock.now)
        self.poller.soon()

    def stepped(self) -> None:
        self.shard.stepped()
        self.poller.now()

    def merged(self) -> None:
        self.shard.merged(self._whole, PAYLOAD)
        self.poller.now()

    def _poll(self) -> float:
        model = self.model
        for effect in self.shard.poll(model.clock.now):
            match effect:
                case s.ToClient(link, message, report_flush):
                    office = self._offices[link]
                    self._lose(self.machines.merging * office.merge_bytes(message))
                    model.at(office.arrival(office.down, message), office.receive, message)
                    office.done += isinstance(message, m.Result)
                    model.done += isinstance(message, m.Result)
                    if report_flush:
                        self.shard.flushed(link)
                case s.HangUp(link, _, last_words):
                    office = self._offices[link]
                    to = last_words.address if isinstance(last_words, m.Redirect) else self.name
                    model.at(office.arrival(office.down, m.Busy()), office.move, model.servers[to])
                case Send(message):
                    model.after(self.delay, model.from_shard, self.name, message)
                case Pass() | GuestPass():
                    self._start(effect)
                case ToLender(lender, loan, work):
                    self.lent[loan.number] = work
                    size = sum(self.machines.sizes[: 1 if work.kind == "forward" else 3])
                    arrival = self._carry(len(work.trips) * size)
                    model.at(arrival, model.servers[lender].take_loan, self.name, loan)
                case ToHome(home, answer):
                    arrival = self._carry(len(answer.outcomes) * self.machines.sizes[0])
                    model.at(arrival, model.servers[home].answered, answer)
                case s.Step():
                    self._lose(self.machines.step_work)
                    model.step(self, effect)
        return self.shard.wake_at or model.next_tick

    def _lose(self, seconds: float) -> None:
        """Delays the passes by other work, unless idle lanes' cores do it first."""
        lanes, now = self.machines.costs.lanes, self.model.clock.now
        left, since, idle = self._other_work
        left = self.slowness * seconds + max(0, left - (now - since) * idle)
        if left and len(self._ends) == lanes:
            self._ends = {k: v + left for k, v in self._ends.items()}
            self._count(lanes * left)
            self._await_first_end()
            left = 0
        self._other_work = left, now, 1 - len(self._ends) / lanes

    def _count(self, lane_seconds: float) -> None:
        self.model.lane_seconds += lane_seconds
        self._lane_seconds += lane_seconds
        self._unpaced += lane_seconds

    def _note_pace(self, mean_trips: float) -> None:
        seconds, self._unpaced = self._unpaced / self.machines.costs.lanes, 0
        self._pace = (PACE_TRIPS * self._pace + seconds) / (PACE_TRIPS + mean_trips)
        self.shard.set_pace(self._pace)

    def _report(self, seconds: float) -> None:
        lanes, gap = self.machines.costs.lanes, max(1, self.model.next_tick - self.model.clock.now)
        busy = min(1, self._lane_seconds / lanes / seconds)
        self._lane_seconds -= busy * lanes * seconds
        load = ServerLoad(busy_share=busy, seconds_per_micro_batch=self._pace)
        report = self.shard.report(load)
        for wait, share in report.waits.items():
            self.model.waits[wait] += share * seconds / len(self.model.servers)
        self.model.after(self.delay, self.model.from_shard, self.name, report)
        self.model.after(gap, self._report, gap)

    def _carry(self, size: int) -> float:
        """Returns when a message of that size would reach another server."""
        seconds = 8 * size / self.model.job.local.tier_mbps / 1e6
        self._sending_until = max(self._sending_until, self.model.clock.now) + seconds
        return self._sending_until + self.machines.tier_delay

    def _start(self, task: Pass | GuestPass) -> None:
        if isinstance(task, Pass):
            work, graph = task, task.trips[0].graph
        else:
            work, graph = self.model.servers[task.home].lent.pop(task.loan.number), task.graph
        machines, count, outcome = self.machines, len(work.trips), Outcome(PAYLOAD)
        depth = fmean(self.model.depths[trip.session.client].server for trip in work.trips)
        graph_bytes = round(depth * machines.graph_bytes)
        if work.kind == "forward" and graph_bytes and self._graph_bytes < task.spare_bytes:
            seconds, self._graph_bytes = machines.graph_trip[0], graph_bytes
            outcome = Outcome(PAYLOAD, graph=PAYLOAD, graph_bytes=graph_bytes)
        elif work.kind == "forward":
            seconds = machines.forward.of(count)
        elif graph is not None:
            seconds = machines.graph_trip[1]
        else:
            seconds = machines.backward.of(count)
        if work.kind == "backward":
            self._note_pace(sum(self.model.cut_of(x.session.client).cost for x in work.trips))
        self._count(seconds := self.slowness * depth * seconds)
        self._ends[id(task)] = self.model.clock.now + seconds / self._speed
        self._passes[id(task)] = task, [outcome] * count
        self._share_cores()

    def _share_cores(self) -> None:
        """Moves the end of each pass under way, since one more or one fewer now has the cores."""
        self._lose(0)
        if self._ends:
            now, before, machines = self.model.clock.now, self._speed, self.machines
            self._speed = min(machines.alone, machines.costs.lanes / len(self._ends))
            self._ends = {k: now + (v - now) * before / self._speed for k, v in self._ends.items()}
            self._await_first_end()

    def _await_first_end(self) -> None:
        self.model.at(min(self._ends.values()), self._end_first, self._ends)

    def _end_first(self, ends: dict[int, float]) -> None:
        if ends is self._ends:  # or they have moved since
            self._finish(*self._passes.pop(min(ends, key=ends.__getitem__)))

    def _finish(self, task: Pass | GuestPass, outcomes: list[Outcome]) -> None:
        del self._ends[id(task)]
        self._share_cores()
        if isinstance(task, Pass):
            self.shard.pass_finished(task, outcomes, self.model.clock.now)
        else:
            gradient = PAYLOAD if task.loan.kind == "backward" else None
            self.shard.guest_finished(task, outcomes, gradient)
        self.poller.soon()


class Office:
    def __init__(self, model: Model, number: int, share: Share, server: Server) -> None:
        self.model, self.server = model, server
        self.link, self.depth = share.link, share.depth
        self.up, self.down = Line(self.link, f"up {number}"), Line(self.link, f"down {number}")
        train = model.job.for_client(share.name).train
        self.core = c.Client(share.name, train, Account("", share.trips), 0, "")
        machines, predicts = model.machines, share.name in (model.job.wire.predicted or ())
        sizes = machines.predicted_sizes if predicts else machines.sizes
        self.sizes = tuple(map(sum, zip(sizes, share.depth.more_bytes, strict=True)))
        stages = zip(machines.client, machines.coding, strict=True)
        self.seconds = [
            share.depth.client * own + (coding if predicts else 0) for own, coding in stages
        ]
        self.done = 0
        self._computed_at = self._reported_at = 0.0
        self._arrivals = {self.up: 0.0, self.down: 0.0}
        tokens = model.job.train.micro_batch * model.job.train.length
        self._mask = (2**tokens - 1).to_bytes(-(-tokens // 8))
        self._connect()

    def move(self, server: Server) -> None:
        self.core.disconnected()
        self.server = server
        self.model.after(ROUND_TRIPS_A_MOVE * self.link.rtt_ms / 1000, self._connect)

    def merge_bytes(self, message: m.Message) -> int:
        if not isinstance(message, m.Block | m.Contribution):
            return 0
        machines = self.model.machines
        share = machines.news_share if isinstance(message, m.Block) else 1
        one = self.depth.block * share * machines.costs.contribution_bytes
        return round(one * len(message.payload) / len(PAYLOAD))

    def arrival(self, line: Line, message: m.Message) -> float:
        """A stream keeps its order, so everything waits behind a lost segment."""
        kind = type(message)
        size = self.sizes[TENSORS.index(kind)] if kind in TENSORS else SMALL_BYTES
        size += self.merge_bytes(message)
        self._arrivals[line] = max(self._arrivals[line], line.send(self.model.clock.now, size))
        return self._arrivals[line]

    def receive(self, message: m.Message) -> None:
        (forward, loss, backward), merging = self.seconds, self.model.machines.office_merging
        for effect in self.core.receive(message):
            match effect:
                case Send(answer):
                    self._send(answer)
                case c.Forward(seq):
                    self._compute(forward, m.Activation(seq, PAYLOAD))
                case c.Loss(seq):
                    self._compute(loss, m.Gradient(seq, self._mask, PAYLOAD))
                case c.Contribute(offer):
                    offer = replace(offer, payload=PAYLOAD)
                    self._compute(merging * self.merge_bytes(offer), offer)
                case c.Adopt(block):
                    self._compute(merging * self.merge_bytes(block), None)
                case c.Backward():
                    self._compute(backward, self._report())

    def _report(self) -> m.Load | None:
        if self.model.clock.now < self._reported_at + LOAD_SECONDS:
            return None
        self._reported_at, sizes = self.model.clock.now, self.sizes
        up, down = (8 * (sizes[n] + sizes[n + 2]) / self.link.mbps / 1e6 for n in (0, 1))
        return m.Load(ClientLoad(sum(self.seconds), up, down, self.link.rtt_ms / 1000))

    def _connect(self) -> None:
        self._route = self.server, next(self.model.links)
        self._send(self.core.hello())

    def _compute(self, seconds: float, then_send: m.Message | None) -> None:
        self._computed_at = max(self.model.clock.now, self._computed_at) + seconds
        if then_send is not None:
            self.model.at(self._computed_at, self._send, then_send, self._route)

    def _send(self, message: m.Message, route: tuple[Server, int] | None = None) -> None:
        server, link = route or self._route
        self.model.at(self.arrival(self.up, message), server.from_client, self, link, message)
