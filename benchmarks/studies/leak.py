"""Measures how much of an office's text a server's operator could rebuild from what it is sent.

    python benchmarks/studies/leak.py CORPUS [--models NAME...] [--set KEY=VALUE]...

The operator gets only what a server has: the coded tensors, the public base model and the client
block as it was at the last checkpoint. The office has trained its own copy of that block since.
"""

import argparse
import tempfile
from pathlib import Path

import torch
from torch import Tensor
from transformers import AutoModelForCausalLM

from splitlap.job import Job, Model, with_settings
from splitlap.learning.blocks import ClientBlock, ServerBlock
from splitlap.learning.model import initial_weights
from splitlap.learning.model_files import resolve_model
from splitlap.learning.optimizer import BlockOptimizer, Step
from splitlap.records.batches import IGNORED_LABEL
from splitlap.records.pseudonyms.options import KEEP_NAMES
from splitlap.records.snapshot import Options, Snapshot, open_snapshot
from splitlap.wire.codec import Codec, output_kind

MODELS = ["EleutherAI/pythia-14m", "HuggingFaceTB/SmolLM2-135M"]
UNSHARED_STEPS = 25
ROUNDS = 8


class Trips:
    """Takes an office's micro-batches through the product's blocks and codec."""

    def __init__(self, folder: Path, job: Job, draft: bool) -> None:
        self.client, self.server = ClientBlock(folder, job), ServerBlock(folder, job)
        self.shared_block, self._server_weights = initial_weights(folder, job)
        self._own_block = self.shared_block
        self._codec = Codec(job, self.client.width, seed=job.seed)
        self._job, self.draft = job, draft

    def train(self, snapshot: Snapshot, steps: int) -> None:
        optimizer = BlockOptimizer(self.client.layout, self._job)
        for index in range(steps):
            ids, labels = map(torch.from_numpy, snapshot.batch(0, index))
            (first, second, third), tape = self.send(ids, labels)
            mask = labels != IGNORED_LABEL
            expected = self.server.expected(second, self.draft)
            _, fourth = self.server.backward(
                self._server_weights, first, third, mask, expected, need_weights=False
            )
            gradient = self.client.backward(tape, self._over_the_wire(4, fourth)) / mask.sum()
            change = optimizer.change(gradient, Step(1, self._job.rate))
            self._own_block = self._own_block + change

    def send(self, ids: Tensor, labels: Tensor) -> tuple[tuple[Tensor, Tensor, Tensor], object]:
        """Tensors 1, 2 and 3 as they are decoded, and the client's tape."""
        activation, tape = self.client.forward(self._own_block, ids)
        first = self._over_the_wire(1, activation)
        output, _ = self.server.forward(self._server_weights, first)
        second = self._over_the_wire(output_kind(self.draft), output)
        third = self._over_the_wire(3, self.client.answer(second, labels, self.draft))
        return (first, second, third), tape

    def _over_the_wire(self, slot: int, tensor: Tensor) -> Tensor:
        return self._codec.decode(slot, self._codec.encode(slot, tensor))


def nearest(rows: Tensor, table: Tensor) -> Tensor:
    half_norms = table.square().sum(1) / 2
    found = [(part @ table.T - half_norms).argmax(1) for part in rows.flatten(0, -2).split(512)]
    return torch.cat(found).view(rows.shape[:-1])


def from_tensor_1(trips: Trips, received: Tensor, vocabulary: int) -> Tensor:
    """Looks each row up in a table of what the block makes of every token, then corrects.

    Running the guess through the block shows what context adds to each row. That is taken off the
    received rows, and they are looked up again, discounting the directions that stay noisy.
    """

    def block(ids: Tensor) -> Tensor:
        return torch.cat([trips.client.forward(trips.shared_block, p)[0] for p in ids.split(8)])

    length, width = received.shape[1:]
    shuffled = torch.randperm(vocabulary)
    padded = torch.cat([shuffled, shuffled[: -vocabulary % (length - 1)]]).view(-1, length - 1)
    # A sequence's first row is unlike the others, so it is kept out of the table.
    rows = block(torch.cat([padded[:, -1:], padded], 1))[:, 1:].flatten(0, 1)
    table = rows[:vocabulary][shuffled.argsort()]

    whiten = whitening(table - table.mean(0), width)
    guess = nearest((received - received.mean((0, 1)) + table.mean(0)) @ whiten, table @ whiten)
    for _ in range(ROUNDS):
        error = received - block(guess)
        whiten = whitening(error[:, 1:].flatten(0, 1), width)
        guess = nearest((table[guess] + error) @ whiten, table @ whiten)
    return guess


def whitening(noise: Tensor, width: int) -> Tensor:
    variances, axes = torch.linalg.eigh(noise.T @ noise / len(noise))
    return axes * (variances + variances[width // 2] / 10).rsqrt()


def from_tensors_2_and_3(trips: Trips, second: Tensor, third: Tensor, head: Tensor) -> Tensor:
    """Tensor 3 is m(h) - W[label], and a server knows m(h). What is left is a row of the head."""
    rows = trips.server.expected(second, trips.draft) - third
    return nearest(rows, head - head.mean(0))


def from_tensor_3(third: Tensor, head: Tensor) -> Tensor:
    """As if m(h) were the same everywhere, and so the mean of the label's rows."""
    rows = head - head.mean(0)
    guess = nearest(-third, rows)
    for _ in range(ROUNDS):
        guess = nearest((third + rows[guess]).mean((0, 1)) - third, rows)
    return guess


def measure(corpus: Path, job: Job, batches: int, draft: bool) -> str:
    folder = resolve_model(job.model.name)
    with tempfile.TemporaryDirectory() as node:
        snapshot = open_snapshot(corpus, Path(node), folder, job, Options(privacy=KEEP_NAMES))
    head = AutoModelForCausalLM.from_pretrained(folder).get_output_embeddings().weight
    head = head.detach().float()
    trips = Trips(folder, job, draft)
    trips.train(snapshot, UNSHARED_STEPS)
    sample = [snapshot.batch(0, UNSHARED_STEPS + index) for index in range(batches)]
    sample = [tuple(map(torch.from_numpy, batch)) for batch in sample]
    ids, labels = map(torch.cat, zip(*sample, strict=True))
    sent = [trips.send(*batch)[0] for batch in sample]
    first, second, third = map(torch.cat, zip(*sent, strict=True))
    by_first = from_tensor_1(trips, first, len(head)) == ids
    by_others = from_tensors_2_and_3(trips, second, third, head) == labels
    by_third = from_tensor_3(third, head) == labels
    return (
        f"| {job.model.name} | {job.model.client_layers} | {ids.numel():,} "
        f"| {by_first.float().mean():.1%} | {by_others[labels >= 0].float().mean():.1%} "
        f"| {by_third[labels >= 0].float().mean():.1%} |"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("corpus", type=Path, help="a file or folder of text")
    parser.add_argument("--models", nargs="+", default=MODELS)
    parser.add_argument("--batches", type=int, default=32, help="micro-batches to rebuild")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--no-drafts", action="store_true", help="as when graphs are kept")
    arguments = parser.parse_args()
    print(
        "| model | client layers | tokens | from tensor 1 | from tensors 2 and 3 | from 3 alone |"
    )
    print("|---|---|---|---|---|---|")
    for name in arguments.models:
        job = with_settings(Job(Model(name)), ["train.sequence_length=128", *arguments.set])
        torch.manual_seed(job.seed)
        row = measure(arguments.corpus, job, arguments.batches, not arguments.no_drafts)
        print(row, flush=True)


if __name__ == "__main__":
    main()
