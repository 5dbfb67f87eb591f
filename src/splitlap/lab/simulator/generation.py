"""One generation: the real leader, its links to the members, and the steps of its commits."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from random import Random
from typing import Any

from splitlap.lab.simulator.clock import Poller
from splitlap.lab.simulator.member import Member
from splitlap.lab.simulator.referee import Referee, require
from splitlap.lab.simulator.replicas import Replicas
from splitlap.lab.simulator.symbols import Checkpoint, Symbol, read
from splitlap.protocol import tier_messages as t
from splitlap.protocol.effects import Log
from splitlap.protocol.leader import Leader
from splitlap.protocol.leader_effects import Finish, Persist, ToShard

MODEL = "model"
COMMIT_STEPS = ("cut", "collected", "stored", "swapped", "announced")


@dataclass
class Hooks:
    holds_registry: Callable[["Generation"], bool]  # what its compare-and-swap would find
    reached: Callable[["Generation", str], None]
    finished: Callable[["Generation", Finish], None]


class Generation:
    def __init__(
        self,
        number: int,
        servers: list[str],
        referee: Referee,
        rng: Random,
        hooks: Hooks,
        score_in_seconds: float,
    ) -> None:
        self.number, self.referee, self.rng, self.hooks = number, referee, rng, hooks
        self.clock, self._base = referee.clock, referee.newest
        self.replicas = Replicas(servers, self._base, referee, rng)
        self.members = {
            name: Member(name, number, self.replicas, referee, rng, partial(self._to_leader, name))
            for name in servers
        }
        self.name, self.process = servers[0], self.members[servers[0]].process
        record, job = self._base.record, referee.scenario.job
        self.leader = Leader(
            job, number, record, record.number + 1, servers, MODEL, self.clock.now, score_in_seconds
        )
        self.poller = Poller(self.process, rng.choice([1e-4, 2e-3]), self._poll)
        self.cut_off: set[str] = set()
        self._arrives_at: dict[tuple[str, str], float] = {}

    def _to_leader(self, server: str, message: t.ToLeaderMessage) -> None:
        self._carry(server, self.name, self._from_shard, server, message)

    def _from_shard(self, server: str, message: t.ToLeaderMessage) -> None:
        self.leader.from_shard(server, message, self.clock.now)
        self.poller.soon()

    def _carry(self, source: str, to: str, deliver: Callable[..., None], *arguments: Any) -> None:
        if source == to:
            deliver(*arguments)
        elif source not in self.cut_off and to not in self.cut_off:
            delay = self.referee.scenario.tier_delay * self.rng.choice([1, 1, 1, 2, 10])
            arrives_at = max(self._arrives_at.get((source, to), 0), self.clock.now + delay)
            self._arrives_at[source, to] = arrives_at
            self.members[to].process.at(arrives_at, deliver, *arguments)

    def _poll(self) -> None:
        for effect in self.leader.poll(self.clock.now):
            match effect:
                case ToShard(server, message):
                    self._carry(self.name, server, self.members[server].from_leader, message)
                    if isinstance(message, t.Close) and message.cut and server == self.name:
                        self.hooks.reached(self, "cut")
                case Log():
                    self.referee.record(self.name, self.number, effect)
                case Persist():
                    self._then("collected", self._store, effect)
                case Finish():
                    self.process.after(0.05, self.hooks.finished, self, effect)

    def _then(self, step: str, action: Callable[..., None], *arguments: Any) -> None:
        self.hooks.reached(self, step)
        self.process.after(self.rng.choice([0.01, 0.05, 0.3]), action, *arguments)

    def _store(self, persist: Persist) -> None:
        base = self._base
        terms = [term for part in persist.parts for term in read(part.partial_merge).terms]
        shared = self.referee.merges(base, terms)
        new = Checkpoint(persist.record, self.replicas.at_cut, shared, base.merges + bool(terms))
        self._then("stored", self._swap, new)

    def _swap(self, new: Checkpoint) -> None:
        if self.hooks.holds_registry(self):
            require(self._base is self.referee.newest, "saved", "a commit forked the history")
            self.referee.commits(new)
            self._base = new
            self._then("swapped", self._announce, new)

    def _announce(self, new: Checkpoint) -> None:
        block = Symbol.of(checkpoint=new) if new.record.merged else None
        self.leader.committed(block, block, self.clock.now)
        self.poller.now()
        self.hooks.reached(self, "announced")
