"""Codes rows of about unit power: a weighted sum of earlier rows, and a trellis code of the rest.

A row is, in order:
    an int16 for each earlier row in the sum: its weight in the top 7 bits, its number in the rest
    one or more stages, each of which codes what those before it left:
        a byte      which fills the first values' windows
        the bits    `rate` sixteenths of a bit for each value
        a uint16    the stage's gain, on a logarithmic grid

A value's level is looked up by the last nine bits of the stream up to its own (the bitshift trellis
of Tseng et al., "QTIP", 2024). So any bytes decode, and a row's size is known before it is coded.
The gain leaves the error at right angles to what was coded, which removes the bias.
"""

import ctypes
import math
from functools import cache, cached_property

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from splitlap.learning.kernels.builds import AVX2, AVX512
from splitlap.learning.kernels.loader import addresses, compiled

ONE_BIT, STAGE_RATE, MOST_RATE = 16, 72, 255
ROW_BITS, WEIGHT_UNIT, MOST_WEIGHT = 9, 48, 63
REACH = 64.0  # of a decoded value, so that no chain of weights can overflow
MARGIN_BYTES = 8  # of zeros at each end of a stream, since windows are read in whole words

_WINDOW = 9
_PEAK = 2.6  # among several stages: a value that one cuts short would be too large for the next
_COUNT = 2**_WINDOW
# A Gaussian's quantiles, in steps of the golden ratio: the choices at each value lie far apart.
# Below one bit a value, several share a window, and each further one has a table of its own.
_STEPS = torch.tensor([pow(199, power + 1, _COUNT) for power in range(ONE_BIT)]).double()
_QUANTILES = (_STEPS.outer(torch.arange(_COUNT)) % _COUNT + 0.5) / _COUNT
_LEVELS: Tensor = torch.special.ndtri(_QUANTILES).float()

Bytes = NDArray[np.uint8]


