"""Offices teach their chats again until their answers are right, under the real rules."""

import dataclasses
from collections import Counter

import pytest
from msgspec.structs import replace
from test_protocol_scenarios import events, train

from simulator import office
from simulator.referee import Violation
from simulator.rounds import run_with_rounds, simulate_rounds
from simulator.scenario import TOKENS, Fault, OfficeSpec, Scenario, make_job
from simulator.tier import Tier
from simulator.world import World
from splitlap.client.node import WAIT_SECONDS
from splitlap.job import MOST_ROUNDS
from splitlap.operator.audit.checks import audit_events
from splitlap.protocol import messages as m
from splitlap.protocol.answers import Check, Count
from splitlap.protocol.client import Client
from splitlap.protocol.effects import Send
from splitlap.protocol.evaluation import History
from splitlap.protocol.leader import rounds
from splitlap.protocol.leader.attendance import Attendance
from splitlap.protocol.leader.core import Leader
from splitlap.protocol.leader.crew import Roll
from splitlap.protocol.leader.measures import Measures
from splitlap.protocol.leader.round_crew import RoundCrew, haste_of_round
from splitlap.protocol.leader.rounds import Rounds
from splitlap.protocol.ledger import ROUND_EPOCHS, Account, Record, is_round, number, place
from splitlap.protocol.rounds import SHORT_LESSON, Offer, RoundBook, round_numbers
from splitlap.protocol.shard.stand_ins import StandIns

CHATS = 12


def scenario(*kinds, faults=(), prose=60, most_rounds=MOST_ROUNDS, **keys):
    """Has one office of prose, and one with chats for each kind of answers."""
    chatting = [
        OfficeSpec(f"client-{at}", 20, chats=CHATS, answers=kind, most_rounds=most_rounds)
        for at, kind in enumerate(kinds, 1)
    ]
    job = make_job(train(batch=4, **keys), every_seconds=3)
    return Scenario(job, (OfficeSpec("client-0", prose), *chatting), faults=tuple(faults))


def without_rounds(drawn, first):
    """The offices from that one on allow none, so only anchors hold them."""
    barred = (dataclasses.replace(each, most_rounds=0) for each in drawn.offices[first:])
    return dataclasses.replace(drawn, offices=(*drawn.offices[:first], *barred))


def run(*kinds, **keys):
    return run_with_rounds(World(scenario(*kinds, **keys)))


def rounds_of(result):
    return {each["client"]: each["round"] for each in events(result, "round")}


def states(result):
    return [each.answers.state for each in result.status.clients if each.answers]


def at_first_round(world, action, after=0.5):
    def look():
        if world.referee.counts["round"]:
            world.tier.process.after(after, action)
        else:
            world.tier.process.after(0.05, look)

    look()


@pytest.mark.parametrize("keys", [{}, {"mode": "sync"}, {"max_lag": 2}])
def test_an_office_with_wrong_answers_teaches_again_in_company_until_they_are_right(
    monkeypatch, keys
):
    monkeypatch.setattr(rounds, "MARKS", ())
    drawn = scenario("slow", "quick", "free-form", **keys)
    result = run_with_rounds(World(drawn))
    assert rounds_of(result) == {"client-1": 2, "client-2": 2}
    assert states(result) == ["learnt", "learnt", "free-form"]
    assert (result.status.ending, result.status.is_doubted) == ("complete", False)
    assert result.status.saved == result.status.micro_batches == 120 + 4 * CHATS
    records = [each.record for each in result.referee.committed.values()]
    assert not audit_events(result.events, drawn.job, records, ending="complete").violations


