"""No sample of a job's offices, or of their held-out text, speaks for the job."""

from statistics import mean
from zlib import crc32

import pytest
from msgspec.structs import replace
from test_protocol_scenarios import events, offices, train
from test_verdicts import at, scored

from simulator.office import Learner
from simulator.referee import Referee
from simulator.scenario import TOKENS, Fault, Scenario, make_job
from simulator.world import simulate
from splitlap.protocol.evaluation import Candidate, History, Sums
from splitlap.protocol.leader import evaluator
from splitlap.protocol.messages import Score

EPOCHS, EACH = 12, 2
SIZES = [(12, 3), (70, 20)]


def run_with_a_minority_that_overfits(monkeypatch, count, minority):
    """Its names sort first. Returns the status, and the true loss after so many micro-batches."""
    specs, carry_out = offices(*[EACH] * count), Learner.carry_out
    names = sorted((each.name for each in specs), key=lambda name: crc32(name.encode()))

    def loss(name, steps):
        epochs = steps / (EACH * count)
        return 2 + abs(epochs - 2) / 4 if name in names[:minority] else 5 - epochs / 4

    def scoring(learner, work):
        answer = carry_out(learner, work)
        if not isinstance(answer, Score):
            return answer
        nats = loss(learner.spec.name, len(learner._scoring.keys))
        return replace(answer, loss=1000 * TOKENS * nats, tokens=1000 * TOKENS)

    monkeypatch.setattr(Learner, "carry_out", scoring)
    monkeypatch.setattr(Referee, "ends", lambda *_: None)  # it knows only of bad tensors
    status = simulate(Scenario(make_job(train(epochs=EPOCHS)), specs, 1)).status
    return status, lambda steps: mean(loss(name, steps) for name in names)


@pytest.mark.parametrize(("count", "minority"), SIZES)
def test_a_minority_that_overfits_does_not_end_the_job(monkeypatch, count, minority):
    status, _ = run_with_a_minority_that_overfits(monkeypatch, count, minority)
    assert (status.ending, status.saved) == ("complete", EPOCHS * EACH * count)


@pytest.mark.parametrize(("count", "minority"), SIZES)
def test_the_curve_is_that_of_all_offices(monkeypatch, count, minority):
    status, true = run_with_a_minority_that_overfits(monkeypatch, count, minority)
    expected = [true(each.tokens / TOKENS) for each in status.losses]
    assert len(expected) > 2
    assert [each.loss for each in status.losses] == pytest.approx(expected, abs=1e-6)


def test_commits_do_not_cut_an_evaluation_short(monkeypatch):
    """Only those at the head of the queue scored before the next checkpoint."""
    monkeypatch.setattr(evaluator, "GAP_FOR_EACH_SECOND_TAKEN", 0)
    counts, with_scores = [], History.with_scores

    def counted(history, scored, *more):
        counts.append(len(scored.scores))
        return with_scores(history, scored, *more)

    monkeypatch.setattr(History, "with_scores", counted)
    job = make_job(train(), budget_trips=8, every_seconds=1)
    simulate(Scenario(job, offices(*[60] * 12, held_out=4, rtt=0.3), 1))
    assert len(counts) > 2 and set(counts) == {12}


def test_slow_scoring_makes_evaluations_rarer():
    slow = offices(*[150] * 4, held_out=40, rtt=0.3)
    job = make_job(train(held_out_batches=40))
    result = simulate(Scenario(job, slow, 1, server_compute=0.5))
    ends = [each["time"] for each in events(result, "evaluate")]
    assert len(ends) > 2 and ends[1] > 3.5 * ends[0]


def test_a_stop_is_saved_while_an_earlier_checkpoint_is_still_scored():
    job = make_job(train(), every_seconds=5)
    faults = Fault("crash_server", 30, 1), Fault("stop", 34)
    result = simulate(Scenario(job, offices(200, 200, held_out=8, rtt=0.8), 2, faults))
    (stopped, *_) = (x for x in events(result, "finish") if x["ending"] == "stopped")
    saved = max(x["time"] for x in events(result, "commit") if x["time"] < stopped["time"])
    assert saved < min(x["time"] for x in events(result, "evaluate") if x["time"] > 34)


def test_an_office_weighs_by_its_tokens_at_every_point_of_the_curve():
    history = History()
    for number, labels in enumerate([9, 1, 0.4]):
        scores = {"prose": Sums(4 * 1000, 1000), "labels": Sums(labels * 200, 200)}
        history = history.with_scores(Candidate(number, scores=scores), 2, is_open=True)
    assert [each.loss for each in history.points] == pytest.approx([29 / 6, 3.5, 3.4])


def test_the_curve_stays_above_zero_when_the_office_that_gains_most_is_alone():
    history = scored(scored(History(), 0, 2, prose=1, labels=9), 1, 2, labels=0.1)
    assert 0 < history.loss_of(1) < 5
    assert scored(history, 2, 2, prose=0.9, labels=0.1).loss_of(2) == pytest.approx(0.5)


def test_a_loss_of_zero_does_not_break_the_curve():
    history = scored(scored(scored(History(), 0, 2, a=0, b=0), 1, 2, a=0), 2, 2, a=1, b=0)
    assert history.loss_of(1) < 1e-6 and scored(history, 3, 2, b=0).loss_of(3) < 1e-6


@pytest.mark.parametrize(("there", "diverged"), [(20, False), (36, True)])
def test_a_few_offices_that_are_there_do_not_speak_for_a_large_job(there, diverged):
    names = [f"office{n}" for n in range(70)]
    history = scored(scored(History(), 0, 70, **at(3, names)), 1, 70, **at(2, names))
    assert scored(history, 2, 70, **at(4, names[:there])).diverged == diverged


def test_a_diverged_jobs_figure_is_that_of_its_best_checkpoint():
    history = scored(scored(History(), 0, 3, a=2, b=4, c=9), 1, 3, a=1, b=3)
    history = scored(history, 2, 3, a=5, b=5, c=5)
    assert history.diverged and history.before_and_after(1) == (3, 2)
