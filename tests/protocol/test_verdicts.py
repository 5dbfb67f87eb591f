"""Which checkpoint is best, and who may say that a job has diverged."""

from random import Random

import pytest
from msgspec.structs import replace
from test_protocol_scenarios import events, hello, offices, train

from simulator.office import Learner
from simulator.referee import Referee
from simulator.scenario import TOKENS, Fault, OfficeSpec, Scenario, make_job
from simulator.world import World, simulate
from splitlap.job import Clients
from splitlap.protocol.evaluation import FINAL_NATS, Candidate, History, Sums
from splitlap.protocol.leader.checkpointing import OpenCheckpoint
from splitlap.protocol.leader.core import Leader
from splitlap.protocol.leader.effects import Finish, ToShard
from splitlap.protocol.leader.evaluator import MOST_TRIES
from splitlap.protocol.leader.overview import overview
from splitlap.protocol.ledger import ADDED_FROM, Account, Record, Rereads
from splitlap.protocol.messages import Score
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.status import LossPoint
from splitlap.protocol.tier_messages import (
    Claim,
    Close,
    Confirm,
    Release,
    Scored,
    StartEvaluation,
    Tally,
)
from splitlap.protocol.turns import Turns


def scored(history, checkpoint, voters, tokens=300, **losses):
    scores = {name: Sums(tokens * loss, tokens) for name, loss in losses.items()}
    return history.with_scores(Candidate(checkpoint, scores=scores), voters)


def test_the_first_office_to_join_is_not_the_whole_median():
    history = scored(History(), 0, 7, early=3)
    assert not scored(history, 1, 7, early=9).diverged
    history = scored(history, 1, 7, early=9, **dict.fromkeys("abcdef", 3))
    assert not history.diverged
    assert scored(history, 2, 7, early=9, **dict.fromkeys("abcdef", 2)).best_checkpoint == 2
    assert scored(history, 2, 7, early=9, **dict.fromkeys("abcdef", 4)).diverged


def at(loss, names):
    return dict.fromkeys(names, loss)


def test_offices_that_were_away_do_not_take_the_base_for_the_best():
    history = scored(History(), 0, 12, **at(3, "abcdefghijkl"))
    history = scored(history, 1, 12, **at(1.2, "abcdefg"))
    history = scored(history, 2, 12, **at(1.5, "abcdefghijkl"))
    assert history.best_checkpoint == 1 and history.ends_badly(2)


@pytest.mark.parametrize("early", [{"a": 1.3}, {"a": 2.5}, {}])
def test_a_ruin_goes_back_to_what_the_late_offices_had_scored(early):
    history = scored(scored(History(), 0, 4, a=3), 1, 4, a=1.9)
    history = scored(history, 2, 4, **early, **at(1.3, "bcd"))
    history = scored(history, 3, 4, **at(4, "abcd"))
    assert (history.diverged, history.best_checkpoint) == (True, 2)


def test_offices_that_take_turns_each_keep_a_best():
    day, night = [f"day{n}" for n in range(20)], [f"night{n}" for n in range(20)]
    history = scored(scored(History(), 0, 40, **at(3, day)), 1, 40, **at(2, day))
    for number, loss in ((2, 9), (3, 8), (4, 7)):
        history = scored(history, number, 40, **at(loss, night))
    assert history.to_keep == {1, 4}
    history = scored(history, 5, 40, **at(7, day))
    assert (history.diverged, history.best_checkpoint) == (True, 1)


def test_four_offices_of_nine_neither_end_the_job_nor_cost_it_its_best():
    history = scored(scored(History(), 0, 9, **at(3, "abcdewxyz")), 1, 9, **at(2, "abcdewxyz"))
    assert not scored(history, 2, 9, **at(4, "wxyz")).diverged
    assert scored(scored(history, 2, 9, **at(1, "wxyz")), 3, 9, **at(0.5, "wxyz")).to_keep == {1, 3}


def test_a_rise_still_counts_if_nobody_is_there_to_score_the_last_checkpoint():
    history = scored(scored(scored(History(), 0, 1, a=3), 1, 1, a=2), 2, 1, a=2.3)
    assert scored(history, 3, 1).better_than(3) == 1


def test_one_false_score_of_two_decides_nothing():
    history = scored(scored(History(), 0, 2, a=3, b=3), 1, 2, a=2, b=2)
    assert not scored(history, 2, 2, a=1.9, b=50).diverged
    assert scored(history, 2, 2, a=4, b=0).best_checkpoint == 1
    assert scored(history, 2, 2, a=3, b=3).diverged


def test_a_few_one_word_answers_must_show_more_than_chance():
    history = scored(History(), 0, 2, 8, a=1, b=1)
    noisy = scored(history, 1, 2, 8, a=1.4, b=1.4)
    assert not noisy.ends_badly(1) and noisy.better_than(1) is None
    assert not scored(history, 1, 2, 8, a=1.7, b=1.7).diverged
    assert scored(history, 1, 2, 8, a=3, b=3).diverged


