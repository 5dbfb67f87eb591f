"""A run that stops before its scores are in waits for them, and exports its model."""

import time

from altered_nodes import folder_of

from splitlap.cli.main import main
from splitlap.client.scoring import Scoring
from splitlap.operator.checkpoints import last_commit
from splitlap.operator.control import request_stop
from splitlap.protocol.leader import core


def stopping_before_its_scores(words):
    """The first save brings a stop, and offices hold back their scores until it has ended."""
    run, score = folder_of(words).parents[1], Scoring.score
    core.STOP_SECONDS = 0

    def held(self):
        while self.order.passes and not last_commit(run).late_scoring:
            time.sleep(0.1)
        return score(self)

    def committed(self, *given, real=core.Leader.committed):
        real(self, *given)
        if self.measures.record.saved:
            request_stop(run)

    Scoring.score, core.Leader.committed = held, committed
    return main(words)


def test_a_run_that_stops_before_its_scores_still_exports_its_model(lab):
    lab.write_notes(offices=2, notes=6)
    job = lab.job("train.epochs=99", "checkpoint.every_versions=2", "clients.patience_seconds=999")
    summary = lab.run(job, entry=f"{__name__}:stopping_before_its_scores")
    assert (summary.ending, summary.is_doubted) == ("stopped", False) and summary.loss_after
    assert last_commit(lab.out).endings == 2 and [*(lab.out / "model").glob("*.safetensors")]
