"""Offices whose hours never overlap: the simulator's real rules, on weights whose loss is known."""

import dataclasses
from random import Random

import pytest
import torch
from msgspec.structs import replace
from test_protocol_scenarios import events, offices, train

from splitlap.lab.simulator.office import Learner
from splitlap.lab.simulator.scenario import TOKENS, Fault, Scenario, make_job
from splitlap.lab.simulator.world import Result, World, simulate
from splitlap.protocol.client import Client
from splitlap.protocol.leader.attendance import Attendance
from splitlap.protocol.leader.core import Leader
from splitlap.protocol.leader.effects import Finish, ToShard
from splitlap.protocol.ledger import Record
from splitlap.protocol.messages import Score
from splitlap.protocol.shard.anchors import Anchors
from splitlap.protocol.shifts import Shifts
from splitlap.protocol.tier_messages import Close, StartEvaluation
from splitlap.server.turns import Turns
from splitlap.storage.contents import read_sealed, to_file

TURN_SECONDS, AWAKE_SECONDS = 100, 40


class Bowls:
    """Each office's loss is the squared distance to its own point, and a step moves toward those.

    It follows the leader's orders as a server's block does, through checkpoints and rollbacks.
    """

    def __init__(self, monkeypatch, sizes, day, draws):
        self.sizes = {f"client-{number}": size for number, size in enumerate(sizes)}
        self.day, self.finishes = {f"client-{number}" for number in day}, []
        self.points = {
            name: torch.tensor([3, name in self.day, draws.gauss(0, 0.05)]) * 0.6
            for name in self.sizes
        }
        self.saved, self.leader = {0: (torch.zeros(3), to_file({}), {})}, None
        carry_out, emit = Learner.carry_out, Leader.emit

        def score(learner, work):
            if isinstance(answer := carry_out(learner, work), Score):
                loss = self.loss_at(learner.spec.name, self.scored)
                return replace(answer, loss=loss * 500 * TOKENS, tokens=500 * TOKENS)
            return answer

        def follow(leader, effect):
            self.follow(leader, effect)
            emit(leader, effect)

        monkeypatch.setattr(Learner, "carry_out", score)
        monkeypatch.setattr(Leader, "emit", follow)

    def follow(self, leader, effect):
        if self.leader is None or leader.generation > self.leader.generation:
            self.weights, state, self.ends = self.saved[leader.measures.record.number]
            self.leader, self.turns = leader, Turns(read_sealed(state))
        match effect:
            case Finish():
                self.finishes.append(effect)
            case ToShard(server, _) if server != leader.servers[0] or leader is not self.leader:
                pass
            case ToShard(_, Close() as close):
                self.step(close, set(leader.directory.owners), leader.batching.total("done"))
            case ToShard(_, StartEvaluation() as order) if order.blend:
                self.scored = self.turns.blended(order.blend, self.weights)
            case ToShard(_, StartEvaluation() as order):
                number = order.kept if order.latecomers else leader.measures.record.number
                self.scored = self.saved[number][0]

    def step(self, close, present, trips):
        self.weights = self.turns.before_step(close, self.weights)
        if present and trips:
            goal = sum(self.points[name] for name in present) / len(present)
            self.weights = self.weights.lerp(goal, 0.05 * trips * close.share)
            self.ends = self.ends | {present <= self.day: self.weights}
        if close.cut:
            self.saved[close.cut] = self.weights, to_file(self.turns.state), self.ends

    def loss_at(self, name, weights):
        return float((weights - self.points[name]).square().sum())

    def loss(self, weights):
        each = (size * self.loss_at(name, weights) for name, size in self.sizes.items())
        return sum(each) / sum(self.sizes.values())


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


def run(sizes, *faults, seed=0, **clients):
    job = make_job(train(batch=2))
    job = replace(job, clients=replace(job.clients, **clients))
    return simulate(Scenario(job, offices(*sizes), 2, faults, seed=seed))


