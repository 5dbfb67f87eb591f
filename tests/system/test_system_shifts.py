"""A real job whose offices are never awake together."""

import json
from random import Random

import pytest
import torch
from taking_turns import CRASHED
from transformers import AutoModelForCausalLM, AutoTokenizer

from splitlap.operator.checkpoints import export_checkpoint
from splitlap.storage.files import write_file

ANSWERS = {"snow": "north", "sand": "south", "rice": "east"}


def question(draws, cue):
    return f"Is plot {draws.randrange(100, 400)} {cue}?"


def job_of_answers(lab, draws, *settings):
    for number, (cue, answer) in enumerate(ANSWERS.items()):
        rows = (
            json.dumps({"prompt": question(draws, cue), "completion": answer}) for _ in range(400)
        )
        write_file(lab.data / f"client-{number}/rows.jsonl", "\n".join(rows).encode())
    return lab.job(
        *("model.name=EleutherAI/pythia-14m", "model.lora_rank=8", "local.servers=2"),
        *("train.sequence_length=32", "train.batch=4", *settings),
        *("checkpoint.every_seconds=30", "clients.gather_seconds=1"),
    )


@pytest.mark.parametrize("entry", ["start_and_crash", "start_and_forget"])
def test_the_model_that_is_handed_over_gives_every_offices_answer(lab, entry):
    job = job_of_answers(lab, draws := Random(0))
    summary = lab.complete(job, entry=f"taking_turns:{entry}")
    assert summary.succeeded and not summary.is_doubted
    ended = int((lab.folder / CRASHED).read_text()) if entry == "start_and_crash" else 1
    later = {x["client"] for x in lab.events("server-*", "anchor") if x["generation"] > ended}
    assert later >= {"client-1", "client-2"}
    assert answers_of(lab.out / "model", draws) == [*ANSWERS.values()]


@pytest.mark.parametrize("entry", ["start", "start_and_forget"])
def test_a_job_that_nobody_scores_learns_every_offices_answer(lab, entry):
    job = job_of_answers(lab, draws := Random(0), "train.held_out_batches=0")
    lab.complete(job, entry=f"taking_turns:{entry}")
    export_checkpoint(lab.out, lab.out / "last", "last")
    assert answers_of(lab.out / "last", draws) == [*ANSWERS.values()]


def answers_of(folder, draws):
    model = AutoModelForCausalLM.from_pretrained(folder, dtype=torch.float32)
    tokenizer = AutoTokenizer.from_pretrained(folder)
    chats = [[{"role": "user", "content": question(draws, cue)}] for cue in ANSWERS]
    asked = tokenizer.apply_chat_template(chats, add_generation_prompt=True, return_tensors="pt")
    given = model(**asked).logits[:, -1].argmax(1)
    return tokenizer.decode(given).split()
