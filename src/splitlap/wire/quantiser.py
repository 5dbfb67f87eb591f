"""A matrix in a few bits a number: random signs, a rotation, then the nearest Lloyd-Max level.

A payload is, in order:
    4 bytes       the seed of this message's signs
    float32s      the range of each of the byte vectors that follow
    a byte a row  its scale, on a logarithmic grid; 0 for a row of zeros
    (if centred)  a byte a column for its spread, then a byte a column for its mean
    the levels    `bits` for each number
"""

import ctypes
import hashlib
import math
import random
import struct
from functools import cache

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from splitlap.learning.kernels.builds import PORTABLE
from splitlap.learning.kernels.loader import compiled

LARGEST = 1e12  # far above any activation, and its square still fits in fp32
SEED_BYTES = 4

_TINY = 1e-30
_SCALE_RANGE = 2.0**-20  # a row this much smaller than the largest is coded at that size
_CELLS, _REACH = 8192, 6.0  # a table over ±6 deviations finds a level faster than a search

_CPU = torch.device("cpu")


class Quantiser:
    """Codes matrices of one shape. The error has mean zero over the signs, so it averages out."""

    def __init__(self, rows: int, width: int, bits: int, *, centred: bool) -> None:
        self._rows, self._width, self._bits, self._centred = rows, width, bits, centred
        self._ranges = struct.Struct("<5f" if centred else "<2f")
        self._ranges_end = SEED_BYTES + self._ranges.size
        self._sides = [rows, width, width] if centred else [rows]
        self._level_bytes = -(-rows * width // 8) * bits
        self.size = self._ranges_end + sum(self._sides) + self._level_bytes

    def encode(self, matrices: Tensor, seeds: random.Random) -> list[bytes]:
        """One payload for each of [N, rows, width]. A NaN gives a payload that fails `check`."""
        messages = [seeds.randbytes(SEED_BYTES) for _ in range(len(matrices))]
        device = matrices.device
        signs = message_signs(messages, self._width).to(device)
        lengths = torch.linalg.vector_norm(matrices, dim=-1, keepdim=True)
        live = lengths != 0
        ranges: list[Tensor] = []
        sides: list[Tensor] = []
        if self._centred:
            matrices, spread, ranges, sides = _centre(matrices, lengths, live)
            matrices.mul_(signs / spread)
        else:
            matrices = matrices * signs
        rotated = rotate(matrices.mul_(row_signs(self._rows, self._width, device)))
        power = torch.linalg.vector_norm(rotated, dim=-1, keepdim=True)
        per_cell = (_CELLS / (2 * _REACH) * self._width**0.5) / power.clamp_min(_TINY)
        cells = (rotated * per_cell).add_(_CELLS / 2).int().clamp_(0, _CELLS - 1).flatten()
        _, code_of_cell, level_of_cell = tables(self._bits, device)
        levels = level_of_cell.index_select(0, cells).view_as(rotated)
        # |y|² / <y, q> leaves the error at right angles to the row, which is what removes the bias.
        scales = power.square() / levels.mul_(rotated).sum(-1, keepdim=True).clamp_min(_TINY)
        scale_range, scale_codes = _to_log_bytes(scales.squeeze(-1), live.squeeze(-1))
        codes = _pack(code_of_cell.index_select(0, cells).view(len(messages), -1), self._bits)
        header = torch.cat([scale_range, *ranges], 1).view(torch.uint8)
        bodies = torch.cat([header, scale_codes, *sides, codes], 1).cpu().numpy()
        return [seed + body.tobytes() for seed, body in zip(messages, bodies, strict=True)]

    def decode(self, payloads: list[bytes], device: torch.device) -> Tensor:
        """[N, rows, width] from payloads that passed `check`."""
        data = torch.frombuffer(bytearray().join(payloads), dtype=torch.uint8).view(-1, self.size)
        header, scale_codes, *sides, packed = data.to(device).split_with_sizes(
            [self._ranges_end, *self._sides, self._level_bytes], 1
        )
        ranges = header[:, SEED_BYTES:].flatten().clone().view(torch.float32).view(len(data), -1)
        codes = _unpack(packed, self._bits)[:, : self._rows * self._width]
        levels = tables(self._bits, device)[0].index_select(0, codes.int().flatten())
        rows = rotate(levels.view(-1, self._rows, self._width))
        rows.mul_(row_signs(self._rows, self._width, device))
        live = (scale_codes != 0).unsqueeze(-1)
        rows.mul_(_from_log_bytes(ranges[:, :2], scale_codes).unsqueeze(-1) * live)
        signs = message_signs([p[:SEED_BYTES] for p in payloads], self._width).to(device)
        if not self._centred:
            return rows.mul_(signs)
        rows.mul_(signs * _from_log_bytes(ranges[:, 2:4], sides[0]).unsqueeze(1))
        return rows.addcmul_(from_root_bytes(ranges[:, 4:], sides[1]).unsqueeze(1), live.float())

    def check(self, payload: bytes) -> bool:
        """Every other byte decodes to something within these ranges, whatever its value."""
        if len(payload) != self.size:
            return False
        ranges = self._ranges.unpack_from(payload, SEED_BYTES)
        largest = max(ranges[:2]) * max(ranges[2:4], default=1)
        return all(0 <= value <= LARGEST for value in ranges) and largest <= LARGEST


def _centre(
    matrices: Tensor, lengths: Tensor, live: Tensor
) -> tuple[Tensor, Tensor, list[Tensor], list[Tensor]]:
    """Takes off each column's mean. Also gives its spread, and both of them as ranges and bytes."""
    # A first token can be a thousand times longer than the rest, so long rows count for less.
    typical = lengths.masked_fill(~live, math.nan).nanmedian(1, keepdim=True).values
    weights = torch.where(live, (typical / lengths).clamp_max_(1).square_(), 0).mT
    weights /= weights.sum(-1, keepdim=True).clamp_min_(_TINY)
    mean_range, mean_codes = to_root_bytes((weights @ matrices).squeeze(1))
    centred = matrices - from_root_bytes(mean_range, mean_codes).unsqueeze(1)
    # Dividing by the root of the deviation minimises the error after it is multiplied back.
    spread = (weights @ centred.square()).squeeze(1).add_(_TINY).sqrt_().sqrt_()
    spread_range, spread_codes = _to_log_bytes(spread, spread > 0)
    spread = _from_log_bytes(spread_range, spread_codes).unsqueeze(1)
    return centred, spread, [spread_range, mean_range], [spread_codes, mean_codes]


def _to_log_bytes(values: Tensor, live: Tensor) -> tuple[Tensor, Tensor]:
    """Each row of positive values as its (least, greatest) and codes 1-255; 0 where not live."""
    high = (values * live).amax(1, keepdim=True).clamp_min_(_TINY)
    low = torch.where(live, values, high).amin(1, keepdim=True).clamp_min_(high * _SCALE_RANGE)
    position = (values / low).log_().div_((high / low).log_().clamp_min_(1e-6)).clamp_(0, 1)
    return torch.cat([low, high], 1), position.mul_(254).add_(1.5).to(torch.uint8) * live


def _from_log_bytes(ranges: Tensor, codes: Tensor) -> Tensor:
    low, high = ranges.clamp_min(_TINY * _SCALE_RANGE).log_().split_with_sizes([1, 1], 1)
    return torch.lerp(low, high, codes.float().sub_(1).div_(254)).exp_()


def to_root_bytes(values: Tensor, peak: Tensor | None = None) -> tuple[Tensor, Tensor]:
    """Each row of signed values as its peak, and codes on a grid that is finer near zero."""
    sizes = values.abs()
    peak = sizes.amax(1, keepdim=True).clamp_min_(_TINY) if peak is None else peak
    return peak, sizes.div_(peak).sqrt_().copysign_(values).mul_(127).add_(128.5).to(torch.uint8)


def from_root_bytes(peak: Tensor | float, codes: Tensor) -> Tensor:
    roots = codes.float().sub_(128).div_(127)
    return roots.abs().mul_(roots).mul_(peak)


def sign_bits(seed: bytes, count: int) -> bytes:
    """From a hash, since a library's random stream may differ between two nodes' versions."""
    return hashlib.shake_128(seed).digest(-(-count // 8))


def _signs(seed: bytes, count: int) -> NDArray[np.float32]:
    stream = np.frombuffer(sign_bits(seed, count), np.uint8)
    return np.unpackbits(stream, count=count).astype(np.float32) * np.float32(2) - np.float32(1)


def message_signs(seeds: list[bytes], width: int) -> Tensor:
    return torch.from_numpy(np.stack([_signs(seed, width) for seed in seeds])[:, None])


@cache
def row_signs(rows: int, width: int, device: torch.device) -> Tensor:
    """A fixed pattern on top of the message's signs, so that like tokens get unlike errors."""
    return torch.from_numpy(_signs(b"rows", rows * width)).view(rows, width).to(device)


def rotate(rows: Tensor) -> Tensor:
    """An orthogonal mix of the whole width that is its own inverse."""
    width = rows.shape[-1]
    outer = outer_factor(width)
    inner = width // outer
    blocks = rows.reshape(-1, outer, inner) @ hartley(inner, rows.device)
    return torch.bmm(hartley(outer, rows.device).expand(len(blocks), -1, -1), blocks).view_as(rows)


@cache
def outer_factor(width: int) -> int:
    """The rotation is two small ones, over the factors of the width nearest its root."""
    return max(n for n in range(1, math.isqrt(width) + 1) if width % n == 0)


@cache
def hartley(size: int, device: torch.device) -> Tensor:
    steps = torch.arange(size, dtype=torch.float64)
    angles = torch.outer(steps, steps) * (2 * math.pi / size)
    return ((angles.cos() + angles.sin()) / math.sqrt(size)).float().to(device)


@cache
def tables(bits: int, device: torch.device) -> tuple[Tensor, Tensor, Tensor]:
    """Lloyd-Max levels for a unit Gaussian, and for each cell the nearest one's code and level."""
    count = 2**bits
    levels = torch.special.ndtri((torch.arange(count, dtype=torch.float64) + 0.5) / count) * 3**0.5
    ends = torch.tensor([math.inf], dtype=torch.float64)
    for _ in range(100):
        edges = torch.cat([-ends, (levels[1:] + levels[:-1]) / 2, ends])
        density = torch.exp(-edges.square() / 2) / math.sqrt(2 * math.pi)
        levels = -density.diff() / torch.special.ndtr(edges).diff()
    middles = (torch.arange(_CELLS, dtype=torch.float64) + 0.5) * (2 * _REACH / _CELLS) - _REACH
    codes = torch.bucketize(middles, (levels[1:] + levels[:-1]) / 2)
    levels = levels.float()
    return levels.to(device), codes.to(device, torch.uint8), levels[codes].to(device)


@cache
def _folds(bits: int) -> list[tuple[int, int, int]]:
    """Three steps that close the gaps between eight codes in a word: (keep, move, distance)."""
    steps = []
    for group in (1, 2, 4):
        keep = sum((2 ** (group * bits) - 1) << start for start in range(0, 64, 16 * group))
        steps.append((keep, keep << group * bits, group * (8 - bits)))
    return steps if bits < 8 else []


def _pack(codes: Tensor, bits: int) -> Tensor:
    words = torch.constant_pad_nd(codes, (0, -codes.shape[1] % 8)).view(torch.int64)
    for keep, move, distance in _folds(bits):
        words = (words >> distance).bitwise_and_(move).bitwise_or_(words & keep)
    # Byte planes: one long copy for each, where whole words would be many short ones.
    return words.view(torch.uint8).view(len(codes), -1, 8)[:, :, :bits].mT.flatten(1)


def _unpack(packed: Tensor, bits: int) -> Tensor:
    planes = packed.view(len(packed), bits, -1)
    spaced = planes.new_zeros(len(packed), planes.shape[2], 8)
    for index in range(bits):
        spaced[:, :, index] = planes[:, index]
    words = spaced.flatten(1).view(torch.int64)
    for keep, move, distance in reversed(_folds(bits)):
        words = (words & move).bitwise_left_shift_(distance).bitwise_or_(words & keep)
    return words.view(torch.uint8)


class _Plan(ctypes.Structure):
    _fields_ = (("sizes", ctypes.c_int64 * 5), ("tables", ctypes.c_void_p * 5))


def fastest_quantiser(rows: int, width: int, bits: int, *, centred: bool) -> Quantiser:
    instructions = PORTABLE.get(torch.backends.cpu.get_cpu_capability(), ())
    if kernel := compiled("quantiser", *instructions):
        return FusedQuantiser(kernel, rows, width, bits, centred)
    return Quantiser(rows, width, bits, centred=centred)


class FusedQuantiser(Quantiser):
    """Calls quantiser.c: the same payloads, several times sooner on a processor."""

    def __init__(
        self, kernel: ctypes.CDLL, rows: int, width: int, bits: int, centred: bool
    ) -> None:
        super().__init__(rows, width, bits, centred=centred)
        self._kernel = kernel
        kernel.encode.argtypes = kernel.decode.argtypes = [ctypes.c_void_p] * 4
        outer = outer_factor(width)
        self._tables = [
            hartley(outer, _CPU),
            hartley(width // outer, _CPU),
            row_signs(rows, width, _CPU),
            *tables(bits, _CPU)[:2],
        ]
        addresses = tuple(table.data_ptr() for table in self._tables)
        self._plan = ctypes.pointer(_Plan((rows, width, bits, centred, outer), addresses))

    def encode(self, matrices: Tensor, seeds: random.Random) -> list[bytes]:
        if not matrices.is_cpu:
            return super().encode(matrices, seeds)
        assert matrices.shape[1:] == (self._rows, self._width)
        matrices, payloads = matrices.float().contiguous(), []
        for address in self._addresses(matrices):
            seed = seeds.randbytes(SEED_BYTES)
            signs, body = sign_bits(seed, self._width), (ctypes.c_char * (self.size - SEED_BYTES))()
            if not self._kernel.encode(self._plan, signs, address, body):
                raise MemoryError
            payloads.append(seed + body.raw)
        return payloads

    def decode(self, payloads: list[bytes], device: torch.device) -> Tensor:
        if device.type != "cpu":
            return super().decode(payloads, device)
        matrices = torch.empty(len(payloads), self._rows, self._width, dtype=torch.float32)
        for payload, address in zip(payloads, self._addresses(matrices), strict=True):
            assert len(payload) == self.size
            signs, body = sign_bits(payload[:SEED_BYTES], self._width), bytes(payload[SEED_BYTES:])
            if not self._kernel.decode(self._plan, signs, body, address):
                raise MemoryError
        return matrices

    def _addresses(self, matrices: Tensor) -> range:
        first = matrices.data_ptr()
        return range(first, first + matrices.nbytes, 4 * self._rows * self._width)
