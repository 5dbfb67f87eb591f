"""A new box must make the same snapshot, so the detector may not depend on the processor."""

import copy
import os
import subprocess
import sys

import pytest
import torch
from transformers import BertConfig, BertForTokenClassification, BertModel

from splitlap.learning.kernels import encoder

SCORE = """
import pathlib, sys, torch
from splitlap.records.pseudonyms import detector
with torch.no_grad():
    model = detector._load_model(pathlib.Path(sys.argv[1]))
    logits = model.classify(model.run(model.embed(torch.arange(100)[None])[0], range(4))[-1])
torch.save(logits, sys.argv[2])
"""


def test_the_detector_gives_the_same_without_vector_instructions(tmp_path):
    torch.manual_seed(0)
    sizes = {"hidden_size": 96, "intermediate_size": 192, "num_hidden_layers": 4}
    BertForTokenClassification(BertConfig(vocab_size=100, **sizes)).save_pretrained(tmp_path)
    for name, more in {"own": {}, "plain": {"ATEN_CPU_CAPABILITY": "default"}}.items():
        command = [sys.executable, "-c", SCORE, tmp_path, tmp_path / name]
        subprocess.run(command, env=os.environ | more, check=True)
    own, plain = (torch.load(tmp_path / name) for name in ("own", "plain"))
    assert (own - plain).abs().max() < 1e-12


@pytest.mark.parametrize("flags", encoder.builds(), ids=lambda flags: flags[-1])
@pytest.mark.parametrize("is_extreme", [False, True])
def test_each_build_of_the_kernels_gives_what_torch_gives(flags, is_extreme):
    torch.manual_seed(0)
    sizes = {"hidden_size": 128, "intermediate_size": 320, "num_attention_heads": 2}
    config = BertConfig(vocab_size=99, num_hidden_layers=3, **sizes)
    fast = BertModel(config, add_pooling_layer=False).eval().requires_grad_(False)
    for name, each in fast.named_parameters():
        each += 0.1 * torch.randn_like(each)
        if is_extreme and "LayerNorm.bias" in name:  # so that sums do not fit in int16
            each += 4
        elif is_extreme and each.dim() == 2 and "encoder" in name:
            each[::7] = 0.004 * each[::7, :1].sign()
    twin = copy.deepcopy(fast)
    in_c, in_torch = encoder.quantise(fast, flags), encoder.quantise(twin, None)
    assert not list(fast.encoder.parameters())
    for tokens in 2, 5, 6, 7, 33, 100, 512:
        given = twin.embeddings(torch.randint(99, (1, tokens)))[0]
        for layers in range(3), range(1, 2):
            assert (in_c(given, layers) - in_torch(given, layers)).abs().max() < 1e-12


def test_a_processor_without_avx2_gives_the_same_whatever_engine_torch_has_there(monkeypatch):
    torch.manual_seed(0)
    config = BertConfig(vocab_size=99, num_hidden_layers=2)
    here = BertModel(config, add_pooling_layer=False).eval().requires_grad_(False)
    for each in here.parameters():
        each += 0.1 * torch.randn_like(each)
    there = copy.deepcopy(here)
    encoder.quantise(here, None)
    ids = torch.randint(99, (1, 300))
    expected = here(ids)[0]
    monkeypatch.setattr(encoder, "builds", list)
    monkeypatch.setattr(torch.backends.quantized, "engine", "onednn")
    encoder.quantise(there, None)
    assert (there(ids)[0] - expected).abs().max() < 1e-12
