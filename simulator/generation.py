"""One generation: its members' meeting, the real leader, and the steps of its commits."""

from collections.abc import Callable, Mapping
from functools import partial
from random import Random
from typing import Any, Protocol

from simulator.links import Commit, Machine, Network, Reference
from simulator.member import Member, Replicas
from simulator.referee import Checkpoint, Referee, require
from splitlap.lab.plan.clock import Clock, Poller, Process
from splitlap.protocol import failover_messages as f
from splitlap.protocol import tier_messages as t
from splitlap.protocol.effects import Log
from splitlap.protocol.generation import Failover
from splitlap.protocol.leader.core import Leader
from splitlap.protocol.leader.effects import Finish, HandOn, KeepScores, Persist, ToShard
from splitlap.protocol.ledger import BlockId
from splitlap.protocol.messages import Block
from splitlap.protocol.replication import COPIES
from splitlap.protocol.salvage import salvage_fields
from splitlap.protocol.shard.kept import Kept

MODEL = "model"
COMMIT_STEPS = ("cut", "collected", "stored", "swapped", "announced")
MERGE_STEPS, SALVAGE_STEPS = ("merging", "told"), ("offered", "chosen", "begun", "copied")


class Surroundings(Protocol):
    """What a generation needs of the whole tier."""

    referee: Referee
    network: Network
    machines: dict[str, Machine]
    rollbacks: int

    def reached(self, generation: "Generation", step: str) -> None: ...

    def finished(self, leader: Leader, finish: Finish) -> None: ...

    def check_sites(self, generation: "Generation", holders: tuple[str, ...]) -> None: ...


class Host(Protocol):
    """What a generation needs of a server's process."""

    name: str
    rng: Random
    clock: Clock
    process: Process
    term: Process
    machine: Machine
    rules: Failover
    anchors: Kept
    news: Mapping[BlockId, Block]
    commit: Commit

    @property
    def tier(self) -> Surroundings: ...

    def send(self, server: str, message: object) -> None: ...

    def swap(self, then: Callable[[], None], **changes: Any) -> None: ...

    def tell_rules(self, event: Callable[..., object], *arguments: object) -> None: ...


def require_copies(
    machines: dict[str, Machine], reference: Reference, holders: tuple[str, ...]
) -> None:
    copies = sum(reference in machines[name].disk for name in set(holders))
    require(copies >= min(COPIES, len(machines)), "saved", "it has only {} copies", copies)


