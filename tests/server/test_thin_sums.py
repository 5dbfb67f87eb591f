"""No checkpoint holds a sum that waits for more text: its merge steps that, filled with noise."""

from dataclasses import replace

import pytest
import torch
from test_waiting_merges import BATCH, LAYOUT, ONLY_B, job_with, merge, shared
from tier_helpers import on_tier

from splitlap.learning.filling import filled
from splitlap.operator.audit.checks import audit_events
from splitlap.protocol.ledger import Record
from splitlap.server.checksums import step_event
from splitlap.server.peers import Begin
from splitlap.server.replica import Merging
from splitlap.server.salvaging import AtMerge, fit_to_save
from splitlap.server.shared_block import holds_sum
from splitlap.storage.contents import Contents

SAVED = Merging(steps_all=True)


def sums_in(state):
    are_sums = (x for x in state if x.startswith("waiting") or x.endswith("/gathered"))
    return [label for label in are_sums if state[label].any()]


@pytest.mark.parametrize("servers", [1, 3])
@pytest.mark.parametrize("layout", [ONLY_B, LAYOUT], ids=["only B", "A too"])
def test_a_lone_contribution_is_in_a_checkpoints_weights_and_not_in_its_state(layout, servers):
    def work(collective):
        replica = shared(job_with(learns_a=layout is LAYOUT), collective, layout=layout)
        assert not merge(replica, Merging(), int(collective.rank == 0)).any()
        assert sums_in(replica.optimizer_state())
        change = merge(replica, SAVED, 0)
        assert replica.made.real < 1 and not sums_in(replica.optimizer_state())
        return change

    first, *others = on_tier(servers, work)
    assert first.any() and all(map(first.equal, others))


def test_a_checkpoint_adds_no_noise_to_a_sum_that_has_its_cover():
    changes = []
    for merging in Merging(), SAVED, SAVED._replace(is_unmixed=True):
        torch.manual_seed(0)
        changes.append(merge(shared(job_with(learns_a=False), layout=ONLY_B), merging, BATCH))
    assert changes[0].equal(changes[1]) and not changes[0].equal(changes[2])


@pytest.mark.parametrize(("real", "scale"), [(0.01, 1), (0.25, 1e-6)])
def test_the_text_has_its_share_of_a_filled_sum_at_any_scale(real, scale):
    own = scale * torch.randn(300, 300, generator=torch.Generator().manual_seed(0))
    whole = filled(own, real)
    assert float((own * whole).sum() / own.square().sum()) == pytest.approx(real**0.5, abs=0.02)
    assert float(whole.norm() / own.norm()) == pytest.approx(1, abs=0.02)
    assert whole.equal(filled(own.clone(), real)) and not filled(0 * own, real).any()


@pytest.mark.parametrize("count", [0, 1, BATCH])
def test_survivors_step_what_waits_before_they_save_it(count):
    job, nothing = job_with(), torch.zeros(0)
    merge(earlier := shared(job), Merging(), count)
    record, weights = Record(generation=1, version=3, merges=1), earlier.weights
    start = Contents(record, job, weights, nothing, {}, (LAYOUT, LAYOUT), earlier.optimizer_state())
    at = AtMerge(job, nothing, weights, weights, ({}, {}), None)
    begin = Begin(2, job, {"a": "", "b": ""}, None, False)
    assert holds_sum(start) == bool(count)
    both = on_tier(2, lambda group: fit_to_save(replace(start), at, begin, group, 64))
    for saved, merged in both:
        assert not sums_in(saved.client_optimizer) and merged.digests == both[0][1].digests
        assert saved.client.equal(weights) == (saved.record.block == record.block) == (not count)


@pytest.mark.parametrize("merging", [Merging(), SAVED])
def test_the_audit_sees_a_checkpoint_whose_sum_still_waits(merging):
    merge(replica := shared(job_with()), merging, 1)
    step = step_event(b"", "client", 1, [], replica.summed) | {"saves_sum": replica.owes_step}
    step |= {"event": "step", "generation": 1, "servers": 2}
    resume = {"event": "resume", "generation": 1, "checkpoint": 0, "version": 0, "merges": 0}
    broken = audit_events({"server": [resume, step]}, job_with()).broken
    assert broken == (set() if merging.steps_all else {"saved"})
