"""A server on a GPU computes what one on a processor does. Skipped without a GPU."""

import sys

import pytest
import torch
from peft import AutoPeftModelForCausalLM
from test_system_mathematics import EXACT, assert_equals_unsplit_training
from test_system_own_cuts import CUTS
from tiny_models import job_for, relative_error

from splitlap.job import with_settings
from splitlap.lab.faults.plan import Fault, FaultPlan
from splitlap.learning.builtin import write_builtin_model
from splitlap.operator.checkpoints import load_checkpoint
from splitlap.wire.codec import Codec

HAS_GPU = torch.cuda.is_available() or "mock_gpu" in sys.modules
pytestmark = pytest.mark.skipif(not HAS_GPU, reason="needs a GPU")


@pytest.mark.parametrize("bits", [2, 4, 7])
@pytest.mark.parametrize("slot", [1, 2, 4])
def test_a_gpu_and_a_processor_read_each_others_payloads(slot, bits):
    job = with_settings(job_for("unused", length=64), [f"wire.bits={[bits] * 4}"])
    codec, tensors = Codec(job, 96), torch.randn(3, 64, 96, generator=torch.manual_seed(0))
    from_cpu, from_gpu = codec.encode(slot, tensors), codec.encode(slot, tensors.cuda())
    on_cpu = codec.decode(slot, from_cpu)
    assert relative_error(codec.decode(slot, from_cpu, "cuda").cpu(), on_cpu) < 1e-4
    error = relative_error(codec.decode(slot, from_gpu), tensors)
    assert error == pytest.approx(relative_error(on_cpu, tensors), rel=0.1)


def test_two_servers_in_lockstep_are_unsplit_training(lab):
    lab.write_notes(offices=3, notes=6)
    job = lab.job(*EXACT, "local.device=cuda", "train.batch=3")
    summary = lab.complete(job, entry="altered_nodes:with_known_noise")
    assert all(lab.events(f"server-{index}", "apply") for index in range(2))
    assert_equals_unsplit_training(lab, job, summary)


@pytest.mark.parametrize("settings", [CUTS, ["model.client_layers=2", "model.rehearsal=0.5"]])
def test_servers_that_run_the_shared_block_learn_through_a_rollback(lab, settings):
    lab.model = lab.folder / "deep"
    write_builtin_model(lab.model, layers=4, width=32)
    lab.write_notes(offices=3, notes=14)
    links = ["local.shaper=stream", "local.rtt_ms=15", "local.loss_percent=0"]
    job = lab.job(*settings, *links, "local.device=cuda", "model.precision=bf16", "train.batch=3")
    summary = lab.complete(
        job, FaultPlan(fault=(Fault(kind="kill", target="leader", on="commit"),))
    )
    assert summary.rollbacks == 1
    assert summary.loss_after < summary.loss_before - 0.1
    assert not lab.events("server-*", "expel") + lab.events("server-*", "decline")


def test_a_job_moves_between_gpus_and_processors_and_exports(lab):
    lab.write_notes(offices=3, notes=20)
    settings = ["model.precision=bf16", "train.learning_rate=3e-3"]
    for device, tokens in ("cuda", 5_000), ("cpu", 10_000):
        job = lab.job(*settings, f"local.device={device}", f"train.max_tokens={tokens}")
        assert lab.run(job).ending == "limit"
    summary = lab.complete(lab.job(*settings, "local.device=cuda"))
    assert summary.loss_after < summary.loss_before - 0.1
    assert summary.rollbacks == 0

    saved, model = (
        load_checkpoint(lab.out),
        AutoPeftModelForCausalLM.from_pretrained(lab.out / "model"),
    )
    exported = [weights.flatten() for name, weights in model.named_parameters() if "lora_" in name]
    assert torch.equal(torch.cat(exported), torch.cat([saved.client, saved.server]))
