"""Declined trips, paused offices and a slow server's queue. `simulate` checks every promise."""

import pytest
from test_protocol_scenarios import events, offices, train

from simulator import world
from simulator.referee import Violation
from simulator.scenario import Fault, OfficeSpec, Scenario, make_job
from simulator.world import simulate
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.shard.conduct import MISFIT, OVERFLOW, Conduct
from splitlap.protocol.shard.core import Shard
from splitlap.protocol.shard.trips import Trips


@pytest.mark.parametrize("mode", ["async", "sync"])
@pytest.mark.parametrize("message", ["Activation", "Gradient", "Contribution"])
def test_a_micro_batch_that_overflows_is_tried_three_times_and_retired(message, mode):
    unlucky = OfficeSpec("client-2", 60, overflows=dict.fromkeys([0, 30, 59], message))
    result = simulate(Scenario(make_job(train(mode=mode)), (*offices(20, 20), unlucky)))
    status, retired = result.status, events(result, "retire")
    assert (status.ending, status.saved) == ("complete", 97)
    assert sorted((x["index"], x["reason"]) for x in retired) == [
        (n, OVERFLOW) for n in (0, 30, 59)
    ]
    assert len(events(result, "decline")) == 2 * 3
    assert [each.retired for each in status.clients] == [0, 0, 3]
    assert "3 of client-2" in status.notice
    assert not events(result, "pause")


@pytest.mark.parametrize("mode", ["async", "sync"])
def test_a_faulty_office_is_named_loses_no_text_and_does_not_hold_the_job(mode):
    faults = (Fault("poison", 1, 10_000, 0),)
    result = simulate(Scenario(make_job(train(mode=mode)), offices(60, 60, 60), 2, faults))
    first, *others = result.status.clients
    assert result.status.ending == "incomplete"
    assert (first.state, first.fault, first.retired) == ("paused", OVERFLOW, 0)
    assert f"client-0 ({OVERFLOW})" in result.status.notice
    assert [(each.saved, each.fault) for each in others] == [(60, "")] * 2
    assert events(result, "finish")[-1]["time"] < events(result, "pause")[0]["time"] + 70


def test_an_office_whose_fault_passes_is_cleared():
    faults = (Fault("poison", 1, 15, 0),)
    result = simulate(Scenario(make_job(train()), offices(60, 60, 60), 2, faults))
    assert events(result, "pause")
    assert (result.status.ending, result.status.saved, result.status.notice) == (
        "complete",
        180,
        "",
    )


def test_two_faulty_offices_that_are_left_last_are_not_a_diverged_model():
    faults = tuple(Fault("poison", 1, 10_000, number) for number in (0, 1))
    status = simulate(Scenario(make_job(train()), offices(*[30] * 6), 2, faults)).status
    assert status.ending == "incomplete"


@pytest.mark.parametrize(("seconds", "ending"), [(6, "complete"), (10_000, "incomplete")])
def test_nor_is_one_faulty_office_that_the_others_have_left(seconds, ending):
    faults = (Fault("leave", 1, target=1), Fault("poison", 1, seconds, 0))
    status = simulate(Scenario(make_job(train()), offices(60, 60), 2, faults)).status
    assert status.ending == ending


def test_a_tiny_faulty_office_is_paused_before_all_its_text_is_retired():
    faults = (Fault("poison", 0, 10_000, 2),)
    status = simulate(Scenario(make_job(train()), offices(30, 30, 4), 2, faults)).status
    assert (status.clients[2].state, status.clients[2].retired) == ("paused", 1)


def test_a_new_session_may_begin_with_all_that_earlier_ones_declined(monkeypatch):
    bad, broken = range(5, 100, 10), []

    def break_link_once(self, session, real=Shard._pause_if_faulty):
        real(self, session)
        if bad.stop in session.ledger.saved and not broken:
            broken.append(session)
            self._hang_up(session, "the link broke")

    monkeypatch.setattr(Shard, "_pause_if_faulty", break_link_once)
    unlucky = OfficeSpec("client-1", 300, overflows=dict.fromkeys(bad, "Activation"))
    result = simulate(Scenario(make_job(train()), (*offices(20), unlucky)))
    assert (result.status.ending, result.status.clients[1].retired) == ("complete", len(bad))
    assert broken and not events(result, "pause")


def test_gaps_beyond_what_may_be_retired_still_pause_a_bad_box():
    conduct = Conduct.of(100, 0, Ranges.below(50))
    assert not any(conduct.decline(seq, OVERFLOW) for seq in range(14)) and conduct.fault


def test_one_trip_in_32_is_examined_and_every_one_in_doubt():
    conduct = Conduct.of(100, 0)
    assert [number for number in range(70) if conduct.examines_next()] == [0, 32, 64]
    conduct.decline(5, OVERFLOW)
    for _ in range(2):
        assert conduct.examines_next()
        conduct.accept()
    assert not conduct.examines_next()


def overloaded(correction):
    job = make_job(train(batch=16, correction=correction))
    slowed, drafts = (Fault("slow_server", 5, 200, 2),), correction == "refresh"
    return Scenario(job, offices(*[80] * 24, held_out=0), 3, slowed, drafts=drafts)


@pytest.mark.parametrize("correction", ["refresh", "precondition"])
def test_a_server_that_is_30_times_slower_drops_nothing(correction, monkeypatch):
    monkeypatch.setattr(world, "SLOWDOWN", 30)
    result = simulate(overloaded(correction))
    assert result.status.ending == "complete"
    assert not [event for event in events(result, "drop") if event["reason"] == "stale"]


def test_a_slow_servers_gradients_are_of_the_weights_that_they_are_applied_to(monkeypatch):
    outdated = []

    def finish_backward(self, task, *more, real=Trips.finish_backward):
        before = self.done
        real(self, task, *more)
        outdated.append(self.done > before and task.version != self.pipeline.version)

    monkeypatch.setattr(Trips, "finish_backward", finish_backward)
    try:
        simulate(overloaded("refresh"))
    except Violation as violation:
        pytest.fail(str(violation))
    assert outdated and not any(outdated)


def test_the_referee_notices_a_drop_from_a_servers_own_queue(monkeypatch):
    def take_gradient(self, trip, *more, real=Trips.take_gradient):
        real(self, trip, *more)
        trip.late = True

    monkeypatch.setattr(world, "SLOWDOWN", 30)
    monkeypatch.setattr(Trips, "take_gradient", take_gradient)
    with pytest.raises(Violation, match="own hands"):
        simulate(overloaded("precondition"))


@pytest.mark.parametrize("seqs", [(1, 2, 3), (1, 1, 1)])
def test_a_few_misfits_among_many_good_trips_name_the_office_and_retire_nothing(seqs):
    conduct = Conduct.of(1000, 0)
    for seq in seqs:
        assert not conduct.fault
        assert not conduct.decline(seq, MISFIT)
        for _ in range(20):
            conduct.accept()
    assert conduct.fault == MISFIT