def stage_rates(rate: int) -> list[int]:
    stages = math.ceil(rate / STAGE_RATE)
    return [(rate + stage) // stages for stage in range(stages)]


def _stage_bytes(width: int, rate: int) -> int:
    return math.ceil(width * rate // ONE_BIT / 8)


@cache
def _bytes_by_rate(width: int) -> NDArray[np.int64]:
    stages = map(stage_rates, range(MOST_RATE + 1))
    return np.array([sum(_stage_bytes(width, rate) + 3 for rate in each) for each in stages])


def row_bytes(width: int, rates: Bytes, counts: Bytes) -> NDArray[np.int64]:
    """Returns each row's size. `counts` are those of the earlier rows in its sum."""
    return _bytes_by_rate(width)[rates] + 2 * counts.astype(np.int64)


@cache
def kernel() -> ctypes.CDLL | None:
    flags = {"AVX512": AVX512, "AVX2": AVX2}.get(torch.backends.cpu.get_cpu_capability())
    if library := compiled("trellis", *flags) if flags else None:
        address, number = ctypes.c_void_p, ctypes.c_int64
        library.encode.argtypes = [address, *[number] * 3, *[address] * 3]
        library.decode.argtypes = [address, number, number]
    return library


class Rows:
    """The rows of one stream, which fill `decoded` as they are coded or read."""

    def __init__(self, rates: Bytes, counts: Bytes, stream: Bytes, decoded: Tensor) -> None:
        self._rates, self._counts, self._stream, self._decoded = rates, counts, stream, decoded
        self._width = decoded.shape[1]
        self._starts = np.append(MARGIN_BYTES, row_bytes(self._width, rates, counts)).cumsum()
        assert self._starts[-1] + MARGIN_BYTES <= len(stream) and len(decoded) == len(rates)

    def write_sums(self, sources: Tensor, weights: Tensor) -> None:
        """Writes each row's earlier rows, but for those whose weight is 0."""
        used = weights != 0
        words = (weights.long() << ROW_BITS | sources)[used].numpy()
        places = (torch.from_numpy(self._starts[:-1, None]) + 2 * used.cumsum(1) - 2)[used].numpy()
        self._stream[places], self._stream[places + 1] = words & 255, words >> 8 & 255

    def encode(self, first: int, targets: Tensor, feeds: Tensor) -> None:
        """Codes the next rows, and turns each target into its row's error.

        `feeds[n, m]` of error m is first added to each later target n.
        """
        for n, target in enumerate(targets):
            target += feeds[n, :n] @ targets[:n]
            self._row(first + n, target)
            target.neg_().add_(self._decoded[first + n])

    def decode(self) -> None:
        for number in range(len(self._rates)):
            self._row(number)

    def _row(self, number: int, target: Tensor | None = None) -> None:
        """Decodes a row. With a target, it writes each stage before it reads it."""
        stream, at = self._stream, int(self._starts[number]) + 2 * int(self._counts[number])
        words = torch.from_numpy(stream[self._starts[number] : at].view("<i2").astype(np.int64))
        words = words[words % 2**ROW_BITS < number]
        row = ((words >> ROW_BITS) / WEIGHT_UNIT) @ self._decoded[words % 2**ROW_BITS]
        for rate in stage_rates(int(self._rates[number])):
            at, end = at + 1, at + 1 + _stage_bytes(self._width, rate)
            code = stream[end : end + 2].view("<u2")
            if target is not None:
                rest = target - row
                power = float(rest @ rest) + 1e-30
                spread = math.sqrt(power / self._width) * (0.84 + 0.005 * rate)
                if rate < self._rates[number]:
                    spread = max(spread, float(rest.abs().max()) / _PEAK)
                stream[at - 1 : end] = _search(rest / spread, rate, int(stream[at - 2]))
                gain = power / max(float(self._levels(at, end, rate) @ rest), 1e-12)
                code[0] = min(max((8 - math.log2(gain)) * 1024 + 0.5, 0), 65535)
            row.add_(self._levels(at, end, rate), alpha=2 ** (8 - int(code[0]) / 1024))
            at = end + 2
        self._decoded[number] = row.clamp_(-REACH, REACH)

    def _levels(self, at: int, end: int, rate: int) -> Tensor:
        data = torch.from_numpy(self._stream[at - 2 : end + 1].astype(np.int64))
        words = data[:-2] << 16 | data[1:-1] << 8 | data[2:]
        spent = torch.arange(1, self._width + 1) * rate
        ends, tables = spent // ONE_BIT, spent % ONE_BIT // rate
        windows = (words[ends // 8] >> 8 - ends % 8) % _COUNT
        return _LEVELS.take(tables * _COUNT + windows)


def _search(values: Tensor, rate: int, before: int) -> Bytes:
    """Returns the first byte and the bits with the nearest levels, by Viterbi's algorithm."""
    spent = torch.arange(len(values) + 1) * rate
    new, levels = (spent // ONE_BIT).diff().tolist(), _LEVELS[spent[1:] % ONE_BIT // rate]
    costs, oldest = torch.full((_COUNT,), 1e30), []
    costs[(before << 8) % _COUNT :][:256] = 0
    for misses, bits in zip((values[:, None] - levels).square_(), new, strict=True):
        least, which = costs.view(2**bits, -1).min(0)
        costs = misses.view(-1, 2**bits) + least[:, None]
        oldest.append(which)
    window, found = int(costs.argmin()), []
    for which, bits in zip(oldest[::-1], new[::-1], strict=True):
        found += [window >> place & 1 for place in range(bits)]
        window = (int(which[window >> bits]) << _WINDOW | window) >> bits
    return np.insert(np.packbits(found[::-1]), 0, window % 256)


class _Pointers(ctypes.Structure):
    _fields_ = (("width", ctypes.c_int64), ("arrays", ctypes.c_void_p * 5))


class FusedRows(Rows):
    """Calls trellis.c."""

    def encode(self, first: int, targets: Tensor, feeds: Tensor) -> None:
        feeds, offset, scratch = feeds.contiguous(), int(self._starts[first]), self._scratch
        self._call("encode", first, len(targets), offset, *addresses(targets, feeds, scratch))

    def decode(self) -> None:
        self._call("decode", len(self._rates), MARGIN_BYTES)

    @cached_property
    def _scratch(self) -> Tensor:
        return torch.empty((self._width + 2) * (_COUNT + 2))

    def _call(self, name: str, *arguments: int | None) -> None:
        arrays = (each.ctypes.data for each in (self._rates, self._counts, self._stream))
        pointers = _Pointers(self._width, (_LEVELS.data_ptr(), *arrays, self._decoded.data_ptr()))
        getattr(kernel(), name)(ctypes.byref(pointers), *arguments)


def fastest_rows(rates: Bytes, counts: Bytes, stream: Bytes, decoded: Tensor) -> Rows:
    return (FusedRows if kernel() else Rows)(rates, counts, stream, decoded)
