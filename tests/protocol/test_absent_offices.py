"""Late and absent offices: the reserve, the rate, the clocks, and the loss curve."""

from itertools import pairwise
from random import Random

import pytest
from msgspec.structs import replace
from test_protocol_scenarios import events, hello, offices, train

from simulator.connection import Connection
from simulator.scenario import Fault, Scenario, make_job
from simulator.world import World, simulate
from splitlap.job import Clients, Model
from splitlap.protocol.effects import Core
from splitlap.protocol.evaluation import MOST_POINTS, Candidate, History, Sums
from splitlap.protocol.leader.attendance import Attendance
from splitlap.protocol.leader.core import Leader
from splitlap.protocol.leader.directory import Directory
from splitlap.protocol.leader.overview import overview
from splitlap.protocol.leader.weighting import MOST_WEIGHT, Weighting
from splitlap.protocol.ledger import Account, Record
from splitlap.protocol.shard.stand_ins import StandIns
from splitlap.protocol.tier_messages import Claim, Confirm


def applied(result):
    return [each for each in events(result, "apply") if each["side"] == "server"]


@pytest.mark.parametrize("mode", ["async", "sync"])
def test_a_late_shift_is_mixed_with_half_of_the_others_text(mode):
    late = tuple(Fault("join_late", 150, target=number) for number in (3, 4, 5))
    result = simulate(Scenario(make_job(train(mode=mode)), offices(*[100] * 6), 2, late))
    after = [each["client"] for each in applied(result) if each["time"] > 150]
    assert len(after) == 3 * 100 + 3 * 50
    assert after[-90:].count("client-5") < 35  # 20, if all ended together


@pytest.mark.parametrize("mode", ["async", "sync"])
@pytest.mark.parametrize("kind", ["join_late", "crash"])
def test_nobody_waits_for_a_quarter_that_is_on_holiday_and_the_rate_has_decayed(
    monkeypatch, mode, kind
):
    progress, follow = [], StandIns.follow

    def following(stand_ins, close, here):
        progress.extend([close.progress] * (stand_ins.core.now < 150))
        follow(stand_ins, close, here)

    monkeypatch.setattr(StandIns, "follow", following)
    at = {"join_late": (150, 0), "crash": (3, 150)}[kind]
    away = tuple(Fault(kind, *at, target=number) for number in (6, 7))
    result = simulate(Scenario(make_job(train(mode=mode)), offices(*[100] * 8), 2, away))
    after = {each["client"] for each in applied(result) if each["time"] > 150}
    assert after == {"client-6", "client-7"} and max(progress) > 0.95
    assert (result.status.ending, result.status.is_doubted) == ("complete", False)


def test_text_is_kept_back_for_a_late_office_where_the_first_layer_learns():
    job = replace(make_job(train()), model=Model("symbolic", client_layers=1))
    result = simulate(Scenario(job, offices(*[100] * 6), 2, (Fault("join_late", 150, target=5),)))
    assert sum(each["time"] > 150 for each in applied(result)) == 100 + 5 * 50


def test_a_small_office_that_never_comes_holds_back_little():
    never = (Fault("join_late", 190, target=99),)
    result = simulate(Scenario(make_job(train()), offices(*[25] * 100, held_out=0), 2, never))
    assert sum(each["time"] < 190 for each in applied(result)) >= 0.98 * 99 * 25


def test_a_job_with_a_limit_spends_its_reserve_in_time():
    job, late = make_job(train(max_seconds=60)), (Fault("join_late", 150, target=2),)
    status = simulate(Scenario(job, offices(100, 100, 100), 1, late)).status
    assert (status.ending, status.saved) == ("limit", 200)


def test_max_seconds_stands_still_while_no_office_is_there():
    away = tuple(Fault("crash", 3, 100, number) for number in range(2))
    result = simulate(Scenario(make_job(train(max_seconds=60)), offices(4000, 4000), 1, away))
    assert applied(result)[-1]["time"] > 140


