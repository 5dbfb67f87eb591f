"""Offices that come and go in any pattern, under the simulator's real rules."""

import dataclasses
from collections import Counter, defaultdict
from functools import partial
from random import Random
from types import SimpleNamespace
from unittest.mock import patch

import numpy as np
import pytest
from msgspec.structs import replace
from test_protocol_scenarios import events, offices, train

from simulator import generation
from simulator.absences import OfficeHours, WithSpares, draw_absences, simulate_absences
from simulator.connection import Connection
from simulator.office import Learner
from simulator.referee import Referee, Violation
from simulator.scenario import AMPLE_TRIPS, TOKENS, Fault, Scenario, make_job
from simulator.world import Result, World, simulate
from splitlap.job import Model
from splitlap.protocol.evaluation import History
from splitlap.protocol.leader.attendance import Attendance
from splitlap.protocol.leader.core import Leader
from splitlap.protocol.leader.crew import Crew, Roll
from splitlap.protocol.leader.effects import Finish, ToShard
from splitlap.protocol.leader.measures import Measures
from splitlap.protocol.ledger import Account, Record
from splitlap.protocol.messages import Score
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.shard.anchors import Anchors
from splitlap.protocol.shard.kept import Kept
from splitlap.protocol.shard.stand_ins import StandIns
from splitlap.protocol.tier_messages import Anchored, Close, StartEvaluation, Tally
from splitlap.server.older_leader import share_of_merge

TURN_SECONDS, AWAKE_SECONDS = 100, 40
WEEK = 14 * TURN_SECONDS  # the default grace, at two turns a day


@pytest.fixture
def versions(monkeypatch):
    """Lists each closed version's `Close`, who trained in it, and whose anchors it called on."""
    seen = defaultdict(lambda: SimpleNamespace(close=None, trained=set(), held=set(), weights={}))
    note, follow = Anchors.note, StandIns.follow

    def noting(anchors, trip):
        version = seen[anchors.core.generation, anchors.core.pipeline.version]
        version.trained |= set() if trip.replay else {trip.session.client}
        note(anchors, trip)

    def following(stand_ins, close, here):
        follow(stand_ins, close, here)
        version = seen[stand_ins.core.generation, stand_ins.pipeline.version - 1]
        held = {x: stake for x, stake in close.held.items() if stand_ins._usable(x, False)}
        version.close = close
        version.held |= held.keys()
        version.weights |= held

    monkeypatch.setattr(Anchors, "note", noting)
    monkeypatch.setattr(StandIns, "follow", following)
    return lambda: [each for each in seen.values() if each.close and each.trained]


@pytest.fixture
def absences_seen_at_once(monkeypatch):
    monkeypatch.setattr(Connection.sever, "__defaults__", (0,))


@pytest.fixture
def may_diverge(monkeypatch):
    """Where anchors hold nothing, a group that has finished is ruined, and the job may end so."""
    ends = Referee.ends
    monkeypatch.setattr(
        Referee, "ends", lambda own, status: status.ending == "diverged" or ends(own, status)
    )


def assert_doubted_only_if(has_forgotten, status):
    endings = ("complete", "diverged") if has_forgotten else ("complete",)
    assert status.ending in endings and status.is_doubted == has_forgotten


class Bowls:
    """Each office's loss is how far its two axes are from 1, and a step moves toward that.

    It follows the leader's orders as a server's block does, through checkpoints and rollbacks.
    Each group has an axis of its own, which the other's steps wipe out unless anchors hold it.
    """

    def __init__(self, monkeypatch, day, anchors_hold):
        self.day, self.anchors_hold = day, anchors_hold
        self.saved, self.leader = {0: np.zeros(3)}, None
        carry_out, emit = Learner.carry_out, Leader.emit

        def score(learner, work):
            if isinstance(answer := carry_out(learner, work), Score):
                loss = float(np.square(1 - self.scored) @ self.point(learner.spec.name))
                return replace(answer, loss=loss * 500 * TOKENS, tokens=500 * TOKENS)
            return answer

        def follow(leader, effect):
            self.follow(leader, effect)
            emit(leader, effect)

        monkeypatch.setattr(Learner, "carry_out", score)
        monkeypatch.setattr(Leader, "emit", follow)

    def point(self, name):
        return np.array([1.0, name in self.day, name not in self.day])

    def follow(self, leader, effect):
        if self.leader is None or leader.generation > self.leader.generation:
            self.leader, self.weights = leader, self.saved[leader.measures.record.number]
        match effect:
            case Finish():
                self.handed_over = self.saved[effect.preferred]
            case ToShard(server, _) if server != leader.servers[0] or leader is not self.leader:
                pass
            case ToShard(_, Close() as close):
                held = leader.measures.crew.anchored.keys() & leader.anchoring.holders.keys()
                self.step(close, leader.directory.owners, held if self.anchors_hold else ())
            case ToShard(_, StartEvaluation() as order):
                number = order.kept if order.latecomers else leader.measures.record.number
                self.scored = self.saved[leader.open.number if order.is_ahead else number]

    def step(self, close, present, held):
        if present:
            change = sum(map(self.point, present)) / len(present) - self.weights
            for name in held:
                change[axis] = max(0, change[axis := 1 if name in self.day else 2])
            self.weights = self.weights + 0.1 * close.trips * change
        if close.barrier:
            self.saved[close.barrier] = self.weights


