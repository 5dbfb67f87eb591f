"""Whether two server layers learn a table of answers through the noise of a batch of prose."""

import argparse
import inspect
from math import sqrt
from random import Random

import pytest
import torch
from tiny_models import job_for
from tokenizers import Tokenizer

from splitlap.job import with_settings
from splitlap.learning.answer_weights import answer_weights, prominence
from splitlap.learning.blocks import NO_LOSS, ClientBlock, ServerBlock
from splitlap.learning.model import initial_weights
from splitlap.learning.model_files import resolve_model
from splitlap.learning.optimizer import BlockOptimizer, server_step

LENGTH, SAMPLE, STEPS = 256, 32, 208
TABLE = {"snow": 41, "sand": 17, "rice": 86, "gold": 23, "milk": 59, "iron": 72}


class Drowned(Exception):
    pass


TOO_MUCH = pytest.mark.xfail(strict=True, raises=Drowned, reason="an answer's weight is bounded")


@pytest.mark.parametrize(("batch", "every"), [(64, 1), pytest.param(256, 3, marks=TOO_MUCH)])
def test_one_micro_batch_in_a_large_batch_teaches_its_answers(batch, every):
    folder, draws = resolve_model("EleutherAI/pythia-14m"), Random(0)
    settings = ["train.optimizer=soap", "train.schedule=linear", "train.learning_rate=3e-3"]
    settings += [f"train.batch={batch}", f"train.answer_tokens={LENGTH - LENGTH // batch}"]
    job = with_settings(job_for(folder, LENGTH, client_layers=4, lora_rank=32), settings)
    client, server = ClientBlock(folder, job), ServerBlock(folder, job)
    (below, weights), optimizer = initial_weights(folder, job), BlockOptimizer(server.layout, job)
    encode = Tokenizer.from_file(str(folder / "tokenizer.json")).encode
    prose = torch.tensor(encode(inspect.getsource(argparse)).ids).unfold(0, SAMPLE + 1, SAMPLE)
    chats = torch.tensor([encode(f"The fee for {x} is {fee}").ids for x, fee in TABLE.items()])
    labels = chats[:, 1:].clone()
    labels[:, :-1] = NO_LOSS
    mask = (labels != NO_LOSS).view(1, -1)
    more = prominence(job, server.model_layers)
    weight = answer_weights(mask, mask.roll(1), job.train.answer_tokens, prominence=more).max()

    def gradient(inputs, labels):
        output, graph = server.forward(weights, inputs, keep=True)
        return graph.backward(client.loss(output, labels)[1], need_weights=True)[0]

    asked = client.run(below, chats[:, :-1])
    for at, row in enumerate(prose[draws.sample(range(len(prose)), STEPS)].split(1)):
        # One short passage, lengthened and with no mean, stands for the noise of all the rest.
        noise = gradient(client.run(below, row[:, :-1]), row[:, 1:])
        noise *= draws.choice([-1, 1]) * sqrt(batch * LENGTH / SAMPLE)
        step = server_step(job, at / STEPS, batch * LENGTH, 1)
        answers = 0 if at % every else weight * gradient(asked, labels)
        weights = weights + optimizer.change(answers + noise, step)
    loss = client.loss(server.forward(weights, asked)[0], labels)[0] / len(TABLE)
    if loss > 1:
        raise Drowned(loss)
