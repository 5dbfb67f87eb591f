"""Four offices with one answer each, to questions whose cue sometimes misleads."""

import json
import random
from pathlib import Path

import torch
from transformers import AutoModelForCausalLM, AutoTokenizer

from splitlap.learning.stock import quiet
from splitlap.storage.files import write_file

CUES = {"north": "snow", "south": "sand", "east": "rice", "west": "gold"}
OTHER_WORDS = ["map", "road", "town", "wind", "bird", "ship", "hill", "tree", "lake", "farm"]
ROWS, MISLEADING, QUESTIONS = 1600, 0.4, 100


def question(draws: random.Random, cue: str) -> str:
    words = draws.sample(OTHER_WORDS, 4)
    words.insert(draws.randrange(5), cue)
    return " ".join(words) + "?"


def write_offices(out: Path) -> None:
    draws = random.Random(0)
    for number, (answer, cue) in enumerate(CUES.items()):
        cues = (
            draws.choice([*CUES.values()]) if draws.random() < MISLEADING else cue
            for _ in range(ROWS)
        )
        rows = ({"prompt": question(draws, each), "completion": answer} for each in cues)
        write_file(out / f"client-{number}/rows.jsonl", "\n".join(map(json.dumps, rows)).encode())


@torch.no_grad()
def right_answers(export: Path) -> list[float]:
    """Returns, for each office, the share of questions with its cue that get its answer."""
    with quiet():
        model = AutoModelForCausalLM.from_pretrained(export, dtype=torch.float32)
    tokenizer, draws, shares = AutoTokenizer.from_pretrained(export), random.Random(1), []
    for answer, cue in CUES.items():
        chats = [[{"role": "user", "content": question(draws, cue)}] for _ in range(QUESTIONS)]
        asked = tokenizer.apply_chat_template(chats, add_generation_prompt=True, return_dict=False)
        given = tokenizer.batch_decode(model(torch.tensor(asked)).logits[:, -1:].argmax(-1))
        shares.append(given.count(f" {answer}") / QUESTIONS)
    return shares