def test_a_checkpoint_that_only_new_offices_scored_is_not_the_best():
    history = scored(scored(History(), 0, 2, day=3), 1, 2, day=2)
    history = scored(scored(history, 2, 2, night=9), 3, 2, night=8)
    assert history.best_checkpoint == 1


def test_scores_of_other_text_are_not_compared():
    history = scored(scored(History(), 0, 1, 60, a=3), 1, 1, 60, a=2)
    longer = scored(history, 2, 1, 300, a=4)
    assert (longer.diverged, longer.best_checkpoint, longer.befores) == (False, 1, {})
    assert scored(longer, 3, 1, 300, a=5).diverged


@pytest.mark.parametrize(("batches", "befores"), [(8, {"a": 3}), (2, {})])
def test_an_office_is_not_told_its_first_loss_on_other_text(batches, befores):
    record = Record(history=scored(History().with_batches(8), 0, 1, a=3))
    job = make_job(train(held_out_batches=batches))
    assert Leader(job, 2, record, 1, ["server"], "model", 0).history.befores == befores


def test_late_offices_can_tell_that_the_model_is_worse_than_its_base():
    history = scored(scored(History(), 0, 1, early=3), 1, 1, early=2)
    history = history.with_first(dict.fromkeys("abc", Sums(900, 300)))
    history = scored(history, 2, 4, a=5, b=5, c=5)
    assert (history.diverged, history.best_checkpoint) == (True, 1)


def test_one_offices_overflow_is_left_out_of_the_reported_loss():
    history = scored(History(), 0, 3, a=3, b=3, c=3)
    history = scored(history, 1, 3, a=2, b=2, c=1e12)
    assert history.before_and_after(1) == (3, 2) == tuple(x.loss for x in history.points)


def test_the_best_checkpoint_of_release_0_1_0_stays_until_one_is_better():
    best, points = {"a": Sums(2000, 1000)}, (LossPoint(0, 0, 0, 3), LossPoint(4, 0, 0, 2))
    history = History(latest_checkpoint=4, points=points).with_best(Candidate(4, scores=best))
    history = scored(history, 9, 1, 1000, a=2.2)
    assert history.better_than(9) == 4
    assert scored(history, 10, 1, 1000, a=2.1).best_checkpoint == 4
    assert scored(history, 10, 1, 1000, a=1.9).best_checkpoint == 10


def test_a_new_office_does_not_put_a_trained_checkpoint_level_with_the_base():
    history = scored(scored(History(), 0, 2, a=6), 5, 2, late=1.1)
    assert scored(history, 6, 2, a=1, late=1).loss_of(6) == 1


def test_an_older_loss_is_not_shown_for_a_newer_checkpoint():
    assert scored(History(), 0, 1, a=3).before_and_after(1) == (3, None)


@pytest.mark.parametrize(
    ("roster", "diverged"), [("abcdefgh", False), ("cd", False), ("abc", True)]
)
def test_faulty_offices_count_against_the_whole_roster_and_only_while_on_it(roster, diverged):
    """Only the two faulty ones have come back since the servers last regrouped."""
    leader = Leader(make_job(train()), 2, Record(), 1, ["server"], "model", 0)
    leader.set_roster(frozenset(roster))
    for name in "ab":
        leader.from_shard("server", Confirm(name, 1), 0)
        leader.from_shard("server", Claim(name, 0, hello(), fault="its numbers overflowed"), 0)
    assert leader.has_diverged == diverged


@pytest.fixture
def loss_by_steps(monkeypatch):
    """Takes a function from the micro-batches in a checkpoint to every office's loss on it."""
    carry_out = Learner.carry_out

    def use(loss):
        def scoring(learner, work):
            answer = carry_out(learner, work)
            if isinstance(answer, Score):
                tokens = 1000 * TOKENS
                return replace(
                    answer, loss=tokens * loss(len(learner._scoring.keys)), tokens=tokens
                )
            return answer

        monkeypatch.setattr(Learner, "carry_out", scoring)

    monkeypatch.setattr(Referee, "ends", lambda *_: None)  # it knows only of bad tensors
    return use


def test_a_short_job_with_too_many_epochs_has_a_best(loss_by_steps):
    loss_by_steps(lambda steps: 2 + abs(steps - 150) / 300)
    result = simulate(Scenario(make_job(train(epochs=12)), offices(20, 20, 20), 1))
    status = result.status
    assert events(result, "finish")[-1]["time"] < 30  # when the first checkpoint would be due
    assert status.ending == "diverged" and 100 < status.saved < 200
    assert sum(each.saved for each in status.clients) == status.saved


@pytest.mark.parametrize(
    ("loss", "notice"),
    [
        (lambda steps: 2 + abs(steps - 130) / 600, "so it is the one that is handed over"),
        (lambda steps: 2 + steps / 9000, "higher than before training"),
    ],
)
def test_a_complete_job_says_if_its_last_checkpoint_is_not_its_best(loss_by_steps, loss, notice):
    loss_by_steps(loss)
    status = simulate(Scenario(make_job(train(epochs=3)), offices(20, 20, 20), 1)).status
    assert status.ending == "complete" and notice in status.notice


