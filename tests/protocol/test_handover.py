"""Which checkpoint is handed over, however the job ends."""

import pytest
from msgspec.structs import replace
from test_held_checkpoints import end, score_last
from test_protocol_scenarios import hello, train
from test_verdicts import at, evaluate, leader_with, scored, train_up_to

from simulator.scenario import make_job
from splitlap.protocol.evaluation import Candidate, History, Sums
from splitlap.protocol.handover import hand_over
from splitlap.protocol.leader.effects import Finish
from splitlap.protocol.leader.evaluator import Evaluator
from splitlap.protocol.leader.overview import overview
from splitlap.protocol.lifecycle.commands import (
    CallForScores,
    Close,
    End,
    Lead,
    Score,
    State,
    Stop,
    apply,
    ended,
)
from splitlap.protocol.lifecycle.state import Commit, Kept, Reference, Verdict
from splitlap.protocol.marks import Marks, OfficeMarks, Totals, entered
from splitlap.protocol.status import Status
from splitlap.protocol.tier_messages import Claim, Confirm, Scored
from splitlap.server.committer import _save


def with_a_newcomer(others_loss, own_loss, others_steps=3):
    """Three offices chose checkpoint 1, at a loss of 3. Then a fourth trained for checkpoint 2."""
    leader = leader_with(scored(History(), 0, 4, **at(9, "abcd")), 0, "abc")
    train_up_to(leader, **at(3, "abc"))
    evaluate(leader, 1, **at(3, "abc"), d=8)
    leader = leader_with(leader.history, 2, "abcd")
    train_up_to(leader, **at(others_steps, "abc"), d=9)
    score_last(leader, {2: at(others_loss, "abc") | at(own_loss, "d" * bool(own_loss))})
    leader.now = 1000
    leader._finish("diverged") if leader.has_diverged else leader._wrap_up("complete")
    (finish,) = (each for each in leader.take_effects() if isinstance(each, Finish))
    return finish.ending, finish.preferred, "steps of d" in overview(leader, 0, 0).notice


def test_an_ending_gives_the_scores_of_the_checkpoint_that_it_hands_over():
    history = scored(History(), 0, 3, 9000, **at(4, "abc"))
    for number, loss in (1, 3), (2, 3.06):
        row = at(OfficeMarks(test=Marks(Totals(90 * loss, 90, 0, 0, 1))), "abc")
        history = replace(history, marks=entered(history.marks, number, row))
        history = scored(history, number, 3, 9000, **at(loss, "abc"))
    leader = leader_with(history, 2, "abc")
    leader._finish("complete")
    status = overview(leader, 0, 0)
    assert (status.checkpoint, status.model_checkpoint, status.scores.test.checkpoint) == (2, 1, 1)
    assert {status.loss_after, *(office.loss_after for office in status.clients)} == {3}


@pytest.mark.parametrize("own_loss", [2, None, 8.05])
@pytest.mark.parametrize("others_loss", [3.1, 3.4])
def test_a_complete_model_has_the_office_that_came_last(others_loss, own_loss):
    assert with_a_newcomer(others_loss, own_loss) == ("complete", 2, True)


@pytest.mark.parametrize(("others_loss", "others_steps"), [(4, 3), (3.4, 9)])
def test_a_ruin_is_not_complete_and_names_the_office_that_it_leaves_out(others_loss, others_steps):
    assert with_a_newcomer(others_loss, 2, others_steps) == ("diverged", 1, True)


@pytest.mark.parametrize(
    ("late", "had", "others_had", "model"),
    [("de", 101, 62, 2), ("d", 200, 62, 2), ("de", 40, 30, 2), ("de", 150, 33, 1)],
)
def test_offices_are_set_against_those_that_prefer_the_best(late, had, others_had, model):
    history, names = scored(History(), 0, 5, 9000, **at(9, "abc" + late)), "abc" + late
    for number, loss, own, others in (1, 3, had, others_had), (2, 3.1, 310, 62):
        scores = {x: Sums(9000 * (4 - number if x in late else loss), 9000) for x in names}
        last = Candidate(number, steps=at(others, "abc") | at(own, late), scores=scores)
        history = history.with_scores(last, len(names))
    assert hand_over(history, last)[:4] == (model, False, False, tuple(late) * (model == 2))


