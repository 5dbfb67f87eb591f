"""What a server is sent should not give it the office's text."""

import pytest
import torch
from transformers import AutoModelForCausalLM

from splitlap.job import Job, Model
from splitlap.learning.blocks import ClientBlock, ServerBlock
from splitlap.learning.builtin import write_builtin_model
from splitlap.learning.model import initial_weights
from splitlap.wire.codec import Codec


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="tensor 3 is m(h) - W[label], and servers know m(h)"
)
def test_a_server_cannot_rebuild_the_tokens(tmp_path):
    write_builtin_model(tmp_path, layers=2, width=32)
    job = Job(Model(str(tmp_path)))
    office, server = ClientBlock(tmp_path, job), ServerBlock(tmp_path, job)
    (own, servers), codec = initial_weights(tmp_path, job), Codec(job, office.width, seed=0)
    shape = job.train.micro_batch, job.train.length + 1
    tokens = torch.randint(200, shape, generator=torch.Generator().manual_seed(0))

    def sent(kind, tensor):
        return codec.decode(kind, codec.encode(kind, tensor))

    output = sent(2, server.forward(servers, sent(1, office.run(own, tokens[:, :-1])))[0])
    gradient = sent(3, office.answer(output, tokens[:, 1:], draft=False))
    head = AutoModelForCausalLM.from_pretrained(tmp_path).get_output_embeddings().weight.detach()
    guess = torch.cdist(server.expected(output) - gradient, head - head.mean(0)).argmin(-1)
    assert (guess == tokens[:, 1:]).float().mean() < 0.5
