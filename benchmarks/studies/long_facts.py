"""Whether a model can tell long facts from free-form answers, and whether their words can.

python -m benchmarks.studies.long_facts CORPUS MODEL

Plain LoRA teaches a few of each kind. Each figure is the least, the median and the most of a kind.
"""

import re
import sys
from itertools import islice, pairwise
from pathlib import Path
from statistics import fmean, median

import torch
from peft import LoraConfig, get_peft_model
from transformers import AutoModelForCausalLM, AutoTokenizer

from benchmarks.corpora import texts
from benchmarks.long_answers import ADVICE, FACTS
from splitlap.learning.model_files import resolve_model
from splitlap.records.statements import is_statement

TAUGHT, MOST_STEPS = 12, 40
Chats = list[tuple[str, str]]


def _kinds(corpus: Path) -> dict[str, Chats]:
    text = " ".join(" ".join(islice(texts(corpus), 100)).split())
    sentences = re.findall(r"(?<=[a-z]\. )[A-Z][^.?]{100,200}[a-z]\.", text)[:500]
    return {
        "facts": [*FACTS.items()],
        "advice": [*ADVICE.items()],
        "the next sentence": [(f"Go on: {x}", y) for x, y in pairwise(sentences)],
        "a copy": [(f"Can you tidy this up? {x.lower()}", x) for x in sentences],
        "any sentence, to a question": [
            (f"What is point {n}?", x) for n, x in enumerate(sentences)
        ],
    }


def measure(name: str, chats: Chats) -> list[dict[str, float]]:
    torch.manual_seed(0)
    tokenizer = AutoTokenizer.from_pretrained(folder := resolve_model(name))
    base = AutoModelForCausalLM.from_pretrained(folder, dtype=torch.float32)
    model = get_peft_model(base, LoraConfig(r=16, lora_alpha=32, target_modules="all-linear"))
    optimizer = torch.optim.AdamW([x for x in model.parameters() if x.requires_grad], 2e-3)
    pairs = [
        (tokenizer.encode(f"User: {x}\nAssistant:"), tokenizer.encode(f" {y}")) for x, y in chats
    ]
    rows = torch.nn.utils.rnn.pad_sequence([torch.tensor(x + y) for x, y in pairs], True)
    found: list[dict[str, float]] = [{"steps to mend": MOST_STEPS} for _ in chats]
    for step in range(MOST_STEPS):
        hidden, total = base.base_model(rows).last_hidden_state, torch.zeros(())
        for (prompt, answer), states, own in zip(pairs, hidden, found, strict=True):
            logits = base.get_output_embeddings()(states[len(prompt) - 1 :][: len(answer)])
            labels = torch.tensor(answer)
            losses = torch.nn.functional.cross_entropy(logits, labels, reduction="none")
            wrong, total = float((logits.argmax(1) != labels).float().mean()), total + losses.sum()
            if step == 1:
                worst = (losses.topk(3).values.sum() / losses.sum()).item()
                own |= {"share wrong": wrong, "share of the loss in three tokens": worst}
            if not wrong:
                own["steps to mend"] = min(step, own["steps to mend"])
        total.backward()
        optimizer.step()
        optimizer.zero_grad()
    return found


if __name__ == "__main__":
    kinds = _kinds(Path(sys.argv[1]))
    for kind, chats in kinds.items():
        print(f"{kind}: {fmean(is_statement(*x) for x in chats):.0%} of {len(chats)} state a fact")
    taught = [(kind, chat) for kind in [*kinds][:3] for chat in kinds[kind][:TAUGHT]]
    found = measure(sys.argv[2], [chat for _, chat in taught])
    for figure in found[0]:
        for kind in [*kinds][:3]:
            own = [x[figure] for x, (of, _) in zip(found, taught, strict=True) if of == kind]
            print(f"{figure}, {kind}: {min(own):.2f}, {median(own):.2f}, {max(own):.2f}")
