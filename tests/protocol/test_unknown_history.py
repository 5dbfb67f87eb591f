"""An office with no record of what it taught the starting model may only see that forgotten."""

from random import Random

import pytest
from msgspec.structs import replace
from test_protocol_scenarios import offices, train
from test_verdicts import loss_by_steps, scored  # noqa: F401

from simulator.scenario import Scenario, make_job
from simulator.world import simulate
from splitlap.protocol.evaluation import FINAL_NATS, Candidate, History, Sums
from splitlap.protocol.handover import hand_over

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


def test_damage_that_stops_short_of_the_base_model_is_not_handed_over():
    assert after([BASE - 0.01] * 3).better_than(1) == 0


def started(records):
    first = {x: Sums(START * TOKENS, TOKENS, BASE, has) for x, has in records.items()}
    return History().with_scores(Candidate(0, scores=first), len(records))


@pytest.mark.parametrize("seed", range(300))
def test_no_rise_short_of_the_base_ends_a_job_early_or_is_handed_over(seed):
    rng = Random(seed)
    share = rng.choice([0, 0, 0.3, 1])
    records = {f"office{n}": rng.random() < share for n in range(rng.randint(1, 7))}
    history, losses = started(records), [dict.fromkeys(records, START)]
    for last in range(1, rng.randint(2, 6)):
        level = rng.choice([0.1, 0.3, 1, BASE - START])
        losses.append({x: START + level * rng.uniform(0.3, 1) for x in records})
        history = scored(history, last, len(records), TOKENS, **losses[last])
        assert not history.diverged
        for model in last, history.best_checkpoint:
            allowed = START + FINAL_NATS * (model == last)
            worse = {x for x, loss in losses[model].items() if loss > allowed}
            assert history.doubters(model) == (worse if 2 * len(worse) > len(records) else set())
        assert any(records.values()) or not history.ends_badly(last)


def test_a_ruin_does_not_go_back_to_a_lesser_one_in_silence():
    history = scored(after([2.1] * 3), 2, 3, TOKENS, office0=5, office1=5, office2=5)
    assert history.diverged and len(history.doubters(history.best_checkpoint)) == 3


def test_offices_with_a_record_judge_a_rise_short_of_the_base_at_the_end():
    history = scored(started({"a": True, "b": True}), 1, 2, TOKENS, a=3, b=3)
    assert history.ends_badly(1) and history.forgetters == {"a", "b"}


@pytest.mark.parametrize("has_record", [False, True])
def test_a_rise_after_a_clear_gain_ends_the_job_early(has_record):
    history = scored(started({"a": has_record}), 1, 1, TOKENS, a=1.9)
    history = scored(history, 2, 1, TOKENS, a=3)
    assert history.diverged and history.best_checkpoint == 1 and not history.doubters(1)


@pytest.mark.parametrize("change", ["no scoring", "more batches", "rereads"])
def test_losing_scores_lifts_no_doubt_but_comparing_again_does(change):
    history = started(dict.fromkeys("abc", False)).with_batches(1)
    history = scored(history, 1, 3, TOKENS, a=3, b=3, c=2).handing_over(1, Candidate(1))
    if change == "rereads":
        history = history.without("a").without("b")
    else:
        history = history.with_batches(0 if change == "no scoring" else 2)
    history = history.handing_over(1, Candidate(1))
    assert history.doubters(1) == {"a", "b"}
    history = history.with_kept(0, started(dict.fromkeys("abc", False)).first)
    history = scored(history, 2, 3, TOKENS, a=1, b=1, c=1)
    assert not history.doubters(2) and not history.without("a").without("b").doubters(2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="damage gives the very same scores")
def test_a_model_that_has_only_forgotten_the_held_out_text_is_handed_over():
    assert not hand_over(after([2.5] * 3), Candidate(1)).is_doubted
