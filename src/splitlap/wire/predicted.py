"""Codes tensor 1 or 3 in fewer bytes, by predicting each row from its message's earlier rows.

A message is cut into pieces of up to 512 rows. Each piece gets random signs and a rotation, and
its mean row goes first, as one more row. A piece is, in order:
    4 bytes        a CRC-32 of the rest
    4 bytes        the seed of its signs
    a bf16 a row   its root mean square
    a byte a row   its rate, and then a byte a row for its number of sources
    the rows       as trellis.py has them, then zeros up to the fixed size
    (tensor 1)     a byte a column for its spread, on a logarithmic grid

journal/predicted-rows.md has what each part gains.
"""

import math
import random
import zlib
from itertools import accumulate, pairwise
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor

from splitlap.learning.projection import linear
from splitlap.wire.quantiser import LARGEST, SEED_BYTES, message_signs, rotate
from splitlap.wire.row_plan import cancelling, plan_rows
from splitlap.wire.trellis import MARGIN_BYTES, REACH, ROW_BITS, Bytes, fastest_rows, row_bytes

CRC_BYTES = 4
ROWS_A_CALL = 32  # errors are fed to later rows as one product for so many
EARLY_ROWS = 16  # many tokens attend to these, so their errors are made smaller
SPREADS_AN_OCTAVE = 32
SMALLEST = 1e-18  # a row below this is sent as zeros, since its square underflows


class _Parts(NamedTuple):
    """Views of one piece."""

    seed: Bytes
    sizes: Bytes
    rates: Bytes
    counts: Bytes
    stream: Bytes
    spreads: Bytes

    def row_sizes(self) -> Tensor:
        return torch.tensor(self.sizes).view(torch.bfloat16).float()

    def column_factors(self, width: int) -> Tensor:
        """Returns each column's sign, times its spread, which is 1 at most."""
        signs = message_signs([self.seed.tobytes()], width)[0, 0]
        signs[: len(self.spreads)] *= torch.tensor(self.spreads).div(-SPREADS_AN_OCTAVE).exp2_()
        return signs


