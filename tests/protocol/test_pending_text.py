"""An office that is still preparing its text is paced by all of it, and is waited for."""

import dataclasses

import pytest
from test_protocol_scenarios import events, offices, train

from simulator import world
from simulator.scenario import Scenario, draw, make_job
from splitlap.protocol.ledger import Account, Parts, Rereads

NAME = "client-0"


def simulate_in_parts(scenario, sizes, seconds):
    """The first office seals a further part of each of these sizes, so many seconds apart."""
    run = world.World(scenario)
    referee, first = run.referee, scenario.offices[0].per_epoch
    referee._calm = False  # each part ends a session, as a lost connection does

    def seal(count):
        added, digests = sum(sizes[:count]), tuple(f"part{n}" for n in range(count))
        own = Rereads(digests, added, parts=Parts(count, added), pending=sum(sizes[count:]))
        text = Account("digest", first, rereads=own)
        referee.texts[NAME] = referee._versions[NAME, digests] = text
        for office in run._running(NAME):
            office.core.take_up(text, office.spec.held_out)
            if office.connection:
                office._hang_up(office.connection)

    seal(0)
    for count in range(1, len(sizes) + 1):
        run._after(count * seconds, seal, count)
    return run.run()


def trips(result):
    return [x for x in events(result, "apply") if x["side"] == "server"]


@pytest.mark.parametrize("epochs", [1, 2])
def test_the_others_keep_their_share_from_the_first_part_on(epochs):
    scenario = Scenario(make_job(train(batch=4, epochs=epochs)), offices(100, 200))
    done = trips(simulate_in_parts(scenario, [100, 200, 400], 4))
    whole = trips(world.simulate(dataclasses.replace(scenario, offices=offices(800, 200))))
    assert len(done) == len(whole)
    for end in 125, 250, 500, 900:
        own, usual = (sum(x["client"] != NAME for x in each[:end]) for each in (done, whole))
        assert abs(own - usual) <= 0.05 * 200 * epochs


@pytest.mark.parametrize("mode", ["async", "sync"])
def test_the_job_and_the_second_epoch_wait_for_a_slow_part(mode):
    scenario = Scenario(make_job(train(batch=4, epochs=2, mode=mode)), offices(8))
    result = simulate_in_parts(scenario, [8, 16], 70)
    assert result.status.ending == "complete" and result.status.saved == 64
    assert min(x["time"] for x in trips(result) if x["epoch"]) > 140
    assert not events(result, "expel")


@pytest.mark.parametrize("seed", range(30))
def test_parts_break_no_promise_under_any_faults(seed):
    scenario = draw(seed)
    faults = tuple(x for x in scenario.faults if x.kind not in ("reread", "lose_snapshot"))
    result = simulate_in_parts(dataclasses.replace(scenario, faults=faults), [3, 6, 12], 1)
    account = result.referee.newest.record.accounts.get(NAME)
    if result.status.ending == "complete" and NAME not in result.referee.gone:
        assert account.rereads.added == 21 and not account.rereads.pending
