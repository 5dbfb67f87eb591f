"""What is inside a checkpoint: both blocks, their optimizers, the ledger and the job."""

from collections.abc import Mapping
from dataclasses import dataclass, field

import msgspec
import safetensors.torch
from torch import Tensor

from splitlap.errors import UserError
from splitlap.job import Job
from splitlap.learning.layout import Layout
from splitlap.protocol.ledger import Record
from splitlap.protocol.lifecycle.state import TIMELINE_FILE, Timeline
from splitlap.storage.checkpoints import (
    CLIENT_OPTIMIZER_FILE,
    JOB_FILE,
    OPTIMIZER_FILE,
    RECORD_FILE,
    WEIGHTS_FILE,
    Reference,
    seal,
)
from splitlap.storage.migration import from_moments, read_record
from splitlap.storage.room import Allocate, Room, on_heap
from splitlap.storage.tensor_files import read_sealed, to_file

LAYOUTS_FILE = "layouts.json"


@dataclass(frozen=True)
class Contents:
    record: Record
    job: Job
    client: Tensor
    server: Tensor
    optimizer: dict[str, Tensor]
    layouts: tuple[Layout, Layout]  # name each number of the two flat blocks
    client_optimizer: dict[str, Tensor] = field(default_factory=dict)
    blocks: dict[str, Tensor] | None = field(default=None, compare=False)  # their file, if known

    def require_layouts(self, client: Layout, server: Layout) -> None:
        if self.layouts != (client, server):
            raise UserError(
                f"checkpoint {self.record.number} has other tensors than this model has under "
                "this version of transformers. Install the version that the job began with."
            )

    def to_files(self, allocate: Allocate = on_heap) -> dict[str, bytes]:
        weights = {"client": self.client, "server": self.server}
        return {
            WEIGHTS_FILE: to_file(weights, allocate, self.blocks),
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
        """Decodes files that have passed their checksums. It can do without the optimizers'."""
        weights = read_sealed(files[WEIGHTS_FILE])
        layouts = msgspec.json.decode(files[LAYOUTS_FILE], type=tuple[Layout, Layout])
        return cls(
            read_record(files[RECORD_FILE]),
            msgspec.json.decode(files[JOB_FILE], type=Job),
            weights["client"],
            weights["server"],
            from_moments(read_sealed(files.get(OPTIMIZER_FILE) or to_file({})), layouts[1].views),
            layouts,
            read_sealed(files.get(CLIENT_OPTIMIZER_FILE) or to_file({})),
            weights,
        )


def read_weights(data: bytes) -> tuple[Tensor, Tensor]:
    """Reads both blocks from a file that no checksum vouches for."""
    weights = safetensors.torch.load(data)
    return weights["client"], weights["server"]
