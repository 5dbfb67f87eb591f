"""Survivors keep their work: quick seeds, what rolls back, and each rule broken in turn."""

from random import Random

import pytest
from msgspec.structs import replace
from test_failover import JOB, members, run, times, world_of

from simulator.deaths import simulate_deaths
from simulator.referee import Violation
from simulator.scenario import Fault, OfficeSpec, Scenario, make_job
from simulator.world import World
from splitlap.job import Train
from splitlap.operator.audit import audit_events
from splitlap.protocol import failover_messages as f
from splitlap.protocol import generation, salvage
from splitlap.protocol.generation import Failover
from splitlap.protocol.leader.core import Leader
from splitlap.protocol.leader.evaluator import Evaluator
from splitlap.protocol.leader.merge_ledger import MergeLedger
from splitlap.protocol.ledger import Account, Record
from splitlap.protocol.messages import Evaluate
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.salvage import Gatherings, Unsaved
from splitlap.protocol.shard.scoring import Scoring
from splitlap.protocol.tier_messages import Close, Copied, Merged
from splitlap.protocol.turns import Turns


def a_ledger_is_taken_before_its_step(self, merged, real=Unsaved.told):
    self._accounts.update(merged.accounts)
    return real(self, merged)


def weights_are_taken_before_their_ledger(self, tensors, missed, real=Unsaved.stepped):
    ready, self.tensors = real(self, tensors, missed), tensors
    return ready


def any_generation_is_offered(self, origin, *more, real=Unsaved.record):
    return real(self, self.origin, *more)


def a_release_counts_after_the_close(self, server, accounts):
    if self._closing:
        self._closing.accounts.update(accounts)


def a_release_is_overlooked(self, merged, accounts, real=MergeLedger.close):
    self._told = {name: accounts[name] for name in self._told}
    real(self, merged, accounts)


def only_cuts_gather(self, close, real=Gatherings.close):
    self._pays_until = 0
    return real(self, replace(close, versions_to_come=0))


def one_copy_will_do(self, real=Failover._replicate):
    real(self)
    if self._uncopied and self.replication.holders:
        self.emit(f.Replicated(tuple(self.replication.holders)))
        self.replication.end()


def no_salvage_waits_for_its_commit(*given, real=salvage.choose):
    chosen = real(*given)
    return chosen and replace(chosen, is_planned=True)


MUTATIONS = {
    "nothing is kept": (generation, "choose", lambda *_: None, "rolled back"),
    "an early ledger": (Unsaved, "told", a_ledger_is_taken_before_its_step, "is wrong about"),
    "early weights": (Unsaved, "stepped", weights_are_taken_before_their_ledger, "is wrong about"),
    "any generation": (Unsaved, "record", any_generation_is_offered, "saved"),
    "a late release": (MergeLedger, "note", a_release_counts_after_the_close, "is wrong about"),
    "no release": (MergeLedger, "close", a_release_is_overlooked, "is wrong about"),
    "one copy": (Failover, "_replicate", one_copy_will_do, "copies"),
    "no commit": (generation, "choose", no_salvage_waits_for_its_commit, "unsaved work after"),
    "offices first": (Leader, "_is_salvaging", False, "unsaved work after"),
    "any moments": (salvage, "_may_miss", lambda *_: True, "moments miss"),
    "no gathering": (Gatherings, "close", only_cuts_gather, "rolled back"),
}


@pytest.mark.parametrize("first", [0, 10])
def test_deaths_break_no_promise_and_cost_at_most_a_merge(first):
    for seed in range(first, first + 10):
        result = simulate_deaths(seed)
        records = [each.record for each in result.referee.committed.values()]
        assert not audit_events(result.events, result.referee.scenario.job, records).violations


@pytest.mark.parametrize("mutation", MUTATIONS)
def test_the_simulator_notices(mutation, monkeypatch):
    *change, evidence = MUTATIONS[mutation]
    monkeypatch.setattr(*change)

    def violation(seed):
        try:
            simulate_deaths(seed)
        except Violation as error:
            return str(error)
        return ""

    assert any(evidence in violation(seed) for seed in [*range(0, 24, 4), *range(1, 2000, 4)])


