"""Missing scores neither free a checkpoint nor make one the best."""

from random import Random

import pytest
from msgspec.structs import replace
from test_verdicts import at, evaluate, leader_with, scored

from splitlap.protocol.evaluation import Candidate, History, Sums
from splitlap.protocol.leader.effects import Finish, ToShard
from splitlap.protocol.leader.overview import overview
from splitlap.protocol.tier_messages import Scored


def finished(names, reread=""):
    history = scored(
        scored(History(), 0, len(names), **at(9, names)), 1, len(names), **at(3, names)
    )
    for name in reread:
        history = history.without(name)
    return history.with_first(dict.fromkeys(reread, Sums(2700, 300)))


def score_last(leader, losses):
    """`losses` is by checkpoint and office. Only those that score the last one are there."""
    record = leader.measures.record
    leader.directory.owners = dict.fromkeys(losses[record.number], "server")
    leader.directory.scorers.update(losses[record.number])
    while leader.evaluator.score_last(record, 100):
        (*_, order) = (x.message for x in leader.take_effects() if isinstance(x, ToShard))
        answers = losses.get(order.kept if order.latecomers else record.number, {})
        for name in answers.keys() & (order.latecomers or answers):
            leader.from_shard("server", Scored({name: Sums(300 * answers[name], 300)}), 100)
        leader.from_shard("server", Scored(), 100)


def end(leader):
    leader._finish("diverged" if leader.has_diverged else "stopped")
    (finish,) = (each for each in leader.take_effects() if isinstance(each, Finish))
    return finish


@pytest.mark.parametrize(("reread", "waits"), [("", False), ("ab", True)])
def test_a_new_generation_awaits_offices_that_owe_only_the_bests_score(reread, waits):
    history = finished("abc", reread).with_gathered(2, dict.fromkeys("abc", Sums(1800, 300)))
    leader = leader_with(history, 2, "abc")
    leader._wrap_up("complete")
    assert bool(leader.evaluator.scoring) != waits


def test_a_last_checkpoint_that_nobody_compared_is_unchecked_until_a_resume():
    leader = leader_with(finished("abc", reread="abc"), 2, "abc")
    score_last(leader, {2: at(6, "abc")})
    history = end(leader).history
    assert history.best_checkpoint == 1 and "unchecked" in overview(leader, 0, 0).notice
    leader = leader_with(history, 2, "abc")
    score_last(leader, {1: at(3, "abc"), 2: at(6, "abc")})
    assert end(leader).preferred == 1


def test_a_reread_does_not_let_a_few_replace_what_most_chose():
    leader = leader_with(finished("abcxy", reread="abc"), 1, "abcxy")
    for number, loss in (2, 2), (3, 1):
        evaluate(leader, number, **at(loss, "xy"))
    leader = leader_with(end(leader).history, 3, "abcxy")
    score_last(leader, {1: at(3, "abcxy"), 3: at(3.7, "abc") | at(1, "xy")})
    assert end(leader).preferred == 1


def test_a_healthy_job_holds_only_its_best_however_often_it_stops():
    history = finished("abc")
    for number in range(2, 6):
        leader = leader_with(history, number, "abc")
        score_last(leader, {number: at(3 / number, "abc")})
        finish = end(leader)
        history = finish.history
        assert (finish.preferred, history.to_keep) == (number, {number})
        assert "unchecked" not in overview(leader, 0, 0).notice


@pytest.mark.parametrize("seed", range(200))
def test_no_loss_of_scores_frees_a_good_checkpoint_or_crowns_a_worse_one(seed):
    """Offices come, go, are invited and reread, and rescoring fails. The truth is known."""
    draw, truth, hardness = Random(seed), {0: 9.0, 1: 3.0}, dict.fromkeys("abc", 0.0)
    history, promised, lowest = finished("abc"), {1}, truth[1]
    for number in range(2, 14):
        if draw.random() < 0.2:
            hardness |= {f"new{number}-{n}": draw.uniform(0, 3) for n in range(draw.randint(1, 5))}
        for name in draw.sample(sorted(hardness), draw.choice([0, 0, 1, len(hardness)])):
            history, hardness[name] = history.without(name), draw.uniform(0, 3)
        truth[number] = max(0.1, truth[number - 1] + draw.choice([-0.7, -0.3, -0.01, 0.1, 0.4, 1]))
        there = draw.sample(sorted(hardness), draw.randint(1, len(hardness)))
        loaded = {0, number, *(each for each in history.to_keep if draw.random() < 0.6)}
        losses = {n: {x: truth[n] + hardness[x] for x in there} for n in loaded}
        leader, before = leader_with(history, number, hardness), history
        is_last = draw.random() < 0.3
        if is_last:
            score_last(leader, losses)
        else:
            evaluate(leader, number, losses, **losses[number])
        history, is_most = leader.history, 2 * len(there) > len(hardness)

        if history.best_checkpoint == number:
            assert truth[number] <= truth[before.best_checkpoint] + 1e-9
            promised |= {number} if is_most and before.best_checkpoint in loaded else set()
        elif is_last and history.judged < number and is_most:
            assert history.latest_is_open and history.is_unchecked
        held = {*before.held, *history.held}
        if is_last or leader.has_diverged:
            finish = end(leader)
            history = finish.history
            promised |= {finish.preferred} - {0}
        lowest = min([lowest, *map(truth.get, promised)])
        assert min(truth[each] for each in history.to_keep) <= lowest + 1e-9
        if is_most:
            promised -= {x for x in promised if x < number and truth[number] <= truth[x] + 1e-9}
        if len(still := {*history.held}) >= 3:
            # For want of room, one may go for another that is no worse. Never the first or last.
            inner = {x for x in held - still if min(still) < x < number}
            promised -= {x for x in inner if min(map(truth.get, still)) <= truth[x] + 1e-9}
        assert promised <= history.to_keep


