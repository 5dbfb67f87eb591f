"""The servers together: the faults that hit them, and how long they may take to get over one."""

from collections.abc import Callable
from functools import partial
from random import Random

from simulator.generation import Generation
from simulator.links import Machine, Network, Registry
from simulator.member import Member
from simulator.referee import Checkpoint, Referee, require
from simulator.server import Server
from splitlap.lab.plan.clock import Process
from splitlap.protocol.failover_messages import View
from splitlap.protocol.leader.core import DRAIN_SECONDS, STOP_SECONDS, Leader
from splitlap.protocol.leader.effects import Finish
from splitlap.protocol.leader.overview import overview
from splitlap.protocol.replication import COPIES
from splitlap.protocol.status import Status

# Each counts from the last time that a fault of the servers began or ended.
LONGEST_REGROUPING_SECONDS = 35  # a silence, a leader that stands down, and a cold start's wait
LONGEST_SAVE_SECONDS = 10  # from its cut
LONGEST_TRIP_SECONDS = 20  # from its acceptance
LONGEST_DRAIN_SECONDS = 25  # from the last credit to the end of the generation
PASSES_AWAITED = 40  # by either of those besides, at the slowest pace since it began
STEPS_AWAITED = 3
CHECKPOINTS_MOVED = 8  # whose time on the network each may take besides

SIGTERM_SECONDS = 90  # systemd's
REVOKE_SECONDS = 16  # that the command waits for any server that it cannot tell
LONGEST_OUTAGE_SECONDS = 360  # that a server stays in its generation without the registry


def _is_draining(leader: Leader) -> bool:
    """The last evaluation stops no training, nor does a finished job that is resumed for it."""
    measures = leader.measures
    awaits_scores = leader.evaluator.scoring or measures.owing_scores or measures.owing_rounds
    gathers = leader._is_resumed and not leader._has_results and leader._awaits_offices()
    is_last_evaluation = measures.ending() and (awaits_scores or gathers)
    return not (leader.plan.admitting or measures.started_at is None or is_last_evaluation)


def _awaits_a_scorer(leader: Leader) -> bool:
    """All is saved, and a stop waits only for offices that have dropped out of its scoring."""
    evaluator = leader.evaluator
    is_idle = not (evaluator.at_work or leader.open)
    return bool(evaluator.is_stopping and evaluator.scoring and is_idle)


def _owes_a_halt(leader: Leader) -> bool:
    """With nothing saved there is no model to score later, and a diverged job ends as that."""
    is_exempt = leader.has_diverged or leader._late_scoring or not leader.measures.record.trained
    return leader.evaluator.is_stopping and not is_exempt


