"""One simulated job from start to end: its offices, its servers and its faults."""

from dataclasses import dataclass
from functools import partial
from random import Random
from typing import Any

from simulator.generation import COMMIT_STEPS, MERGE_STEPS, SALVAGE_STEPS
from simulator.office import LOST, Office
from simulator.referee import Referee, require
from simulator.scenario import (
    MACHINE_FAULTS,
    MEMBERSHIP_FAULTS,
    ORDERS,
    SALVAGE_FAULTS,
    SERVER_FAULTS,
    Fault,
    OfficeSpec,
    Scenario,
)
from simulator.tier import Tier
from splitlap.job import with_settings
from splitlap.lab.plan.clock import Clock
from splitlap.protocol.ledger import Account, all_numbers
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.status import Status

SLOWDOWN = 30
AT_SERVERS = SERVER_FAULTS + MACHINE_FAULTS + MEMBERSHIP_FAULTS + SALVAGE_FAULTS
SETTINGS = (
    *("train.max_lag=0", "train.max_lag=1", "train.max_lag=3", "train.batch=2", "train.batch=9"),
    *("train.merge_every=2", "checkpoint.every_seconds=2", "checkpoint.keep=5"),
)


@dataclass(frozen=True)
class Result:
    status: Status
    referee: Referee

    @property
    def events(self) -> dict[str, list[dict[str, Any]]]:
        """Each node's event log, as a real node would have written it."""
        return self.referee.events


def simulate(scenario: Scenario) -> Result:
    """Raises `Violation` as soon as a promise is broken."""
    return World(scenario).run()


