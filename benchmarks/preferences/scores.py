"""Asks an export, in stock transformers, about new feedback, prose and instructions."""

from pathlib import Path
from typing import Any

import msgspec
import torch
from peft import PeftModel
from torch import Tensor
from transformers import AutoModelForCausalLM, AutoTokenizer

from benchmarks.corpora import made, texts
from benchmarks.preferences.rows import FAULTS
from splitlap.learning.tokenizer import ModelTokenizer
from splitlap.operator.evaluate.instructions import ANSWER_TOKENS, instructions
from splitlap.operator.evaluate.quick import continuations, quicken

PROSE_TOKENS, AT_ONCE = 256, 10


def scores(base: Path, export: Path, text: Path) -> dict[str, Any]:
    rows = msgspec.json.Decoder().decode_lines((text / "test.jsonl").read_bytes())
    kept = made(text / "start.pt", lambda draft: torch.save(_read(base, None, rows, text), draft))
    then, prose_then, followed_then = torch.load(kept)
    now, prose_now, followed = _read(base, export, rows, text)
    good, bad = (now - then).unbind(1)
    faults = [row["fault"] for row in rows]
    is_right = (good > bad).float()
    return {
        "accuracy": float(is_right.mean()),
        "by_fault": {x: float(is_right[[y == x for y in faults]].mean()) for x in FAULTS},
        "bad_less_likely": float((bad < 0).float().mean()),
        "good_nats": float(good.mean()),
        "bad_nats": float(bad.mean()),
        "prose_gain": float(prose_then - prose_now),
        "followed": float(followed.float().mean()),
        "followed_before": float(followed_then.float().mean()),
    }


@torch.no_grad()
def _read(base: Path, export: Path | None, rows: list[Any], text: Path) -> tuple[Tensor, ...]:
    """Returns each pair's two log-probabilities, the loss on prose, and what it obeys."""
    tokenizer = AutoTokenizer.from_pretrained(base)
    model: Any = AutoModelForCausalLM.from_pretrained(base, dtype=torch.float32)
    if export:
        model = PeftModel.from_pretrained(model, export).merge_and_unload()
    model, examples = quicken(model), []
    for row in rows:
        asked = tokenizer.apply_chat_template(row["prompt"], add_generation_prompt=True).input_ids
        for side in "chosen", "rejected":
            answer = [*tokenizer(row[side][0]["content"]).input_ids, tokenizer.eos_token_id]
            examples.append((asked, answer))
    sums = [
        _log_odds(model, examples[at : at + AT_ONCE]) for at in range(0, len(examples), AT_ONCE)
    ]
    notes = [tokenizer(each).input_ids[:PROSE_TOKENS] for each in texts(text / "test-prose.jsonl")]
    prose = torch.cat([_log_odds(model, [(ids[:1], ids[1:])]) / (len(ids) - 1) for ids in notes])
    return torch.cat(sums).view(-1, 2), -prose.mean(), _follows(model, ModelTokenizer(base))


def _follows(model: Any, tokenizer: ModelTokenizer) -> Tensor:
    """Tells for each of `splitlap evaluate`'s instructions whether the model follows it."""
    prompts = [tokenizer.asking(each.prompt) for each in instructions()]
    written = continuations(model, prompts, ANSWER_TOKENS, tokenizer.stops, lambda _: None)
    answers = tokenizer.stock.batch_decode(written, skip_special_tokens=True)
    return torch.tensor([x.is_followed(y) for x, y in zip(instructions(), answers, strict=True)])


def _log_odds(model: Any, examples: list[tuple[list[int], list[int]]]) -> Tensor:
    whole = [torch.tensor(asked + answer) for asked, answer in examples]
    hidden = model.model(torch.nn.utils.rnn.pad_sequence(whole, True)).last_hidden_state
    sums = []
    for own, (asked, answer) in zip(hidden, examples, strict=True):
        logits = model.lm_head(own[len(asked) - 1 :][: len(answer)])
        sums.append(logits.log_softmax(1).gather(1, torch.tensor(answer)[:, None]).sum())
    return torch.stack(sums)
