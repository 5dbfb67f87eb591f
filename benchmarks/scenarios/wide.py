"""A whole epoch with real tensor sizes on real links, where the largest office's upload decides.

The model is random, so this measures time only. `busy` measures what the same settings learn.
"""

from collections.abc import Iterator

from benchmarks.bench import LOCKSTEP, TEXTBOOK, Bench
from benchmarks.corpora import equal_data, wide_model
from benchmarks.quality import release_run, timed_run
from benchmarks.results import Measure, ratio
from benchmarks.runs import endure
from splitlap.job import with_settings
from splitlap.lab.faults.plan import Fault, FaultPlan
from splitlap.profiles import Facts, OfficeProfile, Speed
from splitlap.recipe import USUAL_BITS, resolve

SEEDS = (1,)
LARGEST_CHARACTERS, LARGEST_TRIPS = 370_000, 658  # which take the release five minutes
LARGEST_LINKS = {"mid": (35, 190, 0.5), "worst": (20, 300, 1)}  # Mbit/s, ms and % lost
PHI = (2048, 24, 18432)  # width, layers, and weights of a layer that learn for each unit of rank
ARMS = {"async": (), "sync": LOCKSTEP, "textbook": TEXTBOOK}
DEATH = FaultPlan(fault=(Fault(kind="kill", target="leader", at=45, seconds=15),))


def measure(bench: Bench) -> Iterator[Measure]:
    local = bench.job.local
    shares = sum(n**-local.skew for n in range(1, 1 + (local.clients or 1)))
    bench.use(wide_model(bench), equal_data(bench, int(LARGEST_CHARACTERS * shares)))
    for link in LARGEST_LINKS:
        runs = {
            name: bench.arm(
                f"{link}-{name}", timed_run, *_as_for_phi(bench, link, *mode), largest_cores=4
            )
            for name, mode in ARMS.items()
        }
        runs["release"] = release_run(
            bench, f"{link}-release", timed_run, _link(link), largest_cores=4
        )
        for name, target in ("release", 2), ("sync", 4), ("textbook", 8):
            lead = ratio(runs[name]["seconds"], runs["async"]["seconds"])
            yield Measure(f"{link} link: a whole epoch, over {name}", lead, "x", target)
        for name, run in runs.items():
            yield Measure(f"{link}-{name}: the epoch", run["seconds"], "s")
            yield Measure(f"{link}-{name}: training", run["training_seconds"], "s")
            yield Measure(f"{link}-{name}: slowest 1% of steps", run["trip_p99_seconds"], "s")
    run = bench.arm("mid-death", endure, *_as_for_phi(bench, "mid"), faults=DEATH)
    yield Measure("with the leader killed: the epoch", run["seconds"], "s")
    yield Measure("with the leader killed: slowest 1% of steps", run["trip_p99_seconds"], "s")
    yield Measure("with the leader killed: updates resume after", run["kill"], "s", most=10)


def _link(link: str) -> str:
    mbps, rtt_ms, loss = LARGEST_LINKS[link]
    return f"local.link=[{{client=0, mbps={mbps}, rtt_ms={rtt_ms}, loss_percent={loss}}}]"


def _as_for_phi(bench: Bench, link: str, *mode: str) -> list[str]:
    """With the bits, batch and merge period that phi-1_5 would get on quick servers."""
    job, (mbps, rtt_ms, _) = with_settings(bench.job, mode), LARGEST_LINKS[link]
    sizes = (LARGEST_TRIPS * n**-job.local.skew for n in range(1, 1 + (job.local.clients or 1)))
    offices = (OfficeProfile(round(n), Speed(), mbps * 1e6 / 8, rtt_ms / 1000) for n in sizes)
    job = resolve(job, Facts(*PHI, tuple(offices), (Speed(),) * job.local.servers))
    chosen = f"train.batch={job.train.batch}", f"train.merge_every={job.train.merge_every}"
    return [_link(link), *mode, *chosen, f"wire.bits={[*(job.wire.bits or USUAL_BITS)]}"]
