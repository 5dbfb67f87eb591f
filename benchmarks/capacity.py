"""The tier's capacity: the server's passes on local tensors, with no network, codec or optimizer.

A micro-batch takes a forward pass, a draft's m(ĥ), a second forward pass with its refresh, and a
backward pass. One that fills a pass by itself takes only a forward pass and a backward pass from
its graph. Stock transformers and peft get the same passes, and the fastest pass size counts.
"""

import multiprocessing
import os
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from threading import Barrier
from typing import Any

import torch
from torch import Tensor

from splitlap.job import Job
from splitlap.lab.cores import plan_cores, usable_cores
from splitlap.learning.base import Base
from splitlap.learning.blocks import ServerBlock
from splitlap.learning.head import DRAFT_ROWS
from splitlap.learning.model import describe, initial_weights
from splitlap.learning.model_files import resolve_model
from splitlap.learning.stock import load_unsplit
from splitlap.learning.threads import keep_freed_memory
from splitlap.server.worker import Sizes

SECONDS, FEWEST_PASSES = 2.0, 5
PASS_SIZES = (1, 2, 4, 8, 16)
LARGEST_PASS_VALUES = {"cpu": 2**20, "cuda": 2**24}
# A wider model has too many weights for a copy on each core, and gains from threads.
WIDEST_ON_ONE_CORE = 1024

Passes = Callable[[Tensor, Tensor], object]


def measure_capacity(job: Job, _: Path) -> dict[str, Any]:
    """Tokens a second on all the servers' cores at once."""
    model = resolve_model(job.model.name)
    width = describe(model, job).width
    groups = plan_cores(job.local, usable_cores()).servers
    if job.local.device == "cpu" and width <= WIDEST_ON_ONE_CORE:
        groups = [[core] for core in sorted({core for cores in groups for core in cores})]
    context = multiprocessing.get_context("spawn")
    with context.Manager() as manager, ProcessPoolExecutor(len(groups), context) as pool:
        together = manager.Barrier(len(groups), timeout=600)
        work = [pool.submit(_rates, model, job, width, cores, together) for cores in groups]
        return add_up([each.result() for each in work])


def add_up(rates: list[dict[str, float]]) -> dict[str, Any]:
    """The capacity of cores or machines that ran the same trials."""
    trials = {trial: sum(each[trial] for each in rates) for trial in rates[0]}
    return {
        "tokens_per_second": _best(trials, "splitlap"),
        "stock_tokens_per_second": _best(trials, "stock"),
        "unrefreshed_tokens_per_second": _best(trials, "unrefreshed"),
        "trials": trials,
    }


def _best(trials: dict[str, float], prefix: str) -> float:
    return max(rate for trial, rate in trials.items() if trial.startswith(prefix))


def _rates(
    model: Path, job: Job, width: int, cores: list[int], together: Barrier
) -> dict[str, float]:
    os.sched_setaffinity(0, cores)
    torch.set_num_threads(len(cores))
    keep_freed_memory()
    train, device, rates = job.train, job.local.device, {}
    for name, passes in _candidates(model, job):
        for size in PASS_SIZES:
            shape = (size * train.micro_batch, train.length, width)
            if size > 1 and torch.Size(shape).numel() > LARGEST_PASS_VALUES[device]:
                break
            activations, gradients = torch.randn(2, *shape, device=device)
            for _ in range(3):  # the first calls of a shape prepare its kernels
                passes(activations, gradients)
            together.wait()
            began, count = time.perf_counter(), 0
            while (seconds := time.perf_counter() - began) < SECONDS or count < FEWEST_PASSES:
                passes(activations, gradients)
                torch.get_device_module(device).synchronize()
                count += 1
            rates[f"{name}, passes of {size}"] = count * shape[0] * shape[1] / seconds
    return rates


def _candidates(model: Path, job: Job) -> Iterator[tuple[str, Passes]]:
    device = job.local.device
    block, weights = ServerBlock(model, job, device), initial_weights(model, job)[1].to(device)
    keeps = Sizes(job, block.width, device).keeps_graphs

    def trials(name: str, passes: Callable[..., object]) -> Iterator[tuple[str, Passes]]:
        yield name, partial(passes, refresh=not keeps)
        if keeps:  # for the trips that outlast a version
            yield f"refreshed {name}", partial(passes, refresh=True)

    def ours(activations: Tensor, gradients: Tensor, refresh: bool) -> object:
        outputs, graph = block.forward(weights, activations, keep=not refresh)
        sent = block.expected(outputs, draft=not keeps) if refresh else None
        mask = torch.ones(activations.shape[:2], dtype=torch.bool, device=device)
        return block.backward(weights, activations, gradients, mask, sent, graph)

    yield from trials("splitlap", ours)
    yield "unrefreshed", partial(ours, refresh=False)
    stock = load_unsplit(Base(model, job)).to(device)
    body, head = server_layers(stock, job), stock.get_output_embeddings()

    def theirs(activations: Tensor, gradients: Tensor, refresh: bool) -> object:
        @torch.no_grad()
        def expected(outputs: Tensor, rows: int | None = None) -> Tensor:
            weight, bias = head.weight[:rows], None if head.bias is None else head.bias[:rows]
            return torch.nn.functional.linear(outputs, weight, bias).softmax(-1) @ weight

        def forward() -> Tensor:
            return body(inputs_embeds=inputs, use_cache=False).last_hidden_state

        inputs = activations.detach().to(head.weight.dtype).requires_grad_()
        if not refresh:
            return forward().backward(gradients)
        with torch.no_grad():
            sent = expected(forward(), None if keeps else DRAFT_ROWS)
        outputs = forward()
        return outputs.backward(gradients + expected(outputs) - sent)

    yield from trials("stock fp32", theirs)
    stock.to(torch.bfloat16)
    yield from trials("stock bf16", theirs)


def server_layers(stock: Any, job: Job) -> Any:
    """The model without its head, and with the client's layers removed."""
    model = stock.get_base_model() if job.model.adapter == "lora" else stock
    body = model.base_model
    layers = next(each for each in body.children() if isinstance(each, torch.nn.ModuleList))
    del layers[: job.model.client_layers]
    return body
