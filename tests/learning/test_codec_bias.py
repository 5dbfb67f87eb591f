"""The codec's error in a real model's gradient must average out, also past a massive activation."""

import pytest
import torch
from tiny_models import job_for, relative_error
from transformers import AutoTokenizer

from splitlap.job import with_settings
from splitlap.learning.blocks import NO_LOSS, ClientBlock, ServerBlock
from splitlap.learning.model import initial_weights
from splitlap.learning.model_files import resolve_model
from splitlap.wire.codec import Codec

TEXT = (
    "The tenant gave notice in March, and left the keys.<|endoftext|>We find no error in that "
    "ruling. The judgment is affirmed.<|endoftext|>Counsel asked the court for more time to reply."
)
SEEDS = 16


@pytest.mark.parametrize("cut", [5, 12])  # past rows of about 10 and 150 times the median
def test_under_a_tenth_of_a_gradient_is_error_that_survives_averaging(cut):
    folder = resolve_model("HuggingFaceTB/SmolLM2-135M")
    ids = torch.tensor([AutoTokenizer.from_pretrained(folder)(TEXT).input_ids])
    job = job_for(folder, length=ids.shape[1] - 1, client_layers=cut)
    client, server = ClientBlock(folder, job), ServerBlock(folder, job)
    client_weights, weights = initial_weights(folder, job)

    def gradients(codec, copies):
        activation, tape = client.forward(client_weights, ids[:, :-1])
        sent = codec.decode(1, codec.encode(1, activation.expand(copies, -1, -1)))
        output, graph = server.forward(weights, sent, keep=True)
        labels = ids[:, 1:].expand(copies, -1)
        answer = client.loss(output, labels)[1] / copies
        flat, returned = server.backward(weights, sent, answer, labels != NO_LOSS, None, graph)
        return flat, client.backward(tape, returned.sum(0, keepdim=True))

    exact = gradients(Codec(with_settings(job, ["wire.codec=fp32"]), client.width), 1)
    coded = gradients(Codec(job, client.width, seed=0), SEEDS)
    assert max(map(relative_error, coded, exact)) < 0.1
