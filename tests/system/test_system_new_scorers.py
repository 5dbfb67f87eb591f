"""A finished model is still the yardstick when the offices have changed."""

import pytest
from altered_nodes import folder_of, with_no_deadlines

from splitlap.lab.notes import write_case_notes
from splitlap.protocol.evaluation import History
from splitlap.protocol.leader.evaluator import Evaluator


def test_new_offices_do_not_hide_the_ruin_of_a_finished_model(lab):
    lab.write_notes(offices=2, notes=8)
    good = lab.complete(lab.job("train.learning_rate=1e-2", "train.optimizer=adam"))
    for seed in 2, 3:
        write_case_notes(lab.folder / "more", offices=1, notes=4, seed=seed)
        (lab.folder / "more/client-0").rename(lab.data / f"client-{seed}")
    wild = lab.job("train.epochs=2", "train.learning_rate=20", "checkpoint.every_seconds=1000")
    summary = lab.run(wild, entry="altered_nodes:with_no_deadlines")
    assert (summary.ending, summary.checkpoint) == ("diverged", good.checkpoint)


def with_a_reread_after_each_score(words):
    """The leader forgets every score, as it does when an office's held-out text has changed."""
    real = Evaluator._conclude

    def conclude(self, record, now):
        real(self, record, now)
        if record.trained and not (self._order.last or self.history.diverged):
            for client in self.measures.roster:
                self.history = self.history.without(client)

    def with_kept(self, number, scores, real=History.with_kept):
        with (folder_of(words).parents[2] / "rescored").open("a") as file:
            file.writelines(f"{number} {each.mean}\n" for each in scores.values())
        return real(self, number, scores)

    Evaluator._conclude, History.with_kept = conclude, with_kept
    return with_no_deadlines(words)


def test_offices_score_the_kept_best_again_after_a_reread(lab):
    lab.write_notes(offices=1, notes=8)
    settings = "train.epochs=5", "train.schedule=constant", "checkpoint.every_seconds=1000"
    job = lab.job(*settings, "local.servers=2")
    summary = lab.complete(job, entry=f"{__name__}:with_a_reread_after_each_score")
    curve = {point.checkpoint: point.loss for point in summary.losses}
    lines = map(str.split, (lab.folder / "rescored").read_text().splitlines())
    rescored = {int(number): float(loss) for number, loss in lines}
    # Held-out tensors are rounded at random.
    assert rescored == pytest.approx({number: curve[number] for number in rescored}, abs=0.01)
    # A slow score can put two checkpoints close together, and those could be taken for each other.
    assert any(all(abs(curve[x] - curve[y]) > 0.03 for y in curve if y != x) for x in rescored)
