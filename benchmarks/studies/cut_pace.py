"""The cuts that "auto" gives the main job, and their pace in `plan`'s model with phi-1_5's sizes.

python -m benchmarks.studies.cut_pace 'skew=0.7' 'skew=1 cut=1' 'epoch=40000'

Each argument sets fields of `Case`, whose times are those measured in journal/real-size.md. Days
are for a billion tokens.
"""

import sys
from dataclasses import dataclass, replace
from itertools import cycle, islice, pairwise
from pathlib import Path
from random import Random
from statistics import fmean, harmonic_mean

from msgspec import convert, structs

from benchmarks.runs import events
from benchmarks.slices import last_office_pace
from splitlap.job import Job, Model, with_settings
from splitlap.lab.network.links import draw_links
from splitlap.lab.plan import model as plan
from splitlap.planning.cuts import choose_cut
from splitlap.planning.pace import MERGING_SECONDS
from splitlap.planning.profiles import Facts, Layer, OfficeProfile, Speed
from splitlap.planning.recipe import resolve
from splitlap.protocol.shard.admission import Costs

MIB, LAYERS, LEARNT_A_RANK, TRIPS = 2**20, 24, 18432, 10**9 // 512
TENSOR_BYTES, SERVER_GRAPH_BYTES = MIB // 2, 24 * MIB
# Each real server's hundredths of a second for a trip, in three runs.
PACES = {
    "one-layer": (135, 303, 148, 128, 107, 139, 133, 141, 90, 120, 119, 103, 97, 106, 116, 160),
    "release": (167, 306, 201, 167, 167, 184, 183, 165, 155, 166, 161, 165, 142, 159, 163, 213),
    "deep": (63, 59, 57, 54, 64, 71, 62, 53, 71, 50, 66, 81, 41, 58, 56, 58),
    "equal": (1,),
}
DRIFT_SECONDS = 20
RANKS = (0, 1, 2, 3, 10, 20, 50, 100, 200, 400)  # between the groups of offices that are shown


@dataclass(frozen=True)
class Case:
    cut: str = "auto"
    skew: float = 0.7
    offices: int = 400
    servers: int = 16
    lanes: int = 4
    server_layer: float = 0.05  # seconds for a trip from a kept graph, on all its cores
    server_head: float = 0.06
    paces: str = "deep"  # how the servers differ
    drift: float = 0.12  # the deviation of each one's speed over minutes, in a slice
    graphs: int = 1  # whether they keep any
    step: float = 1.3  # on an idle tier, for all layers
    crowded: float = plan.CROWDED
    office_layer: float = 0.09  # in int8
    office_head: float = 0.15
    own_boxes: int = 20  # the other offices share theirs, and take three times as long
    scatter: float = 1.3  # the most by which an office's time differs from its timing
    server_error: float = 1.0  # the real times, over those from which the cuts are chosen
    office_error: float = 1.0
    warm_up: int = 60
    seconds: int = 240
    epoch: int = 0  # trips of a whole job in miniature, to run in place of a slice
    seed: int = 0
    run: str = ""  # a real run's folder, whose logged timings the cuts are then chosen from
    keys: str = "train.batch=128,model.lora_rank=16"  # of the job, between commas


def measure(case: Case) -> str:
    job, machines, shares = set_up(case)
    cuts = [job.cut_of(each.name) for each in shares]
    mean = fmean([each.layers for each in cuts], [each.trips for each in shares])
    shown = [(cuts[n].layers, cuts[n].window) for n in RANKS if n < len(cuts)]
    figures = (_epoch if case.epoch else _slice)(case, job, machines, shares)
    return f"mean cut {mean:.1f}, lag {job.train.max_lag}, cuts and windows {shown}\n  {figures}"


def set_up(case: Case) -> tuple[Job, plan.Machines, list[plan.Share]]:
    keys = [f"model.client_layers={case.cut}", f"local.servers={case.servers}", "seed=1"]
    job, draws = with_settings(Job(Model("")), keys + case.keys.split(",")), Random(case.seed)
    weights = {f"client-{n}": (n + 1) ** -case.skew for n in range(case.offices)}
    sizes = {name: round(TRIPS * x / sum(weights.values())) for name, x in weights.items()}
    slowness = {name: 1 if n < case.own_boxes else 3 for n, name in enumerate(sizes)}
    links = draw_links(job, list(sizes))
    profiles = tuple(
        OfficeProfile(sizes[x], _speed(case, slowness[x]), link.mbps * 1.2e5, link.rtt_ms / 1000, x)
        for x, link in links.items()
    )
    server = Speed(case.server_layer, case.server_head, lanes=case.lanes, int8=Layer())
    facts = Facts(2048, LAYERS, LEARNT_A_RANK, profiles, (server,) * case.servers)
    facts = _as_logged(facts, Path(case.run)) if case.run else facts
    job = resolve(choose_cut(job, facts), facts)

    def serving(cut: int) -> float:
        return case.server_error * (case.server_head + (LAYERS - cut) * case.server_layer)

    def share(number: int, name: str) -> plan.Share:
        cut, error = job.cut_of(name).layers, case.scatter ** draws.uniform(-1, 1)
        own = error * slowness[name] * (case.office_head + cut * case.office_layer)
        deepest = job.model.cut
        depth = plan.Depth(case.office_error * own, serving(cut) / serving(mean), cut / deepest)
        home = "" if case.epoch else f"server-{number % case.servers}"
        return plan.Share(name, sizes[name], links[name], depth, home)

    mean = round(fmean([job.cut_of(name).layers for name in sizes], list(sizes.values())))
    machines = _machines(job, case, mean, case.lanes * serving(mean))
    return job, machines, [share(number, name) for number, name in enumerate(sizes)]


