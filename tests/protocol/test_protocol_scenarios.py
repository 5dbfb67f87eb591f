"""One story for each fault that the simulator has found. `simulate` checks every promise."""

from collections import Counter
from itertools import accumulate, pairwise

import pytest
from msgspec.structs import replace

from simulator.office import Learner
from simulator.referee import Referee
from simulator.scenario import (
    TOKENS,
    TRIP_BYTES,
    Fault,
    OfficeSpec,
    Scenario,
    draw,
    make_job,
)
from simulator.world import simulate
from splitlap.job import Train
from splitlap.protocol import tier_messages as t
from splitlap.protocol.effects import Core
from splitlap.protocol.evaluation import Candidate, History, Sums
from splitlap.protocol.leader import evaluator
from splitlap.protocol.leader.directory import Directory
from splitlap.protocol.leader.placement import Placement
from splitlap.protocol.ledger import Account, Rereads
from splitlap.protocol.messages import Hello, Score
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.shard.admission import Costs

LARGE_BLOCK = Costs(TRIP_BYTES, TRIP_BYTES, TRIP_BYTES // 4, 2 * TRIP_BYTES, 4)


def train(**keys):
    return Train(sequence_length=TOKENS, **keys)


def offices(*sizes, **traits):
    return tuple(OfficeSpec(f"client-{n}", size, **traits) for n, size in enumerate(sizes))


def events(result, name):
    found = [event for log in result.events.values() for event in log if event["event"] == name]
    return sorted(found, key=lambda event: event["time"])


def test_a_stop_before_the_job_has_gathered_leaks_no_budget():
    """The stop began an evaluation, and the start of the job began another over it."""
    slow_scorers = offices(6, 6, 6, rtt=0.8, held_out=2)
    faults = (Fault("stop", 0), Fault("join_late", 4.5, target=2))
    job = make_job(train(), budget_trips=2)
    assert simulate(Scenario(job, slow_scorers, 1, faults)).status.ending == "complete"


def test_an_evaluation_leaves_most_of_a_tight_budget_to_training():
    job = make_job(train(), budget_trips=4)
    result = simulate(Scenario(job, offices(*[4] * 9, rtt=0.5, held_out=8), 1))
    assert events(result, "accept")[0]["time"] < 5 < events(result, "evaluate")[0]["time"]


def test_training_goes_on_while_a_regrouping_waits_for_scores():
    job = make_job(train(), budget_trips=4)
    scorers = offices(*[40] * 9, rtt=0.5, held_out=8)
    result = simulate(Scenario(job, scorers, 1, (Fault("regroup", 3, 1),)))
    scored = events(result, "evaluate")[0]["time"]
    assert any(8 < each["time"] < scored for each in events(result, "accept"))


@pytest.mark.parametrize(("at", "scored"), [(30, False), (55, True)])
@pytest.mark.parametrize("fault", ["regroup", "crash_server"])
def test_a_generation_scores_its_start_only_if_a_scoring_is_due(fault, at, scored):
    """One is due after 45 s, and no checkpoint comes by itself."""
    job, scorers = make_job(train(), every_seconds=1000), offices(900, 900, rtt=0.5, held_out=2)
    result = simulate(Scenario(job, scorers, 4, (Fault(fault, at, 1000),)))
    start = events(result, "commit")[0]["checkpoint"]
    assert (start in [e["checkpoint"] for e in events(result, "evaluate")]) == scored


def test_checkpoints_go_on_while_an_older_one_is_scored():
    """After each rollback nothing was saved until all offices had scored the last checkpoint."""
    job = make_job(train(), every_seconds=1)
    scorers = offices(600, 600, rtt=0.5, held_out=8)
    result = simulate(Scenario(job, scorers, 2, (Fault("crash_server", 12, 1),)))
    scored = next(e for e in events(result, "evaluate") if e["checkpoint"])
    earlier = [e["checkpoint"] for e in events(result, "commit") if e["time"] < scored["time"]]
    assert max(earlier) > scored["checkpoint"]


@pytest.mark.parametrize(("liars", "ending"), [(1, "complete"), (3, "diverged")])
def test_a_few_scores_that_came_before_a_commit_cannot_end_the_job(monkeypatch, liars, ending):
    """A commit ends an evaluation's queue, so the first office in it was the whole median."""
    score = Learner.carry_out

    def carry_out(learner, work):
        answer = score(learner, work)
        lies = learner.spec.name < f"client-{liars}" and learner.referee.clock.now > 40
        return Score(1e6, TOKENS) if lies and isinstance(answer, Score) else answer

    monkeypatch.setattr(Learner, "carry_out", carry_out)
    monkeypatch.setattr(Referee, "ends", lambda *_: None)  # it knows only of bad tensors
    monkeypatch.setattr(evaluator, "GAP_FOR_EACH_SECOND_TAKEN", 0)
    monkeypatch.setattr(evaluator, "LEAST_EVALUATION_GAP_SECONDS", 5)
    job = make_job(train(), budget_trips=14, every_seconds=1)
    result = simulate(Scenario(job, offices(*[200] * 4, rtt=0.5, held_out=4), 1))
    assert result.status.ending == ending
    assert (result.status.checkpoint < events(result, "commit")[-1]["checkpoint"]) == (liars > 1)


def test_contributions_take_turns_in_a_budget_that_holds_one():
    job = make_job(train(mode="sync"), budget_trips=2, every_versions=2)
    result = simulate(Scenario(job, offices(*[6] * 5), 1, costs=LARGE_BLOCK))
    assert len(events(result, "commit")) == 3
    assert events(result, "discard") == []


def test_a_busy_server_accepts_only_a_few_seconds_of_work():
    result = simulate(Scenario(make_job(train()), offices(*[10] * 30), 1, server_compute=0.25))
    changes = ({"accept": 1, "apply": -1}.get(e["event"], 0) for e in result.events["server-0"])
    assert max(accumulate(changes)) <= 16  # of the 180 that its offices offer
    assert events(result, "refuse")
    assert events(result, "drop") == []


@pytest.mark.parametrize(("budget_trips", "compute"), [(6, 0.002), (1000, 0.02), (1000, 0.2)])
def test_under_a_token_limit_a_large_office_gets_half_its_share(budget_trips, compute):
    job = make_job(train(max_tokens=600 * TOKENS), budget_trips)
    result = simulate(Scenario(job, offices(600, *[100] * 14), 1, server_compute=compute))
    shares = Counter(event["client"] for event in events(result, "accept"))
    assert shares["client-0"] / shares.total() > 0.3 / 2


def test_a_busy_server_that_keeps_graphs_does_not_run_ahead():
    """Each forward pass beyond the open version's slots lost its graph, and ran again."""
    costs = Costs(TRIP_BYTES, TRIP_BYTES, TRIP_BYTES // 4, TRIP_BYTES // 4, pass_size=1)
    scenario = Scenario(make_job(train()), offices(*[30] * 4), costs=costs, server_compute=1)
    applied = [e for e in events(simulate(scenario), "apply") if e["side"] == "server"]
    assert sum(e["applied_at"] > e["computed_at"] for e in applied) < len(applied) / 5


def test_every_office_gets_an_update_before_the_near_ones_get_many():
    near_and_far = tuple(OfficeSpec(f"client-{n}", 20, 0, rtt=0.1 + n / 200) for n in range(24))
    result = simulate(Scenario(make_job(train()), near_and_far, 1, server_compute=0.03))
    order = [event["client"] for event in events(result, "apply") if event["side"] == "server"]
    assert len(set(order[:30])) == 24


def test_offices_that_keep_moving_do_not_stop_the_data_plans_clock(monkeypatch):
    """Each began anew at the clock, so was the last, and the others stood at the plan's limit."""

    def one_each_time(self, owners, weigh, now):
        movers = sorted(owners)[int(now) * 7 % (len(owners) or 1) :][:1]
        return [(each, next(x for x in self.servers if x != owners[each])) for each in movers]

    def virtual_seconds():
        equal = offices(*[30] * 30, held_out=0, rtt=0.5)
        job = make_job(train(), every_seconds=10)
        return events(simulate(Scenario(job, equal, 2, server_compute=0.02)), "apply")[-1]["time"]

    unmoved = virtual_seconds()
    monkeypatch.setattr(Placement, "moves", one_each_time)
    assert virtual_seconds() < 1.3 * unmoved


def test_the_largest_office_does_not_wait_while_small_ones_move(monkeypatch):
    """Among hundreds one always does, and the plan's clock stood still for each."""

    def three_small_ones(self, owners, weigh, now):
        movers = sorted(owners.keys() - {"client-0"})[int(now) * 3 % 99 :][:3]
        moves = [(each, next(x for x in self.servers if x != owners[each])) for each in movers]
        self._expected_by |= dict.fromkeys(movers, now + 10)
        return moves

    def virtual_seconds():
        uneven = offices(300, held_out=0, rtt=0.5) + offices(*[8] * 101, held_out=0, rtt=1)[1:]
        result = simulate(Scenario(make_job(train(), every_seconds=10), uneven, 2))
        return events(result, "apply")[-1]["time"]

    unmoved = virtual_seconds()
    monkeypatch.setattr(Placement, "moves", three_small_ones)
    assert virtual_seconds() < 1.1 * unmoved


def test_small_offices_spread_their_text_over_the_whole_job():
    """Each led by a whole window, so they all spent most of their text in the first versions."""
    uneven = offices(200, *[10] * 20, held_out=0)
    result = simulate(Scenario(make_job(train(window=8, batch=8)), uneven))
    applied = [each["client"] for each in events(result, "apply") if each["side"] == "server"]
    for quarter in (applied[:100], applied[-100:]):
        assert 25 <= quarter.count("client-0") <= 75


def test_an_overdue_checkpoint_does_not_wait_for_a_slow_server():
    job = make_job(train(batch=400), every_seconds=5)
    slows = (Fault("slow_server", 6, 60, 1),)
    result = simulate(Scenario(job, offices(*[40] * 12, held_out=0), 3, slows, server_compute=0.3))
    times = [e["time"] for e in events(result, "apply") if e["side"] == "server" and e["time"] < 66]
    assert max(later - earlier for earlier, later in pairwise(times)) < 5
    assert events(result, "commit")[1]["time"] < 66


def test_evening_out_the_servers_costs_a_synchronous_run_nothing():
    job = make_job(train(mode="sync"), every_versions=1)
    result = simulate(Scenario(job, offices(60, 1, 60, 1, 60, 1, rtt=0.6)))
    assert len({event["client"] for event in result.events["server-1"] if "client" in event}) > 3
    assert events(result, "discard") == []


@pytest.mark.parametrize("vice", ["hoard", "never_read"])
def test_an_office_that_hangs_does_not_hold_the_places_of_the_others(vice):
    """Its forward passes filled K versions' worth of places, so nobody else could have one."""
    job = make_job(train(max_staleness=2, batch=1))
    for moment in (1.0, 1.2, 1.3):
        result = simulate(Scenario(job, offices(60, 60), 1, (Fault(vice, moment, 40),)))
        assert result.referee.longest_stall < 6


@pytest.mark.parametrize("vice", ["skip_scoring", "skip_contribution"])
def test_an_office_that_trains_on_but_never_answers_cannot_stop_the_saving(vice):
    """Its trips counted as progress, so it held up the scores, or the budget, to the end."""
    job = make_job(train(), budget_trips=3, every_seconds=5)
    faults = (Fault(vice, 0.6, 25),)
    result = simulate(Scenario(job, offices(150, 150, rtt=0.5), 1, faults, LARGE_BLOCK))
    assert events(result, "commit")[0]["time"] < 60


def test_a_barrier_does_not_wait_long_for_an_office_that_is_already_silent():
    job = make_job(train(max_staleness=1, batch=4), every_seconds=8)
    hangs = (Fault("hoard", 2.5, 20),)
    result = simulate(Scenario(job, offices(40, 40, 40, rtt=0.3), 1, hangs, LARGE_BLOCK))
    assert events(result, "commit")[0]["time"] < 15


def test_a_near_office_does_not_run_dry_before_the_far_ones_have_answered():
    near, far = OfficeSpec("client-0", 24, rtt=0.002), OfficeSpec("client-1", 8, rtt=2)
    result = simulate(Scenario(make_job(train(window=1, batch=1)), (near, far)))
    order = [event["client"] for event in events(result, "accept")]
    assert "client-1" in order[:12]


def test_the_loss_of_an_older_checkpoint_is_not_given_as_the_last():
    scorer, other = OfficeSpec("client-0", 40), OfficeSpec("client-1", 40, held_out=0)
    status = simulate(Scenario(make_job(train()), (scorer, other), 1, (Fault("leave", 2),))).status
    assert status.loss_before is not None
    assert status.loss_after is None


def test_an_office_that_has_left_counts_only_with_what_it_saved():
    job = make_job(train(), every_seconds=1)
    status = simulate(Scenario(job, offices(80, 80), 2, (Fault("leave", 3),))).status
    assert status.ending == "complete"
    assert 80 < status.saved == status.micro_batches < 160


def test_a_version_slower_than_the_interval_still_gets_its_checkpoint():
    job = make_job(train(mode="sync"), every_seconds=1, every_versions=1)
    result = simulate(Scenario(job, offices(4, rtt=1.2, held_out=0), 1))
    assert [event["version"] for event in events(result, "commit")] == [1, 2, 3, 4]


def test_the_checkpoint_from_which_a_job_goes_on_with_other_settings_is_scored():
    """No checkpoint holds its own score, so a later rise was compared with an older one."""
    job = make_job(train(), every_seconds=1)
    result = simulate(Scenario(job, offices(150, 150), 2, (Fault("change_settings", 4, 1, 3),)))
    resumed = [e for e in result.events["server-1"] if e["event"] == "resume"][1]["checkpoint"]
    assert resumed > 0
    assert resumed in [event["checkpoint"] for event in events(result, "evaluate")]


@pytest.mark.parametrize(("poisoned", "ending"), [(1, "complete"), (3, "diverged")])
def test_bad_tensors_are_the_models_fault_only_if_most_offices_send_them(poisoned, ending):
    faults = tuple(Fault("poison", 1, 15, number) for number in range(poisoned))
    assert (
        simulate(Scenario(make_job(train()), offices(60, 60, 60), 2, faults)).status.ending
        == ending
    )


def answer_to(*hellos):
    """What the leader says to the last of these, each on a connection of its own."""
    core = Core()
    directory = Directory(core, 1, {"office": Account("digest", 5)}, "model")
    for link, hello in enumerate(hellos):
        directory.claim("server", t.Claim("office", link, hello), 0)
    return core.take_effects()[-1].message


def hello(incarnation=0, digest="digest", model="model"):
    return Hello(incarnation, None, (), digest, 5, 1, model)


def test_a_snapshot_from_before_a_reread_cannot_bring_deleted_text_back():
    reread = replace(hello(), rereads=Rereads(("a",), 2, Ranges((1, 3))))
    account = answer_to(reread).account
    assert [seq for seq in range(6) if account.has(seq, epochs=1)] == [0, 3, 4]
    assert len(account.due(1)) == account.size(1) == 5
    assert "other data" in answer_to(reread, hello()).reason
    assert isinstance(answer_to(reread, replace(hello(), may_reread=True)), t.Evict)


def test_an_older_twin_with_an_older_snapshot_is_not_told_to_reread():
    assert "newer process" in answer_to(hello(8), hello(7, digest="older")).reason


def test_a_new_process_outranks_one_from_a_generation_that_was_lost():
    core, old = Core(), 2**40
    directory = Directory(core, 1, {"office": Account("digest", 5)}, "model")
    directory.confirm(t.Confirm("office", old), 0)
    directory.claim("server", t.Claim("office", 0, hello()), 0)
    assert core.take_effects()[-1].message.incarnation > old


def test_an_older_twin_cannot_evict_a_newer_one_that_has_not_confirmed_yet():
    """They took turns at evicting each other, with an empty checkpoint each time."""
    denial = answer_to(hello(incarnation=8), hello(incarnation=7))
    assert denial.for_good
    assert "newer process" in denial.reason


@pytest.mark.parametrize(
    ("changed", "cause"), [({"digest": "edited"}, "other data"), ({"model": "big"}, "base model")]
)
def test_an_office_that_returns_changed_is_told_why_it_is_refused(changed, cause):
    denial = answer_to(hello(**changed))
    assert denial.for_good
    assert cause in denial.reason


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(4108, id="the office that sets the job's end is made to rest"),
        pytest.param(8863, id="a moved office waits for a checkpoint that a hung one holds up"),
        pytest.param(394, id="two evaluations at once fill the budget"),
        pytest.param(1926, id="a batch closes short while its only office is moving"),
        pytest.param(3735, id="an overdue checkpoint stops everyone for one office"),
        pytest.param(76, id="an office is between two servers at a synchronous cut"),
        pytest.param(1976, id="an office stops reading just before its work is sent back"),
        pytest.param(3724, id="the data plan runs on while offices are between servers"),
        pytest.param(1269, id="a moved office waits for a commit that waits for a hung one"),
        pytest.param(6361, id="a stop waits for offices that score one at a time"),
        pytest.param(191, id="most offices finish within the first synchronous version"),
    ],
)
def test_a_race_that_needs_its_exact_timing(seed):
    assert simulate(draw(seed)).status.ending == "complete"