def named(*numbers):
    return {f"client-{number}" for number in numbers}


def taking_turns(count, first, turns=16):
    """The offices `first` have the even turns, and the others the odd ones."""
    for number in range(count):
        if number not in first:
            yield Fault("join_late", TURN_SECONDS, target=number)
        for turn in range(1 + (number not in first), turns, 2):
            yield Fault(
                "crash",
                (turn - 1) * TURN_SECONDS + AWAKE_SECONDS,
                2 * TURN_SECONDS - AWAKE_SECONDS,
                number,
            )


def equal_shifts(size):
    """The first office has as much text as the other three, so each shift has several turns."""
    return [3 * size, size, size, size]


def run(sizes, *faults, seed=0, **clients):
    job = make_job(train(batch=2))
    job = replace(job, clients=replace(job.clients, **clients))
    return simulate(Scenario(job, offices(*sizes), 2, faults, seed=seed))


def unheld_turns(versions, group):
    """Lists the versions of one group that lack the anchors of another which has taught."""
    taught, unheld = set(), []
    for each in versions:
        others = taught - group if each.trained <= group else taught & group
        unheld += [each] * bool(others - each.held)
        taught |= each.trained
    return unheld


@pytest.mark.parametrize("mode", ["async", "sync"])
@pytest.mark.parametrize("late", [[4], [4, 5, 6]])
@pytest.mark.parametrize("restarted", [[], [0, 1]])
@pytest.mark.usefixtures("absences_seen_at_once")
def test_small_laggards_get_a_whole_schedule_while_all_others_are_held(
    versions, mode, late, restarted
):
    faults = [Fault("crash", 1.5, 150, number) for number in late]
    faults += [Fault("crash_server", 140, 1, number) for number in restarted]
    specs = offices(400, 400, 400, 20, *[20] * len(late), rtt=0.01)
    status = simulate(Scenario(make_job(train(batch=8, mode=mode)), specs, 2, tuple(faults))).status
    assert (status.ending, status.is_doubted, status.notice) == ("complete", False, "")
    last = max(at for at, each in enumerate(versions()) if each.trained - named(*late))
    own = versions()[last + 1 :]
    assert len(own) >= 15 and own[0].close.progress < 0.3 and own[-1].close.progress > 0.8
    assert all(each.held >= named(0, 1, 2, 3) for each in own)


def test_a_small_office_that_opens_first_waits_for_the_others():
    closed = [Fault("crash", 2, 60 if number else 20, number) for number in range(4)]
    result = run([40, 300, 300, 300], *closed)
    assert not [each for each in events(result, "accept") if 20 < each["time"] < 60]


@pytest.mark.usefixtures("absences_seen_at_once")
def test_every_zone_round_the_clock_is_held_while_it_is_closed(versions):
    turns = [([(hour + each) % 6 for each in range(3)], 30) for hour in range(40)]
    status = by_turns([80] * 6, turns).status
    assert (status.ending, status.is_doubted) == ("complete", False)
    opposite = [x for x in versions() if x.trained >= named(2, 4)]
    assert opposite and all("client-0" in x.held for x in opposite)


@pytest.mark.parametrize("mode", ["async", "sync"])
def test_nothing_changes_while_all_are_there(versions, mode):
    result = simulate(Scenario(make_job(train(batch=4, mode=mode)), offices(300, 100, 30, 3), 2))
    assert not events(result, "recall")
    assert {(x.close.batch, x.close.merge_pace, *x.held) for x in versions()} == {(4, None)}


def test_the_offices_layers_learn_while_a_few_are_away(versions):
    run([400] * 8, Fault("crash", 5, 60, 0))
    held = [each for each in versions() if each.held == named(0)]
    assert held and not any(each.close.merge_pace for each in held)


@pytest.mark.usefixtures("absences_seen_at_once")
def test_anchors_weigh_what_the_absent_would_have_sent(versions):
    run([400, 200, 100], Fault("crash", 5, 60, 1), Fault("crash", 5, 60, 2))
    first = next(each for each in versions() if each.held == named(1, 2))
    assert first.weights == pytest.approx({"client-1": 1 / 2, "client-2": 1 / 4})


def test_an_office_that_is_given_up_is_still_held(versions):
    status = run([400] * 3, Fault("vanish", 6, target=0), grace_seconds=15).status
    assert status.ending == "incomplete"
    assert all("client-0" in each.held for each in versions()[-100:])


def test_an_office_with_nothing_to_teach_is_not_waited_for():
    result = by_turns([0, 200], [([0], 1), ([1], 999), ([1], 999)])
    assert (result.status.ending, result.status.is_doubted) == ("complete", False)


