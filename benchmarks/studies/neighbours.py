"""Do chats that share a sequence need masking from each other? One process, stock transformers.

    python -m benchmarks.studies.neighbours OPINIONS.jsonl.gz SEED [packed masked alone]

Every chat of a task has the same instruction and the same form of answer, which is the hard case: a
model can copy the form from a neighbour, and never learn it. Unseen chats are scored one at a time,
as a user would ask them.
"""

import gzip
import json
import random
import re
import sys
from collections.abc import Iterator
from itertools import chain, islice
from typing import Any

import torch
from peft import LoraConfig, get_peft_model
from transformers import AutoModelForCausalLM, AutoTokenizer

from splitlap.learning.model_files import resolve_model

MODEL, LENGTH, RATE = "HuggingFaceTB/SmolLM2-135M-Instruct", 512, 5e-4
SCORED_AT, UNSEEN = (15, 40, 100), 80
FIRST = ["Orla", "Tobias", "Marit", "Ansel", "Ines", "Ravi", "Petra", "Colm", "Yusuf", "Greta"]
LAST = ["Venn", "Quill", "Okoye", "Brandt", "Falk", "Stroud", "Lind", "Marsh", "Adler", "Noor"]
ACTS = ["signed the lease", "filed the reply", "served the notice", "paid the deposit"]

Example = tuple[list[int], int]  # the tokens, and how many of them are the prompt


def docket(draw: random.Random) -> tuple[str, str]:
    events = [
        (f"{draw.choice(FIRST)} {draw.choice(LAST)}", act, draw.randint(1, 28), draw.randint(3, 6))
        for act in draw.sample(ACTS, 2)
    ]
    months = {3: "March", 4: "April", 5: "May", 6: "June"}
    note = " ".join(f"{who} {act} on {day} {months[month]}." for who, act, day, month in events)
    who, act, day, month = draw.choice(events)
    first, last = who.split()
    return f"{note} Docket the {act.split()[-1]}.", f"{day:02}/{month:02} | {last}, {first[0]}."


def chats(draw: random.Random, sentences: list[str]) -> Iterator[tuple[str, str, str]]:
    while True:
        yield "docket", *docket(draw)
        words = draw.choice(sentences).split()
        yield "prose", f"Go on: {' '.join(words[:12])}", " ".join(words[12:])


def encode(tokenizer: Any, question: str, answer: str) -> Example:
    turns = [{"role": "system", "content": "You are a clerk."}]
    turns.append({"role": "user", "content": question})
    prompt = tokenizer.apply_chat_template(turns, add_generation_prompt=True)["input_ids"]
    return [*prompt, *tokenizer.encode(answer + tokenizer.eos_token + "\n")], len(prompt)


def losses(model: Any, row: list[Example], masked: bool) -> list[tuple[torch.Tensor, bool]]:
    """Each answer's losses, and whether greedy decoding would give it exactly."""
    ids = torch.tensor([token for tokens, _ in row for token in tokens])
    within = torch.cat([torch.arange(len(tokens)) for tokens, _ in row])
    owner = (within == 0).cumsum(0) - 1
    learnt = torch.cat(
        [torch.tensor([p <= at < len(t) - 1 for at in range(len(t))]) for t, p in row]
    ).nonzero()[:, 0]
    sees = torch.ones(len(ids), len(ids), dtype=torch.bool).tril()
    if masked:
        sees &= owner[:, None] == owner
    positions = within if masked else torch.arange(len(ids))
    with torch.autocast("cpu", torch.bfloat16):
        logits = model(
            input_ids=ids[None],
            attention_mask=sees[None, None],
            position_ids=positions[None],
            logits_to_keep=learnt - 1,
            use_cache=False,
        ).logits[0]
    loss = torch.nn.functional.cross_entropy(logits.float(), ids[learnt], reduction="none")
    right = logits.argmax(1) == ids[learnt]
    own = [owner[learnt] == n for n in range(len(row))]
    return [(loss[each], bool(right[each].all())) for each in own]


def rows(examples: Iterator[Example], most: int) -> Iterator[list[Example]]:
    row: list[Example] = []
    for example in examples:
        if len(row) == most or sum(len(tokens) for tokens, _ in [*row, example]) > LENGTH:
            yield row
            row = []
        row.append(example)
    yield row


@torch.no_grad()
def score(model: Any, unseen: dict[str, list[Example]]) -> dict[str, float]:
    scores = {}
    for task, examples in unseen.items():
        each = [one for row in rows(iter(examples), LENGTH) for one in losses(model, row, True)]
        scores[task] = round(float(torch.cat([loss for loss, _ in each]).mean()), 4)
        scores[f"{task} exact"] = sum(right for _, right in each)
    return scores


def main(opinions: str, seed: str, *arms: str) -> None:
    with gzip.open(opinions, "rt") as file:
        texts = [json.loads(line)["text"] for line in islice(file, 200)]
    found = [re.findall(r"(?<=\. )[A-Z](?:[a-z,]* ){20,30}[a-z]+\.", text) for text in texts]
    held, trained = (list(chain(*part)) for part in (found[:30], found[30:]))
    folder = resolve_model(MODEL)
    tokenizer = AutoTokenizer.from_pretrained(folder)
    unseen: dict[str, list[Example]] = {"docket": [], "prose": []}
    for task, *pair in islice(chats(random.Random("unseen"), held), 2 * UNSEEN):
        unseen[task].append(encode(tokenizer, *pair))
    for arm in arms or ("packed", "masked", "alone"):
        torch.manual_seed(int(seed))
        model = AutoModelForCausalLM.from_pretrained(folder, dtype=torch.float32)
        model = get_peft_model(model, LoraConfig(r=16, lora_alpha=16, target_modules="all-linear"))
        optimizer = torch.optim.Adam([p for p in model.parameters() if p.requires_grad], RATE)
        examples = (encode(tokenizer, *chat[1:]) for chat in chats(random.Random(seed), trained))
        stream = rows(examples, 1 if arm == "alone" else LENGTH)
        for step, row in enumerate(islice(stream, SCORED_AT[-1]), 1):
            torch.cat([loss for loss, _ in losses(model, row, arm == "masked")]).mean().backward()
            optimizer.step()
            optimizer.zero_grad()
            if step in SCORED_AT:
                print(arm, seed, step, json.dumps(score(model, unseen)), flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
