"""The audit notices a fault that only real tensors can have."""

import msgspec

from splitlap.operator.audit.folder import audit_folder
from splitlap.storage.events import is_complete, read_events


def test_two_shared_blocks_under_one_checkpoint_number(lab):
    lab.write_notes(offices=2, notes=4)
    for epochs in 1, 2:
        job = lab.job("local.servers=1", f"train.epochs={epochs}")
        lab.run(job, entry="altered_nodes:with_unrounded_checkpoints")
    violations = audit_folder(lab.out).violations
    assert violations
    assert all("has two shared blocks" in each.message for each in violations)


def test_a_gradient_that_is_added_twice_and_logged_once(lab):
    lab.write_notes(offices=1, notes=4)
    lab.run(lab.job("local.servers=1"), entry="altered_nodes:with_gradients_added_twice")
    assert audit_folder(lab.out).violations


def test_a_contribution_that_is_logged_and_never_added(lab):
    lab.write_notes(offices=2, notes=4)
    lab.run(lab.job("local.servers=2"), entry="altered_nodes:with_contributions_lost")
    messages = [each.message for each in audit_folder(lab.out).violations]
    assert messages and all(x.startswith("merge") and "is not the sum" in x for x in messages)


def test_a_gradient_that_is_lost_just_after_the_oldest_ledger_that_rotation_left(lab):
    lab.write_notes(offices=2, notes=12)
    job = lab.job("local.servers=1", "train.batch=2", "checkpoint.every_versions=2")
    lab.complete(job, entry="altered_nodes:with_short_logs")
    server = lab.out / "nodes/server-0"
    assert not is_complete(server)
    lines = list(read_events(server))
    kinds = [line["event"] for line in lines]
    lines[kinds.index("apply", kinds.index("ledger", kinds.index("cut")))]["event"] = "replay"
    for part in server.glob("events.*.jsonl*"):
        part.unlink()
    (server / "events.9.jsonl").touch()
    (server / "events.jsonl").write_bytes(msgspec.json.Encoder().encode_lines(lines))
    report = audit_folder(lab.out)
    assert "not in the server block" in report.describe()
    assert report.broken == {"saved", "once"}  # since its step summed one more than the log has
