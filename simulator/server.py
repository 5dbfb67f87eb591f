"""One server's process: the real failover, with its registry, disk and links simulated."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, replace
from functools import partial
from random import Random
from typing import Any, Protocol

from simulator.generation import MODEL, Generation, Surroundings
from simulator.links import Commit, End, Reference, Registry
from simulator.lobby import Lobby
from simulator.member import AtMerge, Member, fixed
from simulator.referee import Checkpoint, require
from simulator.scenario import Scenario
from splitlap.lab.plan.clock import Clock, Poller, Process
from splitlap.protocol import failover_messages as f
from splitlap.protocol.effects import Effect, Log
from splitlap.protocol.generation import Failover
from splitlap.protocol.ledger import BlockId
from splitlap.protocol.messages import Block
from splitlap.protocol.outage import knows_roster
from splitlap.protocol.salvage import Unsaved
from splitlap.protocol.shard.kept import Kept
from splitlap.protocol.tier_messages import Report

DIAL_SECONDS = 2.0
PROBE_SECONDS = 1.5
SOURCE_PATIENCE_SECONDS = 5.0
LOOK_TRIPS, LEASE_TRIPS, DIAL_TRIPS = 4, 2, 3  # round trips, one after the other
REBUILT_BYTES_A_SECOND = 5e8


@dataclass
class Store:
    reference: Reference


@dataclass
class ProbePeers:
    servers: tuple[str, ...]
    newest: Reference | None
    failed: Commit | None


class Cluster(Surroundings, Protocol):
    """What a server needs of the whole tier."""

    scenario: Scenario
    clock: Clock
    rng: Random
    registry: Registry
    processes: dict[str, "Server"]
    generation: Generation | None
    offered: dict[tuple[str, int], Checkpoint]

    def view(self) -> f.View: ...

    def left(self, server: str) -> None: ...


def _versions_of_job(scenario: Scenario, saved: Checkpoint) -> float:
    """Returns how many it has if all its text goes on to be learnt in batches like those so far."""
    steps = scenario.job.train.epochs * sum(office.per_epoch for office in scenario.offices)
    return saved.record.version * max(1, steps / max(1, len(saved.server)))


class Server:
    def __init__(self, name: str, tier: Cluster) -> None:
        self.name, self.tier, self.clock, self.rng = name, tier, tier.clock, tier.rng
        self.machine, self.registry, self.network = tier.machines[name], tier.registry, tier.network
        self.process = self.machine.process
        self.term = Process(self.clock)  # runs what an `End` cancels
        self.rules = Failover(name, MODEL, tier.view(), self.clock.now)
        self.rules.checkpoint_bytes = tier.scenario.checkpoint_bytes
        self.poller = Poller(self.process, 1e-4, self._poll)
        self.links: dict[str, End] = {}
        self.member: Member | None = None
        self.lobby = Lobby(self.process, lambda: self.rules.view)
        self.anchors = Kept()
        self.commit = Commit()  # as it last read it to change it
        self._leads: Generation | None = None
        self._unsaved: Unsaved[AtMerge] | None = None
        self.news: Mapping[BlockId, Block] = {}  # of its last generation
        self._early: list[tuple[str, Any]] = []
        self._downloads: dict[Reference, float] = {}  # when each ends
        self._fetch_seconds = 0.0
        self._keep_looking()

    @property
    def takes_offices(self) -> bool:
        return knows_roster(self.rules.view.seen_at, self.clock.now)

    def kill(self) -> None:
        self.process.alive = self.term.alive = False
        self.machine.memory.clear()
        if self.member:
            self.member.kill()
        self.lobby.kill()
        for link in self.links.values():
            link.close()

    def pause(self, seconds: float) -> None:
        self.process.pause(seconds)
        self.term.pause(seconds)
        if self.member:
            self.member.process.pause(seconds)

    def tell_rules(self, event: Callable[..., object], *arguments: object) -> None:
        event(*arguments, self.clock.now)
        self.poller.now()

    def swap(self, then: Callable[[], None], **changes: Any) -> None:
        if self.clock.now < self.machine.registry_lost_until:
            self.term.after(0.5, partial(self.swap, then, **changes))
        elif commit := self.registry.swap(self.commit, **changes):
            self.commit = commit
            then()
        else:
            self.tell_rules(self.rules.end, "another server has become the leader")

    def send(self, server: str, message: object) -> None:
        if server == self.name:
            self._from_leader(server, message)
        elif server in self.links:
            self.links[server].send(message)

    def _poll(self) -> None:
        for link in list(self.links.values()):
            link.listen(f.SILENCE_SECONDS)
        for effect in self.rules.poll(self.clock.now):
            self._carry_out(effect)

    def _carry_out(self, effect: Effect) -> None:
        if isinstance(effect, f.Knock):  # which draws nothing from the seed
            seconds = 2 * self.tier.scenario.tier_delay + self._travel(effect)
            self.term.after(seconds, self._knock, effect.server)
            return
        seconds = self.tier.scenario.tier_delay * self.rng.uniform(1, 3) + self._travel(effect)
        soon = partial(self.term.after, seconds)
        match effect:
            case Log():
                self.tier.referee.record(self.name, self.rules.view.generation, effect)
            case f.Campaign(stands):
                soon(self._campaign, stands)
            case f.Renew(inquires):
                soon(self._renew, inquires)
            case f.Release(holder) if self.clock.now >= self.machine.registry_lost_until:
                self.process.after(self.network.delay(), self.registry.release, holder)
            case f.Follow(leader, join):
                soon(self._dial, leader, join)
            case f.Prepare():
                soon(self._prepare)
            case f.Open(members, salvage):
                if salvage:
                    self._reached("chosen")
                soon(self._open, members, salvage)
            case f.Tell(server, message):
                self.send(server, message)
            case f.AskToProbe(server, others):
                failed = None if self._leads else self.commit
                self.send(server, ProbePeers(others, self.commit.checkpoint, failed))
            case f.AskToStore(server) if self._leads:
                self.send(server, Store(self._leads.reference))
            case f.Replicated(holders) if self._leads:
                self._leads.replicated(holders)
            case f.TimePasses():
                pace = 2 * self.tier.scenario.server_compute * self.machine.slowdown
                self.term.after(1, self.tell_rules, self.rules.timed, pace)
            case f.Left():
                self.lobby.close()
                self.tier.left(self.name)
            case f.End():
                self._clear_away()

    def _travel(self, effect: Effect) -> float:
        """Returns the seconds that distance and a slow registry add to its answer."""
        call = self.network.to_registry(self.name)
        match effect:
            case f.Campaign():
                return (LOOK_TRIPS + LEASE_TRIPS) * call
            case f.Renew() | f.Prepare() | f.Open():
                return LEASE_TRIPS * call
            case f.Follow(server) | f.Knock(server):
                return DIAL_TRIPS * 2 * self.network.apart(self.name, server)
        return 0

    def _clear_away(self) -> None:
        self.term.alive, self.term = False, Process(self.clock)
        if self.member:
            self.member.close()
            self.lobby.keep(self.member)
        self.member, self._leads, self._early = None, None, []
        while self.links:
            self.links.popitem()[1].close()

    # The registry.

    def _look(self, late_by: float = 0) -> bool:
        if self.clock.now < self.machine.registry_lost_until:
            self.rules.view = replace(self.rules.view, obstacle="the registry does not answer")
            return False
        self.registry.seen_at[self.name] = self.clock.now
        if late_by:
            self.process.after(late_by, self._take_view, self.tier.view())
        else:
            self.rules.view = self.tier.view()
        return True

    def _take_view(self, view: f.View) -> None:
        if view.seen_at > self.rules.view.seen_at:
            self.rules.view = view

    def _keep_looking(self) -> None:
        self._look(late_by=LOOK_TRIPS * self.network.to_registry(self.name))
        if self.member and not self.takes_offices:
            self.member.let_offices_go()
        self.process.after(1, self._keep_looking)

    def _campaign(self, stands: bool) -> None:
        holder = None
        if self._look() and not self.rules.view.ended:
            holder = self.registry.hold(self.name) if stands else self.registry.holder
        self.tell_rules(self.rules.elected, holder)

    def _renew(self, inquires: bool) -> None:
        answers = self.clock.now >= self.machine.registry_lost_until
        if answers:
            self.rules.unreached_by(self.registry.unreached_by(self.name) if inquires else ())
        self.tell_rules(self.rules.elected, self.registry.hold(self.name) if answers else None)

    # Links.

    def _dial(self, leader: str, join: f.Join) -> None:
        other = self.tier.processes[leader]
        if (
            self.network.seconds_cut((self.name, leader))
            or other.process.paused_until > self.clock.now
        ):
            self.registry.unreached_at[leader, self.name] = self.clock.now
            self.term.after(DIAL_SECONDS, self.tell_rules, self.rules.end, "no answer")
        elif not other.process.alive:
            self.tell_rules(self.rules.turned_away, "the connection was refused")
        else:
            near = self.links[leader] = End(self.name, self.process, self.network)
            far = near.peer = End(leader, other.process, self.network)
            far.peer, far.on_message = near, partial(other._welcome, far)
            near.on_message = partial(self._from_leader, leader)
            near.on_closed = partial(self.tell_rules, self.rules.end)
            near.send(join)

    def _knock(self, server: str) -> None:
        machine = self.tier.machines[server]
        is_shut = machine.refuses_calls or not machine.process.alive
        if is_shut and not self.network.seconds_cut((self.name, server)):
            self.rules.found_shut(server)
            self.poller.soon()

    def _welcome(self, link: End, join: f.Join) -> None:
        server = link.peer.name
        if server in self.links:
            self.links[server].fail("it connected again")
        if self.rules.joined(server, join, self.clock.now):
            self.links[server] = link
            link.on_message = partial(self._from_server, server)
            link.on_closed = partial(self._lose, server)
            self.poller.soon()
        else:
            link.close()

    def _lose(self, server: str, reason: str) -> None:
        del self.links[server]
        self.tell_rules(self.rules.lost, server, reason)

    def _to_leader(self, leader: str, message: object) -> None:
        if isinstance(message, Report):
            self.rules.reported(message.load)
        if leader == self.name:
            self._from_server(leader, message)
        else:
            self.send(leader, message)

    def _from_server(self, server: str, message: Any) -> None:
        self.rules.heard(server, message, self.clock.now)
        if isinstance(message, f.ToFailover):
            self.poller.soon()
        elif self._leads:
            self._leads.from_shard(server, message)
        else:
            self._early.append((server, message))

    def _from_leader(self, leader: str, message: Any) -> None:
        match message:
            case Generation():
                self.rules.invited()
                self.lobby.invited_to = message.number
                self._take_up_salvage(message)
                self._find(message.start, partial(self._arrive, message))
            case ProbePeers(_, newest) if newest and newest not in self.machine.memory:
                self._find(newest, partial(self._probe, leader, message))
            case ProbePeers():
                self._probe(leader, message, True)
            case f.LeaderHeartbeat():
                self.rules.leader_heartbeat(message, self.clock.now)
            case f.TooSlow(usual_seconds):
                self.rules.too_slow(usual_seconds, self.clock.now)
            case Store(reference):
                self._find(reference, partial(self._write, leader, message))
            case (int(), int()):  # of a checkpoint that has been sealed
                self.machine.memory.add(message)
            case _ if self.member:
                self.member.from_leader(message)
            case _:
                self._early.append((leader, message))

    def _probe(self, leader: str, probe: ProbePeers, found: bool) -> None:
        if not found:
            self.tell_rules(self.rules.end, "no good copy arrived")
            return
        unreached = tuple(each for each in probe.servers if not self._reaches(each))
        seconds = PROBE_SECONDS if unreached else self.network.delay()
        answer = f.Probed(unreached, self._fetch_seconds, offer=self._offer(probe.failed))
        self.term.after(seconds, self._to_leader, leader, answer)

    def _offer(self, commit: Commit | None) -> f.Offer | None:
        unsaved = self._unsaved
        if not (commit and commit.running and unsaved and unsaved.tensors):
            return None
        base = self.tier.referee.committed[commit.checkpoint[0] if commit.checkpoint else 0].record
        if (record := unsaved.record((commit.generation,), base)) is None:
            return None
        self.tier.offered[self.name, record.version] = unsaved.tensors(record)
        self._reached("offered")
        return unsaved.offer(record, base, "")

    def _take_up_salvage(self, generation: Generation) -> None:
        self._unsaved, salvage, start = None, generation.salvage, generation.begins_from
        if salvage and self.name in salvage.holders:
            origin = (generation.number,)
            self._unsaved = Unsaved(origin, len(generation.servers), start.record, fixed(start))
        else:
            self.news = {}

    def _reached(self, step: str) -> None:
        assert self.tier.generation
        self.tier.reached(self.tier.generation, step)

    def _reaches(self, server: str) -> bool:
        machine = self.tier.machines[server]
        is_open = machine.process.alive and not machine.refuses_calls
        return is_open and not self.network.seconds_cut((self.name, server))

    # Checkpoints.

    def _find(self, reference: Reference | None, then: Callable[[bool], None]) -> None:
        machine, size, now = self.machine, self.tier.scenario.checkpoint_bytes, self.clock.now
        if reference is None or reference in machine.memory:
            self.term.after(size / REBUILT_BYTES_A_SECOND, then, True)
            return
        reading = machine.disk_seconds(size) if reference in machine.disk else None
        sources = [
            other
            for name, other in self.tier.machines.items()
            if other.is_awake and other is not machine and self._reaches(name)
            if reference in other.memory
            or (reference in other.disk and other.disk_busy_until < now)
        ]
        if self._downloads.get(reference, 0) > now:
            seconds = self._downloads[reference] - now
        elif reading is not None and reading < SOURCE_PATIENCE_SECONDS:
            seconds = reading
        elif reading is not None and not sources:
            self.term.after(1, self._find, reference, then)
            return
        elif sources:
            seconds = self.network.send_checkpoint(self.rng.choice(sources), machine)
            self._fetch_seconds = seconds
            seconds += 0 if reading is None else SOURCE_PATIENCE_SECONDS
            self._downloads[reference] = now + seconds
        else:
            self.term.after(1, then, False)
            return
        self.process.after(seconds, machine.memory.add, reference)
        self.term.after(seconds, then, True)

    def _write(self, leader: str, order: Store, found: bool) -> None:
        number, generation = order.reference

        def written() -> None:
            full = self.clock.now < self.machine.disk_full_until
            if found and not full:
                self.machine.disk.add(order.reference)
            problem = "no copy reached it" if not found else "no space left" if full else ""
            self._to_leader(leader, f.Stored(number, problem, generation=generation))

        seconds = self.machine.disk_seconds(self.tier.scenario.checkpoint_bytes)
        self.term.after(seconds + self.rng.choice([0.005, 0.02, 0.1]), written)

    # Beginning a generation.

    def _prepare(self) -> None:
        def loaded(found: bool) -> None:
            if found:
                self.rules.prepared(self._offer(self.commit))
                self.poller.now()
            else:
                self._find(self.commit.checkpoint, loaded)

        self.commit = self.registry.commit
        if self.clock.now < self.machine.registry_lost_until or self.commit.ended:
            self.tell_rules(self.rules.end, "there is nothing to lead")
        else:
            self._find(self.commit.checkpoint, loaded)

    def _open(self, members: list[str], salvage: f.Salvage | None) -> None:
        def begin() -> None:
            salvaged = self._checked(salvage, before) if salvage else None
            self.tier.referee.take_settings(self.rules.view.job)
            generation = Generation(self, members, before, salvage, salvaged)
            generation.replicas.must_be_saved = bool(salvage) and self._has_failed(members)
            self.tier.generation = generation
            for server in members[1:]:
                self.send(server, generation)
            self._take_up_salvage(generation)
            if salvage:
                self._reached("begun")
            self._arrive(generation, True)

        before = self.commit
        changes = {"generation": before.generation + 1, "leader": self.name, "running": True}
        self.swap(begin, **changes)

    def _has_failed(self, members: list[str]) -> bool:
        """Tells whether the last generation did, or has lost a server that this one could miss."""
        last = self.tier.generation
        assert last
        dead = [name for name, process in last.processes.items() if not process.alive]
        return not last.has_handed_on or any(x in members or x not in self.links for x in dead)

    def _checked(self, salvage: f.Salvage, before: Commit) -> Checkpoint:
        referee, last = self.tier.referee, self.tier.generation
        salvaged = self.tier.offered[salvage.holders[0], salvage.offer.version]
        referee.is_whole(salvaged)
        record, versions = salvaged.record, _versions_of_job(self.tier.scenario, salvaged)
        require(8 * salvaged.missed <= versions, "saved", "moments miss {}", salvaged.missed)
        assert last
        is_latest = record.generation == before.generation or record == last.begins_from.record
        require(is_latest, "saved", "undone work came back")
        referee.counts["hand on"] += salvage.is_planned
        for server in last.servers if record.generation == last.number else ():
            line = {"time": self.clock.now, "event": "salvage", "generation": last.number}
            referee.events[server].append(line | {"version": record.version})
        return salvaged

    def _arrive(self, generation: Generation, found: bool) -> None:
        lower = generation.servers[: generation.servers.index(self.name)]
        if not found:
            self.tell_rules(self.rules.end, "no good copy arrived")
        elif not all(self._reaches(x) and self.tier.machines[x].is_awake for x in lower):
            self.term.after(1, self.tell_rules, self.rules.could_not_meet, "it cannot meet them")
        else:
            generation.arrive(self.name, self.term, partial(self._get_salvage, generation))

    def _get_salvage(self, generation: Generation) -> None:
        """Only the weights travel, since the moments are those of the newest checkpoint."""
        if not generation.salvage or self._unsaved:
            self._take_part(generation)
            return
        giver, scenario = generation.salvage.holders[-1], self.tier.scenario
        seconds = scenario.block_bytes * self.machine.download_slowdown / scenario.tier_rate

        def arrived() -> None:
            if self._reaches(giver):
                self._take_part(generation)
            else:
                self.tell_rules(self.rules.end, "no salvage came")

        self.term.after(seconds, arrived)

    def _take_part(self, generation: Generation) -> None:
        member = self.member = generation.join(self, partial(self._to_leader, generation.name))
        self._unsaved, self.news = member.unsaved, member.shard.feed.news
        self.rules.met()
        self.lobby.hand_to(member)
        self._fetch_seconds = 0
        early, self._early = self._early, []
        if generation.name != self.name:
            for _, message in early:
                member.from_leader(message)
            return
        self._leads = generation
        self.tell_rules(self.rules.leads, generation.lead())
        for server, message in early:
            generation.from_shard(server, message)
