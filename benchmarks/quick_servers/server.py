"""A real server, whose passes and steps do no arithmetic unless it has a GPU.

python -m benchmarks.quick_servers.server DIR calls|paced|real|batched STEP server INVITE ...

With `calls` they make a GPU's calls to torch, and with `paced` they sleep, a step for STEP seconds.
`batched` is real, with `batched_step.py`. Screening's verdicts are ignored, since the offices
replay one trip.
"""

import json
import sys
import time
from collections.abc import Callable
from functools import cache
from pathlib import Path
from typing import Any

import torch
from torch import Tensor

from benchmarks.quick_servers import batched_step, hollow
from benchmarks.quick_servers.stages import note_stages
from splitlap.cli.main import main
from splitlap.learning.optimizer import BlockOptimizer
from splitlap.learning.screening import ContributionScreen
from splitlap.protocol.shard.pipeline import Outcome
from splitlap.server import gathering, lanes, worker
from splitlap.server.checksums import checksum
from splitlap.server.worker import Done, Task, Worker
from splitlap.wire.codec import output_kind

TRIP_SECONDS = {"forward": 0.002, "backward": 0.004}
LEARNING = "backward", "anchor"


@cache
def _canned(lane: Worker) -> tuple[dict[str, memoryview], Tensor, Tensor]:
    noise, gradient = torch.randn(lane.shape), torch.randn(lane.block.layout.size) * 1e-3
    kinds = {"forward": output_kind(True), "backward": 4}
    payloads = {name: memoryview(lane.codec.encode(kind, noise)[0]) for name, kind in kinds.items()}
    payloads["target"] = payloads["held out"] = memoryview(lane.held_out_codec.encode(2, noise)[0])
    payloads["anchor"] = memoryview(b"")
    return payloads, gradient, checksum(gradient)


def do_no_arithmetic(folder: Path, makes_calls: bool, step_seconds: float) -> None:
    passes, steps = cache(hollow.Passes), cache(hollow.Steps)

    def run(lane: Worker, task: Task, weights: Tensor) -> Done:
        payloads, gradient, summed = _canned(lane)
        hollow_passes = passes(folder) if makes_calls else None
        began, kind = time.monotonic(), "backward" if task.kind in LEARNING else "forward"
        for part in zip(*((x.activation, x.output, x.gradient) for x in task.items), strict=True):
            bytearray().join(part)  # as on their way to a GPU
        if hollow_passes:
            hollow_passes.run(kind, task, weights)
        else:
            time.sleep(TRIP_SECONDS[kind] * len(task.items))
        outcomes = [
            Outcome(bytes(payloads[task.kind]), draft=True, is_prose=True) for _ in task.items
        ]
        seconds = time.monotonic() - began
        if kind == "forward":
            return Done(outcomes, seconds=seconds)
        return Done(outcomes, gradient.clone(), seconds, 1.0, checksum=summed)

    def change(optimizer: BlockOptimizer, gradient: Tensor, step: Any, *_: Any) -> Tensor:
        if makes_calls:
            steps(folder, optimizer._levels).run(step)
        else:
            time.sleep(step_seconds)
        optimizer.steps += 1
        return gradient * -1e-6

    Worker.run, BlockOptimizer.change = run, change
    for limits in worker.PASS_VALUES, worker.LARGEST_PASS:
        limits["cpu"] = limits["cuda"]
    lanes.count_lanes = lambda *_: 1
    lanes.Lanes.__init__ = _as_on_a_gpu(lanes.Lanes.__init__)


def _as_on_a_gpu(real: Callable[..., None]) -> Callable[..., None]:
    """A GPU's lane has one thread, and takes turns with the loop unless it has a process."""

    def init(self: lanes.Lanes, device: str, cores: int, is_apart: bool) -> None:
        real(self, device, 1, is_apart)
        self.takes_turns = not is_apart

    return init


def ignore_verdicts() -> None:
    def ignored(real: Callable[..., str]) -> Callable[..., str]:
        def call(*given: Any) -> str:
            real(*given)
            return ""

        return call

    Worker._objection = ignored(Worker._objection)
    ContributionScreen.refusal = ignored(ContributionScreen.refusal)


def note_passes(path: Path) -> None:
    real, file = Worker.run, path.open("a", buffering=1)

    def run(lane: Worker, task: Task, weights: Tensor) -> Done:
        done = real(lane, task, weights)
        file.write(f"{time.time():.3f} {task.kind} {len(task.items)} {done.seconds:.4f}\n")
        return done

    Worker.run = run


def note_trips(path: Path) -> None:
    file = path.open("a", buffering=1)
    note_stages(lambda _, *trip: file.write(json.dumps([time.time(), *trip]) + "\n"))


if __name__ == "__main__":
    home, arithmetic, step_seconds, *words = sys.argv[1:]
    gathering.has_choice = gathering._needs_fine_bits = lambda *_: False  # which take minutes
    if arithmetic == "batched":
        batched_step.install()
    elif arithmetic != "real":
        do_no_arithmetic(Path(home, "hollow"), arithmetic == "calls", float(step_seconds))
    ignore_verdicts()
    note_passes(Path(home, "passes.txt"))
    note_trips(Path(home, "trips.txt"))
    sys.exit(main(words))
