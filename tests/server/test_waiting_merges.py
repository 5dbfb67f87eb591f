"""When a merge waits for more, and what the audit sees of each step's weight and age."""

from dataclasses import replace
from random import Random
from types import SimpleNamespace

import pytest
import torch
from tier_helpers import on_tier

from splitlap.job import Job, Model, OwnCut, Train, Wire
from splitlap.learning.layout import Layout
from splitlap.learning.rare_steps import AGE, RareSteps
from splitlap.learning.step_size import step_size
from splitlap.operator.audit.checks import audit_events
from splitlap.protocol.leader.batching import Batching
from splitlap.protocol.tier_messages import Tally
from splitlap.server.checksums import step_event
from splitlap.server.collective import Collective
from splitlap.server.replica import Merging, Replica
from splitlap.server.shared_block import holds_sum

NAMES = tuple(f"layers.{layer}.up.lora_{factor}.weight" for layer in (0, 1) for factor in "AB")
LAYOUT = Layout(NAMES, ((4, 1024), (16, 4)) * 2)
BATCH, LENGTH = 12, 128  # A needs about 43 such merges


def job_with(bound=10, **model):
    model = Model("unused", client_layers=2, lora_rank=4, **{"learns_a": True} | model)
    return Job(model, train=Train(max_staleness=bound, sequence_length=LENGTH), wire=Wire("fp32"))


def shared(job, collective=None, state=None, layout=LAYOUT):
    collective = collective or Collective.alone("cpu")
    return Replica(layout, job, collective, torch.zeros(layout.size), state, shared_width=64)


def merge(replica, merging, count=BATCH, layers=None):
    before = replica.weights
    replica.accumulate(torch.randn(len(before)), count * LENGTH, count, layers=layers)
    return replica.step(BATCH, 0, merging=merging) - before


