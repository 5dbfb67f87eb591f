"""The formula that derives a job's keys, against the real rules on `plan`'s virtual clock."""

import pytest

from splitlap.job import Job, Model, with_settings
from splitlap.lab.network.links import LinkSettings
from splitlap.lab.plan import model
from splitlap.planning.cuts import choose_cut
from splitlap.planning.pace import Pace
from splitlap.planning.profiles import Facts, OfficeProfile, Speed
from splitlap.planning.recipe import resolve
from splitlap.protocol.shard.admission import Costs

WIDTH, LAYERS, LEARNT_A_RANK, TOKENS, MIB = 2048, 24, 18432, 512, 2**20
SERVERS, LANES, OFFICES, TRIPS = 4, 4, 40, 1500
OFFICE = Speed(0.1, 0.15, 96 * MIB, 26 * MIB, 900 * MIB)


def simulated(job, server, link, shares):
    """Returns the trips a second of a slice of the job."""
    trip = LANES * (server.fixed_seconds + (LAYERS - job.model.cut) * server.layer_seconds)
    sizes = tuple(TOKENS * WIDTH * bits // 8 for bits in job.wire.bits or (4, 4, 4, 2))
    contribution = job.model.learning_layers * LEARNT_A_RANK * job.model.rank // 2
    own = OFFICE.fixed_seconds + job.model.cut * OFFICE.layer_seconds
    machines = model.Machines(
        sizes,
        Costs(sum(sizes), sum(sizes), sizes[2], contribution, 1, LANES),
        (own / 3,) * 3,
        model.PassTime(0, 0.45 * trip),
        model.PassTime(0, trip),
        graph_bytes=24 * MIB * (LAYERS - job.model.cut),
        graph_trip=(0.45 * trip, 0.55 * trip),
        step=trip / LANES,
        alone=2.5,
    )
    offices = [model.Share(x, round(TRIPS * n), link, model.Depth()) for x, n in shares.items()]
    (whole := model.Model(job, machines, offices)).run()
    return sum(each.trips for each in offices) / whole.seconds


@pytest.mark.parametrize(
    ("settings", "layer_seconds", "mbps", "shortfall"),
    [
        ([], 0.05, 35, 0.2),
        (["model.client_layers=4", "model.lora_rank=16"], 0.05, 35, 0.2),
        (["model.client_layers=8", "model.lora_rank=16"], 0.05, 35, 0.4),
        (["train.mode=sync"], 0.05, 35, 0.4),
        ([], 0.002, 5, 0.4),
    ],
)
def test_the_estimate_is_near_the_simulated_pace(settings, layer_seconds, mbps, shortfall):
    """It keeps more in hand where a job waits for an office, a link or its versions."""
    weights = {f"office-{n}": (n + 1) ** -0.7 for n in range(OFFICES)}
    shares = {name: weight / sum(weights.values()) for name, weight in weights.items()}
    link, server = LinkSettings(mbps, 190, 0), Speed(layer_seconds, layer_seconds, lanes=LANES)
    offices = tuple(
        OfficeProfile(round(2e6 * share), OFFICE, mbps * 1e6 / 8, 0.19, name)
        for name, share in shares.items()
    )
    facts = Facts(WIDTH, LAYERS, LEARNT_A_RANK, offices, (server,) * SERVERS, longest_input=TOKENS)
    keys = [f"local.servers={SERVERS}", "train.batch=32", "wire.predicted=[]", *settings]
    job = resolve(choose_cut(with_settings(Job(Model("any")), keys), facts), facts)
    ratio = Pace(job, facts).trips_a_second / simulated(job, server, link, shares)
    assert 1 - shortfall < ratio < 1.2
