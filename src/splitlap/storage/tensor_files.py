"""Makes and reads files in safetensors' format.

That library's `save` and `load` hold the interpreter for about a second a GiB, even on a thread.
The other servers would take that silence for a death.
"""

import math
import os
from collections.abc import Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from operator import is_

import msgspec
import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from splitlap.storage.room import Allocate, MappedBuffer, Room, is_mapped, on_heap

_PIECE_BYTES = 2**22  # the interpreter may change threads after each
_BYTES_A_THREAD = 2**25
_CODES = {torch.int64: "I64", torch.float32: "F32", torch.int16: "I16", torch.int8: "I8"}
_DTYPES = {"I64": "<i8", "F32": "<f4", "I16": "<i2", "I8": "i1"}


class Kind(msgspec.Struct):
    dtype: str
    shape: tuple[int, ...]

    @classmethod
    def of(cls, tensor: Tensor) -> "Kind":
        return cls(_CODES[tensor.dtype], tuple(tensor.shape))

    @property
    def width(self) -> int:
        return np.dtype(_DTYPES[self.dtype]).itemsize

    @property
    def nbytes(self) -> int:
        return self.width * math.prod(self.shape)


class _Entry(Kind):
    data_offsets: tuple[int, int]


class Filed(dict[str, Tensor]):
    """Tensors that lie in a file in the room, so that a save need not copy them."""

    def __init__(self, tensors: Mapping[str, Tensor], file: bytes) -> None:
        super().__init__(tensors)
        self.file, self._names, self._tensors = file, [*tensors], [*tensors.values()]

    def is_file_of(self, tensors: Mapping[str, Tensor]) -> bool:
        is_named_alike = tensors.keys() == {*self._names}
        return is_named_alike and all(map(is_, map(tensors.get, self._names), self._tensors))


def header_for(kinds: Iterable[tuple[str, Kind]]) -> bytes:
    """Returns what a file has before tensors that follow in this order."""
    entries, end = {}, 0
    for name, kind in kinds:
        start, end = end, end + kind.nbytes
        entries[name] = _Entry(kind.dtype, kind.shape, (start, end))
    header = msgspec.json.encode(entries)
    header += b" " * (-len(header) % 8)
    return len(header).to_bytes(8, "little") + header


def to_file(
    tensors: Mapping[str, Tensor],
    allocate: Allocate = on_heap,
    source: Mapping[str, Tensor] | None = None,
) -> bytes:
    """Encodes tensors as safetensors does: widest type first, then by name.

    If they are all of one file in the room, or of that of their `source`, it returns that file.
    """
    source = tensors if source is None else source
    if isinstance(source, Filed) and source.is_file_of(tensors):
        return source.file
    names = sorted(tensors, key=lambda name: (-tensors[name].itemsize, name))
    header = header_for((name, Kind.of(tensors[name])) for name in names)
    size = len(header) + sum(tensor.nbytes for tensor in tensors.values())
    file = allocate(size)
    file.write(header)
    if isinstance(file, MappedBuffer):
        copy_in_turn((tensors[x] for x in names), np.frombuffer(file, np.uint8)[len(header) :])
        file.seek(size)
    else:
        for name in names:
            for piece in _pieces(tensors[name]):
                file.write(piece.data)
    return file.getvalue()


def copy_in_turn(tensors: Iterable[Tensor], into: NDArray[np.uint8]) -> None:
    """Lays their bytes end to end. Most of that time is the faults of new pages, on any core."""
    pieces, places, end = [], [], 0
    for tensor in tensors:
        for piece in _pieces(tensor):
            start, end = end, end + len(piece)
            pieces.append(piece)
            places.append(into[start:end])

    def copy(number: int) -> None:
        own = slice(number * len(pieces) // threads, (number + 1) * len(pieces) // threads)
        for place, piece in zip(places[own], pieces[own], strict=True):
            np.copyto(place, piece)

    threads = min(1 + end // _BYTES_A_THREAD, len(os.sched_getaffinity(0)))
    with ThreadPoolExecutor(threads, "save") as pool:
        list(pool.map(copy, range(threads)))


def _pieces(tensor: Tensor) -> list[NDArray[np.uint8]]:
    data = np.ascontiguousarray(tensor.cpu().numpy()).reshape(-1).view(np.uint8)
    return [data[start : start + _PIECE_BYTES] for start in range(0, len(data), _PIECE_BYTES)]


def in_room(tensors: dict[str, Tensor], room: Room) -> dict[str, Tensor]:
    """Copies tensors into the room for checkpoints, unless they are one of its files already."""
    return tensors and read_sealed(to_file(tensors, room.allocate))


def read_sealed(data: bytes) -> dict[str, Tensor]:
    """Decodes a file that has passed its checksum. It checks nothing itself.

    The tensors of a file that is in a `Room` stay there, so they must not be changed.
    """
    body = 8 + int.from_bytes(data[:8], "little")
    tensors = {}
    for name, entry in msgspec.json.decode(data[8:body], type=dict[str, _Entry]).items():
        start, end = entry.data_offsets
        values = np.frombuffer(memoryview(data)[body + start : body + end], _DTYPES[entry.dtype])
        values = np.require(values, requirements=["WRITEABLE", "ALIGNED"])
        tensors[name] = torch.from_numpy(values.reshape(entry.shape))
    return Filed(tensors, data) if is_mapped(data) else tensors
