"""The answers of an office that has learnt them stand against other offices' rounds."""

import dataclasses
from functools import partial

import pytest
from test_crew import versions  # noqa: F401
from test_rounds import scenario, without_rounds

from simulator.rounds import run_with_rounds
from simulator.world import World
from splitlap.protocol.leader.crew import MOST_ANCHORED
from splitlap.protocol.rounds import Offer


@pytest.mark.parametrize("learnt", [1, 6])
def test_an_office_with_right_answers_weighs_as_a_pupil_within_the_bound(versions, learnt):  # noqa: F811
    run_with_rounds(World(without_rounds(scenario("slow", *["quick"] * learnt), 2)))
    last = [each for each in versions() if each.close.pupils == {"client-1"}][-1]
    assert sum(last.weights.values()) < MOST_ANCHORED + 1e-9
    assert min(last.weights[f"client-{2 + at}"] for at in range(learnt)) > min(1, 2.5 / learnt)


def test_servers_hear_whose_answers_were_found_right(versions):  # noqa: F811
    drawn = without_rounds(scenario("slow", "quick", "free-form"), 2)
    run_with_rounds(World(dataclasses.replace(drawn, servers=1)))
    in_rounds = [each.close for each in versions() if each.close.pupils == {"client-1"}]
    named = {office for close in in_rounds for office in close.learnt}
    assert "client-2" in named and named.isdisjoint({"client-0", "client-3"})


def test_they_do_not_hear_it_of_an_office_that_bounds_its_passes(versions, monkeypatch):  # noqa: F811
    """It may have marked its anchors under earlier terms."""
    monkeypatch.setattr("simulator.office.Offer", partial(Offer, is_bounded=True))
    run_with_rounds(World(without_rounds(scenario("slow", "quick"), 2)))
    in_rounds = [each for each in versions() if each.close.pupils == {"client-1"}]
    assert any("client-2" in each.held for each in in_rounds)
    assert not any(each.close.learnt for each in in_rounds)
