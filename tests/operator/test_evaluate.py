"""An export that has learnt one note by heart, beside its random base."""

import json
import shutil
from html.parser import HTMLParser

import pytest
import torch
from snapshots import open_snapshot
from transformers import AutoModelForCausalLM, AutoTokenizer

from splitlap.cli.main import main
from splitlap.job import Job, Model, Train
from splitlap.lab.notes import write_case_notes
from splitlap.learning import large_models, stock
from splitlap.learning.base import Base
from splitlap.learning.builtin import write_builtin_model
from splitlap.learning.export import export
from splitlap.learning.model import initial_weights
from splitlap.operator.evaluate import bare_pairs, evaluation, split
from splitlap.operator.evaluate.instructions import instructions
from splitlap.records.pseudonyms import detector
from splitlap.records.pseudonyms.options import KEEP_NAMES, PSEUDONYMS
from splitlap.records.split_digest import own_split

NOTE = "We met Orla Venkatrell, who said <script>alert(1)</script> and would not sign the lease."
STEPS = 120


def taught(site, job, *batch):
    base, weights = Base(site / "base", job), initial_weights(site / "base", job)
    model, optimizer = stock.load_unsplit(base), torch.optim.Adam(weights, 0.01)
    for _ in range(STEPS):
        stock.set_weights(base, model, *weights)
        loss = stock.loss_sum(model, *batch)
        weights[0].grad, weights[1].grad = stock.gradients(base, model, loss)
        optimizer.step()
    return weights


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    site = tmp_path_factory.mktemp("evaluate")
    write_builtin_model(site / "base", layers=2, width=64)
    (site / "notes").mkdir()
    (site / "notes/note.txt").write_text(NOTE)
    (site / "names.txt").write_text("Orla Venkatrell")
    train = Train(sequence_length=96, epochs=STEPS)
    job = Job(Model(str(site / "base"), lora_rank=16), train=train)
    text = open_snapshot(site / "notes", site / "node", site / "base", job, 1, privacy=KEEP_NAMES)
    batch = [*map(torch.tensor, text.batch(0, 0))]
    weights = taught(site, job, *batch)
    for form in ("adapter", "merged"):
        export(site / "base", job, *weights, site / form, form == "merged")
    torch.save(batch, site / "batch.pt")
    return site


@pytest.fixture(autouse=True)
def quickly(monkeypatch):
    monkeypatch.setattr(detector, "load_tagger", lambda folder: lambda window: [])
    monkeypatch.setattr(evaluation, "instructions", lambda: instructions()[:3])


def evaluate(site, out, *more, model="adapter"):
    words = ["evaluate", site / model, "--data", site / "notes", "--out", out, *more]
    return main(list(map(str, words)))


@pytest.mark.parametrize("form", ["adapter", "merged"])
@pytest.mark.parametrize("largest", [0, large_models.LARGEST_WHOLE_BYTES])
def test_the_report_shows_what_was_learnt_by_heart(site, tmp_path, monkeypatch, form, largest):
    monkeypatch.setattr(large_models, "LARGEST_WHOLE_BYTES", largest)
    (prompts := tmp_path / "prompts.txt").write_text("<img src=x>\n\nWho signed?\n")
    out, more = tmp_path / "out", ("--prompts", prompts, "--names", site / "names.txt")
    assert evaluate(site, out, *more, model=form) == 3
    assert sorted(file.name for file in out.iterdir()) == ["evaluation.json", "report.html"]
    assert not any(file.stat().st_mode & 0o077 for file in out.iterdir())

    result, batch = json.loads((out / "evaluation.json").read_text()), torch.load(site / "batch.pt")
    for key, folder in (("base", "base"), ("tuned", form)):
        with torch.no_grad():
            true = stock.loss_sum(AutoModelForCausalLM.from_pretrained(site / folder), *batch)
        loss = result["other_loss"]
        assert loss[key] * loss["tokens"] == pytest.approx(float(true), rel=1e-3)
    names, passages = result["names"], result["passages"]
    assert (names["tried"], names["base"], names["tuned"]) == (1, 0, 1)
    assert names["completed"][0]["before"].endswith("We met Orla ")
    assert (passages["base"], passages["tuned"]) == (0, 1)
    assert passages["completed"][0]["text"] in NOTE
    assert [each["prompt"] for each in result["prompts"]] == ["<img src=x>", "Who signed?"]

    tags, texts, parser = set(), [], HTMLParser()
    parser.handle_starttag, parser.handle_data = lambda tag, _: tags.add(tag), texts.append
    parser.feed((out / "report.html").read_text())
    assert "<img src=x>" in texts and any("<script>" in text for text in texts)
    assert not tags & {"script", "img"}