def test_invited_offices_that_never_come_do_not_hide_a_ruin_at_the_end(loss_by_steps):
    loss_by_steps(lambda steps: 4 if steps else 2)
    never = tuple(Fault("join_late", 190, target=number) for number in (2, 3))
    job = make_job(train(max_tokens=50 * TOKENS))
    assert simulate(Scenario(job, offices(*[200] * 4), 1, never)).status.ending == "diverged"


@pytest.mark.parametrize("first_has_text", [True, False])
def test_the_base_is_scored_even_if_no_office_could_at_the_start(first_has_text):
    """The first office comes after checkpoints that only count absences, or holds nothing out."""
    late = (Fault("join_late", 100 * first_has_text, target=0), Fault("join_late", 150, target=1))
    specs = OfficeSpec("client-0", 40, int(first_has_text)), OfficeSpec("client-1", 40)
    result = simulate(Scenario(make_job(train()), specs, 1, late))
    assert (result.status.losses[0].checkpoint, result.status.losses[0].loss) == (0, 1 / TOKENS)
    assert result.status.clients[1].loss_before == 1 / TOKENS
    assert first_has_text == (events(result, "evaluate")[0]["time"] < 110)


@pytest.mark.parametrize("fault", ["crash_server", "stop"])
def test_the_base_is_scored_though_checkpoints_and_a_fault_overtake_it(loss_by_steps, fault):
    """Without its scores, the first checkpoint would become the best unopposed."""
    loss_by_steps(lambda steps: 3 if steps else 2)
    job, specs = make_job(train(), 8, every_seconds=5), offices(*[300] * 12, held_out=8, rtt=0.3)
    faults = Fault("crash_server", 20, 1), *[Fault("stop", 20.5)] * (fault == "stop")
    result = simulate(Scenario(job, specs, 1, faults))
    assert events(result, "commit")[0]["time"] < 20 < events(result, "evaluate")[0]["time"]
    assert (result.status.ending, result.status.checkpoint) == ("diverged", 0)
    assert result.status.loss_before == 2


def test_a_rise_that_too_few_offices_saw_is_named_at_the_end():
    history = scored(scored(History(), 0, 3, a=9, b=9, c=9), 1, 3, a=2, b=2, c=2)
    record = Record(number=2, history=scored(history, 2, 3, a=4))
    leader = Leader(make_job(train()), 1, record, 3, ["server"], "model", 0)
    leader.set_roster(frozenset("abc"))
    leader.finished = True
    assert not leader.has_diverged
    assert "find it worse than checkpoint 1" in overview(leader, 0, 0).notice


def test_the_last_score_outlives_a_resume_to_which_offices_return_late(loss_by_steps):
    """All is well up to the stop, and the ruin that follows is still better than the base."""
    stop = (Fault("stop", 3), *(Fault("crash", 4.5, 40, number) for number in (1, 2)))
    saved = []
    loss_by_steps(lambda steps: 9 if not steps else 2 if steps <= min(saved or [steps]) else 4)
    scenario = Scenario(make_job(train(), every_seconds=5), offices(200, 200, 200), 1, stop)
    saved.append(events(simulate(scenario), "commit")[0]["saved"])
    status = simulate(scenario).status
    assert (status.ending, status.saved) == ("diverged", saved[0])


def test_a_leader_gives_up_its_lease_when_the_job_ends():
    world = World(Scenario(make_job(train()), offices(5), 2))
    while world.tier.final is None:
        world.clock.step()
    ended = world.clock.now
    while world.clock.now < ended + 0.5:
        world.clock.step()
    assert world.tier.registry.holder is None


def test_regular_kills_do_not_keep_a_job_from_ending():
    """Its first and last evaluations take over 40 s each, and no generation lasts 20."""
    kills = tuple(Fault("crash_server", at, 1) for at in range(20, 600, 20))
    job = make_job(train(), budget_trips=4, every_seconds=3)
    result = simulate(Scenario(job, offices(*[10] * 16, held_out=8, rtt=0.5), 1, kills))
    assert events(result, "finish")[-1]["time"] < kills[-1].at
    assert sum(each.loss_after is not None for each in result.status.clients) > 12  # 4 in each


def test_a_complete_job_that_is_resumed_waits_for_offices_that_may_have_added_text():
    job = replace(make_job(train()), clients=Clients(gather_seconds=60))
    done = Account("digest", 5, Ranges.below(5), Ranges.below(5))
    record = Record(number=3, accounts={"a": done}, history=History(latest_checkpoint=3))
    leader = Leader(job, 2, record, 4, ["server"], "model", 0, resumed=True)
    leader.set_roster(frozenset("a"))
    for now in (30, 61):
        leader.poll(now)
        assert leader.finished == (now > 60)


