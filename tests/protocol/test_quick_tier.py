"""On quick servers the job ends when the largest office does, so it must not wait behind others."""

from splitlap.job import Job, Model, with_settings
from splitlap.lab.network.links import LinkSettings
from splitlap.lab.plan import model as plan
from splitlap.protocol.shard.admission import Costs

OFFICES, BATCH, WINDOW = 40, 16, 12
OFFICE_SECONDS = 0.25  # for a trip
SHARES = [(1 + number) ** -0.7 for number in range(OFFICES)]


def trips_in(seconds, step, shares=SHARES):
    """Returns each office's trips, and the trips that are then under way."""
    keys = f"batch={BATCH}", "max_lag=3", "max_staleness=18", f"window={WINDOW}", "merge_every=4"
    job = with_settings(Job(Model("")), ["local.servers=2", *(f"train.{x}" for x in keys)])
    machines = plan.Machines(
        (1,) * 4,
        Costs(1, 1, 1, 1, pass_size=32),
        (OFFICE_SECONDS / 3,) * 3,
        plan.PassTime(0, 0.002),
        plan.PassTime(0, 0.004),
        step=step,
    )
    link = LinkSettings(1000, 200, 0)
    offices = [plan.Share(str(n), int(1e5 * x), link, plan.Depth()) for n, x in enumerate(shares)]
    model = plan.Model(job, machines, offices)
    while model.clock.now < seconds:
        model.clock.step()
    under_way = sum(len(office.core.flights) for office in model.offices)
    return [office.done for office in model.offices], under_way


def test_servers_take_on_no_more_than_their_steps_can_finish():
    trips, under_way = trips_in(20, step=1, shares=[1] * OFFICES)
    assert sum(trips) > 20 * BATCH
    assert under_way < 6 * BATCH < OFFICES * WINDOW


def test_the_largest_office_keeps_its_pace_though_the_others_would_fill_every_step():
    """The steps have a sixth to spare, over what the largest office needs for its share."""
    needed = sum(SHARES) / OFFICE_SECONDS
    trips, _ = trips_in(30, step=BATCH / needed / 1.2)
    assert trips[0] > 0.9 * 30 / OFFICE_SECONDS


def test_small_offices_earn_their_leads_slowly_where_the_servers_are_not_the_limit():
    trips, _ = trips_in(30, step=0.05)
    assert trips[0] > 0.9 * 30 / OFFICE_SECONDS
    assert sum(trips[3:]) < 2 * trips[0] * sum(SHARES[3:])
