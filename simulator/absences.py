"""Jobs whose offices keep hours, come late, reread their text or leave, all drawn from a seed.

Besides the referee's promises, the job must wait for no office that has nothing to give, keep no
anchor of text that is gone, and hand its model over unless a server lost anchors.
"""

from collections import Counter, deque
from copy import deepcopy
from itertools import pairwise
from random import Random

from msgspec.structs import replace

from simulator.referee import Key, read, require
from simulator.scenario import TOKENS, Fault, OfficeSpec, Scenario, make_job
from simulator.world import Result, World
from splitlap.job import Train
from splitlap.protocol.shard.kept import Kept

DAY = 200  # seconds
DAYS_OF_GRACE = 7
SPARES_SECONDS = 5
SAVING_SECONDS = 15  # until a checkpoint records that an office has no text


def simulate_absences(seed: int) -> Result:
    return OfficeHours(draw_absences(seed)).run()


def draw_absences(seed: int) -> Scenario:
    rng = Random(f"absences {seed}")
    pick = rng.choice
    sizes = [40, *(pick([0, 2, 10, 40, 40, 120]) for _ in range(pick([1, 2, 3, 5, 8])))]
    offices = tuple(
        OfficeSpec(f"client-{number}", size, pick([0, 1, 1, 1]), compute=pick([0.01, 0.3]))
        for number, size in enumerate(sizes)
    )
    kinds = ["join_late", "join_late", "reread", "leave", "regroup", "stop", "crash_server"]
    faults = tuple(
        Fault(kind, rng.uniform(0, pick([0.1, 2]) * DAY), 2, rng.randrange(10**6))
        for kind in rng.choices(kinds, k=pick([1, 2, 6]))
    )
    train = Train(sequence_length=TOKENS, batch=pick([2, 8]), epochs=pick([1, 1, 2]))
    job = make_job(replace(train, mode=pick(["async", "async", "sync"])), every_seconds=5)
    job = replace(job, clients=replace(job.clients, grace_seconds=DAYS_OF_GRACE * DAY))
    return Scenario(job, offices, pick([1, 2, 3]), faults, seed=seed)


class WithSpares(World):
    """Each member keeps spares of its idle offices' anchors at the next, as real servers do."""

    def __init__(self, scenario: Scenario) -> None:
        super().__init__(scenario)
        self._givers: dict[int, Kept] = {}  # held, so that no other takes its id
        self._after(SPARES_SECONDS, self._give_spares)

    def _give_spares(self) -> None:
        self._after(SPARES_SECONDS, self._give_spares)
        members = self.tier.generation.members.values() if self.tier.generation else ()
        shards = [member.shard for member in members]
        for shard, other in pairwise([*shards, *shards[:1]]) if len(shards) > 1 else ():
            kept, heir = shard.anchors.kept, other.anchors.kept
            self._givers[id(kept)], giver = kept, str(id(kept))
            at_work = {x.client for x in shard.sessions.values() if not x.is_down_to_reserve}
            for office in heir.answer(giver, kept.offer(at_work)):
                heir.take_spare(giver, office, deepcopy(kept.samples[office]), other.budget.total)


class OfficeHours(WithSpares):
    def __init__(self, scenario: Scenario) -> None:
        super().__init__(scenario)
        rng = Random(f"hours {scenario.seed}")
        zones, share = rng.choice([1, 2, 3, 6]), rng.choice([0.2, 0.35, 0.5])
        self._closed: set[str] = set()
        self._has_consented: set[str] = set()
        self._gone: deque[set[Key]] = deque([set()] * 3, 3)  # by each of the last checkpoints
        self._checkpoint = 0
        self._awaited_in_vain: Counter[str] = Counter()  # seconds
        for spec in scenario.offices:
            if rng.random() < 0.8:
                self._closed.add(spec.name)
                self._after(DAY * rng.randrange(zones) / zones, self._open, spec, share * DAY)
        self._after(1, self._check)

    def run(self) -> Result:
        result = super().run()
        kept_all = all(fault.kind != "crash_server" for fault in self.scenario.faults)
        answers = [each.answers for each in result.status.clients if each.answers]
        is_sound = kept_all and not any(each.is_mostly_wrong for each in answers)
        is_withheld = is_sound and result.status.is_doubted
        require(not is_withheld, "complete", "a sound model is withheld: {}", result.status.notice)
        return result

    def _ensure_running(self, spec: OfficeSpec) -> None:
        self._has_consented.add(spec.name)
        if spec.name not in self._closed:
            super()._ensure_running(spec)

    def _open(self, spec: OfficeSpec, seconds: float) -> None:
        self._closed.remove(spec.name)
        if spec.name in self._has_consented:
            self._ensure_running(spec)
        self._after(seconds, self._close, spec.name)
        self._after(DAY, self._open, spec, seconds)

    def _close(self, name: str) -> None:
        self._closed.add(name)
        for office in self._running(name):
            office.kill()

    def _check(self) -> None:
        self._after(1, self._check)
        if (generation := self.tier.generation) is None or not hasattr(generation, "leader"):
            return
        record, leader = self.referee.newest.record, generation.leader
        empty = {name for name, own in leader.directory.accounts.items() if not own.whole_epoch}
        for name in empty.intersection(leader.measures.attendance.awaited):
            self._awaited_in_vain[name] += 1
            is_brief = self._awaited_in_vain[name] < SAVING_SECONDS
            require(is_brief, "progress", "{} is awaited with nothing to give", name)
        if record.number == self._checkpoint:
            return
        self._checkpoint = record.number
        self._gone.append(
            {
                (name, seq)
                for name, own in record.accounts.items()
                for seq in (own.rereads.withdrawn if name in self.tier.roster else own.server_set)
            }
        )
        kept = {
            term.key
            for own in (member.shard.anchors.kept for member in generation.members.values())
            for sample in (*own.samples.values(), *(each.sample for each in own.spares.values()))
            for anchor in sample.anchors
            for term in read(anchor.activation).terms
        }
        require(not kept & self._gone[0], "private", "anchors outlive {}", kept & self._gone[0])
