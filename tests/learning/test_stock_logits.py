"""A base model gives the logits of stock transformers, or is refused for the true reason."""

import random

import pytest
import torch
from safetensors.torch import load_file, save_file
from tiny_models import GROUPED, job_for, random_batch, write_model
from transformers import AutoModelForCausalLM

from splitlap.errors import UserError
from splitlap.learning.base import Base
from splitlap.learning.blocks import ClientBlock, ServerBlock
from splitlap.learning.model import check_split, initial_weights

GEMMA_4 = GROUPED | {
    "num_hidden_layers": 4,
    "head_dim": 8,
    "global_head_dim": 8,
    "layer_types": ["sliding_attention", "full_attention"] * 2,
    "hidden_size_per_layer_input": 0,
    "vocab_size_per_layer_input": 257,
}


def rewrite(folder, change):
    tensors = change(load_file(folder / "model.safetensors"))
    tensors = {key: tensor.clone() for key, tensor in tensors.items()}
    save_file(tensors, folder / "model.safetensors", {"format": "pt"})


def assert_trains_with_stock_logits(folder):
    job, (input_ids, _) = job_for(folder), random_batch(0)
    check_split(folder, job)
    client, server = initial_weights(folder, job)
    activation, _ = ClientBlock(folder, job).forward(client, input_ids)
    hidden, _ = ServerBlock(folder, job).forward(server, activation)
    model = AutoModelForCausalLM.from_pretrained(folder, dtype="float32")
    logits = model.get_output_embeddings()(hidden)
    torch.testing.assert_close(logits, model(input_ids).logits, atol=1e-4, rtol=1e-4)


@pytest.mark.parametrize("seed", range(12))
def test_weights_are_read_in_every_form_that_transformers_reads(tmp_path, seed):
    draw = random.Random(seed)
    family = draw.choice(["llama", "qwen3", "phi3", "olmo2"])

    def resaved(tensors):
        rows = tensors["model.embed_tokens.weight"]
        if seed % 4:  # a tied head is stored too, has drifted from the embedding, or stands for it
            tensors["lm_head.weight"] = rows.flip(0) if seed % 4 == 2 else rows
        if seed % 4 == 3:
            del tensors["model.embed_tokens.weight"]
        if draw.random() < 0.5:
            tensors["model.layers.1.self_attn.mask"] = torch.ones(4, 4, dtype=torch.uint8)
        prefix, dtypes = draw.choice(["", "model."]), [torch.float32, torch.half, torch.bfloat16]
        return {k.removeprefix(prefix): x.to(draw.choice(dtypes)) for k, x in tensors.items()}

    rewrite(write_model(tmp_path, family, **GROUPED, tie_word_embeddings=True), resaved)
    assert_trains_with_stock_logits(tmp_path)


def test_a_stored_buffer_is_read_and_the_check_reaches_the_last_layer(tmp_path, monkeypatch):
    write_model(tmp_path, "gemma4_text", **GEMMA_4)
    rewrite(tmp_path, lambda x: x | {"model.layers.3.layer_scalar": torch.tensor([-1.0])})
    assert_trains_with_stock_logits(tmp_path)
    monkeypatch.setattr(Base, "stored_buffers", lambda *_: {})
    with pytest.raises(UserError, match="logits that differ"):
        check_split(tmp_path, job_for(tmp_path))


@pytest.mark.parametrize(
    ("settings", "reason"),
    [
        ({"num_kv_shared_layers": 2}, "layers that do not run apart"),
        ({"hidden_size_per_layer_input": 8}, "logits that differ"),
        ({"use_bidirectional_attention": "all"}, "logits that differ"),
    ],
)
def test_layers_that_need_more_than_the_past_of_the_one_below_are_refused(
    tmp_path, settings, reason
):
    write_model(tmp_path, "gemma4_text", **GEMMA_4 | settings)
    with pytest.raises(UserError, match=reason):
        check_split(tmp_path, job_for(tmp_path))


@pytest.mark.parametrize(
    ("name", "dtype"),
    [("weight", torch.float8_e4m3fn), ("weight", torch.int8), ("qweight", torch.int32)],
)
def test_quantised_weights_are_refused_though_the_config_is_silent(tmp_path, name, dtype):
    def quantised(tensors):
        weight = tensors.pop("model.layers.2.mlp.up_proj.weight")
        return tensors | {f"model.layers.2.mlp.up_proj.{name}": (100 * weight).to(dtype)}

    rewrite(write_model(tmp_path, "llama"), quantised)
    with pytest.raises(UserError, match=r"is quantised .*layers\.2\.mlp"):
        check_split(tmp_path, job_for(tmp_path))


def test_a_length_at_which_padding_would_change_the_rotary_table_is_refused(tmp_path):
    rope = {"rope_type": "longrope", "short_factor": [1.0] * 4, "long_factor": [9.0] * 4}
    write_model(tmp_path, "phi3", original_max_position_embeddings=64, rope_parameters=rope)
    check_split(tmp_path, job_for(tmp_path, 64))
    with pytest.raises(UserError, match=r"sequence_length is 65.*64 or less"):
        check_split(tmp_path, job_for(tmp_path, 65))
