"""The frozen head: m(h) = softmax(hWᵀ + b)·W, without ever holding all the logits.

The mean row is taken off W. That changes no probability, loss or gradient, and it removes the
large offset that a model's logits share, which would otherwise use up most of 16 bits.
"""

from collections.abc import Sequence
from copy import copy

import torch
from torch import Tensor

from splitlap.job import Job
from splitlap.learning.kernels import draw, fused_head, wide
from splitlap.learning.kernels.fused_head import CHUNK
from splitlap.learning.precision import allows_bf16
from splitlap.learning.projection import linear

ROWS_A_BLOCK, ROWS_A_GPU = 2048, 16384
TOKENS_A_CORE, TOKENS_A_GPU = 128, 2048
DRAFT_ROWS = 2048  # a tokenizer numbers its commonest tokens first
FEWEST_ROWS_TO_DRAW = 2**14  # a smaller head is swept as quickly
IMPOSSIBLE = -1e30  # the bias of a row that only pads the vocabulary
SHARPNESS = 1e4  # at which a softmax tells apart rows that differ by 2% of their length
SAME_ROW = 1e-3  # of a squared length: the cold m(h) is rounded by up to a quarter of that


def allows_16_bits(job: Job, device: torch.device) -> bool:
    """Whether the head may round its products: to integers on a processor, to bf16 on a GPU."""
    if device.type == "cpu" and job.model.precision == "auto":
        return job.wire.codec != "fp32"
    return allows_bf16(job, device)


