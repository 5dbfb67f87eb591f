"""A chat is asked alone once the job is over, so that is how it must be learnt and scored."""

import numpy as np
import pytest
import torch

from splitlap.job import Job, Model
from splitlap.learning.blocks import NO_LOSS, ClientBlock, ServerBlock
from splitlap.learning.model import initial_weights
from splitlap.learning.model_files import resolve_model
from splitlap.records import packing, tokenising
from splitlap.records.layouts import from_fields

JOB = Job(model=Model(name="EleutherAI/pythia-14m"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="packed chats see each other")
def test_an_answer_cannot_be_copied_from_the_chats_packed_before_it(tmp_path):
    folder, length = resolve_model(JOB.model.name), JOB.train.sequence_length
    client, server = ClientBlock(folder, JOB), ServerBlock(folder, JOB)
    (lower, upper), tokeniser = initial_weights(folder, JOB), tokenising.Tokeniser(folder)

    def summed_loss(chats):
        passages = (tokeniser.lay_out(chat, length) for chat in chats)
        with (tmp_path / "spool").open("w+b") as file:
            spool = packing.Spool(file, tokeniser.encode_all(passages, 1), 1)
            rows = np.array([*packing.pack(spool, np.arange(len(chats)), length, tokeniser)])
        tokens = torch.from_numpy(rows.astype(np.uint32).astype(np.int64))
        ids = tokens % int(tokenising.NO_LOSS)
        labels = ids.where(ids == tokens, NO_LOSS)
        output, _ = server.forward(upper, client.run(lower, ids[:, :-1]))
        return float(client.loss(output, labels[:, 1:])[0])

    chats = [from_fields({"prompt": f"Area of note {n}?", "completion": "tax"}) for n in range(8)]
    alone = sum(summed_loss([chat]) for chat in chats)
    assert summed_loss(chats) == pytest.approx(alone, rel=0.05)
