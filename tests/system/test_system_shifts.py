"""A real job whose offices are never awake together."""

import json
from itertools import pairwise
from random import Random

import pytest
import torch
from safetensors.torch import load_file
from transformers import AutoModelForCausalLM, AutoTokenizer

from splitlap.errors import UserError
from splitlap.lab.faults.plan import Fault, FaultPlan
from splitlap.operator.checkpoints import export_checkpoint, load_checkpoint
from splitlap.storage.files import write_file


@pytest.mark.parametrize("entry", ["start", "start_and_forget"])
def test_a_model_with_no_balance_gives_every_offices_answer_but_waits_for_a_check(lab, entry):
    draws, answers = Random(0), {"snow": "north", "sand": "south", "rice": "east"}

    def question(cue):
        return f"Is plot {draws.randrange(100, 400)} {cue}?"

    for number, (cue, answer) in enumerate(answers.items()):
        rows = (json.dumps({"prompt": question(cue), "completion": answer}) for _ in range(400))
        write_file(lab.data / f"client-{number}/rows.jsonl", "\n".join(rows).encode())
    job = lab.job(
        *("model.name=EleutherAI/pythia-14m", "model.lora_rank=8", "local.servers=2"),
        *("train.sequence_length=32", "train.batch=4", "train.held_out_batches=0"),
        *("checkpoint.every_seconds=30", "clients.gather_seconds=1"),
    )
    summary = lab.complete(job, entry=f"taking_turns:{entry}")
    assert "client-0 took turns with client-1, client-2" in summary.notice
    assert not (summary.succeeded or (lab.out / "model").exists())
    with pytest.raises(UserError, match="in doubt"):
        export_checkpoint(lab.out, lab.out / "model")
    export_checkpoint(lab.out, lab.out / "model", "last")
    recalled = {each["client"] for each in lab.events("server-*", "recall") if each["anchors"]}
    assert "client-0" in recalled or entry == "start"

    model = AutoModelForCausalLM.from_pretrained(lab.out / "model", dtype=torch.float32)
    tokenizer = AutoTokenizer.from_pretrained(lab.out / "model")
    chats = [[{"role": "user", "content": question(cue)}] for cue in answers]
    asked = tokenizer.apply_chat_template(chats, add_generation_prompt=True, return_tensors="pt")
    given = model(**asked).logits[:, -1].argmax(1)
    assert tokenizer.decode(given).split() == [*answers.values()]


def test_the_export_is_the_blend_that_both_shifts_chose_though_a_server_crashed(lab):
    lab.write_notes(offices=3, notes=12)
    settings = "local.servers=2", "checkpoint.keep=200", "checkpoint.every_seconds=30"
    job = lab.job(
        *settings, "clients.gather_seconds=1", "train.batch=4", "train.learning_rate=1e-3"
    )
    crash = FaultPlan(fault=(Fault(kind="kill", target="server-1", on="commit", nth=3),))
    lab.complete(job, crash, entry="taking_turns:start")

    chosen = max(lab.events("server-*", "balance"), key=lambda each: each["time"])
    assert chosen["boost"] and chosen["loss"] < min(chosen["loss_of_last"], chosen["loss_of_mean"])
    numbers = sorted({each["checkpoint"] for each in lab.events("server-*", "commit")})
    *trained, blended = (load_checkpoint(lab.out, number) for number in numbers)
    assert blended.record.generation > trained[0].record.generation

    def factor(saved):
        """One that began at 0."""
        return saved.layouts[1].views(saved.server)[name]

    name = next(each for each in blended.layouts[1].names if "lora_B" in each)
    steps = (after - before for before, after in pairwise([0, *map(factor, trained)]))
    by_day = sum(
        x for x, saved in zip(steps, trained, strict=True) if "client-0" in saved.record.merged
    )
    exported = load_file(lab.out / "model" / "adapter_model.safetensors")
    expected = factor(trained[-1]) + chosen["boost"] * by_day
    torch.testing.assert_close(exported[f"base_model.model.{name}"], expected)