@pytest.mark.parametrize("seed", range(12))
def test_what_is_handed_over_is_no_worse_than_the_mean_of_the_groups_last_weights(
    monkeypatch, seed
):
    draws = Random(seed)
    sizes = [draws.randint(30, 60) for _ in range(draws.randint(2, 5))]
    day = draws.sample(range(len(sizes)), draws.randrange(1, len(sizes)))
    faults = [
        Fault(kind, TURN_SECONDS * draws.randint(1, 5) + draws.uniform(0, 30), 3, seed)
        for kind in draws.sample(["crash_server", "regroup", "stop"], seed % 4)
    ]
    bowls = Bowls(monkeypatch, sizes, day, draws)
    result = run(sizes, *taking_turns(len(sizes), day), *faults, seed=seed)

    assert result.status.ending == "complete"
    chosen = events(result, "balance")[-1]
    has_forgotten = chosen["loss_of_last"] - chosen["loss"] > 0.06  # these steps heed no anchors
    assert result.status.is_doubted == has_forgotten or faults
    handed_over = bowls.loss(bowls.saved[bowls.finishes[-1].preferred][0])
    by_day, by_night = bowls.ends.values()
    assert handed_over <= min(map(bowls.loss, [by_day, by_night, (by_day + by_night) / 2])) + 1e-6


def test_a_shift_that_never_comes_back_is_awaited_for_its_grace_and_the_ending_says_so():
    sizes = [40] * 4
    faults = list(taking_turns(4, [0]))
    last = {x["client"]: x["time"] for x in events(run(sizes, *faults), "apply") if "client" in x}
    assert last["client-1"] < last["client-0"]
    gone = [Fault("vanish", last["client-1"] + 20, target=number) for number in (1, 2, 3)]
    result = run(sizes, *faults, *gone)
    assert (result.status.ending, events(result, "balance")) == ("complete", [])
    assert "has not been balanced" in result.status.notice and result.status.is_doubted


def by_turns(sizes, turns, seed=0, held_out=1, **settings):
    """Each turn is who is there, and for how many trips. A stop follows the last."""
    job = make_job(train(batch=2, **settings), every_seconds=3)
    specs = tuple(dataclasses.replace(x, held_out=held_out, compute=0.1) for x in offices(*sizes))
    world = World(Scenario(job, specs, 2, seed=seed))
    start, clock, tier = world._start, world.clock, world.tier
    world._start = lambda *_: None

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
def test_however_little_two_shifts_have_done_no_unbalanced_model_is_handed_over(seed):
    draws = Random(seed)
    sizes = [draws.choice([400, 3000])] * draws.randint(2, 4)
    shifts = draws.sample([[0], range(1, len(sizes))], 2)
    order = [*shifts, shifts[0]][: draws.randint(2, 3)]
    turns = [(there, len(there) * draws.choice([45, 60])) for there in order]  # over 10 s each
    trips = sum(count for _, count in turns)
    limit = [{}, {"max_tokens": (trips - 5) * TOKENS}, {"max_seconds": 500}][seed % 3]
    status = by_turns(sizes, turns, seed, held_out=seed % 2, **limit).status
    assert status.is_doubted and "client-0 took turns with client-1" in status.notice


def test_offices_that_first_come_as_their_hours_end_still_form_a_shift():
    turns = [([0], 40), ([1, 2], 12), ([0], 40), ([1, 2], 80)]
    assert (
        "client-0 took turns with client-1, client-2" in by_turns([3000] * 3, turns).status.notice
    )


@pytest.mark.parametrize("sizes", [[60] * 3, [3000] * 3, [20, 3000, 3000]])
@pytest.mark.parametrize(
    "turns",
    [
        ["0"],
        ["0", "012"],
        ["12", "012", "0"],
        ["012", "12"],
        ["012", "0", "012", "012", "12"],
    ],
    ids="-".join,
)
def test_offices_that_nap_or_come_late_put_no_model_in_doubt(sizes, turns):
    status = by_turns(sizes, [([*map(int, there)], 70 * len(there)) for there in turns]).status
    assert status.saved and not status.is_doubted


