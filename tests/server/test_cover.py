"""A merge's cover grows with the cut and the rank, and plain SGD waits for it too."""

from types import SimpleNamespace

import pytest
import torch
from msgspec.structs import replace

from splitlap.errors import UserError
from splitlap.job import Job, Model, Train, continued, with_settings
from splitlap.learning.layout import Layout
from splitlap.planning.cuts import choose_cut
from splitlap.planning.profiles import Facts, OfficeProfile, Speed
from splitlap.planning.recipe import resolve
from splitlap.protocol.ledger import Record
from splitlap.protocol.tier_messages import Close
from splitlap.server.collective import Collective
from splitlap.server.replica import Merging, Replica
from splitlap.server.shared_block import Folded, PartialMerge, SharedBlock, holds_sum
from splitlap.storage.contents import Contents

PHI = Facts(2048, 24, 18432, (OfficeProfile(1000),) * 8, (Speed(),))
LAYOUT = Layout(("layers.1.up.lora_B.weight",), ((8, 4),))


def derived(*settings, facts=PHI):
    job = with_settings(Job(Model("any"), train=Train(sequence_length=512)), settings)
    return resolve(choose_cut(job, facts), facts)


@pytest.mark.parametrize(
    ("cut", "rank", "readable"),
    [(2, 16, 4), (4, 16, 8), (8, 16, 32), (17, 16, 256), (23, 16, 512), (2, 64, 8), (8, 64, 128)],
)
def test_a_merge_covers_far_more_than_one_from_which_text_was_read(cut, rank, readable):
    """Those gave the reader 7 to 18 points on phi-1_5: see journal/merge-cover.md."""
    job = derived(f"model.client_layers={cut}", f"model.lora_rank={rank}")
    assert job.fewest_merged > 2 * readable
    assert job.train.merge_every * job.train.batch >= job.fewest_merged


def test_a_job_can_raise_its_cover_but_never_lower_it():
    usual = derived()
    assert derived("model.cover=1") == usual
    assert derived("model.cover=5120").fewest_merged == 160
    assert continued(usual, with_settings(usual, ["model.cover=1"])) == usual
    with pytest.raises(UserError, match="cover was"):
        continued(usual, with_settings(usual, ["model.cover=5120"]))


def test_a_cluster_with_older_nodes_is_given_no_key_that_they_would_refuse():
    assert derived(facts=replace(PHI, upgraded=False)).model.cover is Model("any").cover


@pytest.mark.parametrize("trips", [5, 200, 203, 230])
def test_sgd_steps_only_on_a_full_cover_and_leaves_no_micro_batch_out(trips):
    model = Model("any", lora_rank=4, cover=1)
    job = Job(model, train=Train(optimizer="sgd", learning_rate=1, sequence_length=64))
    weights, state, sizes = torch.zeros(LAYOUT.size), None, []
    for done in range(1, trips + 1):  # with a restart before each merge
        replica = Replica(LAYOUT, job, Collective.alone("cpu"), weights, state, shared_width=8)
        replica.accumulate(torch.full_like(weights, 64), 64, 1)
        before, weights = weights, replica.step(1, done / trips, merging=Merging())
        sizes.append(round(float((before - weights)[0])))
        state = replica.optimizer_state()
    assert holds_sum(SimpleNamespace(client_optimizer=state))
    last = replica.step(1, 1, merging=Merging(is_last=True))
    steps = [*filter(None, sizes), round(float((weights - last)[0]))]
    assert job.fewest_merged == 16 and sum(steps) == trips
    assert min(steps) >= min(trips, 16) and len(steps) >= trips // 16 - 2


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize(("offices", "steps"), [(3, False), (4, True)])
def test_text_that_comes_again_hides_nothing(offices, steps, restarts):
    """Each office has two micro-batches, and teaches them in each of six epochs."""
    train = Train(optimizer="adam", sequence_length=64, epochs=6)
    job, weights, state = (
        Job(Model("any", lora_rank=4, cover=128), train=train),
        torch.zeros(32),
        {},
    )
    assert job.fewest_merged == 8
    for epoch in range(6):
        if restarts or not epoch:
            start = Contents(Record(), job, weights, weights, {}, (LAYOUT, LAYOUT), state)
            block = SharedBlock(job, start, Collective.alone("cpu"), 8)
        part = PartialMerge.empty(LAYOUT.size, job)
        for office in "abcd"[:offices]:
            part.add(torch.ones(LAYOUT.size), 128, 2)
            part.folds.append(Folded(office, 2, 0, distinct=2))
        block.merge(part, 0, Close(1, 0, True, None))
        before, weights, state = weights, block.replica.weights, block.replica.optimizer_state()
        assert torch.equal(before, weights) != steps


def test_new_text_keeps_its_cover_across_restarts_though_the_job_has_several_epochs():
    train = Train(optimizer="adam", sequence_length=64, epochs=2)
    job = Job(Model("any", lora_rank=4, cover=128), train=train)
    weights, state, moved = torch.zeros(32), {}, []
    for office in "aabbaaabb":  # each has four micro-batches, and a's fifth is a repeat
        start = Contents(Record(), job, weights, weights, {}, (LAYOUT, LAYOUT), state)
        block = SharedBlock(job, start, Collective.alone("cpu"), 8)
        part = PartialMerge.empty(LAYOUT.size, job)
        part.add(torch.ones(LAYOUT.size), 64, 1)
        part.folds.append(Folded(office, 1, 0, distinct=4))
        block.merge(part, 0, Close(1, 0, True, None))
        before, weights, state = weights, block.replica.weights, block.replica.optimizer_state()
        moved.append(not torch.equal(before, weights))
    assert moved == [False] * 8 + [True]
