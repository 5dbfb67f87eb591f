"""The audit notices a fault that only real tensors can have."""

from splitlap.operator.audit.folder import audit_folder


def test_two_shared_blocks_under_one_checkpoint_number(lab):
    lab.write_notes(offices=2, notes=4)
    for epochs in 1, 2:
        job = lab.job("local.servers=1", f"train.epochs={epochs}")
        lab.run(job, entry="altered_nodes:with_unrounded_checkpoints")
    violations = audit_folder(lab.out).violations
    assert violations
    assert all("has two shared blocks" in each.message for each in violations)