def test_a_slight_doubt_stands_when_scoring_is_turned_off():
    history = scored(History().with_batches(1), 0, 3, 9000, **at(3, "abc"))
    history = scored(history, 1, 3, 9000, **at(3.1, "abc")).handing_over(1, Candidate(1))
    assert hand_over(history.with_batches(0), Candidate(2)).is_doubted


def test_a_newcomer_that_scores_the_best_better_too_gets_the_best():
    assert with_a_newcomer(3.1, 8.5)[1] == 1


@pytest.mark.parametrize(
    ("names", "loss", "is_doubted"), [("abc", 3.01, False), ("abc", 3.1, True), ("a", 3.3, True)]
)
def test_a_model_that_is_clearly_worse_than_the_base_is_in_doubt(names, loss, is_doubted):
    leader = leader_with(scored(History(), 0, 3, **at(3, "abc")), 1, "abc")
    score_last(leader, {1: at(loss, names)})
    assert end(leader).is_doubted == is_doubted
    status = overview(leader, 0, 0)
    assert status.is_doubted == ("not handed over" in status.notice) == is_doubted


def test_the_notice_names_the_better_checkpoint_that_lacks_a_late_office():
    leader = leader_with(scored(History(), 0, 4, **at(9, "abcd")), 0, "abc")
    train_up_to(leader, **at(3, "abc"))
    evaluate(leader, 1, **at(3, "abc"))
    leader = leader_with(leader.history, 2, "abcd")
    train_up_to(leader, **at(3, "abc"), d=1)
    score_last(leader, {2: at(3.14, "abc") | {"d": 3}})
    assert end(leader).preferred == 2
    assert "score checkpoint 1 better, by 0.14" in overview(leader, 0, 0).notice


def test_a_job_that_is_left_with_no_leader_hands_over_what_its_scores_say():
    history = scored(scored(History(), 0, 1, a=9), 1, 1, a=3)
    leader, job = leader_with(scored(history, 2, 1, a=3.4), 3, "a"), make_job(train())
    best, last = (Kept(Reference(number, 1, "0" * 64), ()) for number in (1, 3))
    save = _save(last, job, leader.measures.record, leader.history, leader.history.to_keep)
    commit = Commit(checkpoints=(best,))
    for command in Lead(commit, save), Stop():
        commit = apply(State(commit, job), command)
    assert ended(State(commit, job)).preferred == best.reference


@pytest.mark.parametrize("text", ["old", "new"])
def test_a_score_counts_only_for_the_text_that_it_was_of_whoever_led_at_the_reread(text):
    history = scored(scored(History(), 0, 1, a=9), 1, 1, a=3)
    leader = leader_with(replace(history, texts={"a": "old"}), 1, "a")
    greeting = replace(hello(), digest="digest", per_epoch=9, held_out=1, held_out_digest=text)
    leader.from_shard("server", Claim("a", 1, greeting), 0)
    leader.from_shard("server", Confirm("a", 1), 0)
    evaluate(leader, 2, {0: {"a": 10}, 1: {"a": 8}}, a=7)
    assert leader.has_diverged == (text == "old")


def test_a_best_that_turns_up_again_is_scored_and_handed_over():
    history = scored(scored(History(), 0, 3, **at(9, "abc")), 5, 3, **at(3.3, "abc"))
    leader = leader_with(history.with_found(Candidate(2)), 5, "abc")
    score_last(leader, {2: at(3, "abc"), 5: at(3.3, "abc")})
    assert end(leader).preferred == 2