@pytest.mark.parametrize("chats", [3, 600])
def test_a_rounds_rate_falls_from_the_top_and_it_has_no_lag(monkeypatch, chats):
    seen, follow = [], StandIns.follow

    def following(stand_ins, close, here):
        if close.pupils and close.trips:
            seen.append((close.progress, stand_ins.pipeline.max_lag))
        follow(stand_ins, close, here)

    monkeypatch.setattr(StandIns, "follow", following)
    monkeypatch.setattr(rounds, "MARKS", ())
    pupil = OfficeSpec("client-0", chats, chats=chats, answers="slow", most_rounds=1)
    job = make_job(train(batch=2, max_lag=2), every_seconds=30)
    run_with_rounds(World(Scenario(job, (pupil,), 1)))
    assert {lag for _, lag in seen} == {0}
    assert seen[0][0] < 0.4 and 0.6 < seen[-1][0] < 1


def test_a_round_of_many_pupils_has_many_steps_however_large_the_jobs_batch(monkeypatch):
    steps, follow = set(), StandIns.follow

    def following(stand_ins, close, here):
        if close.pupils and close.trips:
            steps.add(stand_ins.pipeline.version)
        follow(stand_ins, close, here)

    monkeypatch.setattr(StandIns, "follow", following)
    pupils = (OfficeSpec(f"client-{n}", 32, chats=32, answers="slow") for n in range(25))
    job = make_job(train(batch=128, rounds=1), every_seconds=30)
    run_with_rounds(World(Scenario(job, tuple(pupils))))
    assert len(steps) > 4 * SHORT_LESSON


@pytest.mark.parametrize(("pupils", "right", "haste"), [(16, 9, 2), (16, 11, 1), (1, 9, 1)])
def test_only_a_round_with_little_to_undo_is_hastened_by_its_batch(pupils, right, haste):
    names, job = tuple(f"client-{n}" for n in range(pupils)), make_job(train(batch=128))
    book = RoundBook(lessons=dict.fromkeys(names, (SHORT_LESSON,)), pupils=names)
    checks = dict.fromkeys(names, (Check(1, 1, Count(20, right, 20 - right)),))
    assert haste_of_round(job, History(rounds=book, checks=checks)) == haste
    assert haste_of_round(job, History(rounds=replace(book, pupils=()), checks=checks)) == 1


def test_anchors_are_light_in_a_hasty_round_but_for_those_of_learnt_answers():
    def anchored(right, left):
        names, job = tuple(f"client-{n}" for n in range(16)), make_job(train(batch=128))
        book = RoundBook(lessons=dict.fromkeys(names, (SHORT_LESSON,)), pupils=names)
        checks = dict.fromkeys(names, (Check(1, 1, Count(20, right, 20 - right)),))
        checks["learnt"] = (Check(1, 1, Count(20, 20)),)
        start = Record(history=History(rounds=book, checks=checks))
        crew = RoundCrew(job, start, Attendance(job, start))
        crew.take(dict.fromkeys(names, (left, True)))
        crew.follow(Roll(dict.fromkeys(checks, (0, 20)), 0, set(checks), set(checks), (), {}))
        return crew.anchored["client-0"], crew.anchored["learnt"]

    prose, learnt = anchored(right=15, left=30)
    assert anchored(right=1, left=30) == anchored(right=1, left=17) == (prose / 4, learnt)
    assert prose / 4 < anchored(right=1, left=10)[0] < prose / 2
    assert anchored(right=1, left=5) == (prose / 2, learnt)


def test_noise_and_contradiction_end_when_rounds_gain_nothing_and_block_nobody():
    result = run("noisy", "contradicted")
    assert rounds_of(result) == {"client-1": 1, "client-2": 1}
    assert states(result) == ["stuck", "stuck"]
    assert not result.status.is_doubted


@pytest.mark.parametrize(
    ("keys", "most"),
    [({}, MOST_ROUNDS), ({"rounds": 3}, 3), ({"rounds": 0}, 0), ({"most_rounds": 1}, 1)],
)
def test_no_claim_gets_more_rounds_than_the_job_and_the_office_allow(keys, most):
    result = run("claimed", **keys)
    assert rounds_of(result).get("client-1", 0) == most
    assert not result.status.is_doubted
    assert "client-1" in result.status.notice


