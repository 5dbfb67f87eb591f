"""Times and sizes one layer and the head on this machine, on made-up tokens, to choose a cut."""

import gc
import hashlib
import time
from collections.abc import Callable
from operator import call
from pathlib import Path

import psutil
import torch
from torch import Tensor, nn

from splitlap import host
from splitlap.job import Job
from splitlap.learning.base import Base, projections
from splitlap.learning.blocks import ClientBlock
from splitlap.learning.precision import Interrupt, allows_integers, int8_spares_office
from splitlap.learning.stack import Stack, Stem
from splitlap.learning.threads import executor, trim_heap, use_cores
from splitlap.planning.profiles import Box, Layer, Speed

CPU = torch.device("cpu")
TRIALS = 3  # the quickest counts, since the first warms up and others may share the machine
LONGEST_TIMING_SECONDS = 2  # then it makes no more, since the whole job waits for the slowest box


def made_up_tokens(job: Job, block: ClientBlock) -> Tensor:
    shape = (job.train.micro_batch, job.train.length)
    return torch.randint(block.vocabulary, shape, generator=torch.Generator().manual_seed(0))


def measure_speed(folder: Path, job: Job) -> Speed:
    """Measures an office. `job` is not resolved yet, so its block has one layer."""
    base, block = Base(folder, job), ClientBlock(folder, job)
    stem, tokens = Stem(base), made_up_tokens(job, block)
    inputs = stem.embed(tokens)
    fixed, _ = _timed(lambda: block.answer(inputs, tokens, draft=False))
    layer, used = _measure_layer(base, stem, inputs, block.dtype)
    has_int8 = not block.dtype.is_floating_point and allows_integers(base, CPU, torch.int8)
    int8 = _measure_layer(base, stem, inputs, torch.int8)[0] if has_int8 else None
    gc.collect()
    trim_heap()
    held = max(0, psutil.Process().memory_info().rss - _weight_bytes(base.layers[0], block.dtype))
    name = hashlib.sha256(host.identity()).hexdigest()[:16]
    box = Box(name, tuple(sorted(host.cores())), used)
    sizes = layer.weight_bytes, layer.graph_bytes, held
    return Speed(layer.seconds, fixed, *sizes, box=box, int8=int8)


def measure_server(
    folder: Path,
    job: Job,
    cores: int,
    lanes: int = 1,
    at_once: bool = True,
    interrupt: Interrupt = None,
) -> Speed:
    """Measures a server, in int8 if every cut may use that. The thread keeps all its `cores`.

    Lanes are timed `at_once` if they are threads. One process stands for the others.
    """
    use_cores(cores // lanes)
    one, base = measure_speed(folder, job), Base(folder, job)
    use_cores(cores)
    is_spared = one.int8 and int8_spares_office(base, len(base.layers) - 1, 2, interrupt)
    int8 = one.int8 if is_spared else None
    alone = together = (int8 or one.layer).seconds
    if lanes > 1 and at_once:  # two virtual cores are often one real one
        stem, block = Stem(base), ClientBlock(folder, job)
        inputs, dtype = stem.embed(made_up_tokens(job, block)), torch.int8 if int8 else block.dtype
        trips = [_layer_trip(base, stem, inputs, dtype) for _ in range(lanes)]
        with executor("timing", cores // lanes, lanes) as threads:
            together, _ = _timed(lambda: list(threads.map(call, trips)))
    fixed = one.fixed_seconds * together / alone
    return Speed(together / lanes, fixed / lanes, lanes=lanes, box=one.box, int8=int8)


def _layer_trip(base: Base, stem: Stem, inputs: Tensor, dtype: torch.dtype) -> Callable[[], int]:
    """Returns a run of the first layer with its inputs' gradient, which gives its graph's bytes."""
    layout = base.layer_layout(0)
    stack = Stack(base, stem, range(1), layout, dtype, CPU, learns_a=False)
    weights = torch.full((layout.size,), 1e-3)

    def trip() -> int:
        graph = stack.trace(weights, inputs.detach().requires_grad_(), kept=True)
        graph_bytes = graph.nbytes - inputs.nbytes  # those are the output of the one below
        graph.backward(inputs, need_weights=True)
        return graph_bytes

    return trip


def _measure_layer(
    base: Base, stem: Stem, inputs: Tensor, dtype: torch.dtype
) -> tuple[Layer, float]:
    """Times and sizes a layer. Also counts the cores that it keeps busy."""
    trip, graph_bytes = _layer_trip(base, stem, inputs, dtype), list[int]()
    seconds, used = _timed(lambda: graph_bytes.append(trip()))
    largest = max(_weight_bytes(layer, dtype) for layer in base.layers)
    return Layer(seconds, largest, max(graph_bytes)), used


def _timed(work: Callable[[], object]) -> tuple[float, float]:
    """Returns its fewest seconds in a few trials, and the most cores that it kept busy."""
    seconds, used = [], []
    for _ in range(TRIALS):
        began, spent = time.perf_counter(), time.process_time()
        work()
        seconds.append(time.perf_counter() - began)
        used.append(min(torch.get_num_threads(), (time.process_time() - spent) / seconds[-1]))
        if sum(seconds) > LONGEST_TIMING_SECONDS:
            break
    return min(seconds), max(used)


def _weight_bytes(layer: nn.Module, dtype: torch.dtype) -> int:
    """Sizes a layer. Only its projections are rounded, so a mixture's experts take fp32."""
    rounded = sum(outputs * inputs for outputs, inputs in projections(layer).values())
    return dtype.itemsize * rounded + 4 * (sum(x.numel() for x in layer.parameters()) - rounded)