def _as_logged(facts: Facts, run: Path) -> Facts:
    sizes, offices, servers = {x.name: x.per_epoch for x in facts.offices}, [], []
    for each in (x for x in events(run, "server-*") if x["event"] == "profile"):
        int8 = {k.removeprefix("int8_"): v for k, v in each.items() if k.startswith("int8_")}
        speed = convert(each | {"int8": int8 or None}, Speed)
        if "client" in each:
            link = each["upload_bytes_a_second"], each["rtt_seconds"]
            offices.append(OfficeProfile(sizes[each["client"]], speed, *link, each["client"]))
        else:
            servers.append(speed)
    speeds = tuple(islice(cycle(servers), len(facts.servers)))
    return structs.replace(facts, offices=tuple(offices), servers=speeds)


def _speed(case: Case, slowness: float) -> Speed:
    int8 = Layer(slowness * case.office_layer, 48 * MIB, 14.2 * MIB)
    sizes = 96 * MIB, 18.2 * MIB, 945 * MIB
    return Speed(1.5 * int8.seconds, slowness * case.office_head, *sizes, int8=int8)


def _machines(job: Job, case: Case, cut: int, trip: float) -> plan.Machines:
    news = round(job.model.cut * LEARNT_A_RANK * job.model.rank / 2)
    factors, shared = 2 if job.model.learns_a else 1, job.model.cut / LAYERS
    return plan.Machines(
        tuple(TENSOR_BYTES * bits // 4 for bits in job.wire.bits or (4, 4, 4, 2)),
        Costs(3 * TENSOR_BYTES, 4 * TENSOR_BYTES, TENSOR_BYTES, factors * news, 1, case.lanes),
        (0.45, 0.05, 0.5),
        plan.PassTime(0, 0.42 * trip),
        plan.PassTime(0, trip),
        case.graphs * (LAYERS - cut) * SERVER_GRAPH_BYTES,
        (0.45 * trip, 0.55 * trip),
        step=case.step * max(0.5, 1 - shared),
        tier_delay=5e-4,
        merge=case.step * max(0.25, shared),
        news_share=1 / factors,
        alone=min(2.5, case.lanes),
        crowded=case.crowded,
        merging=MERGING_SECONDS,
        office_merging=MERGING_SECONDS * 3,
        slowness=tuple(each / harmonic_mean(PACES[case.paces]) for each in PACES[case.paces]),
    )


def _epoch(case: Case, job: Job, machines: plan.Machines, shares: list[plan.Share]) -> str:
    small = [replace(x, trips=round(x.trips * case.epoch / TRIPS)) for x in shares]
    (model := plan.Model(job, machines, small)).run()
    pace = sum(x.trips for x in small) / model.seconds
    return f"{pace:.1f} trips/s, {_days(pace)} days, {_lanes(model)}"


def _slice(case: Case, job: Job, machines: plan.Machines, shares: list[plan.Share]) -> str:
    model, counts = plan.Model(job, machines, shares), []
    drift(model, case.drift, Random(case.seed))
    for until in case.warm_up, case.warm_up + case.seconds:
        while model.clock.now < until:
            model.clock.step()
        counts.append([x.done for x in model.offices])
    trips, sizes = [b - a for a, b in zip(*counts, strict=True)], [x.trips for x in shares]
    last = last_office_pace(list(zip(sizes, trips, strict=True)), case.seconds)
    groups = ((a, b) for a, b in pairwise(RANKS) if a < len(shares))
    got = [round(sum(trips[a:b]) / sum(trips) * TRIPS / sum(sizes[a:b]), 2) for a, b in groups]
    pace = sum(trips) / case.seconds
    return (
        f"{pace:.1f} trips/s, {_days(pace)} days by the tier and {_days(last)} by the last office, "
        f"{_lanes(model)}\n  of their shares {got}"
    )


def drift(model: plan.Model, deviation: float, draws: Random) -> None:
    """Changes every server's speed, and does so again each `DRIFT_SECONDS`."""
    for name, server in model.servers.items():
        kept = (server.slowness / model.slowness[name]) ** 0.8
        server.slowness = model.slowness[name] * kept * draws.lognormvariate(0, 0.6 * deviation)
    model.after(DRIFT_SECONDS, drift, model, deviation, draws)


def _lanes(model: plan.Model) -> str:
    lasted, lanes = model.clock.now, len(model.servers) * model.machines.costs.lanes
    waits = (f"{wait} {x / lasted:.0%}" for wait, x in model.waits.items() if x > lasted / 100)
    return f"{model.lane_seconds / lanes / lasted:.0%} busy ({', '.join(waits)})"


def _days(pace: float) -> str:
    return f"{TRIPS / max(1e-9, pace) / 86400:.2f}"


if __name__ == "__main__":
    for argument in sys.argv[1:]:
        pairs = (each.split("=", 1) for each in argument.split())
        given = {key: type(getattr(Case, key))(value) for key, value in pairs}
        print(given, measure(replace(Case(), **given)), flush=True)