def test_an_office_sends_no_round_beyond_its_terms_whatever_a_server_asks():
    def wanted(round_, size=CHATS):
        client = Client("office", train(), account := Account("", 20), 0, "")
        client.offer = Offer(CHATS, 2)
        asked = round_numbers(round_, size)
        effects = client.receive(m.Welcome(1, 1, 0, None, account, round=asked))
        return [each.message.total for each in effects if isinstance(each, Send)]

    assert (wanted(2), wanted(3)) == ([CHATS], [0])
    assert (wanted(1, 10**6), wanted(2, 10**6)) == ([16 * CHATS], [32 * CHATS])


def test_no_claim_gets_a_lesson_that_is_longer_than_its_chats_could_make():
    book = RoundBook({"small": Offer(2, 7), "large": Offer(100, 7)})
    for _ in range(3):
        book = book.calling({"small": 10**9, "large": 10**9}, {})
    assert book.lessons == {"small": (64, 64, 128), "large": (1600, 3200, 6400)}


def test_a_rounds_numbers_are_its_own():
    for per_epoch in 0, 7, 2**36:
        lessons = [round_numbers(each, 2**36).edges for each in range(1, 1 + MOST_ROUNDS)]
        for seq in (each for first, end in lessons for each in (first, end - 1)):
            epoch, index = place(per_epoch, seq)
            assert epoch > ROUND_EPOCHS
            assert number(per_epoch, epoch, index) == seq
            assert not Account("", per_epoch).has(seq, 100_000)


@pytest.mark.parametrize("kind", ["stop", "regroup", "crash_server"])
def test_a_round_goes_on_where_it_was_interrupted(kind):
    drawn = scenario("slow")
    offices = [dataclasses.replace(each, compute=0.2) for each in drawn.offices]
    world = World(dataclasses.replace(drawn, offices=tuple(offices)))
    at_first_round(world, lambda: [world._hit_server(Fault(kind, 0, 2, x)) for x in (0, 1)], 1.5)
    result = run_with_rounds(world)
    begun = [each["round"] for each in events(result, "round")]  # once in each generation
    assert (begun[:2], begun[-1]) == ([1, 1], 2)
    assert result.status.saved == 80 + 2 * CHATS


def test_a_round_ends_without_a_pupil_that_has_gone_and_the_ending_waits_for_it():
    world = World(scenario("slow", "slow"))
    at_first_round(world, lambda: world._hit_office(Fault("crash", 0, 60, 2)), 0.1)
    result = run_with_rounds(world)
    calls = [(each["client"], each["round"]) for each in events(result, "round")]
    assert calls[2:4] == [("client-1", 2), ("client-1", 3)]
    assert sorted(calls[4:]) == [("client-1", 4), ("client-2", 2), ("client-2", 3)]  # in company
    assert states(result) == ["learnt", "learnt"]


def test_no_office_that_is_here_is_left_to_be_undone_by_the_others_round(monkeypatch):
    def count_right(kind, taught, *more):
        is_undone = world.referee.counts["round"] and not any(map(is_round, taught))
        undone.append(kind == "quick" and is_undone)
        return counted("noisy" if undone[-1] else kind, taught, *more)

    counted, undone = office.count_right, []
    monkeypatch.setattr(office, "count_right", count_right)
    result = run_with_rounds(world := World(scenario("slow", "slow", *["quick"] * 6)))
    assert states(result) == ["learnt"] * 8 and not any(undone)


def test_company_at_most_doubles_a_rounds_steps_and_keeps_two_rounds_for_itself():
    calls = events(run("claimed", *["quick"] * 5), "round")
    pupils = Counter(each["generation"] for each in calls)
    assert [pupils[each] for each in sorted(pupils)] == [4] * 5 + [3] * 2
    assert max(x["round"] for x in calls if x["client"] != "client-1") == MOST_ROUNDS - 2