def test_no_balance_clears_a_model_of_three_groups():
    turns = [([number % 3], 50) for number in range(12)]
    result = by_turns([3000] * 3, turns, max_tokens=350 * TOKENS)
    assert events(result, "balance") and result.status.is_doubted


@pytest.mark.parametrize("between", [[], [([1, 2], 60), ([0], 60)]])
def test_a_balance_clears_a_model_only_once_the_first_shift_has_taught_again(between):
    turns = [([0], 70), *between, ([1, 2], 500), ([0], 1)]
    result = by_turns([3000] * 3, turns, max_tokens=250 * TOKENS)
    assert result.status.ending == "limit" and events(result, "balance")
    assert (
        result.status.is_doubted == ("may not have held" in result.status.notice) == (not between)
    )


@pytest.mark.parametrize("seed", range(8))
def test_a_shift_never_trains_without_the_others_anchors_whichever_servers_restart(
    monkeypatch, seed
):
    draws, unheld, close_version = Random(seed), {}, Anchors.close_version

    def noting(anchors, close):
        if close.absent and close.trips:
            key = anchors.core.generation, anchors.core.pipeline.version
            has_any = any(each.anchors for each in anchors.kept.of(1 - close.shift))
            unheld[key] = unheld.get(key, True) and not has_any
        return close_version(anchors, close)

    monkeypatch.setattr(Anchors, "close_version", noting)
    at = TURN_SECONDS * (2 + seed % 3) + draws.uniform(-3, 3)
    crashes = [Fault("crash_server", at, 1, each) for each in ([0], [1], [0, 1], [0, 1])[seed % 4]]
    turns = taking_turns(4, draws.choice([[0], [1, 2, 3]]))
    result = run([60] * 4, *turns, *crashes, seed=seed, grace_seconds=14 * TURN_SECONDS)
    assert result.status.ending == "complete" and unheld and not any(unheld.values())
    assert not result.status.is_doubted


def test_a_first_turn_ends_with_anchors_from_its_last_shared_block():
    (recall,) = events(run([60] * 4, *taking_turns(4, [0])), "recall")
    assert (recall["client"], recall["anchors"]) == ("client-0", 30)
    assert recall["time"] < AWAKE_SECONDS


def test_so_does_a_first_turn_that_its_hours_cut_short(monkeypatch):
    hello = Client.hello
    monkeypatch.setattr(Client, "hello", lambda x: replace(hello(x), leaves_in_seconds=60))
    result = by_turns([3000] * 3, [([0], 999), ([1, 2], 40)])
    (recall,) = events(result, "recall")
    trips = [each["time"] for each in events(result, "accept") if each["client"] == "client-0"]
    assert recall["anchors"] == len(trips) and recall["time"] > max(trips)


@pytest.mark.parametrize("size", [300, 3000])
@pytest.mark.parametrize("last", [[1, 2], [0, 1, 2]])
def test_offices_that_began_together_become_shifts_if_their_hours_part(size, last):
    status = by_turns([size] * 3, [([0, 1, 2], 120), ([0], 999), (last, 100)]).status
    assert status.is_doubted == (0 not in last)


def test_a_balanced_job_of_two_equal_shifts_is_not_called_unchecked():
    result = run([40, 40], *taking_turns(2, [0]))
    assert events(result, "balance") and result.status.notice == ""


def test_servers_that_restart_every_night_still_let_the_job_complete():
    nights = [
        Fault("crash_server", (n + 0.6) * TURN_SECONDS, 1, x) for n in range(50) for x in (0, 1)
    ]
    result = run([20] * 4, *taking_turns(4, [0], 50), *nights, grace_seconds=7 * TURN_SECONDS)
    assert result.status.ending == "complete" and events(result, "recall")
    assert events(result, "finish")[-1]["time"] < 50 * TURN_SECONDS


def test_even_a_shifts_first_turn_waits_for_the_others_anchors():
    attendance, _ = attend(SIZES, "a")
    attendance.present, attendance.lacking_anchors = set("bcd"), {"a"}
    attendance.count({"a"}, 60)
    attendance.weigh(dict.fromkeys("bcd", (100, 100)) | {"a": (90, 100)}, 1)
    assert (attendance.owing_anchors, attendance.keep) == ({"a"}, 1)


