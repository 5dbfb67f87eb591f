"""Which wrong answers look fixed, while an assistant is part of the way through learning them.

python -m benchmarks.studies.near_misses CORPUS OUT

Plain LoRA teaches SmolLM2-135M-Instruct tables of facts and free-form answers. At a few steps,
OUT gets each taught answer's tokens, as a string: `.` if right and `x` if wrong, or for
digits `0` and `9`. If OUT is there already, it is only summed up.
"""

import gzip
import json
import re
import sys
from collections.abc import Callable, Iterator
from itertools import islice
from pathlib import Path
from random import Random

import torch
from peft import LoraConfig, get_peft_model
from transformers import AutoModelForCausalLM, AutoTokenizer

from benchmarks.lone_answer import OTHER_WORDS
from splitlap.learning.marking import figure_tokens, is_near
from splitlap.learning.model_files import resolve_model

MATTERS = "will lease divorce deed trust patent mortgage visa merger claim appeal loan".split()  # noqa: SIM905
FACTS: dict[str, Callable[[Random, str], str]] = {
    "one word": lambda draws, _: draws.choice(OTHER_WORDS).title(),
    "a figure": lambda draws, _: f"${draws.randrange(100, 999)}",
    "a fee in a sentence": lambda draws, x: (
        f"Our fee for a {x} is ${draws.randrange(1000, 9999):,}."
    ),
    "a long number": lambda draws, _: f"Use account {draws.randrange(10**8, 10**9)} for that.",
    "two facts": lambda draws, x: (
        f"It takes {draws.randrange(11, 99)} days to finish a {x} at our office, "
        f"and you sign it in room {draws.randrange(100, 999)}."
    ),
}
FREE_WORDS = (3, 6), (7, 10), (11, 15), (16, 30)
BATCH, CHECKED_AT, EACH = 8, (0, 15, 30, 60), 24
RULES: dict[str, Callable[[str], bool]] = {
    "within 6": lambda marks: len(marks.strip(".0")) <= 6,
    "within 12": lambda marks: len(marks.strip(".0")) <= 12,
    "within 6, or a third": lambda marks: is_near([x in "x9" for x in marks], [False] * len(marks)),
    "splitlap": lambda marks: is_near([x in "x9" for x in marks], [x in "09" for x in marks]),
}


def _chats(corpus: Path) -> Iterator[tuple[str, str, str]]:
    draws = Random(0)
    for number, (kind, fact) in enumerate(FACTS.items()):
        table = {matter: fact(draws, matter) for matter in MATTERS}
        for matter in MATTERS * 6:
            about = " ".join(draws.sample(OTHER_WORDS, 2))
            yield kind, f"Re {about}: what does list {number} say of a {matter}?", table[matter]
    with gzip.open(corpus, "rt") as lines:
        text = " ".join(json.loads(line)["text"] for line in islice(lines, 200))
    sentences = [" ".join(x.split()) for x in re.findall(r"(?<=\. )[A-Z][a-z ,]{15,200}\.", text)]
    for least, most in FREE_WORDS:
        fitting = [x for x in dict.fromkeys(sentences) if least <= len(x.split()) <= most]
        for answer in draws.sample(fitting, EACH):
            yield f"free, {least}-{most} words", f"Go on: {draws.choice(sentences)[:60]}", answer


def measure(corpus: Path) -> dict[str, dict[str, list[str]]]:
    torch.manual_seed(0)
    folder = resolve_model("HuggingFaceTB/SmolLM2-135M-Instruct")
    tokenizer = AutoTokenizer.from_pretrained(folder)
    figures = figure_tokens(tokenizer.get_vocab())
    base = AutoModelForCausalLM.from_pretrained(folder, dtype=torch.float32)
    model = get_peft_model(base, LoraConfig(r=16, lora_alpha=32, target_modules="all-linear"))
    optimizer = torch.optim.AdamW([x for x in model.parameters() if x.requires_grad], 1e-3)

    def run(chats: list[tuple[str, str, str]]) -> tuple[torch.Tensor, list[str]]:
        opening = "<|im_start|>user\n{}<|im_end|>\n<|im_start|>assistant\n"
        prompts = [tokenizer.encode(opening.format(asked)) for _, asked, _ in chats]
        answers = [tokenizer.encode(f"{answer}<|im_end|>") for *_, answer in chats]
        rows = [torch.tensor(x + y) for x, y in zip(prompts, answers, strict=True)]
        hidden = base.model(torch.nn.utils.rnn.pad_sequence(rows, True)).last_hidden_state
        own = [
            h[len(x) - 1 : len(row) - 1] for h, x, row in zip(hidden, prompts, rows, strict=True)
        ]
        logits, labels = base.lm_head(torch.cat(own)), torch.tensor([x for y in answers for x in y])
        wrong = (logits.argmax(1) != labels).split([len(each) for each in answers])
        marks = [
            "".join(("09" if x in figures else ".x")[y] for x, y in zip(*each, strict=True))
            for each in zip(answers, (each.tolist() for each in wrong), strict=True)
        ]
        return torch.nn.functional.cross_entropy(logits, labels), marks

    chats, found = [*_chats(corpus)], {}
    order = Random(1).sample(chats, len(chats)) * 2
    for step in range(max(CHECKED_AT) + 1):
        if step in CHECKED_AT:
            kinds = {kind: [x for x in chats if x[0] == kind][:EACH] for kind, *_ in chats}
            with torch.no_grad():
                found[str(step)] = {kind: run(own)[1] for kind, own in kinds.items()}
        run(order[step * BATCH : (step + 1) * BATCH])[0].backward()
        optimizer.step()
        optimizer.zero_grad()
    return found


if __name__ == "__main__":
    corpus, out = map(Path, sys.argv[1:3])
    if not out.exists():
        out.write_text(json.dumps(measure(corpus)))
    for step, kinds in json.loads(out.read_text()).items():
        print(f"Step {step}: wrong answers, and those of them that are near by {[*RULES]}")
        for kind, marks in kinds.items():
            wrong = [each for each in marks if each.strip(".0")]
            print(f"  {kind:24}{len(wrong):4}", *(sum(map(x, wrong)) for x in RULES.values()))
