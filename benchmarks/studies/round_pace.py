"""How long a round's step takes on the main job's tier: the simulator, with phi-1_5's times.

    python -m benchmarks.studies.round_pace 'batch=8,16 pupils=1,48' 'step=2.5,0.6'

Each argument is a grid over the fields of `Case`. Servers differ, and passes share them, as
in `benchmarks/paced_tier.py`. It times the middle of the first round, and saves nothing meanwhile.
"""

from collections import Counter
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager, nullcontext
from dataclasses import dataclass
from random import Random
from typing import Any, NamedTuple
from unittest.mock import patch

from benchmarks.paced_tier import JITTER, LANES, SLOWNESS
from benchmarks.studies.version_waits import sweep
from simulator import generation
from simulator.member import Member
from simulator.scenario import TOKENS, TRIP_BYTES, OfficeSpec, Scenario, make_job
from simulator.tier import Tier
from simulator.world import World
from splitlap.job import Train
from splitlap.protocol.leader import round_crew
from splitlap.protocol.leader.batching import Batching
from splitlap.protocol.shard.admission import Costs
from splitlap.protocol.shard.pipeline import Pass, Pipeline
from splitlap.protocol.shard.tallying import Tallying
from splitlap.protocol.status import ServerLoad

TENSOR_BYTES = 2**19
# In trips, as timed on phi-1_5's shape. A backward pass with no graph makes a forward pass too.
COSTS = {"forward": 0.4, "backward": 0.6, "held out": 0.4, "target": 0.4, "anchor": 0.95}
FIXED_SHARE = 0.08  # of a whole pass, however short it is


@dataclass(frozen=True)
class Case:
    offices: int = 64
    pupils: int = 48
    batch: int = 8
    servers: int = 16
    trip: float = 1.4  # seconds for both passes of a whole micro-batch, on a middling server
    straggler: float = 0.0  # if any, the last two servers take so many times as long
    length: float = 1.0  # of a round's trips, as a share of that
    step: float = 0.6  # seconds
    noise: float = 0.0  # the deviation of the log of a pass's time, as on a shared host
    # A rule that is not in the product: so many more slots than a batch, whose last passes lag by
    # a version. It gains up to a fifth, and costs answers: journal/quick-rounds.md.
    spare: float = 0.0
    max_lag: int = 3  # the job's
    versions: int = 30  # that are timed, after a fifth as many
    seed: int = 0


class Shared:
    """A server's cores, which its passes share equally."""

    def __init__(self, member: Member) -> None:
        self._member, self._counted_at, self._turn = member, 0.0, 0
        self._left: dict[Callable[[], None], float] = {}

    def use(self, seconds: float, then: Callable[[], None]) -> None:
        self._count()
        self._left[then] = seconds
        self._plan()

    def _count(self) -> None:
        passed, self._counted_at = self._member.clock.now - self._counted_at, self._member.clock.now
        self._left = {x: left - passed / len(self._left) for x, left in self._left.items()}
        self._member._busy_seconds += passed if self._left else 0

    def _plan(self) -> None:
        self._turn += 1
        if self._left:
            seconds = max(0, min(self._left.values())) * len(self._left)
            self._member.process.after(seconds, self._end_one, self._turn)

    def _end_one(self, turn: int) -> None:
        if turn == self._turn:
            self._count()
            del self._left[then := min(self._left, key=self._left.__getitem__)]
            self._plan()
            then()


def paced(case: Case, seconds: Counter[str]) -> type[Member]:
    noise = Random(case.seed)

    class Paced(Member):
        def __init__(self, name: str, *given: Any) -> None:
            super().__init__(name, *given)
            self._cores = Shared(self)
            number = int(name.rpartition("-")[2])
            straggler = case.straggler if number >= case.servers - 2 else 0
            self._trip = case.trip * (straggler or SLOWNESS[number % len(SLOWNESS)])
            if not self.replicas.start.record.version:  # the main pass is not what is timed
                self._trip /= 100

        def occupy(self, trips: int, then: Callable[..., None], *arguments: Any) -> None:
            task = arguments[0]
            if hasattr(task, "trips") or hasattr(task, "loan"):
                kind = task.kind if isinstance(task, Pass) else task.loan.kind
                graph = task.trips[0].graph if isinstance(task, Pass) else task.graph
                cost = COSTS[kind] + (COSTS["forward"] if kind == "backward" and not graph else 0)
                cost *= FIXED_SHARE + (1 - FIXED_SHARE) * case.length
            else:
                kind = {"AnchorPass": "anchor", "TargetPass": "target"}.get(type(task).__name__)
                cost = COSTS[kind := kind or "held out"]
            cost *= self._trip * self.rng.uniform(1 - JITTER, 1 + JITTER)
            cost *= noise.lognormvariate(-(case.noise**2) / 2, case.noise)
            seconds[kind] += cost
            self._cores.use(cost, lambda: then(*arguments))

        def note_pace(self) -> None:
            self.shard.set_pace(self._trip * case.length)

        def _report(self) -> None:
            self._cores._count()
            busy, self._busy_seconds = min(1, self._busy_seconds), 0
            load = ServerLoad(busy_share=busy, seconds_per_micro_batch=self._trip)
            self.to_leader(self.shard.report(load))
            self.process.after(1, self._report)

    return Paced


