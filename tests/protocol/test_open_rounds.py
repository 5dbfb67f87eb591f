"""What rounds and absences still cost. Each has its line in the known issues. Time is virtual."""

import dataclasses

from msgspec.structs import replace
from test_crew import versions  # noqa: F401
from test_open_limits import expect, fails
from test_protocol_scenarios import events, offices, train
from test_rounds import rounds_of, scenario

from simulator import office
from simulator.answers import ANSWERS
from simulator.rounds import run_with_rounds
from simulator.scenario import Fault, OfficeSpec, Scenario, make_job
from simulator.world import World, simulate
from splitlap.job import Model

# ruff: noqa: F811 (the fixture is imported)


def right_of(result, name):
    return next(each.answers.right for each in result.status.clients if each.name == name)


@fails("in a short job with no lag, no round comes before the end of the main pass")
def test_an_office_that_vanishes_late_in_the_main_pass_has_had_a_round():
    def rounds_before_it_goes(prose=300, **keys):
        drawn = scenario("slow", prose=prose, faults=[Fault("vanish", 13, target=1)], **keys)
        result = run_with_rounds(World(drawn))
        assert any(each["client"] == "client-1" for each in events(result, "apply"))
        return rounds_of(result)

    assert rounds_before_it_goes(max_lag=2) and rounds_before_it_goes()
    expect(rounds_before_it_goes(prose=270))


@fails("a round is kept though it undoes the answers of an office that can have none")
def test_a_round_leaves_right_the_answers_of_an_office_that_allows_no_round(monkeypatch):
    def count_right(kind, taught, *more):
        is_undone = kind == "quick" and world.referee.counts["round"] and alike
        return counted("noisy" if is_undone else kind, taught, *more)

    counted, drawn = office.count_right, scenario("slow", "quick")
    monkeypatch.setattr(office, "count_right", count_right)
    *others, idle = drawn.offices
    drawn = dataclasses.replace(drawn, offices=(*others, dataclasses.replace(idle, most_rounds=0)))
    alike, world = False, World(drawn)
    assert right_of(run_with_rounds(world), idle.name) == ANSWERS
    alike, world = True, World(drawn)
    result = run_with_rounds(world)
    assert rounds_of(result).keys() == {"client-1"} and not result.status.is_doubted
    expect(right_of(result, idle.name) == ANSWERS)


@fails("the limit passes before the check that a round needs")
def test_a_resume_with_seconds_left_of_its_limit_has_a_round():
    def stopped_at(moment):
        pupil = OfficeSpec("client-1", 20, chats=12, answers="slow", compute=0.2)
        specs = OfficeSpec("client-0", 9000, compute=0.1), pupil
        job = make_job(train(batch=4, max_seconds=40), every_seconds=3)
        result = simulate(Scenario(job, specs, faults=(Fault("stop", moment, 2),)))
        endings = [each["ending"] for each in events(result, "finish")]
        assert (endings[0], endings[-1]) == ("stopped", "limit")
        return result

    assert rounds_of(stopped_at(30))
    expect(rounds_of(stopped_at(33)))


@fails("anchors pass K where the first layer learns, and only their office can renew them")
def test_an_office_that_is_off_stays_held_where_the_first_layer_learns(versions):
    def is_held_like_one_that_is_on(job):
        faults = Fault("crash", 1.5, 180, 2), Fault("crash", 170, 1000, 0)
        assert simulate(Scenario(job, offices(300, 300, 30), 2, faults)).status.ending == "complete"
        alone = [each.held for each in versions()[-15:] if each.trained == {"client-2"}]
        off, on = (sum(name in held for held in alone) for name in ("client-0", "client-1"))
        assert on
        return off >= on

    frozen = make_job(train(batch=2, merge_every=1, max_staleness=2))
    learning = replace(frozen, model=Model("symbolic", client_layers=1))
    expect(is_held_like_one_that_is_on(learning))


@fails("text is kept back so that those who are away do not train alone")
def test_an_office_teaches_all_of_its_text_while_half_of_the_text_is_away():
    job, away = make_job(train(batch=2)), Fault("crash", 1.5, 150, 1)
    result = simulate(Scenario(job, offices(100, 100), 2, (away,)))
    own = [each["time"] for each in events(result, "apply") if each["client"] == "client-0"]
    assert result.status.ending == "complete"
    assert not [at for at in own if 60 < at < 150]  # it had time to spare
    expect(max(own) < 150)
