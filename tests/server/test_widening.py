"""A checkpoint at a larger rank is the same model, and loses no gradient that waits."""

import torch

from splitlap.job import Job, Model, Train, with_rank
from splitlap.learning import stock
from splitlap.learning.base import Base
from splitlap.learning.builtin import write_builtin_model
from splitlap.learning.layout import Learnt
from splitlap.learning.model import describe, initial_weights
from splitlap.protocol.ledger import Record
from splitlap.server.collective import Collective
from splitlap.server.replica import WAITING, Replica
from splitlap.server.widening import widened
from splitlap.storage.contents import Contents


def untrained(folder, job):
    shape = describe(folder, job)
    return Contents(Record(), job, *initial_weights(folder, job), {}, (shape.client, shape.server))


def logits(folder, contents):
    model = stock.load_unsplit(base := Base(folder, contents.job))
    stock.set_weights(base, model, contents.client, contents.server)
    return model(torch.arange(16)[None]).logits


def shared_block(contents):
    learnt, alone = Learnt(contents.layouts[0], contents.job), Collective.alone("cpu")
    weights, state = learnt.take(contents.client), contents.client_optimizer
    return Replica(learnt.layout, contents.job, alone, weights, state, shared_width=32)


def test_it_computes_the_same_and_its_waiting_sums_are_kept(tmp_path):
    write_builtin_model(tmp_path, layers=3, width=32)
    model = Model(str(tmp_path), client_layers=2, lora_rank=4)
    job = Job(model, train=Train(sequence_length=32, optimizer="soap"))
    torch.manual_seed(0)
    saved = untrained(tmp_path, job)
    for block in saved.client, saved.server:
        block += 0.1 * torch.randn_like(block)
    replica = shared_block(saved)
    for trips in 10**4, 1:  # enough for a step, and then too few
        replica.accumulate(torch.randn_like(replica.weights), 32 * trips, trips)
        replica.step(1, 0)
    saved.client_optimizer.update(before := replica.optimizer_state())

    wide = widened(saved, untrained(tmp_path, with_rank(job, 8)))
    torch.testing.assert_close(logits(tmp_path, wide), logits(tmp_path, saved))
    again = shared_block(wide)
    after = again.optimizer_state()
    sums = [label for label in before if label.startswith(f"{WAITING}/")]
    assert sums and after[WAITING].equal(before[WAITING])
    for label in sums:
        assert after[label][:, :4].equal(before[label]) and not after[label][:, 4:].any()
