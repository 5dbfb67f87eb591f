"""Plans a predicted payload: which earlier rows predict each row, and how many bits each gets.

Only the encoder runs this. Its choices are sent, so nothing here need agree between machines.
Rows have unit power, and `sizes` are what they were divided by.
"""

import math
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor
from torch.nn.functional import embedding_bag, normalize

from splitlap.learning.projection import linear
from splitlap.wire.trellis import MOST_RATE, MOST_WEIGHT, ONE_BIT, WEIGHT_UNIT, Bytes, row_bytes

MOST_SOURCES = 10
SOURCE_BITS = 17  # that one must save
MOST_NOISE = 4  # times a short row's own power
LEAST_RATE = 4
MOST_FITS = 5
PREDICTED_BITS = 0.8  # a guess at what prediction saves, before it is known
RIDGE = 1e-4  # for the rounding of the weights and of the rows' products
LIKENESS_COLUMNS = 512
SHARED, LIKE, OWN = 0.1, 0.5, 0.4  # of what two tokens' errors do to the gradient


class Plan(NamedTuple):
    sources: Tensor  # [rows, MOST_SOURCES], and so are the weights, in whole units
    weights: Tensor
    counts: Bytes
    rates: Bytes
    feeds: Tensor  # [rows, rows]: how much of each earlier row's error is added to a row


def cancelling(outputs: Tensor) -> Tensor:
    """Returns a lower triangle that mixes white errors of tensor 3 so that they partly cancel.

    Tokens with like outputs pass their errors to the weights alike. One of zeros takes no part.
    """
    live = outputs[:, :1] != 0
    some = outputs[:, :: math.ceil(outputs.shape[1] / LIKENESS_COLUMNS)]
    units = normalize(normalize((some - some.sum(0) / live.sum().clamp_min(1)) * live, dim=0))
    felt = linear(units, units).square_().mul_(LIKE).add_(live * live.T, alpha=SHARED)
    root = torch.linalg.cholesky(felt.fill_diagonal_(SHARED + LIKE + OWN).flip(0, 1)).flip(0, 1)
    mix: Tensor = torch.linalg.solve_triangular(root.T, torch.eye(len(root)), upper=False)
    return mix.contiguous()


def plan_rows(rows: Tensor, sizes: Tensor, mix: Tensor, room: int) -> Plan:
    """Fits the rows into `room` bytes, with errors of one size that are mixed by `mix`."""
    width, live = rows.shape[1], sizes > 0
    gram = linear(rows, rows).div_(width)
    gram.diagonal().add_(RIDGE)
    scales = torch.where(live, sizes[live].median() / sizes, 0).clamp_max_(1e6)

    def errors(noise: float) -> Tensor:
        return (
            mix * (scales * min(1e9, math.sqrt(noise))).clamp_(1e-6, math.sqrt(MOST_NOISE))[:, None]
        )

    noise = 4 ** -min(16, 8 * room / width / int(live.sum()) + PREDICTED_BITS)
    guessed = errors(noise)
    sources, weights = _choose_sources(gram + linear(guessed, guessed), width)
    weights = weights.mul_(WEIGHT_UNIT).round_().clamp_(-MOST_WEIGHT, MOST_WEIGHT) * live[:, None]
    least = row_bytes(width, *(each.byte().numpy() for each in (LEAST_RATE * live, 0 * live))).sum()
    weights[:, (room - least) // (2 * int(live.sum())) :] = 0
    counts = (weights != 0).sum(1).byte().numpy()

    def unpredicted(matrix: Tensor) -> Tensor:
        shares = weights / WEIGHT_UNIT
        return matrix - embedding_bag(sources, matrix, mode="sum", per_sample_weights=shares)

    left = unpredicted(gram)
    own = (left.diagonal() - (left.gather(1, sources) * weights).sum(1) / WEIGHT_UNIT).clamp_min_(0)
    for _ in range(MOST_FITS):  # the sources' own errors are part of what is left to code
        mixed = errors(noise)
        powers = own + unpredicted(mixed).square_().sum(1)
        wanted = (powers / mixed.diagonal().square()).log2_().mul_(ONE_BIT / 2)
        rates, more = _fitted(wanted, live, counts, width, room)
        if abs(more) < 2:
            break
        noise *= 4 ** (-more / ONE_BIT)
    return Plan(sources, weights, counts, rates, mixed.tril(-1).div_(mixed.diagonal()))


def _choose_sources(gram: Tensor, width: int) -> tuple[Tensor, Tensor]:
    """Returns each row's sources and weights, by orthogonal least squares on all rows at once."""
    count, each = len(gram), torch.arange(len(gram))
    left, shared = gram.diagonal().clone(), gram.tril(-1)
    free = left + torch.full_like(gram, math.inf).triu_()  # of each source, beyond those chosen
    axes, scores = gram.new_zeros(count, MOST_SOURCES, count), torch.empty_like(gram)
    sources = each.new_zeros(count, MOST_SOURCES)
    for turn in range(MOST_SOURCES):
        torch.mul(shared, shared, out=scores).div_(free.clamp_min_(RIDGE))
        sources[:, turn] = best = torch.from_numpy(scores.numpy().argmax(1))
        pays = scores[each, best] > left * (1 - 4 ** (-SOURCE_BITS / width))
        earlier = axes[each, :turn, best].unsqueeze(1) @ axes[:, :turn]
        axis = gram[best].sub_(earlier.squeeze(1)).mul_((pays / free[each, best].sqrt())[:, None])
        axes[:, turn] = axis
        shared.addcmul_(axis.diagonal()[:, None], axis, value=-1)
        free.addcmul_(axis, axis, value=-1)
        left = (left - axis.diagonal().square()).clamp_min_(RIDGE)
    chosen = axes.gather(2, sources[:, None].expand(-1, MOST_SOURCES, -1))
    chosen.diagonal(0, 1, 2).clamp_min_(math.sqrt(RIDGE))
    weights = torch.linalg.solve_triangular(chosen, axes[each, :, each, None], upper=True)
    return sources, weights.squeeze(2).nan_to_num_()


def _fitted(
    wanted: Tensor, live: Tensor, counts: Bytes, width: int, room: int
) -> tuple[Bytes, float]:
    """Returns the rates that fill the room, and how much was added to each for that."""
    exact, is_live = wanted.nan_to_num().clamp(0, 2 * MOST_RATE).numpy(), live.numpy()

    def rates(more: float) -> Bytes:
        return np.asarray((exact + more + 0.5).clip(LEAST_RATE, MOST_RATE) * is_live, np.uint8)

    low, high = -2.0 * MOST_RATE, float(MOST_RATE)
    while high - low > 0.01:
        middle = (low + high) / 2
        fits = row_bytes(width, rates(middle), counts).sum() <= room
        low, high = (middle, high) if fits else (low, middle)
    return rates(low), low
