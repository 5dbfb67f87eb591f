"""The last scoring spreads the offices over the servers."""

from random import Random

import pytest
from msgspec.structs import replace

from simulator.scenario import TOKENS, Fault, OfficeSpec, Scenario, make_job
from simulator.world import World
from splitlap.job import Model, Train
from splitlap.protocol.leader import spreading
from splitlap.protocol.leader.evaluator import RETURN_SECONDS
from splitlap.protocol.leader.spreading import even_out
from splitlap.protocol.shard import scoring

STOP_AT, SMALL = 150, 24
ONE_LAYER = Model("symbolic")  # with which no scoring is under way at the stop


def stop(*faults, model=ONE_LAYER, scored=lambda _: 8, rtt=0.2, pace=0.12, at=STOP_AT):
    """Returns the seconds that it took, and the offices that scored the last checkpoint."""
    sizes = [2400, *[100] * SMALL]
    offices = tuple(
        OfficeSpec(f"client-{n}", size, scored(n), rtt=rtt) for n, size in enumerate(sizes)
    )
    job = make_job(Train(sequence_length=TOKENS, batch=8), budget_trips=1000)
    job = replace(job, model=model or job.model)
    world = World(Scenario(job, offices, faults=faults, server_compute=pace))
    world.tier.process.after(at, world.tier.stop_for_good)
    while world.tier.final is None:
        world.clock.step()
    scorers = {each.name for each in world.tier.final.clients if each.loss_after is not None}
    return world.clock.now - at, scorers


def test_a_stop_is_quicker_and_loses_no_score(monkeypatch):
    seconds, scorers = stop()
    monkeypatch.setattr(spreading, "even_out", lambda *_: {})
    unspread, as_before = stop()
    assert scorers == as_before and len(scorers) == 1 + SMALL
    assert seconds < 0.8 * unspread


def test_offices_with_many_micro_batches_to_score_go_first(monkeypatch):
    uneven = {"scored": lambda number: 3 if number % 8 else 8, "rtt": 1, "pace": 0.6}
    seconds, scorers = stop(**uneven)
    monkeypatch.setattr(scoring, "insort", lambda queue, each, key: queue.append(each))
    in_turn, as_before = stop(**uneven)
    assert scorers == as_before and seconds < 0.95 * in_turn


def test_the_verdict_waits_for_an_office_that_is_late_at_its_new_server():
    _, scorers = stop(Fault("crash", STOP_AT + 7, seconds=12, target=9))
    assert len(scorers) == 1 + SMALL


def test_so_it_does_if_the_stop_meets_a_scoring():
    _, scorers = stop(Fault("crash", STOP_AT + 7, seconds=12, target=9), model=None)
    assert len(scorers) == 1 + SMALL


def test_a_stop_takes_no_longer_if_it_meets_a_scoring():
    assert stop(model=None, at=140)[0] < 1.25 * stop(model=None, at=170)[0]


def test_an_office_that_vanishes_on_its_way_does_not_hold_the_stop_for_ever():
    seconds, scorers = stop(Fault("vanish", STOP_AT + 1.5, target=9))
    assert len(scorers) == SMALL
    assert seconds < stop()[0] + RETURN_SECONDS


@pytest.mark.parametrize("seed", range(20))
def test_no_free_server_takes_on_more_than_it_ends_in_time(seed):
    rng = Random(seed)
    paces = {f"server-{n}": rng.uniform(0.1, 1) for n in range(rng.randint(2, 6))}
    free = rng.sample(sorted(paces), rng.randint(1, len(paces) - 1))
    homes = {f"office-{n}": rng.choice(sorted(paces.keys() - free)) for n in range(200)}

    def ends(places):
        return {s: pace * sum(x == s for x in places.values()) for s, pace in paces.items()}

    queues = {s: [x for x in homes if homes[x] == s] for s in paces.keys() - free}
    moves = even_out(queues, free, paces)
    after = ends(homes | moves)
    assert {*moves.values()} == {*free} and max(after.values()) < max(ends(homes).values())
    assert max(after.values()) <= min(after[x] + paces[x] for x in free) + max(paces.values())


def test_offices_that_are_late_because_they_score_do_not_all_get_credit():
    offices = tuple(OfficeSpec(f"client-{n}", 9999, 2, compute=6) for n in range(60))
    job = make_job(Train(sequence_length=TOKENS, window=12, batch=48, max_lag=3), 2**14)
    world, most = World(Scenario(job, offices, server_compute=1)), 0
    counts = world.referee.counts
    while world.clock.now < 90:
        world.clock.step()
        most = max(most, counts["accept"] - counts["apply"] // 2)
    assert most < 2 / 3 * len(offices)
