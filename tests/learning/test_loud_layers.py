"""A real model that int8 would harm gets it in all but the few layers that cause the harm."""

import pytest
import torch
from tiny_models import job_for, relative_error

from splitlap.learning import blocks
from splitlap.learning.kernels import wide
from splitlap.learning.model import initial_weights
from splitlap.learning.model_files import resolve_model


@pytest.mark.skipif(not wide.has_vnni(), reason="int8 errs more without VNNI")
def test_a_server_keeps_only_the_loud_layers_in_int16(monkeypatch):
    monkeypatch.setattr(torch.cpu, "_init_amx", lambda: False)
    folder = resolve_model("HuggingFaceTB/SmolLM2-135M")
    job = job_for(folder, 64, precision="auto", client_layers=3)
    office, (below, above) = blocks.ClientBlock(folder, job), initial_weights(folder, job)
    ids = torch.randint(2000, (1, 65), generator=torch.Generator().manual_seed(1))

    def gradient(server):
        graph = server.trace(above, office.run(below, ids[:, :-1]))
        return graph.backward(office.loss(graph.outputs.detach(), ids[:, 1:])[1], True)[0]

    mixed = blocks.ServerBlock(folder, job)
    assert (office.dtype, mixed.dtype) == (torch.int16, torch.int8)
    assert 11 in mixed._stack.in_int16 and len(mixed._stack.in_int16) <= 6
    monkeypatch.setattr(blocks, "layer_precision", lambda *_: (torch.int16, ()))
    assert relative_error(gradient(mixed), gradient(blocks.ServerBlock(folder, job))) < 0.12
