"""The attention that a block's layers call: causal.c where it fits, else transformers'."""

from collections.abc import Sequence
from functools import partial
from typing import Any

import torch
from torch import Tensor, nn
from transformers import AttentionInterface
from transformers.integrations.sdpa_attention import sdpa_attention_forward

from splitlap.learning.fusion import worked_out
from splitlap.learning.kernels import causal

NAME, ROUNDED_NAME = "splitlap", "splitlap_bf16"


def _is_plain(module: nn.Module, mask: Tensor | None, kwargs: dict[str, Any]) -> bool:
    unbiased = mask is None and kwargs.get("position_bias") is None
    return unbiased and getattr(module, "is_causal", False)


def _attend(
    may_round: bool,
    module: nn.Module,
    q: Tensor,
    k: Tensor,
    v: Tensor,
    attention_mask: Tensor | None,
    chat_lengths: Sequence[int] = (),
    **kwargs: Any,
) -> Any:
    """With `chat_lengths`, the one sequence has those chats in a row, and each sees only itself."""
    q, k = worked_out(q), worked_out(k)
    if chat_lengths:
        # Cut by position, so that the pieces' gradients are joined as the projections want them.
        pieces = (x.transpose(1, 2).split(list(chat_lengths), 1) for x in (q, k, v))
        chats = ([x.transpose(1, 2) for x in chat] for chat in zip(*pieces, strict=True))
        attend = partial(_attend, may_round, module, attention_mask=attention_mask, **kwargs)
        each = [attend(*chat)[0] for chat in chats]
        return torch.cat(each, 1), None
    if _is_plain(module, attention_mask, kwargs) and causal.suits(q, k, v):
        return causal.attend(q, k, v, kwargs.get("scaling") or q.shape[3] ** -0.5, may_round), None
    # Taking one vector off every key changes no attention weight. It removes an offset in the
    # scores that, in pythia-14m, makes the fused kernel's fp32 gradients half wrong.
    centred = k - k.detach().mean(2, keepdim=True)
    return sdpa_attention_forward(module, q, centred, v, attention_mask, **kwargs)


AttentionInterface.register(NAME, partial(_attend, False))
AttentionInterface.register(ROUNDED_NAME, partial(_attend, True))
