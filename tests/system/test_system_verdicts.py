"""How a real job ends when its model is ruined, or its settings cannot be honoured."""

import time

import pytest
import torch
from altered_nodes import folder_of
from msgspec.structs import replace
from torch.nn.functional import cross_entropy
from transformers import AutoModelForCausalLM

from splitlap.cli.main import main
from splitlap.lab import run
from splitlap.operator.audit.folder import audit_folder
from splitlap.operator.checkpoints import last_commit, load_checkpoint
from splitlap.protocol.evaluation import FINAL_NATS, History, Sums
from splitlap.records.snapshot import Snapshot
from splitlap.server.shared_block import SharedBlock
from splitlap.wire.quantiser import LARGEST


def with_a_block_that_blows_up(words):
    real = SharedBlock.merge

    def merge(self, *arguments):
        self.replica.weights.fill_(10 * LARGEST)
        return real(self, *arguments)

    SharedBlock.merge = merge
    return main(words)


def test_a_shared_block_that_no_office_can_read_ends_the_job_and_is_not_saved(lab):
    lab.write_notes(offices=2, notes=4)
    good = lab.complete(lab.job())
    summary = lab.run(lab.job("train.epochs=9"), entry=f"{__name__}:with_a_block_that_blows_up")
    assert (summary.ending, summary.checkpoint) == ("diverged", good.checkpoint)
    assert load_checkpoint(lab.out, "last").client.abs().max() < LARGEST


def test_settings_that_no_server_can_honour_fail_the_job_and_end_no_server(lab):
    """There is room for a trip, which is all that is known before the job is resolved."""
    lab.write_notes(offices=1, notes=4)
    summary = lab.run(lab.job("server.memory_mib=0.03", "model.lora_rank=1024"))
    assert summary.ending == "failed" and "server.memory_mib" in summary.notice


def test_a_stop_while_a_run_starts_again_ends_it(lab, monkeypatch):
    def stopped_meanwhile(*arguments, real=run.prepare_texts):
        assert main(["stop", str(lab.out)]) == 0
        real(*arguments)

    lab.write_notes(offices=1, notes=4)
    lab.complete(lab.job())
    monkeypatch.setattr(run, "prepare_texts", stopped_meanwhile)
    assert lab.run(lab.job("train.epochs=9")).ending == "stopped"


def with_two_offices_back_only_after_a_commit(words):
    folder = folder_of(words)
    if folder.name.startswith(("client-1", "client-2")):
        good = int((folder.parents[2] / "good").read_text())
        while last_commit(folder.parents[1]).newest.number == good:
            time.sleep(0.1)
    return main(words)


def test_offices_that_return_late_do_not_hide_a_ruin(lab):
    lab.write_notes(offices=3, notes=6)
    good = lab.complete(lab.job("train.learning_rate=1e-2", "train.optimizer=adam"))
    (lab.folder / "good").write_text(str(good.checkpoint))
    wild = lab.job("train.epochs=2", "train.learning_rate=20", "clients.gather_seconds=0")
    summary = lab.run(wild, entry=f"{__name__}:with_two_offices_back_only_after_a_commit")
    assert (summary.ending, summary.checkpoint) == ("diverged", good.checkpoint)


# None of these has a fixed ending. SOAP at 100 or less does not blow up at all.
@pytest.mark.parametrize(
    ("optimizer", "rate"), [("soap", 1e3), ("soap", 1e4), ("soap", 1e5), ("adam", 5)]
)
def test_a_blow_up_that_a_falling_rate_mends_in_part_is_not_what_is_handed_over(
    lab, optimizer, rate
):
    lab.write_notes(offices=3, notes=6)
    good = lab.complete(lab.job("train.learning_rate=1e-2", f"train.optimizer={optimizer}"))
    (exported,) = (lab.out / "model").glob("*.safetensors")
    model = exported.read_bytes()

    wild = ["train.epochs=2", f"train.learning_rate={rate}", "checkpoint.every_versions=5"]
    summary = lab.run(lab.job(*wild))
    commit = last_commit(lab.out)
    handed, history = commit.preferred.number, commit.verdict.history
    losses = {point.checkpoint: point.loss for point in summary.losses}
    assert losses[handed] < good.loss_after + FINAL_NATS
    # How much is mended depends on the order of the trips. Only a rise within chance may stay.
    if handed != history.best_checkpoint:
        assert summary.ending == "complete" and history.rise <= history.chance
    assert (exported.read_bytes() == model) == (handed == good.checkpoint)
    assert audit_folder(lab.out).violations == []


