"""A second server's copy holds an office that has gone, once the first server has died."""

from unittest.mock import Mock

import pytest
import test_crew
from test_crew import WEEK, versions, widened_pilot  # noqa: F401

from simulator.absences import WithSpares
from simulator.scenario import Fault
from splitlap.job import Job, Model
from splitlap.protocol.effects import Core
from splitlap.protocol.leader.core import Leader
from splitlap.protocol.ledger import Account, Record, Rereads
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.shard.admission import Budget, Costs
from splitlap.protocol.shard.anchors import Anchors
from splitlap.protocol.shard.core import Shard
from splitlap.protocol.shard.effects import Anchor
from splitlap.protocol.shard.kept import Kept, Sample
from splitlap.protocol.tier_messages import Anchored

JOB = Job(Model("unused"))


def sample(steps=5):
    return Sample(("text", 0), [Anchor(b"1", b"") for _ in range(8)], steps=steps)


@pytest.mark.parametrize("down_for", [1, WEEK])
@pytest.mark.parametrize("server", [0, 1, 2, 3])
def test_a_pilot_that_never_returns_is_held_after_any_one_death(
    monkeypatch,
    versions,  # noqa: F811
    server,
    down_for,
):
    monkeypatch.setattr(test_crew, "World", WithSpares)
    faults = Fault("crash", 50, WEEK), Fault("crash_server", 52, down_for, server)
    status = widened_pilot([20, 60, 1], *faults, servers=4, grace_seconds=WEEK)
    assert (status.ending, status.is_doubted) == ("complete", False)
    assert all("client-0" in each.held for each in versions() if "client-1" in each.trained)


def test_a_generation_forgets_targets_of_weights_later_than_its_own():
    held = Sample(("text", 0), [Anchor(b"1", b"", b"ruined")], version=9)
    record = Record(version=4, accounts={"a": Account("text", 9)})
    Shard(JOB, Costs(1, 1, 1, 1, 1), 2, record, b"", {}, Kept({"a": held}))
    assert held.anchors == [Anchor(b"1", b"")]


def test_only_spares_of_all_that_an_office_has_taught_stand_by():
    kept = Kept()
    for office in "abc":
        kept.take_spare("giver", office, sample(), 99)
    current, later = (Account("text", 9, Ranges.below(steps)) for steps in (5, 6))
    kept.follow({"a": current, "b": later, "c": Account("text", 9, rereads=Rereads(("x",)))})
    assert kept.standing_by == kept.spares.keys() == {"a"}
    kept.keep_only(())
    assert not (kept.spares or kept.standing_by)


def test_a_spare_goes_with_its_original_but_not_with_its_givers_restart():
    kept, stamp = Kept(), sample().stamp
    kept.take_spare("giver", "a", sample(), 99)
    assert kept.answer("giver", {"a": stamp, "b": stamp}) == ["b"]
    assert not kept.answer("restarted", {}) and "a" in kept.spares
    assert not kept.answer("giver", {}) and not kept.spares


def test_spares_count_in_the_budget_and_give_way_to_as_many_of_a_servers_own():
    anchors = Anchors(Core(), Budget(61), Costs(1, 1, 1, 1, 1), JOB, Mock(), kept := Kept())
    kept.take_spare("giver", "a", sample(), 99)
    kept.inherit("b", sample(), 99)
    anchors.advance(0)
    assert (anchors.budget.held, len(kept)) == (15, 8)
    assert len(kept.spares["a"].sample.anchors) == 7
    assert not kept.answer("giver", {"a": sample().stamp})


@pytest.mark.parametrize(("room", "own", "spare"), [(30, 3, 2), (12, 1, 1), (6, 1, 0)])
def test_a_full_server_shares_its_room_between_its_own_offices_and_spares(room, own, spare):
    anchors = Anchors(
        Core(), Budget(4 * room + 1), Costs(1, 1, 1, 1, 1), JOB, Mock(), kept := Kept()
    )
    for office in "abcdef":
        kept.inherit(office, sample(), 99)
        kept.take_spare("giver", office.upper(), sample(), 99)
        anchors.advance(0)
    assert [len(each.anchors) for each in kept.copies()] == [own] * 6 + [spare] * 6
    assert anchors.budget.held == room


def test_a_third_copy_goes_unless_it_is_newer():
    kept = Kept()
    for office, steps in zip("abc", (5, 6, 5), strict=True):
        kept.take_spare("restarted since", office, sample(steps), 99)
    kept.release(dict.fromkeys("ab", sample(5).stamp))
    assert kept.spares.keys() == {"b", "c"}


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("inherited", ["", "a"])
def test_any_servers_own_anchors_come_before_a_spare(order, inherited):
    anchoring, office = Leader(JOB, 1, Record(), 1, ["x", "y"], "", 0).anchoring, frozenset("a")
    own, spare = Anchored(office, "", frozenset(inherited)), Anchored(frozenset(), spares=office)
    for report in [("x", own), ("y", spare)][::order]:
        anchoring.take(*report)
    assert anchoring.holders == {"a": "x"}