def test_a_first_turn_of_one_checkpoint_is_still_known_in_the_next_generation():
    attendance = Attendance(1e9, Record(shifts=Shifts(current=1)))
    attendance.weigh(dict.fromkeys("bcd") | {"a": (50, 100)}, 1)
    attendance.present = set("bcd")
    attendance.count({"a"}, 60)
    attendance.weigh(dict.fromkeys("bcd", (100, 100)) | {"a": (50, 100)}, 1)
    assert (attendance.shifts.of, attendance.anchored) == ({"a": 1}, 1 / 3)


def test_an_office_that_restarts_in_a_moment_makes_no_second_shift():
    attendance, _ = attend(SIZES, "a")
    attendance.present = set("bcd")
    for seconds, anchored in (2, 0), (10, 1 / 3):
        attendance.count({"a"}, seconds)
        attendance.weigh(dict.fromkeys(SIZES, (80, 100)), 1)
        assert (attendance.shifts.are_two, attendance.anchored) == (bool(anchored), anchored)
        assert (attendance.keep == 1) == (not anchored)


def test_anchors_outlast_a_moment_in_which_both_shifts_are_connected():
    attendance, _ = attend(SIZES, "bcd")
    attendance.present = set(SIZES)
    attendance.count(set(), 1)
    attendance.weigh(dict.fromkeys("bcd", (90, 100)) | {"a": (100, 100)}, 1)
    assert attendance.anchored == 0


def attend(sizes, *turns):
    """In each turn, these offices do a tenth of their work. Also returns its share of the rate."""
    attendance, left, shares = Attendance(1e9, Record()), dict(sizes), []
    for present in turns:
        attendance.present = set(present)
        attendance.count(sizes.keys() - set(present), 60)
        for done in 0, 10:
            left |= {name: left[name] - done * sizes[name] // 100 for name in present}
            attendance.weigh({name: (left[name], sizes[name]) for name in sizes}, 1)
        shares.append(attendance.share)
    return attendance, shares


SIZES = dict.fromkeys("abcd", 100)


def test_the_smaller_shift_trains_at_the_larger_ones_rate():
    attendance, shares = attend(SIZES, "bcd", "a", "bcd", "a", "b")
    assert (attendance.shifts.members(1), shares) == ({"a"}, [0.75, 0.75, 0.75, 0.75, 0.25])


@pytest.mark.parametrize(
    "turns",
    [
        ["bcd", "bcd", "abcd"],
        ["a", "abcd", "abcd"],
        ["a", "bcd", *["abcd"] * 4],
    ],
)
def test_offices_that_share_hours_are_one_shift(turns):
    attendance, shares = attend(SIZES, *turns, "a")
    assert (attendance.shifts.at_work, shares[-1]) == (None, 0.25)


@pytest.mark.parametrize(
    ("sizes", "turns", "anchored"),
    [
        (SIZES, ["abcd"], None),
        (SIZES, ["bcd", "abcd"], None),
        (SIZES, ["abcd", "a"], 0),
        (SIZES, ["bcd"], 0),
        (SIZES, ["bcd", "a"], 3),
        (SIZES, ["a", "bcd"], 1 / 3),
        (SIZES, ["a", "bcd", "abcd"], 0),
        (SIZES | {"a": 10}, ["a", "bcd"], 0),
    ],
)
def test_anchors_are_kept_while_offices_are_awaited_and_used_for_an_absent_shift(
    sizes, turns, anchored
):
    assert attend(sizes, *turns)[0].anchored == anchored


def test_a_late_office_is_no_shift_if_the_others_are_there_and_have_finished():
    attendance, _ = attend(SIZES, *["bcd"] * 10)
    attendance.present = set(SIZES)
    attendance.count(set(), 1)
    attendance.weigh({name: (50 * (name == "a"), 100) for name in SIZES}, 1)
    assert (attendance.shifts.at_work, attendance.share) == (None, 0.25)
