"""A real server stops or sits out, and its anchors outlast it."""

import os
import signal
from threading import Thread

import pytest
from altered_nodes import folder_of

from splitlap.cli.main import main
from splitlap.learning.builtin import write_builtin_model
from splitlap.operator.cluster import Cluster
from splitlap.operator.control import request_stop
from splitlap.operator.holdings import _drain
from splitlap.protocol import generation
from splitlap.protocol.leader.core import Leader
from splitlap.protocol.shard.anchors import Anchors
from splitlap.server import bequests
from splitlap.server.tier import Tier


def stopping(words):
    return with_anchors_that_nobody_renews(words, lambda _: os.kill(os.getpid(), signal.SIGTERM))


def retiring(words):
    bequests.LOOK_SECONDS = 10**4

    def retire(name):
        _drain(Cluster.open(folder_of(words).parents[1] / "cluster"), name)

    return with_anchors_that_nobody_renews(words, lambda x: Thread(target=retire, args=[x]).start())


def sitting_out(words):
    run = folder_of(words).parents[1]
    bequests.LOOK_SECONDS, generation.TIMING_GAP_SECONDS = 0.2, 10**4
    Leader.laggards = property(lambda leader: [x for x in leader.servers if (run / x).exists()])
    return with_anchors_that_nobody_renews(words, lambda name: (run / name).touch())


def with_anchors_that_nobody_renews(words, go):
    """Only the first server to get an anchor keeps any, and it then goes."""
    run, note, poll = folder_of(words).parents[1], Anchors.note, Tier._poll

    def is_first(name):
        with open(run / name, "a") as file:
            print(os.getpid(), file=file)
        return (run / name).read_text().split()[0] == str(os.getpid())

    def noting(anchors, trip):
        if is_first("keeper"):
            note(anchors, trip)

    def polling(tier, now):
        poll(tier, now)
        if tier.member and tier.anchors.inherited and not (run / "inherited").exists():
            (run / "inherited").write_text(str(len(tier.anchors)))
            request_stop(run)
        elif len(tier.anchors) >= 8 and tier.watch.commit.start and not (run / "stopped").exists():
            (run / "stopped").touch()
            go(tier.name)

    Anchors.note, Tier._poll = noting, polling
    return main(words)


@pytest.mark.parametrize("entry", ["stopping", "retiring", "sitting_out"])
def test_a_server_that_leaves_the_tier_hands_its_anchors_on(lab, entry):
    lab.write_notes(offices=1, notes=30)
    write_builtin_model(model := lab.folder / "model", layers=3, width=32)
    settings = "local.servers=2", "train.epochs=20", "checkpoint.every_seconds=1"
    job = lab.job(f"model.name={model}", *settings)
    summary = lab.run(job, entry=f"test_system_bequests:{entry}")
    assert (summary.ending, lab.failures(summary)) == ("stopped", 0)
    assert int((lab.out / "inherited").read_text()) >= 8