def test_a_rolling_restart_puts_no_model_in_doubt():
    turns = [(range(4), 560), ([2, 3], 60), ([0, 1], 60), (range(4), 999)]
    status = by_turns([200] * 4, turns).status
    assert (status.ending, status.is_doubted) == ("complete", False)


@pytest.mark.parametrize("anchors_hold", [True, False])
@pytest.mark.parametrize("seed", range(12))
@pytest.mark.usefixtures("may_diverge")
def test_a_complete_job_of_two_groups_is_handed_over_unless_it_forgot_one(
    monkeypatch, versions, seed, anchors_hold
):
    draws = Random(seed)
    sizes = [draws.randint(30, 60) for _ in range(draws.randint(2, 5))]
    day = draws.sample(range(len(sizes)), draws.randrange(1, len(sizes)))
    faults = [
        Fault(kind, TURN_SECONDS * draws.randint(1, 5) + draws.uniform(0, 30), 3, seed)
        for kind in draws.sample(["crash_server", "regroup", "stop"], seed % 4)
    ]
    bowls = Bowls(monkeypatch, named(*day), anchors_hold)
    turns = taking_turns(len(sizes), day)
    status = run(sizes, *turns, *faults, seed=seed, grace_seconds=WEEK).status
    has_forgotten = min(bowls.handed_over) < 0.5
    assert has_forgotten != anchors_hold and not unheld_turns(versions(), named(*day))
    assert_doubted_only_if(has_forgotten, status)


@pytest.mark.parametrize("forgets", [False, True])
def test_only_scores_clear_a_job_that_can_have_no_anchors(monkeypatch, forgets):
    Bowls(monkeypatch, named(0) if forgets else (), anchors_hold=False)
    job, turns = make_job(train(batch=2, optimizer="sgd")), tuple(taking_turns(3, [0]))
    status = simulate(Scenario(job, offices(40, 40, 40), 2, turns)).status
    assert (status.ending, status.is_doubted) == ("complete", forgets)


def test_an_ending_does_not_wait_for_offices_that_an_earlier_one_sent_home(monkeypatch):
    monkeypatch.setattr(generation, "Leader", partial(Leader, was_over=True))
    faults = [Fault("crash", 1.5, 100, 2), Fault("regroup", 90)]
    faults += [Fault("crash", 80, WEEK, number) for number in (0, 1)]
    result = run([300, 300, 20], *faults, grace_seconds=WEEK)
    assert (result.status.ending, result.status.is_doubted) == ("complete", False)
    assert max(each["time"] for each in events(result, "finish")) < 3 * TURN_SECONDS