def offer(version, digest="a", servers=4, rounding=""):
    return f.Offer(version, digest, None, servers, rounding=rounding)


@pytest.mark.parametrize(
    ("offers", "version", "holders"),
    [
        ([offer(8), offer(8), offer(6), offer(6)], 8, "ab"),
        ([offer(8), offer(6), offer(6)], 6, "bc"),
        ([offer(8), offer(8, rounding="other"), offer(8), None], 8, "ac"),
        ([offer(6), offer(6), None, None, offer(8), offer(8)], 6, "ab"),  # e and f are no members
        ([offer(8), offer(6), None], None, ""),
        ([offer(8, servers=1)], 8, "a"),
        ([offer(8), offer(8), offer(8, "b")], None, ""),
        ([offer(8), offer(8, "b"), offer(6), offer(6)], None, ""),
        ([offer(8), offer(8), f.Veto()], None, ""),
    ],
)
def test_the_newest_merge_that_two_agree_on_is_kept_unless_any_has_a_doubt(
    offers, version, holders
):
    chosen = salvage.choose(dict(zip("abcdef", offers, strict=False)), "abcd", set())
    assert (chosen and chosen.offer.version) == version
    assert not chosen or chosen.holders == tuple(holders)


def with_unsaved_work(world):
    tier = run(world, 20).tier.generation.members.values()
    while any(each.unsaved.merged.is_barrier for each in tier):
        world.clock.step()
    return world


@pytest.mark.parametrize(("unbroken", "is_planned"), [("abc", True), ("ab", False)])
def test_a_salvage_is_planned_only_if_no_member_has_failed_since(unbroken, is_planned):
    last = replace(offer(8), last_of=tuple("abc"))
    assert salvage.choose({"a": last, "b": last}, "ab", set(unbroken)).is_planned == is_planned


@pytest.mark.parametrize(("servers", "rollbacks"), [(3, 1), (4, 0)])
@pytest.mark.parametrize("rank", [0, 1])
def test_too_few_survivors_for_three_copies_roll_back_at_once(servers, rollbacks, rank):
    world = with_unsaved_work(world_of(servers))
    died_at = world.clock.now
    world.tier.crash(members(world)[rank], 100)
    run(world, died_at + 10)
    assert max(times(world, "resume") + times(world, "commit", salvaged=True)) < died_at + 2
    assert world.tier.rollbacks == rollbacks


@pytest.mark.parametrize(("fault", "seconds"), [("fill_disk", 2), ("busy_disk", 8)])
def test_survivors_whose_disks_fail_roll_back_and_train_on(fault, seconds):
    world = with_unsaved_work(world_of(4))
    died_at = world.clock.now
    getattr(world.tier, fault)(members(world)[2], 100)
    world.tier.crash(members(world)[1], 100)
    assert times(run(world, 40), "resume", rollback=True)[-1] < died_at + seconds
    assert world.tier.rollbacks == world.tier.failures == 1


def test_a_late_copy_of_a_salvage_is_no_copy_of_the_checkpoint_that_took_its_number():
    world = with_unsaved_work(world_of(4))
    number, slow = world.referee.newest.record.number + 1, members(world)[2]
    world.tier.busy_disk(slow, 15)
    world.tier.crash(members(world)[1], 100)
    taken = run(world, 45).referee.committed[number].record
    assert taken.generation == 3 and (number, 3) in world.tier.machines[slow].disk


