"""What is inside a checkpoint: both blocks, their optimizers, the ledger and the job.

Tensor files are made and read here, since safetensors' `save` and `load` hold the interpreter for
about a second a GiB, even on a thread. The other servers would take that silence for a death.
"""

from collections.abc import Mapping
from dataclasses import dataclass, field

import msgspec
import numpy as np
import safetensors.torch
import torch
from numpy.typing import NDArray
from torch import Tensor

from splitlap.errors import UserError
from splitlap.job import Job
from splitlap.learning.layout import Layout
from splitlap.protocol.ledger import Record
from splitlap.protocol.lifecycle.state import TIMELINE_FILE, Timeline
from splitlap.storage.checkpoints import JOB_FILE, RECORD_FILE, Reference, seal
from splitlap.storage.migration import from_moments, read_record
from splitlap.storage.room import Allocate, Buffer, MappedBuffer, Room, on_heap

WEIGHTS_FILE = "weights.safetensors"
OPTIMIZER_FILE = "optimizer.safetensors"
CLIENT_OPTIMIZER_FILE = "client-optimizer.safetensors"  # from format 2
LAYOUTS_FILE = "layouts.json"

_PIECE_BYTES = 2**22  # the interpreter may change threads after each
_CODES = {torch.int64: "I64", torch.float32: "F32", torch.int16: "I16", torch.int8: "I8"}
_DTYPES = {"I64": "<i8", "F32": "<f4", "I16": "<i2", "I8": "i1"}


@dataclass(frozen=True)
class Contents:
    record: Record
    job: Job
    client: Tensor
    server: Tensor
    optimizer: dict[str, Tensor]
    layouts: tuple[Layout, Layout]  # name each number of the two flat blocks
    client_optimizer: dict[str, Tensor] = field(default_factory=dict)

    def require_layouts(self, client: Layout, server: Layout) -> None:
        if self.layouts != (client, server):
            raise UserError(
                f"checkpoint {self.record.number} has other tensors than this model has under "
                "this version of transformers. Install the version that the job began with."
            )

    def to_files(self, allocate: Allocate = on_heap) -> dict[str, bytes]:
        weights = {"client": self.client, "server": self.server}
        return {
            WEIGHTS_FILE: to_file(weights, allocate),
            OPTIMIZER_FILE: to_file(self.optimizer, allocate),
            CLIENT_OPTIMIZER_FILE: to_file(self.client_optimizer, allocate),
            RECORD_FILE: msgspec.json.encode(self.record),
            JOB_FILE: msgspec.json.encode(self.job),
            LAYOUTS_FILE: msgspec.json.encode(self.layouts),
        }

    def sealed(self, timeline: Timeline, room: Room) -> tuple[Reference, dict[str, bytes]]:
        """Returns the checkpoint's reference, and all its files."""
        files = self.to_files(room.allocate) | {TIMELINE_FILE: msgspec.json.encode(timeline)}
        return seal(self.record.number, self.record.generation, files)

    @classmethod
    def from_files(cls, files: Mapping[str, bytes]) -> "Contents":
        """Decodes files that have passed their checksums."""
        weights = read_sealed(files[WEIGHTS_FILE])
        layouts = msgspec.json.decode(files[LAYOUTS_FILE], type=tuple[Layout, Layout])
        return cls(
            read_record(files[RECORD_FILE]),
            msgspec.json.decode(files[JOB_FILE], type=Job),
            weights["client"],
            weights["server"],
            from_moments(read_sealed(files[OPTIMIZER_FILE]), layouts[1].views),
            layouts,
            read_sealed(files.get(CLIENT_OPTIMIZER_FILE) or to_file({})),
        )


def in_room(tensors: dict[str, Tensor], room: Room) -> dict[str, Tensor]:
    """Copies tensors into the room for checkpoints."""
    return tensors and read_sealed(to_file(tensors, room.allocate))


def read_weights(data: bytes) -> tuple[Tensor, Tensor]:
    """Reads both blocks from a file that no checksum vouches for."""
    weights = safetensors.torch.load(data)
    return weights["client"], weights["server"]


class _Entry(msgspec.Struct):
    dtype: str
    shape: tuple[int, ...]
    data_offsets: tuple[int, int]


def to_file(tensors: Mapping[str, Tensor], allocate: Allocate = on_heap) -> bytes:
    """Encodes tensors as safetensors does: widest type first, then by name."""
    entries, end = {}, 0
    for name in sorted(tensors, key=lambda name: (-tensors[name].itemsize, name)):
        tensor = tensors[name]
        start, end = end, end + tensor.nbytes
        entries[name] = _Entry(_CODES[tensor.dtype], tuple(tensor.shape), (start, end))
    header = msgspec.json.encode(entries)
    header += b" " * (-len(header) % 8)
    file = allocate(8 + len(header) + end)
    file.write(len(header).to_bytes(8, "little") + header)
    for name in entries:
        data = tensors[name].cpu().contiguous().numpy().reshape(-1).view(np.uint8)
        _append(file, data)
    return file.getvalue()


def _append(file: Buffer, data: NDArray[np.uint8]) -> None:
    if isinstance(file, MappedBuffer):  # NumPy frees the interpreter while it faults pages in
        np.copyto(np.frombuffer(file, np.uint8, len(data), file.tell()), data)
        file.seek(file.tell() + len(data))
        return
    for start in range(0, len(data), _PIECE_BYTES):
        file.write(data[start : start + _PIECE_BYTES].data)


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
        tensors[name] = torch.from_numpy(values).view(entry.shape)
    return tensors
