"""Everything about one simulated job that follows from its seed."""

from dataclasses import KW_ONLY, dataclass, field, replace
from random import Random
from typing import Literal

from simulator.answers import Answers
from splitlap.job import MOST_ROUNDS, Checkpoint, Clients, Job, Model, Server, Train, with_settings
from splitlap.protocol.shard.admission import Costs

TOKENS = 8  # in each micro-batch
TRIP_BYTES = 2**14
AMPLE_TRIPS = 2**14

OFFICE_FAULTS = (
    *("lose_connection", "late_dial", "crash", "twin", "pause", "hoard", "never_read"),
    *("repeat", "forge", "poison", "join_late", "leave", "vanish"),
)
SERVER_FAULTS = (
    *("crash_server", "crash_in_commit", "pause_server", "pause_in_commit", "partition"),
    *("slow_server", "regroup", "stop"),
)
MACHINE_FAULTS = ("lose_power", "cut_link", "lose_registry", "fill_disk", "busy_disk")
MEMBERSHIP_FAULTS = ("restart", "stop_registry")
ORDERS = ("dismiss", "change_settings")
SALVAGE_FAULTS = ("crash_in_step", "pause_in_step", "crash_in_salvage", "pause_in_salvage")


@dataclass(frozen=True)
class OfficeSpec:
    name: str
    per_epoch: int
    held_out: int = 1
    rtt: float = 0.1
    bytes_a_second: float = 3e6
    compute: float = 0.01  # seconds for each of its three passes
    loss: float = 0  # the chance that a message waits for a retransmission
    overflows: dict[int, str] = field(default_factory=dict)  # by seq, the message that always does
    chats: int = 0  # micro-batches in a round
    answers: Answers = "slow"
    most_rounds: int = MOST_ROUNDS
    has_feedback: bool = False


@dataclass(frozen=True)
class Fault:
    kind: str
    at: float
    seconds: float = 5
    target: int = 0  # the number of an office or a server


