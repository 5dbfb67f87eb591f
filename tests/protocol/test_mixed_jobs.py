"""Jobs that mix every feature: quick seeds, and the cases that mixing has shown."""

import pytest

from simulator.mixed import simulate_mixed
from simulator.scenario import TOKENS, Fault, OfficeSpec, Scenario, make_job
from simulator.world import World
from splitlap.job import Train
from splitlap.protocol.leader.batching import Batching
from splitlap.protocol.tier_messages import Tally


@pytest.mark.parametrize("first", [0, 10])
def test_every_promise_holds(first):
    for seed in range(first, first + 10):
        assert simulate_mixed(seed).status.ending


@pytest.mark.parametrize("seed", range(3))
def test_a_dismissed_office_may_come_and_go_in_a_round(seed):
    offices = tuple(OfficeSpec(f"client-{n}", 200, chats=12, compute=0.1) for n in range(2))
    job = make_job(Train(sequence_length=TOKENS, batch=4, max_lag=2), every_seconds=2)
    world = World(Scenario(job, offices, 1, (Fault("dismiss", 1),), seed=seed))
    while not (world.referee.counts["round"] and world.tier.generation.number > 1):
        world.clock.step()
    for turn in range(5):
        world.tier.process.after(2 + 4 * turn, world.hit, Fault("crash", 0, 2))
    assert world.run().status.ending == "complete"


@pytest.mark.parametrize(("before", "batch"), [(2, 1), (16, 4)])
def test_a_batch_that_shrinks_after_an_overfull_version_still_gets_its_slots(before, batch):
    batching = Batching(["server"], max_lag=1)
    batching.note_tally("server", Tally(done=2 * before))
    batching.close(before)
    batching.note_tally("server", Tally(done_before=2 * before, slots_wanted=99))
    assert batching.grant(batch, (), {"server": 1}) == {"server": batch}


@pytest.mark.parametrize("seed", [176, 510])
def test_no_wait_for_absent_offices_is_taken_for_a_drain(seed):
    assert simulate_mixed(seed).status.ending
