"""Offices with one answer each must leave a model that works with no office's own copy."""

import json
import random

import pytest
import torch
from transformers import AutoModelForCausalLM, AutoTokenizer

from splitlap.learning.model_files import resolve_model

CUES = {"north": "snow", "south": "sand", "east": "rice", "west": "gold"}
OTHER_WORDS = ["map", "road", "town", "wind", "bird", "ship", "hill", "tree", "lake", "farm"]
ROWS, MISLEADING = 300, 0.4
ONE_A_SEQUENCE = "train.sequence_length=16", "train.batch=8"
EIGHT_A_SEQUENCE = "train.sequence_length=128", "train.batch=2"
OFF_THE_CLOCK = "train.merge_every=2", "checkpoint.every_versions=50"
MODES = {
    "default": (*ONE_A_SEQUENCE, "checkpoint.every_seconds=30"),
    "sync": (*ONE_A_SEQUENCE, *OFF_THE_CLOCK, "train.mode=sync"),
    "packed": (*EIGHT_A_SEQUENCE, *OFF_THE_CLOCK, "train.mode=async"),
}


def question(draws, cue):
    words = draws.sample(OTHER_WORDS, 4)
    words.insert(draws.randrange(5), cue)
    return " ".join(words) + "?"


@pytest.mark.parametrize("mode", MODES)
def test_the_export_goes_by_the_question_though_each_office_has_one_answer(lab, mode):
    """Some cues mislead, so it always pays an office's own layers to give its answer away."""
    draws, lab.model = random.Random(0), resolve_model("EleutherAI/pythia-14m")
    for answer, cue in CUES.items():
        (lab.data / answer).mkdir(parents=True)
        cues = (
            draws.choice([*CUES.values()]) if draws.random() < MISLEADING else cue
            for _ in range(ROWS)
        )
        rows = ({"prompt": question(draws, each), "completion": answer} for each in cues)
        (lab.data / answer / "rows.jsonl").write_text("\n".join(map(json.dumps, rows)))
    one_pass = "train.rounds=0", "train.held_out_batches=0"
    lab.complete(lab.job(*MODES[mode], *one_pass, "local.servers=1"))

    model = AutoModelForCausalLM.from_pretrained(lab.out / "model", dtype=torch.float32)
    tokenizer, right = AutoTokenizer.from_pretrained(lab.out / "model"), 0
    for answer, cue in CUES.items():
        chats = [[{"role": "user", "content": question(draws, cue)}] for _ in range(25)]
        asked = tokenizer.apply_chat_template(
            chats, add_generation_prompt=True, return_tensors="pt"
        )
        given = tokenizer.batch_decode(model(**asked).logits[:, -1:].argmax(-1))
        right += given.count(f" {answer}")
    assert right >= 80


@pytest.mark.parametrize(("pairs", "is_merged"), [(8, False), (40, True)])
def test_a_merge_waits_for_enough_words_however_many_micro_batches_they_are_in(
    lab, pairs, is_merged
):
    draws = random.Random(0)
    for answer, cue in CUES.items():
        (lab.data / answer).mkdir(parents=True)
        rows = ({"prompt": question(draws, cue), "completion": answer} for _ in range(pairs))
        (lab.data / answer / "rows.jsonl").write_text("\n".join(map(json.dumps, rows)))
    keys = "train.sequence_length=512", "model.lora_rank=16", "local.servers=1"
    lab.complete(lab.job(*keys, "checkpoint.every_seconds=3600"))
    steps = [x for x in lab.events("server-0", "step") if x["side"] == "client" and x["weight"]]
    assert steps and any(each["real"] == 1 for each in steps) == is_merged
    assert all(each["real"] == 1 or "saves_sum" in each for each in steps)
