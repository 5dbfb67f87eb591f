"""What one local run leaves for the next."""

import json
import re
import shutil
from pathlib import Path

import pytest

from splitlap.cli.main import main
from splitlap.errors import UserError
from splitlap.records.held_out import choice_in
from splitlap.records.snapshot import Snapshot


def test_a_run_whose_text_fails_its_check_can_take_the_cure_that_it_names(lab):
    (lab.data / "north").mkdir(parents=True)
    pairs = ({"prompt": f"{n}?", "completion": "Rent was late. " * 6} for n in range(4))
    (lab.data / "north/pairs.jsonl").write_text("\n".join(map(json.dumps, pairs)))
    with pytest.raises(UserError, match="sequence_length raised"):
        lab.run(lab.job("train.sequence_length=16", "local.servers=1"))
    assert [each.name for each in lab.out.iterdir()] == ["run.lock"]
    lab.complete(lab.job("train.sequence_length=256", "local.servers=1"))


def test_a_run_scores_nothing_that_its_starting_model_was_taught(lab):
    (notes := lab.data / "north").mkdir(parents=True)
    lines = [f"The tenant of flat {n} wrote to say that the rent will be paid." for n in range(5)]
    for number, line in enumerate(lines):
        (notes / f"{number}.txt").write_text(line)
    job = lab.job("local.servers=1")
    assert lab.complete(job).loss_before
    sequences = Snapshot.load(lab.out / "nodes/north").sequences(Path(job.model.name))
    taught = "".join(each.learnt for each in sequences if not each.held_out)
    lines = [line for number, line in enumerate(lines) if f"flat {number}" in taught]
    assert len(lines) == 4  # so that neither of the new documents is an old one
    (notes / "0.txt").write_text("\n\n".join(lines[:2]))
    (notes / "1.txt").write_text("\n\n".join(lines[2:]))
    for name in "2.txt", "3.txt", "4.txt":
        (notes / name).unlink()
    start, lab.out = lab.out / "model", lab.folder / "next"
    summary = lab.complete(lab.job("local.servers=1", f"model.start_from={start}"))
    assert summary.loss_before is None and "unchecked" in summary.notice
    assert "new to the starting model: north." in summary.notice


def test_an_office_makes_its_snapshot_again_after_losing_the_history_that_shaped_it(lab):
    def write(*more):
        for office in "north", "south":
            (lab.data / office).mkdir(parents=True, exist_ok=True)
            first = "The tenant of flat {0} wrote to say that the rent will be paid."
            for n in range(8):
                text = "\n\n".join([first, *more]).format(f"{n} in the {office}")
                (lab.data / office / f"{n}.txt").write_text(text)

    write()
    lab.complete(lab.job("local.servers=1"))
    shutil.rmtree(lab.out / "nodes/south")
    write("The landlord of flat {0} has answered at last, and says that it has all been paid.")
    start, lab.out = lab.out / "model", lab.folder / "next"
    settings = "local.servers=1", f"model.start_from={start}"
    summary = lab.complete(lab.job(*settings))
    assert summary.loss_before and "above the base model's: south." in summary.notice
    lost = Snapshot.load(north := lab.out / "nodes/north")
    assert choice_in(lost.digest)
    for folder in start.with_name("nodes"), north / "earlier", north / "snapshot":
        shutil.rmtree(folder)
    (north / "accepted.json").unlink()
    lab.complete(lab.job(*settings, "train.epochs=2"))
    assert Snapshot.load(north).digest == lost.digest


def test_offices_with_no_record_score_the_base_model_too_and_so_catch_a_ruin(lab):
    lab.write_notes(offices=3, notes=4)
    settings = "local.servers=1", "train.optimizer=adam"
    lab.complete(lab.job(*settings, "model.adapter=full", "train.learning_rate=1e-2"))
    lab.model, lab.out = lab.out / "model", lab.folder / "first"  # a ruin beats random weights
    first = lab.complete(lab.job(*settings, "train.learning_rate=1e-2"))
    start, lab.out = shutil.copytree(lab.out / "model", lab.folder / "export"), lab.folder / "new"
    summary = lab.run(lab.job(*settings, f"model.start_from={start}", "train.learning_rate=20"))
    assert (summary.ending, summary.checkpoint) == ("diverged", 0)
    for name, then in first.offices.items():
        log = (lab.out / "nodes" / name / "output.log").read_text()
        base, *_ = re.findall(r"without the starting adapter: (\d+\.\d+)", log)
        assert then.loss_after < then.loss_before - 0.05
        assert (float(base), summary.offices[name].loss_before) == pytest.approx(
            (then.loss_before, then.loss_after), abs=0.02
        )


def test_a_model_between_the_starting_one_and_the_base_waits_for_approval(lab, capsys):
    lab.write_notes(offices=2, notes=4)
    settings = "local.servers=1", "train.optimizer=adam"
    lab.complete(lab.job(*settings, "train.learning_rate=1e-2", "train.epochs=3"))
    start, lab.out = shutil.copytree(lab.out / "model", lab.folder / "export"), lab.folder / "new"
    summary = lab.run(lab.job(*settings, f"model.start_from={start}", "train.learning_rate=2"))
    assert summary.ending == "complete" and summary.saved == summary.micro_batches
    assert not (summary.succeeded or (lab.out / "model").exists())
    assert f"worse than the starting model at {', '.join(summary.offices)}." in summary.notice
    export = ["export", str(lab.out), "--out"]
    assert main([*export, str(lab.folder / "a")]) == 2
    assert f"--checkpoint {summary.checkpoint}" in capsys.readouterr().err
    assert main([*export, str(lab.folder / "a"), f"--checkpoint={summary.checkpoint}"]) == 0
    assert main(["approve", str(lab.out)]) == main([*export, str(lab.folder / "b")]) == 0
