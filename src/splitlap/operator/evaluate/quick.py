"""Runs a stock model's own layers in fp32, with less waste. See journal/quick-evaluate.md."""

from collections.abc import Callable, Sequence
from itertools import groupby, takewhile
from typing import Any

import torch
from torch import Tensor, nn
from transformers import (
    AttentionInterface,
    AttentionMaskInterface,
    Cache,
    DynamicCache,
    DynamicLayer,
)
from transformers.masking_utils import sdpa_mask

from splitlap.learning import answering, attention
from splitlap.learning.projection import ONEDNN

ATTENTION = "splitlap_decoding"
CACHE_BYTES = 2**30  # of keys and values
TOKENS_A_PASS = 512


class _Packed(nn.Module):
    """A linear layer whose weight is laid out for oneDNN once, and not at each call."""

    def __init__(self, plain: nn.Linear) -> None:
        super().__init__()
        self.weight = torch.ops.mkldnn._reorder_linear_weight(plain.weight.detach(), TOKENS_A_PASS)
        self.bias = plain.bias

    def forward(self, inputs: Tensor) -> Any:
        return torch.ops.mkldnn._linear_pointwise(inputs, self.weight, self.bias, "none", [], "")


def quicken(model: Any) -> Any:
    """Changes a model in place, after which it can neither be trained nor saved."""
    if ONEDNN and model.device.type == "cpu":
        for name in [name for name, each in model.named_modules() if type(each) is nn.Linear]:
            model.set_submodule(name, _Packed(model.get_submodule(name)))
    if model.config._attn_implementation == "sdpa":
        model.set_attn_implementation(ATTENTION)
    return model


def _attend(module: Any, q: Tensor, k: Tensor, v: Tensor, attention_mask: Any, **more: Any) -> Any:
    """For one new token, takes the heads that share keys as one, so that no key is copied."""
    if q.shape[2] > 1 or more.get("position_bias") is not None:
        return AttentionInterface()[attention.NAME](module, q, k, v, attention_mask, **more)
    grouped, scale = q.reshape(*k.shape[:2], -1, q.shape[3]), more.get("scaling")
    mixed = nn.functional.scaled_dot_product_attention(grouped, k, v, attention_mask, scale=scale)
    return mixed.reshape(len(q), 1, q.shape[1], -1), None


AttentionInterface.register(ATTENTION, _attend)
AttentionMaskInterface.register(ATTENTION, sdpa_mask)


class _Roomy(DynamicLayer):
    """A layer's cache that grows within its room, where the stock one is copied for each token."""

    def __init__(self, room: Sequence[Tensor], filled: int) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self._room, self.is_initialized = room, True
        self.keys, self.values = (each[:, :, :filled] for each in room)

    def update(self, key_states: Tensor, value_states: Tensor, *_: Any, **__: Any) -> Any:
        end = (start := self.get_seq_length()) + key_states.shape[2]
        self.keys, self.values = (each[:, :, :end] for each in self._room)
        self.keys[:, :, start:], self.values[:, :, start:] = key_states, value_states
        return self.keys, self.values


def _cache(room: list[Tensor], rows: slice, gap: int, filled: int) -> Cache:
    views = [each[rows, :, gap:] for each in room]
    return Cache([_Roomy(views[at : at + 2], filled) for at in range(0, len(room), 2)])


@torch.inference_mode()
def continuations(
    model: Any,
    prompts: Sequence[list[int]],
    most: int,
    stops: list[int],
    on_done: Callable[[int], object],
) -> list[list[int]]:
    """Gives what `answering.continuations` does, which it calls unless all attention is plain."""
    if not prompts:
        return []
    columns = zip(*(each[:-1] for each in prompts), strict=False)
    shared = sum(1 for _ in takewhile(lambda column: len(set(column)) == 1, columns))
    opening = torch.tensor([prompts[0][: max(1, shared)]], device=model.device)
    cache = model(input_ids=opening, use_cache=True, logits_to_keep=1).get("cache")
    if type(cache) is not DynamicCache or {*map(type, cache.layers)} != {DynamicLayer}:
        return answering.continuations(model, prompts, most, stops, on_done)
    layers: list[Any] = cache.layers
    known = [each for layer in layers for each in (layer.keys, layer.values)]
    tokens = CACHE_BYTES * opening.numel() // sum(each.nbytes for each in known)
    order, found = (
        sorted(range(len(prompts)), key=lambda at: -len(prompts[at])),
        dict[int, list[int]](),
    )
    while order:
        size = max(1, tokens // (len(prompts[order[0]]) + most))
        batch, order = order[:size], order[size:]
        rows = _Batch(model, [prompts[at] for at in batch], known, shared, most)
        found.update(zip(batch, rows.finish(most, stops, on_done), strict=True))
    return [found[at] for at in range(len(prompts))]


class _Batch:
    """Prompts, longest first, whose keys and values end in one column."""

    def __init__(
        self, model: Any, prompts: list[list[int]], known: list[Tensor], shared: int, most: int
    ) -> None:
        """Reads the prompts, but for their padding and the `shared` tokens that are `known`."""
        self._model, self._longest = model, len(prompts[0])
        self._gaps, self._written = [self._longest - len(x) for x in prompts], list[list[int]]()
        width = self._longest + most
        self._room = [x.new_empty(len(prompts), x.shape[1], width, x.shape[3]) for x in known]

        def pass_of(row: int) -> tuple[int, int]:
            return self._gaps[row], row * (len(prompts[row]) - shared) // TOKENS_A_PASS

        for (gap, _), alike in groupby(range(len(prompts)), pass_of):
            rows = slice(first := len(self._written), first + len([*alike]))
            for room, each in zip(self._room, known, strict=True):
                room[rows, :, :gap], room[rows, :, gap : gap + shared] = 0, each[:, :, :shared]
            ids = [each[shared:] for each in prompts[rows]]
            self._written += ([x] for x in self._next(ids, _cache(self._room, rows, gap, shared)))

    def finish(
        self, most: int, stops: list[int], on_done: Callable[[int], object]
    ) -> list[list[int]]:
        """Writes the answers. The last row takes the place of each that has ended."""
        live, device = list(range(len(self._written))), self._model.device
        for filled in range(self._longest, self._longest + most - 1):
            for at in reversed(range(len(live))):
                if self._written[live[at]][-1] in stops:
                    for room in self._room:
                        room[at, :, :filled] = room[len(live) - 1, :, :filled]
                    live[at] = live[-1]
                    live.pop()
                    on_done(1)
            if not live:
                break
            gaps = torch.tensor([[self._gaps[row]] for row in live], device=device)
            tokens = self._next(
                [self._written[row][-1:] for row in live],
                _cache(self._room, slice(len(live)), 0, filled),
                attention_mask=torch.arange(filled + 1, device=device) >= gaps,
                position_ids=filled - gaps,
            )
            for row, token in zip(live, tokens, strict=True):
                self._written[row].append(token)
        on_done(len(live))
        return self._written

    def _next(self, ids: list[list[int]], cache: Cache, **more: Tensor) -> Any:
        given = torch.tensor(ids, device=self._model.device)
        said = self._model(given, cache=cache, use_cache=True, logits_to_keep=1, **more)
        return said.logits[:, -1].cpu().numpy().argmax(1).tolist()  # torch's takes far longer
