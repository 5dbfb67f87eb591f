"""One server's processor time and bytes for a step of the main job, with no other server there.

python -m benchmarks.studies.step_parts [RANK ...]

The others are taken to send what it sends. Wire times are for 1 Gbit/s.
"""

import sys
import time
from collections.abc import Callable, Sequence
from statistics import fmean

import torch
from torch import Tensor

from splitlap.job import Job, Model, Train
from splitlap.learning.layout import Layout
from splitlap.learning.threads import keep_freed_memory
from splitlap.server.collective import Collective
from splitlap.server.replica import Replica

SERVERS, LAYERS, WIDTH = 16, 22, 2048
MATRICES = [(WIDTH, WIDTH)] * 4 + [(4 * WIDTH, WIDTH), (WIDTH, 4 * WIDTH)]
YOUNG_STEPS, TIMED_STEPS = 10, 5


class Echo(Collective):
    def __init__(self) -> None:
        super().__init__(0, {}, "cpu", 0)
        self.size, self.sent = SERVERS, 0

    def exchange(
        self, outgoing: Sequence[Tensor], sizes: list[int], into: Tensor | None = None
    ) -> Tensor:
        self.sent += sum(each.nbytes for each in outgoing[1:])
        own = outgoing[0]
        return torch.cat([own[:n] if n <= len(own) else own.new_zeros(n) for n in sizes])


def processor_seconds(work: Callable[[], object], times: int = 1) -> float:
    began = time.process_time()
    for _ in range(times):
        work()
    return round((time.process_time() - began) / times, 3)


def measure(rank: int, upgraded: bool) -> dict[str, float]:
    shapes = {}
    for at, (outputs, inputs) in enumerate(MATRICES * LAYERS):
        shapes |= {f"{at}.lora_A.weight": (rank, inputs), f"{at}.lora_B.weight": (outputs, rank)}
    layout, tier = Layout(tuple(shapes), tuple(shapes.values())), Echo()
    job = Job(Model("", lora_rank=rank), train=Train(optimizer="soap", learning_rate=1e-3))
    gradient = torch.randn(layout.size)
    replica = Replica(layout, job, tier, gradient, None, upgraded=upgraded)

    def step() -> tuple[float, float]:
        replica.accumulate(gradient.roll(tier.sent % 997), 512, 1)
        began = time.monotonic()
        return processor_seconds(lambda: replica.step(SERVERS, 0)), time.monotonic() - began

    timings = [step() for _ in range(YOUNG_STEPS + TIMED_STEPS)][YOUNG_STEPS:]
    working, lasting = (round(fmean(each), 3) for each in zip(*timings, strict=True))
    optimizer = replica._optimizer
    return {
        "weights": layout.size,
        "wire": round(8 * tier.sent / (YOUNG_STEPS + TIMED_STEPS) / 1e9, 2),
        "step": working,
        "step by the clock": lasting,
        "accumulate": processor_seconds(lambda: replica.accumulate(gradient, 512, 1), 5),
        "pack own state": processor_seconds(optimizer.state),
        "all state's bytes": SERVERS * sum(x.nbytes for x in optimizer.state().values()),
    }


if __name__ == "__main__":
    torch.set_num_threads(1)
    keep_freed_memory()
    for given in sys.argv[1:] or ["16", "64"]:
        for upgraded in False, True:
            print(given, f"{upgraded=}", measure(int(given), upgraded), flush=True)
