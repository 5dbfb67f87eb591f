"""What the shared client block learns on its own, against the same layers trained in one place."""

import inspect
import textwrap

import pytest
import torch
from tiny_models import job_for
from tokenizers import Tokenizer

from splitlap.job import with_settings
from splitlap.learning.blocks import ClientBlock, ServerBlock
from splitlap.learning.layout import Learnt
from splitlap.learning.model import initial_weights
from splitlap.learning.model_files import resolve_model
from splitlap.learning.optimizer import BlockOptimizer, server_step, shared_step

LENGTH, STEPS, AGE = 128, 20, 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only B learns, and with damping")
def test_with_the_servers_frozen_the_client_block_keeps_the_pooled_gain():
    folder = resolve_model("EleutherAI/pythia-14m")
    settings = ["train.optimizer=soap", "train.schedule=constant", "train.learning_rate=1e-3"]
    job = with_settings(job_for(folder, length=LENGTH, client_layers=3), settings)
    client, server = ClientBlock(folder, job), ServerBlock(folder, job)
    (start, frozen), learnt = initial_weights(folder, job), Learnt(client.layout, job)
    ids = (
        Tokenizer.from_file(str(folder / "tokenizer.json")).encode(inspect.getsource(textwrap)).ids
    )
    rows = torch.tensor(ids).unfold(0, LENGTH + 1, LENGTH)[:STEPS]

    def trip(weights, rows):
        activation, tape = client.forward(weights, rows[:, :-1])
        output, graph = server.forward(frozen, activation, keep=True)
        loss, answer = client.loss(output, rows[:, 1:])
        return loss, client.backward(tape, graph.backward(answer, need_weights=False)[1])

    pooled = shared = start
    together, apart = BlockOptimizer(client.layout, job), BlockOptimizer(learnt.layout, job, True)
    for row in rows.split(1):
        pooled = pooled + together.change(trip(pooled, row)[1], server_step(job, 0, LENGTH, 1))
        step = shared_step(job, 0, LENGTH, 1, AGE, client.width)
        change = apart.change(learnt.evened(trip(shared, row)[1]), step)
        shared = learnt.put(shared, learnt.take(shared) + change)
    before, ours, theirs = (trip(each, rows)[0] for each in (start, shared, pooled))
    assert before - ours >= 0.95 * (before - theirs)
