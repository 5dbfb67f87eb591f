"""A tiny random model of any family in transformers, made from that family's own defaults."""

import re

import torch
from tiny_models import VOCABULARY, save_model
from transformers import AutoConfig, PreTrainedConfig
from transformers.models.auto import modeling_auto

from splitlap.learning.base import auto_class

FAMILIES = sorted(
    modeling_auto.MODEL_FOR_CAUSAL_LM_MAPPING_NAMES.keys()
    | modeling_auto.MODEL_FOR_IMAGE_TEXT_TO_TEXT_MAPPING_NAMES.keys()
)
LAYERS, MOST_WEIGHTS = 3, 10_000_000
WITH_SECTIONS = "_vl|glm4v|glm46v|glm_ocr|glmga|omni|cosmos"  # of a rotary table, for images
SMALL = [
    (VOCABULARY, "vocab_size"),
    (LAYERS, "num_hidden_layers num_layers decoder_layers"),
    (64, "hidden_size word_embed_proj_dim embedding_size out_hidden_size embed_dim"),
    (48, "intermediate_size ffn_dim n_inner ffn_hidden_size decoder_ffn_dim"),
    (48, "dense_intermediate_size intermediate_size_mlp"),
    (16, "moe_intermediate_size shared_expert_intermediate_size shared_intermediate_size"),
    (16, "kv_lora_rank q_lora_rank expert_ffn_hidden_size head_dim global_head_dim v_head_dim"),
    (16, "linear_head_dim"),
    (16, "qk_rope_head_dim qk_nope_head_dim linear_key_head_dim linear_value_head_dim"),
    (4, "num_attention_heads num_key_value_heads num_heads rotary_dim mamba_n_heads"),
    (4, "num_experts num_local_experts n_routed_experts moe_num_experts"),
    (4, "linear_num_key_heads linear_num_value_heads linear_num_heads"),
    (2, "num_experts_per_tok moe_k moe_topk"),
    (1, "n_group topk_group first_k_dense_replace depth n_shared_experts"),
    (0, "bos_token_id eos_token_id pad_token_id hidden_size_per_layer_input num_kv_shared_layers"),
]
OWN = {
    "gpt_neo": {"attention_types": [[["global", "local", "global"], 1]]},
    "mimo_v2_flash": {"num_key_value_heads": 2},
    "zaya": {"num_experts_per_tok": 1},
}
SIZES = {name: size for size, names in SMALL for name in names.split()}


def shrunk(config):
    """Returns the settings that make these defaults tiny. The last layer keeps its own kind."""
    usual_names = {own: usual for usual, own in config.attribute_map.items()}
    defaults, settings = config.to_dict(), {}
    for name, value in defaults.items():
        size = SIZES.get(name, SIZES.get(usual_names.get(name)))
        if isinstance(part := vars(config).get(name), PreTrainedConfig):
            settings[name] = shrunk(part) | {"model_type": part.model_type}
        elif isinstance(value, list) and len(value) == defaults.get("num_hidden_layers"):
            settings[name] = value[: LAYERS - 1] + value[-1:]
        elif size is not None:
            settings[name] = size
        elif name == "rope_parameters" and re.search(WITH_SECTIONS, config.__module__):
            whole = {"mrope_section": [2, 3, 3], "partial_rotary_factor": 1.0}
            settings[name] = (value or {}) | whole
    return settings


def write_shrunken(folder, family):
    """Raises whatever the family does, if it cannot be so small or cannot run on text alone."""

    def build():
        config = AutoConfig.for_model(family, **settings)
        return auto_class(config).from_config(config).eval()

    settings = shrunk(AutoConfig.for_model(family)) | OWN.get(family, {})
    with torch.device("meta"):
        if (size := build().num_parameters()) > MOST_WEIGHTS:
            raise ValueError(f"it still has {size:,} weights")
    torch.manual_seed(0)
    (model := build())(input_ids=torch.ones(1, 4, dtype=torch.long), use_cache=False)
    return save_model(model, folder, "1GB", torch.float32)
