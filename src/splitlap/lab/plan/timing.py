"""Times a job's real blocks, codec and optimizer on this machine, on made-up tokens."""

import asyncio
import time
from dataclasses import dataclass
from pathlib import Path
from statistics import median

import numpy as np
import torch
from torch import Tensor

from splitlap.client.trial import MOST_TIMINGS, made_up_tokens, try_block, usual_seconds
from splitlap.job import Job
from splitlap.lab.plan.model import Machines, PassTime
from splitlap.learning.blocks import ClientBlock
from splitlap.learning.model import describe, initial_weights
from splitlap.learning.threads import use_cores
from splitlap.server.collective import Collective
from splitlap.server.lanes import Lanes
from splitlap.server.replica import Replica
from splitlap.server.worker import Item, Sizes, Task

TIMING_SECONDS = 1.0
LARGEST_TIMED_PASS = 16
HANDLING_SECONDS = 0.0002  # a server's TLS, checks, log and rules, for each tensor in and out
HANDLING_SECONDS_A_BYTE = 3e-9
TIER_TRIPS_A_STEP = 4  # the leader's order and seats, and the three exchanges


@dataclass(frozen=True)
class Timing:
    machines: Machines
    contribution_bytes: int
    block_bytes: int
    evaluation_bytes: int  # one held-out micro-batch, each way
    checkpoint_bytes: int


class Bench:
    def __init__(self, lanes: Lanes, device: str, server_cores: int, office_cores: int) -> None:
        self._lanes, self._device = lanes, device
        self._server_cores, self._office_cores = server_cores, office_cores

    def time(self, model: Path, jobs: list[Job], offices: int) -> list[Timing]:
        """`jobs` differ only in their mode."""
        use_cores(self._office_cores)
        client_weights, weights = initial_weights(model, jobs[0])
        block, tokens = ClientBlock(model, jobs[0]), made_up_tokens(jobs[0])
        activation = block.forward(client_weights, tokens)[0]
        gradient = block.loss(activation, tokens)[1]
        timings = []
        for job in jobs:
            trial, sizes = try_block(block, job), Sizes(job, block.width, self._device)
            codec, budget = sizes.codec, int(job.server.memory_mib * 2**20)
            mask = np.packbits(np.ones(tokens.shape, bool)).tobytes()
            item = Item(codec.encode(1, activation)[0], b"", codec.encode(3, gradient)[0], mask)
            # In lockstep, a graph that the budget has room for saves the second forward pass.
            spare = 0 if job.train.bound else budget * job.local.servers // offices
            passes = asyncio.run(self._passes(model, job, sizes, item, weights, spare))
            costs = sizes.costs(len(client_weights), self._lanes.count)
            machines = Machines(
                tuple(map(codec.size, (1, 2, 3, 4))),
                (trial.forward_seconds, trial.loss_seconds, trial.backward_seconds),
                *passes,
                sizes.pass_size,
                self._lanes.count,
                job.local.servers,
                self._step(model, job, weights),
                budget // costs.trip_bytes,
            )
            timings.append(
                Timing(
                    machines,
                    costs.contribution_bytes,
                    len(codec.encode_news(client_weights, client_weights)),
                    activation.nbytes,
                    3 * weights.nbytes + client_weights.nbytes,
                )
            )
        return timings

    async def _passes(
        self, model: Path, job: Job, sizes: Sizes, item: Item, weights: Tensor, spare: int
    ) -> tuple[PassTime, PassTime]:
        await self._lanes.load(model, job, sizes)
        weights, count = weights.to(self._device), min(sizes.pass_size, LARGEST_TIMED_PASS)
        small = await self._trip(job, [item], weights, spare)
        large = await self._trip(job, [item] * count, weights, spare) if count > 1 else small
        # The server's own loop runs on the same cores as its lanes.
        share = self._lanes.count / self._server_cores
        passes = []
        for slot, one, many in zip((1, 3), small, large, strict=True):
            each = min(max(0, (many - one) / (count - 1)), many / count) if count > 1 else one
            moved = sizes.codec.size(slot) + sizes.codec.size(slot + 1)
            handling = 2 * HANDLING_SECONDS + moved * HANDLING_SECONDS_A_BYTE
            passes.append(PassTime(max(0, one - each), each + share * handling))
        return passes[0], passes[1]

    async def _trip(
        self, job: Job, items: list[Item], weights: Tensor, spare: int
    ) -> tuple[float, float]:
        """The seconds of a forward and of a backward pass, while every lane is busy."""

        async def keep_busy() -> list[tuple[float, float]]:
            timings: list[tuple[float, float]] = []
            while len(timings) < 2 or (
                sum(map(sum, timings[1:])) < TIMING_SECONDS and len(timings) < 4 * MOST_TIMINGS
            ):
                began = time.perf_counter()
                done = await self._lanes.run(Task("forward", items, spare), weights)
                between = time.perf_counter()
                back = [
                    Item(item.activation, outcome.payload, item.gradient, item.mask, outcome.kept)
                    for item, outcome in zip(items, done.outcomes, strict=True)
                ]
                await self._lanes.run(Task("backward", back, aged=job.train.bound > 0), weights)
                timings.append((between - began, time.perf_counter() - between))
            return timings[1:]

        lanes = await asyncio.gather(*(keep_busy() for _ in range(self._lanes.count)))
        forward, backward = zip(*(timing for lane in lanes for timing in lane), strict=True)
        return median(forward), median(backward)

    def _step(self, model: Path, job: Job, weights: Tensor) -> float:
        """Each server updates its slice, and sends and receives the other slices twice."""
        use_cores(1)
        alone = Collective(0, 1, "", "", 0, self._device, 0)
        replica = Replica(describe(model, job).server, job, alone, weights, None)
        gradient = torch.full_like(replica.weights, 1e-3)

        def step() -> None:
            replica.accumulate(gradient, 1, 1)
            replica.step(1, 0).sum().item()  # waits for a GPU

        local, seconds = job.local, usual_seconds(step)
        use_cores(self._office_cores)
        if local.servers == 1:
            return seconds
        exchanged = 2 * weights.nbytes * (1 - 1 / local.servers)
        wire = 8 * exchanged / (local.tier_mbps * 1e6) + TIER_TRIPS_A_STEP * local.tier_rtt_ms / 1e3
        return seconds / local.servers + wire