def test_a_salvages_answer_that_comes_after_it_was_given_up_is_not_counted(monkeypatch):
    world, begun, replicate = with_unsaved_work(world_of(4)), [], Failover.replicate
    number, slow = world.referee.newest.record.number + 1, members(world)[2]

    def with_late_answers(rules, checkpoint, now):
        is_next = world.tier.rollbacks and checkpoint == number
        for step in ("answer", "begin", "answer") if is_next else ("begin",):
            if step == "begin":
                replicate(rules, checkpoint, now)
            else:
                rules.heard(slow, f.Stored(number), now)
                begun.append(list(rules.replication.holders))

    monkeypatch.setattr(Failover, "replicate", with_late_answers)
    world.tier.busy_disk(slow, 15)
    world.tier.crash(members(world)[1], 100)
    taken = run(world, 45).referee.committed[number].record
    assert len(begun) == 2 and slow not in begun[0] + begun[1]
    assert taken.generation == 3 and (number, 3) in world.tier.machines[slow].disk


def test_slow_disks_are_awaited_for_as_long_as_the_work_would_take_again():
    offices = tuple(OfficeSpec(f"client-{n}", 10**4, 0, rtt=0.5) for n in range(4))
    world = run(World(Scenario(make_job(JOB.train, every_seconds=100), offices, 4)), 60)
    world.tier.busy_disk(members(world)[2], 20)
    world.tier.crash(members(world)[1], 100)
    assert times(run(world, 90), "resume", generation=2) and not world.tier.rollbacks


def test_survivors_keep_their_work_while_the_start_is_scored_and_the_start_gets_its_score():
    """Whether the third of these slow offices is in the first scoring depends on the seed."""
    seconds = [until_three_have_scored_the_start(seed) for seed in range(8)]
    assert min(seconds) <= 60 and max(seconds) < 120


def test_after_a_death_three_slow_offices_have_scored_the_start_within_a_minute():
    assert until_three_have_scored_the_start(seed=0) <= 60


def until_three_have_scored_the_start(seed):
    scorers = tuple(OfficeSpec(f"client-{n}", 10**4, 1, rtt=8 if n else 0.1) for n in range(4))
    world = run(World(Scenario(JOB, scorers, 4, seed=seed)), 8)
    assert times(world, "share") and not times(world, "commit") + times(world, "evaluate")
    world.tier.crash(members(world)[1], 100)
    assert len(members(run(world, 30))) == 3
    assert not world.tier.rollbacks and times(world, "commit", salvaged=True)
    leader = run(world, 30).tier.generation.leader
    while len(leader.history.befores) <= 2 and world.clock.now < 120:
        run(world, world.clock.now + 1)
    assert times(world, "evaluate", checkpoint=0) == times(world, "evaluate")[:1]
    assert times(world, "evaluate")[0] <= 60
    assert leader.history.began_untrained and len(leader.history.befores) > 2
    return world.clock.now


def test_survivors_keep_their_work_while_a_scored_start_awaits_its_offices(monkeypatch):
    monkeypatch.setattr(Evaluator, "note_time", lambda *_: None)  # so a scoring is always due
    scorers = tuple(OfficeSpec(f"client-{n}", 10**4, 1, rtt=0.1) for n in range(4))
    away = Fault("crash", 1, 200, target=0)
    world = World(Scenario(make_job(JOB.train, every_seconds=50), scorers, 5, (away,)))
    while len(times(world, "evaluate")) < 2:
        world.clock.step()
    for server in members(run(world, world.clock.now + 1)):
        world.tier.crash(server, 1)
    while not times(world, "share", generation=world.referee.newest.record.generation + 1):
        world.clock.step()
    leader, rollbacks = run(world, world.clock.now + 3).tier.generation.leader, world.tier.rollbacks
    assert leader.evaluator.is_at_scored_start and leader.evaluator.is_owed
    best = leader.history.best_checkpoint
    world.tier.crash(members(world)[1], 100)
    history = run(world, world.clock.now + 20).tier.generation.leader.history
    assert world.tier.rollbacks == rollbacks and times(world, "commit", salvaged=True)
    assert history.latest_checkpoint > best > 0 and history.judged >= best


