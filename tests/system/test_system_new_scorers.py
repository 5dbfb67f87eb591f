"""A finished model is still the yardstick when the offices have changed."""

from splitlap.lab.notes import write_case_notes


def test_new_offices_do_not_hide_the_ruin_of_a_finished_model(lab):
    lab.write_notes(offices=2, notes=8)
    good = lab.complete(lab.job("train.learning_rate=1e-2", "train.optimizer=adam"))
    for seed in 2, 3:
        write_case_notes(lab.folder / "more", offices=1, notes=4, seed=seed)
        (lab.folder / "more/client-0").rename(lab.data / f"client-{seed}")
    wild = lab.job("train.epochs=2", "train.learning_rate=20", "checkpoint.every_seconds=1000")
    summary = lab.run(wild, entry="altered_nodes:with_no_deadlines")
    assert (summary.ending, summary.checkpoint) == ("diverged", good.checkpoint)
