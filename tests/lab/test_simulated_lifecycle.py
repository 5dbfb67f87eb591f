"""The life cycle keeps its promises through seeded stories, and a broken rule does not."""

import inspect
import textwrap
from collections import Counter

import pytest

from simulator.lifecycle.operator import Operator
from simulator.lifecycle.referee import Broken
from simulator.lifecycle.world import simulate
from splitlap.protocol.handover import hand_over
from splitlap.protocol.lifecycle import backups, commands, orders, recovery, retention, witness
from splitlap.protocol.lifecycle.progress import Progress
from splitlap.protocol.lifecycle.sources import Sources
from splitlap.protocol.lifecycle.state import Verdict
from splitlap.storage import rebuilding

# Each has a function, a piece of its source, what takes its place, and the seed to search from.
MUTATIONS = {
    "a replaced leader commits": (commands._led, "commit not in (base, stepped)", "False", 0),
    "a leader overwrites orders": (
        commands._led,
        "return stepped",
        "return replace(stepped, orders=lead.base.orders)",
        0,
    ),
    "an ending ignores new settings": (commands._is_overruled, "state.job != end.job", "False", 1),
    "an ending ignores a resume": (commands._is_overruled, "or is_withdrawn", "", 83),
    "a resume leaves the ending": (commands._ordered, "commit.resumed(at) if", "commit if", 2),
    "a hold is no order": (commands._resumed, "hold=serial", "hold=0", 3218),
    "a save drops the pinned": (commands._saved, "in pinned", "in ()", 2),
    "a merge forgets a stop": (orders.merged, "stop=max", "stop=min", 0),
    "a merge forgets an approval": (orders.merged, "approval=max", "approval=min", 5),
    "a merge forgets dismissals": (orders.merged, "serial > recall", "False", 3),
    "a server follows lost orders": (witness.is_behind, "lacks_order or", "", 11),
    "a server follows lost work": (witness.is_behind, "or commit.position < seen.position", "", 2),
    "earlier jobs have no witness": (witness.lacking, "for x in seen", "for x in ()", 211),
    "a recovery keeps old settings": (recovery._with_orders, "if latest and", "if False and", 11),
    "a recovery lifts a hold": (recovery._with_orders, "holds or orders.is_holding", "False", 32),
    "a recovery ignores reports": (recovery._copies_of, "return said +", "return", 13),
    "a try outranks saved work": (Progress.require_past, "if not any", "if False and any", 3043),
    "a step back has no number": (
        Progress.go_back,
        "max(PAST_ALL_DATES + serial, 1 + max(earlier))",
        "max(earlier)",
        4,
    ),
    "nothing is awaited": (retention.may_give_up, "commit.awaited", "()", 3429),
    "a dropped best is not lost": (Progress.leave_out_pruned, "in gone", "in ()", 2380),
    "histories go by numbers": (Sources.safe, "self.timeline_in(kept.reference)", "None", 719),
    "listed copies are deleted": (retention.may_delete, "in commit.checkpoints", "in ()", 0),
    "strays are deleted": (retention.may_delete, "*state.strays", "", 2),
    "a fork leaves no strays": (
        retention.left_on_server,
        "commit.descends_from(seen)",
        "True",
        1353,
    ),
    "an absence leaves none": (retention.left_on_server, "if was_away or", "if", 781),
    "a backup forgets a fork": (
        retention.left_in_backup,
        "not commit.descends_from(seen, kept.reference)",
        "False",
        2427,
    ),
    "a backup guesses the best": (backups.wanted, "commit.is_unjudged", "False", 819),
    "a backup lacks its start": (backups.require_start, "in missing or unreached", "in ()", 0),
    "a running job is approved": (commands._ordered, "commit.final is None or", "", 0),
    "a lost copy is deleted": (retention.may_delete, "commit.lost", "()", 1610),
    "a lost copy is not taken back": (retention.may_take_back, "in commit.lost", "in ()", 108),
    "only what is in sight strays": (retention.left_on_server, "listed.union", "set().union", 187),
    "a step back drops the verdict": (Progress.keep_verdict, "[commit, *known]", "()", 114),
    "no record is a good record": (
        Progress.keep_verdict,
        "is_unscored=True",
        "is_unscored=False",
        3606,
    ),
    "an unscored model is vouched for": (Verdict.vouches_for, "not self.is_unscored", "True", 1771),
    "a newcomer is voted out": (hand_over, "elif late and", "elif False and", 125),
    "a worse model than the base goes out": (
        hand_over,
        "bool(doubts.keys() - PASSING)",
        "False",
        0,
    ),
    "what a recovery left out goes": (
        retention.may_delete,
        "_was_left_out(copy, commit)",
        "0",
        2035,
    ),
    "a later turn is progress": (Sources.jobs, "commit.progress", "commit.recency", 4476),
    "two folders count apart": (orders.serial_after, "int(now)", "0", 314),
    "each folder has its clock": (
        Operator._next_serial,
        "self._registry.now()",
        "self._now()",
        436,
    ),
}
# `_was_left_out` does these rules' work too, unless release 0.3.0 made the recovery.
FOR_OLDER_RECORDS = {
    "a fork leaves no strays",
    "a lost copy is deleted",
    "only what is in sight strays",
}


def mutate(monkeypatch, function, old, new):
    source, scope = textwrap.dedent(inspect.getsource(function)), {}
    assert source.count(old) == 1
    exec(source.replace(old, new), function.__globals__, scope)
    monkeypatch.setattr(function, "__code__", scope[function.__name__].__code__)


def test_every_promise_holds_through_stories_that_reach_every_rule():
    counts = sum(map(simulate, range(300)), Counter())
    reached = {"stop", "resume", "dismiss", "approve", "moveon", "recoveries", "steps back"}
    assert reached | {"backups", "deletions", "losses", "arrive", "ended diverged"} <= counts.keys()


@pytest.mark.parametrize("name", MUTATIONS)
def test_breaking_a_rule_is_caught(monkeypatch, name):
    *mutation, first = MUTATIONS[name]
    if name in FOR_OLDER_RECORDS:
        monkeypatch.setattr(retention, "_was_left_out", lambda *_: False)
    with monkeypatch.context() as patch, pytest.raises(Broken):
        mutate(patch, *mutation)
        for seed in range(first, first + 5000):
            simulate(seed)
    assert simulate(seed)  # which holds with the rule as it is


@pytest.mark.parametrize("seed", [1616, 1932, 2035, 2706, 2785, 3211, 3306, 4476, 8426])
def test_saved_work_outlives_restores_that_meet_hidden_disks_or_old_leaders(seed):
    assert simulate(seed)


@pytest.mark.parametrize(
    ("seed", "mutation"),
    [
        (953, (Sources.listed, ".difference(commit.lost)", "")),
        (3155, (rebuilding._undo, "if each.commit.job in given_up)\n", ")\n")),
        (5094, (Progress._lost_again, " - back.spared", "")),
    ],
)
def test_a_recovery_keeps_a_best_that_was_lost_and_a_hold_that_it_restored(
    monkeypatch, seed, mutation
):
    assert simulate(seed, has_one_clock=True)
    mutate(monkeypatch, *mutation)
    with pytest.raises(Broken):
        simulate(seed, has_one_clock=True)
