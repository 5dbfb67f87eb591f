"""Calls quantiser.c: the same payloads as quantiser.py, several times sooner on a processor."""

import ctypes
import random
from pathlib import Path

import torch
from torch import Tensor

from splitlap.learning.native import compiled
from splitlap.wire import quantiser
from splitlap.wire.quantiser import SEED_BYTES, Quantiser, sign_bits

_SOURCE = Path(__file__).with_name("quantiser.c")
_FLAGS = ("-fopenmp-simd", "-fno-math-errno", "-lm")
_INSTRUCTIONS = {
    "AVX512": ("-march=skylake-avx512", "-mprefer-vector-width=512"),
    "AVX2": ("-march=haswell",),
}
_CPU = torch.device("cpu")


class _Plan(ctypes.Structure):
    _fields_ = (("sizes", ctypes.c_long * 5), ("tables", ctypes.c_void_p * 5))


def fastest_quantiser(rows: int, width: int, bits: int, *, centred: bool) -> Quantiser:
    instructions = _INSTRUCTIONS.get(torch.backends.cpu.get_cpu_capability(), ())
    if kernel := compiled(_SOURCE, *_FLAGS, *instructions):
        return FusedQuantiser(kernel, rows, width, bits, centred)
    return Quantiser(rows, width, bits, centred=centred)


class FusedQuantiser(Quantiser):
    def __init__(
        self, kernel: ctypes.CDLL, rows: int, width: int, bits: int, centred: bool
    ) -> None:
        super().__init__(rows, width, bits, centred=centred)
        self._kernel = kernel
        kernel.encode.argtypes = kernel.decode.argtypes = [ctypes.c_void_p] * 4
        outer = quantiser.outer_factor(width)
        self._tables = [
            quantiser.hartley(outer, _CPU),
            quantiser.hartley(width // outer, _CPU),
            quantiser.row_signs(rows, width, _CPU),
            *quantiser.tables(bits, _CPU)[:2],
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
