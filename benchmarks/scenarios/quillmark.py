"""The cooperative's own job on CPU servers: a slice of it, and the days that this projects.

It needs separate machines: `python -m benchmarks.apart prepare quillmark --seconds 600`. The job is
not told of that end, so it gets the settings of a whole one. The model is random, and only timed.
Names are kept, so the days leave out the offices' preparation.
"""

from collections.abc import Iterator

from benchmarks.bench import Bench, Figures
from benchmarks.corpora import equal_data
from benchmarks.results import Measure, ratio
from benchmarks.runs import endure, train
from benchmarks.slices import last_office_pace, slice_measures
from benchmarks.stages import batch_tokens
from splitlap.errors import UserError
from splitlap.lab.faults.plan import Fault, FaultPlan

SEEDS = (1,)
TOKENS, DAY = 1e9, 24 * 3600
TURNS, TURN_SECONDS = 10, 30


def measure(bench: Bench) -> Iterator[Measure]:
    if not (seconds := bench.request.seconds):
        raise UserError("quillmark is a slice. Use `benchmarks.apart prepare` with --seconds.")
    bench.use(equal_data(bench))
    local = bench.job.local
    # Just past the middle, so that the first half gives the pace without it.
    death = Fault(kind="kill", target=f"server-{local.servers - 1}", at=seconds / 2 + 1)
    runs = {
        "async": bench.arm("async", train),
        "lockstep": bench.arm("lockstep", train, "train.mode=sync"),
        "death": bench.arm("death", endure, faults=FaultPlan(fault=(death,))),
        "one-layer": bench.arm("one-layer", train, "model.client_layers=1", optional=True),
        "auto": bench.arm("auto", train, "model.client_layers=auto", optional=True),
        "naps": bench.arm("naps", endure, optional=True, faults=_naps(local.clients or 0)),
    }
    days_at_one_a_second = TOKENS / batch_tokens(bench.job) / DAY
    for name, run in runs.items():
        if run:
            yield from slice_measures(name, run)
            yield Measure(f"{name}: stop", run["stop_seconds"], "s")
        if run and name != "death":  # no job loses a server in every slice
            paces = {"tier": run["trips_a_second"], "last office": _last_pace(run, run)}
            if steady := run.get("steady"):
                paces["whole tier"] = steady["trips_a_second"]
                paces["whole tier's last office"] = _last_pace(run, steady)
            for by, pace in paces.items():
                days = ratio(days_at_one_a_second, pace)
                yield Measure(f"{name}: a billion tokens, by the {by}", days, "days")
    if run := runs["death"]:
        yield Measure("death: trips undone", run["undone"])
        yield Measure("death: until the next update", run["kill"], "s")
        kept = ratio(run["trips_a_second"], run["first_half_pace"])
        yield Measure("death: its cost, at the pace before", (1 - kept) * run["slice_seconds"], "s")
    lead = ratio(runs["async"]["trips_a_second"], runs["lockstep"]["trips_a_second"])
    yield Measure("pace over lockstep", lead, "x", 4)


def _last_pace(run: Figures, stretch: Figures) -> float:
    trips = stretch["office_trips"]
    offices = [(x["micro_batches"], trips.get(name, 0)) for name, x in run["offices"].items()]
    return last_office_pace(offices, stretch["slice_seconds"])


def _naps(offices: int) -> FaultPlan:
    """A tenth of the offices are paused at any time."""
    naps = (
        Fault(
            kind="pause",
            target=f"client-{number}",
            at=1 + (number + TURNS // 2) % TURNS * TURN_SECONDS,
            every=TURNS * TURN_SECONDS,
            seconds=TURN_SECONDS,
        )
        for number in range(offices)
    )
    return FaultPlan(fault=tuple(naps))