class Generation:
    leader: Leader  # once all have met
    reference: Reference  # of the open checkpoint

    def __init__(
        self,
        host: Host,
        servers: list[str],
        before: Commit,
        salvage: f.Salvage | None = None,
        salvaged: Checkpoint | None = None,
    ) -> None:
        """`before` is the commit record that its leader, `host`, has just replaced."""
        self.host, self.tier, self.name, self.servers = host, host.tier, host.name, servers
        self.referee, self.rng, self.clock = host.tier.referee, host.rng, host.clock
        self.number, self.start = host.commit.generation, before.checkpoint
        self._base = self.referee.committed[self.start[0] if self.start else 0]
        require(self._base is self.referee.newest, "saved", "a generation undid a commit")
        self.salvage, self.begins_from = salvage, salvaged or self._base
        self.replicas = Replicas(servers, self.begins_from, self.referee, self.tier.network)
        self.members: dict[str, Member] = {}
        self.processes: dict[str, Process] = {}  # those of its members
        self.process, self.has_handed_on = host.term, False
        self.saving_since: float | None = None
        self._rollback = before.running and not salvage
        self.tier.rollbacks += self._rollback
        self._is_salvage = False  # the open checkpoint
        self._arrived: set[str] = set()
        self._waiting: dict[str, tuple[Process, Callable[[], None]]] = {}

    @property
    def serving(self) -> list[str]:
        return [name for name, member in self.members.items() if member.process.alive]

    @property
    def is_running(self) -> bool:
        return len(self.serving) == len(self.servers)

    def arrive(self, server: str, process: Process, then: Callable[[], None]) -> None:
        """Each has met the others once those of higher rank have dialled it."""
        self._arrived.add(server)
        self._waiting[server] = process, then
        for name in reversed(self.servers):
            if name not in self._arrived:
                break
            if name in self._waiting:
                process, then = self._waiting.pop(name)
                process.after(3 * self.tier.network.delay(), then)

    def join(self, server: Host, to_leader: Callable[[t.ToLeaderMessage], None]) -> Member:
        name, record, start = server.name, self._base.record, (self._base, server.news)
        parts = self.replicas, self.referee, self.rng, to_leader, server.anchors
        member = Member(name, self.number, *parts, *start)
        self.members[name], member.slowdown = member, server.machine.slowdown
        self.processes[name] = server.process
        self.replicas.on_failure[member.process] = lambda: server.tell_rules(
            server.rules.end, "no gradients came"
        )
        fields = {"checkpoint": record.number, "version": record.version, "members": self.servers}
        fields["frozen_layers"] = self.referee.scenario.job.model.frozen_layers
        fields["refreshes"] = self.referee.scenario.job.train.refreshes
        if self.salvage:
            fields |= salvage_fields(self.begins_from.record, self.salvage)
        self.referee.record(name, self.number, Log("resume", fields | {"rollback": self._rollback}))
        if self.salvage and not self.salvage.is_planned:
            self.referee.record(name, self.number, Log("cut", {"checkpoint": record.number + 1}))
            member.process.after(0.01, to_leader, t.Copied(""))
        return member

    def lead(self) -> Leader:
        job, record, commit = self.referee.scenario.job, self._base.record, self.host.commit
        self.leader = Leader(
            job,
            self.number,
            commit.updated(record),
            record.number + 1,
            self.servers,
            MODEL,
            self.clock.now,
            self.referee.jobs.get(record.number, job) != job,
            self._rollback,
            commit.gathers,
            commit.gathered_seconds,
            salvage=self.begins_from.record if self.salvage else None,
            is_planned=bool(self.salvage and self.salvage.is_planned),
        )
        self.poller = Poller(self.process, self.rng.choice([1e-4, 2e-3]), self._poll)
        return self.leader

    def from_shard(self, server: str, message: t.ToLeaderMessage) -> None:
        self.leader.from_shard(server, message, self.clock.now)
        self.poller.soon()

    def replicated(self, holders: tuple[str, ...]) -> None:
        require_copies(self.tier.machines, self.reference, holders)
        self.tier.check_sites(self, holders)
        if self._is_salvage:
            self.tier.reached(self, "copied")
        self._then("stored", self._swap, self._new)

    def _poll(self) -> None:
        for effect in self.leader.poll(self.clock.now):
            match effect:
                case ToShard(server, message):
                    self.host.send(server, message)
                    if isinstance(message, t.Close) and message.barrier and server == self.name:
                        self.saving_since = self.clock.now
                        self.tier.reached(self, "cut")
                    if isinstance(message, t.Close) and message.merge:
                        self.tier.reached(self, "merging")
                    elif isinstance(message, t.Merged):
                        self.tier.reached(self, "told")
                case Log():
                    self.referee.record(self.name, self.number, effect)
                case Persist():
                    self._is_salvage = effect.is_salvage
                    self._then("collected", self._seal, effect)
                case KeepScores():
                    self._keep_scores(lambda: None)
                case HandOn():
                    self.has_handed_on = True
                    finished = partial(self.host.tell_rules, self.host.rules.finished, False)
                    self.process.after(0.05, self._keep_scores, finished)
                case Finish():
                    self.process.after(0.05, self._finish, effect)

    def _keep_scores(self, then: Callable[[], None]) -> None:
        history, gathered = self.leader.history, self.leader.gathered_seconds
        self.host.swap(then, history=history, absences=self._absences, gathered_seconds=gathered)

    @property
    def _absences(self) -> dict[str, float]:
        return dict(self.leader.measures.attendance.away_seconds)

    def _then(self, step: str, action: Callable[..., None], *arguments: Any) -> None:
        self.tier.reached(self, step)
        self.process.after(self.rng.choice([0.01, 0.05, 0.2]), action, *arguments)

    def _seal(self, persist: Persist) -> None:
        server, shared = self.replicas.at_barrier
        self._new = Checkpoint(
            persist.record, server, shared.keys, shared.merges, self.begins_from.missed
        )
        self.referee.jobs[persist.record.number] = self.leader.job
        self.reference = (persist.record.number, self.number)
        for name in self.servers:
            self.host.send(name, self.reference)
        self.host.tell_rules(self.host.rules.replicate, persist.record.number)

    def _swap(self, new: Checkpoint) -> None:
        def swapped() -> None:
            require(self._base is self.referee.newest, "saved", "a commit forked the history")
            self.referee.commits(new)
            self.referee.counts["salvage"] += self._is_salvage
            self._base, self.saving_since = new, None
            self._then("swapped", self._announce)

        gathers = self.host.commit.gathers and not new.record.merged
        self.host.swap(
            swapped, checkpoint=self.reference, history=None, absences=None, gathers=gathers
        )

    def _announce(self) -> None:
        self.leader.committed(self.clock.now)
        self.poller.now()
        self.tier.reached(self, "announced")

    def _finish(self, finish: Finish) -> None:
        def swapped() -> None:
            self.tier.finished(self.leader, finish)
            self.host.tell_rules(self.host.rules.finished, ended)

        ended = finish.ending != "regroup"
        self.host.swap(
            swapped,
            running=False,
            ended=ended,
            history=finish.history,
            absences=None if ended else self._absences,
        )