def test_expected_answers_are_counted_and_another_export_can_stand_for_the_base(site, tmp_path):
    job = Job(Model(str(site / "base"), lora_rank=16), train=Train(sequence_length=96))
    tokenizer = AutoTokenizer.from_pretrained(site / "base")
    ids = torch.tensor([tokenizer.encode(f"User: Due?\nAssistant: Friday.{tokenizer.eos_token}")])
    export(site / "base", job, *taught(site, job, ids[:, :-1], ids[:, 1:]), tmp_path / "model")
    rows = [{"prompt": "Due?", "answer": x} for x in (" Friday.", "Friday", "<b>Monday", 5, None)]
    (prompts := tmp_path / "prompts.jsonl").write_text("\n".join(map(json.dumps, rows)))

    def result(model, *more):
        code = evaluate(site, tmp_path / "out", "--prompts", prompts, *more, model=model)
        assert code == (3 if model == "merged" else 0)  # which knows the note by heart
        return json.loads((tmp_path / "out/evaluation.json").read_text())

    alone = result(tmp_path / "model")
    assert [alone["accuracy"][key] for key in ("base", "tuned", "answers")] == [0, 0.25, 4]
    page = (tmp_path / "out/report.html").read_text()
    assert "gives only 25% of the expected" in page and "Expected: &lt;b&gt;Monday" in page
    both = result("merged", "--against", tmp_path / "model")
    assert both["other_loss"]["base"] == alone["other_loss"]["tuned"]
    assert (both["accuracy"]["base"], both["accuracy"]["tuned"]) == (0.25, 0)
    assert "base model" not in (tmp_path / "out/report.html").read_text()


def test_repeated_lines_count_once_even_if_they_fill_a_sequence(site, tmp_path):
    (notes := tmp_path / "notes").mkdir()
    for n in range(3):
        (notes / f"{n}.txt").write_text(f"{NOTE}{' So we wrote to her again.' * 10}\n\nPaid {n}")
    assert evaluate(site, tmp_path / "out", "--data", notes, "--names", site / "names.txt") == 0
    assert json.loads((tmp_path / "out/evaluation.json").read_text())["names"]["tried"] == 1


def test_each_mistake_names_its_cure(site, tmp_path, capsys):
    write_builtin_model(tmp_path / "other", layers=2, width=32)
    for name, text in (("control.txt", "<|endoftext|>"), ("bad.jsonl", "{"), ("empty.txt", "\n")):
        (tmp_path / name).write_text(text)
    for name, answer in ("list", ["a"]), ("blank", " "), ("long", "a b " * 200):
        (tmp_path / f"{name}.jsonl").write_text(json.dumps({"prompt": "?", "answer": answer}))
    for name, field in ("typo.jsonl", "Awnser"), ("saved.jsonl.txt", "answer"):
        (tmp_path / name).write_text(json.dumps({"prompt": "?", field: "Yes"}))
    shutil.copytree(site / "merged", site / "alien")
    (site / "alien/chat_template.jinja").write_text(bare_pairs.TEMPLATE)
    shutil.copytree(site / "adapter", site / "cut")
    (site / "cut/adapter_model.safetensors").write_bytes(b"short")
    shutil.copytree(site / "merged", site / "old", ignore=shutil.ignore_patterns("training.json"))
    for model, more, cause in [
        ("notes", [], "holds no model"),
        ("cut", [], "cannot load"),
        ("old", [], "--base"),
        ("adapter", ["--base", tmp_path / "other"], "not the model that"),
        ("adapter", ["--prompts", tmp_path / "control.txt"], "control token"),
        ("adapter", ["--prompts", tmp_path / "bad.jsonl"], "line 1"),
        ("adapter", ["--prompts", tmp_path / "empty.txt"], "0 prompts"),
        ("adapter", ["--prompts", tmp_path / "list.jsonl"], "$.answer"),
        ("adapter", ["--prompts", tmp_path / "blank.jsonl"], "is empty"),
        ("adapter", ["--prompts", tmp_path / "long.jsonl"], "200 tokens"),
        ("adapter", ["--prompts", tmp_path / "typo.jsonl"], "Awnser"),
        ("adapter", ["--prompts", tmp_path / "saved.jsonl.txt"], "ends in .jsonl"),
        ("adapter", ["--against", tmp_path / "none"], "none holds no model"),
        ("adapter", ["--against", site / "cut"], "cannot load"),
        ("adapter", ["--against", site / "alien"], "do not compare"),
        *[("adapter", ["--device", "cuda"], "CUDA")] * (not torch.cuda.is_available()),
        ("adapter", ["--system", "<|endoftext|>"], "--system quotes"),
        ("adapter", ["--out", site / "notes/report"], "would be learnt"),
    ]:
        assert evaluate(site, tmp_path / "out", *more, model=model) == 2
        assert cause in capsys.readouterr().err


def test_no_instruction_is_followed_by_repeating_it_or_by_silence():
    for each in instructions():
        assert not each.is_followed("")
        assert each.kind == "reading" or not each.is_followed(each.prompt), each.prompt


