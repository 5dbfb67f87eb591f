"""Times and sizes one layer and the head on this machine, on made-up tokens, to choose a cut."""

import hashlib
import math
import os
import time
from pathlib import Path

import psutil
import torch

from splitlap.job import Job
from splitlap.learning.base import Base, projections
from splitlap.learning.blocks import ClientBlock
from splitlap.profiles import Box, Speed

BOOT_ID = Path("/proc/sys/kernel/random/boot_id")
TRIALS = 3  # the quickest counts, since the first warms up and others may share the machine


def made_up_tokens(job: Job, block: ClientBlock) -> torch.Tensor:
    shape = (job.train.micro_batch, job.train.length)
    return torch.randint(block.vocabulary, shape, generator=torch.Generator().manual_seed(0))


def measure_speed(folder: Path, job: Job) -> Speed:
    """`job` is not resolved yet, so its block has one layer."""
    block = ClientBlock(folder, job)
    tokens = made_up_tokens(job, block)
    weights, layer, fixed = torch.full((block.layout.size,), 1e-3), [], []
    used = []
    for _ in range(TRIALS):
        began, spent = time.perf_counter(), time.process_time()
        activation, tape = block.forward(weights, tokens)
        block.backward(tape, activation)
        layer.append(time.perf_counter() - began)
        used.append(min(torch.get_num_threads(), (time.process_time() - spent) / layer[-1]))
        block.answer(activation, tokens, draft=False)
        fixed.append(time.perf_counter() - began - layer[-1])
    layer_bytes = _weight_bytes(Base(folder, job), block.dtype)
    held = psutil.Process().memory_info().rss - layer_bytes - tape.nbytes
    graph_bytes = tape.nbytes - activation.nbytes  # a layer's output is the next one's input
    name = hashlib.sha256(BOOT_ID.read_bytes() + os.fsencode(os.uname().nodename)).hexdigest()[:16]
    box = Box(name, tuple(sorted(os.sched_getaffinity(0))), max(used))
    return Speed(min(layer), min(fixed), layer_bytes, graph_bytes, max(0, held), box=box)


def _weight_bytes(base: Base, dtype: torch.dtype) -> int:
    """Sizes the largest layer. Only projections are rounded, so a mixture's experts take fp32."""
    return max(
        4 * sum(each.numel() for each in layer.parameters())
        - (4 - dtype.itemsize) * sum(map(math.prod, projections(layer).values()))
        for layer in base.layers
    )