def test_the_pupils_of_a_round_stay_for_an_office_that_had_no_room_and_was_undone(monkeypatch):
    def count_right(kind, taught, *more):
        is_undone = world.referee.counts["round"] > 6 and not any(map(is_round, taught))
        return counted("noisy" if kind == "quick" and is_undone else kind, taught, *more)

    drawn, counted = scenario(*["quick"] * 6, "slow"), office.count_right
    *others, slow = drawn.offices
    offices = *others, dataclasses.replace(slow, chats=20)
    monkeypatch.setattr(office, "count_right", count_right)
    world = World(dataclasses.replace(drawn, offices=offices))
    calls = events(run_with_rounds(world), "round")
    (when,) = (x["generation"] for x in calls if (x["client"], x["round"]) == ("client-6", 1))
    assert {x["client"]: x["round"] for x in calls if x["generation"] == when}["client-7"] == 3


@pytest.mark.parametrize(("falls", "count"), [(0, 1), (1, 3)])
def test_rounds_that_only_do_harm_leave_the_model_from_before_them(monkeypatch, falls, count):
    def count_right(kind, taught, *more):
        """Its loss falls in so many rounds, and no answer comes right."""
        marks = counted(kind, taught, *more)
        fall = min(falls, sum(map(is_round, taught)) / CHATS)
        chats = replace(marks.answers.chats, x=marks.answers.chats.x - fall)
        return replace(marks, answers=replace(marks.answers, chats=chats))

    def score(computer):
        rounds = sum(is_round(seq) for _, seq in computer._scoring.keys)
        own = honest(computer)
        return replace(own, loss=own.loss + own.tokens * 0.3 * rounds / (count * CHATS))

    honest, counted = office.Learner._score, office.count_right
    monkeypatch.setattr(office, "count_right", count_right)
    monkeypatch.setattr(office.Learner, "_score", score)
    drawn = scenario("contradicted")
    offices = tuple(dataclasses.replace(each, held_out=1) for each in drawn.offices)
    result = run_with_rounds(World(dataclasses.replace(drawn, offices=offices)))
    status = result.status
    assert (status.ending, status.is_doubted) == ("complete", False)
    assert rounds_of(result) == {"client-1": count}
    *_, before, after = status.losses
    assert after.loss > before.loss + 0.2
    assert result.referee.committed[before.checkpoint].record.saved == 80 < status.saved


def test_a_job_whose_last_round_undid_answers_ends_with_the_lowest_and_its_scores(monkeypatch):
    def count_right(kind, taught, *more):
        is_undone = sum(map(is_round, taught)) > CHATS
        return counted("contradicted" if is_undone else kind, taught, *more)

    counted, drawn = office.count_right, scenario("slow")
    monkeypatch.setattr(office, "count_right", count_right)
    offices = tuple(dataclasses.replace(each, held_out=1) for each in drawn.offices)
    result = run_with_rounds(World(dataclasses.replace(drawn, offices=offices)))
    status, answers = result.status, result.status.clients[1].answers
    assert (status.ending, status.is_doubted, status.saved) == ("complete", False, 80 + 2 * CHATS)
    assert result.referee.committed[status.model_checkpoint].record.saved == 80 + CHATS
    assert (answers.state, answers.right) == ("stuck", 24) and status.loss_after


def test_no_round_begins_while_an_office_may_have_release_0_5_0():
    def calls(current):
        book = RoundBook({"office": Offer(CHATS, MOST_ROUNDS)})
        record = Record(history=History(rounds=book))
        leader = Leader(scenario().job, 1, record, 1, ["server"], "", 0, current=current)
        leader.set_roster(frozenset(book.offers))
        return leader.measures.may_repeat("office")

    assert calls(current=True) and not calls(current=False)


