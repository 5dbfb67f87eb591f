"""The servers across generations: the registry, who is up, and the faults that end a generation."""

from collections.abc import Callable
from random import Random

from splitlap.lab.simulator.clock import Process
from splitlap.lab.simulator.generation import Generation, Hooks
from splitlap.lab.simulator.member import Member
from splitlap.lab.simulator.referee import Referee
from splitlap.protocol.effects import Log
from splitlap.protocol.leader_effects import Finish
from splitlap.protocol.overview import overview
from splitlap.protocol.status import Status

TIER_SILENCE_SECONDS = 5.0


class Tier:
    def __init__(self, referee: Referee, rng: Random) -> None:
        self.referee, self.rng = referee, rng
        self.scenario, self.clock = referee.scenario, referee.clock
        self.process = Process(self.clock)  # never fails
        self.servers = [f"server-{number}" for number in range(self.scenario.servers)]
        self.roster = frozenset(office.name for office in self.scenario.offices)
        self.final: Status | None = None
        self.stop_requested = False
        self.traps: dict[str, Callable[[], None]] = {}  # by the step of a commit that springs them
        self.members: dict[str, Member] = {}
        self._away_until = dict.fromkeys(self.servers, 0.0)
        self._slow = dict.fromkeys(self.servers, 1.0)
        self._generations = 0
        self._in_generation = False
        self._begin(rollback=False)
        self.process.after(1, self._steer)

    def answering(self, server: str) -> Member | None:
        member = self.members.get(server)
        awake = member and member.process.alive and member.process.paused_until <= self.clock.now
        return member if awake else None

    def holds_registry(self, generation: Generation) -> bool:
        return generation.number == self._generations

    # Faults.

    def crash(self, server: str, seconds: float) -> None:
        if server in self.members:
            self.members[server].kill()
        self._lose(server, seconds)

    def partition(self, server: str, seconds: float) -> None:
        """From the other servers only. It goes on serving its offices until it notices."""
        self._lose(server, seconds)

    def pause(self, server: str, seconds: float) -> None:
        if server in self.members:
            self.members[server].process.pause(seconds)
        if seconds > TIER_SILENCE_SECONDS:
            self._lose(server, seconds)

    def slow_down(self, server: str, factor: float) -> None:
        self._slow[server] = factor
        if server in self.members:
            self.members[server].slowdown = factor

    def _lose(self, server: str, seconds: float) -> None:
        now, generation = self.clock.now, self.generation
        self._away_until[server] = max(self._away_until[server], now + seconds)
        if server not in generation.members or not self._in_generation:
            return
        self._in_generation = False
        generation.cut_off.add(server)
        generation.replicas.broken = True
        for member in generation.members.values():
            awake_at = max(now, member.process.paused_until)
            member.process.at(awake_at + self.rng.uniform(0, TIER_SILENCE_SECONDS), member.close)
        self.process.after(self.rng.uniform(0.1, TIER_SILENCE_SECONDS), self._begin, True)

    # Generations.

    def _begin(self, rollback: bool, score_in_seconds: float = 0) -> None:
        servers = self._present()
        if not servers:
            self.process.after(1, self._begin, rollback)
            return
        self.rng.shuffle(servers)
        for server in servers:
            if server in self.members:
                self.members[server].close()
        self._generations += 1
        self._in_generation = True
        hooks = Hooks(self.holds_registry, self._reached, self._finished)
        self.generation = Generation(
            self._generations, servers, self.referee, self.rng, hooks, score_in_seconds
        )
        self.generation.leader.set_roster(self.roster)
        self.members |= self.generation.members
        record = self.referee.newest.record
        fields = {"checkpoint": record.number, "version": record.version, "rollback": rollback}
        for server in servers:
            self.members[server].slowdown = self._slow[server]
            self.referee.record(
                server, self._generations, Log("resume", fields | {"members": servers})
            )

    def _present(self) -> list[str]:
        return [server for server in self.servers if self._away_until[server] <= self.clock.now]

    def _steer(self) -> None:
        leader = self.generation.leader
        leader.set_roster(self.roster)
        if self.stop_requested:
            leader.request("stopped")
        if any(server not in self.generation.members for server in self._present()):
            leader.request("regroup")
        self.referee.check_progress()
        self.process.after(1, self._steer)

    def _reached(self, generation: Generation, step: str) -> None:
        if generation is self.generation and step in self.traps:
            self.process.after(self.rng.choice([0, 0.002]), self.traps.pop(step))

    def _finished(self, generation: Generation, finish: Finish) -> None:
        ending = finish.ending
        if not (self.holds_registry(generation) and self._in_generation):
            return
        self._in_generation = False
        for member in generation.members.values():
            member.close()
        if ending in ("regroup", "stopped"):
            self.stop_requested &= ending == "regroup"
            self.process.after(
                self.rng.uniform(0.1, 2), self._begin, False, finish.score_in_seconds
            )
        else:
            self.final = overview(generation.leader, 0, 0)
            self.final.ending = ending