@pytest.mark.parametrize(("resumed", "begins_at"), [(True, 60), (False, 0.1)])
def test_a_resumed_job_gathers_its_offices_and_a_regrouped_one_does_not(resumed, begins_at):
    job = replace(make_job(train()), clients=Clients(gather_seconds=60))
    leader = Leader(job, 2, Record(number=3), 4, ["server"], "model", 0, resumed=resumed)
    leader.set_roster(frozenset("ab"))
    leader.from_shard("server", Claim("a", 0, hello()), 0)
    leader.from_shard("server", Confirm("a", 1), 0)
    for now in (0.1, 30, 60):
        leader.poll(now)
    assert leader.measures.started_at == begins_at


def test_the_status_says_that_a_resumed_job_is_gathering():
    job = replace(make_job(train()), clients=Clients(gather_seconds=60))
    leader = Leader(job, 2, Record(number=3), 4, ["server"], "model", 0, resumed=True)
    leader.set_roster(frozenset("ab"))
    leader.from_shard("server", Claim("a", 0, hello()), 0)
    leader.from_shard("server", Confirm("a", 1), 0)
    for now in range(63):
        leader.poll(now)
        if now in (30, 62):
            assert ("while it gathers" in overview(leader, 0, 0).notice) == (now == 30)


def leader_with(history, number, roster, **keys):
    """Every office has come, and has work left."""
    begun = Account("digest", 9, Ranges.below(1), Ranges.below(1))
    record = Record(number=number, accounts=dict.fromkeys(roster, begun), history=history)
    leader = Leader(make_job(train(**keys)), 1, record, number + 1, ["server"], "model", 0)
    leader.set_roster(frozenset(roster))
    return leader


def evaluate(leader, number, kept=None, **losses):
    """Only these offices are there. `kept` has their losses on earlier checkpoints, if asked."""
    leader.directory.owners = dict.fromkeys(losses, "server")
    leader.directory.scorers.update(losses)
    leader.measures.count_absence(set(losses), 1)
    leader.measures.record = replace(leader.measures.record, number=number)
    assert leader.evaluator.score(leader.measures.record, 0)
    while leader.evaluator.scoring:
        (*_, order) = (x.message for x in leader.take_effects() if isinstance(x, ToShard))
        answers = (kept or {}).get(order.kept, {}) if order.latecomers else losses
        for name in answers.keys() & (order.latecomers or answers):
            leader.from_shard("server", Scored({name: Sums(300 * answers[name], 300)}), 0)
        leader.from_shard("server", Scored(), 0)


def test_the_curve_goes_on_when_all_its_offices_have_gone():
    leader = leader_with(scored(scored(History(), 0, 2, a=9), 1, 2, a=6), 1, "ab")
    evaluate(leader, 2, {0: {"b": 6}}, b=2)
    evaluate(leader, 3, b=4)
    assert [each.loss for each in leader.history.points] == pytest.approx([9, 6, 3, 6])


def train_up_to(leader, **steps):
    accounts = {x: Account("digest", 9, *[Ranges.below(n)] * 2) for x, n in steps.items()}
    record = leader.measures.record
    leader.measures.record = replace(record, accounts=record.accounts | accounts)


def five_offices_with_a_best():
    history = scored(scored(History(), 0, 5, **at(9, "abcde")), 1, 5, **at(3, "abcde"))
    return leader_with(history, 1, "abcde")


@pytest.mark.parametrize(("roster", "diverged", "best"), [("ab", True, 2), ("abcde", False, 1)])
def test_revoked_offices_have_no_say_but_dismissed_ones_that_trained_do(roster, diverged, best):
    leader = five_offices_with_a_best()
    leader.set_roster(frozenset(roster), dismissed="cde")
    evaluate(leader, 2, a=2, b=2)
    evaluate(leader, 3, a=5, b=5)
    assert (leader.has_diverged, leader.history.best_checkpoint) == (diverged, best)


def test_a_ruin_is_not_handed_over_while_most_offices_are_away():
    leader = five_offices_with_a_best()
    evaluate(leader, 2, a=12, b=12)
    assert leader.history.better_than(2) == 1
    assert scored(leader.history, 3, 5).better_than(3) == 1  # nor once all have left
    leader.finished = True
    assert "checkpoint 1, by 9.00, so that one is handed over" in overview(leader, 0, 0).notice
    assert leader.history.back_at_best().better_than(4) is None
    evaluate(leader, 3, a=3.1, b=3.1)
    assert leader.history.better_than(3) is None


@pytest.mark.parametrize(
    ("scorers", "steps", "handed_over"),
    [
        ("abcde", at(5, "abcde"), 1),
        ("abcde", at(5, "cde"), None),
        ("ab", at(5, "ab"), 1),
        ("ab", at(5, "abcde"), None),
    ],
)
def test_a_few_offices_cannot_give_up_the_turn_that_the_others_had(scorers, steps, handed_over):
    leader = leader_with(scored(History(), 0, 5, **at(9, scorers)), 0, "abcde")
    evaluate(leader, 1, **at(3, scorers))
    train_up_to(leader, **steps)
    evaluate(leader, 2, a=4, b=4)
    assert leader.history.better_than(2) == handed_over


