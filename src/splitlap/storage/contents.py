"""What is inside a checkpoint: both blocks, the server's optimizer, the ledger and the job."""

from dataclasses import dataclass

import msgspec
import safetensors.torch
from torch import Tensor

from splitlap.job import Job
from splitlap.protocol.ledger import Record

WEIGHTS_FILE = "weights.safetensors"
OPTIMIZER_FILE = "optimizer.safetensors"
RECORD_FILE = "record.json"
JOB_FILE = "job.json"


@dataclass(frozen=True)
class Saved:
    record: Record
    job: Job
    client: Tensor
    server: Tensor
    optimizer: dict[str, Tensor]

    def to_files(self) -> dict[str, bytes]:
        weights = {"client": self.client.cpu(), "server": self.server.cpu()}
        return {
            WEIGHTS_FILE: safetensors.torch.save(weights),
            OPTIMIZER_FILE: safetensors.torch.save(self.optimizer),
            RECORD_FILE: msgspec.json.encode(self.record),
            JOB_FILE: msgspec.json.encode(self.job),
        }

    @classmethod
    def from_files(cls, files: dict[str, bytes]) -> "Saved":
        return cls(
            msgspec.json.decode(files[RECORD_FILE], type=Record),
            msgspec.json.decode(files[JOB_FILE], type=Job),
            *read_weights(files[WEIGHTS_FILE]),
            safetensors.torch.load(files[OPTIMIZER_FILE]),
        )


def read_weights(data: bytes) -> tuple[Tensor, Tensor]:
    weights = safetensors.torch.load(data)
    return weights["client"], weights["server"]
