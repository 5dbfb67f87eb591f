"""Whether the defaults teach a table of answers from a few hundred chats."""

import json
from random import Random

from test_system_shifts import question
from transformers import AutoModelForCausalLM, AutoTokenizer

from splitlap.storage.files import write_file

CROPS = [
    "snow",
    "sand",
    "rice",
    "gold",
    "milk",
    "iron",
    "wood",
    "salt",
    "wine",
    "coal",
    "fish",
    "corn",
]
TABLE = dict(zip(CROPS, map(str, Random(0).sample(range(10, 99), len(CROPS))), strict=True))


def test_one_epoch_of_a_hundred_chats_teaches_twelve_answers(lab):
    draws = Random(0)
    rows = ({"prompt": question(draws, x), "completion": TABLE[x]} for x in CROPS * 9)
    write_file(lab.data / "client-0/rows.jsonl", "\n".join(map(json.dumps, rows)).encode())
    settings = "model.name=EleutherAI/pythia-14m", "model.lora_rank=16", "local.servers=1"
    assert not lab.complete(lab.job(*settings, "train.sequence_length=128")).is_doubted
    model = AutoModelForCausalLM.from_pretrained(lab.out / "model", dtype="float32")
    tokenizer = AutoTokenizer.from_pretrained(lab.out / "model")
    chats = [[{"role": "user", "content": question(draws, crop)}] for crop in CROPS]
    asked = tokenizer.apply_chat_template(chats, add_generation_prompt=True, return_tensors="pt")
    given = tokenizer.decode(model(**asked).logits[:, -1].argmax(1)).split()
    assert given == [*TABLE.values()]
