"""What is inside a checkpoint: both blocks, the server's optimizer, the ledger and the job."""

from dataclasses import dataclass

import msgspec
import safetensors.torch
from torch import Tensor

from splitlap.errors import UserError
from splitlap.job import Job
from splitlap.learning.layout import Layout
from splitlap.protocol.ledger import Record
from splitlap.storage.checkpoints import RECORD_FILE
from splitlap.storage.tensor_files import read_sealed, to_file

WEIGHTS_FILE = "weights.safetensors"
OPTIMIZER_FILE = "optimizer.safetensors"
JOB_FILE = "job.json"
LAYOUTS_FILE = "layouts.json"


@dataclass(frozen=True)
class Saved:
    record: Record
    job: Job
    client: Tensor
    server: Tensor
    optimizer: dict[str, Tensor]
    layouts: tuple[Layout, Layout]  # name each number of the two flat blocks

    def require_layouts(self, client: Layout, server: Layout) -> None:
        if self.layouts != (client, server):
            raise UserError(
                f"checkpoint {self.record.number} has other tensors than this model has under "
                "this version of transformers. Install the version that the job began with."
            )

    def to_files(self) -> dict[str, bytes]:
        weights = {"client": self.client, "server": self.server}
        return {
            WEIGHTS_FILE: to_file(weights),
            OPTIMIZER_FILE: to_file(self.optimizer),
            RECORD_FILE: msgspec.json.encode(self.record),
            JOB_FILE: msgspec.json.encode(self.job),
            LAYOUTS_FILE: msgspec.json.encode(self.layouts),
        }

    @classmethod
    def from_files(cls, files: dict[str, bytes]) -> "Saved":
        """`files` have passed their checksums."""
        weights = read_sealed(files[WEIGHTS_FILE])
        return cls(
            msgspec.json.decode(files[RECORD_FILE], type=Record),
            msgspec.json.decode(files[JOB_FILE], type=Job),
            weights["client"],
            weights["server"],
            read_sealed(files[OPTIMIZER_FILE]),
            msgspec.json.decode(files[LAYOUTS_FILE], type=tuple[Layout, Layout]),
        )


def read_weights(data: bytes) -> tuple[Tensor, Tensor]:
    """For a file that no checksum vouches for."""
    weights = safetensors.torch.load(data)
    return weights["client"], weights["server"]
