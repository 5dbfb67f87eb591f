"""Times a server's real lanes on whole trips, and says how much of its cores they leave idle.

    python -m benchmarks.studies.lane_pace microsoft/phi-1_5 CORPUS --neighbour 0.5

Trips never run out, and each waits for its office between its passes. A neighbour stands for the
network: it takes its share of a core in bursts of 0.1 ms. A loop stands for the server's own: it
holds the GIL for its share of the time. The model "random" has phi-1_5's shape.
"""

import argparse
import asyncio
import multiprocessing
import os
import resource
import tempfile
import threading
import time
from pathlib import Path
from typing import NoReturn

import psutil
import torch
from msgspec.structs import replace
from tokenizers import Tokenizer

from benchmarks.corpora import made, texts
from benchmarks.random_models import write_random_model
from splitlap.job import Job, Model, Train
from splitlap.learning.blocks import ClientBlock
from splitlap.learning.model import describe, initial_weights
from splitlap.learning.model_files import resolve_model
from splitlap.learning.threads import share_one_heap, use_cores
from splitlap.server import lanes as lanes_module
from splitlap.server.allocator import restart_with_allocator_settings
from splitlap.server.lanes import Lanes
from splitlap.server.worker import Item, Sizes, Task
from splitlap.wire.codec import output_kind

TOKENS, BURST_SECONDS, TURN_SECONDS = 512, 1e-4, 1e-3


def take_part_of_a_core(share: float) -> NoReturn:
    began = time.monotonic()
    while True:
        time.sleep(BURST_SECONDS)
        while time.process_time() < share * (time.monotonic() - began):
            pass


def hold_the_interpreter(share: float) -> NoReturn:
    while True:
        time.sleep(TURN_SECONDS * (1 / share - 1))
        until = time.monotonic() + TURN_SECONDS
        while time.monotonic() < until:
            pass


def counters() -> torch.Tensor:
    """The time, the cores' idle seconds, and this process's seconds and page faults."""
    cores, own = psutil.cpu_times(percpu=True), resource.getrusage(resource.RUSAGE_SELF)
    idle = sum(cores[core].idle for core in os.sched_getaffinity(0))
    numbers = time.monotonic(), idle, own.ru_utime, own.ru_stime, own.ru_minflt
    return torch.tensor(numbers, dtype=torch.float64)


async def measure(lanes: Lanes, folder: Path, job: Job, given: argparse.Namespace) -> None:
    sizes = Sizes(job, describe(folder, job).width, "cpu")
    await lanes.load(folder, job, sizes)
    use_cores(min(8, len(os.sched_getaffinity(0))))
    (theirs, weights), codec = initial_weights(folder, job), sizes.codec
    tokenizer, office = Tokenizer.from_file(f"{folder}/tokenizer.json"), ClientBlock(folder, job)
    passages = (tokenizer.encode(text).ids[: TOKENS + 1] for text in texts(given.corpus))
    ids = torch.tensor([next(each for each in passages if len(each) > TOKENS)])
    item = Item(*codec.encode(1, office.run(theirs, ids[:, :-1])), mask=b"\xff" * sizes.mask_bytes)
    item.output = (await lanes.run(Task("forward", [item]), weights)).outcomes[0].payload
    output = codec.decode(output_kind(True), [item.output])
    (item.gradient,) = codec.encode(3, office.answer(output, ids[:, 1:], True))
    del office
    use_cores(1)
    spans: list[tuple[float, float]] = []

    async def send_trips(after: float) -> None:
        await asyncio.sleep(after)
        while (began := time.monotonic()) < until:
            done = await lanes.run(Task("forward", [item], 2**40), weights)
            await asyncio.sleep(given.turnaround)
            answered = replace(item, graph=done.outcomes.pop().graph)
            done = await lanes.run(Task("backward", [answered], draft=True), weights)
            assert not done.outcomes[0].refusal
            spans.append((began, time.monotonic()))

    count, until = lanes.count + given.away, float("inf")
    sending = asyncio.gather(*(send_trips(at * given.warm_up / 2 / count) for at in range(count)))
    await asyncio.sleep(given.warm_up)
    before = counters()
    await asyncio.sleep(given.seconds)
    seconds, idle, user, system, faults = (counters() - before).tolist()
    first, ended = float(before[0]), len(spans)
    while len(spans) < ended + count and not sending.done():  # under the same load
        await asyncio.sleep(0.1)
    until = 0
    await sending
    trips = sum(max(0, min(b, first + seconds) - max(a, first)) / (b - a) for a, b in spans)
    whole = seconds * len(os.sched_getaffinity(0))
    print(
        f"{1000 * seconds / trips:.0f} ms a trip on {lanes.count} lanes. Cores: {idle / whole:.1%}"
        f" idle, {user / whole:.1%} own, {system / whole:.1%} in the kernel. {faults / trips:.0f}"
        f" faults a trip, {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10} MiB at most."
    )


def begin() -> argparse.Namespace:
    """Reads the arguments, and sets this process up as a server does."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model")
    parser.add_argument("corpus", type=Path)
    parser.add_argument("--cut", type=int, default=1)
    parser.add_argument("--rank", type=int)
    parser.add_argument("--lanes", type=int, help="instead of the server's own count")
    parser.add_argument("--away", type=int, default=2, help="trips beyond one for each lane")
    defaults = {"neighbour": 0, "loop": 0, "turnaround": 0.5, "warm-up": 8, "seconds": 15}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=float, default=default)
    given = parser.parse_args()
    restart_with_allocator_settings()
    share_one_heap()
    use_cores(1)
    return given


def prepare(given: argparse.Namespace) -> tuple[Lanes, Path, Job]:
    if given.neighbour:
        share = (given.neighbour,)
        multiprocessing.Process(target=take_part_of_a_core, args=share, daemon=True).start()
    if given.lanes:
        lanes_module.count_lanes = lambda *_, **__: given.lanes
    lanes = Lanes("cpu", len(os.sched_getaffinity(0)))
    if given.loop:
        threading.Thread(target=hold_the_interpreter, args=(given.loop,), daemon=True).start()
    if given.model == "random":
        folder = Path(tempfile.gettempdir(), "random-phi")
        given.model = str(made(folder, lambda out: write_random_model("random", given.corpus, out)))
    train = Train(sequence_length=TOKENS, batch=32, optimizer="soap", schedule="linear")
    job = Job(
        model=Model(name=given.model, client_layers=given.cut, lora_rank=given.rank), train=train
    )
    return lanes, resolve_model(given.model), job


if __name__ == "__main__":
    arguments = begin()
    asyncio.run(measure(*prepare(arguments), arguments))
