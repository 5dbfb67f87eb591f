"""A pass on a GPU as one CUDA graph.

Its thousands of kernels are otherwise launched one by one from Python, and each launch queues for
the interpreter behind the event loop.
"""

from collections.abc import Callable, Sequence

import torch
from torch import Tensor

Work = Callable[..., tuple[Tensor, ...]]
GROWTH = 1.2  # from one recorded size to the next, and so the most padding


def sizes_up_to(most: int) -> list[int]:
    sizes = [1]
    while sizes[-1] < most:
        sizes.append(min(most, max(sizes[-1] + 1, int(sizes[-1] * GROWTH))))
    return sizes


def waits_for_gpu(work: Work, *arguments: Tensor) -> bool:
    """Work that reads a result back, as a mixture of experts does, cannot be recorded."""
    work(*arguments)  # its first call may fill caches
    torch.cuda.set_sync_debug_mode("error")
    try:
        work(*arguments)
    except RuntimeError:
        return True
    finally:
        torch.cuda.set_sync_debug_mode("default")
    return False


class Recorded:
    """`work(weights, *batches)`, where a row of zeros in every batch adds nothing to any sum."""

    def __init__(
        self, work: Work, weights: Tensor, batches: Sequence[Tensor], rows: Sequence[int]
    ) -> None:
        """The tensors become its buffers. Each of `rows` is a size of batch to record."""
        self._weights, self._batches = weights, batches
        self._graphs: dict[int, tuple[torch.cuda.CUDAGraph, tuple[Tensor, ...]]] = {}
        pool, stream = torch.cuda.graph_pool_handle(), torch.cuda.Stream()
        stream.wait_stream(torch.cuda.current_stream())
        with torch.cuda.stream(stream):
            for size in sorted(rows, reverse=True):  # the smaller reuse the largest one's memory
                inputs, graph = [batch[:size] for batch in batches], torch.cuda.CUDAGraph()
                # A new view each time, so that `work` cannot reuse what it made from the last.
                work(weights[:], *inputs)
                stream.synchronize()
                torch.cuda.empty_cache()
                graph.capture_begin(pool, capture_error_mode="thread_local")
                self._graphs[size] = graph, work(weights[:], *inputs)
                graph.capture_end()
        stream.synchronize()

    def fits(self, batch: Tensor) -> bool:
        buffer = self._batches[0]
        return len(batch) <= len(buffer) and batch.shape[1:] == buffer.shape[1:]

    def __call__(self, weights: Tensor, *batches: Tensor) -> tuple[Tensor, ...]:
        """The results keep their padding."""
        rows = len(batches[0])
        size = min(each for each in self._graphs if each >= rows)
        self._weights.copy_(weights)
        for buffer, batch in zip(self._batches, batches, strict=True):
            buffer[:rows] = batch
            buffer[rows:size] = 0
        graph, results = self._graphs[size]
        graph.replay()
        return tuple(result.clone() for result in results)
