"""What a server does differently on a GPU. None of it has run on one.

1. A pass takes only as many micro-batches as fit, and fewer from then on if memory runs out.
2. Passes have a stream of their own, so that a step's copies do not queue behind them. A pass
   begins after the steps queued before it, and ends by reading its results.
"""

import torch
from msgspec.structs import replace
from torch import Tensor

from splitlap.errors import UserError
from splitlap.job import Job
from splitlap.learning.blocks import ServerBlock
from splitlap.protocol.shard.pipeline import Outcome
from splitlap.server.worker import Done, Task, Worker, added

SHARE_FOR_GRAPHS = 0.5  # of the free memory. The head's logits and the gradients need the rest


def require_gpu(not_ready: type[Exception] = UserError) -> None:
    """A driver that is still starting looks like one that never will, so a service tries again."""
    if not torch.backends.cuda.is_built():
        raise UserError("this torch was built without CUDA. Install a CUDA build, or use the CPU.")
    try:
        torch.cuda.init()
    except RuntimeError as error:
        raise not_ready(
            f"CUDA {torch.version.cuda} cannot start: {str(error).splitlines()[0]} Check the GPU "
            "and its driver with nvidia-smi, or use the CPU."
        ) from error


class GpuWorker(Worker):
    def __init__(self, block: ServerBlock, job: Job, device: str) -> None:
        super().__init__(block, job, device)
        self._module = torch.get_device_module(device)
        self._stream = self._module.Stream()
        self._together = 0  # not known before the first pass

    def run(self, task: Task, weights: Tensor) -> Done:
        steps = self._module.current_stream()
        self._stream.wait_stream(steps)
        try:
            with self._module.stream(self._stream):
                done = super().run(task, weights)
        except torch.OutOfMemoryError as error:
            raise UserError(
                "one micro-batch does not fit the GPU's free memory. Free some, or lower "
                "server.memory_mib, train.micro_batch or train.sequence_length."
            ) from error
        if done.gradient is not None and done.gradient.is_cuda:
            done.gradient.record_stream(steps)  # or the next pass might reuse it while it is summed
        return done

    def _run_at_one_cut(self, task: Task, weights: Tensor) -> tuple[list[Outcome], Tensor | None]:
        outcomes, gradient = list[Outcome](), None
        while left := task.items[len(outcomes) :]:
            try:
                self._together = self._together or self._fitting(weights, left[0].cut)
                piece = replace(task, items=left[: self._together])
                found, part = super()._run_at_one_cut(piece, weights)
            except torch.OutOfMemoryError:
                self._together = min(self._together, len(left)) // 2
                if not self._together:
                    raise
                continue
            outcomes += found
            gradient = added(gradient, part)
        return outcomes, gradient

    def _fitting(self, weights: Tensor, cut: int | None) -> int:
        graph_bytes = self.block.trace(weights, torch.zeros(self.shape), cut).nbytes
        return max(1, int(SHARE_FOR_GRAPHS * torch.cuda.mem_get_info()[0] / graph_bytes))