@pytest.mark.parametrize("bound", [0, 3, 10])
def test_no_gradient_of_a_is_applied_more_than_k_steps_late_or_left_out(bound):
    draw = Random(bound)
    ages = [[draw.randint(0, bound // 2) for _ in range(2)] for _ in range(100)]

    def work(collective):
        replica, rank = shared(job_with(bound), collective), collective.rank
        changes = [merge(replica, Merging(each[rank]), BATCH // 2) for each in ages]
        assert not replica._optimizer.rare.drops
        return changes

    (changes, others), waiting, covered = on_tier(2, work), [], []
    assert all(map(torch.equal, changes, others))
    for both, change in zip(ages, changes, strict=True):
        waiting.append(max(both))
        if LAYOUT.views(change)[NAMES[2]].any():
            assert max(waiting) <= bound
            covered.append(len(waiting) * BATCH * LENGTH)
            waiting = []
        waiting = [age + bool(change.any()) for age in waiting]
    assert len(covered) == 2 and min(covered) >= job_with().tokens_to_hide(1024)
    assert sum(bool(each.any()) for each in changes) >= 2 * max(1, bound - bound // 2)


def test_the_last_merge_steps_b_and_reports_a_sum_that_this_makes_too_old():
    replica = shared(job_with(0))
    assert not merge(replica, Merging()).any()
    change = LAYOUT.views(merge(replica, Merging(is_last=True)))
    assert change[NAMES[3]].any() and not change[NAMES[2]].any() and replica.made.dropped


@pytest.mark.parametrize("bound", [0, 3, 10])
def test_stops_drop_no_gradient_of_a(bound):
    batching = Batching(["s"])
    batching.tallies["s"] = Tally()
    assert [batching.holding(True, is_over) for is_over in (False, True)] == ["idle", "last"]
    job, ages = job_with(bound), []
    replica = shared(job)
    for _ in range(50):
        merge(replica := shared(job, state=replica.optimizer_state()), Merging(is_idle=True))
        assert not replica.made.dropped
        ages += [replica.made.age] * (replica.made.age is not None)
    assert len(ages) == 1 and ages[0] <= bound


@pytest.mark.parametrize("bound", [0, 1, 3])
@pytest.mark.parametrize("last_count", [BATCH, 0])
def test_a_job_that_ends_has_every_gradient_of_a_in_its_weights(bound, last_count):
    replica, stepped = shared(job := job_with(bound)), 0
    for _ in range(45):
        merge(replica, Merging())
        is_owed = replica.owes_step or last_count
        ending = shared(job, state=replica.optimizer_state())
        change = LAYOUT.views(merge(ending, Merging(is_last=True, steps_all=True), last_count))
        assert change[NAMES[2]].any() == bool(is_owed) and not ending.made.dropped
        assert not holds_sum(SimpleNamespace(client_optimizer=ending.optimizer_state()))
        assert ending.made.weight or not last_count
        stepped += bool(is_owed)
    assert stepped > 40


@pytest.mark.parametrize(("bound", "drops"), [(0, 1), (3, 1), (8, 0)])
def test_a_resume_with_a_lower_k_drops_and_reports_a_sum_that_is_too_old_for_it(bound, drops):
    earlier, made = shared(job_with(10)), []
    while earlier._optimizer.rare.age < 5:
        merge(earlier, Merging())
    replica = shared(job_with(bound), state=earlier.optimizer_state())
    for _ in range(50):
        merge(replica, Merging())
        made.append(replica.made)
    assert max(each.age for each in made if each.age is not None) <= bound
    assert sum(each.dropped for each in made) == drops


def test_a_sum_of_unknown_age_from_an_earlier_release_is_dropped():
    merge(earlier := shared(job_with()), Merging())
    while not earlier._optimizer.rare.age:
        merge(earlier, Merging())
    state = {key: tensor for key, tensor in earlier.optimizer_state().items() if key != AGE}
    merge(replica := shared(job_with(), state=state), Merging())
    assert replica.made.dropped


ONLY_B = Layout(NAMES[1::2], LAYOUT.shapes[1::2])


@pytest.mark.parametrize(("contributors", "others", "waits"), [(1, 7, 1), (4, 4, 0), (2, 0, 0)])
def test_a_cut_with_too_few_offices_leaves_its_sum_for_the_next_merge(contributors, others, waits):
    batching, replica = Batching(["s"]), shared(job_with(learns_a=False), layout=ONLY_B)
    batching.tallies["s"] = Tally(contributors=contributors, could_contribute=others)
    assert merge(replica, Merging(is_unmixed=batching.holding(False) == "unmixed")).any() != waits
    assert merge(replica, Merging(), count=0).any() == waits


@pytest.mark.parametrize(("second", "is_mixed"), [("bc", False), ("cd", True)])
def test_an_office_that_has_moved_counts_once_towards_a_merges_four(second, is_mixed):
    batching = Batching(["s", "t"])
    for server, names in ("s", "ab"), ("t", second):
        few = frozenset(names)
        batching.tallies[server] = Tally(contributors=2, could_contribute=3, few_contributors=few)
    assert batching.has_mixed_merge() == is_mixed


def test_no_layer_steps_on_too_few_micro_batches_when_offices_have_their_own_cuts():
    replica = shared(job_with(learns_a=False, cuts=(OwnCut("small", 1, 4),)), layout=ONLY_B)
    layers = torch.tensor([[BATCH * LENGTH, BATCH], [2 * LENGTH, 2]])
    assert [bool(merge(replica, Merging(), layers=layers).any()) for _ in "12"] == [False, True]


@pytest.mark.parametrize("counts", [(BATCH, BATCH), (BATCH, 2), (2, 2), (0, 2)])
def test_a_sum_that_an_earlier_release_saved_is_stepped_by_the_next_checkpoint(counts):
    earlier = shared(job := job_with(0, cuts=(OwnCut("small", 1, 4),)))
    merge(earlier, Merging(), counts[0], torch.tensor([[x * LENGTH, x] for x in counts]))
    assert holds_sum(SimpleNamespace(client_optimizer=earlier.optimizer_state()))
    replica = shared(job, state=earlier.optimizer_state())
    assert merge(replica, Merging(steps_all=True), 0).any() and not replica.owes_step


def audited(replica, side, counts):
    lines = []
    for number, count in enumerate(counts):
        replica.accumulate(torch.zeros(LAYOUT.size), count * LENGTH, count)
        replica.step(BATCH, 0, merging=Merging() if side == "client" else None)
        fields = step_event(b"", side, number, [], replica.summed) | replica.made._asdict()
        lines.append({"event": "step", "generation": 1, "servers": 1, **fields})
        lines[-1] |= replica.factors.logged()
    resume = {"event": "resume", "generation": 1, "checkpoint": 0, "version": 0, "merges": 0}
    return audit_events({"server": [resume, *lines]}, job_with()).broken


@pytest.mark.parametrize("is_faulty", [False, True])
def test_the_audit_sees_a_step_of_a_on_gradients_that_are_too_old(monkeypatch, is_faulty):
    if is_faulty:
        monkeypatch.setattr(RareSteps, "keeps_pace", lambda *_: True)
        monkeypatch.setattr(RareSteps, "_drop", lambda _: None)
    assert audited(shared(job_with()), "client", [BATCH] * 50) == {*["fresh"] * is_faulty}


@pytest.mark.parametrize("is_faulty", [False, True])
def test_the_audit_sees_a_long_version_that_steps_as_if_it_had_one_batch(monkeypatch, is_faulty):
    def capped(job, sums, *more):
        step, factors = step_size(job, sums, *more)
        return replace(step, rate=step.rate / max(1, sums.batches)), factors

    if is_faulty:
        monkeypatch.setattr("splitlap.server.replica.step_size", capped)
    replica = Replica(LAYOUT, job_with(), Collective.alone("cpu"), torch.zeros(LAYOUT.size), None)
    assert audited(replica, "server", [6, 12, 18]) == {*["once"] * is_faulty}
