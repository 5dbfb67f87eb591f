"""Times a job's real blocks, codec and optimizer on this machine, on made-up tokens."""

import asyncio
import os
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import torch
from torch import Tensor

from splitlap.client.trial import made_up_tokens, try_block, usual_seconds
from splitlap.job import Job
from splitlap.lab.plan.model import Machines, PassTime
from splitlap.learning.blocks import ClientBlock
from splitlap.learning.model import describe, initial_weights
from splitlap.learning.threads import use_cores
from splitlap.server.collective import Collective
from splitlap.server.lanes import Lanes
from splitlap.server.replica import Replica, exchanged_dtype
from splitlap.server.worker import Item, Sizes, Task
from splitlap.wire.codec import output_slot

TIMING_SECONDS = 3.0
LEAST_TIMINGS = 2
LARGEST_TIMED_PASS = 16
HANDLING_SECONDS = 0.0002  # a server's TLS, checks, log and rules, for each tensor in and out
HANDLING_SECONDS_A_BYTE = 3e-9
OFFICE_HANDLING_SECONDS = 0.0013  # for each pass: the same, and caches that have gone cold
TIER_TRIPS_A_STEP = 1.5  # three exchanges, as in a step that is clipped


@dataclass(frozen=True)
class Timing:
    machines: Machines
    contribution_bytes: int
    block_bytes: int
    evaluation_bytes: int  # one held-out micro-batch, each way
    checkpoint_bytes: int


class Bench:
    def __init__(self, device: str, server_cores: list[int]) -> None:
        self._device, self._cores = device, server_cores
        with _pinned(server_cores):
            self._lanes = Lanes(device, len(server_cores))

    def time(self, model: Path, jobs: list[Job], office_cores: int) -> list[Timing]:
        """`jobs` differ only in their mode."""
        client_weights, weights = initial_weights(model, jobs[0])
        block, tokens = ClientBlock(model, jobs[0]), made_up_tokens(jobs[0])
        activation = block.forward(client_weights, tokens)[0]
        gradient = block.loss(activation, tokens)[1]
        timings = []
        for job in jobs:
            sizes = Sizes(job, block.width, self._device)
            codec, mask = sizes.codec, np.packbits(np.ones(tokens.shape, bool)).tobytes()
            item = Item(codec.encode(1, activation)[0], b"", codec.encode(3, gradient)[0], mask)
            use_cores(1)
            with _pinned(self._cores):
                passes, graph_bytes, graph_trip = asyncio.run(
                    self._passes(model, job, sizes, item, weights.to(self._device))
                )
            use_cores(office_cores)
            draft = sizes.sends_drafts(graph_bytes < job.server.memory_mib * 2**20)
            trial = try_block(block, job, draft)
            costs = sizes.costs(len(client_weights), self._lanes.count)
            step_work, step_wire = self._step(model, job, weights)
            office = (trial.forward_seconds, trial.loss_seconds, trial.backward_seconds)
            machines = Machines(
                tuple(map(codec.size, (1, output_slot(draft), 3, 4))),
                costs,
                tuple(each + OFFICE_HANDLING_SECONDS for each in office),
                *passes,
                graph_bytes,
                graph_trip,
                step_work + step_wire,
                step_work / len(self._cores),
                job.local.tier_rtt_ms / 2000,
            )
            timings.append(
                Timing(
                    machines,
                    costs.contribution_bytes,
                    len(codec.encode_news(client_weights, client_weights)[0]),
                    activation.nbytes,
                    3 * weights.nbytes + client_weights.nbytes,
                )
            )
        return timings

    async def _passes(
        self, model: Path, job: Job, sizes: Sizes, item: Item, weights: Tensor
    ) -> tuple[tuple[PassTime, PassTime], int, tuple[float, float]]:
        await self._lanes.load(model, job, sizes)
        count = min(sizes.pass_size, LARGEST_TIMED_PASS)
        small, _ = await self._trip([item], weights, 0)
        large = (await self._trip([item] * count, weights, 0))[0] if count > 1 else small
        # The server's own loop runs on the same cores as its lanes.
        share, size = self._lanes.count / len(self._cores), sizes.codec.size
        there, back = (
            share * (2 * HANDLING_SECONDS + (size(n) + size(n + 1)) * HANDLING_SECONDS_A_BYTE)
            for n in (1, 3)
        )
        passes = []
        for one, many, handling in zip(small, large, (there, back), strict=True):
            each = min(max(0, (many - one) / (count - 1)), many / count) if count > 1 else one
            passes.append(PassTime(max(0, one - each), each + handling))
        kept, graph_bytes = small, 0
        if sizes.keeps_graphs:
            kept, graph_bytes = await self._trip([item], weights, sys.maxsize)
        return (passes[0], passes[1]), graph_bytes, (kept[0] + there, kept[1] + back)

    async def _trip(
        self, items: list[Item], weights: Tensor, spare: int
    ) -> tuple[list[float], int]:
        """The seconds of each kind of pass while every lane is busy, and a kept graph's bytes."""

        async def one_trip() -> tuple[list[float], int]:
            newer, times = weights.clone(), [time.perf_counter()]
            done = await self._lanes.run(Task("forward", items, spare), newer)
            times.append(time.perf_counter())
            graph_bytes, draft = done.outcomes[0].graph_bytes, done.outcomes[0].draft
            back = [
                Item(item.activation, outcome.payload, item.gradient, item.mask, outcome.graph)
                for item, outcome in zip(items, done.outcomes, strict=True)
            ]
            await self._lanes.run(Task("backward", back, draft=draft), newer)
            return np.diff([*times, time.perf_counter()]).tolist(), graph_bytes

        async def keep_busy() -> list[list[float]]:
            timings: list[list[float]] = []
            while len(timings) < LEAST_TIMINGS or sum(map(sum, timings)) < TIMING_SECONDS:
                timings.append((await one_trip())[0])
            return timings

        lanes = range(self._lanes.count)
        (_, graph_bytes), *_ = await asyncio.gather(*(one_trip() for _ in lanes))  # to warm up
        timings = await asyncio.gather(*(keep_busy() for _ in lanes))
        return np.concatenate(timings).mean(0).tolist(), graph_bytes

    def _step(self, model: Path, job: Job, weights: Tensor) -> tuple[float, float]:
        """The seconds in which each server updates its slice, and exchanges the others twice."""
        alone = Collective(0, 1, "", "", 0, self._device, 0)
        layout = describe(model, job).server
        replica = Replica(layout, job, alone, weights, None)
        gradient = torch.full_like(replica.weights, 1e-3)

        def step() -> None:
            replica.accumulate(gradient, 1, 1)
            replica.step(1, 0).sum().item()  # waits for a GPU

        local, seconds = job.local, usual_seconds(step)
        if local.servers == 1:
            return seconds, 0
        block_bytes = layout.size * exchanged_dtype(job, layout, local.servers).itemsize
        exchanged = 2 * block_bytes * (1 - 1 / local.servers)
        wire = 8 * exchanged / (local.tier_mbps * 1e6) + TIER_TRIPS_A_STEP * local.tier_rtt_ms / 1e3
        return seconds / local.servers, wire


@contextmanager
def _pinned(cores: list[int]) -> Iterator[None]:
    """Also whatever it starts. Two of a server's cores may be threads of one physical core."""
    before = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, before)