@pytest.mark.parametrize(("asked", "ending"), [("stopped", "stopped"), ("incomplete", "diverged")])
def test_a_ruin_from_the_start_is_not_handed_over_while_most_offices_are_away(asked, ending):
    leader = leader_with(scored(History(), 0, 5, **at(3, "abcde")), 0, "abcde")
    evaluate(leader, 1, a=12, b=12)
    leader.now, leader.evaluator.scored_last = 100, 1
    leader._wrap_up(asked)
    (finish,) = (each for each in leader.take_effects() if isinstance(each, Finish))
    assert (finish.ending, finish.preferred) == (ending, 0)
    assert "base model" in overview(leader, 0, 0).notice


@pytest.mark.parametrize("there", [{}, {"a": 3.1}])
def test_a_checkpoint_that_only_counts_absences_keeps_the_verdict_on_its_weights(there):
    leader = five_offices_with_a_best()
    evaluate(leader, 2, **at(3.14, "abcde"))
    for number in 3, 4:
        cut = OpenCheckpoint(number, 0, 0, 0, leader.measures.record.accounts, 0)
        leader.measures.record = cut.assemble(1, leader.measures, leader.history)
    if there:
        evaluate(leader, 4, **there)
    leader.finished = True
    assert "Checkpoint 1 has a lower held-out loss" in overview(leader, 0, 0).notice


def test_a_ruin_ends_the_job_once_most_offices_are_back():
    leader = five_offices_with_a_best()
    for number in 2, 3:
        evaluate(leader, number, a=12, b=12)
    assert not leader.has_diverged
    evaluate(leader, 4, a=12, b=12, c=12)
    assert (leader.has_diverged, leader.history.best_checkpoint) == (True, 1)


def test_an_old_rise_does_not_discard_what_was_trained_with_scoring_off():
    history = scored(scored(scored(History(), 0, 1, a=3), 1, 1, a=2), 2, 1, a=2.3)
    history = leader_with(history, 2, "a", held_out_batches=0).history
    assert (history.better_than(2), scored(history, 9, 1).better_than(9)) == (1, None)


@pytest.mark.parametrize(("loss", "best"), [(2.5, 5), (4, 0)])
def test_a_best_that_a_backup_lacks_gives_way_to_one_that_can_be_had(loss, best):
    """The newest checkpoint, however bad, was handed over under the best one's number."""
    history = scored(scored(scored(History(), 0, 1, a=3), 1, 1, a=2), 5, 1, a=2.4)
    leader = leader_with(history.among({5}, Candidate(5)), 5, "a")
    evaluate(leader, 5, a=loss)
    evaluate(leader, 6, a=9)
    assert (leader.has_diverged, leader.history.best_checkpoint) == (True, best)


def test_the_start_of_a_recovery_stays_the_best_though_only_one_office_scored_it():
    history = scored(scored(History(), 0, 3, **at(9, "abc")), 1, 3, **at(2, "abc"))
    history = scored(history.among({5}, Candidate(5)), 5, 3, a=1.7)
    history = scored(history, 6, 3, **at(4, "abc"))
    assert history.best_checkpoint == 5 and history.doubt > 2


def test_the_totals_keep_what_was_saved_before_the_epochs_were_lowered():
    twice = Account("digest", 5, Ranges.below(8), Ranges.below(8))
    record = Record(number=2, accounts={"a": twice})
    leader = Leader(make_job(train()), 1, record, 3, ["server"], "model", 0)
    leader.set_roster(frozenset("a"))
    status = overview(leader, 0, 0)
    assert (status.saved, status.micro_batches, status.clients[0].micro_batches) == (8, 8, 8)


def test_a_leader_does_not_list_every_epoch_of_added_text_each_second(monkeypatch):
    leader = leader_with(History(), 1, "a", epochs=100_000)
    accounts = leader.directory.accounts
    accounts["a"] = replace(accounts["a"], rereads=Rereads(("more",), 2))
    monkeypatch.setattr(Account, "due", None)
    leader.poll(1)
    assert overview(leader, 0, 0).micro_batches == 11 * 100_000


def test_a_finished_model_is_scored_again_as_a_reread_is_saved():
    history = scored(scored(History(), 0, 1, a=3), 1, 1, a=2)
    leader = leader_with(history, 1, "a")

    def orders_after(*messages):
        for message in messages:
            leader.from_shard("server", message, 0)
        sent = (each.message for each in leader.poll(0) if isinstance(each, ToShard))
        return [type(each) for each in sent if isinstance(each, Close | StartEvaluation)]

    same = replace(hello(), per_epoch=9)
    assert orders_after(Claim("a", 0, same), Confirm("a", 1)) == []
    leaves = Release("a", leader.directory.accounts["a"])
    returns = Claim("a", 1, replace(same, rereads=Rereads(("more",))))
    assert orders_after(leaves, returns, Tally(admitting=True)) == [StartEvaluation, Close]
    assert orders_after(Scored({"a": Sums(750, 300)}), Scored()) == []
    assert scored(leader.history, 2, 1, a=3.2).diverged