class World:
    def __init__(self, scenario: Scenario) -> None:
        self.scenario, self.clock, self.rng = scenario, Clock(), Random(scenario.seed)
        self.referee = Referee(scenario, self.clock)
        self.tier = Tier(self.referee, self.rng)
        self.processes: dict[str, list[Office]] = {spec.name: [] for spec in scenario.offices}
        self._suspect: set[str] = set()  # offices that gave the servers cause to refuse them
        self._twins = 0
        self._after = self.tier.process.after
        late = {self._spec(f).name: f.at for f in scenario.faults if f.kind == "join_late"}
        for spec in scenario.offices:
            self._after(late.get(spec.name, 0), self._ensure_running, spec)
        for fault in scenario.faults:
            self._after(fault.at, self.hit, fault)

    def hit(self, fault: Fault) -> None:
        if fault.kind in ORDERS:
            self._give_order(fault)
        elif fault.kind in AT_SERVERS:
            self._hit_server(fault)
        else:
            self._hit_office(fault)

    def run(self) -> Result:
        while self.tier.final is None:
            self.clock.step()
        self.referee.ends(self.tier.final)
        return Result(self.tier.final, self.referee)

    def _spec(self, fault: Fault) -> OfficeSpec:
        return self.scenario.offices[fault.target % len(self.scenario.offices)]

    def _running(self, name: str) -> list[Office]:
        return [office for office in self.processes[name] if office.process.alive]

    def _start(self, spec: OfficeSpec, node: str) -> None:
        office = Office(spec, node, self.tier, self.referee, self.rng, self._refused)
        self.processes[spec.name].append(office)

    def _ensure_running(self, spec: OfficeSpec) -> None:
        """The core keeps nothing on disk, so a crash, an empty disk and an old one are alike."""
        if not self._running(spec.name) and spec.name not in self.referee.gone:
            self._start(spec, spec.name)

    def _refused(self, office: Office, reason: str) -> None:
        name = office.spec.name
        require(name in self._suspect, "progress", "{} was refused: {}", name, reason)
        self._after(20, self._ensure_running, office.spec)

    def _give_order(self, fault: Fault) -> None:
        if fault.kind == "dismiss":
            self.referee.dismissed.add(self._spec(fault).name)
        else:
            self.tier.job = with_settings(self.tier.job, [SETTINGS[fault.target % len(SETTINGS)]])

    def _hit_office(self, fault: Fault) -> None:
        spec = self._spec(fault)
        running = self._running(spec.name)
        if not running:
            return
        office = self.rng.choice(running)
        match fault.kind:
            case "lose_connection" if office.connection is not None:
                office.connection.sever()
            case "late_dial":
                office.dial_again_late()
            case "crash":
                office.kill()
                self._after(fault.seconds, self._ensure_running, spec)
            case "reread" | "lose_snapshot":
                self._reread(spec, fault)
            case "twin":
                self._suspect.add(spec.name)
                self._twins += 1
                self._start(spec, f"{spec.name}.twin-{self._twins}")
            case "pause":
                office.pause(fault.seconds)
            case (
                "hoard"
                | "never_read"
                | "repeat"
                | "forge"
                | "poison"
                | "skip_scoring"
                | "skip_contribution"
            ):
                self._suspect.add(spec.name)
                office.vice, office.vice_until = fault.kind, self.clock.now + fault.seconds
            case "leave" | "vanish" if len(self.referee.gone) + 1 < len(self.processes):
                self.referee.gone[spec.name] = fault.kind
                self.tier.roster -= {spec.name} if fault.kind == "leave" else set()
                for each in running:
                    each.kill()

    def _reread(self, spec: OfficeSpec, fault: Fault) -> None:
        for office in self._running(spec.name):
            office.kill()
        text, rng = self.referee.texts[spec.name], Random(fault.target)
        if fault.kind == "lose_snapshot" and spec.name in self.referee.newest.record.accounts:
            self.referee.texts[spec.name] = Account(LOST, spec.per_epoch + 1)
        elif text.digest != LOST:
            numbers = all_numbers(spec.per_epoch, text.rereads.added, self.referee.train.epochs)
            share = rng.choice([0, 0.3, 1])
            emptied = Ranges.of(seq for seq in numbers if rng.random() < share)
            self.referee.rereads(spec.name, text, text.rereads.withdrawn | emptied, rng)
        self._after(fault.seconds, self._ensure_running, spec)

    def _hit_server(self, fault: Fault) -> None:
        tier = self.tier
        server = tier.servers[fault.target % len(tier.servers)]
        match fault.kind:
            case "crash_server":
                tier.crash(server, fault.seconds)
            case "pause_server":
                tier.pause(server, fault.seconds)
            case "partition" | "lose_power" | "lose_registry" | "fill_disk" | "busy_disk":
                getattr(tier, fault.kind)(server, fault.seconds)
            case "restart":
                tier.restart(server, fault.seconds)
            case "stop_registry":
                tier.stop_registry(fault.seconds)
            case "cut_link":
                other = tier.servers[(fault.target + 1) % len(tier.servers)]
                tier.cut_link(server, other, fault.seconds)
            case "crash_in_commit" | "pause_in_commit":
                step = COMMIT_STEPS[fault.target % len(COMMIT_STEPS)]
                tier.traps[step] = partial(self._hit_commit, fault, server)
            case "crash_in_step" | "pause_in_step" | "crash_in_salvage" | "pause_in_salvage":
                steps = MERGE_STEPS if fault.kind.endswith("step") else SALVAGE_STEPS
                tier.traps[self.rng.choice(steps)] = partial(self._hit_commit, fault, server)
            case "slow_server":
                tier.slow_down(server, SLOWDOWN)
                self._after(4 * fault.seconds, tier.slow_down, server, 1)
            case "regroup":
                tier.regroup()
            case "stop":
                tier.stop_requested = True

    def _hit_commit(self, fault: Fault, server: str) -> None:
        leader = self.tier.registry.commit.leader
        if fault.kind.endswith("in_salvage"):
            leader = self.tier.registry.holder or leader
        if fault.kind.startswith("pause"):
            self.tier.pause(leader, fault.seconds)
        else:
            self.tier.crash(self.rng.choice([leader, server]), fault.seconds)
