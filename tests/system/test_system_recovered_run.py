"""A finished run that a recovery has taken back is no longer finished."""

from splitlap.cli.main import main
from splitlap.operator.checkpoints import kept_checkpoints, last_commit
from splitlap.operator.status import read_status


def test_a_run_that_was_taken_back_trains_to_its_end_again(lab):
    lab.write_notes(offices=2, notes=6)
    job = lab.job("checkpoint.every_versions=4", "checkpoint.keep=99")
    first = lab.complete(job)
    back = ["--checkpoint", str(kept_checkpoints(lab.out)[0])]
    servers = [str(each.parent) for each in lab.out.glob("nodes/*/checkpoints")]
    assert main(["recover", str(lab.out), "--from", *servers, *back]) == 0
    assert read_status(lab.out) is None

    again = lab.complete(job)
    assert again.checkpoint > first.checkpoint and again.saved == first.saved
    assert last_commit(lab.out).final.checkpoint == again.checkpoint
