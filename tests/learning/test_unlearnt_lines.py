"""A server takes prose whose repeated lines have no loss, and knows how little of it is text."""

import json
import random

import numpy as np
from snapshots import open_snapshot
from tiny_models import job_for, moved_weights, write_model

from splitlap.client.learner import Learner
from splitlap.learning.blocks import ClientBlock, ServerBlock
from splitlap.protocol import client as c
from splitlap.records.pseudonyms.options import KEEP_NAMES
from splitlap.server.worker import Item, Task, Worker


def trips(tmp_path, texts):
    """Yields each trip's labels, and a server's outcomes for its gradient and for that negated."""
    job = job_for(folder := write_model(tmp_path / "model", "llama"), 32)
    (data := tmp_path / "data").mkdir()
    (data / "texts.jsonl").write_text("\n".join(json.dumps({"text": x}) for x in texts))
    text = open_snapshot(data, tmp_path / "node", folder, job, 1, privacy=KEEP_NAMES)
    learner = Learner(job, ClientBlock(folder, job), text)
    worker = Worker(ServerBlock(folder, job), job, "cpu")
    learner.shared, upper = moved_weights(folder, job)
    for seq in range(text.per_epoch):
        item = Item(learner.carry_out(c.Forward(seq)).payload, stops=text.manifest.stops)
        (output,) = worker.run(Task("forward", [item]), upper).outcomes
        answer = learner.carry_out(c.Loss(seq, output.payload, output.draft))
        (negated,) = worker.codec.encode(3, -worker.codec.decode(3, [answer.payload]))
        item.output, item.mask, outcomes = output.payload, answer.mask, []
        for gradient in answer.payload, negated:
            item.gradient = gradient
            outcomes += worker.run(Task("backward", [item], draft=output.draft), upper).outcomes
        yield text.batch(0, seq)[1][0], *outcomes


def test_a_forms_trips_are_taken_with_their_padding_counted_unless_their_sign_is_wrong(tmp_path):
    draw, paddings = random.Random(0), set()
    questions = [f"Has the tenant of flat {n} paid all the rent that fell due? " * 3 for n in "ab"]
    forms = ([f"Client {n}", *(f"{x}\n{draw.choice('YN')}" for x in questions)] for n in range(4))
    for labels, honest, negated in trips(tmp_path, map("\n".join, forms)):
        assert not honest.refusal
        if labels[:3].max() < 0:  # it opens with a repeated question
            used = np.flatnonzero(labels >= 0).max(initial=-1) + 1
            assert honest.padding == 1 - used / len(labels) and bool(negated.refusal) == bool(used)
            paddings.add(honest.padding)
    assert {1} < paddings


def test_the_padding_after_plain_prose_hides_no_words_in_a_merge(tmp_path):
    ((_, outcome, _),) = trips(tmp_path, ["Rang."])
    assert outcome.padding > 0.5