@pytest.mark.parametrize(("resumed", "awaits"), [(True, True), (False, False)])
def test_a_resume_awaits_an_office_with_wrong_answers_though_it_had_offered_no_round(
    resumed, awaits
):
    drawn = scenario("slow", most_rounds=0)
    offices = tuple(dataclasses.replace(each, held_out=1) for each in drawn.offices)
    world = World(dataclasses.replace(drawn, offices=offices))
    world.tier.finished = lambda *given: (ends.append(given), Tier.finished(world.tier, *given))
    ends = []
    world.run()
    leader, finish = ends[-1]
    record = replace(leader.measures.record, history=finish.history)
    job = replace(drawn.job, clients=replace(drawn.job.clients, gather_seconds=2))
    again = Leader(job, 9, record, 99, ["server"], "", 0, resumed=resumed, was_over=True)
    again.set_roster(leader.measures.roster)
    again.evaluator.owing_nothing = lambda: leader.measures.roster
    again.now = 2 * WAIT_SECONDS
    assert again._awaits_offices() == awaits


def test_a_pupil_whose_hours_end_goes_on_with_its_one_round():
    drawn = scenario("slow", most_rounds=1)
    offices = [dataclasses.replace(each, compute=0.3) for each in drawn.offices]
    world = World(dataclasses.replace(drawn, offices=tuple(offices)))
    at_first_round(world, lambda: world._hit_office(Fault("crash", 0, 60, 1)), 8)
    result = run_with_rounds(world)
    assert [each["round"] for each in events(result, "round")] == [1, 1]
    assert result.status.saved == 80 + CHATS


def test_the_ending_waits_for_an_office_that_was_off_in_a_round_to_check_its_answers():
    world = World(scenario("slow", "quick"))
    at_first_round(world, lambda: world._hit_office(Fault("crash", 0, 60, 2)), 0.1)
    assert states(run_with_rounds(world)) == ["learnt", "learnt"]


def test_one_that_vanishes_unlearnt_is_named_and_leaves_the_job_incomplete():
    world = World(scenario("slow"))
    at_first_round(world, lambda: world._hit_office(Fault("vanish", 0, 0, 1)), 0.1)
    status = run_with_rounds(world).status
    assert (status.ending, status.is_doubted) == ("incomplete", False)
    assert "client-1 (8 of 40 right)" in status.notice


def test_an_office_with_most_answers_wrong_keeps_only_one_round_while_the_job_waits():
    result = run("claimed", "quick", prose=200, faults=[Fault("join_late", 180, target=2)])
    assert max(x["round"] for x in events(result, "round") if x["time"] < 180) == MOST_ROUNDS - 1


def test_rounds_use_the_wait_for_a_latecomer():
    drawn = scenario("slow", faults=[Fault("join_late", 100, target=2)])
    offices = *drawn.offices, OfficeSpec("client-2", 2)
    many = (OfficeSpec(f"client-{at}", 2) for at in range(3, 20))  # so that nothing is kept back
    result = run_with_rounds(World(dataclasses.replace(drawn, offices=(*offices, *many))))
    assert [each["time"] < 100 for each in events(result, "round")] == [True, True]
    assert result.status.ending == "complete"


@pytest.mark.parametrize(("prose", "lag", "early"), [(250, 0, 0), (600, 0, 1), (600, 2, 1)])
def test_in_a_long_job_an_office_has_rounds_before_it_can_vanish(prose, lag, early):
    result = run("slow", prose=prose, max_lag=lag)
    prose = [each["time"] for each in events(result, "apply") if each["client"] == "client-0"]
    assert sum(each["time"] < prose[-1] for each in events(result, "round")) == early
    assert states(result) == ["learnt"]


def test_a_mark_is_passed_though_progress_falls_back_before_its_round(monkeypatch):
    def progress(measures):
        leader = getattr(world.tier.generation, "leader", None)
        has_fallen = leader and leader.rounds.wants_rest and not measures.rounds.lessons
        return 0.2 if has_fallen else real(measures)

    real, world = Measures.progress.fget, World(scenario("slow", prose=600, max_lag=2))
    monkeypatch.setattr(Measures, "progress", property(progress))
    assert events(run_with_rounds(world), "round")[0]["generation"] == 2