def run_with_all_offices_cut_off(fault, seconds, is_time):
    world = World(Scenario(make_job(train()), offices(40, 40, 40, held_out=4, rtt=0.3), 1))
    while not (world.tier.generation and is_time(getattr(world.tier.generation, "leader", None))):
        world.clock.step()
    for target in range(3):
        world._hit_office(Fault(fault, 0, seconds, target))
    return world.run().status


@pytest.mark.parametrize(
    ("fault", "seconds"), [("lose_connection", 1), ("pause", 14), ("crash", 40)]
)
@pytest.mark.parametrize("last", [False, True])
def test_a_passing_fault_during_a_score_does_not_hide_a_ruin(loss_by_steps, fault, seconds, last):
    loss_by_steps(lambda steps: 3 if steps else 2)

    def is_time(leader):
        return leader and leader.evaluator.scoring and bool(leader.measures.ending()) == last

    status = run_with_all_offices_cut_off(fault, seconds, is_time)
    assert (status.ending, status.checkpoint) == ("diverged", 0)


def test_a_last_checkpoint_that_nobody_could_score_is_named_and_scored_at_a_resume():
    leader = five_offices_with_a_best()
    leader.measures.record = record = replace(leader.measures.record, number=2)
    assert leader.evaluator.score_last(record, 0)
    leader.from_shard("server", Scored(), 61)
    leader.finished = not leader.evaluator.score_last(record, 61)
    assert "unchecked (0 of 5 offices scored it)" in overview(leader, 0, 0).notice
    assert leader_with(leader.history, 2, "abcde").evaluator.score_last(record, 0)


def test_a_best_that_was_chosen_before_the_base_was_scored_must_beat_it():
    history = scored(History(), 1, 3, **at(5, "abc"))
    history = history.with_base(dict.fromkeys("abc", Sums(900, 300)))
    history = scored(history, 2, 3, **at(4, "abc"))
    assert (history.diverged, history.best_checkpoint) == (True, 0)


def test_the_leaders_own_pause_spends_neither_the_limit_nor_a_grace():
    leader = leader_with(History(), 1, "ab", max_seconds=60)
    leader.from_shard("server", Claim("a", 0, replace(hello(), per_epoch=9)), 0)
    leader.from_shard("server", Confirm("a", 1), 0)
    for now in 0, 1, 2, 72:
        leader.poll(now)
    assert 2 <= leader.seconds <= 5 and leader.measures.attendance.away_seconds["b"] <= 5


def test_the_wait_for_offices_after_a_resume_does_not_spend_the_limit():
    job = replace(make_job(train(max_seconds=20)), clients=Clients(gather_seconds=60))
    leader = Leader(job, 2, Record(number=3, seconds=8), 4, ["server"], "model", 0, resumed=True)
    leader.set_roster(frozenset("ab"))
    leader.from_shard("server", Claim("a", 0, hello()), 0)
    leader.from_shard("server", Confirm("a", 1), 0)
    for now in range(63):
        leader.poll(now)
    assert (leader.seconds, leader.finished) == (10, False)


@pytest.mark.parametrize(
    ("held_out", "best", "verdict"),
    [("same", None, (True, 1)), ("other", {"a": 2}, (True, 1)), ("harder", {"a": 5}, (False, 2))],
)
def test_a_reread_in_mid_job_does_not_hide_a_ruin(held_out, best, verdict):
    leader = leader_with(History(), 0, "a")
    said = replace(hello(), per_epoch=9, held_out_digest="same")
    leader.from_shard("server", Claim("a", 0, said), 0)
    for number, loss in enumerate([9, 2]):
        evaluate(leader, number, a=loss)
    leader.from_shard("server", Release("a", leader.directory.accounts["a"]), 0)
    said = replace(said, rereads=Rereads(("more",)), held_out_digest=held_out)
    leader.from_shard("server", Claim("a", 1, said), 0)
    leader.poll(0)
    evaluate(leader, 2, {1: best}, a=4)
    assert (leader.has_diverged, leader.history.best_checkpoint) == verdict
    assert leader.history.loss_of(2) == pytest.approx(2 * 4 / (best["a"] if best else 2))


@pytest.mark.parametrize("last", [False, True])
def test_a_best_that_no_server_can_load_holds_up_no_score(last):
    history = scored(scored(History(), 0, 1, a=9), 1, 1, a=2).without("a")
    leader = leader_with(history.with_first({"a": Sums(2700, 300)}), 2, "a")
    leader.directory.owners["a"] = "server"
    leader.directory.scorers.add("a")
    asked = []
    while leader.evaluator.score(leader.measures.record, 0, last):
        (order,) = (x.message for x in leader.take_effects() if isinstance(x, ToShard))
        asked.append(order.kept)
        for part in [Scored({"a": Sums(300, 300)})] * (not order.kept) + [Scored()]:
            leader.from_shard("server", part, 0)
    assert asked == [0] + [1] * MOST_TRIES


