"""A new box must make the same snapshot, so the detector may not depend on the processor."""

import os
import subprocess
import sys

import torch
from transformers import BertConfig, BertForTokenClassification

SCORE = """
import pathlib, sys, torch
from splitlap.records.pseudonyms import detector
with torch.no_grad():
    logits = detector._load_model(pathlib.Path(sys.argv[1]))(torch.arange(100)[None]).logits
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
