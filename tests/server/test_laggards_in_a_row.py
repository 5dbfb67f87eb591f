"""Whether anchors keep what a large office taught while three small ones teach in a row."""

import inspect
import textwrap
from random import Random

import numpy as np
import pytest
import torch
from tokenizers import Tokenizer

from splitlap.job import Job, Model, Train, Wire
from splitlap.learning.blocks import ClientBlock, ServerBlock
from splitlap.learning.model import initial_weights
from splitlap.learning.model_files import resolve_model
from splitlap.learning.optimizer import BlockOptimizer, server_step
from splitlap.protocol.leader.anchoring import FEWEST
from splitlap.protocol.leader.crew import MOST_ANCHORED
from splitlap.protocol.shard.anchors import MOST
from splitlap.server.worker import Item, Task, Worker

LENGTH, STEPS = 32, 36


class Forgotten(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=Forgotten, reason="anchors are a small sample of the text")
def test_anchored_text_keeps_its_gain_through_three_laggards():
    folder = resolve_model("EleutherAI/pythia-14m")
    train = Train(sequence_length=LENGTH, optimizer="soap", schedule="linear", learning_rate=1e-3)
    model = Model(str(folder), client_layers=1, precision="fp32")
    job, draws = Job(model, train=train, wire=Wire(codec="fp32")), Random(0)
    client, server = ClientBlock(folder, job), ServerBlock(folder, job)
    (below, weights), worker = initial_weights(folder, job), Worker(server, job, "cpu")
    optimizer = BlockOptimizer(server.layout, job)
    tokenizer = Tokenizer.from_file(str(folder / "tokenizer.json"))

    def rows_of(text):
        return torch.tensor(tokenizer.encode(text).ids).unfold(0, LENGTH + 1, LENGTH)

    def trip(rows):
        activation = client.forward(below, rows[:, :-1])[0]
        output, graph = server.forward(weights, activation, keep=True)
        loss, answer = client.loss(output, rows[:, 1:])
        return loss, graph.backward(answer, need_weights=True)[0], activation.detach()

    text = rows_of(inspect.getsource(textwrap))
    unseen, taught = text[draws.sample(range(len(text)), len(text))].tensor_split([32])
    before, batches = trip(unseen)[0], taught.split(4)
    for at, rows in enumerate(batches):
        step = server_step(job, at / len(batches), rows[:, 1:].numel(), 1)
        weights = weights + optimizer.change(trip(rows)[1], step)
    gain = before - trip(unseen)[0]
    assert gain > 0

    mask = np.packbits([True] * LENGTH).tobytes()
    anchors = [Item(x, mask=mask) for x in worker.codec.encode(1, trip(taught[:MOST])[2])]
    targets = worker.run(Task("target", anchors), weights).outcomes
    for anchor, target in zip(anchors, targets, strict=True):
        anchor.output = target.payload
    for line in "Fee for {}? ${}0.", "Room for {}? Room {}.", "Form for {}? F{}.":
        table = (line.format(x, ord(x)) for x in draws.choices("abcdef", k=200))
        for at, row in enumerate(rows_of(" ".join(table))[:STEPS].split(1)):
            held = worker.run(Task("anchor", draws.choices(anchors, k=FEWEST)), weights).gradient
            gradient = trip(row)[1] + MOST_ANCHORED / FEWEST * held
            weights = weights + optimizer.change(gradient, server_step(job, at / STEPS, LENGTH, 1))
    kept = (before - trip(unseen)[0]) / gain
    assert kept > 0.5
    if kept < 0.95:
        raise Forgotten(kept)
