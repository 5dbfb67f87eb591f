"""Survivors keep their work: quick seeds, what rolls back, and each rule broken in turn."""

import pytest
from test_failover import members, run, times, world_of

from splitlap.lab.simulator.deaths import simulate_deaths
from splitlap.lab.simulator.referee import Violation
from splitlap.operator.audit import audit_events
from splitlap.protocol import failover_messages as f
from splitlap.protocol import generation, salvage
from splitlap.protocol.generation import Failover
from splitlap.protocol.leader.merge_ledger import MergeLedger
from splitlap.protocol.lifecycle.state import Reference
from splitlap.protocol.replication import Replication
from splitlap.protocol.salvage import Unsaved


def a_ledger_is_taken_before_its_step(self, merged, real=Unsaved.told):
    self._accounts.update(merged.accounts)
    real(self, merged)


def weights_are_taken_before_their_ledger(self, tensors, real=Unsaved.stepped):
    real(self, tensors)
    self.tensors = tensors


def any_generation_is_offered(self, origin, *more, real=Unsaved.record):
    return real(self, self.origin, *more)


def a_release_counts_after_the_close(self, server, accounts):
    if self._closing:
        self._closing.accounts.update(accounts)


def a_release_is_overlooked(self, version, merges, accounts, *more, real=MergeLedger.close):
    self._told = {name: accounts[name] for name in self._told}
    real(self, version, merges, accounts, *more)


def one_copy_will_do(self, real=Failover._salvage):
    if self.replication.holders:
        self._open(tuple(self.replication.holders))
    else:
        real(self)


MUTATIONS = {
    "nothing is kept": (generation, "choose", lambda offers: None, "rolled back"),
    "an early ledger": (Unsaved, "told", a_ledger_is_taken_before_its_step, "is wrong about"),
    "early weights": (Unsaved, "stepped", weights_are_taken_before_their_ledger, "is wrong about"),
    "any generation": (Unsaved, "record", any_generation_is_offered, "saved"),
    "a late release": (MergeLedger, "note", a_release_counts_after_the_close, "is wrong about"),
    "no release": (MergeLedger, "close", a_release_is_overlooked, "is wrong about"),
    "one copy": (Failover, "_salvage", one_copy_will_do, "copies"),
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

    assert any(evidence in violation(seed) for seed in range(400))


def offer(version, digest="a", servers=4):
    return f.Offer(version, digest, Reference(1, 1, "0" * 64), servers)


@pytest.mark.parametrize(
    ("offers", "version"),
    [
        ([offer(8), offer(8), offer(6), offer(6)], 8),
        ([offer(8), offer(6), offer(6)], 6),
        ([offer(8), offer(6), None], None),
        ([offer(8, servers=1)], 8),
        ([offer(8), offer(8), offer(8, "b")], None),
        ([offer(8), offer(8, "b"), offer(6), offer(6)], None),
        ([offer(8), offer(8), f.Veto()], None),
    ],
)
def test_the_newest_merge_that_two_agree_on_is_kept_unless_any_has_a_doubt(offers, version):
    chosen = salvage.choose(offers)
    assert (chosen and chosen.version) == version


@pytest.mark.parametrize(("servers", "rollbacks"), [(3, 1), (4, 0)])
@pytest.mark.parametrize("rank", [0, 1])
def test_too_few_survivors_for_three_copies_roll_back_at_once(servers, rollbacks, rank):
    world = run(world_of(servers), 20)
    world.tier.crash(members(world)[rank], 100)
    assert times(run(world, 30), "resume", generation=2)[-1] < 22
    assert world.tier.rollbacks == rollbacks


@pytest.mark.parametrize(("fault", "seconds"), [("fill_disk", 2), ("busy_disk", 8)])
def test_survivors_whose_disks_fail_roll_back_and_train_on(fault, seconds):
    world = run(world_of(4), 20)
    getattr(world.tier, fault)(members(world)[2], 100)
    world.tier.crash(members(world)[1], 100)
    assert times(run(world, 40), "resume", generation=2)[-1] < 20 + seconds
    assert world.tier.rollbacks == 1


def test_a_late_copy_of_a_salvage_is_no_copy_of_the_checkpoint_that_took_its_number():
    rules = run(world_of(4), 4).tier.generation.host.rules
    rules.replication = Replication()
    rules.replicate(7, 4)
    asked = [each.server for each in rules.poll(4) if isinstance(each, f.AskToStore)]
    rules.heard(asked[0], f.Stored(7, is_salvage=True), 4)
    rules.heard(asked[1], f.Stored(7), 4)
    assert rules.replication.holders == asked[1:2]
