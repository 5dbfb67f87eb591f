"""Every kind of job saves all its data, within its bound and its budget."""

import json
import shutil
import subprocess
import sys

import pytest
from whole_job import MANY_IN_FLIGHT

from splitlap.cli.main import main
from splitlap.operator.audit.folder import audit_folder
from splitlap.operator.checkpoints import kept_checkpoints, load_checkpoint

SHAPED = ["local.shaper=stream", "local.rtt_ms=[5, 60]", "local.loss_percent=0"]
JOBS = {
    "default": ["train.epochs=2"],
    "K = 1": ["train.max_staleness=1"],
    "K = 2": ["train.max_staleness=2"],
    "K = 10": ["train.epochs=2", "train.max_staleness=10"],
    "precondition": ["train.correction=precondition", MANY_IN_FLIGHT],
    "none": ["train.correction=none", "wire.codec=bf16", MANY_IN_FLIGHT],
    "full": ["model.adapter=full", MANY_IN_FLIGHT],
}


@pytest.mark.parametrize("kind", JOBS)
def test_a_job_saves_every_micro_batch_and_learns(lab, kind):
    lab.write_notes(offices=3, notes=6)
    job = lab.job(*SHAPED, "train.learning_rate=2e-3", *JOBS[kind])
    summary = lab.complete(job)
    bound = job.train.max_staleness or summary.chosen["train.max_staleness"]  # from timings
    assert 0 < summary.max_age_applied <= bound <= 32
    assert summary.loss_after < summary.loss_before - 0.3
    assert lab.failures(summary) == 0
    assert any((lab.out / "model").glob("*.safetensors"))


@pytest.mark.parametrize("window", [1, 3])
def test_a_sync_job_on_uneven_links_drops_nothing(lab, window):
    lab.write_notes(offices=3, notes=4)
    job = lab.job(*SHAPED, "train.mode=sync", f"train.window={window}")
    summary = lab.complete(job, entry="altered_nodes:with_no_deadlines")
    assert [lab.events("*", event) for event in ("drop", "discard", "reject")] == [[], [], []]
    assert len(lab.events("server-*", "accept")) == summary.micro_batches


def test_a_full_server_refuses_and_loses_nothing(lab):
    lab.write_notes(offices=4, notes=6)
    summary = lab.complete(lab.job("local.servers=1", "server.memory_mib=0.02", MANY_IN_FLIGHT))
    assert summary.refused > 0
    assert 0 < summary.peak_held_bytes <= 0.02 * 2**20
    assert {line["reason"] for line in lab.events("*", "drop")} <= {"stale"}


def test_the_audit_command_exits_1_and_names_what_is_wrong(lab, capsys):
    lab.write_notes(offices=2, notes=4)
    lab.complete(lab.job())
    assert main(["audit", str(lab.out)]) == 0
    assert "VIOLATED" not in capsys.readouterr().out

    again = lab.events("server-0", "apply")[0]
    with (lab.out / "nodes/server-1/events.jsonl").open("a") as log:
        print(json.dumps(again | {"event": "accept"}), json.dumps(again), sep="\n", file=log)
    assert main(["audit", str(lab.out)]) == 1
    assert f"micro-batch {again['index']} of {again['client']} joined" in capsys.readouterr().out

    for store in lab.out.glob("nodes/*/checkpoints"):
        shutil.rmtree(store)
    assert main(["audit", str(lab.out)]) == 1
    assert f"{kept_checkpoints(lab.out)[-1]}, the newest, has no good" in capsys.readouterr().out


def test_the_audit_reads_later_epochs_with_no_checkpoint_left(lab, monkeypatch):
    """As when a job diverges and goes back to its start."""
    lab.write_notes(offices=2, notes=4)
    lab.complete(lab.job("train.epochs=2"))
    monkeypatch.setattr("splitlap.operator.audit.folder.kept_checkpoints", lambda *_: [])
    assert "saved" not in audit_folder(lab.out).broken


def test_the_audit_of_a_folder_with_no_logs_exits_2(tmp_path):
    command = [sys.executable, "-m", "splitlap", "audit", tmp_path]
    audit = subprocess.run(command, capture_output=True, text=True)
    assert (audit.returncode, audit.stderr.count("\n")) == (2, 1)
    assert "events.jsonl" in audit.stderr


@pytest.mark.parametrize("frozen", [False, True])
def test_a_job_with_too_little_text_for_a_merge_still_has_it_in_the_offices_layers(lab, frozen):
    lab.write_notes(offices=1, notes=2)
    settings = ["model.lora_rank=32", "train.batch=2", "train.epochs=3"]
    settings += ["train.server_learning_rate=0"] if frozen else []
    summary = lab.complete(lab.job(*settings), entry="altered_nodes:with_no_noise")
    assert (lab.out / "model").exists()
    steps = [x for x in lab.events("server-0", "step") if x["side"] == "client" and x["weight"]]
    assert summary.saved == summary.micro_batches and steps and all(x["real"] < 1 for x in steps)
    saved = load_checkpoint(lab.out)
    assert not any(key.startswith("waiting") for key in saved.client_optimizer)
    assert any(x.any() for name, x in saved.layouts[0].views(saved.client).items() if "_B" in name)
