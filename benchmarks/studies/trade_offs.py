"""What bits on the wire and the client's step size do to the gain, in one process.

It runs the product's blocks, codec, optimizer and merge with no network. Each client makes one trip
a version and updates its own block after it; every gradient arrives `--delay` versions late on both
sides; the client blocks are merged at intervals. `--delay 0` is lockstep. Prints one JSON line.
"""

import argparse
import gzip
import json
import time
from collections import deque
from pathlib import Path
from typing import NamedTuple

import torch
from msgspec.structs import replace
from torch import Tensor
from transformers import AutoTokenizer

from splitlap.job import Job, Model, Train, Wire
from splitlap.learning import head
from splitlap.learning.blocks import ClientBlock, ServerBlock
from splitlap.learning.merge import Merge
from splitlap.learning.model import initial_weights
from splitlap.learning.model_files import resolve_model
from splitlap.learning.optimizer import Optimizer, client_keeps_momentum, client_rate
from splitlap.learning.score import Scorer
from splitlap.learning.stack import Graph
from splitlap.wire.codec import Codec, output_slot

LENGTH = 128


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("corpus", type=Path, help="a .jsonl.gz file with a `text` field")
    add("--model", default="EleutherAI/pythia-14m")
    add("--precision", default="auto")
    add("--adapter", default="lora")
    add("--clients", type=int, default=16)
    add("--micro-batch", type=int, default=1, help="sequences")
    add("--versions", type=int, default=732)
    add("--merge-every", type=int, default=25)
    add("--held-out", type=int, default=384, help="sequences")
    add("--delay", type=int, default=5)
    add("--correction", default="refresh")
    add("--bits", help="for tensors 1-4, such as 5333; or `default`; without it, fp32")
    add("--no-drafts", action="store_true", help="the whole head on both sides of a refresh")
    add("--draft-rows", type=int, default=head.DRAFT_ROWS, help="a multiple of 256")
    add("--rate", type=float, default=5e-4)
    add("--server-scale", type=float, default=1.0, help="the server's rate over --rate")
    add("--client-scale", type=float, help="the clients' rate over --rate; default: client_rate")
    add("--client-momentum", type=float, help="Adam's first beta at the clients")
    add("--seed", type=int, default=1)
    return parser.parse_args()


def make_job(options: argparse.Namespace) -> Job:
    bits = tuple(map(int, options.bits)) if options.bits not in (None, "default") else None
    return Job(
        seed=options.seed,
        model=Model(name=options.model, precision=options.precision, adapter=options.adapter),
        train=Train(
            mode="async" if options.delay else "sync",
            micro_batch=options.micro_batch,
            learning_rate=options.rate,
            correction=options.correction,
        ),
        wire=Wire(codec="compact" if options.bits else "fp32", bits=bits),
    )


def read_sequences(options: argparse.Namespace, folder: Path) -> tuple[Tensor, list[Tensor]]:
    """Held-out sequences, the same for every seed, and each client's from documents of its own."""
    with gzip.open(options.corpus, "rt", encoding="utf-8") as lines:
        documents = [json.loads(line)["text"] for line in lines]
    tokenizer = AutoTokenizer.from_pretrained(folder)

    def shuffled(texts: list[str], count: int) -> Tensor:
        ids = torch.cat([torch.tensor(row) for row in tokenizer(texts)["input_ids"]])
        rows = ids.unfold(0, LENGTH + 1, LENGTH)
        return rows[torch.randperm(len(rows))][:count]

    torch.manual_seed(0)
    held_out = shuffled(documents[::20], options.held_out)
    del documents[::20]
    torch.manual_seed(options.seed)
    shares = torch.randperm(len(documents)).tensor_split(options.clients)
    needed = options.versions * options.micro_batch
    return held_out, [shuffled([documents[i] for i in share], needed) for share in shares]


class Trip(NamedTuple):
    """One micro-batch from every client, up to the server's receipt of tensor 3."""

    tapes: list[Graph]
    activations: Tensor
    gradients: Tensor
    expected_sent: Tensor | None
    weights: Tensor
    graph: Graph | None


