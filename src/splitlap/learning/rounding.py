"""Rounds trained weights to 16 bits."""

import math
from functools import cache

import torch
from torch import Tensor

DROPPED_BITS = {torch.bfloat16: 16, torch.float16: 13}  # of an fp32 number
GOLDEN = (math.sqrt(5) - 1) / 2  # its multiples fill the unit interval most evenly
PERIOD = 65521  # a prime, so that the thresholds line up with no row or column


def rounded(weights: Tensor, dtype: torch.dtype) -> Tensor:
    """Rounds each weight up or down at a threshold of its own, which is the same every time.

    A base model's weights are 16-bit numbers already. To the nearest, every update smaller than
    half a step would vanish, and the model that trains and is scored would not be the one exported.
    """
    if dtype not in DROPPED_BITS:
        return weights.to(dtype)
    dropped, flat = DROPPED_BITS[dtype], weights.detach().flatten()
    rows = torch.constant_pad_nd(flat, (0, -len(flat) % PERIOD)).view(torch.int32).view(-1, PERIOD)
    rows.add_(_thresholds(dropped, flat.device)).bitwise_and_(-1 << dropped)
    return rows.view(torch.float32).flatten()[: len(flat)].view_as(weights).to(dtype)


@cache
def _thresholds(bits: int, device: torch.device) -> Tensor:
    fractions = torch.arange(PERIOD, dtype=torch.float64).mul_(GOLDEN).frac_()
    return fractions.mul_(2**bits).to(device, torch.int32)