class Tier:
    def __init__(self, referee: Referee, rng: Random) -> None:
        self.referee, self.rng = referee, rng
        self.scenario, self.clock = referee.scenario, referee.clock
        self.process = Process(self.clock)  # never fails
        self.servers = [f"server-{number}" for number in range(self.scenario.servers)]
        self.sites = dict(zip(self.servers, self.scenario.sites, strict=False))
        self.job = self.scenario.job  # as the registry has it
        self.rollbacks = 0
        self.arrivals_until = 0.0  # so long, offices may keep a stop's scoring short of a majority
        self.offered: dict[tuple[str, int], Checkpoint] = {}  # by survivor and version
        self.roster = frozenset(office.name for office in self.scenario.offices)
        self.final: Status | None = None
        self.stop_requested, self._resumes = False, True
        self.traps: dict[str, Callable[[], None]] = {}  # by the step of a commit that springs them
        self.registry, self.network = Registry(self.clock), Network(self.scenario, self.clock, rng)
        self.machines = {name: Machine(Process(self.clock)) for name in self.servers}
        self.generation: Generation | None = None  # the newest
        self.processes = {name: Server(name, self) for name in self.servers}
        self._down_until = dict.fromkeys(self.servers, 0.0)
        self._away_seconds: dict[str, float] = {}  # after a planned stop
        self._troubled_until = dict.fromkeys(self.servers, 0.0)  # by any fault but its disk's
        self._calm_since = self._running_at = self._admitting_at = self._unstopped_at = 0.0
        self._slowed_at: dict[float, float] = {}  # when each slowdown was last in force
        # What a hung office has begun ends only when it is cut off.
        hangs = any(fault.kind in ("hoard", "never_read") for fault in self.scenario.faults)
        self._patience = hangs * self.scenario.job.clients.patience_seconds
        self.process.after(1, self._check_times)

    @property
    def failures(self) -> int:
        """The generations that have ended with unsaved work, whether or not some was salvaged."""
        return self.rollbacks + self.referee.counts["salvage"]

    def view(self) -> View:
        commit = self.registry.commit
        return View(
            servers=self.servers,
            clients=self.roster,
            dismissed=frozenset(self.referee.dismissed),
            alive=self.registry.alive,
            generation=commit.generation,
            leader=commit.leader,
            job=self.job,
            stop_requested=self.stop_requested,
            ended=commit.ended,
            seen_at=self.clock.now,
            sites=self.sites,
            is_unsaved=commit.running,
        )

    def answering(self, server: str) -> Member | None:
        host = self.processes[server]
        return host.member if self.machines[server].is_awake and host.takes_offices else None

    def reached(self, generation: Generation, step: str) -> None:
        if generation is self.generation and step in self.traps:
            self.process.after(self.rng.choice([0, 0.002]), self.traps.pop(step))

    def finished(self, leader: Leader, finish: Finish) -> None:
        if finish.ending == "stopped" and self._resumes:
            self.process.after(self.rng.uniform(0.1, 2), self._resume)
        elif finish.ending != "regroup":
            self.final = overview(leader, 0, 0)
            self.final.ending = finish.ending
            for server in self.processes.values():  # the clock stops before they would hear of it
                if server.member:
                    server.member.close()

    def stop_for_good(self) -> None:
        self.stop_requested, self._resumes = True, False

    def check_sites(self, generation: Generation, holders: tuple[str, ...]) -> None:
        """A commit may be at one site only if no member elsewhere was able to store it."""
        since, covered = generation.saving_since or 0, {self.sites.get(x) for x in holders}
        for name in generation.serving if len(covered) == 1 else ():
            disk = max(self.machines[name].disk_full_until, self.machines[name].disk_busy_until)
            was_able = max(disk, *self._troubled_until.values()) < since
            is_missed = was_able and self.sites.get(name) not in covered
            require(not is_missed, "saved", "{} are at one site, and {} is not", holders, name)

    def _resume(self) -> None:
        self.stop_requested = False
        self.registry.swap(self.registry.commit, ended=False, gathers=True, gathered_seconds=0)

    # Faults.

    def crash(self, server: str, seconds: float) -> None:
        self._note_fault(seconds, server)
        self.processes[server].kill()
        self._down_until[server] = max(self._down_until[server], self.clock.now + seconds)
        self.process.after(seconds, self._restart, server)

    def restart(self, server: str, seconds: float) -> None:
        """A planned stop, after which the server is down for that long."""
        host = self.processes[server]
        self._away_seconds[server] = seconds
        host.process.after(0, host.tell_rules, host.rules.leave)
        # After the first wait, a server that was paused gets a moment to notice the time.
        killed = partial(require, False, "progress", "{} outlasted its time to stop", server)
        host.process.after(SIGTERM_SECONDS - 1, host.process.after, 1, killed)

    def left(self, server: str) -> None:
        self.processes[server].process.after(0.5, self.crash, server, self._away_seconds[server])

    def lose_power(self, server: str, seconds: float) -> None:
        """A crash that closes no connection."""
        self.partition(server, seconds)
        self.crash(server, seconds)

    def partition(self, server: str, seconds: float) -> None:
        """From the other servers only. It goes on serving its offices until it notices."""
        self._note_fault(seconds, server)
        for other in self.servers:
            self.network.cut(server, other, seconds)

    def cut_link(self, one: str, other: str, seconds: float) -> None:
        self._note_fault(seconds, one, other)
        self.network.cut(one, other, seconds)

    def lose_registry(self, server: str, seconds: float) -> None:
        self._note_fault(seconds, server)
        machine = self.machines[server]
        machine.registry_lost_until = max(machine.registry_lost_until, self.clock.now + seconds)

    def stop_registry(self, seconds: float) -> None:
        """Each server finds it again at its own time."""
        for server in self.servers:
            self.lose_registry(server, seconds + self.rng.uniform(0, 4))

    def pause(self, server: str, seconds: float) -> None:
        self._note_fault(seconds, server)
        self.processes[server].pause(seconds)

    def fill_disk(self, server: str, seconds: float) -> None:
        self._note_fault(seconds)
        machine = self.machines[server]
        machine.disk_full_until = max(machine.disk_full_until, self.clock.now + seconds)

    def busy_disk(self, server: str, seconds: float) -> None:
        self._note_fault(seconds)
        machine = self.machines[server]
        machine.disk_busy_until = max(machine.disk_busy_until, self.clock.now + seconds)

    def slow_down(self, server: str, factor: float) -> None:
        self.machines[server].slowdown = factor
        if member := self.processes[server].member:
            member.slowdown = factor

    def regroup(self) -> None:
        for server in self.processes.values():
            if server.rules.leader:
                server.rules.leader.request("regroup")

    def _restart(self, server: str) -> None:
        machine = self.machines[server]
        if not machine.process.alive and self.clock.now >= self._down_until[server]:
            machine.process = Process(self.clock)
            self.processes[server] = Server(server, self)

    # Stalls.

    def _note_fault(self, seconds: float, *troubled: str) -> None:
        self._calm_since = self.clock.now
        if seconds:
            self.process.after(seconds, self._note_fault, 0)
        for server in troubled:
            until = self._troubled_until[server]
            self._troubled_until[server] = max(until, self.clock.now + seconds)

    def _check_times(self) -> None:
        """Only while the servers that no fault is troubling could do it by themselves."""
        now, generation = self.clock.now, self.generation
        self.referee.check_progress()
        self._check_revocations()
        self.process.after(1, self._check_times)
        self._slowed_at |= {machine.slowdown: now for machine in self.machines.values()}
        sound = {x: self.machines[x] for x in self.servers if self._troubled_until[x] <= now}
        if generation and generation.is_running:
            self._running_at = now
            free = [n for n, x in sound.items() if max(x.disk_full_until, x.disk_busy_until) <= now]
            able = len(free) >= min(COPIES, len(self.servers)) and generation.name in sound
            able &= len({self.sites.get(x) for x in free}) >= min(2, len({*self.sites.values()}))
            leader = generation.host.rules.leader
            is_excused = now < self.arrivals_until and leader and leader.evaluator.scoring
            if leader is None or is_excused or not _is_draining(leader):
                self._admitting_at = now
            elif _awaits_a_scorer(leader):
                self._admitting_at += 1  # that second counts only against the stop's own deadline
            if leader is None or not _owes_a_halt(leader):
                self._unstopped_at = now
            if able and generation.saving_since is not None:
                self._require_within(LONGEST_SAVE_SECONDS, "a save", generation.saving_since)
            if sound.keys() >= set(generation.servers):
                trips = self.referee.accepted_at.get(generation.number, {})
                self._require_passes(
                    LONGEST_TRIP_SECONDS, "a trip", next(iter(trips.values()), now)
                )
                if able:
                    self._require_passes(LONGEST_DRAIN_SECONDS, "a drain", self._admitting_at)
                    longest = STOP_SECONDS + LONGEST_DRAIN_SECONDS - DRAIN_SECONDS
                    self._require_passes(longest, "a stop", self._unstopped_at)
            return
        self._admitting_at = self._unstopped_at = now
        newest = self.registry.commit.checkpoint
        has_copy = newest is None or any(
            newest in x.memory or (newest in x.disk and x.disk_busy_until <= now)
            for x in sound.values()
        )
        if has_copy and 2 * len(sound) > len(self.servers):
            self._require_within(LONGEST_REGROUPING_SECONDS, "a regrouping", self._running_at)

    def _check_revocations(self) -> None:
        """A member that lacks the registry serves no office for longer than `revoke` waits."""
        for name, server in self.processes.items():
            if server.member and server.process.alive:
                since = max(server.rules.view.seen_at, server.process.paused_until)
                is_blind = self.clock.now - since >= REVOKE_SECONDS
                require(not (is_blind and server.member.links), "revoked", "{} kept offices", name)
                is_in_time = self.clock.now - since < LONGEST_OUTAGE_SECONDS
                require(is_in_time, "revoked", "{} rode out an outage for too long", name)

    def _require_passes(self, seconds: float, what: str, began_at: float) -> None:
        slowdown = max(factor for factor, at in self._slowed_at.items() if at >= began_at)
        passes = PASSES_AWAITED * self.scenario.server_compute * slowdown
        self._require_within(seconds + passes + self._patience, what, began_at)

    def _require_within(self, seconds: float, what: str, began_at: float) -> None:
        moving = CHECKPOINTS_MOVED * self.scenario.checkpoint_bytes / self.scenario.tier_rate
        slowdown = max(machine.slowdown for machine in self.machines.values())
        stepping = STEPS_AWAITED * self.scenario.step_compute * slowdown
        moving += self.scenario.copy_seconds
        waited = self.clock.now - max(began_at, self._calm_since) - moving - stepping
        require(waited < seconds, "progress", "{} took {:.0f} s", what, waited)
