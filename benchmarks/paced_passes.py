"""Times a server's passes at 512 tokens, from payloads in to payloads out.

python -m benchmarks.paced_passes MODEL cpu|cuda
"""

import statistics
import sys
import time
from pathlib import Path

import torch
from msgspec.structs import replace
from torch import Tensor

from splitlap.job import Job, Model, Train
from splitlap.learning.blocks import ServerBlock
from splitlap.learning.model import initial_weights
from splitlap.learning.model_files import resolve_model
from splitlap.learning.threads import keep_freed_memory
from splitlap.server.worker import Done, Item, Task, Worker

SIZES = {"cpu": (1,), "cuda": (1, 2, 4, 8, 16)}
REPEATS = 5
AMPLE_BYTES = 2**40


def load(folder: Path, device: str) -> tuple[Worker, Tensor, Item]:
    job = Job(model=Model(name=str(folder)), train=Train(sequence_length=512))
    worker = Worker(ServerBlock(folder, job, device), job, device)
    keep_freed_memory()
    noise, encode = torch.randn(worker.shape), worker.codec.encode
    payloads = *encode(1, noise), *encode(2, noise), *encode(3, noise * 1e-3)
    item = Item(*payloads, mask=b"\xff" * worker.mask_bytes)
    return worker, initial_weights(folder, job)[1].to(device), item


def trip_seconds(worker: Worker, weights: Tensor, items: list[Item]) -> dict[str, float]:
    seconds = {}

    def timed(name: str, task: Task) -> Done:
        began = time.perf_counter()
        done = worker.run(task, weights)
        torch.get_device_module(worker.device).synchronize()
        seconds[name] = time.perf_counter() - began
        return done

    def answered(done: Done) -> list[Item]:
        pairs = zip(items, done.outcomes, strict=True)
        return [replace(item, output=out.payload, graph=out.graph) for item, out in pairs]

    drafts = answered(timed("forward", Task("forward", items)))
    timed("refreshed backward", Task("backward", drafts, draft=True, screened=False))
    timed("plain backward", Task("backward", items, screened=False))
    if worker.keeps_graphs:
        kept = answered(timed("forward that keeps", Task("forward", items, AMPLE_BYTES)))
        timed("backward from it", Task("backward", kept, screened=False))
    return seconds


def report(worker: Worker, weights: Tensor, item: Item, sizes: tuple[int, ...]) -> None:
    print(f"{worker.block.dtype}, median (least) ms a pass, and refreshed micro-batches a second")
    for size in sizes:
        trials = [trip_seconds(worker, weights, [item] * size) for _ in range(REPEATS)]
        times = {name: [1000 * trial[name] for trial in trials] for name in trials[0]}
        median = {name: statistics.median(each) for name, each in times.items()}
        trip = median["forward"] + median["refreshed backward"]
        shown = (f"{name} {median[name]:.1f} ({min(times[name]):.1f})" for name in times)
        print(f"{size}: {', '.join(shown)}: {1000 * size / trip:.2f}", flush=True)


if __name__ == "__main__":
    _, model, device = sys.argv
    report(*load(resolve_model(model), device), SIZES[device])
