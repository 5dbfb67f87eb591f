"""No gradients wait for more text in the model of a job that is over."""

import pytest
from msgspec.structs import replace

from splitlap.cli.main import main
from splitlap.job import with_settings
from splitlap.learning.builtin import write_builtin_model
from splitlap.operator.checkpoints import load_checkpoint
from splitlap.protocol.leader.core import Leader
from splitlap.protocol.rollout import Rollout
from splitlap.server import committer, tier
from splitlap.server.shared_block import holds_sum


def with_more_text_expected(words):
    """As while an office is awaited, which then leaves."""
    Leader.progress = property(lambda self: min(0.9, self.measures.progress))
    return main(words)


def with_no_last_merge(words):
    """As at a stop of release 0.5.0, after which the offices that have text left are revoked."""

    async def open_generation(*given):
        return replace(await committer.open_generation(*given), fills_sums=False)

    Rollout.is_current, tier.open_generation = False, open_generation
    Leader._is_last_merge = committer.holds_sum = lambda *_: False
    return main(words)


@pytest.mark.parametrize("is_resumed", [False, True])
def test_a_job_that_ends_with_no_new_work_steps_on_the_sum_that_waited(lab, is_resumed):
    lab.model = lab.folder / "deep"
    write_builtin_model(lab.model, layers=3, width=64)
    lab.write_notes(offices=1, notes=12)
    keys = "model.learns_a=true", "model.client_layers=2", "model.lora_rank=2", "train.mode=sync"
    job = lab.job(*keys, "train.batch=4", "local.servers=1", "train.held_out_batches=0")
    if is_resumed:
        lab.run(job, entry=f"{__name__}:with_no_last_merge")
        assert holds_sum(load_checkpoint(lab.out))
        job = with_settings(job, ["checkpoint.keep=9"])
    summary = lab.complete(job, entry=f"{__name__}:with_more_text_expected")
    model = load_checkpoint(lab.out)
    assert not holds_sum(model) and not model.record.same_as
    assert summary.ending == "complete" and (lab.out / "model").exists()
