"""Greedy continuations of many prompts, by a stock model."""

from collections.abc import Callable, Sequence
from typing import Any

import torch
from transformers import GenerationConfig

TOKENS_A_BATCH = 4096  # bounds the cache of keys and values: 1.5 GiB at 1.3B


@torch.no_grad()
def continuations(
    model: Any,
    prompts: Sequence[list[int]],
    most: int,
    stops: list[int],
    on_done: Callable[[int], object] = lambda _: None,
) -> list[list[int]]:
    """Up to `most` tokens after each prompt, with the stop if one came. `on_done` counts them."""
    order = sorted(range(len(prompts)), key=lambda index: -len(prompts[index]))
    model.generation_config = GenerationConfig()  # a model's own may sample, or punish repeats
    found: list[list[int]] = [[] for _ in prompts]
    while order:
        longest = len(prompts[order[0]])
        size = max(1, TOKENS_A_BATCH // (longest + most))
        batch, order = order[:size], order[size:]
        gaps = [longest - len(prompts[index]) for index in batch]
        rows = [stops[:1] * gap + prompts[index] for gap, index in zip(gaps, batch, strict=True)]
        mask = torch.arange(longest) >= torch.tensor(gaps)[:, None]
        written = model.generate(
            input_ids=torch.tensor(rows, device=model.device),
            attention_mask=mask.long().to(model.device),
            max_new_tokens=most,
            do_sample=False,
            eos_token_id=stops,
            pad_token_id=stops[0],
        )
        for index, row in zip(batch, written[:, longest:].tolist(), strict=True):
            end = next((at + 1 for at, token in enumerate(row) if token in stops), most)
            found[index] = row[:end]
        on_done(len(batch))
    return found