def test_a_salvage_outlasts_deaths_that_come_before_its_commit():
    world = with_unsaved_work(world_of(6))
    saved, versions = world.referee.newest, []
    for _ in range(3):
        lost = world.tier.generation
        world.tier.crash(members(world)[1], 100)
        while world.tier.generation is lost or not world.tier.generation.is_running:
            world.clock.step()
        versions.append(world.tier.generation.begins_from.record.version)
    assert world.referee.newest is saved and saved.record.version < versions[0] == versions[-1]
    salvaged = run(world, world.clock.now + 5).referee.committed[saved.record.number + 1]
    assert salvaged.record.version == versions[0] and not world.tier.rollbacks


def test_offices_need_only_the_news_of_a_salvage():
    world = with_unsaved_work(world_of(4))
    world.tier.crash(members(world)[1], 100)
    events = run(world, world.clock.now + 4).referee.events
    blocks = [x for own in events.values() for x in own if x["event"] == "adopt"]
    assert [x for x in blocks if (x["generation"], x["made_in"]) == (2, 1) and not x["whole"]]


def test_offices_score_a_salvage_on_the_block_that_they_have(monkeypatch):
    monkeypatch.setattr(Evaluator, "note_time", lambda *_: None)  # so a scoring is always due
    sent, ask = [], Scoring._ask
    offices = tuple(OfficeSpec(f"client-{n}", 10**4, 1, rtt=0.5) for n in range(4))
    world = with_unsaved_work(World(Scenario(JOB, offices, 6)))
    monkeypatch.setattr(Scoring, "_ask", lambda *given: (sent.append(given[2]), ask(*given)))
    homes = world.tier.generation.leader.directory.owners.values()
    world.tier.crash(next(x for x in members(world) if x not in homes), 100)  # so all come at once
    assert times(run(world, world.clock.now + 5), "commit", salvaged=True)
    orders = [each for each in sent if isinstance(each, Evaluate)]
    assert orders and not orders[0].payload


def large_job(servers=4):
    offices = tuple(OfficeSpec(f"client-{n}", 10**5, 0, rtt=0.2) for n in range(8))
    job = make_job(replace(JOB.train, batch=16, max_lag=2), every_seconds=200)
    return World(Scenario(job, offices, servers, block_bytes=4 * 10**8, server_compute=0.3))


def test_a_large_job_takes_a_server_back_without_a_save_or_a_fetch_in_the_way():
    world = run(large_job(), 60)
    world.tier.crash(members(world)[1], 40)
    run(world, 200)
    assert len(members(world)) == 4 and world.tier.failures == 1
    assert world.referee.counts["hand on"] == 1
    drained_at = max(at for at in times(world, "accept", generation=2))
    assert min(times(world, "accept", generation=3)) - drained_at < 12
    assert not times(world, "replay", generation=3)  # so nothing was undone


@pytest.mark.parametrize("has_begun", [False, True])
def test_a_crash_beside_a_planned_salvage_has_that_committed_before_any_work(has_begun):
    world = run(large_job(5), 60)
    world.tier.crash(members(world)[1], 40)
    while not world.tier.generation.has_handed_on:
        world.clock.step()
    handing, victim = world.tier.generation, members(world)[1]
    while has_begun and (world.tier.generation is handing or not world.tier.generation.is_running):
        world.clock.step()
    world.tier.crash(victim, 100)
    salvaged = [
        x["version"] for x in run(world, 170).referee.events[handing.name] if "salvaged" in x
    ]
    assert salvaged[-1] == handing.leader.version and not world.tier.rollbacks


def test_the_two_that_are_left_of_three_take_the_third_back_and_undo_nothing():
    world = run(large_job(3), 60)
    world.tier.crash(members(world)[1], 40)
    assert len(members(run(world, 220))) == 3 and world.tier.failures == 1


def test_a_large_job_regroups_by_a_checkpoint_if_its_members_cannot_offer_their_merge(monkeypatch):
    world = run(large_job(), 60)
    world.tier.crash(members(world)[1], 40)
    run(world, 95)
    monkeypatch.setattr(Unsaved, "_may_go_on", False)
    run(world, 200)
    assert len(members(world)) == 4 and world.tier.failures == 1
    assert not world.referee.counts["hand on"]