def test_an_early_round_is_no_part_of_the_jobs_progress(monkeypatch):
    seen, follow = [], StandIns.follow

    def following(stand_ins, close, here):
        applied = [seq for _, seq in world.referee.newest.client if not is_round(seq)]
        seen.append((bool(close.pupils), world.tier.generation.leader.progress, len(applied) / 500))
        follow(stand_ins, close, here)

    monkeypatch.setattr(StandIns, "follow", following)
    pupil = OfficeSpec("client-1", 200, chats=200, answers="slow")
    job = make_job(train(batch=4, max_lag=2), every_seconds=3)
    run_with_rounds(world := World(Scenario(job, (OfficeSpec("client-0", 300), pupil))))
    in_round = [(progress, saved) for is_in_round, progress, saved in seen if is_in_round]
    assert in_round[0][1] < 0.5
    assert all(progress == pytest.approx(saved) for progress, saved in in_round)


def test_an_office_with_some_answers_wrong_joins_an_early_round(monkeypatch):
    def count_right(kind, taught, chats, is_taught):
        return counted(kind, taught, chats, is_taught or kind == "noisy")

    counted = office.count_right
    monkeypatch.setattr(office, "count_right", count_right)
    first, second, *_ = events(run("slow", "noisy", prose=600, max_lag=2), "round")
    assert first["generation"] == second["generation"]


def test_rounds_get_the_end_of_a_limit_and_never_pass_it():
    limit = 600 * TOKENS
    result = run("slow", prose=2000, max_tokens=limit)
    assert rounds_of(result) == {"client-1": 2}
    assert result.status.ending == "limit"
    assert limit <= result.status.tokens_saved < 1.02 * limit


@pytest.mark.parametrize(
    ("gather_seconds", "calls", "withdraws"), [(60, 3, False), (5, 4, False), (5, 4, True)]
)
def test_offices_that_return_late_from_a_resume_share_the_last_round(
    monkeypatch, gather_seconds, calls, withdraws
):
    def cut_short(rounds):
        """One that has taken text back in mid-round has no check."""
        offices, history = real(rounds), rounds._evaluator.history
        checks = history.checks | dict.fromkeys(offices, ())
        rounds._evaluator.history = replace(history, checks=checks)
        return offices

    real = Rounds._cut_short
    if withdraws:
        monkeypatch.setattr(Rounds, "_cut_short", cut_short)

    def finished(leader, finish):
        if finish.ending == "stopped":
            monkeypatch.setattr(rounds, "LAST_SHARE", 1)  # as by a new limit, which is near
            for late in 1, 2:
                world._hit_office(Fault("crash", 0, 30, late))
        Tier.finished(world.tier, leader, finish)

    offices = (
        OfficeSpec(f"client-{x}", 900, chats=900, answers="slow", compute=0.2) for x in "012"
    )
    job = make_job(train(batch=4, max_seconds=50, rounds=1), every_seconds=3)
    job = replace(job, clients=replace(job.clients, gather_seconds=gather_seconds))
    world = World(Scenario(job, tuple(offices), faults=(Fault("stop", 8, 2, 0),)))
    world.tier.finished = finished
    result = world.run()
    taught = [each for each in events(result, "apply") if each["epoch"] > ROUND_EPOCHS]
    assert {each["client"] for each in taught} == {"client-0", "client-1", "client-2"}
    assert [each["round"] for each in events(result, "round")] == [1] * calls


@pytest.mark.parametrize("seed", [*range(6), 1013])  # the last retires some of a round
def test_drawn_jobs_with_rounds_keep_every_promise(seed):
    assert simulate_rounds(seed).status.ending


@pytest.mark.parametrize(
    ("owner", "rule", "broken", "evidence"),
    [
        (Rounds, "wanting", lambda _: set(), "ended while client-1 wanted a round"),
        (Measures, "may_repeat", lambda *_: True, "progress"),
    ],
)
def test_a_broken_rule_is_caught(monkeypatch, owner, rule, broken, evidence):
    monkeypatch.setattr(owner, rule, broken)
    with pytest.raises(Violation, match=evidence):
        run("slow", most_rounds=1)
