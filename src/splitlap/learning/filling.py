"""Fills a thin sum of the shared block with noise, in place of the text that would have hidden it.

The noise is as long as the missing text's gradients would have been. It is white, so it is loudest
beside the sum in the faint directions, which tell most of the words. The optimizer then shortens
the step by the root of the text's share, since the noise only harms. Plain SGD does not, so that
each of its gradients keeps its weight.

It is drawn from a digest of the sum, which only whoever has all of that sum's bits can repeat.
See journal/thin-sums.md.
"""

import hashlib
import math

import numpy as np
import torch
from torch import Tensor


def filled(gradient: Tensor, real: float) -> Tensor:
    """Returns a tensor as long as this one, which has the share `real` of its cover."""
    if real >= 1:
        return gradient
    noise = _white(gradient)
    noise *= math.sqrt(1 - real) * gradient.norm() / noise.norm()
    return noise.add_(gradient, alpha=math.sqrt(real))


def with_noise_added(gradient: Tensor, real: float) -> Tensor:
    """Returns the whole gradient, with as much noise for its length as `filled` gives it."""
    return filled(gradient, real) / math.sqrt(real)


def _white(tensor: Tensor) -> Tensor:
    digest = hashlib.sha256(tensor.cpu().contiguous().numpy().data).digest()
    values = np.random.default_rng(int.from_bytes(digest)).standard_normal(tensor.shape, np.float32)
    return torch.from_numpy(values).to(tensor.device)