def merge(number, lines=b"", **fields):
    taught = Account("", 9, Ranges.below(number), Ranges.below(number))
    merged = Merged(number, number, 0, 0, False, True, 0, None, {"a": taught, "b": taught})
    return replace(merged, lines={"server": lines}, **fields)


def record_after(*events):
    unsaved = Unsaved((1,), 4, Record())
    for merged in events:
        if merged == "committed":
            unsaved.committed()
        else:
            unsaved.told(merged), unsaved.stepped("tensors")
    return unsaved.record((1,), Record())


def test_no_merge_is_offered_that_the_leader_could_not_have_cut():
    assert record_after(merge(1)) and not record_after(merge(1), merge(2, may_save=False))


def test_a_ruin_that_the_leader_has_seen_is_not_salvaged():
    leader = run(world_of(4), 20).tier.generation.leader
    assert leader._merged(False).may_save
    leader.evaluator.loss_rose = True
    assert not leader._merged(False).may_save


def test_a_salvage_after_a_turn_is_in_doubt_until_the_others_have_taught_again():
    turns = {"a": Turns(alone=2, last_mended_at=3)}
    salvaged = record_after(merge(1, turns=turns), merge(2))
    leader = Leader(JOB, 2, Record(), 1, ["server"], "model", 0, salvage=salvaged)
    leader.set_roster(frozenset("ab"))
    leader.from_shard("server", Copied(""), 0)
    record = leader.open.record
    assert record.turns == turns and record.handover(record.history).is_doubted


def test_nothing_is_offered_without_its_log_lines_until_a_later_cut_is_committed():
    flood = merge(2, bytes(salvage.MOST_LINE_BYTES + 1))
    assert not record_after(merge(1, is_barrier=True), flood, "committed", merge(3))
    assert record_after(merge(1), flood, merge(3, is_barrier=True), "committed", merge(4))


@pytest.mark.parametrize("seed", range(20))
def test_however_often_servers_die_the_moments_miss_at_most_one_version_in_eight(seed):
    draw, start, seen = Random(seed), Record(), 0  # versions, by the moments in `start`
    every, life, versions = draw.choice([1, 6]), draw.choice([8, 200]), draw.choice([150, 3000])
    train = Train(optimizer=draw.choice(["soap", "adam"]))
    overstated = draw.choice([0, 1, 4])  # the leader's forecast
    while start.version < versions:
        unsaved, gathered = Unsaved((1,), 4, start), seen
        gatherings = Gatherings(train, start, 4)
        for count in range(1, every + draw.randint(1, life)):
            to_come = overstated * max(0, versions - start.version - count)
            close = Close(1, 0, count % every == 0, None, versions_to_come=to_come)
            if keeping := gatherings.close(close):
                gathered = seen + count if keeping.gathers else gathered
                unsaved.told(merge(start.version + count))
                unsaved.stepped("tensors", keeping.missed_versions)
        start, seen = unsaved.record((1,), start), gathered
        assert 8 * (start.version - seen) <= max(start.version, versions if overstated else 0)
    assert 8 * seen >= 7 * start.version


@pytest.mark.parametrize(("versions", "most"), [(5000, 0), (200, 20)])
def test_a_long_job_gathers_only_at_its_cuts_though_every_merge_can_be_saved(versions, most):
    rule, between = Gatherings(Train(optimizer="soap"), Record(), 4), []
    for version in range(1, versions + 1):
        cut = None if version % 100 else version // 100
        keeping = rule.close(Close(1, 0, True, cut, versions_to_come=versions - version))
        assert keeping.may_exchange and keeping.missed_versions is not None
        assert keeping.gathers or not cut
        assert most or not keeping.awaits_moments  # which would take most of a save
        between.append(keeping.gathers and not cut)
    assert sum(between) <= most


def test_under_an_older_leader_a_large_job_exchanges_nothing_for_a_salvage():
    rule = Gatherings(Train(optimizer="soap"), Record(), 4, pays_until=0)
    assert rule.close(Close(1, 0, True, None)) == (False, False, None, False)
