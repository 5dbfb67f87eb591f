"""An office with no record of what it taught the starting model may only see that forgotten."""

import pytest
from msgspec.structs import replace
from test_protocol_scenarios import offices, train
from test_verdicts import loss_by_steps, scored  # noqa: F401

from splitlap.lab.simulator.scenario import Scenario, make_job
from splitlap.lab.simulator.world import simulate
from splitlap.protocol.evaluation import Candidate, History, Sums

START, BASE, TOKENS = 2, 4, 3000


def after(unsure, sure=()):
    losses = {f"office{n}": loss for n, loss in enumerate([*unsure, *sure])}
    bases = [BASE] * len(unsure) + [None] * len(sure)
    first = {x: Sums(START * TOKENS, TOKENS, base) for x, base in zip(losses, bases, strict=True)}
    history = History().with_scores(Candidate(0, scores=first), len(losses))
    return scored(history, 1, len(losses), TOKENS, **losses)


@pytest.mark.parametrize("sure", [[], [1.9]])
def test_forgetting_is_no_vote_against_the_starting_model(sure):
    history = after([3.5] * 3, sure)
    assert history.best_checkpoint == 1 and not (history.diverged or history.ends_badly(1))


def test_a_loss_above_the_base_models_counts_in_full():
    history = after([BASE + 0.01] * 3)
    assert history.diverged and history.best_checkpoint == 0


def test_those_with_no_record_do_not_outvote_those_with_one():
    assert after([3] * 3, [3] * 2).diverged


def test_their_gain_counts():
    assert after([1.5] * 3, [3]).best_checkpoint == 1


@pytest.mark.parametrize("start", [None, "adapter"])
@pytest.mark.parametrize(("epochs", "ending"), [(3, "complete"), (12, "diverged")])
def test_an_ending_that_goes_back_says_that_the_starting_model_may_only_forget(
    loss_by_steps,  # noqa: F811
    start,
    epochs,
    ending,
):
    loss_by_steps(lambda steps: 2 + abs(steps - 130) / 600)
    job = make_job(train(epochs=epochs))
    job = replace(job, model=replace(job.model, start_from=start))
    status = simulate(Scenario(job, offices(20, 20, 20), 1)).status
    assert status.ending == ending and ("its forgetting" in status.notice) == bool(start)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like forgetting")
def test_damage_that_stops_short_of_the_base_model_is_not_handed_over():
    assert after([BASE - 0.01] * 3).better_than(1) == 0