@pytest.mark.parametrize(("loss", "diverged"), [(2, False), (4, True)])
def test_offices_that_come_back_after_anothers_turn_do_not_end_the_job(loss, diverged):
    """Unless their own turn does not mend it."""
    leader = leader_with(scored(History(), 0, 4, **at(3, "abcd")), 0, "abcd")
    train_up_to(leader, a=5, **at(0, "bcd"))
    evaluate(leader, 1, a=1)
    evaluate(leader, 2, **at(4, "bcd"))
    assert not leader.has_diverged
    assert not leader_with(leader.history, 2, "abcd").has_diverged  # after a regrouping
    train_up_to(leader, **at(4, "bcd"))
    evaluate(leader, 3, **at(loss, "bcd"))
    assert leader.has_diverged == diverged


def test_offices_with_no_work_left_can_end_a_job_that_another_ruins():
    leader = leader_with(scored(History(), 0, 4, **at(9, "abcd")), 0, "abcd")
    train_up_to(leader, **at(9, "bcd"))
    evaluate(leader, 1, **at(2, "abcd"))
    train_up_to(leader, a=5)
    evaluate(leader, 2, **at(4, "bcd"))
    assert leader.has_diverged


@pytest.mark.parametrize(("loss", "handed_over"), [(2.14, None), (2.2, 1)])
def test_a_slight_rise_does_not_give_up_text_that_a_reread_added(loss, handed_over):
    leader = leader_with(scored(History(), 0, 2, a=9, b=9), 0, "ab")
    evaluate(leader, 1, a=2, b=2)
    accounts = leader.measures.record.accounts
    learnt = Ranges.of([0, ADDED_FROM])
    accounts["a"] = Account("digest", 9, learnt, learnt, rereads=Rereads(("more",), 1))
    evaluate(leader, 2, a=loss, b=loss)
    assert leader.history.better_than(2) == handed_over


def test_an_office_that_ends_a_job_alone_compares_it_with_the_others_best():
    history = scored(scored(History(), 0, 4, **at(9, "abcd")), 1, 4, **at(3, "bcd"))
    leader = leader_with(history, 1, "abcd")
    evaluate(leader, 2, {1: {"a": 4}}, a=6)
    assert leader.history.better_than(2) == 1


@pytest.mark.parametrize("alone", [0, 1])
@pytest.mark.parametrize("steps_since", [0, 1])
def test_a_rise_is_excused_only_if_others_have_taken_a_turn_since_the_best(alone, steps_since):
    leader = leader_with(scored(History(), 0, 4, **at(9, "abcd")), 0, "abcd")
    leader.measures.crew.turns.by_office = {"a": Turns(alone)}
    leader.measures.crew.turns.steps = {"a": 1}
    evaluate(leader, 1, **at(3, "bcd"))
    train_up_to(leader, a=1 + steps_since, **at(3, "bcd"))
    evaluate(leader, 2, **at(6, "bcd"))
    assert leader.history.ends_badly(2) and leader.has_diverged == (not (alone and steps_since))


@pytest.mark.parametrize(("steps", "diverged"), [((2, 4), True), ((2, 3), False), ((3, 4), False)])
def test_a_rise_that_outlasts_a_tenth_of_its_own_groups_work_ends_the_job(steps, diverged):
    leader = leader_with(scored(History(), 0, 4, **at(9, "abcd")), 0, "abcd")
    leader.measures.crew.turns.by_office = {"a": Turns(9)}
    leader.measures.crew.turns.steps = {"a": 1}
    for number, (other, own), loss in (1, (1, 1), 3), (2, (2, 3), 6), (3, steps, 6):
        assert not leader.has_diverged
        train_up_to(leader, a=other, **at(own, "bcd"))
        evaluate(leader, number, **at(loss, "bcd"))
    assert leader.has_diverged == diverged


def test_an_absent_newcomer_does_not_hide_the_ruin_of_a_finished_model():
    history = scored(scored(History(), 0, 3, **at(9, "abc")), 1, 3, **at(3, "abc"))
    leader = leader_with(history, 1, "abcxyz")
    evaluate(leader, 2, {1: at(3, "xy")}, **at(4, "abcxy"))
    assert (leader.has_diverged, leader.history.best_checkpoint) == (True, 1)


def test_a_best_that_nobody_could_score_again_is_kept_until_it_is_beaten():
    history = scored(scored(History(), 0, 3, **at(9, "abc")), 1, 3, **at(3, "abc"))
    leader = leader_with(history.without("a").without("b").without("c"), 1, "abc")
    for number, loss in (2, 6), (3, 5), (4, 4.5):
        evaluate(leader, number, **at(loss, "abc"))
    evaluate(leader, 5, {1: at(3, "abc")}, **at(4, "abc"))
    assert (leader.has_diverged, leader.history.best_checkpoint) == (True, 1)