class Head:
    cap = 0.0  # on the logits. See `CappedHead`.
    _estimator: draw.Estimator | None = None

    def __init__(
        self, weight: Tensor, bias: Tensor | None, device: torch.device, rounded: bool
    ) -> None:
        vocabulary, width = weight.shape
        on_cpu = device.type == "cpu"
        self._kernel = fused_head.fastest(width, rounded) if on_cpu else None
        dtype = torch.bfloat16 if rounded and not on_cpu else torch.float32
        if rounded and self._kernel:
            dtype = torch.int16
        padded = vocabulary + -vocabulary % CHUNK
        self._rows = padded  # those in the softmax
        self._weight = torch.zeros(padded, width, dtype=dtype, device=device)
        self._counting = fused_head.Counting(padded // CHUNK, width)
        self._bias = torch.full((padded,), IMPOSSIBLE, device=device)
        self._bias[:vocabulary] = 0 if bias is None else bias.to(device)

        # Piece by piece: a second whole copy in fp32 would not fit a small client.
        pieces, targets = weight.split(CHUNK), self._weight[:vocabulary].split(CHUNK)
        centre, squares = torch.zeros(width), []
        for piece in pieces:
            centre += piece.float().sum(0) / vocabulary
        for index, (piece, target) in enumerate(zip(pieces, targets, strict=True)):
            centred = piece - centre
            squares.append(centred.square().sum(1))
            target[:] = self._counting.count(index, centred) if dtype == torch.int16 else centred
        self._squares = torch.cat(squares).to(device)
        self.mean_square = float(self._squares.mean())  # of a row's length
        # g is a mean of rows less one row. The margin covers rounding.
        self.gradient_limit = 2.02 * float(self._squares.max().sqrt())

    def draft(self) -> "Head":
        """A view whose softmax has only the first rows, for gradients that will be refreshed."""
        draft = copy(self)
        draft._rows = min(self._rows, DRAFT_ROWS)
        return draft

    def expected(self, hidden: Tensor) -> tuple[Tensor, Tensor]:
        """For [tokens, width]: m(h), and the log of the sum of exp(logits)."""
        return self._sweep(hidden)

    def _sweep(self, hidden: Tensor) -> tuple[Tensor, Tensor]:
        """`expected` with no cap on the logits."""
        if len(hidden) == 0:
            return hidden, hidden.sum(1)
        weight, bias = self._weight[: self._rows], self._bias[: self._rows]
        if self._kernel:
            return fused_head.sweep(self._kernel, weight, self._counting, bias, hidden)
        if hidden.is_cpu:
            tokens = TOKENS_A_CORE * torch.get_num_threads()
            parts = [_in_blocks(weight, bias, each) for each in hidden.split(tokens)]
        else:
            parts = [_on_gpu(weight, bias, each) for each in hidden.split(TOKENS_A_GPU)]
        means, log_totals = zip(*parts, strict=True)
        return torch.cat(means), torch.cat(log_totals)

    def prepare_estimates(self) -> None:
        """Lets `estimate` draw rows, where that is quicker. It costs a rough copy of them."""
        rows, width = self._weight.shape
        dtypes = [x for x in (torch.int8, torch.int16) if wide.suits([(rows, width)], x)]
        is_large = self._weight.dtype == torch.int16 and rows >= FEWEST_ROWS_TO_DRAW
        if is_large and dtypes and draw.library():
            self._estimator = draw.Estimator(self._weight, self._counting, self._bias, dtypes[0])

    def estimate(self, hidden: Tensor) -> Tensor:
        """m(h) on average, for a gradient. An office's own m(h) cancels only with `expected`."""
        if self._estimator and len(hidden):
            return self._estimator(hidden[:, None])[:, 0]
        return self.expected(hidden)[0]

    def target(self, taught: Tensor) -> Tensor:
        """What `drift` needs to know of a teacher's outputs."""
        return self.expected(taught)[0]

    def drift(self, hidden: Tensor, target: Tensor) -> Tensor:
        """The gradient of the divergence from a teacher's predictions."""
        return self.expected(hidden)[0] - target

    def drift_from(self, hidden: Tensor, taught: Tensor) -> Tensor:
        """`drift` on average, given the teacher's own outputs. Its noise shrinks with the drift."""
        if self._estimator and len(hidden):
            means = self._estimator(torch.stack([hidden, taught], 1))
            return means[:, 0] - means[:, 1]
        return self.drift(hidden, self.target(taught))

    def nearest(self, points: Tensor) -> Tensor:
        """The row nearest to each point: m of a head so cold that one row has all the odds."""
        ruler, cold = copy(self), SHARPNESS / self.mean_square
        ruler._bias = torch.cat([-cold / 2 * self._squares, self._bias[len(self._squares) :]])
        return ruler._sweep(cold * points)[0]

    def first(self, hidden: Tensor) -> Tensor:
        """The row of each likeliest token, which is a cold head's m(h)."""
        cold = copy(self)
        cold._bias = (SHARPNESS * self._bias).clamp_min(IMPOSSIBLE)
        return cold._sweep(SHARPNESS * hidden)[0]

    def true_gradient(self, hidden: Tensor, label_rows: Tensor) -> Tensor:
        """The loss's gradient, for the tokens with these rows."""
        return self.expected(hidden)[0] - label_rows

    def ranks_first(self, hidden: Tensor, labels: Tensor) -> Tensor:
        """Whether each label is the likeliest token."""
        gaps = self._less_labels(self.first(hidden), labels)
        return gaps.square().sum(1) < SAME_ROW * self.mean_square

    def gaps(self, points: Tensor) -> Tensor:
        """Each point's squared distance to the nearest row: exact, but slower than `nearest`."""
        tokens = torch.arange(len(self._squares), device=self._weight.device)
        blocks = (self._counting.coarse_rows(self._weight, x) for x in tokens.split(ROWS_A_BLOCK))
        exactly = "donot_use_mm_for_euclid_dist"
        least = [torch.cdist(points, rows.float(), compute_mode=exactly).amin(1) for rows in blocks]
        return torch.stack(least).amin(0).square()

    def rows(self, tokens: Sequence[int]) -> Tensor:
        """As a gradient has them. A token that is past the last row gets that one."""
        indices = torch.tensor(tokens, device=self._weight.device).clamp_max(len(self._squares) - 1)
        return self._counting.coarse_rows(self._weight, indices).float()

    def loss(self, hidden: Tensor, labels: Tensor) -> tuple[Tensor, Tensor]:
        """Each token's cross-entropy and its gradient."""
        mean, log_total = self.expected(hidden)
        logits = (hidden * self._counting.rows(self._weight, labels)).sum(1) + self._bias[labels]
        return log_total - logits, self._less_labels(mean, labels)

    def gradient(self, hidden: Tensor, labels: Tensor) -> Tensor:
        return self._less_labels(self.expected(hidden)[0], labels)

    def _less_labels(self, mean: Tensor, labels: Tensor) -> Tensor:
        """The label's row is rounded as in m(h), so a token that is certain has no gradient."""
        return mean - self._counting.coarse_rows(self._weight, labels)


def _in_blocks(weight: Tensor, bias: Tensor, hidden: Tensor) -> tuple[Tensor, Tensor]:
    """A running softmax over blocks of logits that stay in the cache."""
    peak = torch.full((len(hidden), 1), -torch.inf)
    total, weighted = torch.zeros_like(peak), torch.zeros_like(hidden)
    for rows, offsets in zip(weight.split(ROWS_A_BLOCK), bias.split(ROWS_A_BLOCK), strict=True):
        logits = linear(hidden, rows, offsets)
        top = torch.maximum(peak, logits.amax(1, keepdim=True))
        # The floor keeps subnormal numbers, which are slow, out of the second product.
        odds, shrink = logits.sub_(top).clamp_(min=-60).exp_(), (peak - top).exp_()
        total = total.mul_(shrink).add_(odds.sum(1, keepdim=True))
        weighted = weighted.mul_(shrink).add_(linear(odds, rows.T))
        peak = top
    return weighted / total, (peak + total.log()).squeeze(1)


def _on_gpu(weight: Tensor, bias: Tensor, hidden: Tensor) -> tuple[Tensor, Tensor]:
    """One softmax over all the logits. Those are fp32: in bf16, `nearest` would confuse rows."""
    blocks = weight.split(ROWS_A_GPU)
    logits = torch.cat([linear(hidden.float(), rows.float()) for rows in blocks], 1).add_(bias)
    mean = logits.softmax(1).to(weight.dtype) @ weight
    return mean.float(), logits.logsumexp(1)
