"""A server that runs shared layers gives a merge what the offices would have, in any pass."""

import random

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from tiny_models import Unsplit, job_for, moved_weights, random_batch, relative_error, write_model

from splitlap.job import OwnCut, with_settings
from splitlap.learning.blocks import ClientBlock, ServerBlock
from splitlap.learning.layout import Learnt
from splitlap.server.worker import Item, Task, Worker

LENGTH, CUTS = 16, (1, 2, 3)


@pytest.mark.parametrize("seed", range(4))
def test_each_micro_batch_is_evened_alone_whichever_others_share_its_pass(tmp_path, seed):
    folder, draws = write_model(tmp_path, "llama", num_hidden_layers=4), random.Random(seed)
    settings = ["wire.codec=fp32", "train.micro_batch=2", f"model.learns_a={seed % 2 == 1}".lower()]
    jobs = {x: with_settings(job_for(folder, LENGTH, client_layers=x), settings) for x in CUTS}
    offices = {cut: ClientBlock(folder, job) for cut, job in jobs.items()}
    job = replace(jobs[3], model=replace(jobs[3].model, cuts=(OwnCut("", 1, 1),)))
    worker, learnt = Worker(ServerBlock(folder, job), job, "cpu"), Learnt(offices[3].layout, job)
    (shared, upper), codec = moved_weights(folder, job), worker.codec
    weights, unsplit = torch.cat([shared, upper]), Unsplit(folder, job)

    items, expected = [], torch.zeros(len(CUTS), learnt.layout.size // len(CUTS))
    for index, cut in enumerate(draws.sample(CUTS * 3, 7)):
        office, (ids, labels) = offices[cut], random_batch(index, 2, LENGTH)
        item = Item(*codec.encode(1, office.run(shared[: office.layout.size], ids)), cut=cut)
        item.output = worker.run(Task("forward", [item]), weights).outcomes[0].payload
        (item.gradient,) = codec.encode(3, office.loss(codec.decode(2, [item.output]), labels)[1])
        items.append(replace(item, mask=np.packbits((labels >= 0).numpy()).tobytes()))
        own = unsplit.loss_and_gradients(shared, upper, ids, labels)[1]
        expected[cut:] += learnt.evened(own).view_as(expected)[cut:]

    done = worker.run(Task("backward", items, screened=False), weights)
    assert relative_error(learnt.take(done.gradient[: -len(upper)]), expected[1:].flatten()) < 1e-4