@pytest.mark.parametrize(("loss", "kept"), [(3.2, {1}), (2.9, {2})])
def test_a_best_that_a_few_chose_is_checked_when_the_rest_score_it(loss, kept):
    history = scored(scored(History(), 0, 7, **at(9, "abcdxyz")), 1, 7, **at(3, "abcdxyz"))
    history = scored(history, 2, 7, **at(2, "xyz"))
    assert (history.best_checkpoint, history.judged) == (2, 1)
    history = scored(history, 2, 7, **at(loss, "abcd"))
    assert (history.to_keep, history.ends_badly(2)) == (kept, loss > 3)


def test_offices_that_hold_nothing_out_have_no_say_while_they_are_away():
    history = scored(scored(History(), 0, 2, a=9, b=9), 1, 2, a=3, b=3)
    leader = leader_with(history, 1, "abxyz")
    for name in "xyz":
        leader.from_shard("server", Claim(name, 0, replace(hello(), per_epoch=9, held_out=0)), 0)
        leader.from_shard("server", Confirm(name, 1), 0)
    leader = leader_with(leader.history, 1, "abxyz")
    evaluate(leader, 2, a=6, b=6)
    assert leader.has_diverged


def test_a_stop_that_waits_for_its_save_spends_neither_the_limit_nor_a_grace():
    leader = leader_with(History(), 1, "ab", max_seconds=60)
    leader.from_shard("server", Claim("a", 0, replace(hello(), per_epoch=9)), 0)
    leader.from_shard("server", Confirm("a", 1), 0)
    leader.from_shard("server", Tally(results=1), 0)
    for now in range(80):
        if now == 10:
            leader.request("stopped")
        leader.poll(now)
    assert not leader.finished
    assert 10 <= leader.seconds <= 12 and leader.measures.attendance.away_seconds["b"] <= 12


@pytest.mark.parametrize("seed", range(100))
def test_a_model_that_most_offices_agreed_on_gives_way_only_to_one_as_good(seed):
    """Offices come, go, are invited and reread, and the servers regroup. The truth is known."""
    draw, truth, hardness = Random(seed), {0: 9.0}, dict.fromkeys("abc", 0.0)
    history, agreed = scored(History(), 0, 3, **at(9, "abc")), 0
    for number in range(1, 12):
        if draw.random() < 0.2:
            hardness |= {f"new{number}-{n}": draw.uniform(0, 3) for n in range(draw.randint(1, 5))}
        for name in draw.sample(sorted(hardness), draw.choice([0, 0, 1, len(hardness)])):
            history, hardness[name] = history.without(name), draw.uniform(0, 3)
        truth[number] = truth[number - 1] + draw.choice([-0.7, -0.3, -0.01, 0.1, 0.4, 1])
        there = draw.sample(sorted(hardness), draw.randint(1, len(hardness)))
        losses = {n: {x: truth[n] + hardness[x] for x in there} for n in {0, *history.to_keep}}
        leader = leader_with(history, number - 1, hardness)
        evaluate(leader, number, losses, **{x: truth[number] + hardness[x] for x in there})
        history = leader.history
        assert min(truth[each] for each in {0, *history.to_keep}) <= truth[agreed] + 1e-9
        if 2 * len(there) > len(hardness):
            better = history.better_than(number)
            agreed = min(agreed, number, key=truth.get)
            assert truth[number if better is None else better] <= truth[agreed] + FINAL_NATS


def test_a_restart_does_not_shorten_the_wait_for_the_last_scores():
    leader = leader_with(five_offices_with_a_best().history, 2, "abcde")
    assert leader.evaluator.score_last(leader.measures.record, 15)
    leader.from_shard("server", Scored(), 15)
    for now in 59, 61:
        leader.evaluator.advance(now)
        assert bool(leader.evaluator.scoring) == (now < 60)


@pytest.mark.parametrize("knows_start", [True, False])
def test_an_office_that_is_back_between_the_last_score_and_the_ending_alone_scores(knows_start):
    early = "abc" if knows_start else "ab"
    leader = leader_with(scored(History(), 0, 3, **at(9, early)), 2, "abc")
    record, asked = leader.measures.record, []

    def score_last(here):
        leader.directory.owners = dict.fromkeys(here, "server")
        leader.directory.scorers.update(here)
        while leader.evaluator.score_last(record, 0):
            (*_, order) = (x.message for x in leader.take_effects() if isinstance(x, ToShard))
            for name in sorted({*(order.latecomers or here)} - order.done):
                asked.extend([] if order.is_untrained else [name])
                loss = 9 if order.is_untrained else 3
                leader.from_shard("server", Scored({name: Sums(300 * loss, 300)}), 0)
            leader.from_shard("server", Scored(), 0)

    score_last("ab")
    score_last("abc")
    assert asked == ["a", "b", "c"]
    assert leader.history.afters(2) == at(3, "abc") and leader.history.befores == at(9, "abc")
