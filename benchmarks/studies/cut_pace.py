"""The cuts that "auto" gives Quillmark, and their pace in `plan`'s model with phi-1_5's sizes.

python -m benchmarks.studies.cut_pace 'skew=0.7' 'skew=1 cut=1'

Each argument sets fields of `Case`. Days are for a billion tokens, by the office that ends last.
"""

import sys
from dataclasses import dataclass, replace
from statistics import fmean

from splitlap.choices import choices, describe_choices
from splitlap.cut import choose_cut
from splitlap.job import Job, Model, with_settings
from splitlap.lab.network.links import draw_links
from splitlap.lab.plan import model as plan
from splitlap.profiles import Facts, OfficeProfile, Speed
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
    office_layer: float = 0.09
    office_head: float = 0.12
    seconds: int = 150
    keys: str = "train.batch=128"  # of the job, between commas


def measure(case: Case) -> str:
    keys = [f"model.client_layers={case.cut}", f"local.servers={case.servers}"]
    job = with_settings(Job(Model("")), keys + case.keys.split(","))
    weights = {f"client-{n}": (n + 1) ** -case.skew for n in range(case.offices)}
    sizes = {name: round(TRIPS * x / sum(weights.values())) for name, x in weights.items()}
    links = draw_links(job, list(sizes))
    office = Speed(case.office_layer, case.office_head, 96 * MIB, 16 * MIB, 750 * MIB)
    profiles = tuple(
        OfficeProfile(sizes[name], office, link.mbps * 1.2e5, link.rtt_ms / 1000, name)
        for name, link in links.items()
    )
    server = Speed(case.server_layer, case.server_head, lanes=case.lanes)
    facts = Facts(2048, LAYERS, LEARNT_A_RANK, profiles, (server,) * case.servers)
    job = resolve(choose_cut(job, facts), facts)
    cuts = {name: job.cut_of(name) for name in sizes}
    mean = fmean([each.layers for each in cuts.values()], list(sizes.values()))

    def serving(cut: float) -> float:
        return case.lanes * (case.server_head + (LAYERS - cut) * case.server_layer)

    def depth(cut: int) -> plan.Depth:
        own = case.office_head + cut * case.office_layer
        return plan.Depth(own, serving(cut) / serving(mean), cut / mean)

    shares = [plan.Share(x, sizes[x], links[x], depth(cuts[x].layers)) for x in sizes]
    model, counts = plan.Model(job, _machines(job, case, mean, serving(mean)), shares), []
    for until in WARM_UP_SECONDS, WARM_UP_SECONDS + case.seconds:
        while model.clock.now < until:
            model.clock.step()
        counts.append([model.lane_seconds, model.leader.merges, *(x.done for x in model.offices)])
    busy, merges, *rates = ((b - a) / case.seconds for a, b in zip(*counts, strict=True))
    last = max(x.trips / max(1e-9, rate) for x, rate in zip(shares[:LARGEST], rates, strict=False))
    return (
        f"{describe_choices(choices(job))}, mean cut {mean:.1f}, the largest offices' cuts and "
        f"windows {[(x.layers, x.window) for x in cuts.values()][:LARGEST]}\n"
        f"  {sum(rates):.1f} trips/s, {busy / case.servers / case.lanes:.0%} busy, a merge every "
        f"{1 / merges:.1f} s, {TRIPS / sum(rates) / 86400:.2f} days by the tier and "
        f"{last / 86400:.2f} by the last large office"
    )


def _machines(job: Job, case: Case, cut: float, trip: float) -> plan.Machines:
    news = round(cut * LEARNT_A_RANK * job.model.rank / 2)
    costs = Costs(3 * TENSOR_BYTES, 4 * TENSOR_BYTES, TENSOR_BYTES, news, 1, case.lanes)
    sizes = tuple(TENSOR_BYTES * bits // 4 for bits in job.wire.bits or (4, 4, 4, 2))
    passes = plan.PassTime(0, 0.42 * trip), plan.PassTime(0, trip)
    graph = round((LAYERS - cut) * SERVER_GRAPH_BYTES), (0.45 * trip, 0.55 * trip)
    step, merge = (0.6 * share for share in (1 - job.model.cut / LAYERS, job.model.cut / LAYERS))
    return plan.Machines(sizes, costs, (0.4, 0.1, 0.5), *passes, *graph, step, 0, 5e-4, merge)


if __name__ == "__main__":
    for argument in sys.argv[1:]:
        pairs = (each.split("=", 1) for each in argument.split())
        given = {key: type(getattr(Case, key))(value) for key, value in pairs}
        print(given, measure(replace(Case(), **given)), flush=True)
