"""The cuts that "auto" gives Quillmark, and their pace in `plan`'s model with phi-1_5's sizes.

python -m benchmarks.studies.cut_pace 'skew=0.7' 'skew=1 cut=1'

Each argument sets fields of `Case`. Days are for a billion tokens, by the office that ends last.
"""

import sys
from dataclasses import dataclass, replace
from statistics import fmean

from benchmarks.scenarios.quillmark import FEWEST_TIMED_TRIPS
from splitlap.choices import choices, describe_choices
from splitlap.cut import choose_cut
from splitlap.job import Job, Model, with_settings
from splitlap.lab.network.links import draw_links
from splitlap.lab.plan import model as plan
from splitlap.profiles import Facts, Layer, OfficeProfile, Speed
from splitlap.protocol.shard.admission import Costs
from splitlap.recipe import resolve

MIB, LAYERS, LEARNT_A_RANK, TRIPS = 2**20, 24, 18432, 10**9 // 512
TENSOR_BYTES, SERVER_GRAPH_BYTES = MIB // 2, 24 * MIB
WARM_UP_SECONDS, LARGEST = 100, 5


@dataclass(frozen=True)
class Case:
    cut: str = "auto"
    skew: float = 0.7
    offices: int = 400
    servers: int = 16
    lanes: int = 4
    server_layer: float = 0.05  # seconds for a trip from a kept graph, on all its cores
    server_head: float = 0.06
    server_merging: float = 0.006  # for each layer of a trip's contribution
    office_layer: float = 0.09  # in int8
    office_head: float = 0.15
    server_error: float = 1.0  # the real times, over those from which the cuts are chosen
    office_error: float = 1.0
    seconds: int = 150
    epoch: int = 0  # trips of a whole job in miniature, to run in place of a slice
    keys: str = "train.batch=128"  # of the job, between commas


def measure(case: Case) -> str:
    keys = [f"model.client_layers={case.cut}", f"local.servers={case.servers}"]
    job = with_settings(Job(Model("")), keys + case.keys.split(","))
    weights = {f"client-{n}": (n + 1) ** -case.skew for n in range(case.offices)}
    sizes = {name: round(TRIPS * x / sum(weights.values())) for name, x in weights.items()}
    links = draw_links(job, list(sizes))
    int8 = Layer(case.office_layer, 48 * MIB, 14.2 * MIB)
    office = Speed(1.5 * int8.seconds, case.office_head, 96 * MIB, 18.2 * MIB, 850 * MIB, int8=int8)
    profiles = tuple(
        OfficeProfile(sizes[name], office, link.mbps * 1.2e5, link.rtt_ms / 1000, name)
        for name, link in links.items()
    )
    server = Speed(case.server_layer, case.server_head, lanes=case.lanes, int8=int8)
    facts = Facts(2048, LAYERS, LEARNT_A_RANK, profiles, (server,) * case.servers)
    job = resolve(choose_cut(job, facts), facts)
    cuts = {name: job.cut_of(name) for name in sizes}
    mean = fmean([each.layers for each in cuts.values()], list(sizes.values()))

    def serving(cut: float) -> float:
        own = case.server_head + (LAYERS - cut) * case.server_layer + cut * case.server_merging
        return case.server_error * case.lanes * own

    def depth(cut: int) -> plan.Depth:
        own = case.office_error * (case.office_head + cut * case.office_layer)
        return plan.Depth(own, serving(cut) / serving(mean), cut / mean)

    shares = [plan.Share(x, sizes[x], links[x], depth(cuts[x].layers)) for x in sizes]
    machines = _machines(job, case, mean, serving(mean))
    if case.epoch:
        small = [replace(x, trips=round(x.trips * case.epoch / TRIPS)) for x in shares]
        (model := plan.Model(job, machines, small)).run()
        return f"{model.seconds * TRIPS / sum(x.trips for x in small) / 86400:.2f} days"
    model, counts = plan.Model(job, machines, shares), []
    for until in WARM_UP_SECONDS, WARM_UP_SECONDS + case.seconds:
        while model.clock.now < until:
            model.clock.step()
        counts.append([model.lane_seconds, model.leader.merges, *(x.done for x in model.offices)])
    busy, merges, *rates = ((b - a) / case.seconds for a, b in zip(*counts, strict=True))
    timed = [x for x in shares if x.trips / TRIPS * sum(rates) * case.seconds >= FEWEST_TIMED_TRIPS]
    last = max(
        x.trips / max(1e-9, rate) for x, rate in zip(timed or shares[:1], rates, strict=False)
    )
    shards = [server.shard for server in model.servers.values()]
    age = fmean(age for shard in shards for age in shard.trips.ages.elements())
    late = fmean(age for shard in shards for age in shard.collection.ages.elements())
    return (
        f"{describe_choices(choices(job))}, mean cut {mean:.1f}, the largest offices' cuts and "
        f"windows {[(x.layers, x.window) for x in cuts.values()][:LARGEST]}\n"
        f"  {sum(rates):.1f} trips/s, {busy / case.servers / case.lanes:.0%} busy, a merge every "
        f"{1 / merges:.1f} s, {TRIPS / sum(rates) / 86400:.2f} days by the tier and "
        f"{last / 86400:.2f} by the last large office\n"
        f"  mean age {age:.1f}, max_lag {job.train.max_lag}, contributions {late:.1f} merges late"
    )


def _machines(job: Job, case: Case, cut: float, trip: float) -> plan.Machines:
    news = round(cut * LEARNT_A_RANK * job.model.rank / 2)
    factors = 2 if job.model.learns_a else 1
    costs = Costs(3 * TENSOR_BYTES, 4 * TENSOR_BYTES, TENSOR_BYTES, factors * news, 1, case.lanes)
    sizes = tuple(TENSOR_BYTES * bits // 4 for bits in job.wire.bits or (4, 4, 4, 2))
    passes = plan.PassTime(0, 0.42 * trip), plan.PassTime(0, trip)
    graph = round((LAYERS - cut) * SERVER_GRAPH_BYTES), (0.45 * trip, 0.55 * trip)
    step, merge = (0.6 * share for share in (1 - job.model.cut / LAYERS, job.model.cut / LAYERS))
    machines = plan.Machines(sizes, costs, (0.4, 0.1, 0.5), *passes, *graph, step, 0, 5e-4, merge)
    return replace(machines, news_share=1 / factors)


if __name__ == "__main__":
    for argument in sys.argv[1:]:
        pairs = (each.split("=", 1) for each in argument.split())
        given = {key: type(getattr(Case, key))(value) for key, value in pairs}
        print(given, measure(replace(Case(), **given)), flush=True)
