"""A leader commits a checkpoint and dies before it logs that. A salvage follows."""

import asyncio
import os
import signal

import torch
from altered_nodes import folder_of, with_known_gradients
from test_system_faults import COUNTABLE, times_counted

from splitlap.operator.audit.folder import audit_folder
from splitlap.server.committer import Committer


def with_a_death_before_a_commits_line(words):
    crashed, real = folder_of(words).parents[1] / "crashed", Committer._commit

    async def commit(self, reference, holders, effect):
        await real(self, reference, holders, effect)
        if effect.record.merged and not crashed.exists():
            while self.leader.version < effect.record.version + 8:  # work to salvage
                await asyncio.sleep(0.01)
            crashed.write_text(str(reference.number))
            os.kill(os.getpid(), signal.SIGKILL)

    Committer._commit = commit
    return with_known_gradients(words)


def test_a_salvage_after_an_unlogged_commit_loses_nothing_and_passes_the_audit(lab):
    lab.write_notes(offices=3, notes=30)
    job = lab.job(*COUNTABLE, "local.servers=4", "train.epochs=2", "checkpoint.keep=2")
    assert lab.run(job, entry=f"{__name__}:with_a_death_before_a_commits_line").ending == "complete"
    due, client, server = times_counted(lab, job)
    torch.testing.assert_close(server, due, rtol=0, atol=1e-4)
    torch.testing.assert_close(client, due, rtol=0, atol=1e-4)
    unlogged = int((lab.out / "crashed").read_text())
    commits = {line["checkpoint"]: line for line in lab.events("server-*", "commit")}
    assert unlogged not in commits and commits[unlogged + 1]["salvaged"]
    assert audit_folder(lab.out).violations == []