def with_scores_that_only_rise(words):
    real = History.with_scores

    def with_scores(self, scored, *more):
        factor = 1 + 9 * scored.number
        raised = {x: Sums(s.loss * factor, s.tokens) for x, s in scored.scores.items()}
        return real(self, replace(scored, scores=raised), *more)

    History.with_scores = with_scores
    return main(words)


def test_a_job_that_never_beats_its_base_keeps_its_checkpoints_and_resumes_from_the_start(lab):
    lab.write_notes(offices=2, notes=4)
    job = lab.job("checkpoint.every_versions=5")
    summary = lab.run(job, entry=f"{__name__}:with_scores_that_only_rise")
    assert (summary.ending, summary.checkpoint, summary.saved) == ("diverged", 0, 0)
    assert summary.tokens_per_second > 0
    export = ["export", str(lab.out), "--out", str(lab.folder / "asked")]
    assert not (lab.out / "model").exists() and main(export) == 2
    assert main([*export, "--checkpoint", "last"]) == 0

    lab.complete(job)
    last = max(
        line["generation"] for line in lab.events("*", "finish") if line["ending"] == "diverged"
    )
    assert {x["checkpoint"] for x in lab.events("*", "resume") if x["generation"] == last + 1} == {
        0
    }
    assert (lab.out / "model").exists()


@pytest.mark.parametrize("adapter", ["lora", "full"])
def test_the_reported_loss_is_the_exports_in_stock_transformers(lab, adapter):
    lab.write_notes(offices=1, notes=8)
    settings = ["train.learning_rate=2e-3", "train.held_out_batches=1", f"model.adapter={adapter}"]
    summary = lab.complete(lab.job(*settings))
    model = AutoModelForCausalLM.from_pretrained(lab.out / "model", dtype=torch.float32).eval()
    (office,) = lab.out.glob("nodes/client-*")
    ids, labels = map(torch.tensor, Snapshot.load(office).held_out_batch(0))
    loss = cross_entropy(model(ids).logits[0], labels[0]).item()
    assert loss == pytest.approx(summary.loss_after, rel=0.01) and loss < summary.loss_before - 0.3


def test_every_point_of_the_curve_is_that_checkpoints_loss_in_stock_transformers(lab):
    lab.write_notes(offices=2, notes=8)
    settings = "train.epochs=3", "train.held_out_batches=8", "checkpoint.keep=99"
    summary = lab.complete(
        lab.job(*settings, "checkpoint.every_seconds=1000"), entry="altered_nodes:with_no_deadlines"
    )
    offices = [Snapshot.load(each) for each in lab.out.glob("nodes/client-*")]
    batches = [x.held_out_batch(index) for x in offices for index in range(min(8, x.held_out))]
    ids, labels = (
        torch.cat([torch.tensor(x) for x in each]) for each in zip(*batches, strict=True)
    )
    assert len(summary.losses) > 1
    for point in summary.losses[1:]:
        out = str(lab.folder / f"model-{point.checkpoint}")
        assert main(["export", str(lab.out), "--out", out, f"--checkpoint={point.checkpoint}"]) == 0
        logits = AutoModelForCausalLM.from_pretrained(out, dtype=torch.float32)(ids).logits
        loss = cross_entropy(logits.flatten(0, 1), labels.flatten()).item()
        assert point.loss == pytest.approx(loss, abs=0.02)


@pytest.mark.parametrize(
    ("rate", "batches", "is_ruin"), [(1e-3, 1, False), (3, 1, True), (1e-3, 0, False), (3, 0, True)]
)
def test_a_job_that_holds_nothing_out_is_judged_on_what_it_taught(lab, rate, batches, is_ruin):
    lab.write_notes(offices=2, notes=1)
    settings = f"train.learning_rate={rate}", f"train.held_out_batches={batches}"
    summary = lab.run(lab.job("model.name=EleutherAI/pythia-14m", *settings))
    assert (summary.ending, summary.loss_before) == ("complete", None)
    assert last_commit(lab.out).is_doubted == ("was taught" in summary.notice) == is_ruin