def test_a_new_leader_knows_since_when_the_loss_has_been_high(monkeypatch):
    began = []

    def may_yet_pass(self, latest):
        self._rose_at = self._rose_at or latest
        began.append((self._rose_at.number, self._rose_at.steps))
        return False

    monkeypatch.setattr(Evaluator, "_is_ruin", may_yet_pass)
    history = scored(scored(History(), 0, 1, a=9), 1, 1, a=3)
    for number in 2, 3:
        train_up_to(leader := leader_with(history, number, "a"), a=number)
        evaluate(leader, number, a=5)
        history = leader.history
    assert began == [(2, {"a": 2})] * 2


def test_a_model_that_no_office_scored_is_not_handed_over_unasked():
    leader = leader_with(History(), 1, "abc")
    assert not overview(leader, 0, 0).is_doubted  # while it trains
    assert end(leader).is_doubted and "no office has scored it" in overview(leader, 0, 0).notice


def stopped_with_all_offices_away():
    falling = scored(scored(History(), 0, 3, **at(9, "abc")), 1, 3, **at(3, "abc"))
    kept = tuple(Kept(Reference(number, 1, "0" * 64), ()) for number in (1, 2))
    commit = apply(State(Commit(checkpoints=kept), job := make_job(train())), Stop())
    return closed(commit, leader_with(falling, 2, "abc")), job


def closed(commit, leader):
    finish, job = end(leader), leader.job
    ending = End(Status(mode="async", ending="stopped"), job)
    close = Close(finish.history, finish.start, finish.preferred, end=ending)
    close = replace(close, is_doubted=finish.is_doubted, is_unscored=finish.is_unscored)
    return apply(State(commit, job), Lead(commit, close))


def test_a_sound_model_is_handed_over_though_its_job_stops_with_all_offices_away():
    stopped, job = stopped_with_all_offices_away()
    called = apply(State(stopped, job), CallForScores())
    assert stopped.is_doubted and called.is_doubted and called.is_stopped and not called.ending
    leader = leader_with(called.verdict.history, 2, "abc")
    score_last(leader, {2: at(2, "abc")})
    done = closed(called, leader)
    assert (done.ending, done.preferred.number, done.is_doubted) == ("stopped", 2, False)
    assert apply(State(done, job), CallForScores()) == done


@pytest.mark.parametrize("scoring", ["awaits offices", "under way"])
@pytest.mark.parametrize("here", ["a", "ab"])
def test_a_stopped_job_is_not_judged_by_the_first_office_that_returns(here, scoring):
    leader = leader_with(stopped_with_all_offices_away()[0].verdict.history, 2, "abc")
    leader.note_stopped(scoring)
    leader.directory.owners, leader.directory.scorers = at("server", here), set(here)
    leader.poll(1000)
    assert bool(leader.evaluator.scoring) == (here == "ab") and not leader.finished


def test_an_office_that_comes_while_the_first_majority_scores_a_stopped_job_is_asked_too():
    leader = leader_with(stopped_with_all_offices_away()[0].verdict.history, 2, "abc")
    leader.note_stopped("awaits offices")
    leader.directory.owners, leader.directory.scorers = at("server", "ab"), set("ab")
    leader.poll(1000)
    leader.from_shard("server", Claim("c", 0, replace(hello(), per_epoch=9, held_out=1)), 1001)
    leader.from_shard("server", Confirm("c", 1), 1001)
    for part in Scored(at(Sums(600, 300), "ab")), Scored():
        leader.from_shard("server", part, 1002)
    leader.poll(1002)
    assert leader.evaluator.owing == {"c"} and not leader.finished


def test_a_job_that_is_left_while_it_awaits_scorers_stays_withheld_and_promises_no_scoring():
    stopped, job = stopped_with_all_offices_away()
    called = apply(State(stopped, job), CallForScores())
    by_one = replace(called, verdict=replace(called.verdict, is_doubted=False, is_unscored=False))
    left = ended(State(by_one, job))
    assert left.is_doubted and left.ending == "stopped" and "no `resume`" not in left.final.notice