def test_a_group_that_has_finished_is_not_waited_for(versions):
    sizes = [40] * 4
    faults = list(taking_turns(4, [0]))
    result = run(sizes, *faults)
    last = max(each["time"] for each in events(result, "apply"))
    next_turn = (last // TURN_SECONDS + 1) * TURN_SECONDS
    assert events(result, "finish")[-1]["time"] < next_turn + 2
    assert (result.status.ending, result.status.is_doubted) == ("complete", False)


def test_a_model_is_in_doubt_if_a_group_never_brings_its_lost_anchors_back():
    gone = [Fault("vanish", 2 * TURN_SECONDS + 30, target=0)]
    gone += [Fault("crash_server", 2.6 * TURN_SECONDS, 1, number) for number in (0, 1)]
    status = run(equal_shifts(40), *taking_turns(4, [0]), *gone, grace_seconds=400).status
    assert status.is_doubted and "forgotten what client-0" in status.notice


def by_turns(sizes, turns, seed=0, held_out=1, **settings):
    """Each turn is who is there, and for how many trips. A stop follows the last."""
    job = make_job(train(batch=2, **settings), every_seconds=3)
    specs = tuple(dataclasses.replace(x, held_out=held_out, compute=0.1) for x in offices(*sizes))
    world = World(Scenario(job, specs, 2, seed=seed))
    start, clock, tier = world._start, world.clock, world.tier
    world._start, world.referee.all_are_there = lambda *_: None, False

    def trips():
        return sum(x["event"] == "accept" for log in world.referee.events.values() for x in log)

    def wait(seconds):
        until = clock.now + seconds
        while tier.final is None and clock.now < until:
            clock.step()

    for there, count in turns:
        for number, spec in enumerate(specs):
            if number in there and not world._running(spec.name):
                start(spec, spec.name)
            for office in world._running(spec.name) * (number not in there):
                office.kill()
        goal, idle_by = trips() + count, clock.now + 60
        while tier.final is None and trips() < goal and clock.now < idle_by:
            wait(0.2)
    tier.stop_for_good()
    wait(600)
    return Result(tier.final, world.referee)


@pytest.mark.parametrize("seed", range(12))
def test_however_little_two_groups_have_done_no_unchecked_model_is_handed_over(seed):
    draws = Random(seed)
    sizes = [draws.choice([60, 3000])] * draws.randint(2, 4)
    shifts = draws.sample([[0], range(1, len(sizes))], 2)
    order = [*shifts, shifts[0]][: draws.randint(2, 3)]
    turns = [(there, draws.choice([15, 30, 80])) for there in order]
    trips = sum(count for _, count in turns)
    limit = [{}, {"max_tokens": (trips - 5) * TOKENS}, {"max_seconds": 500}][seed % 3]
    status = by_turns(sizes, turns, seed, held_out=seed % 2, **limit).status
    assert status.is_doubted and f"client-{order[-2][0]}" in status.notice.partition(" taught")[0]


def test_offices_that_first_come_as_their_hours_end_still_take_turns():
    turns = [([0], 40), ([1, 2], 12), ([0], 40), ([1, 2], 80)]
    status = by_turns([3000] * 3, turns).status
    assert status.is_doubted and "forgotten what client-0 taught" in status.notice


@pytest.mark.parametrize("sizes", [[60] * 3, [3000] * 3, [20, 3000, 3000]])
@pytest.mark.parametrize(
    "turns",
    [
        ["0"],
        ["0", "012"],
        ["12", "012", "0"],
        ["012", "12"],
        ["012", "0", "12"],
        ["012", "0", "012", "012", "12"],
    ],
    ids="-".join,
)
def test_offices_that_nap_or_come_late_put_no_model_in_doubt(sizes, turns):
    status = by_turns(sizes, [([*map(int, there)], 70 * len(there)) for there in turns]).status
    assert status.saved and not status.is_doubted


@pytest.mark.usefixtures("absences_seen_at_once")
@pytest.mark.parametrize("anchors_hold", [True, False])
def test_a_third_group_is_held_like_any_other(monkeypatch, versions, anchors_hold):
    bowls = Bowls(monkeypatch, named(1), anchors_hold)
    result = by_turns([100] * 3, [([number % 3], 50) for number in range(15)])
    assert (result.status.ending, result.status.is_doubted) == ("complete", not anchors_hold)
    assert (min(bowls.handed_over) > 0.9) == anchors_hold
    assert not any(unheld_turns(versions(), named(number)) for number in range(3))


@pytest.mark.parametrize("between", [[], [([1, 2], 60), ([0], 60)]])
def test_a_limit_leaves_no_doubt_only_once_the_first_group_has_taught_again(between):
    turns = [([0], 70), *between, ([1, 2], 500), ([0], 1)]
    result = by_turns([3000] * 3, turns, max_tokens=250 * TOKENS)
    assert result.status.ending == "limit"
    assert result.status.is_doubted == ("took turns" in result.status.notice) == (not between)


class Withheld(Exception):
    pass


FINISHED_AND_UNHELD = pytest.mark.xfail(
    strict=True, raises=Withheld, reason="a finished office's prose is not taught again"
)


@pytest.mark.parametrize("seed", range(12))
@pytest.mark.parametrize("are_equal", [True, False])
def test_a_group_is_held_or_teaches_again_whichever_servers_restart(versions, seed, are_equal):
    draws, restarted = Random(seed), ([0], [1], [0, 1], [0, 1])[seed % 4]
    turn = 2 + seed % 3 if are_equal else 1 + seed % 2  # three of four finish in their first
    at, sizes = (
        TURN_SECONDS * turn + draws.uniform(-3, 3),
        equal_shifts(60) if are_equal else [60] * 4,
    )
    crashes = [Fault("crash_server", at, 1, each) for each in restarted]
    turns = taking_turns(4, draws.choice([[0], [1, 2, 3]]))
    job = make_job(train(batch=2))
    job = replace(job, clients=replace(job.clients, grace_seconds=WEEK))
    scenario = Scenario(job, offices(*sizes), 2, (*turns, *crashes), seed=seed)
    status, unheld = WithSpares(scenario).run().status, unheld_turns(versions(), named(0))
    assert status.ending == "complete" and (len(restarted) == 2 or not unheld)
    if status.is_doubted:
        raise Withheld(status.notice)


@pytest.mark.usefixtures("absences_seen_at_once")
def test_an_office_that_is_switched_off_with_no_warning_needs_no_recall(versions):
    result = by_turns([3000] * 3, [([0], 40), ([1, 2], 40)])
    assert not events(result, "recall") and not unheld_turns(versions(), named(0))
    assert {each["client"] for each in events(result, "anchor")} == named(0)


@pytest.mark.parametrize("size", [300, 3000])
@pytest.mark.parametrize("last", [[1, 2], [0, 1, 2]])
def test_offices_that_began_together_take_turns_if_their_hours_part(size, last):
    status = by_turns([size] * 3, [([0, 1, 2], 120), ([0], 999), (last, 100)]).status
    assert status.is_doubted == (0 not in last)


@pytest.mark.parametrize("sizes", [[40, 40], [40] * 4, [90, 30, 30]])
@pytest.mark.parametrize("is_first", [False, True])
def test_a_job_of_two_groups_is_not_called_unchecked(sizes, is_first):
    turns = taking_turns(len(sizes), [0] if is_first else range(1, len(sizes)))
    status = run(sizes, *turns).status
    assert status.notice == ""


@pytest.mark.parametrize("kind", ["regroup", "stop", "crash_server", "crash"])
def test_the_wait_for_the_other_groups_scores_outlasts_a_generation_but_not_half_a_grace(kind):
    turns, ended = [*taking_turns(2, [0])], partial(run, [40, 40], grace_seconds=10 * TURN_SECONDS)
    last = max(events(ended(*turns), "apply"), key=lambda each: each["time"])
    if kind == "crash":  # the absent one never comes back
        gone = max((x for x in turns if x.at < last["time"]), key=lambda x: x.at)
        turns = [x for x in turns if x.at < gone.at] + [Fault(kind, gone.at, WEEK, gone.target)]
    else:
        turns.append(Fault(kind, last["time"] + 70, 1))
    result = ended(*turns)
    assert (result.status.ending, result.status.is_doubted) == ("complete", False)
    assert ("unchecked" in result.status.notice) == (kind == "crash")
    assert max(x["time"] for x in events(result, "finish")) < last["time"] + 7 * TURN_SECONDS


def test_servers_that_restart_every_night_still_let_the_job_complete():
    nights = [
        Fault("crash_server", (n + 0.6) * TURN_SECONDS, 1, x) for n in range(50) for x in (0, 1)
    ]
    result = run(
        equal_shifts(20), *taking_turns(4, [0], 50), *nights, grace_seconds=7 * TURN_SECONDS
    )
    assert result.status.ending == "complete" and events(result, "recall")
    assert events(result, "finish")[-1]["time"] < 50 * TURN_SECONDS


def test_a_turn_does_not_wait_for_lost_anchors_and_their_office_sends_them_again(versions):
    crashes = [Fault("crash_server", 0.7 * TURN_SECONDS, 1, number) for number in (0, 1)]
    result = run(equal_shifts(60), *taking_turns(4, [0]), *crashes, grace_seconds=WEEK)
    second = [x for x in events(result, "accept") if x["client"] != "client-0"]
    assert result.status.ending == "complete" and second[0]["time"] < TURN_SECONDS + 10
    later = [each for each in versions() if each.trained and "client-0" not in each.trained]
    assert "client-0" not in later[0].held and "client-0" in later[-1].held


@pytest.mark.parametrize("seed", [312, 439])
def test_offices_that_wait_for_each_others_anchors_send_their_own(seed):
    result = simulate_absences(seed)  # the only server restarts twice
    assert (result.status.ending, result.status.is_doubted) == ("complete", False)
    assert len({each["client"] for each in events(result, "recall")}) > 1


def test_a_finished_office_that_holds_nothing_out_is_cleared_after_a_restart():
    status = simulate_absences(281).status  # one server dies, and then the one with the spares
    assert status.ending == "complete" and not status.is_doubted


@pytest.mark.parametrize("schedule", ["linear", "constant"])
def test_a_last_few_steps_without_anchors_raise_a_doubt_only_at_the_full_rate(schedule):
    scenario = draw_absences(281)
    job = replace(scenario.job, train=replace(scenario.job.train, schedule=schedule))
    others = (each for each in scenario.faults if each.kind != "crash_server")
    faults = *others, *(Fault("crash_server", 390, 2, server) for server in (0, 1))
    status = OfficeHours(dataclasses.replace(scenario, job=job, faults=faults)).run().status
    assert status.ending == "complete" and status.is_doubted == (schedule == "constant")


def test_most_offices_do_not_wait_for_the_lost_anchors_of_one_that_worked_beside_them():
    faults = [Fault("crash", 8, 150, 0), *(Fault("crash_server", 9, 1, x) for x in (0, 1))]
    assert [x for x in events(run([400] * 4, *faults), "accept") if 12 < x["time"] < 90]


def test_the_doubt_of_an_earlier_releases_shifts_lasts_until_they_have_taught_again():
    def accounts(steps):
        return {name: Account("", 100, Ranges.below(steps), Ranges.below(steps)) for name in "ab"}

    record = Record(accounts=accounts(10), history=History(unbalanced=(("a",), ("b",))))
    leader = Leader(make_job(train()), 1, record, 1, ["server"], "model", 0)
    leader.set_roster(frozenset("ab"))
    for steps in 10, 14, 15:
        history = leader.measures.with_doubt(record.history, accounts(steps))
        assert replace(record, number=1).handover(history).is_doubted == (steps < 15)


@pytest.mark.parametrize("seed", range(24))
def test_every_promise_holds_whatever_hours_the_offices_keep(seed):
    assert simulate_absences(seed).status.ending == "complete"


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(119, id="the only scorer closes as the job ends"),
        pytest.param(182, id="a stop comes as the offices close"),
        pytest.param(500, id="an office with few anchors leaves during a stop"),
        pytest.param(562, id="a server that was to drop older anchors gets the newest"),
        pytest.param(1907, id="a reread's withdrawal follows the recall of the new text"),
    ],
)
def test_hours_that_need_their_exact_timing(seed):
    assert simulate_absences(seed).status.ending == "complete"


