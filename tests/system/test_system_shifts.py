"""A real job whose offices are never awake together."""

import json
from random import Random

import pytest
import torch
from transformers import AutoModelForCausalLM, AutoTokenizer

from splitlap.storage.files import write_file


@pytest.mark.parametrize("entry", ["start", "start_and_forget"])
def test_the_model_that_is_handed_over_gives_every_offices_answer(lab, entry):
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
    assert summary.succeeded and not summary.is_doubted
    recalled = {each["client"] for each in lab.events("server-*", "recall") if each["anchors"]}
    assert "client-0" in recalled or entry == "start"

    model = AutoModelForCausalLM.from_pretrained(lab.out / "model", dtype=torch.float32)
    tokenizer = AutoTokenizer.from_pretrained(lab.out / "model")
    chats = [[{"role": "user", "content": question(cue)}] for cue in answers]
    asked = tokenizer.apply_chat_template(chats, add_generation_prompt=True, return_tensors="pt")
    given = model(**asked).logits[:, -1].argmax(1)
    assert tokenizer.decode(given).split() == [*answers.values()]
