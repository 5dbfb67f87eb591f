"""A checkpoint's safetensors files, made and read without stopping the event loop.

The library's `save` and `load` hold the interpreter for about a second a GiB, even on a thread.
With a large model the other servers would take that silence for a death, at every checkpoint.
"""

import io
from collections.abc import Mapping

import msgspec
import numpy as np
import torch
from torch import Tensor

_PIECE_BYTES = 2**22  # the interpreter may change threads after each
_CODES = {torch.int64: "I64", torch.float32: "F32"}
_DTYPES = {"I64": "<i8", "F32": "<f4"}


class _Entry(msgspec.Struct):
    dtype: str
    shape: tuple[int, ...]
    data_offsets: tuple[int, int]


def to_file(tensors: Mapping[str, Tensor]) -> bytes:
    """The same bytes as the library's: widest type first, then by name."""
    entries, end = {}, 0
    for name in sorted(tensors, key=lambda name: (-tensors[name].itemsize, name)):
        tensor = tensors[name]
        start, end = end, end + tensor.nbytes
        entries[name] = _Entry(_CODES[tensor.dtype], tuple(tensor.shape), (start, end))
    header = msgspec.json.encode(entries)
    header += b" " * (-len(header) % 8)
    file = io.BytesIO()
    file.write(len(header).to_bytes(8, "little") + header)
    for name in entries:
        data = tensors[name].cpu().numpy().reshape(-1).view(np.uint8).data
        for start in range(0, len(data), _PIECE_BYTES):
            file.write(data[start : start + _PIECE_BYTES])
    return file.getvalue()


def read_sealed(data: bytes) -> dict[str, Tensor]:
    """Only for a file that has passed its checksum: it checks nothing."""
    body = 8 + int.from_bytes(data[:8], "little")
    tensors = {}
    for name, entry in msgspec.json.decode(data[8:body], type=dict[str, _Entry]).items():
        start, end = entry.data_offsets
        values = np.frombuffer(memoryview(data)[body + start : body + end], _DTYPES[entry.dtype])
        tensors[name] = torch.from_numpy(values.copy()).view(entry.shape)
    return tensors