@pytest.mark.parametrize("seed", [942, 1112])
def test_a_model_is_handed_over_though_the_only_scorer_that_taught_it_has_left(seed):
    assert not simulate_absences(seed).status.is_doubted


def test_an_ending_does_not_wait_for_scores_that_it_has_gathered():
    assert simulate_absences(1691).status.ending == "complete"


@pytest.mark.parametrize("seed", [53, 217])
def test_the_doubt_of_an_unfinished_checkpoint_ends_with_the_job(seed):
    assert not simulate_absences(seed).status.is_doubted


def test_a_recall_at_the_server_with_the_older_anchors_leaves_one_copy():
    leader = Leader(make_job(train()), 1, Record(), 1, ["x", "y"], "model", 0)
    leader.set_roster(office := frozenset("a"))
    for server, recalled in ("x", ""), ("y", ""), ("x", "a"):
        leader.anchoring.take(server, Anchored(office, recalled))
    orders = leader.anchoring.orders(Close(1, 0, False, None), 1, leader.batching.tallies)
    assert [close.withdrawn for _, close in orders] == [(), ("a",)]


def test_anchors_that_outlive_their_text_are_caught(monkeypatch):
    monkeypatch.setattr(Kept, "drop", lambda *_: None)
    with pytest.raises(Violation, match="anchors outlive"):
        for seed in range(24):
            simulate_absences(seed)