def test_restarts_of_the_servers_do_not_renew_an_absent_offices_grace():
    restarts = [Fault("crash_server", at, 1) for at in range(60, 2000, 60)]
    faults = (Fault("vanish", 1, target=1), *restarts)
    result = simulate(Scenario(make_job(train()), offices(20, 200), 1, faults))
    assert result.status.ending == "incomplete"
    assert events(result, "finish")[-1]["time"] < 500  # its grace is 200


def test_nor_do_restarts_that_come_every_few_seconds():
    restarts = [Fault("crash_server", at, 1) for at in range(25, 1000, 25)]
    faults = (Fault("vanish", 1, target=1), *restarts)
    result = simulate(Scenario(make_job(train()), offices(20, 200), 1, faults))
    assert events(result, "finish")[-1]["time"] < 900


def test_the_status_says_whom_the_job_waits_for_and_a_dismissal_ends_the_wait(monkeypatch):
    job = replace(make_job(train()), clients=Clients(gather_seconds=5, grace_seconds=7200))
    monkeypatch.setattr(Connection.sever, "__defaults__", (0,))  # else noticed up to 10 s late
    world = World(Scenario(job, offices(100, 100), 1, (Fault("vanish", 1, target=1),)))
    while world.clock.now < 8:
        world.clock.step()
    leader = world.tier.generation.leader  # so far, it may only be changing servers
    assert leader.measures.attendance.awaited and not overview(leader, 0, 0).notice
    while world.clock.now < 60:
        world.clock.step()
    status = overview(world.tier.generation.leader, 0, 0)
    assert "client-1. The job waits up to 119.0 min more, and holds back" in status.notice
    assert status.clients[1].grace_seconds_left == pytest.approx(7200 - 55, abs=6)
    assert 40 < status.clients[0].saved < 65

    set_roster = Leader.set_roster
    monkeypatch.setattr(
        Leader, "set_roster", lambda self, all, *_: set_roster(self, all, {"client-1"})
    )
    status = world.run().status
    assert (status.ending, status.clients[0].saved) == ("incomplete", 100)
    assert world.clock.now < 100


def scored(history, checkpoint, **losses):
    scores = {name: Sums(10 * loss, 10) for name, loss in losses.items()}
    return history.with_scores(Candidate(checkpoint, 0, checkpoint, scores=scores), len(scores))


def test_the_curve_does_not_move_when_offices_come_and_go():
    history = scored(History(), 0, easy=2, hard=4)
    history = scored(history, 1, hard=3.6)
    history = scored(history, 2, hard=3.2, new=8)
    history = scored(history, 3, new=7)
    history = scored(history, 4, easy=1.2, hard=2.4, new=6)
    assert [point.loss for point in history.points] == pytest.approx([3, 2.7, 2.4, 2.1, 1.8])
    assert history.before_and_after(4) == pytest.approx((3, 1.8))


def test_a_long_curve_stays_evenly_spread():
    history = History()
    for checkpoint in range(4 * MOST_POINTS):
        history = scored(history, checkpoint, office=1)
    assert max(b.seconds - a.seconds for a, b in pairwise(history.points)) <= 8


def test_a_job_of_ten_minutes_has_ten_points_however_slow_its_scoring():
    slow = offices(*[150] * 4, held_out=2, rtt=0.3)
    status = simulate(Scenario(make_job(train()), slow, 1, server_compute=0.5)).status
    assert 590 < status.seconds < 700
    assert len(status.losses) >= 10
    assert max(b.seconds - a.seconds for a, b in pairwise(status.losses)) < 100


def test_the_first_save_does_not_wait_long_for_an_offices_score():
    job, silent = make_job(train(), every_seconds=5), (Fault("skip_scoring", 0.55, 100),)
    result = simulate(Scenario(job, offices(*[400] * 4, held_out=8, rtt=0.3), 1, silent))
    assert events(result, "commit")[0]["time"] < 8
    assert 10 < events(result, "evaluate")[0]["time"] < 20