@dataclass(frozen=True)
class Scenario:
    job: Job
    offices: tuple[OfficeSpec, ...]
    servers: int = 2
    faults: tuple[Fault, ...] = ()
    costs: Costs = Costs(TRIP_BYTES, 2 * TRIP_BYTES, TRIP_BYTES // 4, TRIP_BYTES, 4)  # noqa: RUF009
    _: KW_ONLY
    drafts: bool = False
    server_compute: float = 0.005  # seconds for one micro-batch in one pass
    step_compute: float = 0  # seconds for a server's part of a step
    copy_seconds: float = 0  # for a server to put a checkpoint together, after its step
    tier_delay: float = 0.001
    tier_rate: float = 125e6  # bytes a second, from each server
    block_bytes: int = 2**16  # of the server block, in fp32
    seed: int = 0
    sites: tuple[str, ...] = ()  # of each server, or none
    site_delay: float = 0  # seconds between two sites, one way. The registry is at the first
    registry_delay: float = 0  # seconds that the registry takes over any call
    loans_astray: float = 0  # the chance that a lent pass or its answer is late or lost
    ledger_delay: float = 0  # seconds for a merge's ledger to reach a follower

    @property
    def checkpoint_bytes(self) -> int:
        return 3 * self.block_bytes


def make_job(train: Train, budget_trips: int = AMPLE_TRIPS, **checkpoint: int) -> Job:
    return Job(
        model=Model(name="symbolic", client_layers=2, freezes_first=True),
        train=train,
        server=Server(budget_trips * TRIP_BYTES / 2**20),
        clients=Clients(gather_seconds=5, grace_seconds=200),
        checkpoint=Checkpoint(**checkpoint),
    )


def draw(seed: int, clients: int | None = None) -> Scenario:
    """A fifth have no fault, a tenth one office that hangs, and the rest any mixture."""
    rng = Random(seed)
    pick = rng.choice
    count = clients or pick([1, 2, 3, 3, 4, 5, 6, 8] * 6 + [30])
    largest, skew = pick([6, 12, 24, 40]), pick([0, 0.7, 0.7, 2])
    offices = tuple(
        OfficeSpec(
            name=f"client-{number}",
            per_epoch=max(1 + (count > 30) * 3, round(largest / (number + 1) ** skew)),
            held_out=pick([0, 1, 2]),
            rtt=pick([0.002, 0.08, 0.15, 0.3, 0.3, 0.8]),
            bytes_a_second=pick([1e5, 3e6, 3e6]),
            compute=pick([0.002, 0.01, 0.1]),
            loss=pick([0, 0, 0.03]),
        )
        for number in range(count)
    )
    epochs = pick([1, 1, 2])
    total = epochs * sum(office.per_epoch for office in offices)
    modes: list[Literal["async", "sync"]] = ["async", "async", "sync"]
    corrections: list[Literal["refresh", "precondition"]] = ["refresh", "refresh", "precondition"]
    limit = pick(["tokens", "seconds", *[""] * 10])
    train = Train(
        mode=pick(modes),
        epochs=epochs,
        max_tokens=TOKENS * rng.randint(1, total) if limit == "tokens" else None,
        max_seconds=rng.uniform(1, 30) if limit == "seconds" else None,
        sequence_length=TOKENS,
        batch=pick([None, None, *(max(1, round(count * share)) for share in (0.2, 0.5, 2, 4))]),
        max_staleness=pick([0, 1, 2, 2, 10, 10]),
        window=pick([None, None, 1, 2, 4, 12]),
        correction=pick(corrections),
        merge_every=[1, 1, 2, 5, 1, 40, 3][seed % 7],
    )
    intervals: list[dict[str, int]] = [{}, {"every_seconds": pick([1, 3, 10])}]
    intervals += [{"every_versions": pick([1, 2, 5])}, {"every_seconds": 3, "every_versions": 4}]
    weather = pick(["calm"] * 2 + ["one hangs"] + ["stormy"] * 7)
    budget = pick([AMPLE_TRIPS, AMPLE_TRIPS, 2 * count + 2, 2 + count // 3])
    faults = []
    if weather == "one hangs":
        budget = AMPLE_TRIPS
        faults = [Fault(pick(["hoard", "never_read"]), rng.uniform(1, 5), 40, rng.randrange(count))]
    elif weather == "stormy":
        if seed % 4 == 0:
            message = ["Activation", "Gradient", "Contribution"][seed % 3]
            offices[0].overflows[seed % offices[0].per_epoch] = message
        kinds = rng.sample(OFFICE_FAULTS + SERVER_FAULTS, pick([1, 3, 8, 21]))
        horizon = pick([5, 15, 40])
        faults = [
            Fault(pick(kinds), rng.uniform(0, horizon), pick([0.1, 2, 6, 15]), rng.randrange(10**6))
            for _ in range(pick([2, 5, 12]) + count // 4)
        ]
    under = Random(f"machines {seed}")
    if weather == "stormy" and under.random() < 0.5:
        kinds = [*MACHINE_FAULTS, "crash_server", "partition"]
        for kind in under.choices(kinds, k=under.choice([1, 2, 6])):
            seconds = under.choice([0.1, 2, 8, 20, 60])
            faults.append(Fault(kind, under.uniform(0, horizon), seconds, under.randrange(10**6)))
    notes = Random(f"notes {seed}")
    if weather == "stormy" and notes.random() < 0.3:
        for kind in notes.choices(["reread", "reread", "lose_snapshot"], k=notes.choice([1, 5])):
            seconds = notes.choice([0.1, 2, 15])
            faults.append(Fault(kind, notes.uniform(0, horizon), seconds, notes.randrange(10**6)))
    return Scenario(
        job=make_job(train, budget, **pick(intervals)),
        offices=offices,
        servers=16 if count > 100 else pick([1, 2, 2, 3, 4]),
        faults=tuple(faults),
        costs=Costs(
            trip_bytes=TRIP_BYTES,
            evaluation_bytes=pick([1, 2]) * TRIP_BYTES,
            gradient_bytes=TRIP_BYTES // 4,
            contribution_bytes=pick([1, 8]) * TRIP_BYTES // 4,
            pass_size=pick([1, 4, 16]),
            lanes=[1, 1, 4][seed % 3],
        ),
        drafts=train.correction == "refresh" and pick([False, True]),
        server_compute=pick([0.001, 0.005, 0.04]),
        tier_delay=pick([0.001, 0.001, 0.03]),
        block_bytes=under.choice([2**16] * 4 + [2**23, 2**26]),
        seed=seed,
    )


def draw_with_lag(seed: int, clients: int | None = None) -> Scenario:
    """Draws a job as `draw` does, with gradients that may lag and servers slow enough for that."""
    drawn, pick = draw(seed, clients), Random(f"lag {seed}").choice
    return replace(
        drawn,
        job=with_settings(drawn.job, [f"train.max_lag={pick([1, 1, 2, 6])}"]),
        costs=replace(drawn.costs, pass_size=pick([1, 1, 4]), lanes=pick([1, 2, 4])),
        server_compute=pick([0.04, 0.2]),
    )


def draw_with_loans(seed: int, clients: int | None = None) -> Scenario:
    """Draws a job as `draw_with_lag` does, with one office that is too large for one server."""
    drawn, pick = draw_with_lag(seed, clients), Random(f"loans {seed}").choice
    first, *others = drawn.offices
    first = replace(first, per_epoch=60 + sum(each.per_epoch for each in drawn.offices))
    keys = [f"train.max_lag={pick([0, 1, 3])}", f"train.max_staleness={pick([0, 3, 10, 10])}"]
    keys += ["train.mode=async", f"train.window={pick([4, 12])}", f"train.batch={pick([3, 8])}"]
    keys += [f"server.memory_mib={pick([1, 256, 1024])}"]
    return replace(
        drawn,
        job=with_settings(drawn.job, keys),
        costs=replace(drawn.costs, lanes=pick([1, 1, 2])),
        server_compute=pick([0.1, 0.2]),
        offices=(first, *others),
        servers=max(drawn.servers, pick([2, 4])),
        loans_astray=pick([0, 0.02, 0.2]),
    )
