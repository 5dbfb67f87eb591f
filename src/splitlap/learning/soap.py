"""SOAP (arXiv 2409.11321): Adam in the eigenbases of a matrix's past gradients, tile by tile.

Tiles are narrow, since a basis is as large as its width squared: at a 1.3B model's whole width
the state would be 14 GB. Every moment is kept in the bases' own coordinates, so a step rotates
once each way, and the Gram matrices are nearly diagonal.

A direction's curvature is about its gradient's variance. Where that is high Adam's step would
overshoot, so `damping` times it is added to the divisor, which makes the step Newton's. A fresh
gradient that keeps its sign shows no curvature, so its mean is taken out first. A late one, which
lags or goes without momentum, keeps its sign while it overshoots.

Lagging gradients also overshoot along directions that are spread over every tensor, which no
variance shows. `step_size.py` shortens their step for that. Only the momentum puts any of a step
off, whatever the lag. See journal/shortened-steps.md.

A steady gradient has few directions. Adam moves every weight along it by the rate, but SOAP moves
only those directions, so at a rate that suits Adam it learns far less. With a `boost`, the variance
is taken about the momentum, as in AdaBelief (arXiv 2010.07468). Noise keeps its step, and a steady
direction's grows up to that many times.
"""

import math

import torch
from torch import Tensor

WIDEST_TILE = 128
LONGEST_TILE = 2  # times its short side: longer ones cost twice the time, and gained nothing
DECAY = 0.99
FORGETFULNESS = 4  # without momentum, the moments cover about the last quarter of the steps
TURN_EVERY = 5  # steps, and oftener while the bases are young
SHRINKAGE = 1
MEAN_STEPS = 2  # before which a mean cannot be told from noise
EPSILON = 1e-8
SIDES = {"left": 2, "right": 1}  # with the axis of a tile that each one's Gram matrix sums over
LEVELS = 127  # of a fraction in 8 bits