def widened_pilot(sizes, *faults, budget=AMPLE_TRIPS, servers=1, limit=None, held_out=1, **clients):
    """The first office trains as if it were the whole job. The others come when it is done."""
    faults = Fault("join_late", 60, target=1), Fault("join_late", 60, target=2), *faults
    job = make_job(train(batch=2, max_seconds=limit), budget)
    job = replace(job, clients=replace(job.clients, **clients))
    world = World(Scenario(job, offices(*sizes, held_out=held_out), servers, faults))
    real = Measures.work_in_hand
    with (
        patch.object(Measures, "work_in_hand", lambda x: (real(x)[0], 0)),
        patch.object(Attendance, "weigh"),
    ):
        return world.run().status


def test_a_small_pilot_is_held_while_a_larger_office_trains(versions):
    assert not widened_pilot([20, 200, 1]).is_doubted
    assert all("client-0" in each.held for each in versions() if "client-1" in each.trained)


@pytest.mark.parametrize("pilot", [20, 150])
def test_a_model_is_in_doubt_if_a_latecomer_trains_without_the_pilots_anchors(pilot):
    status = widened_pilot([pilot, 200, 1], Fault("crash", 50, WEEK), Fault("crash_server", 52, 1))
    assert status.is_doubted and "forgotten what client-0 taught" in status.notice


def test_so_it_is_however_small_the_pilot():
    status = widened_pilot([8, 400, 1], Fault("crash", 50, WEEK), Fault("crash_server", 52, 1))
    assert status.ending == "complete" and status.is_doubted


@pytest.mark.parametrize("was_over", [False, True])
@pytest.mark.parametrize("away", [5, pytest.param(150, marks=FINISHED_AND_UNHELD)])
def test_a_very_small_pilot_sends_its_lost_anchors_again(monkeypatch, versions, was_over, away):
    monkeypatch.setattr(generation, "Leader", partial(Leader, was_over=was_over))
    faults = Fault("crash", 50, away), Fault("crash_server", 52, 1)
    if (status := widened_pilot([8, 400, 1], *faults, grace_seconds=WEEK)).is_doubted:
        raise Withheld(status.notice)
    assert all("client-0" in each.held for each in versions() if "client-1" in each.trained)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="servers may not write anchors")
def test_a_pilot_that_never_returns_is_held_after_every_servers_death(versions):
    widened_pilot([20, 60, 1], Fault("crash", 50, WEEK), Fault("crash_server", 52, 1))
    assert "client-0" in versions()[-1].held


def test_anchors_take_more_of_a_small_budget_rather_than_leave_an_office_out(versions):
    assert not widened_pilot([60, 60, 1], budget=14).is_doubted
    assert all("client-0" in each.held for each in versions() if "client-1" in each.trained)


def test_so_it_is_if_the_server_had_no_room_for_them():
    status = widened_pilot([60, 60, 1], budget=5, held_out=0)  # or its scores could clear it
    assert status.is_doubted and "forgotten what client-0" in status.notice


@pytest.mark.parametrize("forgets", [False, True])
@pytest.mark.usefixtures("may_diverge")
def test_scores_show_what_lost_anchors_cost_a_group_that_taught_again(monkeypatch, forgets):
    Bowls(monkeypatch, named(0) if forgets else (), anchors_hold=False)
    crashes = [Fault("crash_server", 2.7 * TURN_SECONDS, 1, number) for number in (0, 1)]
    status = run(equal_shifts(40), *taking_turns(4, [0]), *crashes, grace_seconds=WEEK).status
    assert_doubted_only_if(forgets, status)


