"""Reads text out of one change of LoRA's B, with the public model alone. For `merge_leak.py`.

A step raises the odds of the tokens that it was made from, each after its own context. So the
reader asks how the change would move each candidate's logit, which one pass of forward-mode
differentiation gives for the whole vocabulary, and weighs that against the model's own odds.
"""

from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any

import torch
from torch import Tensor
from torch.autograd import forward_ad
from torch.nn.functional import cross_entropy
from transformers import AutoModelForCausalLM, DynamicCache

B = ".lora_B.weight"
CANDIDATES = 128  # by each of a few orders, against which the weights are fitted
BEAMS, RUN, REPEAT_PENALTY = 6, 3, 4


class Reader:
    def __init__(self, folder: Path) -> None:
        self._model: Any = AutoModelForCausalLM.from_pretrained(
            folder, dtype=torch.float32, attn_implementation="eager"
        ).requires_grad_(False)
        self._weights = torch.zeros(4)

    @contextmanager
    def aimed(self, adapter: Mapping[str, Tensor], change: Mapping[str, Tensor]) -> Iterator[None]:
        """Makes each pass carry the derivative along `change`, at an adapter whose B is zero."""

        def with_slope(down: Tensor, up: Tensor, _: Any, given: tuple[Tensor], out: Tensor) -> Any:
            value, slope = forward_ad.unpack_dual(out)
            own = forward_ad.unpack_dual(given[0]).primal @ down.T @ up.T
            return forward_ad.make_dual(value, own if slope is None else slope + own)

        hooks = []
        for name, up in change.items():
            down = adapter[name.replace("lora_B", "lora_A")][: up.shape[1]]
            hook = partial(with_slope, down, up)
            module = self._model.get_submodule(name.removesuffix(B))
            hooks.append(module.register_forward_hook(hook))
        with forward_ad.dual_level():
            yield
        for each in hooks:
            each.remove()

    def fit(self, rows: Tensor) -> None:
        """Learns how far to trust each clue, from a change that is known to hold these rows."""
        every = self._clues(rows[:, :-1]).flatten(0, 1)
        orders = (every[..., 0] + trust * every[..., 1] for trust in (0, 2, 8))
        rivals = (order.topk(CANDIDATES).indices for order in orders)
        ids = torch.cat([rows[:, 1:].reshape(-1, 1), *rivals], 1)
        clues = every.take_along_dim(ids[..., None], 1)
        is_repeat = (ids[:, :, None] == ids[:, None]).tril(-1).any(-1)
        units = torch.tensor([1, 1, float(clues[..., 2].std()), 1])
        prior, right = torch.tensor([1.0, 0, 0, 0]), torch.zeros(len(clues), dtype=torch.long)
        weights = prior.clone().requires_grad_()
        solver = torch.optim.LBFGS([weights], max_iter=100, line_search_fn="strong_wolfe")

        def loss() -> Tensor:
            solver.zero_grad()
            scores = (clues @ (weights / units)).masked_fill(is_repeat, -torch.inf)
            total = cross_entropy(scores, right, reduction="sum") + (weights - prior).square().sum()
            total.backward()
            return total

        solver.step(loss)
        self._weights = weights.detach() / units

    def next_tokens(self, rows: Tensor) -> Tensor:
        """Tells for each token whether it is the first guess after its true context."""
        guesses = [(self._clues(x[:, :-1]) @ self._weights).argmax(-1) for x in rows.split(2)]
        return torch.cat(guesses) == rows[:, 1:]

    def match(self, rows: Tensor) -> Tensor:
        """Scores each row as a guessed sentence: how well its tokens agree with the change."""
        slopes = self._clues(rows[:, :-1])[..., 1]
        return slopes.gather(2, rows[:, 1:, None])[:, 1:].mean((1, 2))

    def read_on(self, hints: Tensor, length: int) -> Tensor:
        """Returns the `length` tokens that a beam search puts after each hint."""
        cache, texts = DynamicCache(), hints.repeat_interleave(BEAMS, 0)
        totals, unread = torch.full((len(hints), BEAMS), -1e9), texts
        totals[:, 0] = 0
        for _ in range(length):
            scores = (self._clues(unread, cache)[:, -1] @ self._weights).log_softmax(-1)
            runs = texts.unfold(1, RUN, 1)  # a beam would otherwise loop on its best phrase
            beams, places = (runs[..., :-1] == texts[:, None, 1 - RUN :]).all(-1).nonzero().T
            scores[beams, runs[beams, places, -1]] -= REPEAT_PENALTY
            totals, best = (scores + totals.view(-1, 1)).view(len(hints), -1).topk(BEAMS)
            firsts = BEAMS * torch.arange(len(hints))[:, None]
            parents, unread = (firsts + best // scores.shape[1]).flatten(), best % scores.shape[1]
            cache.reorder_cache(parents)
            unread = unread.view(-1, 1)
            texts = torch.cat([texts[parents], unread], 1)
        return texts[::BEAMS, -length:]

    def _clues(self, ids: Tensor, cache: DynamicCache | None = None) -> Tensor:
        """For each candidate: its log odds, its slope in two units, and how surprising it is."""
        kept = 0 if cache is None else 1
        out = self._model(ids, cache=cache, use_cache=bool(kept), logits_to_keep=kept)
        logits, slope = forward_ad.unpack_dual(out.logits)
        odds, spread = logits.softmax(-1), slope.std(-1, keepdim=True)
        slope -= (odds * slope).sum(-1, keepdim=True)
        return torch.stack([logits.log_softmax(-1), slope / spread, slope, (1 - odds) ** 2], -1)