class Soap:
    """For a matrix, or a stack of them. `phase` spreads the dear steps of many over time."""

    def __init__(
        self,
        shape: tuple[int, ...],
        momentum: float,
        phase: int,
        device: str,
        boost: int = 1,
        lags: bool = False,
    ) -> None:
        widest = min(WIDEST_TILE, LONGEST_TILE * min(shape[-2:]))
        self._shape, self._beta, self._phase, self._boost = shape, momentum, phase, boost
        self._is_fresh = bool(momentum) and not lags
        high, wide = (max(n for n in range(1, widest + 1) if side % n == 0) for side in shape[-2:])
        self._grid = math.prod(shape[:-1]) // high, high, shape[-1] // wide, wide
        tiles = self._grid[0] * self._grid[2]
        self._means = ("momentum", "mean") if momentum else ()
        moments = "variance", *self._means
        self.state = {key: torch.zeros(tiles, high, wide, device=device) for key in moments}
        for side, size in zip(SIDES, (high, wide), strict=True):
            self.state[side] = torch.eye(size, device=device).repeat(tiles, 1, 1)
            self.state[f"{side}_gram"] = torch.zeros(tiles, size, size, device=device)

    def direction(self, gradient: Tensor, steps: int, damping: float) -> Tensor:
        state = self.state
        tiles = gradient.view(self._grid).transpose(1, 2).flatten(0, 1)
        turned = state["left"].mT @ tiles @ state["right"]
        newest = self._weight_of_newest(steps)
        state["left_gram"].baddbmm_(turned, turned.mT, beta=1 - newest, alpha=newest)
        state["right_gram"].baddbmm_(turned.mT, turned, beta=1 - newest, alpha=newest)
        noise = self._noise(turned, steps)
        state["variance"].mul_(1 - newest).addcmul_(noise, noise, value=newest)
        if self._is_fresh:
            state["mean"].lerp_(turned, newest)
        if self._beta:
            turned = state["momentum"].lerp_(turned, 1 - self._beta) / (1 - self._beta**steps)
        turned /= self._divisor(steps, damping)
        tiles = state["left"] @ turned @ state["right"].mT
        if (steps + self._phase) % min(TURN_EVERY, steps // 2 + 1) == 0:
            self._turn(steps)
        return torch.unflatten(tiles, 0, self._grid[::2]).transpose(1, 2).reshape(self._shape)

    def forget_unused_mean(self) -> None:
        """A lagging block keeps none, and release 0.5.0 would add one to its steps."""
        if self._beta and not self._is_fresh:
            self.state["mean"].zero_()

    def right_gram(self) -> Tensor:
        """Returns the running mean of GᵀG for each matrix of a stack, with 0 between tiles."""
        basis, (_, _, across, wide) = self.state["right"], self._grid
        tiles = basis @ self.state["right_gram"] @ basis.mT
        columns = tiles.view(self._shape[0], -1, across, wide, wide).sum(1)
        blocks = columns.permute(0, 2, 3, 1).diag_embed(dim1=1, dim2=3)
        return blocks.reshape(-1, across * wide, across * wide)

    def _noise(self, turned: Tensor, steps: int) -> Tensor:
        """Returns the part of a gradient that counts towards its variance."""
        if self._boost == 1 or steps == 1 or not self._beta:
            return turned
        expected = self.state["momentum"] / (1 - self._beta ** (steps - 1))
        surprise = (turned - expected).square_() * (1 + self._beta) / 2  # less the momentum's own
        return surprise.lerp_(turned.square(), self._boost**-2).sqrt_()

    def _weight_of_newest(self, steps: int) -> float:
        """Without momentum the first gradients' mean stays in the variance, and damps for long."""
        if self._beta:
            return (1 - DECAY) / (1 - DECAY**steps)
        return max(1 - DECAY, FORGETFULNESS / (FORGETFULNESS + steps - 1))

    def _divisor(self, steps: int, damping: float) -> Tensor:
        spread = square = self.state["variance"]
        if self._is_fresh:
            mean, trust = self.state["mean"], max(0, 1 - MEAN_STEPS / steps)
            spread = square.addcmul(mean, mean, value=-trust).clamp_min_(0)
        return square.sqrt().add_(spread, alpha=damping).add_(EPSILON)

    def packed(self, is_lean: bool = False) -> dict[str, Tensor]:
        """Rounds the whole state to no more bytes than Adam's. See journal/resuming.md.

        Variances span many powers of ten, and get 16 bits. All else gets 8, in their units.
        With `is_lean` a lagging block's unused mean is left out, which release 0.5.0 never does.
        """
        state = self.state
        packed = {"variance": _in_16_bits(state["variance"])}
        for key in self._means[:1] if is_lean and not self._is_fresh else self._means:
            ratios = state[key] / _deviation(state["variance"])
            unit = packed[f"{key}_unit"] = ratios.abs().amax((1, 2), keepdim=True) + EPSILON
            packed[key] = _in_8_bits(ratios.div_(unit))
        for side in SIDES:
            gram = state[f"{side}_gram"]
            diagonal, above = gram.diagonal(dim1=1, dim2=2), _above_diagonal(gram)
            packed[side] = _in_8_bits(state[side])
            packed[f"{side}_diagonal"] = _in_16_bits(diagonal)
            correlations = _in_8_bits(gram / _products_of_deviations(diagonal))
            packed[f"{side}_correlations"] = correlations.flatten(1)[:, above]
        return packed

    def unpack(self, packed: dict[str, Tensor]) -> None:
        """Release 0.2.0 packed the momentum in 16 bits, and no mean or Gram matrix."""
        state = self.state
        variance = state["variance"].copy_(packed["variance"].view(torch.bfloat16))
        for key in self._means:
            if (unit := packed.get(f"{key}_unit")) is not None:
                state[key].copy_(packed[key] * (unit / LEVELS)).mul_(_deviation(variance))
            elif key in packed:
                state[key].copy_(packed[key].view(torch.bfloat16))
        for side, axis in SIDES.items():
            basis, gram = state[side].copy_(packed[side] / LEVELS), state[f"{side}_gram"].zero_()
            for _ in range(2):  # Newton-Schulz makes it orthogonal again
                basis.baddbmm_(basis.clone(), basis.mT @ basis, beta=1.5, alpha=-0.5)
            diagonal = variance.sum(axis)
            if (correlations := packed.get(f"{side}_correlations")) is not None:
                diagonal.copy_(packed[f"{side}_diagonal"].view(torch.bfloat16))
                gram.flatten(1)[:, _above_diagonal(gram)] = correlations.to(gram) / LEVELS
                gram.copy_((gram + gram.mT) * _products_of_deviations(diagonal))
            gram.diagonal(dim1=1, dim2=2).copy_(diagonal)

    def _turn(self, steps: int) -> None:
        """Moves to the newest eigenbases, and takes every moment along."""
        state = self.state
        left, right = (self._turn_side(side, steps) for side in SIDES)
        state["variance"] = left.mT.square() @ state["variance"] @ right.square()
        for key in self._means:
            state[key] = left.mT @ state[key] @ right

    def _turn_side(self, side: str, steps: int) -> Tensor:
        """One round of orthogonal iteration. Exact eigenvectors would jump with rounding."""
        gram = self.state[f"{side}_gram"]
        shrunk = gram / (gram.amax((1, 2), keepdim=True) + 1e-30)
        # A few gradients leave most directions open, and those stay where they are.
        loudness = shrunk.diagonal(dim1=1, dim2=2).mul_(1 + SHRINKAGE / steps).add_(1e-6)
        order = loudness.argsort(dim=1, descending=True, stable=True)
        turn: Tensor = torch.linalg.qr(shrunk.take_along_dim(order[:, None], 2))[0]
        self.state[side] = self.state[side] @ turn
        self.state[f"{side}_gram"] = turn.mT @ gram @ turn
        return turn


def _in_16_bits(values: Tensor) -> Tensor:
    return values.bfloat16().contiguous().view(torch.int16)


def _in_8_bits(fractions: Tensor) -> Tensor:
    return (fractions * LEVELS).round_().clamp_(-LEVELS, LEVELS).char()


def _deviation(variance: Tensor) -> Tensor:
    return variance.clamp_min(0).sqrt_().add_(EPSILON)


def _products_of_deviations(diagonal: Tensor) -> Tensor:
    deviations = _deviation(diagonal)
    return deviations[:, :, None] * deviations[:, None]


def _above_diagonal(gram: Tensor) -> Tensor:
    """Returns the flat positions above one Gram matrix's diagonal."""
    return torch.ones_like(gram[0]).triu(1).flatten().nonzero()[:, 0]
