"""A GPU server's handling of its memory and driver, acted out on the processor."""

import numpy as np
import pytest
import torch
from tiny_models import LENGTH, job_for, moved_weights, relative_error

from splitlap.errors import RunError, UserError
from splitlap.job import with_settings
from splitlap.learning.blocks import ServerBlock
from splitlap.server.gpu import GpuWorker, require_gpu
from splitlap.server.worker import Item, Task, Worker


@pytest.fixture
def run_with(model_folder, monkeypatch):
    folder = model_folder("llama")
    job = with_settings(job_for(folder), ["wire.codec=fp32"])
    block, weights = ServerBlock(folder, job), moved_weights(folder, job)[1]
    plain, trace = Worker(block, job, "cpu"), block.trace
    mask, tensors = np.packbits([1] * LENGTH).tobytes(), torch.randn(2, 7, LENGTH, block.width)
    pairs = zip(plain.codec.encode(1, tensors[0]), plain.codec.encode(3, tensors[1]), strict=True)
    task = Task("backward", [Item(a, b"", g, mask) for a, g in pairs], screened=False)
    true, graph_bytes = plain.run(task, weights), trace(weights, tensors[0, :1]).nbytes

    def run(free_graphs, really_fitting):
        sizes = []

        def bounded(weights, activations, cut, **more):
            sizes.append(len(activations))
            if len(activations) > really_fitting:
                raise torch.OutOfMemoryError
            return trace(weights, activations, cut, **more)

        monkeypatch.setattr(block, "trace", bounded)
        monkeypatch.setattr(torch.cuda, "mem_get_info", lambda: (free_graphs * graph_bytes, 0))
        done = GpuWorker(block, job, "cpu").run(task, weights)
        got, expected = (
            plain.codec.decode(4, [o.payload for o in x.outcomes]) for x in (done, true)
        )
        assert relative_error(got, expected) < 1e-5
        assert relative_error(done.gradient, true.gradient) < 1e-5
        return sizes[1:]

    return run


def test_a_pass_is_sized_by_free_memory(run_with):
    assert run_with(free_graphs=6, really_fitting=7) == [3, 3, 1]


def test_a_pass_that_runs_out_is_halved_and_loses_nothing(run_with):
    assert run_with(free_graphs=100, really_fitting=2) == [7, 3, 1, 1, 1, 1, 1, 1, 1]


def test_a_micro_batch_that_cannot_fit_is_a_clear_error(run_with):
    with pytest.raises(UserError, match="does not fit"):
        run_with(free_graphs=100, really_fitting=0)


@pytest.mark.parametrize(("built", "cause"), [(False, "without CUDA"), (True, "is too old")])
def test_an_old_driver_is_not_called_a_missing_build(built, cause, monkeypatch):
    def start():
        raise RuntimeError("The NVIDIA driver on your system is too old (found version 11040).")

    monkeypatch.setattr(torch.backends.cuda, "is_built", lambda: built)
    monkeypatch.setattr(torch.cuda, "init", start)
    with pytest.raises(UserError, match=cause):
        require_gpu()
    with pytest.raises(RunError if built else UserError, match=cause):  # a service tries again
        require_gpu(RunError)
