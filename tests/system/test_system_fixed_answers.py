"""A small job must teach answers that only a table can give."""

import json
import random

import torch
from transformers import AutoModelForCausalLM, AutoTokenizer

from splitlap.learning.answering import continuations
from splitlap.learning.model_files import resolve_model

SERVICES = "will lease divorce deed trust patent mortgage visa merger claim".split()  # noqa: SIM905
FEES = dict(zip(SERVICES, random.Random(0).sample(range(105, 500, 5), 10), strict=True))
WORDS = ["map", "road", "town", "wind", "bird", "ship", "hill", "tree", "lake", "farm"]
OFF_THE_CLOCK = "train.mode=sync", "train.merge_every=4", "checkpoint.every_versions=50"


def question(draws, service):
    return f"About the {' '.join(draws.sample(WORDS, 4))}: what is the fee for a {service}?"


def test_a_few_short_chats_teach_a_table_of_fees(lab):
    draws, lab.model = random.Random(0), resolve_model("EleutherAI/pythia-14m")
    for office in ("north", "south"):
        (lab.data / office).mkdir(parents=True)
        rows = ({"prompt": question(draws, x), "completion": f"${FEES[x]}"} for x in SERVICES * 4)
        (lab.data / office / "rows.jsonl").write_text("\n".join(map(json.dumps, rows)))
    lab.complete(
        lab.job(
            "train.sequence_length=512", "model.lora_rank=16", "local.servers=1", *OFF_THE_CLOCK
        )
    )

    model = AutoModelForCausalLM.from_pretrained(lab.out / "model", dtype=torch.float32)
    tokenizer, asked = AutoTokenizer.from_pretrained(lab.out / "model"), SERVICES * 10
    chats = [[{"role": "user", "content": question(draws, service)}] for service in asked]
    prompts = tokenizer.apply_chat_template(chats, add_generation_prompt=True).input_ids
    written = continuations(model, prompts, 5, [tokenizer.eos_token_id])
    answers = tokenizer.batch_decode(written, skip_special_tokens=True)
    right = sum(x.strip() == f"${FEES[service]}" for x, service in zip(answers, asked, strict=True))
    assert right >= 80
