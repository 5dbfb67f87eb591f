"""The commands and the Python API, on one small real comparison."""

import json
import shutil
import subprocess
import sys
from functools import partial
from types import SimpleNamespace
from unittest.mock import patch

import msgspec
import pytest
import torch
from msgspec.structs import replace
from peft import PeftModel
from system.whole_job import NODE_ENTRY, BorrowedLauncher
from transformers import AutoModelForCausalLM

import splitlap
from splitlap.cli.demo import write_demo
from splitlap.cli.main import main
from splitlap.job import Job, Model, with_settings
from splitlap.lab.compare.runs import clear_unless_same_job, require_same_job, starts
from splitlap.lab.compare.scoring import fair_sample
from splitlap.lab.launcher import Launcher
from splitlap.operator.runs import RECORD, Record
from splitlap.records.snapshot import Snapshot

SMALL = {
    "train.max_tokens": 4000,
    "checkpoint.every_versions": 12,
    "local.servers": 1,
    "local.shaper": "none",
}
# So low a rate leaves async short of sync's quality, and it must run on.
SLOW = {"train.learning_rate": 1e-4}
ALL_TEXT = 10**6


def compare(folder, **options):
    options = {"settings": SMALL, "async_settings": SLOW, "held_out_tokens": ALL_TEXT} | options
    return splitlap.compare(folder / "job.toml", folder, **options)


def test_the_sample_follows_each_offices_size():
    assert sorted(fair_sample([6, 0, 2], 4)) == [(0, 0), (0, 1), (0, 2), (2, 0)]
    assert sorted(fair_sample([1, 2], 99)) == [(0, 0), (1, 0), (1, 1)]


def test_importing_the_package_does_not_import_the_api():
    code = "import splitlap, sys; assert 'splitlap.api' not in sys.modules; splitlap.run"
    subprocess.run([sys.executable, "-c", f"{code}; assert 'torch' not in sys.modules"], check=True)


@pytest.mark.parametrize("given", [[], ["train.sequence_length=64"], ["server.memory_mib=512"]])
def test_a_run_that_recorded_the_former_defaults_is_kept(tmp_path, given):
    unset = Job(Model("base"))
    released = with_settings(unset, ["train.sequence_length=512", "server.memory_mib=4096", *given])
    (run := tmp_path / "run").mkdir()
    (run / RECORD).write_bytes(msgspec.json.encode(Record(released, [], [1.0])))

    job = with_settings(unset, given)
    clear_unless_same_job(job, run)
    assert starts(run) == [1.0]
    require_same_job(job, run, {"model.lora_rank": 16})
    for change in "train.sequence_length=256", "server.memory_mib=2048":
        with pytest.raises(splitlap.UserError, match="other settings"):
            require_same_job(with_settings(job, [change]), run, {})


@pytest.fixture
def one_fork_server(monkeypatch):
    """So that torch is not imported anew for each run."""
    with Launcher() as shared:
        borrowed = partial(BorrowedLauncher, shared, NODE_ENTRY)
        monkeypatch.setattr("splitlap.lab.run.Launcher", borrowed)
        yield


