"""Real servers are stopped and revoked on purpose, and no work is undone."""

import os
import signal
import threading

import torch
from altered_nodes import folder_of, with_known_gradients
from test_system_faults import COUNTABLE, times_counted

from splitlap.operator.audit.folder import audit_folder
from splitlap.operator.cluster import Cluster
from splitlap.operator.control import request_stop
from splitlap.operator.holdings import revoke
from splitlap.protocol.leader.core import Leader


def with_planned_stops(words):
    """Each generation with unsaved work loses a server: its leader, a follower, a revoked one."""
    run, real_close, has_acted = folder_of(words).parents[1], Leader._close, set()

    def act(servers):
        step = len(list(run.glob("step-*")))
        (run / f"step-{step}").touch()
        if step < 2:
            os.kill(int((run / "nodes" / servers[-step] / "pid").read_text()), signal.SIGTERM)
        elif step == 2:
            revoke(Cluster.open(run / "cluster"), servers[-1])
            request_stop(run)

    def close(self, merge, barrier=False):
        real_close(self, merge, barrier)
        if self.batching.total("results") and self.generation not in has_acted:
            has_acted.add(self.generation)
            threading.Thread(target=act, args=[self.servers]).start()

    Leader._close = close
    return with_known_gradients(words)


def test_sigterm_and_revoke_undo_nothing(lab):
    lab.write_notes(offices=3, notes=30)
    slow = ["local.rtt_ms=300", "train.window=1", "checkpoint.every_seconds=1000"]
    job = lab.job(*COUNTABLE, *slow, "local.servers=5", "local.sites=2")
    summary = lab.run(job, entry="test_system_membership:with_planned_stops")
    assert (summary.ending, lab.failures(summary)) == ("stopped", 0)
    assert len(Cluster.open(lab.out / "cluster").roster.read().servers) == 4
    assert len(lab.events("server-*", "apply")) == summary.saved > 0
    assert audit_folder(lab.out).violations == []
    _, client, server = times_counted(lab, job)
    torch.testing.assert_close(client, server, rtol=0, atol=1e-4)
    assert (round(server.sum().item()), round(server.max().item())) == (summary.saved, 1)
