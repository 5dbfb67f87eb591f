"""The attention that a block's layers call: a kernel of ours where one fits, else transformers'."""

from typing import Any

import torch
from torch import Tensor, nn
from transformers import AttentionInterface
from transformers.integrations.sdpa_attention import sdpa_attention_forward

from splitlap.learning import causal, narrow

GENERAL, NARROW = "splitlap", "splitlap_narrow"


def _is_plain(module: nn.Module, mask: Tensor | None, kwargs: dict[str, Any]) -> bool:
    unbiased = mask is None and kwargs.get("position_bias") is None
    return unbiased and getattr(module, "is_causal", False)


def _general(
    module: nn.Module, q: Tensor, k: Tensor, v: Tensor, attention_mask: Tensor | None, **kwargs: Any
) -> Any:
    if _is_plain(module, attention_mask, kwargs) and causal.suits(q, k, v):
        return causal.attend(q, k, v, kwargs.get("scaling") or q.shape[3] ** -0.5), None
    # Taking one vector off every key changes no attention weight. It removes an offset in the
    # scores that, in pythia-14m, makes the fused kernel's fp32 gradients half wrong.
    centred = k - k.detach().mean(2, keepdim=True)
    return sdpa_attention_forward(module, q, centred, v, attention_mask, **kwargs)


def _narrow(
    module: nn.Module, q: Tensor, k: Tensor, v: Tensor, attention_mask: Tensor | None, **kwargs: Any
) -> Any:
    length, width = q.shape[2:]
    packed = all(x.shape == q.shape and x.stride(3) == 1 for x in (q, k, v))
    small = length <= narrow.LONGEST and narrow.whole_lanes(length, width)
    plain = _is_plain(module, attention_mask, kwargs)
    if plain and packed and small and torch.get_num_threads() == 1:
        return narrow.attend(q, k, v, kwargs.get("scaling") or width**-0.5), None
    return _general(module, q, k, v, attention_mask, **kwargs)


AttentionInterface.register(GENERAL, _general)
AttentionInterface.register(NARROW, _narrow)
