"""A model too large for fp32 is scored and merged as the whole one would be."""

import pytest
import torch
from current_families import TEXT_ONLY, WITH_IMAGES, write_current
from safetensors.torch import load_file, save_file
from tiny_models import job_for, moved_weights, random_batch, relative_error, write_model

from splitlap.learning import large_models, stock
from splitlap.learning.export import export
from splitlap.learning.model_files import weight_files
from splitlap.learning.score import Scorer
from splitlap.operator.evaluate.models import Compared


@pytest.mark.parametrize("family", ["llama", "gpt2", "gpt_neox", *WITH_IMAGES, *TEXT_ONLY])
def test_a_large_model_has_the_loss_and_the_export_of_a_whole_one(family, tmp_path, monkeypatch):
    write = write_current if family in (*WITH_IMAGES, *TEXT_ONLY) else write_model
    job = job_for(folder := write(tmp_path / "base", family))
    for file in weight_files(folder):
        save_file({k: x.bfloat16() for k, x in load_file(file).items()}, file, {"format": "pt"})
    weights, (input_ids, labels) = moved_weights(folder, job), random_batch(0)
    export(folder, job, *weights, adapter := tmp_path / "adapter")

    def loss_and_export(out):
        (scorer := Scorer(folder, job)).use(*weights)
        export(folder, job, *weights, out, merged=True)
        tensors = {k: x for file in weight_files(out) for k, x in load_file(file).items()}
        logits = Compared(adapter, folder, None, folder).load()(input_ids).logits
        return scorer.sums(input_ids, labels, input_ids < 0).float(), tensors, logits

    *whole, true_logits = loss_and_export(tmp_path / "whole")
    monkeypatch.setattr(large_models, "LARGEST_WHOLE_BYTES", 0)
    monkeypatch.setattr(large_models, "SHARD_BYTES", 0)
    load = stock.load  # which now may only leave the layers on the disk
    monkeypatch.setattr(stock, "load", lambda base, device_map: load(base, device_map=device_map))
    *in_shards, logits = loss_and_export(tmp_path / "shards")
    torch.testing.assert_close(in_shards, whole)
    assert relative_error(logits, true_logits) < 1e-4
    assert len(weight_files(tmp_path / "shards")) > 2
