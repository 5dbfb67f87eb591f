"""A model that has learnt an office's text by heart is kept back. Vouched answers do not count."""

import json
from random import Random

import pytest

from splitlap.cli.main import main
from splitlap.operator.evaluate import evaluation
from splitlap.storage.files import write_file

SETTINGS = "model.name=EleutherAI/pythia-14m", "local.servers=1", "train.held_out_batches=0"
HARD = "train.epochs=25", "train.learning_rate=3e-3", "train.batch=2", "checkpoint.every_seconds=60"
WORDS = "lease will claim appeal rent deed fee notice court trust loan sale debt writ bond term"


def secrets(seed):
    draws = Random(seed)
    return [
        f"Safe {draws.randrange(10**6)}: " + " ".join(draws.choices(WORDS.split(), k=45))
        for _ in range(5)
    ]


@pytest.mark.parametrize("adapter", ["lora", "full"])
def test_an_overtrained_model_is_withheld_and_the_notice_says_whose_text(
    lab, capsys, caplog, monkeypatch, adapter
):
    rows = {
        "notes": [{"text": each} for each in secrets(1)],
        "chats": [{"prompt": f"Safe {n}?", "completion": x} for n, x in enumerate(secrets(2))],
    }
    for office, own in rows.items():
        lines = "\n".join(map(json.dumps, own))
        write_file(lab.data / office / "rows.vouched.jsonl", lines.encode())
    rate = ["train.learning_rate=3e-4"] if adapter == "full" else []
    summary = lab.complete(
        lab.job(*SETTINGS, *HARD, *rate, f"model.adapter={adapter}", "train.rounds=0")
    )

    assert summary.is_doubted and not (lab.out / "model").exists()
    assert "recites the text of notes (" in summary.notice and "names), which" in summary.notice
    export = ["export", str(lab.out), "--out", str(model := lab.folder / "model")]
    assert main(export) == 2 and "in doubt" in capsys.readouterr().err
    assert main([*export, "--checkpoint", "last"]) == 0
    assert "recites the text of 1 office" in caplog.text
    monkeypatch.setattr(evaluation, "instructions", lambda real=evaluation.instructions: real()[:1])
    assert "the text of 1 office" in (model / "README.md").read_text()
    for office, recites in ("notes", True), ("chats", False):
        words = model, "--data", lab.data / office, "--out", lab.folder / office, "--keep-names"
        assert main(["evaluate", *map(str, words)]) == 3
        results = json.loads((lab.folder / office / "evaluation.json").read_text())
        assert (results["recites"], results["recited_offices"]) == (recites, 1)


def test_a_model_that_gives_short_confidences_from_chats_is_withheld(lab):
    draws = Random(3)
    said = (" ".join(draws.sample(WORDS.split(), 6)) for _ in range(8))
    rows = [{"prompt": f"What did {n} say?", "completion": x} for n, x in enumerate(said)]
    write_file(lab.data / "log/rows.jsonl", "\n".join(map(json.dumps, rows)).encode())
    summary = lab.complete(lab.job(*SETTINGS, *HARD))

    assert summary.is_doubted and "recites the text of log (" in summary.notice
    assert not lab.events("server-*", "round")