def test_a_comparison_from_start_to_export(tmp_path, capsys, one_fork_server):
    write_demo(tmp_path)
    for office in ("client-2", "client-3"):
        shutil.rmtree(tmp_path / "offices" / office)
    with torch.inference_mode():  # as a notebook may have it
        result = compare(tmp_path)

    written = json.loads((tmp_path / "compare.json").read_text())
    for mode in ("sync", "async"):
        summary = json.loads((tmp_path / mode / "summary.json").read_text())
        assert written[mode] == summary
        last = written["curves"][mode][-1]
        assert last["tokens"] == summary["tokens_saved"]
        assert last["loss"] == pytest.approx(stock_loss(tmp_path, mode), abs=1e-4)
    assert result.sync.max_age_applied == 0
    for key in ("model.client_layers", "model.lora_rank", "train.merge_every", "train.optimizer"):
        assert result.sync.chosen[key] == result.async_.chosen[key]
    assert result.sync.chosen["train.window"] == 1 < result.async_.chosen["train.window"]
    assert 0 < result.gain_kept < 0.9
    assert result.time_to_quality_speedup is None
    assert result.curves.extension[-1].tokens >= 2 * result.sync.tokens_saved
    assert result.curves.extension[0].tokens > result.async_.tokens_saved
    assert len(starts(tmp_path / "async-extended")) == 1
    assert 'id="timeline"' in (tmp_path / "report.html").read_text()

    torch.set_default_dtype(torch.float64)
    try:
        assert compare(tmp_path) == result
        assert torch.get_default_dtype() == torch.float64
    finally:
        torch.set_default_dtype(torch.float32)
    with pytest.raises(splitlap.UserError, match="other settings"):
        compare(tmp_path, async_settings={})

    run = str(tmp_path / "async")
    capsys.readouterr()
    assert main(["status", run, "--json"]) == 0
    assert json.loads(capsys.readouterr().out)["checkpoint"] == result.async_.checkpoint
    assert main(["status", run]) == 0
    shown = capsys.readouterr().out
    assert "client-1" in shown
    assert "rank 16" in shown
    assert main(["stop", run]) == 0
    assert "already ended" in capsys.readouterr().out

    early = result.curves.async_[1]
    options = ["--out", str(tmp_path / "early"), "--checkpoint", str(early.checkpoint), "--merged"]
    assert main(["export", run, *options]) == 0
    merged = AutoModelForCausalLM.from_pretrained(tmp_path / "early")
    assert held_out_loss(merged, tmp_path) == pytest.approx(early.loss, abs=4 * early.error + 1e-4)
    assert main(["export", run, "--out", str(tmp_path / "none"), "--checkpoint", "999"]) == 2

    handed_over = SimpleNamespace(number=early.checkpoint)
    assert main(["export", run, "--out", f"{run}/model", *options[2:4]]) == 0
    commits = [SimpleNamespace(preferred=each, is_doubted=False) for each in (None, handed_over)]
    with patch("splitlap.lab.compare.comparison.last_commit", side_effect=commits):
        past_best = compare(tmp_path)
    assert (past_best.curves, past_best.gain_kept) == (result.curves, result.gain_kept)
    left = result.base_loss - stock_loss(tmp_path, "async")
    assert left == pytest.approx(result.async_gain, abs=1e-4)
    assert "The async run trained past its best" in past_best.notes[-1]

    went_back = replace(result.sync, ending="diverged", checkpoint=0, tokens_saved=0)
    with patch("splitlap.lab.compare.comparison.finish", return_value=went_back):
        diverged = compare(tmp_path)
    assert "The sync run ended as diverged" in diverged.notes[0]
    assert (diverged.curves.sync[-1].tokens, diverged.target_loss) == (0, None)

    weights = tmp_path / "base-model/model.safetensors"
    content = weights.read_bytes()
    weights.write_bytes(content[:-4] + bytes(each ^ 1 for each in content[-4:]))
    with pytest.raises(splitlap.UserError, match="must have the same model"):
        compare(tmp_path)
    weights.write_bytes(content)

    notes = tmp_path / "offices/client-0/notes.jsonl"
    notes.write_text("".join(notes.read_text().splitlines(True)[10:]))
    shutil.rmtree(tmp_path / "async/nodes/client-0/snapshot")
    shutil.copytree(
        tmp_path / "async/nodes/client-1/snapshot", tmp_path / "async/nodes/client-0/snapshot"
    )
    with pytest.raises(splitlap.UserError, match="different text for client-0"):
        compare(tmp_path)
    shutil.rmtree(tmp_path / "async")
    with pytest.raises(splitlap.UserError, match="must have the same text"):
        compare(tmp_path)


@pytest.mark.parametrize("command", [["status"], ["stop"], ["export", "--out", "model"]])
def test_a_folder_that_holds_no_job_is_a_mistake(command, tmp_path, monkeypatch, capsys):
    monkeypatch.chdir(tmp_path)
    assert main([*command, "nowhere"]) == 2
    assert "nowhere" in capsys.readouterr().err
    assert list(tmp_path.iterdir()) == []


def test_the_demo_leaves_a_folder_in_use_alone(tmp_path):
    (tmp_path / "job.toml").write_text("mine")
    assert main(["demo", "--out", str(tmp_path)]) == 2
    assert (tmp_path / "job.toml").read_text() == "mine"


def stock_loss(folder, mode):
    base = AutoModelForCausalLM.from_pretrained(folder / "base-model")
    return held_out_loss(PeftModel.from_pretrained(base, folder / mode / "model"), folder)


@torch.no_grad()
def held_out_loss(model, folder):
    snapshots = [Snapshot.load(node) for node in folder.glob("sync/nodes/client-*")]
    batches = [each.held_out_batch(index) for each in snapshots for index in range(each.held_out)]
    ids, labels = (torch.cat(list(map(torch.tensor, part))) for part in zip(*batches, strict=True))
    return float(torch.nn.functional.cross_entropy(model(ids).logits.transpose(1, 2), labels))
