"""The audit notices a fault that only real tensors can have."""

import pytest

from splitlap.operator.audit.folder import audit_folder


def test_two_shared_blocks_under_one_checkpoint_number(lab):
    lab.write_notes(offices=2, notes=4)
    for epochs in 1, 2:
        job = lab.job("local.servers=1", f"train.epochs={epochs}")
        lab.run(job, entry="altered_nodes:with_unrounded_checkpoints")
    violations = audit_folder(lab.out).violations
    assert violations
    assert all("has two shared blocks" in each.message for each in violations)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the logs cannot show the weights")
def test_a_gradient_that_is_added_twice_and_logged_once(lab):
    lab.write_notes(offices=1, notes=4)
    lab.run(lab.job("local.servers=1"), entry="altered_nodes:with_gradients_added_twice")
    assert audit_folder(lab.out).violations