def test_an_office_is_sent_no_block_that_it_holds():
    faults = (Fault("regroup", 5), Fault("crash_server", 15, 1))
    job = make_job(train(merge_every=20), every_seconds=3)
    result = simulate(Scenario(job, offices(*[900] * 3), 2, faults))
    assert len({each["generation"] for each in events(result, "adopt")}) >= 3
    for name in ("client-0", "client-1", "client-2"):
        adopted = [each for each in result.events[name] if each["event"] == "adopt"]
        assert len({(each["made_in"], each["merges"]) for each in adopted}) == len(adopted)
        assert not [each for each in adopted if each["generation"] == 2 and each["whole"]]


@pytest.mark.parametrize(("rebuildable", "awaited"), [(True, True), (False, False)])
def test_an_office_that_lost_the_last_releases_snapshot_is_not_waited_for(rebuildable, awaited):
    core = Core()
    directory = Directory(core, 1, {"office": Account("old", 5, rebuildable=rebuildable)}, "model")
    directory.claim("server", Claim("office", 0, hello(digest="new")), 0)
    assert core.take_effects()[-1].message.for_good
    assert ("office" not in directory.lost_text) == awaited


def test_an_office_that_came_late_has_its_loss_before_training_too():
    late = (Fault("join_late", 150, target=2),)
    status = simulate(Scenario(make_job(train()), offices(40, 40, 40), 2, late)).status
    (before,) = {office.loss_before for office in status.clients}
    (after,) = {office.loss_after for office in status.clients}
    assert after < before == status.loss_before


@pytest.mark.parametrize(
    ("large", "apart", "times"), [(200, 5, 1), (500, 5, 2.5), (10**6, 5, MOST_WEIGHT), (500, 0, 1)]
)
def test_another_kind_of_text_that_is_cut_short_counts_for_its_share(large, apart, times):
    sizes, weighting = {"a": 200, "b": 200, "late": 200, "large": large}, Weighting()
    draw = Random(1).gauss
    for second in range(1000):
        here = [name for name in sizes if name != "late" or second >= 900]
        weighting.count({x: [(draw(apart * (x == "large")), draw(50, 9))] for x in here})
    weigh = weighting.weights({name: Account("", size) for name, size in sizes.items()})
    assert weigh.raised.keys() <= {"large"}
    weight = weigh.raised.get("large", weigh.others)
    assert weight / weigh.others == pytest.approx(times, rel=0.02)
    assert (1000 * weight + 2100 * weigh.others) / 3100 == pytest.approx(1, rel=0.02)


@pytest.mark.parametrize(("limit", "raised"), [(40, {"client-0"}), (None, set())])
def test_only_a_limit_gives_an_office_more_weight(limit, raised):
    world = World(Scenario(make_job(train(max_seconds=limit)), offices(4000, 100, 100), 2))
    while world.clock.now < 30:
        world.clock.step()
    assert world.tier.generation.leader.weights.raised.keys() == raised


@pytest.mark.parametrize(("gathered", "begins"), [("ab", False), ("a", True)])
def test_a_new_job_does_not_wait_twice_for_an_office_that_missed_the_gathering(gathered, begins):
    leader = Leader(make_job(train()), 1, Record(), 1, ["server"], "model", 0)
    leader.set_roster(frozenset("ab"))
    leader.note_gathered(gathered)
    leader.from_shard("server", Claim("a", 0, hello()), 0)
    leader.from_shard("server", Confirm("a", 1), 0)
    leader.poll(0.1)
    assert leader.plan.admitting == begins


def test_a_small_office_that_never_comes_does_not_make_the_job_wait_for_those_that_sleep():
    attendance = Attendance(make_job(train()), Record())
    work = {str(number): (15, 100) for number in range(99)} | {"never": None}
    attendance.count({"never", *map(str, range(20))}, 60)
    attendance.weigh(work, 1)
    assert attendance.keep == 0