def test_a_step_back_to_a_backups_scored_model_keeps_its_score():
    leader = leader_with(scored(History(), 0, 1, a=9), 2, "a")
    record, last = leader.measures.record, Kept(Reference(2, 1, "0" * 64), ())
    verdict = Verdict(last.reference, 2, 2, 2, scored(leader.history, 2, 1, a=3))
    backup = Commit(checkpoints=(last,), verdict=verdict, next_checkpoint=3)
    restored = backup.gone_back([last], 1).judged_by([backup], goes_on=True)
    assert not end(leader_with(restored.updated(record).history, 2, "a")).is_doubted


@pytest.mark.parametrize("was_scored", [True, False])
@pytest.mark.parametrize("later_is_unscored", [True, False])
def test_a_scored_model_is_in_no_doubt_because_a_later_one_is_unscored(
    was_scored, later_is_unscored
):
    kept, later = (Kept(Reference(number, 1, "0" * 64), ()) for number in (2, 3))
    own = Verdict(kept.reference, 2, 2, 2, is_unscored=not was_scored)
    backup = Commit(checkpoints=(kept,), verdict=own, next_checkpoint=3)
    verdict = Verdict(later.reference, 2, 3, 3, is_doubted=True, is_unscored=later_is_unscored)
    stopped = Commit(checkpoints=(kept, later), verdict=verdict, next_checkpoint=4)
    back = stopped.gone_back([kept], 1).judged_by([stopped, backup], goes_on=True)
    assert back.is_doubted != (was_scored and later_is_unscored)


def test_a_job_that_holds_nothing_out_needs_no_score():
    assert not end(leader_with(History(non_scorers=tuple("abc")), 1, "abc")).is_doubted
    assert not end(leader_with(History(), 1, "abc", held_out_batches=0)).is_doubted


@pytest.mark.parametrize("last_scored", [1, 2])
def test_a_stop_with_no_leader_hands_over_only_what_has_been_scored(last_scored):
    history = scored(scored(History(), 0, 1, a=9), last_scored, 1, a=3)
    leader, job = leader_with(history, 2, "a"), make_job(train())
    last = Kept(Reference(2, 1, "0" * 64), ())
    save = _save(last, job, leader.measures.record, leader.history, leader.history.to_keep)
    commit = apply(State(Commit(), job), Lead(Commit(), save))
    assert not commit.is_doubted
    for each in commit, commit.judged_by([commit]):
        stopping = apply(State(each, job), Stop())
        assert ended(State(stopping, job)).is_doubted == (last_scored == 1)
    resumed = ended(State(stopping, job)).resumed(0)
    for scores in history, scored(history, 2, 1, a=3):
        step = Score(scores, 2, model=leader.measures.record.handover(scores.with_batches(1)))
        resumed = apply(State(resumed, job), Lead(resumed, step))
        assert resumed.is_doubted == (scores.latest_checkpoint == 1)


def kept_at_a_fourth_stop(second, third):
    history = scored(scored(History(), 0, 5, **at(9, "abcde")), 1, 5, **at(3, "abcde"))
    for number, losses in (2, second), (3, third):
        scores = {name: Sums(300 * loss, 300) for name, loss in losses.items()}
        history = history.with_row(Candidate(number, scores=scores))
    history = replace(history, batches=1, held=(1, 2, 3))
    return history.handing_over(4, Candidate(4)).to_keep


@pytest.mark.parametrize(("second", "third", "better"), [(3.01, 3.02, 2), (3.02, 3.01, 3)])
def test_of_two_held_checkpoints_that_may_go_the_worse_does(second, third, better):
    assert kept_at_a_fourth_stop({"a": second}, {"a": third}) == {1, better, 4}


def test_a_few_of_its_scorers_free_no_held_checkpoint_that_the_rest_could_not_compare():
    assert 2 in kept_at_a_fourth_stop(at(2, "stuvwxyz"), at(1.9, "xyz"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="stops would hold ever more")
def test_one_offices_scores_free_no_held_checkpoint_that_the_rest_might_prefer():
    assert {2, 3} <= kept_at_a_fourth_stop({"a": 3.01}, {"a": 3.02})
