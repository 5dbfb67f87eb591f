"""Between its first and last evaluations, a job knows only a sample of its offices and text."""

from statistics import mean
from zlib import crc32

import pytest
from msgspec.structs import replace
from test_protocol_scenarios import offices, train
from test_verdicts import at, scored

from splitlap.lab.simulator.office import Learner
from splitlap.lab.simulator.referee import Referee
from splitlap.lab.simulator.scenario import TOKENS, Scenario, make_job
from splitlap.lab.simulator.world import simulate
from splitlap.protocol.evaluation import Candidate, History, Sums
from splitlap.protocol.leader.core import Leader
from splitlap.protocol.ledger import Account, Record
from splitlap.protocol.messages import Score
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.tier_messages import Scored

EPOCHS, EACH = 12, 2
TRAINED = {"a": Account("digest", 9, Ranges.below(1), Ranges.below(1))}


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


SAMPLED = known("a fixed sample of the offices speaks for the job")
SIZES = [pytest.param(12, 3, marks=SAMPLED), pytest.param(70, 20, marks=SAMPLED)]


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
    assert [each.loss for each in status.losses] == pytest.approx(expected, abs=0.05)


def evaluate(leader, number, sampled, **losses):
    scores = {name: Sums(300 * loss, 300) for name, loss in losses.items()}
    assert leader.evaluator.score(Record(number=number, accounts=TRAINED), 0)
    leader.evaluator.take("server", Scored(scores, scores, sampled), 0)


def leader_of(history, number):
    record = Record(number=number, accounts=TRAINED, history=history)
    leader = Leader(make_job(train()), 1, record, number + 1, ["server"], "model", 0)
    leader.set_roster(frozenset("abcdefghi"))
    leader.directory.owners.update(dict.fromkeys("abcdefghi", "server"))
    leader.directory.scorers.update("abcdefghi")
    return leader


@pytest.fixture
def in_doubt():
    """A leader whose sample has found checkpoint 2 ruined."""
    history = scored(History(), 0, 9, full=True, **at(3, "abcdefghi"))
    leader = leader_of(scored(history, 1, 9, **at(2, "abcdefghi")), 1)
    evaluate(leader, 2, True, **at(9, "abcd"))
    return leader


@known("a sample's scores are dropped if they show a divergence")
def test_a_ruin_that_a_sample_saw_counts_if_nobody_answers_the_recount(in_doubt):
    evaluate(in_doubt, 3, False)
    assert not in_doubt.has_diverged
    assert in_doubt.history.better_than(3) == 1


@pytest.mark.parametrize("checkpoint", [2, 3])
@pytest.mark.parametrize(("others", "diverged"), [(9, True), (1, False)])
def test_only_the_recount_ends_the_job(in_doubt, checkpoint, others, diverged):
    assert not in_doubt.has_diverged and not leader_of(in_doubt.history, 2).has_diverged
    evaluate(in_doubt, checkpoint, False, **at(9, "abcd"), **at(others, "efghi"))
    assert in_doubt.has_diverged == diverged
    assert in_doubt.history.better_than(checkpoint) == (1 if diverged else None)


@known("the curve weighs offices by their brief scores' tokens")
def test_an_office_weighs_the_same_at_every_point_of_the_curve():
    labels = Sums(9 * 200, 200)
    full = {"prose": Sums(4 * 1000, 1000), "labels": labels}
    history = History().with_scores(Candidate(0), full, full | {"prose": Sums(4 * 250, 250)}, 2)
    briefs = {"prose": Sums(4 * 250, 250), "labels": Sums(200, 200)}
    assert history.with_scores(Candidate(1), {}, briefs, 2).loss_of(1) == pytest.approx(3.5)


@known("the change on the start of an office's held-out text is taken for that on all of it")
def test_the_curve_stays_above_zero():
    full, briefs = {"a": Sums(9 * 1000, 1000)}, {"a": Sums(9.5 * 300, 300)}
    assert scored(History().with_scores(Candidate(0), full, briefs, 1), 1, 1, a=0.1).loss_of(1) > 0
