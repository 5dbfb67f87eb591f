"""Layers that are evened together get what each tensor would alone."""

import pytest
import torch

from splitlap.job import Job, Model
from splitlap.learning.layout import Layout, Learnt, is_a


@pytest.mark.parametrize("learns_a", [False, True])
@pytest.mark.parametrize("widths", [(8, 8, 8), (8, 6, 8)])
def test_every_neuron_is_made_equally_long_whether_or_not_layers_are_alike(widths, learns_a):
    tensors = {
        f"layers.{at}.{name}.weight": torch.randn(shape)
        for at, width in enumerate(widths)
        for name, shape in (("lora_A", (2, width)), ("lora_B", (width, 2)))
    }
    learnt = Learnt(Layout.of(tensors), Job(Model("any", client_layers=3, learns_a=learns_a)))
    evened = learnt.evened(torch.cat([each.flatten() for each in tensors.values()]))
    for name, got in learnt.layout.views(evened).items():
        true = tensors[name]
        if not learns_a or 8 in true.shape:
            lengths = true.norm(dim=0 if is_a(name) else 1, keepdim=True)
            true = true / lengths * lengths.square().mean().sqrt()
        torch.testing.assert_close(got, true * (name != "layers.0.lora_A.weight"))
