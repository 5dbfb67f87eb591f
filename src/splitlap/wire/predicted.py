"""Codes tensor 1 or 3 in fewer bytes, by predicting each row from its message's earlier rows.

A message is cut into pieces of up to 512 rows. Each piece gets random signs and a rotation, and
its mean row goes first, as one more row. A piece is, in order:
    4 bytes        a CRC-32 of the rest
    4 bytes        the seed of its signs
    a bf16 a row   its root mean square
    a byte a row   its rate, and then a byte a row for its number of sources
    the rows       as trellis.py has them, then zeros up to the fixed size

journal/predicted-rows.md has what each part gains.
"""

import math
import random
import zlib
from itertools import accumulate, pairwise

import numpy as np
import torch
from torch import Tensor

from splitlap.learning.projection import linear
from splitlap.wire.quantiser import LARGEST, SEED_BYTES, message_signs, rotate
from splitlap.wire.row_plan import cancelling, plan_rows
from splitlap.wire.trellis import MARGIN_BYTES, REACH, ROW_BITS, Bytes, fastest_rows, row_bytes

CRC_BYTES = 4
ROWS_A_CALL = 32  # errors are fed to later rows as one product for so many
FIRST_ROW_WEIGHT = 4  # every token attends to it, so its error is that much smaller
SMALLEST = 1e-18  # a row below this is sent as zeros, since its square underflows


class PredictedQuantiser:
    def __init__(self, rows: int, width: int, bits: float) -> None:
        self._width = width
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
                _encode(matrix[first:end], like, seeds.randbytes(SEED_BYTES), data[number, span])
        return [each.tobytes() for each in data]

    def decode(self, payloads: list[bytes], device: torch.device) -> Tensor:
        """Returns [N, rows, width] from payloads that passed `check`."""
        matrices = torch.empty(len(payloads), sum(self._rows), self._width, device=device)
        for payload, matrix in zip(payloads, matrices, strict=True):
            for span, part in zip(self._spans, matrix.split(self._rows), strict=True):
                seed, sizes, *coded = _parts(np.frombuffer(payload, np.uint8)[span], len(part))
                rows = torch.empty(len(part) + 1, self._width)
                fastest_rows(*coded, rows).decode()
                signs = message_signs([seed.tobytes()], self._width)[0].to(device)
                torch.mul(rotate(rows[1:].to(device)), signs, out=part)
                part.mul_(_floats(sizes)[1:, None].to(device))
        return matrices

    def check(self, payload: bytes) -> bool:
        """Tells whether it is whole, and its rows lie inside it. Any such rows are finite."""
        if len(payload) != self.size:
            return False
        for span, count in zip(self._spans, self._rows, strict=True):
            piece = np.frombuffer(payload, np.uint8)[span]
            _, sizes, rates, counts, stream = _parts(piece, count)
            fits = row_bytes(self._width, rates, counts).sum() + 2 * MARGIN_BYTES <= len(stream)
            is_whole = piece[:CRC_BYTES].tobytes() == _crc(piece)
            if not (is_whole and fits and _floats(sizes).abs().max() <= LARGEST / REACH):
                return False
        return True


def _piece_bytes(rows: int, width: int, bits: float) -> int:
    least = CRC_BYTES + SEED_BYTES + 2 * MARGIN_BYTES + (rows + 1) * (6 + math.ceil(width / 8))
    return max(least, round(rows * width * bits / 8))


def _parts(piece: Bytes, rows: int) -> tuple[Bytes, Bytes, Bytes, Bytes, Bytes]:
    """Returns views of its seed, sizes, rates, counts and stream."""
    edges = accumulate([CRC_BYTES, SEED_BYTES, 2 * (rows + 1), rows + 1, rows + 1])
    _, seed, sizes, rates, counts, stream = np.split(piece, [*edges])
    return seed, sizes, rates, counts, stream


def _crc(piece: Bytes) -> bytes:
    return zlib.crc32(piece[CRC_BYTES:].data).to_bytes(CRC_BYTES)


def _floats(sizes: Bytes) -> Tensor:
    return torch.from_numpy(sizes.copy()).view(torch.bfloat16).float()


def _encode(matrix: Tensor, outputs: Tensor | None, message: bytes, piece: Bytes) -> None:
    """Fills a piece of zeros."""
    seed, size_codes, rates, counts, stream = _parts(piece, len(matrix))
    seed[:], width = memoryview(message), matrix.shape[1]
    lengths = matrix.norm(dim=1)
    shares = (lengths[lengths != 0].nanmedian() / lengths).clamp_max(1).nan_to_num(0)
    rows = torch.cat([(shares @ matrix)[None] / lengths.count_nonzero().clamp_min(1), matrix])
    sizes = rows.norm(dim=1) / math.sqrt(width)
    size_codes[:] = sizes.masked_fill(sizes < SMALLEST, 0).bfloat16().view(torch.uint8).numpy()
    sizes = _floats(size_codes)
    if sizes.isfinite().all() and sizes.any():
        live = sizes[:, None] > 0
        rows.mul_(torch.where(live, 1 / sizes[:, None], 0)).mul_(message_signs([message], width)[0])
        rows = rotate(rows)
        if outputs is None:
            sizes[1] *= FIRST_ROW_WEIGHT
            mix = torch.eye(len(rows))
        else:
            mix = cancelling(torch.constant_pad_nd(outputs, (0, 0, 1, 0)).mul_(live))
        plan = plan_rows(rows, sizes, mix, len(stream) - 2 * MARGIN_BYTES)
        rates[:], counts[:] = plan.rates, plan.counts
        coder = fastest_rows(rates, counts, stream, torch.empty_like(rows))
        coder.write_sums(plan.sources, plan.weights)
        for first in range(0, len(rows), ROWS_A_CALL):
            now = slice(first, first + ROWS_A_CALL)
            if first and outputs is not None:
                rows[now] += linear(plan.feeds[now, :first].contiguous(), rows[:first].T)
            coder.encode(first, rows[now], plan.feeds[now, now])
    piece[:CRC_BYTES] = memoryview(_crc(piece))