@contextmanager
def leaving_stragglers(spare: float) -> Iterator[None]:
    can_use, send = Pipeline.can_use, Tallying.send
    grant, is_full = Batching.grant, Batching.is_full

    def may_lag(own: Pipeline, version: int) -> bool:
        return own.version - version <= 1 if own.spares_cores else can_use(own, version)

    def awaiting(own: Tallying, wanted: int, expiring: int, *given: Any) -> None:
        pipeline = own.trips.pipeline
        late = (
            x for x in pipeline.forwarded if x.has_slot and x.weights_at == pipeline.version - 1
        )
        send(own, wanted, expiring + (len([*late]) if pipeline.spares_cores else 0), *given)

    def more(own: Batching, batch: int, *given: Any) -> Counter[str]:
        return grant(own, round(batch * (1 + spare)) if own.is_round else batch, *given)

    def has_enough(own: Batching, batch: int, slow: Collection[str]) -> bool:
        if not own.is_round:
            return is_full(own, batch, slow)
        awaited = (tally.expiring for server, tally in own.tallies.items() if server not in slow)
        return own.total("done") >= batch and not any(awaited)

    with (
        patch.object(Pipeline, "can_use", may_lag),
        patch.object(Tallying, "send", awaiting),
        patch.multiple(Batching, grant=more, is_full=has_enough),
    ):
        yield


def scenario_of(case: Case) -> Scenario:
    draws, versions = Random(case.seed), 2 * case.versions
    chats = max(2, versions * case.batch // case.pupils)
    offices = tuple(
        OfficeSpec(
            f"client-{number}",
            per_epoch=chats + 4 if number < case.pupils else 4,
            rtt=draws.uniform(0.08, 0.3),
            bytes_a_second=draws.uniform(20, 50) * 1e6 / 8 * TRIP_BYTES / TENSOR_BYTES,
            compute=0.3,
            chats=chats if number < case.pupils else 0,
        )
        for number in range(case.offices)
    )
    train = Train(
        sequence_length=TOKENS,
        batch=128,
        max_lag=case.max_lag,
        max_staleness=10,
        window=6,
        merge_every=4,
    )
    return Scenario(
        make_job(train, every_seconds=500),
        offices,
        case.servers,
        costs=Costs(TRIP_BYTES, 2 * TRIP_BYTES, TRIP_BYTES // 4, TRIP_BYTES, 1, LANES),
        drafts=True,
        step_compute=case.step,
        seed=case.seed,
    )


class Pace(NamedTuple):
    """The means of the steps that were timed."""

    seconds: float
    trips: float
    anchors: float
    oldest: int  # trip, in versions from its first forward pass
    most_lag: int  # of a trip
    shares: dict[str, float]  # of the tier's cores, by the kind of pass

    def __str__(self) -> str:
        shares = ", ".join(f"{kind} {share:.0%}" for kind, share in sorted(self.shares.items()))
        return (
            f"{self.seconds:.2f} s a step of {self.trips:.1f} trips and {self.anchors:.1f} "
            f"anchors. Ages reach {self.oldest}. Cores: {shares}"
        )


def measure(case: Case) -> Pace:
    seconds = Counter[str]()
    with (
        patch.object(generation, "Member", paced(case, seconds)),
        patch.object(round_crew, "batch_of_round", lambda *_: case.batch),
        patch.object(Tier, "_require_within"),  # its limits are for the simulator's own times
        leaving_stragglers(case.spare) if case.spare else nullcontext(),
    ):
        world = World(scenario_of(case))

        def leader() -> Any:
            return world.tier.generation and world.tier.generation.host.rules.leader

        def run_until(version: int) -> float:
            seconds.clear()
            while leader().version < version:
                world.clock.step()
            return world.clock.now

        while not (leader() and leader().rounds.pupils):
            world.clock.step()
        first = leader().version + case.versions // 5
        timed = range(first, first + case.versions)
        began = run_until(timed.start)
        took = run_until(timed.stop) - began
    events = (x for log in world.referee.events.values() for x in log)
    joined = [x for x in events if x.get("applied_at") in timed and x.get("side") != "client"]
    trips, anchors = ([x for x in joined if x["event"] == kind] for kind in ("apply", "anchor"))
    return Pace(
        took / case.versions,
        len(trips) / case.versions,
        len(anchors) / case.versions,
        max(x["applied_at"] - x["computed_at"] for x in trips),
        max(x["lag"] for x in trips),
        {kind: own / took / case.servers for kind, own in seconds.items()},
    )


if __name__ == "__main__":
    sweep(Case(), lambda case: str(measure(case)))