@pytest.mark.parametrize("forgets", [False, True])
@pytest.mark.usefixtures("may_diverge")
def test_scores_show_what_lost_anchors_cost_most_offices_that_had_finished(monkeypatch, forgets):
    Bowls(monkeypatch, named(0) if forgets else (), anchors_hold=False)
    crashes = [Fault("crash_server", 0.7 * TURN_SECONDS, 1, number) for number in (0, 1)]
    result = run([40] * 4, *taking_turns(4, [1, 2, 3]), *crashes, grace_seconds=WEEK)
    assert not events(result, "anchor")
    assert_doubted_only_if(forgets, result.status)


def test_a_pilot_that_is_a_moment_late_after_a_restart_puts_no_model_in_doubt():
    faults = Fault("crash_server", 65, 1), Fault("crash", 65, 2)
    assert not widened_pilot([20, 1000, 1], *faults).is_doubted


def test_so_it_is_however_small_the_office_whose_anchors_were_awaited():
    faults = Fault("crash", 1.5, 100, 1), Fault("crash", 80, WEEK, 0)
    status = run([20, 20, 400], *faults, *(Fault("crash_server", 90, 1, x) for x in (0, 1))).status
    assert status.is_doubted and "forgotten what client-0 taught" in status.notice


def test_a_laggards_client_halves_have_the_jobs_batch_and_decay(versions):
    run([300, 300, 20], Fault("crash", 1.5, 100, 2))
    alone = [each.close for each in versions() if each.held == named(0, 1)]
    assert {(each.batch, each.merge_pace.batch) for each in alone} == {
        (1, versions()[0].close.batch)
    }
    assert alone[0].progress < 0.5 and 600 / 620 <= alone[0].merge_pace.progress < 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no anchor holds an office's layers")
def test_the_offices_layers_learn_from_a_small_laggard_at_its_own_rate(versions):
    run([300, 300, 20], Fault("crash", 1.5, 100, 2))
    first = next(each.close for each in versions() if each.held == named(0, 1))
    assert (first.merge_pace or first).progress == first.progress


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="plain SGD has no anchors")
def test_the_others_are_held_while_a_laggard_trains_with_plain_sgd(versions):
    job, away = make_job(train(batch=2, optimizer="sgd")), (Fault("crash", 1.5, 100, 2),)
    simulate(Scenario(job, offices(300, 300, 20), 2, away))
    assert versions()[-1].held


@pytest.mark.parametrize("size", [300, 301, 302, 303])
def test_the_others_last_trips_are_not_stepped_by_a_waiting_laggards_batch(versions, size):
    def ended(*faults):
        return simulate(Scenario(make_job(train(batch=8)), offices(size, 300, 20), 2, faults))

    nearly_over = 0.8 * events(ended(), "apply")[-1]["time"]
    ended(Fault("crash", 1.5, nearly_over, 2))
    closes = [each.close for each in versions() if each.held == named(0, 1)]
    assert closes[-1].batch == 1
    assert all(each.trips <= each.batch for each in closes)
    assert all(each.progress > 0.9 for each in closes if each.trips > 2)


@pytest.mark.parametrize(("pilot", "is_off"), [(60, True), (8, True), (300, False)])
def test_the_offices_layers_keep_their_rate_beside_a_pilot(versions, pilot, is_off):
    widened_pilot([pilot, 200, 1], *[Fault("crash", 40, WEEK)] * is_off)
    later = [x for x in versions() if "client-1" in x.trained]
    assert later and all("client-0" in x.held and share_of_merge(x.close) == 1 for x in later)


@pytest.mark.parametrize("limit", [None, 36000])
@pytest.mark.parametrize("made", [95, 99])
def test_an_office_that_is_nearly_done_is_held_and_keeps_nobody_waiting(versions, made, limit):
    times = []
    with patch.object(Anchors, "note", lambda anchors, _: times.append(anchors.core.now)):
        widened_pilot([100, 1, 1], limit=limit)
    widened_pilot([100, 400, 1], Fault("crash", times[made], 64 - times[made]), limit=limit)
    assert all("client-0" in each.held for each in versions()[-120:-40])
    assert made == 99 or any("client-0" in each.trained for each in versions()[-40:])


def test_a_small_crew_has_as_many_steps_as_the_whole_job(versions):
    away = (Fault("crash", 1.5, 150, 2),)
    simulate(Scenario(make_job(train(batch=32)), offices(800, 800, 50, rtt=0.01), 2, away))
    assert sum(each.trained == named(2) for each in versions()) >= 45


def test_a_laggard_of_a_long_job_has_only_the_steps_of_a_job_of_its_size():
    job = make_job(replace(train(batch=128), sequence_length=512))
    crew = Crew(job, Record(), Attendance(job, Record()))
    crew.take({"late": (5_000, True)})
    crew.follow(Roll({"late": (5_000, 5_000), "rest": (0, 495_000)}, 0, {"late"}, {"rest"}, (), {}))
    assert 5_000 / (128 * crew.batch_share) == pytest.approx(400)