def test_a_server_that_holds_nothing_is_not_busy_at_a_cut():
    """It said `Busy` in the moment between a cut and its asking for the contributions."""
    job = make_job(train(mode="sync"), every_versions=5)
    assert not events(simulate(Scenario(job, offices(40, 40), 1, ())), "refuse")


def test_an_idle_tier_scores_its_checkpoint_while_one_office_sends_bad_tensors():
    """The others had finished on ruined weights, and the job waited for that office for ever."""
    faults = (Fault("poison", 1, 40, 0),)
    result = simulate(Scenario(make_job(train()), offices(60, 60, 60), 2, faults))
    waiting = [each["checkpoint"] for each in events(result, "commit") if each["time"] < 30]
    scored = [each["checkpoint"] for each in events(result, "evaluate") if each["time"] < 30]
    assert scored[-1] == waiting[-1] > 0


def test_a_score_is_not_set_against_one_on_text_that_the_office_has_since_changed():
    def scored(history, checkpoint, loss):
        scores = {"office": Sums(256 * loss, 256)}
        return history.with_scores(Candidate(checkpoint, scores=scores), 1)

    start = scored(History(), 0, 2.0)
    assert scored(start, 1, 3.0).diverged
    later = scored(start.without("office"), 1, 3.0)
    assert not later.diverged and later.befores == {}


def test_a_large_office_with_a_server_to_itself_gets_that_servers_share_of_each_version():
    """Its share was reckoned by its one client, so few of its trips were let forward at once."""
    job = make_job(train(batch=8, window=8))
    result = simulate(Scenario(job, offices(200, *[10] * 60, held_out=0, rtt=0.5), 4))
    times = [e["time"] for e in events(result, "apply") if e["client"] == "client-0"]
    assert times[-1] - times[0] < 1.5 * 200 / 8  # its window allows eight in two round trips