@pytest.mark.parametrize("there", ["abcde", "a"])
def test_stops_hold_no_more_than_three_checkpoints(there):
    history = finished("abcde")
    for number, loss in enumerate([3.02, 3.005, 3.02, 3.02, 3.01, 3.02, 3.02], 2):
        leader = leader_with(history, number, "abcde")
        score_last(leader, {number: at(loss, there)})
        finish = end(leader)
        history = finish.history
        assert finish.preferred == number and len(history.held) <= 3
        assert {1, number} <= history.to_keep


def test_the_oldest_the_best_and_the_latest_never_go_for_want_of_room():
    """One office prefers checkpoint 3 to each of them."""
    losses = {1: 5, 2: 4, 3: 2, 4: 3}
    *held, last = (Candidate(n, scores={"a": Sums(300 * x, 300)}) for n, x in losses.items())
    table = {each.number: each for each in held}
    history = replace(finished("abc"), table=table, best_checkpoint=2, batches=1, held=(1, 2, 3))
    assert history.handing_over(4, last).held == (1, 2, 3, 4)


def test_stops_with_no_step_between_them_hold_no_more_than_three_checkpoints():
    history = finished("abc")
    for number in range(2, 9):
        leader = leader_with(history, number, "abc")
        leader.measures.record = replace(leader.measures.record, same_as=2 * (number > 2))
        history = end(leader).history
    assert history.to_keep == {1, 7, 8}


def test_a_ruin_that_takes_the_place_of_a_lost_best_is_still_compared_with_the_base():
    leader = leader_with(finished("abc").among({5}, Candidate(5)), 5, "abc")
    score_last(leader, {5: at(12, "abc")})
    assert leader.has_diverged and end(leader).preferred == 0


def test_a_ruin_that_nobody_could_compare_does_not_get_the_loss_of_the_best():
    history = finished("abc")
    for name in "abc":
        history = history.without(name)
    leader = leader_with(history, 2, "abc")
    for number in 2, 3:
        evaluate(leader, number, **at(6, "abc"))
    assert [each.loss for each in leader.history.points] == [9, 3]
    evaluate(leader, 4, {1: at(3, "abc")}, **at(6, "abc"))
    assert leader.history.loss_of(4) == pytest.approx(6)


@pytest.mark.parametrize("again", [Candidate(1), Candidate(2, same_as=1)])
def test_new_text_joins_the_curve_at_weights_that_are_on_it(again):
    history = finished("a").without("a")
    history = history.with_scores(replace(again, scores={"a": Sums(300 * 5, 300)}), 1)
    assert scored(history, 3, 1, a=10).loss_of(3) == pytest.approx(6)


def stopped_often(losses, there, can_load=True):
    """All offices reread before each stop. `losses(checkpoint, office)` is on the newest text."""
    history = finished("abcdefg")
    for number in range(2, 30):
        for name in "abcdefg":
            history = history.without(name)
        leader = leader_with(history, number, {*"abcdefg", *there(number)})
        loaded = {number, *(history.to_keep if can_load else ())}
        score_last(leader, {n: {x: losses(n, x) for x in there(number)} for n in loaded})
        yield (history := end(leader).history)


@pytest.mark.parametrize("there", ["abcdefg", "ab", "a"])
@pytest.mark.parametrize("disagree", [False, True])
def test_stops_with_a_reread_before_each_hold_no_more_than_three_checkpoints(there, disagree):
    def losses(number, office):
        return 3 + number / 2000 * (-1 if disagree and office == "b" else 1)

    assert max(len(each.held) for each in stopped_often(losses, lambda _: there)) == 3


def test_stops_that_each_have_another_office_hold_a_bounded_number():
    histories = stopped_often(lambda number, _: 3 + number / 2000, lambda number: [f"new{number}"])
    assert max(len(each.held) for each in histories) <= 4


def test_a_held_checkpoint_that_no_server_can_load_is_not_freed_unseen():
    *_, history = stopped_often(lambda *_: 3, lambda _: "abcdefg", can_load=False)
    assert history.held == tuple(range(1, 30))
