"""A stopped job of plain SGD saves no sum that waits, and each micro-batch counts once."""

import shutil

import torch
from altered_nodes import folder_of, with_known_gradients
from test_system_faults import COUNTABLE, times_counted

from splitlap.cli.main import main
from splitlap.operator.audit.folder import audit_folder
from splitlap.operator.checkpoints import load_checkpoint
from splitlap.operator.control import request_stop
from splitlap.protocol.leader.core import Leader
from splitlap.server.shared_block import holds_sum

KNOWN = "altered_nodes:with_known_gradients"


def with_a_stop(words):
    """The first micro-batch that is merged stops the job."""
    run, real_close = folder_of(words).parents[1], Leader._close

    def close(self, merge, barrier=False):
        real_close(self, merge, barrier)
        if self.batching.total("folded") and "stopped" not in self._requests:
            request_stop(run)
            self.lift_stop = lambda: None  # though it has yet to read that order
            self.request("stopped")

    Leader._close = close
    return with_known_gradients(words)


def test_a_lone_offices_sum_outlasts_its_credentials_in_a_backup(lab):
    lab.write_notes(offices=1, notes=12)
    job = lab.job(*COUNTABLE, "local.servers=1", "train.window=1", "model.cover=1000000")
    stopped = lab.run(job, entry=f"{__name__}:with_a_stop")
    due, client, server = times_counted(lab, job)
    assert stopped.ending == "stopped" and client.any() and not holds_sum(load_checkpoint(lab.out))
    torch.testing.assert_close(client, server, rtol=0, atol=1e-4)

    backup = str(lab.folder / "backup")
    assert main(["backup", str(lab.out), "--out", backup]) == 0
    shutil.rmtree(checkpoints := lab.out / "nodes" / "server-0" / "checkpoints")
    shutil.copytree(f"{backup}/checkpoints", checkpoints)
    (lab.out / "nodes" / "client-0" / "credentials.json").unlink()

    summary = lab.run(job, entry=KNOWN)
    assert summary.ending == "complete"
    assert not audit_folder(lab.out).has_gaps
    due, client, server = times_counted(lab, job)
    torch.testing.assert_close(server, due, rtol=0, atol=1e-4)
    torch.testing.assert_close(client, due, rtol=0, atol=1e-4)
