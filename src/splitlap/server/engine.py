"""The base model on this server, loaded once and used by every generation."""

import asyncio
import gc
from pathlib import Path

import torch

from splitlap.errors import UserError
from splitlap.job import Job, require_resumable
from splitlap.learning.model import describe, initial_weights
from splitlap.protocol.ledger import Record
from splitlap.server.collective import Collective
from splitlap.server.lanes import Lanes
from splitlap.server.replica import Replica
from splitlap.server.worker import Sizes
from splitlap.storage.contents import Saved
from splitlap.storage.head import Head


class Engine:
    def __init__(self, folder: Path, fingerprint: str, job: Job, device: str, lanes: Lanes) -> None:
        if device != "cpu" and not torch.cuda.is_available():
            raise UserError("this machine's torch sees no GPU. Use --device cpu, or a CUDA build.")
        self.folder, self.fingerprint, self.device = folder, fingerprint, device
        self.lanes = lanes
        self.shape = describe(folder, job)
        self._loaded_for = job

    def require_model(self, head: Head) -> None:
        if head.model not in ("", self.fingerprint):
            raise UserError(
                f"{self.folder} is not the base model that this job began with. "
                "Give that one with --model."
            )

    async def starting_point(self, job: Job, files: dict[str, bytes] | None) -> Saved:
        require_resumable(self._loaded_for, job)
        gc.collect()  # the last generation is a cycle, and the collector cannot see its size
        layouts = (self.shape.client, self.shape.server)
        if files is not None:
            saved = await asyncio.to_thread(Saved.from_files, files)
            saved.require_layouts(*layouts)
            return saved
        client, server = await asyncio.to_thread(initial_weights, self.folder, job)
        return Saved(Record(), job, client, server, {}, layouts)

    async def load(self, job: Job) -> Sizes:
        sizes = await asyncio.to_thread(Sizes, job, self.shape.width, self.device)
        await self.lanes.load(self.folder, job, sizes)
        costs = await asyncio.to_thread(sizes.costs, self.shape.client.size, 1)
        needed = max(costs.trip_bytes, costs.evaluation_bytes, costs.contribution_bytes) / 2**20
        if needed > job.server.memory_mib:
            raise UserError(
                f"one message needs {needed:.3g} MiB, more than server.memory_mib. Raise it."
            )
        return sizes

    def replica(self, job: Job, collective: Collective, start: Saved) -> Replica:
        return Replica(self.shape.server, job, collective, start.server, start.optimizer)