def test_with_plain_sgd_text_is_kept_back_for_even_a_small_laggard(versions):
    job, away = make_job(train(batch=4, optimizer="sgd")), (Fault("crash", 1.5, 100, 2),)
    simulate(Scenario(job, offices(300, 300, 20), 2, away))
    own = [each.trained for each in versions() if "client-2" in each.trained]
    assert sum(len(each) > 1 for each in own) >= 15


def with_a_first_layer_that_learns(seed):
    pick = Random(seed).choice
    keys = {"mode": pick(["async", "async", "sync"]), "max_staleness": pick([1, 2, 10])}
    job = make_job(train(batch=2, merge_every=pick([1, 3]), max_lag=pick([0, 2]), **keys))
    job = replace(job, model=Model("symbolic", client_layers=1))
    faults = Fault("crash", 1.5, 60, 2), Fault(pick(["crash", "regroup", "crash_server"]), 63, 1)
    return simulate(Scenario(job, offices(150, 150, 20), 2, faults, seed=seed))


@pytest.mark.parametrize("seed", range(6))
def test_anchors_keep_k_where_the_first_layer_learns(seed):
    assert with_a_first_layer_that_learns(seed).status.ending == "complete"


class Unheld(Exception):
    pass


EXPIRE = pytest.mark.xfail(strict=True, raises=Unheld, reason="its anchors would pass K")


@pytest.mark.parametrize("first_learns", [False, pytest.param(True, marks=EXPIRE)])
def test_an_office_that_is_switched_off_is_held(versions, first_learns):
    job = make_job(train(batch=2))
    job = replace(job, model=Model("symbolic", client_layers=1)) if first_learns else job
    simulate(Scenario(job, offices(150, 150, 150), 2, (Fault("crash", 3, 100, 2),)))
    if sum("client-2" in each.held and "client-0" in each.trained for each in versions()) < 20:
        raise Unheld


@pytest.mark.parametrize(
    ("rule", "caught"),
    [((Anchors, "is_fresh"), "anchor joined at an age"), ((StandIns, "_is_in_time"), "a lag of")],
)
def test_an_anchor_that_is_too_old_is_caught(monkeypatch, rule, caught):
    monkeypatch.setattr(*rule, lambda *_: True)
    with pytest.raises(Violation, match=caught):
        for seed in range(16):
            with_a_first_layer_that_learns(seed)


def test_anchors_cost_their_share_of_passes_however_offices_come_and_go():
    naps = [Fault("crash", 2 + 3 * number, 40, number) for number in range(8)]
    result = simulate(Scenario(make_job(train(batch=48)), offices(*[400] * 12), 2, tuple(naps)))
    passes = Counter(each["applied_at"] for each in events(result, "anchor"))
    assert len(passes) > 10 and max(passes.values()) <= 48 / 6 + 1


@pytest.mark.parametrize(("batch", "most_at_one", "in_all"), [(128, 5, 128 / 3 / 6), (2, 2, 2)])
def test_a_versions_anchors_are_drawn_over_the_tier_and_keep_their_weight(
    batch, most_at_one, in_all
):
    servers = [f"server-{number}" for number in range(16)]
    leader = Leader(make_job(train()), 1, Record(), 1, servers, "model", 0)
    leader.set_roster(frozenset(servers))  # each holds one office, of its own name
    for server in servers:
        leader.anchoring.take(server, Anchored(frozenset([server])))
    leader.measures.crew.anchored = dict.fromkeys(servers, 1 / 3 / 16)
    tallies = {server: Tally(drift=9 if server == servers[0] else 1) for server in servers}
    close = Close(batch, 0, False, None, trips=batch)
    drawn = [dict(leader.anchoring.orders(close, batch, tallies)) for _ in range(500)]
    orders = [order for each in drawn for order in each.values()]
    assert max(each.anchors for each in orders) <= most_at_one
    assert sum(each.anchors for each in orders) / 500 == pytest.approx(in_all, rel=0.05)
    assert sum(each.pull for each in orders) / 500 == pytest.approx(batch / 3, rel=0.05)
    assert sum(each[servers[0]].pull for each in drawn) / 500 > batch / 3 / 4
    assert all(any(each[server].looks for each in drawn) for server in servers)


def test_training_goes_on_at_once_after_all_offices_pause_on_a_tight_budget():
    """There is no room for most offices' anchors, and most come back a minute after the rest."""
    pauses = tuple(Fault("crash", 10, 80 if number < 10 else 20, number) for number in range(16))
    job = make_job(train(batch=8), budget_trips=24)
    result = simulate(Scenario(job, offices(*[100] * 16), 1, pauses))
    assert (result.status.ending, result.status.is_doubted) == ("complete", False)
    assert sum(30 < each["time"] < 85 for each in events(result, "apply")) > 100
