"""When simulated offices are asked about recital, and what becomes of their counts."""

import pytest
from msgspec.structs import replace
from test_protocol_scenarios import offices, train

from simulator.office import Learner
from simulator.scenario import Fault, Scenario, make_job
from simulator.world import simulate
from splitlap.protocol.leader import evaluator
from splitlap.protocol.marks import Completions, Recital
from splitlap.protocol.messages import Evaluate, Score


@pytest.fixture
def asked(monkeypatch):
    """The passes that each office was told of. The second recites from its third on."""
    carry_out, passes = Learner.carry_out, {}

    def noted(learner, work):
        own, answer = passes.setdefault(learner.spec.name, []), carry_out(learner, work)
        own += [work.passes] if isinstance(work, Evaluate) else []
        if not (isinstance(answer, Score) and own[-1]):
            return answer
        given = 3 if learner.spec.name == "client-1" and own[-1] >= 3 else 0
        return replace(answer, marks=replace(answer.marks, recital=Recital(Completions(4, given))))

    monkeypatch.setattr(Learner, "carry_out", noted)
    monkeypatch.setattr(evaluator, "LEAST_EVALUATION_GAP_SECONDS", 3)
    monkeypatch.setattr(evaluator, "GAP_FOR_EACH_SECOND_TAKEN", 0)
    return passes


def test_in_one_epoch_each_office_is_asked_only_at_the_end(asked):
    job = make_job(train(), every_seconds=2)
    assert not simulate(Scenario(job, offices(200, 200, 200), 2)).status.is_doubted
    assert all(len(own) > 2 and own[-1] == sum(own) == 1 for own in asked.values())


@pytest.mark.parametrize("faults", [(), (Fault("crash_server", 6, 2, target=0),)])
def test_one_office_that_recites_keeps_the_model_back_and_is_named(asked, faults):
    job = make_job(train(epochs=3), every_seconds=2)
    status = simulate(Scenario(job, offices(60, 60, 60), 3, faults)).status
    assert status.ending == "complete" and status.is_doubted
    assert "recites the text of client-1 (3 of 4 passages, 0 of 0 names), which" in status.notice


@pytest.mark.parametrize(
    ("claim", "is_asked"), [((4, 3), False), ((3, 4), True), ((10**6, 10**6), True)]
)
def test_a_faulty_offices_count_that_was_not_asked_for_or_cannot_be_keeps_nothing_back(
    monkeypatch, claim, is_asked
):
    carry_out, asked = Learner.carry_out, {}

    def lying(learner, work):
        if isinstance(work, Evaluate):
            asked[learner] = bool(work.passes)
        answer = carry_out(learner, work)
        if not (isinstance(answer, Score) and asked[learner] == is_asked):
            return answer
        return replace(answer, marks=replace(answer.marks, recital=Recital(Completions(*claim))))

    monkeypatch.setattr(Learner, "carry_out", lying)
    monkeypatch.setattr(evaluator, "LEAST_EVALUATION_GAP_SECONDS", 3)
    monkeypatch.setattr(evaluator, "GAP_FOR_EACH_SECOND_TAKEN", 0)
    job = make_job(train(), every_seconds=2)
    status = simulate(Scenario(job, offices(200, 200, 200), 2)).status
    assert status.ending == "complete" and not status.is_doubted


def test_a_finding_stands_through_scorings_in_which_its_office_counts_nothing(asked, monkeypatch):
    carry_out, counted = Learner.carry_out, []

    def only_once(learner, work):
        answer = carry_out(learner, work)
        if not (isinstance(answer, Score) and learner.spec.name == "client-1"):
            return answer
        if counted:
            counted.append(None)
            return replace(answer, marks=replace(answer.marks, recital=None))
        if answer.marks.recital and answer.marks.recital.passages.given:
            counted.append(answer.marks.recital)
        return answer

    monkeypatch.setattr(Learner, "carry_out", only_once)
    job = make_job(train(epochs=8), every_seconds=2)
    status = simulate(Scenario(job, offices(60, 60, 60), 2)).status
    assert len(counted) > 2 and status.is_doubted and "client-1 (3 of 4" in status.notice
