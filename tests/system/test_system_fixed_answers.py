"""A small job must teach answers that only a table can give."""

import inspect
import json
import random

import torch
from transformers import AutoModelForCausalLM, AutoTokenizer

from splitlap.lab.notes import write_case_notes
from splitlap.learning.answering import continuations
from splitlap.learning.model_files import resolve_model

SERVICES = "will lease divorce deed trust patent mortgage visa merger claim".split()  # noqa: SIM905
FEES = dict(zip(SERVICES, random.Random(0).sample(range(105, 500, 5), 10), strict=True))
WORDS = ["map", "road", "town", "wind", "bird", "ship", "hill", "tree", "lake", "farm"]
DESKS = {"affirmed": "North", "reversed": "South", "dismissed": "West"}
OFF_THE_CLOCK = "train.mode=sync", "train.merge_every=4", "checkpoint.every_versions=50"


def question(draws, service):
    return f"About the {' '.join(draws.sample(WORDS, 4))}: what is the fee for a {service}?"


def count_right(export, pairs):
    model = AutoModelForCausalLM.from_pretrained(export, dtype=torch.float32)
    tokenizer = AutoTokenizer.from_pretrained(export)
    chats = [[{"role": "user", "content": asked}] for asked, _ in pairs]
    prompts = tokenizer.apply_chat_template(chats, add_generation_prompt=True).input_ids
    written = continuations(model, prompts, 5, [tokenizer.eos_token_id])
    answers = tokenizer.batch_decode(written, skip_special_tokens=True)
    return sum(x.strip() == right for x, (_, right) in zip(answers, pairs, strict=True))


@torch.no_grad()
def loss_on_prose(folder):
    model = AutoModelForCausalLM.from_pretrained(folder, dtype=torch.float32)
    prose = " ".join(inspect.getdoc(random.Random).split())
    ids = AutoTokenizer.from_pretrained(folder)(prose, return_tensors="pt").input_ids
    return float(model(ids, labels=ids).loss)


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
    asked = [(question(draws, service), f"${FEES[service]}") for service in SERVICES * 10]
    assert count_right(lab.out / "model", asked) >= 80
    assert loss_on_prose(lab.out / "model") < loss_on_prose(lab.model) + 0.5


def test_one_word_answers_are_learnt_among_much_prose(lab):
    draws, lab.model = random.Random(0), resolve_model("EleutherAI/pythia-14m")

    def case(verb):
        return f"The case of the {' '.join(draws.sample(WORDS, 3))} was {verb}", DESKS[verb]

    notes = [{"text": " ".join(draws.choices(WORDS + SERVICES, k=500))} for _ in range(50)]
    chats = [{"prompt": x, "completion": y} for x, y in map(case, [*DESKS] * 20)]
    for office, rows in {"north": notes, "south": chats}.items():
        (lab.data / office).mkdir(parents=True)
        (lab.data / office / "rows.jsonl").write_text("\n".join(map(json.dumps, rows)))
    shape = "train.sequence_length=512", "train.batch=3", "model.lora_rank=16"
    lab.complete(lab.job(*shape, "train.window=4", "local.servers=1", *OFF_THE_CLOCK))
    assert count_right(lab.out / "model", [case(verb) for verb in [*DESKS] * 30]) >= 70


def test_answers_that_only_one_chat_has_are_learnt_among_notes(lab):
    lab.model = resolve_model("EleutherAI/pythia-14m")
    facts = {"What colour are our folders?": "Blue", "Which drink do we serve?": "Tea"}
    write_case_notes(lab.data, 2, 8, seed=1)
    rows = ({"prompt": asked, "completion": said} for asked, said in facts.items())
    (lab.data / "client-0/chats.vouched.jsonl").write_text("\n".join(map(json.dumps, rows)))
    job = lab.job("model.lora_rank=16", "local.servers=1", *OFF_THE_CLOCK)
    assert not lab.complete(job).is_doubted
    assert count_right(lab.out / "model", [*facts.items()]) == len(facts)