class Study:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options, self.job = options, make_job(options)
        job, folder = self.job, resolve_model(options.model)
        self.held_out, self.shares = read_sequences(options, folder)
        compute = replace(job, wire=Wire())  # the same kernels, whatever the codec
        self.client, self.server = ClientBlock(folder, compute), ServerBlock(folder, compute)
        self.scorer = Scorer(folder, job)
        self.codec = Codec(job, self.client.width, options.seed)
        self.shared, self.server_weights = initial_weights(folder, job)
        self.server_optimizer = Optimizer(self.server.layout, job)
        self.optimizers = [Optimizer(self.client.layout, job) for _ in self.shares]
        if options.client_momentum is not None:
            for optimizer in self.optimizers:
                optimizer.betas = (options.client_momentum, optimizer.betas[1])
        self.hand_out()

    def hand_out(self) -> None:
        self.start = self.codec.decode_block(self.codec.encode_block(self.shared), len(self.shared))
        self.weights, self.steps = [self.start] * len(self.shares), 0

    def over_wire(self, slot: int, tensors: Tensor) -> Tensor:
        return self.codec.decode(slot, self.codec.encode(slot, tensors))

    def launch(self, index: int) -> Trip:
        size = self.options.micro_batch
        rows = torch.cat([share[index * size :][:size] for share in self.shares])
        inputs = rows[:, :-1].split(size)
        activations, tapes = zip(*map(self.client.forward, self.weights, inputs), strict=True)
        received = self.over_wire(1, torch.cat(activations))
        outputs, graph = self.server.forward(self.server_weights, received, not self.options.delay)
        refreshing = bool(self.options.delay) and self.options.correction == "refresh"
        draft = refreshing and not self.options.no_drafts
        sent = self.over_wire(output_slot(draft), outputs)
        gradients = self.over_wire(3, self.client.answer(sent, rows[:, 1:], draft))
        expected = self.server.expected(sent, draft) if refreshing else None
        return Trip(list(tapes), received, gradients, expected, self.server_weights, graph)

    def land(self, trip: Trip) -> None:
        options, mask = self.options, torch.ones(trip.activations.shape[:2], dtype=torch.bool)
        weights = trip.weights if trip.expected_sent is None else self.server_weights
        flat, returned = self.server.backward(
            weights, trip.activations, trip.gradients, mask, trip.expected_sent, trip.graph
        )
        rate = options.rate * options.server_scale
        change = self.server_optimizer.change(flat / mask.numel(), rate)
        self.server_weights = self.server_weights + change

        rate = client_rate(self.job.train, 0, options.delay)
        momentum = client_keeps_momentum(self.job.train, options.delay)
        if options.client_scale is not None:
            rate, momentum = options.rate * options.client_scale, True
        for i, gradient in enumerate(self.over_wire(4, returned).split(options.micro_batch)):
            mean = self.client.backward(trip.tapes[i], gradient) / (len(gradient) * LENGTH)
            change = self.optimizers[i].change(mean, rate, momentum=momentum)
            self.weights[i] = self.weights[i] + change
        self.steps += 1

    def merge(self) -> None:
        merge, size = Merge(len(self.shared)), len(self.shared)
        for weights in self.weights:
            change = self.codec.decode_change(self.codec.encode_change(weights - self.start), size)
            merge.add(change, self.steps, self.steps * LENGTH)
        self.shared = merge.apply(self.shared)
        self.hand_out()

    def held_out_loss(self) -> float:
        """By stock layers in fp32, as an export is used, so that no kernel marks its own work."""
        self.scorer.use(self.shared, self.server_weights)
        return float(self.scorer.sums(self.held_out[:, :-1], self.held_out[:, 1:]).mean()) / LENGTH

    def run(self) -> dict[int, float]:
        """The gain at the merge nearest to half way, and at the end."""
        versions, every, delay = self.options.versions, self.options.merge_every, self.options.delay
        before, gains = self.held_out_loss(), {}
        in_flight = deque(self.launch(index) for index in range(delay))
        for version in range(1, versions + 1):
            if version + delay <= versions:
                in_flight.append(self.launch(version + delay - 1))
            self.land(in_flight.popleft())
            if version % every == 0 or version == versions:
                self.merge()
            if version in (round(versions / 2 / every) * every, versions):
                gains[version] = round(before - self.held_out_loss(), 5)
        return gains


if __name__ == "__main__":
    torch.set_flush_denormal(True)
    arguments, started = parse_arguments(), time.monotonic()
    head.DRAFT_ROWS = arguments.draft_rows
    result = {"gains": Study(arguments).run(), "seconds": round(time.monotonic() - started)}
    print(json.dumps({k: v for k, v in vars(arguments).items() if k != "corpus"} | result))