class PredictedQuantiser:
    def __init__(self, rows: int, width: int, bits: float, *, activations: bool) -> None:
        self._width, self._spreads = width, width if activations else 0
        pieces = math.ceil(rows / 2**ROW_BITS)
        self._rows = [(rows + piece) // pieces for piece in range(pieces)]
        ends = [0, *accumulate(_piece_bytes(count, width, bits) for count in self._rows)]
        self._spans, self.size = [slice(*pair) for pair in pairwise(ends)], ends[-1]

    def encode(
        self, matrices: Tensor, seeds: random.Random, outputs: Tensor | None = None
    ) -> list[bytes]:
        """Returns a payload for each of [N, rows, width]. A NaN gives one that fails `check`.

        With tensor 2 as `outputs`, the errors of tensor 3 are made to cancel.
        """
        data = np.zeros((len(matrices), self.size), np.uint8)
        for number, matrix in enumerate(matrices.cpu()):
            edges = pairwise([0, *accumulate(self._rows)])
            for span, (first, end) in zip(self._spans, edges, strict=True):
                like = None if outputs is None else outputs[number, first:end]
                piece = data[number, span]
                parts = self._parts(piece, end - first)
                parts.seed[:] = memoryview(seeds.randbytes(SEED_BYTES))
                _encode(matrix[first:end], like, parts)
                piece[:CRC_BYTES] = memoryview(_crc(piece))
        return [each.tobytes() for each in data]

    def decode(self, payloads: list[bytes], device: torch.device) -> Tensor:
        """Returns [N, rows, width] from payloads that passed `check`."""
        matrices = torch.empty(len(payloads), sum(self._rows), self._width, device=device)
        for payload, matrix in zip(payloads, matrices, strict=True):
            for span, part in zip(self._spans, matrix.split(self._rows), strict=True):
                parts = self._parts(np.frombuffer(payload, np.uint8)[span], len(part))
                rows = torch.empty(len(part) + 1, self._width)
                fastest_rows(parts.rates, parts.counts, parts.stream, rows).decode()
                columns = parts.column_factors(self._width).to(device)
                torch.mul(rotate(rows[1:].to(device)), columns, out=part)
                part.mul_(parts.row_sizes()[1:, None].to(device))
        return matrices

    def check(self, payload: bytes) -> bool:
        """Tells whether it is whole, and its rows lie inside it. Any such rows are finite."""
        if len(payload) != self.size:
            return False
        for span, count in zip(self._spans, self._rows, strict=True):
            piece = np.frombuffer(payload, np.uint8)[span]
            parts = self._parts(piece, count)
            needed = row_bytes(self._width, parts.rates, parts.counts).sum() + 2 * MARGIN_BYTES
            is_whole = piece[:CRC_BYTES].tobytes() == _crc(piece) and needed <= len(parts.stream)
            if not (is_whole and parts.row_sizes().abs().max() <= LARGEST / REACH):
                return False
        return True

    def _parts(self, piece: Bytes, rows: int) -> _Parts:
        edges = accumulate([CRC_BYTES, SEED_BYTES, 2 * (rows + 1), rows + 1, rows + 1])
        return _Parts(*np.split(piece, [*edges, len(piece) - self._spreads])[1:])


def _piece_bytes(rows: int, width: int, bits: float) -> int:
    least = CRC_BYTES + SEED_BYTES + 2 * MARGIN_BYTES + width + (rows + 1) * (8 + width // 32)
    return max(least, round(rows * width * bits / 8))


def _crc(piece: Bytes) -> bytes:
    return zlib.crc32(piece[CRC_BYTES:].data).to_bytes(CRC_BYTES)


def _encode(matrix: Tensor, outputs: Tensor | None, parts: _Parts) -> None:
    """Fills the parts, which are zeros but for the seed."""
    width, lengths = matrix.shape[1], matrix.norm(dim=1)
    # A first token can be a thousand times longer than the rest, so long rows count for less.
    shares = (lengths[lengths != 0].nanmedian() / lengths).clamp_max(1).square_().nan_to_num(0)
    mean = shares @ matrix / lengths.count_nonzero().clamp_min(1)
    if len(parts.spreads):  # the root of each column's deviation, as in quantiser.py
        octaves = (shares @ (matrix - mean).square_()).add_(SMALLEST**2).log2_().div_(4)
        octaves = octaves.clamp_min(octaves.median() - 1)
        parts.spreads[:] = ((octaves.max() - octaves) * SPREADS_AN_OCTAVE).clamp(0, 255).byte()
    rows = torch.cat([mean[None], matrix]).div_(parts.column_factors(width))
    sizes = rows.norm(dim=1) / math.sqrt(width)
    parts.sizes[:] = sizes.masked_fill(sizes < SMALLEST, 0).bfloat16().view(torch.uint8)
    sizes = parts.row_sizes()
    if not (sizes.isfinite().all() and sizes.any()):
        return
    live = sizes[:, None] > 0
    rows = rotate(rows.mul_(torch.where(live, 1 / sizes[:, None], 0)))
    if outputs is None:
        early = (EARLY_ROWS if len(parts.spreads) else 0) / torch.arange(len(rows)).clamp_min(1)
        mix = (1 + early).rsqrt().diag()
    else:
        mix = cancelling(torch.constant_pad_nd(outputs, (0, 0, 1, 0)).mul_(live))
    plan = plan_rows(rows, sizes, mix, len(parts.stream) - 2 * MARGIN_BYTES)
    parts.rates[:], parts.counts[:] = plan.rates, plan.counts
    coder = fastest_rows(parts.rates, parts.counts, parts.stream, torch.empty_like(rows))
    coder.write_sums(plan.sources, plan.weights)
    for first in range(0, len(rows), ROWS_A_CALL):
        now = slice(first, first + ROWS_A_CALL)
        if first and outputs is not None:
            rows[now] += linear(plan.feeds[now, :first].contiguous(), rows[:first].T)
        coder.encode(first, rows[now], plan.feeds[now, now])
