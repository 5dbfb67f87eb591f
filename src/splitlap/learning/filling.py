"""Fills a thin sum of the shared block with noise, in place of the text that would have hidden it.

The noise is shaped like the block's past gradients, so that it hides the sum in every direction
that SOAP would lengthen. It is as long as the missing text's gradients would have been.
The optimizer then shortens the step by the root of the text's share, since the rest only harms.

It is drawn from a digest of the sum, which only whoever has all of that sum's bits can repeat.
See journal/thin-sums.md.
"""

import hashlib
import math
from collections.abc import Callable

import numpy as np
import torch
from torch import Tensor


def filled(stack: Tensor, real: float, shaped: Callable[[Tensor], Tensor] | None = None) -> Tensor:
    """Returns tensors as long as those of `stack`, which is the share `real` of its cover."""
    if real >= 1:
        return stack
    noise = torch.stack([_white(each) for each in stack])
    noise = shaped(noise) if shaped else noise
    noise *= math.sqrt(1 - real) * _lengths(stack) / _lengths(noise)
    return noise.add_(stack, alpha=math.sqrt(real))


def _white(tensor: Tensor) -> Tensor:
    digest = hashlib.sha256(tensor.cpu().contiguous().numpy().data).digest()
    values = np.random.default_rng(int.from_bytes(digest)).standard_normal(tensor.shape, np.float32)
    return torch.from_numpy(values).to(tensor.device)


def _lengths(stack: Tensor) -> Tensor:
    lengths: Tensor = torch.linalg.vector_norm(stack, dim=[*range(1, stack.dim())], keepdim=True)
    return lengths
