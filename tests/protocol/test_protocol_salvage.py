"""Seeds with enough servers, and enough losses, that most of them salvage a version."""

from collections import Counter
from dataclasses import replace
from random import Random

from test_simulator_seeds import check

from splitlap.lab.simulator.scenario import Fault, draw

LOSSES = ("crash_server", "crash_in_commit", "pause_server", "pause_in_commit", "partition")


def with_losses(seed):
    scenario, rng = draw(seed), Random(seed)
    losses = [
        Fault(rng.choice(LOSSES), rng.uniform(1, 25), rng.choice([0.1, 6, 15]), rng.randrange(99))
        for _ in range(4)
    ]
    return replace(scenario, servers=5, faults=(*scenario.faults, *losses))


def test_every_promise_holds_through_salvages():
    counts = sum((check(with_losses(seed)).referee.counts for seed in range(40)), Counter())
    assert counts["salvage"] > 10
    assert counts["carry_on"] > 10