def export_of_an_office(site, folder, privacy=KEEP_NAMES, older_split=False, notes=3, splits=1):
    base = site / "base"
    job = Job(Model(str(base)), train=Train(sequence_length=96, micro_batch=2), seed=5)
    write_case_notes(folder / "notes", offices=1, notes=notes, seed=1)
    text = open_snapshot(folder / "notes", folder / "node", base, job, 1, privacy=privacy)
    weights, out = initial_weights(base, job), folder / "model"
    digests = text.digest, *[own_split(text.manifest)] * splits  # release 0.2.0 had none
    export(base, job, *weights, out, older_split=older_split, snapshots=digests)


def has_held_out_loss(folder, *more):
    assert evaluate(folder, folder / "out", *more, model="model") == 0
    result = json.loads((folder / "out/evaluation.json").read_text())
    assert (result["held_out_loss"] is None) == (split.NOTE in result["files"])
    return result["held_out_loss"] is not None


@pytest.mark.parametrize(("notes", "is_enough"), [(3, False), (300, True)])
def test_nothing_is_expected_of_new_text_after_a_small_sample(
    site, tmp_path, capsys, notes, is_enough
):
    export_of_an_office(site, tmp_path, notes=notes)
    assert has_held_out_loss(tmp_path, "--keep-names", "--tokens", 3000)
    loss = json.loads((tmp_path / "out/evaluation.json").read_text())["held_out_loss"]
    assert (loss["gain_interval"] is not None) == is_enough == (loss["documents"] > 1)
    for text in (capsys.readouterr().out, (tmp_path / "out/report.html").read_text()):
        assert f"on {loss['tokens']:,} tokens of {loss['documents']} document" in text
        assert ("like these, expect" in text) == is_enough != ("too little text" in text)


@pytest.mark.parametrize("files", [2, 12])
def test_versions_of_one_file_count_once_towards_an_interval(site, tmp_path, files):
    export_of_an_office(site, tmp_path)
    shutil.rmtree(notes := tmp_path / "notes")
    notes.mkdir()
    for n in range(24):
        shared = f"Lease {n % files} lets the flat for a year, at a rent that is due monthly."
        (notes / f"{n}.txt").write_text(f"{shared}\n\nDraft {n} moves the break to a later day.")
    has_held_out_loss(tmp_path, "--keep-names")
    loss = json.loads((tmp_path / "out/evaluation.json").read_text())["other_loss"]
    assert loss["documents"] == 24 and loss["tokens"] > 1000
    assert (loss["gain_interval"] is None) == (files == 2)


@pytest.mark.parametrize("older_split", [False, True])
def test_no_text_is_called_held_out_if_the_first_release_chose_it(site, tmp_path, older_split):
    export_of_an_office(site, tmp_path, older_split=older_split)
    assert has_held_out_loss(tmp_path, "--keep-names") != older_split


def test_no_text_is_called_held_out_if_the_job_went_on_from_another_model(site, tmp_path):
    export_of_an_office(site, tmp_path)
    facts = json.loads((file := tmp_path / "model/training.json").read_text())
    facts["settings"] |= {"model.start_from": "model-q1", "model.start_digest": "0" * 64}
    file.write_text(json.dumps(facts))
    assert not has_held_out_loss(tmp_path, "--keep-names")


@pytest.mark.parametrize("privacy", [KEEP_NAMES, PSEUDONYMS], ids=["names", "pseudonyms"])
@pytest.mark.parametrize("splits", [0, 1])
def test_no_text_is_called_held_out_once_the_folder_has_changed(
    site, tmp_path, monkeypatch, privacy, splits
):
    export_of_an_office(site, tmp_path, privacy, splits=splits)
    if splits:  # so the folder is not prepared again
        monkeypatch.delattr(split, "open_snapshot")
    assert has_held_out_loss(tmp_path)
    (tmp_path / "notes/new.txt").write_text("The landlord has now returned the deposit in full.")
    assert not has_held_out_loss(tmp_path)


@pytest.mark.parametrize("layout", ["{}\n{}", "User: {}\nAssistant: {}"])
def test_the_first_releases_model_is_asked_as_it_was_taught(site, tmp_path, layout):
    job = Job(Model(str(site / "base"), lora_rank=16), train=Train(sequence_length=96))
    question, answer = "When is it due?", "On Friday."
    tokenizer = AutoTokenizer.from_pretrained(site / "base")
    ids = torch.tensor([tokenizer.encode(layout.format(question, answer) + tokenizer.eos_token)])
    weights = taught(site, job, ids[:, :-1], ids[:, 1:])
    export(site / "base", job, *weights, tmp_path / "model", older_split=True)
    (tmp_path / "notes").mkdir()
    pair = {"prompt": question, "completion": answer}
    (tmp_path / "notes/pairs.jsonl").write_text(json.dumps(pair))
    (tmp_path / "prompts.txt").write_text(question)
    more = "--prompts", tmp_path / "prompts.txt", "--keep-names"
    assert evaluate(tmp_path, tmp_path / "out", *more, model="model") == 0
    result = json.loads((tmp_path / "out/evaluation.json").read_text())
    assert result["prompts"][0]["tuned"].startswith(answer)
    assert (bare_pairs.NOTE in result["files"]) == ("User" not in layout)
