"""A budget that is far too small for the offices' windows: who gets credit, and who scores."""

from collections import Counter

import pytest
from test_protocol_scenarios import events, offices, train

from simulator.office import Learner
from simulator.referee import Referee
from simulator.scenario import TOKENS, Fault, Scenario, make_job
from simulator.world import simulate
from splitlap.protocol.leader import evaluator
from splitlap.protocol.messages import Score


@pytest.mark.parametrize("kind", ["lose_connection", "crash"])
def test_an_office_that_returns_gets_its_share_under_a_limit(kind):
    """It took its place at the limit's clock, far ahead of the others, and got no more credit."""
    job = make_job(train(max_seconds=40), budget_trips=4)
    faults = (Fault(kind, 15, 1, target=0),)
    result = simulate(Scenario(job, offices(*[5000] * 6, held_out=0), 1, faults))
    late = Counter(each["client"] for each in events(result, "accept") if each["time"] > 25)
    assert 0.8 < late["client-0"] / (late.total() / 6) < 1.25


@pytest.mark.parametrize("budget_trips", [3, 8])
def test_offices_with_feedback_take_more_of_the_budget_and_never_starve(budget_trips):
    job, faults = make_job(train(), budget_trips=budget_trips), (Fault("crash", 2, 1, target=0),)

    def refusals(has_feedback):
        specs = offices(40, 40, 40, has_feedback=has_feedback)
        results = [simulate(Scenario(job, specs, 1, faults, seed=seed)) for seed in range(4)]
        assert {each.status.ending for each in results} == {"complete"}
        return sum(len(events(each, "refuse")) for each in results)

    plain, rated = refusals(False), refusals(True)
    assert (rated > plain) == (budget_trips == 8)  # with less, the server takes no feedback


@pytest.fixture
def scores(monkeypatch):
    """Who scored, in order. Those in `liars` give a false score from 10 s on."""
    carry_out, names, liars = Learner.carry_out, [], set()

    def noted(learner, work):
        answer = carry_out(learner, work)
        if isinstance(answer, Score):
            names.append(learner.spec.name)
            if learner.spec.name in liars and learner.referee.clock.now > 10:
                return Score(1e6, TOKENS)
        return answer

    monkeypatch.setattr(Learner, "carry_out", noted)
    return names, liars


def test_all_offices_take_turns_to_score_while_training_goes_on(scores):
    job = make_job(train(), budget_trips=8, every_seconds=5)
    result = simulate(Scenario(job, offices(*[10] * 24, held_out=8), 2))
    assert events(result, "commit")[0]["time"] < 8
    assert events(result, "apply")[0]["time"] < events(result, "evaluate")[0]["time"] / 2
    assert len(set(scores[0][:24])) == len(set(scores[0][24:])) == 24 == len(scores[0]) / 2
    assert result.status.loss_after is not None


def test_a_rise_is_put_to_all_offices(scores, monkeypatch):
    monkeypatch.setattr(Referee, "ends", lambda *_: None)  # it knows only of bad tensors
    monkeypatch.setattr(evaluator, "GAP_FOR_EACH_SECOND_TAKEN", 0)
    monkeypatch.setattr(evaluator, "LEAST_EVALUATION_GAP_SECONDS", 12)
    names, liars = scores
    liars.update(f"client-{n}" for n in range(8))
    job = make_job(train(), budget_trips=8, every_seconds=10)
    result = simulate(Scenario(job, offices(*[400] * 8, rtt=0.05), 1))
    assert result.status.ending == "diverged"
    assert Counter(Counter(names).values()) == {2: 8}


@pytest.mark.parametrize(
    ("tokens", "rise", "ending"),
    [
        (256, 0.1, "complete"),
        (256, 0.3, "diverged"),
        (TOKENS, 0.1, "complete"),
        (TOKENS, 0.45, "diverged"),  # more than chance, and too little to stop it before the end
    ],
)
def test_a_job_does_not_end_far_above_its_best(tokens, rise, ending, monkeypatch):
    carry_out = Learner.carry_out

    def worse_once_trained(learner, work):
        answer = carry_out(learner, work)
        if isinstance(answer, Score):
            loss = 3 + rise * (learner._scoring.merges > 0)
            return Score(loss * tokens, tokens, answer.number)
        return answer

    monkeypatch.setattr(Learner, "carry_out", worse_once_trained)
    monkeypatch.setattr(Referee, "ends", lambda *_: None)  # it knows only of bad tensors
    status = simulate(Scenario(make_job(train()), offices(20, 20, 20), 1)).status
    assert (status.ending, status.checkpoint == 0) == (ending, ending == "diverged")
