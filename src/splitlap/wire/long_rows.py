"""Codes tensor 1, in which a few tokens can be hundreds of times longer than the others.

Every token attends to those few, and the top layers cancel most of their length. So an error that
is small beside such a row bends the whole gradient, and does not average out. Three rules:

1. The long rows of a sequence nearly share one direction. It is sent once, and taken off them all.
2. The rows that then have the largest errors are coded a second time.
3. The room for both is the same in every payload.

A payload is the quantiser's for all rows, then its own for those errors, and then:
    a float32        the largest number of the direction
    an int32 each    the rows that were coded twice
    a byte a column  the direction
    a byte a row     how much of it the row has
"""

import random
import struct

import torch
from torch import Tensor

from splitlap.wire.quantiser import LARGEST, fastest_quantiser, from_root_bytes, to_root_bytes

LONG = 2  # times the median row
FEWEST_TWICE, ROWS_FOR_ONE_TWICE = 4, 64
SECOND_BITS = 4


class LongRowQuantiser:
    def __init__(self, rows: int, width: int, bits: int) -> None:
        self._rows = rows
        self._twice = min(rows, max(FEWEST_TWICE, rows // ROWS_FOR_ONE_TWICE))
        self._first = fastest_quantiser(rows, width, bits, centred=True)
        self._second = fastest_quantiser(self._twice, width, SECOND_BITS, centred=False)
        self._sides = [4, 4 * self._twice, width, rows]
        self._sides_start = self._first.size + self._second.size
        self.size = self._sides_start + sum(self._sides)

    def encode(self, matrices: Tensor, seeds: random.Random) -> list[bytes]:
        lengths = torch.linalg.vector_norm(matrices, dim=2, keepdim=True)
        longest = matrices.take_along_dim(lengths.argmax(1, keepdim=True), 1).squeeze(1)
        peak, column_codes = to_root_bytes(longest)
        unit = from_root_bytes(peak, column_codes).unsqueeze(2)
        unit /= unit.square().sum(1, keepdim=True)
        is_long = lengths > LONG * lengths.median(1, keepdim=True).values
        shares = torch.where(is_long, matrices @ unit, 0).squeeze(2).clamp_(-1, 1)
        row_codes = to_root_bytes(shares, torch.ones_like(peak))[1]
        rest = matrices.addcmul(*_factors(peak, column_codes, row_codes), value=-1)

        first = self._first.encode(rest, seeds)
        errors = rest.sub_(self._first.decode(first, rest.device))
        worst = torch.linalg.vector_norm(errors, dim=2).topk(self._twice).indices
        second = self._second.encode(errors.take_along_dim(worst.unsqueeze(2), 1), seeds)
        sides = [peak.view(torch.uint8), worst.int().view(torch.uint8), column_codes, row_codes]
        parts = zip(first, second, torch.cat(sides, 1).cpu().numpy(), strict=True)
        return [b"".join(each) for each in parts]

    def decode(self, payloads: list[bytes], device: torch.device) -> Tensor:
        """[N, rows, width] from payloads that passed `check`."""
        first, second, sides = map(list, zip(*map(self._parts, payloads), strict=True))
        data = torch.frombuffer(bytearray().join(sides), dtype=torch.uint8).view(len(sides), -1)
        peak, worst, *codes = data.to(device).split_with_sizes(self._sides, 1)
        matrices, errors = self._first.decode(first, device), self._second.decode(second, device)
        rows = _as(worst, torch.int32).long().unsqueeze(2).expand_as(errors)
        matrices.scatter_add_(1, rows, errors)
        return matrices.addcmul_(*_factors(_as(peak, torch.float32), *codes))

    def check(self, payload: bytes) -> bool:
        if len(payload) != self.size:
            return False
        first, second, sides = self._parts(payload)
        peak, *worst = struct.unpack_from(f"<f{self._twice}I", sides)
        in_range = 0 <= peak <= LARGEST and max(worst) < self._rows
        return in_range and self._first.check(first) and self._second.check(second)

    def _parts(self, payload: bytes) -> tuple[bytes, bytes, bytes]:
        second, sides = self._first.size, self._sides_start
        return payload[:second], payload[second:sides], payload[sides:]


def _factors(peak: Tensor, column_codes: Tensor, row_codes: Tensor) -> tuple[Tensor, Tensor]:
    """A column and a row, whose product is what is taken off."""
    shares, direction = from_root_bytes(1, row_codes), from_root_bytes(peak, column_codes)
    return shares.unsqueeze(2), direction.unsqueeze(1)


def _as(data: Tensor, dtype: torch.dtype) -> Tensor:
    return data.flatten().clone().view(dtype).view(len(data), -1)
