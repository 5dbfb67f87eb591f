"""A few trips' worth of an office's own computing, on made-up tokens, to time and size it."""

import time
from collections.abc import Callable
from dataclasses import dataclass
from statistics import median

import psutil
import torch

from splitlap.job import Job
from splitlap.learning.blocks import ClientBlock
from splitlap.learning.layout import Learnt
from splitlap.learning.optimizer import OwnSteps
from splitlap.learning.speed import made_up_tokens
from splitlap.wire.codec import office_codec, output_kind

TIMING_SECONDS = 0.5
MOST_TIMINGS = 25


@dataclass(frozen=True)
class Trial:
    forward_seconds: float
    loss_seconds: float
    backward_seconds: float  # with the update
    memory_bytes: int  # of this process, with a full window in flight

    @property
    def seconds(self) -> float:
        return self.forward_seconds + self.loss_seconds + self.backward_seconds


def usual_seconds(work: Callable[[], object]) -> float:
    """The median of a few runs, after one to warm up."""
    work()
    timings: list[float] = []
    while sum(timings) < TIMING_SECONDS and len(timings) < MOST_TIMINGS:
        began = time.perf_counter()
        work()
        timings.append(time.perf_counter() - began)
    return median(timings)


def try_block(block: ClientBlock, job: Job, draft: bool = False) -> Trial:
    learnt = Learnt(block.layout, job)
    codec, optimizer = office_codec(job, block.width), OwnSteps(job, learnt.layout.size)
    tokens, weights = made_up_tokens(job, block), torch.full((block.layout.size,), 1e-3)
    window = [block.forward(weights, tokens) for _ in range(job.train.most_in_flight)]
    activation = window[0][0]
    kind = output_kind(draft)
    output, result = codec.encode(kind, activation), codec.encode(4, activation)

    def forward() -> None:
        codec.encode(1, block.forward(weights, tokens)[0])

    def loss() -> None:
        codec.encode(3, block.answer(codec.decode(kind, output), tokens, draft), None, activation)

    def forward_and_backward() -> None:
        activation, tape = block.forward(weights, tokens)
        codec.encode(1, activation)
        optimizer.change(learnt.take(block.backward(tape, codec.decode(4, result))), 0)

    first, second, both = map(usual_seconds, (forward, loss, forward_and_backward))
    return Trial(first, second, max(0, both - first), psutil.Process().memory_info().rss)
